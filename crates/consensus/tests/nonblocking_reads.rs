//! A lookup that may not wait for the disk returns the current value or `WouldBlock`.

use std::collections::BTreeMap;
use std::io::ErrorKind;

use groupstore_consensus::store::{Mutation, ReadLimit, RocksStore, Store, StoreReader};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// Only level 0 pins its filters and indexes, so the rows must be compacted and exceed the cache.
#[test]
fn evicted_filters_and_indexes_never_hide_a_row_or_a_deletion() {
    let directory = tempfile::tempdir().unwrap();
    let store = RocksStore::open(directory.path(), 64 << 20).unwrap();
    let mut random = StdRng::seed_from_u64(0);
    let mut model = BTreeMap::new();
    let mut draw_key = || random.random_range(0..200_000_u32).to_be_bytes().to_vec();
    let mut answered_count = 0;
    let mut blocked_count = 0;
    for version in 0..20 {
        let mut mutations = Vec::new();
        for _ in 0..10_000 {
            let (deleted_key, key, value) = (draw_key(), draw_key(), vec![version; 100]);
            model.remove(&deleted_key);
            model.insert(key.clone(), value.clone());
            mutations.extend([Mutation::Delete(deleted_key), Mutation::Put(key, value)]);
        }
        store.write(mutations).unwrap();
        store.flush().unwrap();
        let snapshot = store.create_query_snapshot(ReadLimit::NonBlocking);
        for lookup_index in 0..2000 {
            if lookup_index % 100 == 0 {
                store.set_memory_limit(0);
                store.set_memory_limit(64 << 20);
            }
            let key = draw_key();
            match snapshot.get(&key) {
                Ok(value) => {
                    assert_eq!(value.as_ref(), model.get(&key), "key={key:?} version={version}");
                    answered_count += 1;
                }
                Err(error) => {
                    assert_eq!(error.kind(), ErrorKind::WouldBlock);
                    assert_eq!(store.get(&key).unwrap().as_ref(), model.get(&key));
                    blocked_count += 1;
                }
            }
        }
    }
    assert!(answered_count > 1000, "answered_count={answered_count}");
    assert!(blocked_count > 1000, "blocked_count={blocked_count}");
}
