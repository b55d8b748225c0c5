//! Scans upload rows in the order of a listing: by object key, and then by upload ID.
//!
//! A row key is the object key, a NUL and the ID in hexadecimal. It does not escape a NUL in the
//! object key, so the rows of `a` lie among those of the keys that start with `a` and a NUL.

use std::io;

use groupstore_consensus::Reader;
use groupstore_consensus::store::{RowVisitor, ScanStep};
use groupstore_types::BucketId;

use crate::keys::Table;
use crate::protocol::ListQuery;

/// Precedes the upload ID in the start of a listing. UTF-8 has no such byte.
const UPLOAD_ID_SEPARATOR: u8 = 0xfe;
const UPLOAD_ID_LENGTH: usize = 32;

/// The [`ListQuery::start`] of the uploads of `name` above `upload_id`, and of all later keys.
pub fn encode_uploads_start(name: &str, upload_id: &str) -> Vec<u8> {
    [name.as_bytes(), &[UPLOAD_ID_SEPARATOR], upload_id.as_bytes()].concat()
}

/// Returns the key and the upload ID of a `start` that is among the uploads of a key.
pub fn decode_uploads_start(start: &[u8]) -> Option<(&[u8], &[u8])> {
    let index = start.iter().position(|byte| *byte == UPLOAD_ID_SEPARATOR)?;
    Some((&start[..index], &start[index + 1..]))
}

pub struct UploadScanner<'a, 'store> {
    reader: &'a Reader<'store>,
    bucket_id: BucketId,
    /// The object key and upload ID up to which rows are skipped.
    position: (Vec<u8>, Vec<u8>),
}

impl<'a, 'store> UploadScanner<'a, 'store> {
    pub fn new(reader: &'a Reader<'store>, query: &ListQuery) -> Self {
        let (name, upload_id) = decode_uploads_start(&query.start).unwrap_or((&query.start, b""));
        Self { reader, bucket_id: query.bucket_id, position: (name.into(), upload_id.into()) }
    }

    pub fn scan_rows(mut self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
        let reader = self.reader;
        reader.scan(start, end, &mut |row_key, value| {
            let key = Table::Uploads.decode_key(row_key)?;
            for (length, _) in key.match_indices('\0') {
                match self.visit_key(&key[..length], visit)? {
                    ScanStep::Next => {}
                    step => return Ok(step),
                }
            }
            self.visit_row(&key, row_key, value, visit)
        })
    }

    /// Visits the remaining rows of `key`, until `visit` returns another step than `Next`.
    fn visit_key(&mut self, key: &str, visit: &mut RowVisitor) -> io::Result<ScanStep> {
        let mut step = ScanStep::Next;
        if *key.as_bytes() < *self.position.0 {
            return Ok(step);
        }
        let [start, end] = ["0", "g"].map(|digit| {
            Table::Uploads.encode_bound(self.bucket_id, format!("{key}\0{digit}").as_bytes())
        });
        let reader = self.reader;
        reader.scan(&start, &end, &mut |row_key, value| {
            if Table::Uploads.decode_key(row_key)? == key {
                step = self.visit_row(key, row_key, value, visit)?;
            }
            Ok(if matches!(step, ScanStep::Next) { ScanStep::Next } else { ScanStep::Stop })
        })?;
        Ok(step)
    }

    fn visit_row(
        &mut self,
        key: &str,
        row_key: &[u8],
        value: &[u8],
        visit: &mut RowVisitor,
    ) -> io::Result<ScanStep> {
        let position = (key.into(), row_key[row_key.len() - UPLOAD_ID_LENGTH..].into());
        if position <= self.position {
            return Ok(ScanStep::Next);
        }
        self.position = position;
        visit(row_key, value)
    }
}
