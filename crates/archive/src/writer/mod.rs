//! Writes one group's archive during one term of leadership.
//!
//! A deposed leader may continue for a while. It archives no entry of a later term, and removes
//! only files that are older than its own, so it cannot undo what its successor has archived.

mod audit;
mod copies;
mod handle;
mod link;
mod rollback;
mod shortage;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use groupstore_consensus::{RaftGroupId, compute_next_key, read_page};
use groupstore_controller::{CONTROLLER_RAFT_GROUP_ID, ClusterMap, DiskState};
use groupstore_runtime::metrics::get_event_counter;
use groupstore_types::DiskId;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, timeout_at};

use self::audit::{AvailableDisk, Inventory, list_available_disks};
use self::handle::Progress;
pub use self::handle::{ArchivedFiles, WriterHandle};
use crate::file::{ArchiveFile, FileKind, FileNumber, Lineage};
use crate::frame::{Frame, Position, compute_current_key_id};
use crate::peer_changes::{LeaderTerm, fetch_changes};
use crate::placement::{OpenFile, Placement, WRITE_TIMEOUT};
use crate::protocol::{ArchiveGoal, FailureCause, wait_for_controller};
use crate::rollback_gate::Verdict;
use crate::service::Resources;
use crate::{ArchiveError, Result};

pub const FLUSH_INTERVAL: Duration = Duration::from_secs(1);
/// A shard flushes early for a waiting caller this often on average, and in bursts of
/// [`MAX_EARLY_FLUSH_BURST`]. Reclamation under load would otherwise multiply the archive's syncs.
const EARLY_FLUSH_INTERVAL: Duration = Duration::from_secs(8);
const MAX_EARLY_FLUSH_BURST: u32 = 24;
const RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_FRAME_BYTES: usize = 1 << 20;
/// Bounds what a new leader reads to find the archive's end.
const MAX_CHANGE_FILE_BYTES: u64 = 8 << 20;
/// A new snapshot is written once the changes exceed both this and the old snapshot. So snapshots
/// add at most a constant factor to the changes' traffic.
const MIN_CHANGE_BYTES: u64 = 1 << 20;

/// A snapshot and the change files that continue it without a gap.
struct Chain {
    /// `None` until a snapshot is committed.
    snapshot: Option<ArchiveFile>,
    snapshot_bytes: u64,
    change_files: Vec<ArchiveFile>,
    change_bytes: u64,
    last_index: u64,
    has_lost_copy: bool,
    /// The whole copies of change files on disks that their names omit.
    added_copies: BTreeSet<(FileNumber, DiskId)>,
    /// Whether no committed snapshot can need the change files, so that no leader can continue them.
    is_disposable: bool,
}

impl Chain {
    fn new(last_index: u64) -> Self {
        Self {
            snapshot: None,
            snapshot_bytes: 0,
            change_files: Vec::new(),
            change_bytes: 0,
            last_index,
            has_lost_copy: false,
            added_copies: BTreeSet::new(),
            is_disposable: false,
        }
    }

    fn list_files(&self) -> impl Iterator<Item = &ArchiveFile> {
        self.snapshot.iter().chain(&self.change_files)
    }
}

struct NewSnapshot {
    output: OpenFile,
    /// `None` after the last page.
    next_key: Option<Vec<u8>>,
    /// The state from which the latest page was read.
    end: Position,
    earlier_change_bytes: u64,
    _permit: Option<OwnedSemaphorePermit>,
}

pub struct Writer {
    resources: Arc<Resources>,
    handle: Arc<WriterHandle>,
    group_id: RaftGroupId,
    term: u64,
    lineage: Lineage,
    last_sequence: u64,
    placement: Placement,
    chain: Chain,
    /// The last of the chain's change files, while it can be appended to.
    output: Option<OpenFile>,
    new_snapshot: Option<NewSnapshot>,
    /// The first change file of the disposable chains since the latest commit of a snapshot.
    first_disposable_file: Option<FileNumber>,
    /// The change files that are removed to make space for the snapshot that they lack.
    discarded_files: Option<RangeInclusive<FileNumber>>,
    /// The failed attempts at the snapshot that is needed now.
    abandoned_snapshot_count: u64,
    flush_at: Instant,
    /// When a whole burst of early flushes is allowed again.
    burst_restored_at: Instant,
    /// The disks of the last complete audit. `None` while one is due.
    audited_disks: Option<Vec<AvailableDisk>>,
    audit_at: Instant,
    /// No change file is copied before this time.
    copy_at: Instant,
}

