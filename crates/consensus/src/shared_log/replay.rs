//! Rebuilds each Raft group's log from the files when a node starts.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use groupstore_commit_log::{
    Disk, Position, ScanEnd, Scanner, StoredRecord, format_file_name, is_media_error,
};
use groupstore_types::codec;
use raft::eraftpb::{Entry, HardState};

use super::{EXTENSION, LastOffsets, RecordHeader, create_corruption_error};
use crate::RaftGroupId;
use crate::replica_log::ReplicaLog;
use crate::wire::{EntryId, WireEntry, are_entries_valid};

const PROBE_FILE_NAME: &str = "disk-probe";
const REPLAY_RETRY_COUNT: u32 = 10;
const REPLAY_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Succeeds only if the device answers, which a read from the page cache would not show.
async fn probe_disk(disk: &dyn Disk) -> io::Result<()> {
    let file = match disk.create_file(PROBE_FILE_NAME).await {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            disk.open_file(PROBE_FILE_NAME).await?
        }
        result => result?,
    };
    file.write_at(0, vec![Bytes::from_static(&[0])]).await?;
    file.sync_data().await?;
    disk.remove_file(PROBE_FILE_NAME).await
}

/// Counts the failed attempts of one read during a replay.
struct ReadRetries<'a> {
    disk: &'a dyn Disk,
    file_id: u64,
    failure_count: u32,
    probe_error: Option<io::Error>,
}

impl<'a> ReadRetries<'a> {
    fn new(disk: &'a dyn Disk, file_id: u64) -> Self {
        Self { disk, file_id, failure_count: 0, probe_error: None }
    }

    /// Returns if the read should be repeated after `error`.
    ///
    /// A sector that stays unreadable while the rest of the disk works is damage, because every
    /// later start would fail there too. If the whole disk fails, the node must keep its files.
    async fn wait_for_retry(&mut self, error: io::Error) -> io::Result<()> {
        if !is_media_error(&error) {
            return Err(error);
        }
        self.probe_error = probe_disk(self.disk).await.err().or(self.probe_error.take());
        self.failure_count += 1;
        if self.failure_count == REPLAY_RETRY_COUNT {
            let name = format_file_name(self.file_id, EXTENSION);
            let damage = create_corruption_error(format!("{name} is unreadable"));
            return Err(self.probe_error.take().unwrap_or(damage));
        }
        tokio::time::sleep(REPLAY_RETRY_DELAY).await;
        Ok(())
    }
}

async fn read_for_replay(
    disk: &dyn Disk,
    scanner: &mut Scanner,
    file_id: u64,
) -> io::Result<Option<StoredRecord>> {
    let mut retries = ReadRetries::new(disk, file_id);
    loop {
        match scanner.read_next().await {
            Err(error) => retries.wait_for_retry(error).await?,
            result => return result,
        }
    }
}

/// Examines what follows the last record of `scanner`, and makes the last file's tail durable.
async fn finish_replay(
    disk: &dyn Disk,
    scanner: Scanner,
    file_id: u64,
    is_last: bool,
) -> io::Result<ScanEnd> {
    let mut retries = ReadRetries::new(disk, file_id);
    loop {
        // Each attempt starts after the last record.
        let mut tail = scanner.clone();
        match if is_last { tail.recover_tail().await } else { tail.classify_end().await } {
            Err(error) => retries.wait_for_retry(error).await?,
            result => return result,
        }
    }
}

pub async fn replay_files(
    disk: &dyn Disk,
    file_ids: &[u64],
    groups: &mut BTreeMap<RaftGroupId, ReplicaLog>,
) -> io::Result<LastOffsets> {
    let mut nonempty_files = Vec::new();
    let mut last_offsets = LastOffsets::new();
    for &file_id in file_ids {
        let file = disk.open_file(&format_file_name(file_id, EXTENSION)).await?;
        if file.get_length().await? > 0 {
            nonempty_files.push((file_id, file));
        }
    }
    let last_file_id = nonempty_files.last().map(|(file_id, _)| *file_id);
    for (file_id, file) in nonempty_files {
        let mut scanner = Scanner::new(file, file_id);
        while let Some(record) = read_for_replay(disk, &mut scanner, file_id).await? {
            last_offsets.insert(file_id, record.offset);
            let header: RecordHeader = codec::decode(&record.header)?;
            if let Some(log) = groups.get_mut(&header.group_id)
                && log.incarnation == header.incarnation
            {
                let position = Position { file_id, offset: record.offset };
                replay_record(log, &header, codec::decode(&record.payload)?, position)?;
            }
        }
        let is_last = Some(file_id) == last_file_id;
        match finish_replay(disk, scanner, file_id, is_last).await? {
            ScanEnd::EndOfFile => {}
            ScanEnd::TornTail { offset } if is_last => {
                tracing::info!(file_id, offset, "discarded a torn write")
            }
            ScanEnd::TornTail { offset } | ScanEnd::Corrupt { offset } => {
                let name = format_file_name(file_id, EXTENSION);
                return Err(create_corruption_error(format!(
                    "{name} is damaged at offset={offset}"
                )));
            }
        }
    }
    Ok(last_offsets)
}

