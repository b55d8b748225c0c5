//! A transaction's scan agrees with a sorted map that received the same writes.

use std::collections::BTreeMap;

use groupstore_consensus::store::{MemoryStore, ScanStep, Store};
use groupstore_consensus::{RaftGroupId, Reader, Transaction};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

#[test]
fn scan_merges_stored_rows_with_buffered_writes() {
    let (mut random, store, mut model) =
        (StdRng::seed_from_u64(0), MemoryStore::default(), BTreeMap::new());
    let mut draw_key = || random.random_range(0..24_u8);
    for value in 0..=u8::MAX {
        let mut transaction = Transaction::new(Reader::new(&store, RaftGroupId(1), 0));
        for _ in 0..8 {
            let key = draw_key();
            match draw_key() % 8 {
                0 => {
                    transaction.delete_range(vec![key]..vec![key + 3]);
                    model.retain(|other, _| !(key..key + 3).contains(other));
                }
                1 | 2 => {
                    transaction.delete(vec![key]);
                    model.remove(&key);
                }
                _ => {
                    transaction.put(vec![key], &value);
                    model.insert(key, value);
                }
            }
        }
        let (start, end, seek_after, mut rows) =
            (draw_key(), draw_key() + 8, draw_key(), Vec::new());
        let mut visit = |key: &[u8], value: &[u8]| {
            rows.push((key[0], value[0]));
            Ok(match key[0] {
                _ if rows.len() == 6 => ScanStep::Stop,
                key if key == seek_after => ScanStep::Seek(vec![key + 4]),
                _ => ScanStep::Next,
            })
        };
        transaction.scan(&[start], &[end], &mut visit).unwrap();

        let mut expected = model.clone();
        expected.retain(|key, _| (start..end).contains(key));
        if expected.contains_key(&seek_after) {
            expected.retain(|key, _| !(seek_after + 1..seek_after + 4).contains(key));
        }
        assert_eq!(rows, Vec::from_iter(expected.into_iter().take(6)));
        store.write(transaction.into_mutations().collect()).unwrap();
    }
}
