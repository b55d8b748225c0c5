use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::deletion_samples::PAUSE_DURATION;
use super::*;
use crate::store::ScanStep;
use crate::{CorruptionError, RaftGroupId, RowPrefix};

const MEMORY_BYTES: usize = 64 << 20;

fn create_store() -> (TempDir, RocksStore) {
    let directory = tempfile::tempdir().unwrap();
    let store = RocksStore::open(directory.path(), MEMORY_BYTES).unwrap();
    (directory, store)
}

fn generate_keys(count: u32) -> impl Iterator<Item = Vec<u8>> {
    (0..count).map(|number| number.to_be_bytes().to_vec())
}

fn put_rows(store: &RocksStore, count: u32, value: &[u8]) {
    store
        .write(generate_keys(count).map(|key| Mutation::Put(key, value.into())).collect())
        .unwrap();
    store.flush().unwrap();
}

fn run_task(store: &RocksStore, task: StoreTask) -> io::Result<()> {
    store.plan_task(task)?.iter().try_for_each(|step| (step.run)())
}

fn list_paths(directory: &TempDir) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path())
}

fn find_table_file(directory: &TempDir) -> PathBuf {
    list_paths(directory).find(|path| path.extension() == Some("sst".as_ref())).unwrap()
}

fn flip_bit(path: &Path, offset: u64) {
    let byte = fs::read(path).unwrap()[offset as usize];
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[byte ^ 4], offset).unwrap();
}

fn find_first_key(reader: &dyn StoreReader) -> io::Result<Option<Vec<u8>>> {
    let mut first_key = None;
    reader.scan(&[], &[1], &mut |key, _| {
        first_key = Some(key.to_vec());
        Ok(ScanStep::Stop)
    })?;
    Ok(first_key)
}

#[test]
fn nonblocking_lookup_of_an_uncached_row_fails_instead_of_returning_an_older_version() {
    let (_directory, store) = create_store();
    for version in [vec![1; 50], vec![2; 50]] {
        put_rows(&store, 100_000, &version);
        let snapshot = store.create_query_snapshot(ReadLimit::NonBlocking);
        for key in generate_keys(100_000).step_by(1000) {
            assert_eq!(snapshot.get(&key).unwrap_err().kind(), io::ErrorKind::WouldBlock);
            assert_eq!(store.get(&key).unwrap().as_ref(), Some(&version));
            assert_eq!(snapshot.get(&key).unwrap().as_ref(), Some(&version));
        }
    }
}

#[test]
fn nonblocking_scan_of_an_uncached_deletion_fails_instead_of_returning_the_row() {
    let (_directory, store) = create_store();
    put_rows(&store, 2, b"value");
    assert_eq!(find_first_key(&store).unwrap(), generate_keys(1).last());
    store.write(generate_keys(1).map(Mutation::Delete).collect()).unwrap();
    store.flush().unwrap();
    let snapshot = store.create_query_snapshot(ReadLimit::NonBlocking);
    assert_eq!(find_first_key(&*snapshot).unwrap_err().kind(), io::ErrorKind::WouldBlock);
    assert_eq!(find_first_key(&store).unwrap(), generate_keys(2).last());
    assert_eq!(find_first_key(&*snapshot).unwrap(), generate_keys(2).last());
}

#[test]
fn scan_visits_each_row_once_across_long_runs_of_deleted_rows() {
    let (_directory, store) = create_store();
    put_rows(&store, 20_000, b"value");
    let deleted = generate_keys(20_000).enumerate().filter(|(index, _)| index % 5000 > 1);
    store.write(deleted.map(|(_, key)| Mutation::Delete(key)).collect()).unwrap();
    let mut numbers = Vec::new();
    let mut visit = |key: &[u8], _: &[u8]| {
        numbers.push(u32::from_be_bytes(key.try_into().unwrap()));
        Ok(ScanStep::Next)
    };
    store.scan(&[], &[1], &mut visit).unwrap();
    assert_eq!(numbers, [0, 1, 5000, 5001, 10_000, 10_001, 15_000, 15_001]);
}

