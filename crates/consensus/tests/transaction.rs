//! A transaction's reads agree with the writes that preceded them.

use std::collections::BTreeMap;

use groupstore_consensus::store::{MemoryStore, RocksStore, ScanStep, Store};
use groupstore_consensus::{RaftGroupId, Reader, RowCache, Transaction};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

#[test]
fn scan_merges_stored_rows_with_buffered_writes() {
    let mut random = StdRng::seed_from_u64(0);
    let store = MemoryStore::default();
    let mut model = BTreeMap::new();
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
        let start = draw_key();
        let end = draw_key() + 8;
        let seek_after = draw_key();
        let mut rows = Vec::new();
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

#[test]
fn cached_and_filtered_reads_see_every_earlier_write() {
    let directory = tempfile::tempdir().unwrap();
    let store = RocksStore::open(directory.path(), 64 << 20).unwrap();
    let mut random = StdRng::seed_from_u64(0);
    let mut cache = RowCache::default();
    let mut model = BTreeMap::new();
    for value in 0..2000_u32 {
        let reader = Reader::new(&store, RaftGroupId(1), 0);
        let mut transaction = Transaction::with_cache(reader, cache);
        for _ in 0..8 {
            let tag = if random.random_bool(0.02) { 2 } else { random.random_range(0..2) };
            let encode_key = |number| vec![tag, 0xff, number];
            let key = encode_key(random.random_range(0..24));
            match random.random_range(0..12) {
                0 => {
                    let range = key.clone()..encode_key(key[2] + 3);
                    model.retain(|other, _| !range.contains(other));
                    transaction.delete_range(range);
                }
                1 => {
                    model.remove(&key);
                    transaction.delete(key);
                }
                2..5 => {
                    model.insert(key.clone(), value);
                    transaction.put(key, &value);
                }
                _ => {
                    let expected = model.get(&key).copied();
                    assert_eq!(transaction.get(&key).unwrap(), expected);
                    assert_eq!(transaction.get_cached(&key).unwrap(), expected);
                    assert_eq!(transaction.get_filtered(&key, 2).unwrap(), expected);
                }
            }
        }
        cache = transaction.take_cache();
        store.write(transaction.into_mutations().collect()).unwrap();
    }
}

#[test]
fn filtered_reads_find_every_row_of_a_table_that_outgrows_its_filter() {
    let store = MemoryStore::default();
    let mut cache = RowCache::default();
    let encode_key = |number: u32| [&b"q"[..], &number.to_be_bytes()].concat();
    let create_reader = || Reader::new(&store, RaftGroupId(1), 0);
    for row_count in (0..160_000).step_by(10_000) {
        let mut transaction = Transaction::with_cache(create_reader(), cache);
        for reader in [&transaction, &Transaction::new(create_reader())] {
            for number in (0..=row_count).step_by(10) {
                let expected = (number < row_count).then_some(number);
                assert_eq!(reader.get_filtered(&encode_key(number), 1).unwrap(), expected);
            }
        }
        (row_count..row_count + 10_000)
            .for_each(|number| transaction.put(encode_key(number), &number));
        cache = transaction.take_cache();
        store.write(transaction.into_mutations().collect()).unwrap();
    }
}
