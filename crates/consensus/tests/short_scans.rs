//! The short scans of one snapshot share an iterator, which must not change what each returns.

use std::io::{self, ErrorKind};
use std::ops::Range;

use groupstore_consensus::store::{Mutation, ReadLimit, RocksStore, ScanStep, Store, StoreReader};

const ROW_COUNT: u16 = 1000;
/// More rows than a short scan may skip.
const DELETED_RANGE: Range<u16> = 100..900;

fn encode_key(number: u16) -> Vec<u8> {
    number.to_be_bytes().into()
}

/// Calls `after_row` within the scan.
fn scan_range(
    reader: &dyn StoreReader,
    range: Range<u16>,
    after_row: impl Fn(),
) -> io::Result<Vec<u16>> {
    let mut numbers = Vec::new();
    reader.scan(&encode_key(range.start), &encode_key(range.end), &mut |key, _| {
        numbers.push(u16::from_be_bytes(key.try_into().unwrap()));
        after_row();
        Ok(ScanStep::Next)
    })?;
    Ok(numbers)
}

#[test]
fn scan_is_independent_of_other_scans_later_writes_and_deleted_rows_after_its_end() {
    let directory = tempfile::tempdir().unwrap();
    let store = RocksStore::open(directory.path(), 64 << 20).unwrap();
    let create_put = |number| Mutation::Put(encode_key(number), Vec::new());
    store.write((0..ROW_COUNT).map(create_put).collect()).unwrap();
    store.flush().unwrap();
    store.write(DELETED_RANGE.map(encode_key).map(Mutation::Delete).collect()).unwrap();
    let snapshot = store.create_query_snapshot(ReadLimit::Short);
    store.write(vec![Mutation::Delete(encode_key(5)), create_put(101)]).unwrap();

    let scan_other_range = || assert_eq!(scan_range(&*snapshot, 50..52, || ()).unwrap(), [50, 51]);
    for range in [990..2000, 0..10, 90..100, 95..110, 500..510, 890..910, 20..20] {
        let is_stored = |number: &u16| *number < ROW_COUNT && !DELETED_RANGE.contains(number);
        let expected: Vec<_> = range.clone().filter(is_stored).collect();
        assert_eq!(scan_range(&*snapshot, range.clone(), || ()).unwrap(), expected);
        assert_eq!(scan_range(&*snapshot, range, scan_other_range).unwrap(), expected);
        let error = scan_range(&*snapshot, 90..910, || ()).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::QuotaExceeded);
    }
}