#[test]
fn query_gives_up_on_a_million_deleted_rows_and_has_them_compacted() {
    const ROW_COUNT: u32 = 1_100_000;
    let (_directory, store) = create_store();
    put_rows(&store, ROW_COUNT, b"");
    store.write(generate_keys(ROW_COUNT - 1).map(Mutation::Delete).collect()).unwrap();
    let query = |limit| find_first_key(&*store.create_query_snapshot(limit));
    assert_eq!(query(ReadLimit::Short).unwrap_err().kind(), io::ErrorKind::QuotaExceeded);
    assert_eq!(query(ReadLimit::Long).unwrap_err().kind(), io::ErrorKind::TimedOut);
    run_task(&store, StoreTask::Compact).unwrap();
    for limit in [ReadLimit::Long, ReadLimit::NonBlocking] {
        assert_eq!(query(limit).unwrap(), generate_keys(ROW_COUNT).last());
    }
}

#[test]
fn bulk_deletion_is_compacted_before_any_scan() {
    const ROW_COUNT: u32 = 1_100_000;
    let (_directory, store) = create_store();
    store.compact_bulk_deletions(|_| true);
    let prefix = RowPrefix::new(RaftGroupId(1), 0);
    let keys = || generate_keys(ROW_COUNT).map(|key| prefix.encode_key(&key));
    store.write(keys().map(|key| Mutation::Put(key, Vec::new())).collect()).unwrap();
    store.flush().unwrap();
    let kept_keys = Vec::from_iter(keys().skip(200_000).step_by(400_000));
    let deleted_keys = keys().filter(|key| !kept_keys.contains(key));
    store.write(deleted_keys.map(Mutation::Delete).collect()).unwrap();
    // A short scan requests no compaction.
    let list_keys = || {
        let mut keys = Vec::new();
        store.create_query_snapshot(ReadLimit::Short).scan(&[], &[0xff], &mut |key, _| {
            keys.push(key.to_vec());
            Ok(ScanStep::Next)
        })?;
        io::Result::Ok(keys)
    };
    assert_eq!(list_keys().unwrap_err().kind(), io::ErrorKind::QuotaExceeded);
    let steps = store.database().plan_compaction(Instant::now() + PAUSE_DURATION).unwrap();
    steps.iter().try_for_each(|step| (step.run)()).unwrap();
    assert_eq!(list_keys().unwrap(), kept_keys);
}

#[test]
fn many_requested_ranges_within_a_file_rewrite_it_as_often_as_one() {
    let compact_ranges = |range_count: u32| {
        let (directory, store) = create_store();
        put_rows(&store, 10_000, b"value");
        for start in (0..range_count).map(|index| index * 100) {
            let [start, end] = [start, start + 50].map(|number| number.to_be_bytes().to_vec());
            store.database().request_compaction(start..end);
        }
        run_task(&store, StoreTask::Compact).unwrap();
        // Each new file gets the next number.
        find_table_file(&directory).file_name().unwrap().to_owned()
    };
    assert_ne!(compact_ranges(1), compact_ranges(0));
    assert_eq!(compact_ranges(100), compact_ranges(1));
}

#[test]
fn blocks_of_compacted_files_leave_the_cache() {
    const ROW_COUNT: u32 = 50_000;
    const VALUE: [u8; 200] = [1; 200];
    let (directory, store) = create_store();
    put_rows(&store, ROW_COUNT, &VALUE);
    // A flushed memtable may still be charged to the cache, which would inflate `initial_bytes`.
    drop(store);
    let store = RocksStore::open(directory.path(), MEMORY_BYTES).unwrap();
    let initial_bytes = store.cache.get_usage();
    generate_keys(ROW_COUNT).for_each(|key| drop(store.get(&key).unwrap()));
    let block_bytes = store.cache.get_usage() - initial_bytes;
    assert!(block_bytes >= ROW_COUNT as usize * VALUE.len(), "block_bytes={block_bytes}");
    run_task(&store, StoreTask::Erase).unwrap();
    let remaining_bytes = store.cache.get_usage().saturating_sub(initial_bytes);
    assert!(remaining_bytes < block_bytes / 10, "remaining_bytes={remaining_bytes}");
}

