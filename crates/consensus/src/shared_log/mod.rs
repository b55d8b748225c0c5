//! The durable log that all groups of a node share, so that one sync covers them all.

mod replay;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use groupstore_commit_log::{
    Disk, LogKind, LogWriter, Position, ReadError, Record, ScanEnd, Scanner, WriterOptions,
    format_file_name, list_file_ids, read_record,
};
use groupstore_types::{codec, compute_crc};
use raft::Storage;
use raft::eraftpb::{Entry, HardState};
use serde::{Deserialize, Serialize};

use self::replay::replay_files;
use crate::keyspace::RaftGroupMeta;
use crate::replica_log::ReplicaLog;
use crate::wire::{EntryId, WireEntry};
use crate::{CorruptionError, RaftGroupId};

const EXTENSION: &str = "raft";
const MAX_BATCH_BYTES: usize = 16 << 20;
const MAX_FETCH_BYTES: usize = 1 << 20;
const FETCH_LENGTH_HINT: usize = 2 << 10;
/// Verification shares the driver's thread, and pauses after this many bytes.
const VERIFICATION_STEP_BYTES: u64 = 512 << 10;
const VERIFICATION_PAUSE: Duration = Duration::from_millis(2);

/// Every record restates its group's whole log state, so an empty record is a checkpoint.
/// The payload is the list of new entries.
#[derive(Debug, Serialize, Deserialize)]
struct RecordHeader {
    group_id: RaftGroupId,
    incarnation: [u8; 8],
    term: u64,
    vote: u64,
    commit_index: u64,
    base: EntryId,
    last_index: u64,
}

/// Encodes the state of `log`, which already ends with `new_entries`.
pub fn encode_record(group_id: RaftGroupId, log: &ReplicaLog, new_entries: Vec<Entry>) -> Record {
    let HardState { term, vote, commit, .. } = log.hard_state;
    let header = RecordHeader {
        group_id,
        incarnation: log.incarnation,
        term,
        vote,
        commit_index: commit,
        base: log.base(),
        last_index: log.get_last_index(),
    };
    let payload = codec::encode(&Vec::from_iter(new_entries.into_iter().map(WireEntry::from)));
    let payload_crc = compute_crc(&payload);
    Record::new(&header, payload.into(), payload_crc)
}

fn decode_entries(payload: &[u8]) -> io::Result<Vec<Entry>> {
    Ok(codec::decode::<Vec<WireEntry>>(payload)?.into_iter().map(Entry::from).collect())
}

fn create_corruption_error(detail: String) -> io::Error {
    CorruptionError(format!("Raft log: {detail}")).into()
}

/// For each file that has records, the offset of the last synced one.
pub type LastOffsets = BTreeMap<u64, u64>;

#[derive(Clone)]
pub struct SharedLog {
    disk: Arc<dyn Disk>,
    removal_lock: Arc<tokio::sync::Mutex<()>>,
    pub writer: LogWriter,
}

pub struct RecoveredLog {
    pub shared_log: SharedLog,
    pub file_ids: std::ops::RangeInclusive<u64>,
    pub last_offsets: LastOffsets,
    pub groups: BTreeMap<RaftGroupId, ReplicaLog>,
}

impl SharedLog {
    /// Replays the log of each group in `metas`, makes what it found durable and opens a new file.
    pub async fn recover(
        disk: Arc<dyn Disk>,
        metas: &BTreeMap<RaftGroupId, RaftGroupMeta>,
        max_file_bytes: u64,
    ) -> io::Result<RecoveredLog> {
        let mut groups: BTreeMap<_, _> =
            metas.iter().map(|(group_id, meta)| (*group_id, ReplicaLog::new(meta))).collect();
        let file_ids = list_file_ids(&*disk, EXTENSION).await?;
        let last_offsets = replay_files(&*disk, &file_ids, &mut groups).await?;

        let new_file_id = file_ids.last().map_or(0, |last| last + 1);
        let options = WriterOptions {
            extension: EXTENSION,
            first_file_id: new_file_id,
            max_file_bytes,
            // Each replica bounds its own unapplied bytes, and a Raft record cannot be refused.
            max_queued_bytes: usize::MAX,
            max_batch_bytes: MAX_BATCH_BYTES,
            kind: LogKind::Gapless,
        };
        let writer = LogWriter::start(disk.clone(), options).await?;
        let mut checkpoints = Vec::new();
        for (group_id, log) in &mut groups {
            reconcile_with_store(*group_id, log)?;
            checkpoints.push(writer.append_and_wait(encode_record(*group_id, log, Vec::new())));
        }
        futures::future::try_join_all(checkpoints).await.map_err(io::Error::other)?;
        let file_ids = file_ids.first().copied().unwrap_or(0)..=new_file_id;
        Ok(RecoveredLog {
            shared_log: Self { disk, removal_lock: Arc::default(), writer },
            file_ids,
            last_offsets,
            groups,
        })
    }