impl Writer {
    /// Never returns.
    pub async fn run(
        resources: Arc<Resources>,
        handle: Arc<WriterHandle>,
        group_id: RaftGroupId,
        term: u64,
    ) {
        let mut writer = Self {
            resources,
            handle,
            group_id,
            term,
            lineage: Lineage { index_id: 0, recovery_id: None },
            last_sequence: 0,
            placement: Placement::new(group_id),
            chain: Chain::new(0),
            output: None,
            new_snapshot: None,
            first_disposable_file: None,
            discarded_files: None,
            abandoned_snapshot_count: 0,
            flush_at: Instant::now(),
            burst_restored_at: Instant::now(),
            audited_disks: None,
            audit_at: Instant::now(),
            copy_at: Instant::now(),
        };
        let mut has_resumed = false;
        loop {
            *writer.handle.step_finished_at.lock() = Instant::now();
            let map = writer.resources.controller.get_cached_map();
            let Some(map) = map.clone().filter(|map| !map.disks.is_empty()) else {
                let map_version = map.map_or(0, |map| map.version);
                if map_version > 0 && writer.resources.rollback_gate.needs_check(group_id) {
                    writer.resources.rollback_gate.set_verdict(group_id, Verdict::ProbablyCurrent);
                }
                let progress = Progress { has_no_disks: true, map_version, ..Progress::default() };
                writer.handle.progress.send_replace(progress);
                *writer.handle.current_at.lock() = Instant::now();
                sleep(RETRY_DELAY).await;
                continue;
            };
            let result = match has_resumed {
                true => writer.run_step(&map).await,
                false => writer.resume_archive(&map).await.map(|()| Instant::now()),
            };
            has_resumed = match &result {
                Ok(_) => true,
                Err(ArchiveError::Superseded) => false,
                Err(_) => has_resumed,
            };
            writer.publish_progress(&map, has_resumed);
            match result {
                Ok(next_step_at) => {
                    drop(timeout_at(next_step_at, writer.handle.wakeup.notified()).await)
                }
                Err(error) => {
                    writer.record_error(&error);
                    writer.resources.consensus.change_log().retain_changes(group_id);
                    let is_rolled_back = matches!(error, ArchiveError::RolledBack);
                    sleep(if is_rolled_back { FLUSH_INTERVAL } else { RETRY_DELAY }).await;
                }
            }
        }
    }

    fn record_error(&self, error: &ArchiveError) {
        tracing::debug!(group_id = self.group_id.0, %error, "cannot write the index archive");
        *self.handle.last_error.lock() = Some(error.to_string());
    }

    fn publish_progress(&self, map: &ClusterMap, has_resumed: bool) {
        let snapshot = self.chain.snapshot.as_ref().filter(|_| has_resumed);
        let is_audited = self.audited_disks == Some(list_available_disks(map));
        let mut files = self.handle.files.lock();
        if !files.iter().eq(snapshot.iter().flat_map(|_| self.chain.list_files())) {
            *files = snapshot.iter().flat_map(|_| self.chain.list_files()).cloned().collect();
        }
        self.handle.progress.send_replace(Progress {
            lineage: has_resumed.then_some(self.lineage),
            archived_index: snapshot.map(|_| self.chain.last_index),
            erased_index: snapshot.filter(|_| is_audited).map(|file| file.start_index),
            is_redundant: !self.needs_repair(map),
            map_version: map.version,
            has_no_disks: false,
            current_at: Some(*self.handle.current_at.lock()),
        });
    }

