//! Disks that hang, cannot read a sector, or are full.

use std::io::ErrorKind;
use std::time::Duration;

use futures::FutureExt;
use groupstore_commit_log::Disk;
use groupstore_simulation::disk::{DiskCondition, SimulatedDisk};
use groupstore_simulation::random::Random;
use groupstore_storage::protocol::{ReadFragment, StorageError};
use groupstore_storage::{AppendPurpose, GroupEntry, ScanMode};
use tokio::time::{advance, sleep, timeout};

use crate::{FIRST_GROUP_ID, TestVolume, format_first_group_name};

#[tokio::test(start_paused = true)]
async fn disk_has_failed_while_an_operation_is_overdue() {
    let test = TestVolume::start().await;
    test.disk.set_condition(DiskCondition { hangs_io: true, ..Default::default() });
    let mut append = Box::pin(test.append_fragment(1, 100, AppendPurpose::Upload));
    assert!(timeout(Duration::from_secs(29), &mut append).await.is_err());
    assert!(!test.volume.has_failed());
    sleep(Duration::from_secs(3)).await;
    assert!(test.volume.has_failed());
    let refused = test.append_fragment(2, 100, AppendPurpose::Upload).now_or_never();
    assert!(matches!(refused, Some(Err(StorageError::Append(_)))), "{refused:?}");
    let refused = test.volume.list_group_ids().now_or_never().unwrap();
    assert_eq!(refused.unwrap_err().kind(), ErrorKind::TimedOut);

    test.disk.set_condition(DiskCondition::default());
    sleep(Duration::from_secs(3)).await;
    assert!(!test.volume.has_failed());
    test.append_fragment(3, 100, AppendPurpose::Upload).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn time_for_which_the_process_was_paused_does_not_fail_the_disk() {
    let test = TestVolume::start().await;
    test.disk.set_condition(DiskCondition { hangs_io: true, ..Default::default() });
    sleep(Duration::from_secs(2)).await;
    advance(Duration::from_secs(600)).await;
    sleep(Duration::from_secs(2)).await;
    assert!(!test.volume.has_failed());
}

#[tokio::test(start_paused = true)]
async fn unreadable_sectors_are_corruption_of_their_own_records_only() {
    let test = TestVolume::start().await;
    let requests = test.create_sealed_group(&[40_000; 10]).await;
    let get_offset = |index: usize| requests[index].location.offset;
    test.disk.break_sector(&format_first_group_name(), get_offset(2) + 20_000);
    test.disk.break_sector(&format_first_group_name(), get_offset(6) + 600);
    for (index, request) in requests.iter().enumerate() {
        let expected =
            [2, 6].contains(&index).then_some(StorageError::Unreadable(request.location));
        assert_eq!(test.volume.read_fragment(request).await.err(), expected);
    }

    let mut intact_offsets = Vec::new();
    let mut bad_extents = Vec::new();
    for entry in test.scan_first_group(ScanMode::Payloads).await {
        match entry {
            GroupEntry::Fragment(record) if !record.is_corrupt => {
                intact_offsets.push(record.extent.start)
            }
            GroupEntry::Fragment(record) => bad_extents.push(record.extent),
            GroupEntry::Damage(range) => bad_extents.push(range),
        }
    }
    let intact_indexes = [0, 1, 3, 4, 7, 8, 9];
    assert!(intact_indexes.iter().all(|index| intact_offsets.contains(&get_offset(*index))));
    assert!(!intact_offsets.contains(&get_offset(2)) && !intact_offsets.contains(&get_offset(6)));

    test.volume.pack_group(FIRST_GROUP_ID, &bad_extents).await.unwrap();
    assert_eq!(test.disk.count_broken_sectors(), 0);
    for index in intact_indexes {
        test.volume.verify_fragment(&requests[index], ScanMode::Payloads).await.unwrap();
    }
}

/// Otherwise the damage would count as unreferenced, and be erased with its live record.
#[tokio::test(start_paused = true)]
async fn record_that_a_scan_could_not_read_never_verifies_although_the_error_ends() {
    for broken_index in [0, 1] {
        let test = TestVolume::start().await;
        let requests = test.create_sealed_group(&[40_000; 3]).await;
        let request = &requests[broken_index];
        let name = format_first_group_name();
        let file = test.disk.open_file(&name).await.unwrap();
        let contents = file.read_at(0, 1 << 20).await.unwrap();
        test.disk.break_sector(&name, request.location.offset);
        let entries = test.scan_first_group(ScanMode::Headers).await;
        let is_damage = |entry: &GroupEntry| matches!(entry, GroupEntry::Damage(range) if range.contains(&request.location.offset));
        assert!(entries.iter().any(is_damage), "{entries:?}");

        file.write_at(0, vec![contents]).await.unwrap();
        test.volume.read_fragment(request).await.unwrap();
        assert!(test.volume.verify_fragment(request, ScanMode::Headers).await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn packing_fails_instead_of_dropping_live_bytes_that_are_unreadable() {
    let test = TestVolume::start().await;
    let requests = test.create_sealed_group(&[40_000; 3]).await;
    test.disk.break_sector(&format_first_group_name(), requests[1].location.offset + 20_000);
    test.scan_first_group(ScanMode::Payloads).await;
    assert!(test.volume.pack_group(FIRST_GROUP_ID, &[]).await.is_err());
    let request = ReadFragment { range: Some(100..200), ..requests[1].clone() };
    assert_eq!(test.volume.read_fragment(&request).await.unwrap().payload, vec![2; 100]);
}

#[tokio::test(start_paused = true)]
async fn full_disk_retires_no_files_and_takes_appends_again() {
    let test = TestVolume::start().await;
    let mut requests = vec![test.append_fragment(1, 100, AppendPurpose::Upload).await.unwrap()];
    test.disk.set_condition(DiskCondition { is_full: true, ..Default::default() });
    for _ in 0..1000 {
        assert!(test.append_fragment(2, 100, AppendPurpose::Compaction).await.is_err());
        sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(test.volume.get_min_open_group_id(), FIRST_GROUP_ID);
    assert!(!test.volume.has_failed());

    test.disk.set_condition(DiskCondition::default());
    sleep(Duration::from_secs(2)).await;
    requests.push(test.append_fragment(3, 100, AppendPurpose::Upload).await.unwrap());
    test.volume.seal_open_group().await;
    assert_eq!(test.scan_first_group(ScanMode::Payloads).await.len(), requests.len());
}

#[tokio::test(start_paused = true)]
async fn uploads_and_then_repair_stop_before_the_compaction_reserve() {
    const CAPACITY_BYTES: u64 = 4_000_000;
    let disk = SimulatedDisk::new(Random::new(1));
    disk.set_condition(DiskCondition {
        capacity_bytes: Some(CAPACITY_BYTES),
        ..Default::default()
    });
    let test = TestVolume::open(disk, 1).await;
    for purpose in [AppendPurpose::Upload, AppendPurpose::Repair] {
        // Appends that are still queued when the free space is measured must count too.
        let appends = (0..1200).map(async |index| {
            sleep(Duration::from_millis(index)).await;
            test.append_fragment(1, 4000, purpose).await
        });
        let results = futures::future::join_all(appends).await;
        assert!(results[0].is_ok(), "purpose={purpose:?}");
        assert!(matches!(results[1199], Err(StorageError::DiskFull(_))), "purpose={purpose:?}");
    }
    let available_bytes = test.disk.get_space().await.unwrap().available_bytes;
    assert!(available_bytes + 512 >= CAPACITY_BYTES / 50, "available_bytes={available_bytes}");
    test.append_fragment(1, 40_000, AppendPurpose::Compaction).await.unwrap();
}
