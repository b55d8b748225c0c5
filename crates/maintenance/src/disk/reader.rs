//! Reads the records of a group in bounded, paced batches.

use std::ops::Range;

use groupstore_storage::{GroupEntry, GroupScanner, ScannedFragment};

use super::scan_result::{BLOCK_LENGTH, Extent};
use crate::error::Result;
use crate::pacer::Pacer;

const MAX_BATCH_RECORDS: usize = 4096;

pub struct BatchReader<'a> {
    pub scanner: GroupScanner,
    /// Ascending.
    pub skipped_extents: &'a [Extent],
    pub pacer: Option<&'a Pacer>,
    pub damage: Vec<Extent>,
}

impl BatchReader<'_> {
    /// Returns the next records, which span about `max_bytes` of the file at most.
    pub async fn read_batch(&mut self, max_bytes: u64) -> Result<Option<Vec<ScannedFragment>>> {
        let mut batch = Vec::<ScannedFragment>::new();
        let mut read_bytes = 0;
        while let Some(entry) = self.scanner.read_next().await? {
            match entry {
                GroupEntry::Damage(range) => self.damage.push(range),
                GroupEntry::Fragment(record) => {
                    let Range { start, end } = record.extent;
                    read_bytes += (end - start)
                        .min(record.payload.as_ref().map_or(BLOCK_LENGTH, |_| u64::MAX));
                    if self
                        .skipped_extents
                        .binary_search_by_key(&start, |extent| extent.start)
                        .is_err()
                    {
                        batch.push(record);
                        if batch.len() == MAX_BATCH_RECORDS
                            || end - batch[0].extent.start >= max_bytes
                        {
                            break;
                        }
                    }
                }
            }
        }
        if let Some(pacer) = self.pacer {
            pacer.consume_units(read_bytes).await;
        }
        Ok((!batch.is_empty()).then_some(batch))
    }
}