    /// Continues the archive that the storage nodes hold, or else starts a new one.
    async fn resume_archive(&mut self, map: &ClusterMap) -> Result {
        let Inventory { listing, lineage } =
            Inventory::fetch(&self.resources, map, self.group_id).await?;
        // After the listing, so that `read_index` covers every listed change.
        let groups = self.resources.controller.raft_group_client();
        let leader = groups.confirm_leader(self.group_id, Instant::now() + WRITE_TIMEOUT).await?;
        let applied_index = self.resources.consensus.change_log().get_last_index(self.group_id);
        if applied_index < leader.read_index {
            return Err(ArchiveError::Superseded);
        }
        self.lineage = lineage;
        let chain = self.find_chain(&listing).await;
        self.check_rollback(map, &listing, chain.as_ref()).await?;
        if (listing.files.keys())
            .any(|name| name.file.lineage == lineage && name.file.number.term > self.term)
        {
            return Err(ArchiveError::Superseded);
        }
        // A new snapshot would replace the unlisted files, which could show a rollback.
        if chain.is_none() && listing.may_omit_files(map) {
            return Err(ArchiveError::IncompleteListing(map.settings.parity_count));
        }
        let is_disposable = !(listing.list_files(self.group_id))
            .any(|file| file.lineage == lineage && file.kind == FileKind::Snapshot);
        self.first_disposable_file = None;
        self.discarded_files = None;
        let archived_index = chain.as_ref().map_or(applied_index, |chain| chain.last_index);
        let start_index = match chain {
            None if lineage.recovery_id.is_some() => self.find_link_index(map, &listing).await,
            _ => applied_index,
        };
        self.start_chain(chain.unwrap_or(Chain { is_disposable, ..Chain::new(start_index) }));
        self.flush_at = Instant::now();
        // The lag of earlier leaders continues.
        let change_log = self.resources.consensus.change_log();
        if let Some(applied_at) = change_log.find_change_time(self.group_id, archived_index + 1) {
            let mut current_at = self.handle.current_at.lock();
            *current_at = applied_at.min(*current_at);
        }
        self.audit_at = Instant::now() + FLUSH_INTERVAL;
        let is_complete = self.audit_files(map, &listing).await;
        self.audited_disks = is_complete.then(|| list_available_disks(map));
        Ok(())
    }

    fn start_chain(&mut self, chain: Chain) {
        self.chain = chain;
        self.output = None;
        self.abandon_snapshot();
    }

    /// Skips the changes that are not archived yet. A new snapshot then has to cover them.
    fn skip_changes(&mut self) {
        get_event_counter("index_archive_gap").inc();
        let applied_index = self.resources.consensus.change_log().get_last_index(self.group_id);
        let is_disposable = applied_index > self.chain.last_index || self.chain.is_disposable;
        self.start_chain(Chain { is_disposable, ..Chain::new(applied_index) });
    }

    fn abandon_snapshot(&mut self) {
        if let Some(snapshot) = self.new_snapshot.take() {
            self.abandoned_snapshot_count += 1;
            self.audited_disks = None;
            // The next attempt needs the space of this one.
            if snapshot.output.length > 0 && self.placement.has_shortage() {
                self.audit_at = Instant::now();
            }
        }
    }

