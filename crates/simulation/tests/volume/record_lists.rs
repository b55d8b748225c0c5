//! Aligned records and the record lists of sealed groups.

use std::ops::Range;
use std::sync::Arc;

use groupstore_commit_log::{Disk, format_file_name};
use groupstore_simulation::disk::{DiskCondition, SimulatedDisk};
use groupstore_simulation::random::Random;
use groupstore_storage::{
    AppendPurpose, GroupEntry, MIN_ALIGNED_LENGTH, ScanMode, Volume, VolumeOptions,
};
use groupstore_types::DiskId;

use crate::{FIRST_GROUP_ID, TestVolume, format_first_group_name, format_key, read_entries};

const MIXED_LENGTHS: [u32; 9] = [100, 50_000, 16_383, 16_384, 0, 3000, 70_000, 20_480, 1];

/// Each record's extent and key.
fn summarize_entries(entries: Vec<GroupEntry>) -> Vec<(Range<u64>, String)> {
    let summarize = |entry| match entry {
        GroupEntry::Fragment(record) => (record.extent, record.header.owner.object.key),
        GroupEntry::Damage(range) => panic!("range={range:?} is damaged"),
    };
    entries.into_iter().map(summarize).collect()
}

fn format_list_name() -> String {
    format_file_name(FIRST_GROUP_ID.into(), "list")
}

impl TestVolume {
    async fn list_first_group(&self) -> Vec<(Range<u64>, String)> {
        let scanner = self.volume.list_records(FIRST_GROUP_ID).await.unwrap();
        summarize_entries(read_entries(scanner).await)
    }

    /// Asserts that the list, a scan and a search by offset agree, and returns the extents.
    async fn check_first_group(&self) -> Vec<Range<u64>> {
        let scanned = summarize_entries(self.scan_first_group(ScanMode::Payloads).await);
        assert_eq!(self.list_first_group().await, scanned);
        let extents: Vec<_> = scanned.into_iter().map(|(extent, _)| extent).collect();
        let offsets: Vec<_> =
            extents.iter().flat_map(|extent| [extent.start, extent.start + 1]).collect();
        assert_eq!(self.volume.find_extents(FIRST_GROUP_ID, &offsets).await.unwrap(), extents);
        extents
    }

    /// Whether the synced contents of any file include `text`.
    async fn has_remains(&self, text: &str) -> bool {
        let disk = self.disk.take_snapshot();
        let mut contents = Vec::new();
        for name in disk.list_files().await.unwrap() {
            let file = disk.open_file(&name).await.unwrap();
            contents.extend(file.read_at(0, 1 << 30).await.unwrap());
        }
        contents.windows(text.len()).any(|window| window == text.as_bytes())
    }
}