    /// Reads consecutive entries from `first_index` on. `positions[i]` holds entry `first_index + i`.
    pub async fn fetch_entries(
        &self,
        first_index: u64,
        positions: &[Position],
    ) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        let Some(first) = positions.first() else { return Ok(entries) };
        let file = self.disk.open_file(&format_file_name(first.file_id, EXTENSION)).await?;
        let mut byte_count = 0;
        for run in positions.chunk_by(|left, right| left == right) {
            if run[0].file_id != first.file_id || byte_count >= MAX_FETCH_BYTES {
                break;
            }
            let record =
                read_record(&*file, run[0].offset, FETCH_LENGTH_HINT).await.map_err(|error| {
                    match error {
                        ReadError::Io(error) => error,
                        error => {
                            create_corruption_error(format!("file_id={}: {error}", first.file_id))
                        }
                    }
                })?;
            byte_count += record.payload.len();
            let next_index = first_index + entries.len() as u64;
            let stored = decode_entries(&record.payload)?.into_iter();
            entries.extend(stored.skip_while(|entry| entry.index < next_index).take(run.len()));
        }
        Ok(entries)
    }

    /// Seals the open file, and returns an ID that exceeds that of every file with a synced record.
    pub async fn seal_files(&self) -> u64 {
        self.writer.seal_file().await;
        self.writer.get_min_open_file_id()
    }

    /// Reads a sealed file, and fails unless every record up to `last_offset` is intact.
    pub async fn verify_file(&self, file_id: u64, last_offset: u64) -> io::Result<()> {
        let name = format_file_name(file_id, EXTENSION);
        let mut scanner = Scanner::new(self.disk.open_direct_file(&name).await?, file_id);
        let mut is_complete = false;
        let mut paused_offset = 0;
        while let Some(record) = scanner.read_next().await? {
            is_complete = record.offset >= last_offset;
            if record.offset >= paused_offset + VERIFICATION_STEP_BYTES {
                paused_offset = record.offset;
                tokio::time::sleep(VERIFICATION_PAUSE).await;
            }
        }
        match scanner.classify_end().await? {
            ScanEnd::EndOfFile if is_complete => Ok(()),
            end => Err(create_corruption_error(format!(
                "{name} is damaged or ends before last_offset={last_offset}: {end:?}"
            ))),
        }
    }

    pub async fn has_files_below(&self, end_file_id: u64) -> io::Result<bool> {
        let _removal = self.removal_lock.lock().await;
        let file_ids = list_file_ids(&*self.disk, EXTENSION).await?;
        Ok(file_ids.first().is_some_and(|file_id| *file_id < end_file_id))
    }

    /// Removes files oldest first, so that a crash never leaves a gap.
    pub async fn remove_files_below(&self, end_file_id: u64) -> io::Result<()> {
        let _removal = self.removal_lock.lock().await;
        for file_id in list_file_ids(&*self.disk, EXTENSION).await? {
            if file_id < end_file_id {
                self.disk.remove_file(&format_file_name(file_id, EXTENSION)).await?;
                self.disk.sync_directory().await?;
            }
        }
        Ok(())
    }
}

/// Makes `log` agree with the store, which may be ahead of it: the commit index is not synced on
/// its own, and an entry or a snapshot may be flushed before its log record is synced.
pub fn reconcile_with_store(group_id: RaftGroupId, log: &mut ReplicaLog) -> io::Result<()> {
    let base = log.base();
    let applied = log.applied;
    if base.index > applied.index || (base.index > 0 && base.term == 0) {
        let detail = format!("{group_id:?} starts after {base:?}, but the store is at {applied:?}");
        return Err(create_corruption_error(detail));
    }
    if log.term(applied.index) != Ok(applied.term) {
        log.reset(applied);
    }
    if log.hard_state.term < applied.term {
        log.hard_state.term = applied.term;
        log.hard_state.vote = raft::INVALID_ID;
    }
    log.hard_state.commit = log.hard_state.commit.max(applied.index);
    if log.hard_state.commit > log.get_last_index() {
        return Err(create_corruption_error(format!(
            "{group_id:?} has commit_index={}, but ends at last_index={} with the store at {applied:?}",
            log.hard_state.commit,
            log.get_last_index()
        )));
    }
    Ok(())
}