    /// Returns the time of the next step.
    async fn run_step(&mut self, map: &ClusterMap) -> Result<Instant> {
        self.handle_shortage(map).await;
        let snapshot_end_index = (self.new_snapshot.as_ref())
            .filter(|snapshot| snapshot.next_key.is_none())
            .map_or(0, |snapshot| snapshot.end.index);
        let required_index = snapshot_end_index.max(self.handle.demands.lock().archived_index);
        let mut flush_result = Ok(());
        if Instant::now() >= self.flush_at
            || snapshot_end_index > self.chain.last_index
            || (required_index > self.chain.last_index && self.admit_early_flush())
        {
            flush_result = self.flush_changes(map).await;
        }
        // Removing files also helps a flush that lacks space.
        if self.audited_disks != Some(list_available_disks(map)) && Instant::now() >= self.audit_at
        {
            self.run_audit(map).await?;
        }
        flush_result?;
        if self.add_missing_copies(map).await {
            return Ok(Instant::now());
        }
        if self.new_snapshot.is_none() {
            if self.needs_snapshot(map) {
                self.start_snapshot(map)?;
            } else {
                self.abandoned_snapshot_count = 0;
                self.placement.remove_expired_failures();
            }
        }
        let start = Instant::now();
        if self.new_snapshot.is_some() {
            self.continue_snapshot(map).await.inspect_err(|_| self.abandon_snapshot())?;
            if self.chain.snapshot.is_none() {
                // The first snapshot progresses, so no earlier error explains the lag.
                *self.handle.last_error.lock() = None;
            }
            // A snapshot takes at most half of the disks' time.
            return Ok(self.flush_at.min(Instant::now() + start.elapsed().max(RETRY_DELAY / 100)));
        }
        let is_waiting = required_index > self.chain.last_index || self.needs_snapshot(map);
        Ok(if is_waiting { self.flush_at.min(start + RETRY_DELAY) } else { self.flush_at })
    }

    /// The controller rarely changes, and the shards' flushes wait for it.
    fn admit_early_flush(&mut self) -> bool {
        let now = Instant::now();
        let restored_at = self.burst_restored_at.max(now) + EARLY_FLUSH_INTERVAL;
        let is_admitted = restored_at - now <= EARLY_FLUSH_INTERVAL * MAX_EARLY_FLUSH_BURST;
        if is_admitted {
            self.burst_restored_at = restored_at;
        }
        is_admitted || self.group_id == CONTROLLER_RAFT_GROUP_ID
    }

    async fn run_audit(&mut self, map: &ClusterMap) -> Result {
        self.audited_disks = None;
        let inventory = Inventory::fetch(&self.resources, map, self.group_id).await;
        self.audit_at = Instant::now() + FLUSH_INTERVAL;
        match inventory {
            Ok(Inventory { lineage, .. }) if lineage != self.lineage => {
                return Err(ArchiveError::Superseded);
            }
            Ok(Inventory { listing, .. }) => {
                let is_complete = self.audit_files(map, &listing).await;
                self.audited_disks = is_complete.then(|| list_available_disks(map));
            }
            Err(error) => self.record_error(&error),
        }
        Ok(())
    }

    fn create_file(&mut self, map: &ClusterMap, kind: FileKind) -> Result<OpenFile> {
        let mut disk_ids = self.placement.choose_disks(map);
        disk_ids.truncate(self.placement.limit_copy_count(map, kind == FileKind::Snapshot));
        // Only the disks of a partial snapshot admit changes to their headroom.
        if let Some(snapshot) = self.new_snapshot.as_ref().filter(|_| self.has_only_headroom(map)) {
            disk_ids.clone_from(&snapshot.output.file.disk_ids);
        }
        if disk_ids.is_empty() {
            return Err(ArchiveError::NoDisk);
        }
        let client = self.resources.controller.rpc_client();
        self.last_sequence += 1;
        let file = ArchiveFile {
            group_id: self.group_id,
            lineage: self.lineage,
            number: FileNumber { term: self.term, sequence: self.last_sequence },
            kind,
            start_index: self.chain.last_index,
            key_id: compute_current_key_id(client.secret()),
            disk_ids,
            mirror_id: self.resources.mirror.as_ref().map(|mirror| mirror.id),
        };
        let mut numbers = self.resources.last_file_numbers.lock();
        let last_number = numbers.entry((self.group_id, self.lineage)).or_insert(file.number);
        *last_number = file.number.max(*last_number);
        OpenFile::new(client, file)
    }

    fn get_unix_time_ms(&self) -> u64 {
        self.resources.controller.rpc_client().environment().system.get_unix_time_ms()
    }