#[tokio::test(start_paused = true)]
async fn only_long_records_are_aligned() {
    let test = TestVolume::start().await;
    test.append_fragment(99, 10, AppendPurpose::Upload).await.unwrap();
    let requests = test.create_sealed_group(&MIXED_LENGTHS).await;
    let extents = test.check_first_group().await;
    for request in requests {
        let extent = extents.iter().find(|extent| extent.start == request.location.offset).unwrap();
        if request.length as usize >= MIN_ALIGNED_LENGTH {
            assert_eq!((extent.start % 4096, extent.end % 4096), (0, 0));
        } else {
            assert!(extent.end - extent.start < u64::from(request.length) + 64, "{extent:?}");
        }
        test.volume.verify_fragment(&request, ScanMode::Payloads).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn aligned_records_are_listed_and_freed_without_reading_them() {
    let test = TestVolume::start().await;
    let requests = test.create_sealed_group(&[20_000; 10]).await;
    let extents = test.check_first_group().await;
    for extent in &extents[1..] {
        test.disk.break_sector(&format_first_group_name(), extent.start);
    }
    let offsets = [2, 3, 4, 8].map(|index| requests[index].location.offset);
    let dead_extents = test.volume.find_extents(FIRST_GROUP_ID, &offsets).await.unwrap();
    test.volume.free_records(FIRST_GROUP_ID, &dead_extents).await.unwrap();
    let keys: Vec<_> = test.list_first_group().await.into_iter().map(|(_, key)| key).collect();
    assert_eq!(keys, [1, 2, 6, 7, 8, 10].map(format_key));
    assert_eq!(test.disk.count_broken_sectors(), 5);
}

#[tokio::test(start_paused = true)]
async fn erasing_and_packing_remove_the_keys_of_freed_records() {
    for (is_packed, is_full) in [(false, false), (false, true), (true, false)] {
        let test = TestVolume::start().await;
        let requests = test.create_sealed_group(&MIXED_LENGTHS).await;
        let find_extents = async |indexes: &[usize]| {
            let offsets: Vec<_> =
                indexes.iter().map(|index| requests[*index].location.offset).collect();
            test.volume.find_extents(FIRST_GROUP_ID, &offsets).await.unwrap()
        };
        test.volume.free_records(FIRST_GROUP_ID, &find_extents(&[1]).await).await.unwrap();
        let extents = find_extents(&[6, 5]).await;
        test.disk.set_condition(DiskCondition { is_full, ..Default::default() });
        match is_packed {
            true => test.volume.pack_group(FIRST_GROUP_ID, &extents).await.unwrap(),
            false => test.volume.erase_records(FIRST_GROUP_ID, &extents).await.unwrap(),
        }
        assert_eq!(test.check_first_group().await.len(), MIXED_LENGTHS.len() - 3);
        for number in [2, 6, 7] {
            assert!(!test.has_remains(&format_key(number)).await, "number={number}");
        }
        assert!(test.has_remains(&format_key(4)).await);
    }
}

#[tokio::test(start_paused = true)]
async fn key_of_a_record_that_left_no_hole_is_erased_too() {
    for (is_packed, index) in [(true, 1), (true, 5), (false, 5)] {
        let test = TestVolume::start().await;
        let offset = test.create_sealed_group(&MIXED_LENGTHS).await[index].location.offset;
        if is_packed {
            test.volume.pack_group(FIRST_GROUP_ID, &[]).await.unwrap();
        }
        let extents = test.volume.find_extents(FIRST_GROUP_ID, &[offset]).await.unwrap();
        test.volume.free_records(FIRST_GROUP_ID, &extents).await.unwrap();
        test.volume.erase_records(FIRST_GROUP_ID, &[]).await.unwrap();
        let key = format_key(index as u8 + 1);
        assert!(!test.has_remains(&key).await, "is_packed={is_packed} key={key}");
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_or_unreadable_list_is_replaced_by_a_scan() {
    let test = TestVolume::start().await;
    test.create_sealed_group(&MIXED_LENGTHS).await;
    test.check_first_group().await;
    let file = test.disk.open_file(&format_list_name()).await.unwrap();
    let contents = file.read_at(0, 1 << 20).await.unwrap();
    for (offset, byte) in (0..).zip(&contents).step_by(5) {
        file.write_at(offset, vec![vec![byte ^ 4].into()]).await.unwrap();
        test.check_first_group().await;
        file.write_at(0, vec![contents.clone()]).await.unwrap();
    }
    test.disk.break_sector(&format_list_name(), 0);
    test.check_first_group().await;
    test.volume.erase_records(FIRST_GROUP_ID, &[]).await.unwrap();
    assert!(!test.disk.list_files().await.unwrap().contains(&format_list_name()));
}

#[tokio::test(start_paused = true)]
async fn records_beyond_the_memory_limit_of_the_list_are_scanned() {
    let disk = SimulatedDisk::new(Random::new(1));
    let options = VolumeOptions { max_list_bytes: 200, ..VolumeOptions::default() };
    let volume = Volume::open(Arc::new(disk.clone()), DiskId(1), 1, options).await.unwrap();
    let test = TestVolume { disk, volume };
    test.create_sealed_group(&MIXED_LENGTHS).await;
    assert_eq!(test.check_first_group().await.len(), MIXED_LENGTHS.len());
    let file = test.disk.open_file(&format_list_name()).await.unwrap();
    assert!(file.get_length().await.unwrap() < 320);
}

#[tokio::test(start_paused = true)]
async fn list_without_its_group_is_removed_at_the_next_start() {
    let test = TestVolume::start().await;
    test.create_sealed_group(&MIXED_LENGTHS).await;
    test.check_first_group().await;
    test.disk.remove_file(&format_first_group_name()).await.unwrap();
    let restarted = TestVolume::open(test.disk.clone(), 2).await;
    assert!(!restarted.disk.list_files().await.unwrap().contains(&format_list_name()));
}