#[test]
fn scan_of_a_long_lived_snapshot_caches_no_rows_but_that_of_a_query_does() {
    let (_directory, store) = create_store();
    put_rows(&store, 2, b"value");
    let first_key = generate_keys(1).last();
    let read_cache = || find_first_key(&*store.create_query_snapshot(ReadLimit::NonBlocking));
    assert_eq!(find_first_key(&*store.create_snapshot()).unwrap(), first_key);
    assert_eq!(read_cache().unwrap_err().kind(), io::ErrorKind::WouldBlock);
    assert_eq!(find_first_key(&*store.create_query_snapshot(ReadLimit::Long)).unwrap(), first_key);
    assert_eq!(read_cache().unwrap(), first_key);
}

#[test]
fn verification_finds_a_flipped_bit_anywhere_in_a_cached_file_and_a_missing_file() {
    let (directory, store) = create_store();
    put_rows(&store, 1000, b"value");
    generate_keys(1000).for_each(|key| drop(store.get(&key).unwrap()));
    let path = find_table_file(&directory);
    store.write(vec![Mutation::Put("unflushed".into(), Vec::new())]).unwrap();
    let steps = store.plan_task(StoreTask::Verify).unwrap();
    assert_eq!(store.database().list_live_files().unwrap().len(), 1);
    let verify = || (steps[0].run)();
    for offset in (0..fs::metadata(&path).unwrap().len()).step_by(499) {
        verify().unwrap();
        flip_bit(&path, offset);
        assert!(CorruptionError::is_cause_of(&verify().unwrap_err()), "offset={offset}");
        flip_bit(&path, offset);
    }
    fs::remove_file(path).unwrap();
    assert!(CorruptionError::is_cause_of(&verify().unwrap_err()));
}

#[test]
fn verification_covers_files_without_a_checksum() {
    let directory = tempfile::tempdir().unwrap();
    let old_store = DB::open_default(directory.path()).unwrap();
    old_store.put(b"key", b"value").unwrap();
    old_store.flush().unwrap();
    drop(old_store);
    let path = find_table_file(&directory);
    let store = RocksStore::open(directory.path(), MEMORY_BYTES).unwrap();
    store.get(b"key").unwrap();
    run_task(&store, StoreTask::Verify).unwrap();
    flip_bit(&path, 5);
    assert!(CorruptionError::is_cause_of(&run_task(&store, StoreTask::Verify).unwrap_err()));
}

#[test]
fn verification_replaces_a_damaged_manifest() {
    let (directory, store) = create_store();
    put_rows(&store, 1, b"value");
    let manifest_name = fs::read_to_string(directory.path().join("CURRENT")).unwrap();
    flip_bit(&directory.path().join(manifest_name.trim()), 20);
    run_task(&store, StoreTask::Verify).unwrap();
    drop(store);
    let store = RocksStore::open(directory.path(), MEMORY_BYTES).unwrap();
    assert_eq!(find_first_key(&store).unwrap(), generate_keys(1).last());
}