    /// Archives the changes that were applied before the call.
    async fn flush_changes(&mut self, map: &ClusterMap) -> Result {
        let start = Instant::now();
        // All shards flush at the same times, so that their appends to a disk share a sync.
        let phase_ms = self.get_unix_time_ms() % FLUSH_INTERVAL.as_millis() as u64;
        let resources = self.resources.clone();
        let change_log = resources.consensus.change_log();
        let applied_index = change_log.get_last_index(self.group_id);
        if self.chain.last_index < applied_index {
            wait_for_controller(&resources.controller, self.group_id, ArchiveGoal::Stored).await;
        }
        while self.chain.last_index < applied_index {
            let indexes = self.chain.last_index + 1..=applied_index;
            let mut changes =
                change_log.merge_changes(self.group_id, indexes.clone(), MAX_FRAME_BYTES);
            if changes.is_none() {
                let client = resources.controller.rpc_client();
                let leader = LeaderTerm { group_id: self.group_id, term: self.term };
                changes = fetch_changes(client, map, leader, indexes, MAX_FRAME_BYTES).await;
            }
            let Some(changes) = changes else {
                self.skip_changes();
                return Ok(());
            };
            if changes.last_entry.term > self.term {
                return Err(ArchiveError::Superseded);
            }
            let index = changes.last_entry.index;
            let end = Position {
                index,
                elapsed_ms: changes.elapsed_ms,
                unix_time_ms: self.get_unix_time_ms(),
            };
            let frame = Frame::Changes {
                first_index: changes.first_index,
                end,
                end_term: Some(changes.last_entry.term),
                transactions: changes.transactions,
            };
            let had_only_headroom = self.has_only_headroom(map);
            if let Err(error) = self.append_changes(map, &frame).await {
                // No snapshot continues before a flush succeeds, so it would keep its space forever.
                if had_only_headroom && self.new_snapshot.is_some() {
                    self.abandon_snapshot();
                    return Err(error);
                }
                if !had_only_headroom || !self.has_only_headroom(map) {
                    return Err(error);
                }
                self.skip_changes();
                return Ok(());
            }
            self.chain.last_index = index;
            change_log.discard_changes(self.group_id, index);
        }
        self.flush_at = start + FLUSH_INTERVAL - Duration::from_millis(phase_ms);
        if self.chain.snapshot.is_some() {
            *self.handle.current_at.lock() = start;
        }
        // One failed snapshot is retried on other disks. Repeated failures block erasures.
        if self.audited_disks.is_some() && self.abandoned_snapshot_count <= 1 {
            *self.handle.last_error.lock() = None;
        }
        Ok(())
    }

    /// Whether even the best disks refuse more changes until a snapshot has replaced the earlier ones.
    fn has_only_headroom(&self, map: &ClusterMap) -> bool {
        let is_refusing = |disk_id| self.placement.has_failure(&disk_id, FailureCause::Headroom);
        self.output.is_none() && self.placement.choose_disks(map).into_iter().any(is_refusing)
    }

    async fn append_changes(&mut self, map: &ClusterMap, frame: &Frame) -> Result {
        let mut output = match self.output.take() {
            Some(output) if output.length < MAX_CHANGE_FILE_BYTES => output,
            _ => {
                let previous = self.chain.list_files().last().map(|file| file.number);
                self.create_file(map, FileKind::Changes { previous })?
            }
        };
        let old_length = output.length;
        output.append_frame(map, &mut self.placement, frame).await?;
        if old_length == 0 {
            self.chain.change_files.push(output.file.clone());
            if self.chain.is_disposable {
                self.first_disposable_file.get_or_insert(output.file.number);
            }
        }
        self.chain.change_bytes += output.length - old_length;
        self.output = Some(output);
        Ok(())
    }

    /// A disk that is only down keeps its files until the controller marks it as lost.
    fn needs_repair(&self, map: &ClusterMap) -> bool {
        let copy_count = self.placement.choose_disks(map).len();
        let is_active = |id| map.disks.get(id).is_some_and(|disk| disk.state == DiskState::Active);
        let unusable_snapshot = self.handle.demands.lock().unusable_snapshot;
        self.chain.has_lost_copy
            || self
                .chain
                .snapshot
                .as_ref()
                .is_none_or(|file| Some(file.number) == unusable_snapshot)
            || (self.chain.list_files()).any(|file| {
                let disks = file.disk_ids.iter().filter_map(|id| map.disks.get(id));
                let domains = BTreeSet::from_iter(disks.map(|disk| map.get_failure_domain(disk)));
                domains.len() < copy_count || !file.disk_ids.iter().all(is_active)
            })
    }

