//! Lets the short scans of one snapshot share an iterator, whose creation costs as much as a seek.
//!
//! That iterator has no upper bound, so it also meets the rows after a scan's end. Invariant: they
//! change no result. After any failure of it, the scan continues with a bounded iterator.

use std::io;

use parking_lot::Mutex;
use rocksdb::DBRawIterator;

use super::Database;
use super::reader::{MAX_SHORT_SKIP_COUNT, RocksReader};
use crate::store::{ReadLimit, RowVisitor, ScanStep, StoreReader};

pub struct ShortReader<'a> {
    /// Refers to the snapshot of `reader`, so it is dropped first. `None` during a scan.
    idle_cursor: Mutex<Option<DBRawIterator<'a>>>,
    reader: RocksReader<'a>,
}

impl<'a> ShortReader<'a> {
    pub fn new(database: &'a Database) -> Self {
        let reader = RocksReader::new_snapshot(database, Some(ReadLimit::Short));
        Self { idle_cursor: Mutex::default(), reader }
    }
}

impl StoreReader for ShortReader<'_> {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.reader.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
        let cursor = self.idle_cursor.lock().take();
        let mut cursor =
            cursor.unwrap_or_else(|| self.reader.create_cursor(None, MAX_SHORT_SKIP_COUNT));
        let mut position = start.to_vec();
        self.reader.visit_rows(&mut cursor, &mut position, &mut |key, value| {
            if key < end { visit(key, value) } else { Ok(ScanStep::Stop) }
        })?;
        if cursor.status().is_err() {
            return self.reader.scan(&position, end, visit);
        }
        *self.idle_cursor.lock() = Some(cursor);
        Ok(())
    }
}