fn replay_record(
    log: &mut ReplicaLog,
    header: &RecordHeader,
    entries: Vec<WireEntry>,
    position: Position,
) -> io::Result<()> {
    let is_consistent = |&index: &u64| {
        index >= header.base.index
            && position.offset <= u32::MAX.into()
            && are_entries_valid(EntryId { index, term: 0 }, &entries, header.term)
    };
    let previous_index = header.last_index.checked_sub(entries.len() as u64);
    let Some(previous_index) = previous_index.filter(is_consistent) else {
        let detail = format!("the entries at {position:?} contradict {header:?}");
        return Err(create_corruption_error(detail));
    };
    log.hard_state = HardState {
        term: header.term,
        vote: header.vote,
        commit: header.commit_index,
        ..HardState::default()
    };
    if previous_index == header.base.index {
        log.reset(header.base);
    } else if !(log.base().index..=log.get_last_index()).contains(&previous_index) {
        // The preceding entries were in removed files. A later checkpoint supplies the term.
        log.reset(EntryId { index: previous_index, term: 0 });
    } else if header.base.index >= log.base().index {
        log.truncate_prefix(header.base);
    }
    for entry in entries.into_iter().map(Entry::from) {
        let id = EntryId::from(&entry);
        log.append_entry(entry);
        log.set_position(id, position);
    }
    log.evict_released_entries(u64::MAX, 0);
    Ok(())
}

#[cfg(test)]
mod tests {
    use groupstore_types::NodeId;
    use raft::{Config, RawNode};
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::CorruptionError;
    use crate::keyspace::RaftGroupMeta;
    use crate::shared_log::reconcile_with_store;
    use crate::wire::Membership;

    const GROUP_ID: RaftGroupId = RaftGroupId(0);

    fn generate_entry_id(random: &mut SmallRng) -> EntryId {
        EntryId { term: random.random_range(0..3), index: random.random_range(0..6) }
    }

    /// Starts a replica from records that pass their checksums, but may come from unrelated logs.
    fn recover_random_log(random: &mut SmallRng) -> io::Result<()> {
        let applied = generate_entry_id(random);
        let membership = Membership { index: 0, voters: vec![NodeId(1)], learners: Vec::new() };
        let mut log = ReplicaLog::new(&RaftGroupMeta { applied, membership, ..Default::default() });
        for offset in 0..random.random_range(1..4) {
            let EntryId { term, index } = generate_entry_id(random);
            let indexes = (index..).take(random.random_range(0..3));
            let entries = indexes.map(|index| Entry { index, term, ..Entry::default() }.into());
            let entries = entries.collect();
            let header = RecordHeader {
                group_id: GROUP_ID,
                incarnation: log.incarnation,
                term: random.random_range(0..4),
                vote: 0,
                commit_index: random.random_range(0..6),
                base: generate_entry_id(random),
                last_index: random.random_range(0..8),
            };
            replay_record(&mut log, &header, entries, Position { file_id: 0, offset })?;
        }
        reconcile_with_store(GROUP_ID, &mut log)?;
        log.list_memberships();
        let config = Config { id: 1, applied: applied.index, ..Config::default() };
        RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!())).unwrap();
        Ok(())
    }

    #[test]
    fn inconsistent_records_are_corruption_and_cause_no_panic() {
        let mut random = SmallRng::seed_from_u64(0);
        let results = Vec::from_iter((0..100_000).map(|_| recover_random_log(&mut random)));
        let errors = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err()));
        assert!(errors.iter().all(|error| CorruptionError::is_cause_of(error)));
        assert!((1..results.len()).contains(&errors.len()), "error_count={}", errors.len());
    }
}