#[test]
fn erasure_waits_for_older_snapshots_and_leaves_no_deleted_key_or_value_in_any_file() {
    let (directory, store) = create_store();
    let is_stored = |text: &[u8]| {
        let contains = |bytes: Vec<u8>| bytes.windows(text.len()).any(|window| window == text);
        list_paths(&directory).any(|path| contains(fs::read(path).unwrap()))
    };
    // These keys bound their files, so the MANIFEST has them too.
    for key in ["a-secret-name", "z-secret-name"] {
        store.write(vec![Mutation::Put(key.into(), "secret-value".into())]).unwrap();
        store.flush().unwrap();
    }
    store.write(vec![Mutation::Put("kept".into(), "secret-value".into())]).unwrap();
    let snapshot = store.create_snapshot();
    store
        .write(vec![
            Mutation::Delete("a-secret-name".into()),
            Mutation::DeleteRange("z-secret-name".into().."z-secret-namf".into()),
            Mutation::Put("kept".into(), "new-value".into()),
        ])
        .unwrap();
    assert_eq!(run_task(&store, StoreTask::Erase).unwrap_err().kind(), io::ErrorKind::WouldBlock);
    assert!(is_stored(b"secret-name") && is_stored(b"secret-value"));
    drop(snapshot);
    run_task(&store, StoreTask::Erase).unwrap();
    assert!(!is_stored(b"secret"));
    assert_eq!(store.get(b"kept").unwrap().unwrap(), b"new-value");
}

#[test]
fn short_scans_return_the_current_rows_or_fail_while_blocks_are_evicted() {
    let (_directory, store) = create_store();
    let mut random = StdRng::seed_from_u64(0);
    let mut model = BTreeMap::new();
    let mut draw_key = || random.random_range(0..50_000_u32).to_be_bytes().to_vec();
    let mut answered_count = 0;
    let mut blocked_count = 0;
    for version in 0..12 {
        let mut mutations = Vec::new();
        for _ in 0..5000 {
            let deleted_key = draw_key();
            let key = draw_key();
            model.remove(&deleted_key);
            model.insert(key.clone(), version);
            mutations
                .extend([Mutation::Delete(deleted_key), Mutation::Put(key, vec![version; 400])]);
        }
        store.write(mutations).unwrap();
        store.flush().unwrap();
        for scan_index in 0..500 {
            if scan_index % 250 == 0 {
                store.set_memory_limit(0);
                store.set_memory_limit(MEMORY_BYTES);
            }
            let start = draw_key();
            let scan_rows = |limit| {
                let mut rows = Vec::new();
                store.create_query_snapshot(limit).scan(&start, &[1], &mut |key, value| {
                    rows.push((key.to_vec(), value[0]));
                    Ok(if rows.len() < 20 { ScanStep::Next } else { ScanStep::Stop })
                })?;
                io::Result::Ok(rows)
            };
            let rows = scan_rows(ReadLimit::NonBlocking).inspect(|_| answered_count += 1);
            let rows = rows.unwrap_or_else(|error| {
                assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
                blocked_count += 1;
                scan_rows(ReadLimit::Short).unwrap()
            });
            let expected = model.range(start..).take(20).map(|(key, value)| (key.clone(), *value));
            assert_eq!(rows, Vec::from_iter(expected));
        }
    }
    assert!(answered_count > 100 && blocked_count > 100, "{answered_count} and {blocked_count}");
}

#[test]
fn erasure_removes_the_files_that_a_concurrent_lookup_released_last() {
    let (_directory, store) = create_store();
    for round in 0..50 {
        put_rows(&store, 1000, b"value");
        let mut steps = store.plan_task(StoreTask::Erase).unwrap();
        let last_step = steps.pop().unwrap();
        let is_stopped = std::sync::atomic::AtomicBool::new(false);
        std::thread::scope(|scope| {
            // A scrub looks up every record, and nothing writes meanwhile.
            for _ in 0..8 {
                scope.spawn(|| {
                    for key in (0..1000_u32).cycle().take_while(|_| !is_stopped.load(Relaxed)) {
                        store.get(&key.to_be_bytes()).unwrap();
                    }
                });
            }
            let result = steps.iter().try_for_each(|step| (step.run)());
            is_stopped.store(true, Relaxed);
            result.unwrap();
        });
        (last_step.run)().unwrap_or_else(|error| panic!("round={round}: {error}"));
    }
}
