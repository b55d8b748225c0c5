//! Detects that all replicas of a group have returned to an earlier state, as after a revert of their
//! volumes. The archive holds only committed changes, so a leader's log lacks none of them otherwise.
//!
//! The log soon grows past the archive's end, so the finding is stored as a [`FileKind::Rollback`]
//! file. Its effect ends only with a restore, or with a recovery of that group.

use groupstore_consensus::LogTimes;
use groupstore_consensus::recovery::TERM_MARGIN;
use groupstore_controller::{ClusterMap, compute_range_number};

use super::audit::fetch_listing;
use super::{Chain, Writer};
use crate::file::{ArchiveFile, FileKind};
use crate::frame::{Frame, Position};
use crate::placement::WRITE_TIMEOUT;
use crate::protocol::Listing;
use crate::reader::FileReader;
use crate::rollback_gate::Verdict;
use crate::{ArchiveError, Result};

/// Two histories can have the same logged time at one index by chance.
const MAX_COMPARED_FRAME_COUNT: usize = 4;
/// More than a sealed [`Frame::SnapshotEnd`] takes.
const MAX_SNAPSHOT_END_LENGTH: usize = 128;

struct ArchivedChange {
    writer_term: u64,
    end: Position,
}

impl Writer {
    /// Succeeds if the archive may be written, and sets the group's [`Verdict`]. The replica must have
    /// applied a read index that was requested after `listing`.
    pub(super) async fn check_rollback(
        &mut self,
        map: &ClusterMap,
        listing: &Listing,
        chain: Option<&Chain>,
    ) -> Result {
        let (gate, group_id) = (self.resources.rollback_gate.clone(), self.group_id);
        let needs_check = gate.needs_check(group_id);
        let shows_rollback =
            |file| self.is_open_finding(file) || (needs_check && self.follows_later_restore(file));
        if listing.list_files(group_id).any(shows_rollback) {
            gate.set_verdict(group_id, Verdict::RolledBack);
            return Err(ArchiveError::RolledBack);
        }
        // A recovery can have started a lineage after the rollback, or in the history that it lost.
        let mut files = Vec::from_iter(listing.list_files(group_id).filter(|file| {
            file.lineage == self.lineage || (needs_check && !self.is_from_replaced_log(file))
        }));
        // The first writer of this lineage has checked the earlier ones.
        files.drain(..files.iter().position(|file| file.lineage == self.lineage).unwrap_or(0));
        let mut has_diverged = false;
        let last_change = match chain {
            _ if needs_check => {
                let changes = self.read_last_changes(listing, &files).await?;
                has_diverged = self.has_diverged(listing, &files, &changes).await?;
                changes.last().map(|change| (change.writer_term, change.end.index))
            }
            Some(chain) => (chain.change_files.last())
                .filter(|file| file.start_index < chain.last_index)
                .filter(|_| chain.snapshot.iter().all(|file| file.start_index < chain.last_index))
                .map(|file| (file.number.term, chain.last_index)),
            None => None,
        };
        if has_diverged || self.is_archive_ahead(&files, last_change) {
            gate.set_verdict(group_id, Verdict::RolledBack);
            tracing::error!(group_id = group_id.0, "{}", ArchiveError::RolledBack);
            let mut output = self.create_file(map, FileKind::Rollback)?;
            output.append_frame(map, &mut self.placement, &Frame::Rows(Vec::new())).await?;
            return Err(ArchiveError::RolledBack);
        }
        if needs_check {
            if gate.is_reported() {
                return Err(ArchiveError::RolledBack);
            } else if listing.may_omit_files(map) {
                return Err(ArchiveError::IncompleteListing(map.settings.parity_count));
            }
            // An old `map` lacks the disks that joined later. They can hold all but one copy of a
            // file, or the whole archive, and their nodes report the rollback once they start.
            let lacks_snapshot =
                !listing.list_files(group_id).any(|file| file.kind == FileKind::Snapshot);
            if lacks_snapshot {
                self.check_other_groups(map).await?;
            }
            let mut missing_disks = listing.list_missing_disks(map).into_iter();
            if (lacks_snapshot || missing_disks.any(|disk| map.is_disk_available(disk)))
                && !gate.has_wait_expired(group_id)
            {
                gate.set_verdict(group_id, Verdict::ProbablyCurrent);
                return Err(ArchiveError::AwaitingDisks);
            }
        }
        gate.set_verdict(group_id, Verdict::Current);
        Ok(())
    }

    /// For a group of which no snapshot is listed. That is normal in a new cluster, so the group serves
    /// unless another one has found a rollback.
    async fn check_other_groups(&self, map: &ClusterMap) -> Result {
        let gate = &self.resources.rollback_gate;
        let listing = fetch_listing(&self.resources, map, None).await;
        let mut files = listing.files.keys().map(|name| &name.file);
        if files.any(|file| file.kind == FileKind::Rollback && file.lineage == self.lineage) {
            gate.set_verdict(self.group_id, Verdict::RolledBack);
            Err(ArchiveError::RolledBack)
        } else {
            Ok(())
        }
    }