    fn needs_snapshot(&self, map: &ClusterMap) -> bool {
        let Some(snapshot) = &self.chain.snapshot else { return true };
        let erased_index = self.handle.demands.lock().erased_index;
        let key_id = compute_current_key_id(self.resources.controller.rpc_client().secret());
        self.chain.change_bytes > self.chain.snapshot_bytes.max(MIN_CHANGE_BYTES)
            || (snapshot.start_index + 1..=self.chain.last_index).contains(&erased_index)
            || snapshot.key_id != key_id
            || self.needs_repair(map)
    }

    /// Does nothing while the node writes too many other snapshots. The controller's is short, and has
    /// the links that the shards' changes need.
    fn start_snapshot(&mut self, map: &ClusterMap) -> Result {
        let permit = self.resources.snapshot_permits.clone().try_acquire_owned().ok();
        if permit.is_none() && self.group_id != CONTROLLER_RAFT_GROUP_ID {
            return Ok(());
        }
        self.new_snapshot = Some(NewSnapshot {
            output: self.create_file(map, FileKind::Snapshot)?,
            next_key: Some(Vec::new()),
            end: Position::default(),
            earlier_change_bytes: self.chain.change_bytes,
            _permit: permit,
        });
        // The later changes go to a later file, so that all earlier files become obsolete.
        self.output = None;
        Ok(())
    }

    /// Writes one page, or commits the snapshot. Each page is read from the store's current state,
    /// so no old state is pinned.
    async fn continue_snapshot(&mut self, map: &ClusterMap) -> Result {
        let unix_time_ms = self.get_unix_time_ms();
        let snapshot = self.new_snapshot.as_mut().expect("a snapshot is being written");
        if let Some(start_key) = snapshot.next_key.take() {
            let store = self.resources.store.clone();
            let group_id = self.group_id;
            let read = move || read_page(&*store.create_snapshot(), group_id, &start_key);
            let environment = self.resources.controller.rpc_client().environment();
            let (meta, rows) = environment.run_blocking(read).await.inspect_err(|error| {
                if let Some(corruption) = groupstore_consensus::CorruptionError::find_in(error) {
                    self.resources.consensus.report_corruption(corruption.clone());
                }
            })?;
            let index = meta.applied.index;
            if index < snapshot.output.file.start_index.max(snapshot.end.index) {
                return Err(ArchiveError::Superseded);
            }
            snapshot.end = Position { index, elapsed_ms: meta.elapsed_ms, unix_time_ms };
            snapshot.next_key = compute_next_key(&rows);
            let frame =
                if rows.is_empty() { Frame::SnapshotEnd(snapshot.end) } else { Frame::Rows(rows) };
            return snapshot.output.append_frame(map, &mut self.placement, &frame).await;
        }
        if self.chain.last_index < snapshot.end.index {
            return Ok(());
        }
        self.chain.is_disposable = false;
        self.first_disposable_file = None;
        self.discarded_files = None;
        snapshot.output.commit_snapshot(map, &mut self.placement).await?;
        self.chain.change_files.retain(|file| file.number > snapshot.output.file.number);
        self.chain.change_bytes -= snapshot.earlier_change_bytes;
        self.chain.snapshot = Some(snapshot.output.file.clone());
        self.chain.snapshot_bytes = snapshot.output.length;
        self.chain.has_lost_copy = false;
        self.chain.added_copies.retain(|(number, _)| *number > snapshot.output.file.number);
        self.new_snapshot = None;
        self.abandoned_snapshot_count = 0;
        self.audited_disks = None;
        self.audit_at = Instant::now();
        get_event_counter("index_archive_snapshot").inc();
        Ok(())
    }
}
