//! The requested erasures, and their receipts.
//!
//! Invariant: an erasure's prefixes are deleted in the command that ends its removal, so the pass
//! that erases its objects from the disks erases the prefixes too. Its state only advances.
//!
//! | Key | Row |
//! |---|---|
//! | `t`, erasure ID | [`Erasure`] |
//! | `u`, erasure ID and number | [`Removal`] |
//! | `v`, [`Queue`], time, erasure ID | [`QueueEntry`] |
//! | `w` | [`Summary`] |
//! | `w`, erasure number | [`ErasureId`] |

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::time::Duration;

use groupstore_consensus::store::ScanStep;
use groupstore_consensus::{LogTime, Reader, Transaction};
use groupstore_index::erasure::{ErasureId, ErasureKey, ErasureRecord, PrefixSet};
use groupstore_types::{BucketId, codec};
use serde::{Deserialize, Serialize};

use crate::rejection::encode_success;

pub const DEFAULT_DEADLINE: Duration = Duration::from_hours(7 * 24);
pub const MAX_DEADLINE: Duration = Duration::from_hours(365 * 24);
/// The limit for the erasures that still hold their prefixes.
pub const MAX_REMOVING_COUNT: u64 = 1000;
/// The limit for the prefixes of all erasures that have no receipt.
pub const MAX_PENDING_PREFIX_COUNT: u64 = 1_000_000;
/// How long a receipt can be read after its erasure has finished.
pub const RECEIPT_RETENTION: Duration = Duration::from_hours(30 * 24);
const MAX_EXPIRIES_PER_COMMAND: usize = 128;
const MAX_PAGE_LENGTH: usize = 1000;
const SUMMARY_KEY: &[u8] = b"w";

#[derive(Clone, Serialize, Deserialize)]
pub struct Request {
    pub id: ErasureId,
    pub bucket_name: String,
    /// The name of the access key. `None` for a holder of the cluster secret.
    pub key_name: Option<String>,
    /// Zero starts a pass at once, and has the [`DEFAULT_DEADLINE`].
    pub deadline: Duration,
    pub removal: Removal,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Removal {
    pub bucket_id: BucketId,
    pub prefixes: PrefixSet,
    /// How long the bucket's targets get to receive the deletions.
    pub delivery_timeout: Duration,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Erasure {
    pub key: ErasureKey,
    pub bucket_name: String,
    pub key_name: Option<String>,
    pub prefix_count: u64,
    pub requested_unix_ms: u64,
    /// When it starts a pass, unless it has shared that of another erasure.
    pub pass_unix_ms: u64,
    pub deadline_unix_ms: u64,
    /// Present once no shard has a row under the prefixes.
    pub removal: Option<RemovalResult>,
    pub completion: Option<Completion>,
}

#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct RemovalResult {
    /// In the order of the request.
    pub prefixes: Vec<PrefixResult>,
    /// The bucket's replication targets.
    pub site_names: Vec<String>,
    /// The targets that have not received the changes of the erased keys.
    pub late_target_names: BTreeSet<String>,
}

#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
pub struct PrefixResult {
    /// By all erasures of exactly this prefix.
    pub removed: ErasureRecord,
    /// Whether this erasure removed any of that.
    pub has_own_removals: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Completion {
    pub unix_time_ms: u64,
    pub outcome: PassOutcome,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PassOutcome {
    /// The named nodes have lost or replaced disks, and did not answer.
    Erased { unreachable_node_names: BTreeSet<String> },
    /// A shard was restored to a state before the end of the removal.
    RolledBack,
}

/// The orders in which pending erasures are listed.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Queue {
    /// Those that are not removed, by `requested_unix_ms`.
    Removal,
    /// Those that are removed, by `pass_unix_ms`.
    Pass,
    /// Both, by `deadline_unix_ms`.
    Deadline,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct QueueEntry {
    pub unix_time_ms: u64,
    pub key: ErasureKey,
}

/// What keeps each of the worker's two tasks from finishing.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blockers {
    pub removal: Option<String>,
    pub pass: Option<String>,
}

#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct Summary {
    /// The erasures without a receipt.
    pub pending_count: u64,
    pub pending_prefix_count: u64,
    /// The pending erasures whose objects may still be readable.
    pub removing_count: u64,
    pub blockers: Blockers,
    /// The numbers of the erasures that have not expired.
    pub retained_numbers: Range<u64>,
    /// When the first of them expires. `None` until it has finished.
    pub next_expiry_unix_ms: Option<u64>,
}

/// Each may be repeated.
#[derive(Serialize, Deserialize)]
pub enum Command {
    /// Returns `Option<Erasure>`, which may have existed before. It is `None` at a limit.
    Request(Request),
    FinishRemoval {
        key: ErasureKey,
        result: RemovalResult,
    },
    /// The pass must have started after the removals of `keys` were finished.
    FinishPass {
        keys: Vec<ErasureKey>,
        outcome: PassOutcome,
    },
    SetBlockers(Blockers),
    /// Deletes a bounded number of the receipts that are older than [`RECEIPT_RETENTION`].
    ExpireReceipts,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Query {
    /// Returns `Option<Erasure>`.
    GetErasure(ErasureId),
    /// Returns `Option<Removal>`.
    GetRemoval(ErasureKey),
    /// Returns one page, as a `Vec<QueueEntry>`.
    ListQueue { queue: Queue, after: Option<QueueEntry>, max_count: usize },
    /// Returns [`Summary`].
    GetSummary,
}

fn encode_erasure_key(id: ErasureId) -> Vec<u8> {
    [&b"t"[..], &id.0].concat()
}

fn encode_removal_key(key: ErasureKey) -> Vec<u8> {
    [&b"u"[..], &key.id.0, &key.number.to_be_bytes()].concat()
}

fn encode_number_key(number: u64) -> Vec<u8> {
    [SUMMARY_KEY, &number.to_be_bytes()].concat()
}

fn find_erasure(transaction: &Transaction, key: ErasureKey) -> io::Result<Option<Erasure>> {
    let erasure: Option<Erasure> = transaction.get(&encode_erasure_key(key.id))?;
    Ok(erasure.filter(|erasure| erasure.key == key))
}

impl QueueEntry {
    fn encode_key(self, queue: Queue) -> Vec<u8> {
        [&[b'v', queue as u8][..], &self.unix_time_ms.to_be_bytes(), &self.key.id.0].concat()
    }
}

impl Erasure {
    fn compute_expiry_unix_ms(&self) -> Option<u64> {
        Some(self.completion.as_ref()?.unix_time_ms + RECEIPT_RETENTION.as_millis() as u64)
    }

