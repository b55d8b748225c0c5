//! Keeps each bucket's settings and exact counts.
//!
//! Formats 1 and 2 had no counts, so their object rows are counted in key order, a bounded number
//! per command. Invariant: a bucket's counts cover exactly the object rows below the count's cursor,
//! and all version rows. Only a command of format 3 starts the count, so replicas agree wherever
//! each resumes an older log.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;

use groupstore_consensus::store::ScanStep;
use groupstore_consensus::{Reader, Transaction};
use groupstore_types::{BucketId, codec};
use serde::{Deserialize, Serialize};

use crate::keys::{
    BUCKET_PART_BYTES_PREFIX, BUCKET_TAG, COUNT_STATE_KEY, OBJECT_TAG, Table, decode_bucket_id,
    encode_bucket_key, encode_bucket_part_bytes_key, read_array,
};
use crate::rows::{BucketRow, ObjectSummary, Usage, decode_leading_fields};

/// Takes about half a millisecond.
const MAX_COUNTED_ROWS_PER_COMMAND: usize = 1024;

#[derive(Default, PartialEq, Serialize, Deserialize)]
enum CountState {
    #[default]
    NotStarted,
    Counting {
        cursor: Vec<u8>,
    },
    Complete,
}

struct LoadedBucket {
    stored: BucketRow,
    current: BucketRow,
}

/// The rows of the buckets that one log entry uses. Each is written at most once.
#[derive(Default)]
pub struct BucketTable {
    buckets: BTreeMap<BucketId, LoadedBucket>,
    count_state: Option<CountState>,
}

impl BucketTable {
    pub fn load_bucket(
        &mut self,
        transaction: &Transaction,
        bucket_id: BucketId,
    ) -> io::Result<&mut BucketRow> {
        let bucket = match self.buckets.entry(bucket_id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let row_key = encode_bucket_key(bucket_id);
                let stored = transaction.get_cached(&row_key)?.unwrap_or_default();
                entry.insert(LoadedBucket { stored, current: stored })
            }
        };
        Ok(&mut bucket.current)
    }

    pub fn remove_bucket(&mut self, transaction: &mut Transaction, bucket_id: BucketId) {
        self.buckets.remove(&bucket_id);
        transaction.delete(encode_bucket_key(bucket_id));
    }

    pub fn store_buckets(self, transaction: &mut Transaction) {
        for (bucket_id, LoadedBucket { stored, current }) in self.buckets {
            if current != stored {
                transaction.put(encode_bucket_key(bucket_id), &current);
            }
        }
    }

    fn load_count_state(&mut self, transaction: &Transaction) -> io::Result<&CountState> {
        if self.count_state.is_none() {
            self.count_state = transaction.get_cached(COUNT_STATE_KEY)?;
        }
        Ok(self.count_state.get_or_insert_default())
    }

    /// Whether the counts must follow the changes of the object row with `row_key`.
    pub fn is_counted(&mut self, transaction: &Transaction, row_key: &[u8]) -> io::Result<bool> {
        Ok(match self.load_count_state(transaction)? {
            CountState::NotStarted => false,
            CountState::Counting { cursor } => *row_key < **cursor,
            CountState::Complete => true,
        })
    }

    /// Precedes each mutation of format 3, so the counts of a new shard are never unknown.
    pub fn start_count(&mut self, transaction: &mut Transaction) -> io::Result<()> {
        if *self.load_count_state(transaction)? == CountState::NotStarted {
            self.continue_count(transaction)?;
        }
        Ok(())
    }

    /// Returns whether the count is complete.
    pub fn continue_count(&mut self, transaction: &mut Transaction) -> io::Result<bool> {
        let start = match self.load_count_state(transaction)? {
            CountState::NotStarted => vec![OBJECT_TAG],
            CountState::Counting { cursor } => cursor.clone(),
            CountState::Complete => return Ok(true),
        };
        let mut state = CountState::Complete;
        let mut rows = 0..MAX_COUNTED_ROWS_PER_COMMAND;
        transaction.scan(&start, &[OBJECT_TAG + 1], &mut |row_key, value| {
            if rows.next().is_none() {
                assert!(*row_key > *start, "cursor={row_key:?} is not above start={start:?}");
                state = CountState::Counting { cursor: row_key.to_vec() };
                return Ok(ScanStep::Stop);
            }
            let byte_count = decode_leading_fields::<ObjectSummary>(value)?.digest.size;
            self.load_bucket(transaction, decode_bucket_id(row_key)?)?.usage +=
                Usage { object_count: 1, byte_count, ..Usage::default() };
            Ok(ScanStep::Next)
        })?;
        transaction.put(COUNT_STATE_KEY.to_vec(), &state);
        Ok(*self.count_state.insert(state) == CountState::Complete)
    }
}

/// Whether the counts prove that the shard has no row of the bucket in `table`. That spares a scan,
/// which would step over every row that was deleted since the last compaction.
pub fn is_known_empty(reader: &Reader, bucket_id: BucketId, table: Table) -> io::Result<bool> {
    let read_usage = || {
        let bucket: Option<BucketRow> = reader.get(&encode_bucket_key(bucket_id))?;
        io::Result::Ok(bucket.unwrap_or_default().usage)
    };
    Ok(match table {
        Table::Objects => {
            read_usage()?.object_count == 0
                && reader.get(COUNT_STATE_KEY)? == Some(CountState::Complete)
        }
        Table::Versions => {
            let usage = read_usage()?;
            usage.noncurrent_count == 0 && usage.marker_count == 0
        }
        Table::Uploads => false,
    })
}

/// Returns `None` while the count of old rows is incomplete.
pub fn list_usage(reader: &Reader) -> io::Result<Option<BTreeMap<BucketId, Usage>>> {
    let is_complete = match reader.get(COUNT_STATE_KEY)?.unwrap_or_default() {
        CountState::NotStarted => {
            let mut is_empty = true;
            reader.scan(&[OBJECT_TAG], &[OBJECT_TAG + 1], &mut |_, _| {
                is_empty = false;
                Ok(ScanStep::Stop)
            })?;
            is_empty
        }
        state => state == CountState::Complete,
    };
    if !is_complete {
        return Ok(None);
    }
    let mut buckets = BTreeMap::new();
    reader.scan(&[BUCKET_TAG], &[BUCKET_TAG + 1], &mut |row_key, value| {
        buckets.insert(decode_bucket_id(row_key)?, codec::decode::<BucketRow>(value)?.usage);
        // `Next` would step over every overwritten value of this row.
        Ok(ScanStep::Seek([row_key, &[0]].concat()))
    })?;
    let end = encode_bucket_part_bytes_key(BucketId(u32::MAX));
    reader.scan(BUCKET_PART_BYTES_PREFIX, &end, &mut |row_key, value| {
        let bucket_id = u32::from_be_bytes(read_array(row_key, BUCKET_PART_BYTES_PREFIX.len())?);
        buckets.entry(BucketId(bucket_id)).or_default().part_byte_count = codec::decode(value)?;
        Ok(ScanStep::Seek([row_key, &[0]].concat()))
    })?;
    Ok(Some(buckets))
}