    /// A storage node moves the controller past its directories' ranges before it lists their files,
    /// unless it has kept running while the controller returned to an earlier range.
    fn follows_later_restore(&self, file: &ArchiveFile) -> bool {
        file.lineage.index_id == self.lineage.index_id
            && compute_range_number(file.lineage.recovery_id)
                > compute_range_number(self.lineage.recovery_id)
    }

    /// Every recovery starts a lineage. A restore also selects another range of IDs.
    pub(super) fn is_from_same_range(&self, file: &ArchiveFile) -> bool {
        file.lineage.index_id == self.lineage.index_id
            && compute_range_number(file.lineage.recovery_id)
                == compute_range_number(self.lineage.recovery_id)
    }

    /// Whether a restore or a recovery of this group has replaced the log that `file` is from. Such a
    /// recovery raises the term by about [`TERM_MARGIN`].
    fn is_from_replaced_log(&self, file: &ArchiveFile) -> bool {
        file.lineage != self.lineage
            && (!self.is_from_same_range(file) || self.term >= file.number.term + TERM_MARGIN / 2)
    }

    fn is_open_finding(&self, file: &ArchiveFile) -> bool {
        file.kind == FileKind::Rollback && !self.is_from_replaced_log(file)
    }

    /// Returns the last frames in any copy of the last change file, oldest first. A frame holds
    /// committed changes even if other copies lack it.
    async fn read_last_changes(
        &self,
        listing: &Listing,
        files: &[&ArchiveFile],
    ) -> Result<Vec<ArchivedChange>> {
        let Some(file) = files.iter().rfind(|file| matches!(file.kind, FileKind::Changes { .. }))
        else {
            return Ok(Vec::new());
        };
        let client = self.resources.controller.rpc_client();
        let mut changes = Vec::new();
        let read = async {
            let mut reader =
                FileReader::new(client, file, listing.list_copies(file), WRITE_TIMEOUT)?;
            while let Some(Frame::Changes { end, .. }) = reader.read_frame().await? {
                changes.push(ArchivedChange { writer_term: file.number.term, end });
            }
            Ok(())
        };
        match read.await {
            Err(error @ ArchiveError::Rpc(_)) => Err(error),
            // No restore could read past damage either.
            _ => Ok(changes.split_off(changes.len().saturating_sub(MAX_COMPARED_FRAME_COUNT))),
        }
    }

    /// Whether the archive has another logged time than the replica has recorded at the same index.
    /// That shows a rollback in any later term, and however far the log has grown.
    async fn has_diverged(
        &self,
        listing: &Listing,
        files: &[&ArchiveFile],
        changes: &[ArchivedChange],
    ) -> Result<bool> {
        for ArchivedChange { end, .. } in changes {
            if self.find_elapsed_ms(end.index).await?.is_some_and(|own_ms| own_ms != end.elapsed_ms)
            {
                return Ok(true);
            }
        }
        // A snapshot that no change file follows ends at its start index.
        let Some(file) = files.last().filter(|file| file.kind == FileKind::Snapshot) else {
            return Ok(false);
        };
        let Some(own_ms) = self.find_elapsed_ms(file.start_index).await? else { return Ok(false) };
        let client = self.resources.controller.rpc_client();
        let read = async {
            FileReader::new(client, file, listing.list_copies(file), WRITE_TIMEOUT)?
                .read_last_frame(MAX_SNAPSHOT_END_LENGTH)
                .await
        };
        match read.await {
            Ok(Some(Frame::SnapshotEnd(end))) => {
                Ok(end.index == file.start_index && end.elapsed_ms != own_ms)
            }
            Err(error @ ArchiveError::Rpc(_)) => Err(error),
            // No restore could read this snapshot either.
            _ => Ok(false),
        }
    }

    async fn find_elapsed_ms(&self, index: u64) -> Result<Option<u64>> {
        let (store, group_id) = (self.resources.store.clone(), self.group_id);
        let read = move || LogTimes::find_elapsed_ms(&*store, group_id, index);
        Ok(self.resources.controller.rpc_client().environment().run_blocking(read).await?)
    }

    /// `last_change` is the term of the leader that archived a change, and that change's index.
    fn is_archive_ahead(&self, files: &[&ArchiveFile], last_change: Option<(u64, u64)>) -> bool {
        let change_log = self.resources.consensus.change_log();
        let applied_index = change_log.get_last_index(self.group_id);
        let (term, term_index) = change_log.get_latest_term(self.group_id);
        // A term has one leader, so a file of this term that another process wrote is from a lost history.
        let has_later_file = files.iter().any(|file| {
            let key = (self.group_id, file.lineage);
            let last_number = self.resources.last_file_numbers.lock().get(&key).copied();
            file.number.term > term
                || file.start_index > applied_index
                || (file.number.term == self.term && Some(file.number) > last_number)
        });
        // A leader archives no change of a later term, so `term_index` follows all of an earlier one's.
        has_later_file
            || last_change.is_some_and(|(file_term, index)| {
                let gate = &self.resources.rollback_gate;
                let next_index = gate.find_next_term_index(self.group_id, file_term);
                let next_index = next_index.or((file_term < term).then_some(term_index));
                index > applied_index || next_index.is_some_and(|next_index| index >= next_index)
            })
    }
}