    fn create_entry(&self, queue: Queue) -> QueueEntry {
        let unix_time_ms = match queue {
            Queue::Removal => self.requested_unix_ms,
            Queue::Pass => self.pass_unix_ms,
            Queue::Deadline => self.deadline_unix_ms,
        };
        QueueEntry { unix_time_ms, key: self.key }
    }

    fn join_queue(&self, transaction: &mut Transaction, queue: Queue) {
        let entry = self.create_entry(queue);
        transaction.put(entry.encode_key(queue), &entry);
    }

    fn leave_queue(&self, transaction: &mut Transaction, queue: Queue) {
        transaction.delete(self.create_entry(queue).encode_key(queue));
    }
}

pub(crate) fn run_query(reader: &Reader, query: Query) -> io::Result<Vec<u8>> {
    Ok(match query {
        Query::GetErasure(id) => encode_success(reader.get::<Erasure>(&encode_erasure_key(id))?),
        Query::GetRemoval(key) => encode_success(reader.get::<Removal>(&encode_removal_key(key))?),
        Query::GetSummary => {
            encode_success(reader.get::<Summary>(SUMMARY_KEY)?.unwrap_or_default())
        }
        Query::ListQueue { queue, after, max_count } => {
            let start = match after {
                Some(entry) => [entry.encode_key(queue), vec![0]].concat(),
                None => vec![b'v', queue as u8],
            };
            let mut entries = Vec::<QueueEntry>::new();
            reader.scan(&start, &[b'v', queue as u8 + 1], &mut |_, value| {
                entries.push(codec::decode(value)?);
                let is_full = entries.len() >= max_count.min(MAX_PAGE_LENGTH);
                Ok(if is_full { ScanStep::Stop } else { ScanStep::Next })
            })?;
            encode_success(entries)
        }
    })
}

pub(crate) fn apply_command(
    transaction: &mut Transaction,
    time: LogTime,
    command: Command,
) -> io::Result<Vec<u8>> {
    let mut summary: Summary = transaction.get(SUMMARY_KEY)?.unwrap_or_default();
    let mut response = encode_success(());
    match command {
        Command::Request(request) => {
            response = encode_success(add_erasure(transaction, &mut summary, time, request)?);
        }
        Command::FinishRemoval { key, result } => {
            let erasure = find_erasure(transaction, key)?;
            if let Some(mut erasure) = erasure.filter(|erasure| erasure.removal.is_none()) {
                erasure.removal = Some(result);
                erasure.leave_queue(transaction, Queue::Removal);
                erasure.join_queue(transaction, Queue::Pass);
                transaction.delete(encode_removal_key(key));
                transaction.put(encode_erasure_key(key.id), &erasure);
                summary.removing_count -= 1;
            }
        }
        Command::FinishPass { keys, outcome } => {
            let completion = Completion { unix_time_ms: time.unix_time_ms, outcome };
            for key in keys {
                let erasure = find_erasure(transaction, key)?;
                if let Some(mut erasure @ Erasure { removal: Some(_), completion: None, .. }) =
                    erasure
                {
                    erasure.completion = Some(completion.clone());
                    if key.number == summary.retained_numbers.start {
                        summary.next_expiry_unix_ms = erasure.compute_expiry_unix_ms();
                    }
                    erasure.leave_queue(transaction, Queue::Pass);
                    erasure.leave_queue(transaction, Queue::Deadline);
                    transaction.put(encode_erasure_key(key.id), &erasure);
                    summary.pending_count -= 1;
                    summary.pending_prefix_count -= erasure.prefix_count;
                }
            }
        }
        Command::SetBlockers(blockers) => summary.blockers = blockers,
        Command::ExpireReceipts => expire_receipts(transaction, &mut summary, time)?,
    }
    transaction.put(SUMMARY_KEY.to_vec(), &summary);
    Ok(response)
}

/// Receipts expire in the order of their numbers, so that one number tells the shards which have.
fn expire_receipts(
    transaction: &mut Transaction,
    summary: &mut Summary,
    time: LogTime,
) -> io::Result<()> {
    for number in summary.retained_numbers.clone().take(MAX_EXPIRIES_PER_COMMAND) {
        let id = transaction.get(&encode_number_key(number))?.expect("a retained number has a row");
        let erasure: Erasure =
            transaction.get(&encode_erasure_key(id))?.expect("a retained erasure has a row");
        summary.next_expiry_unix_ms = erasure.compute_expiry_unix_ms();
        if summary.next_expiry_unix_ms.is_none_or(|unix_ms| unix_ms > time.unix_time_ms) {
            break;
        }
        transaction.delete(encode_number_key(number));
        transaction.delete(encode_erasure_key(id));
        summary.retained_numbers.start += 1;
    }
    summary.next_expiry_unix_ms.take_if(|_| summary.retained_numbers.is_empty());
    Ok(())
}

fn add_erasure(
    transaction: &mut Transaction,
    summary: &mut Summary,
    time: LogTime,
    Request { id, bucket_name, key_name, deadline, mut removal }: Request,
) -> io::Result<Option<Erasure>> {
    let existing = transaction.get(&encode_erasure_key(id))?;
    let prefix_count = removal.prefixes.as_slice().len() as u64;
    if existing.is_some()
        || summary.removing_count >= MAX_REMOVING_COUNT
        || summary.pending_prefix_count + prefix_count > MAX_PENDING_PREFIX_COUNT
    {
        return Ok(existing);
    }
    let deadline = deadline.min(MAX_DEADLINE);
    removal.delivery_timeout = removal.delivery_timeout.min(MAX_DEADLINE);
    let add_delay = |delay: Duration| time.unix_time_ms.saturating_add(delay.as_millis() as u64);
    let key = ErasureKey { number: summary.retained_numbers.end, id };
    summary.retained_numbers.end += 1;
    transaction.put(encode_number_key(key.number), &id);
    let erasure = Erasure {
        key,
        bucket_name,
        key_name,
        prefix_count,
        requested_unix_ms: time.unix_time_ms,
        // The periodic pass starts after half of its period. Starting a little earlier replaces it,
        // if the deadline equals that period. Time 0 is due on any clock.
        pass_unix_ms: if deadline.is_zero() { 0 } else { add_delay(deadline * 2 / 5) },
        deadline_unix_ms: add_delay(if deadline.is_zero() { DEFAULT_DEADLINE } else { deadline }),
        removal: None,
        completion: None,
    };
    erasure.join_queue(transaction, Queue::Removal);
    erasure.join_queue(transaction, Queue::Deadline);
    transaction.put(encode_removal_key(key), &removal);
    transaction.put(encode_erasure_key(key.id), &erasure);
    summary.pending_count += 1;
    summary.pending_prefix_count += prefix_count;
    summary.removing_count += 1;
    Ok(Some(erasure))
}
