//! Detects that all replicas of a group have returned to an earlier state, as after a revert of their
//! volumes. The archive holds only committed changes, so a leader's log lacks none of them otherwise.
//!
//! The log soon grows past the archive's end, so the finding is stored as a [`FileKind::Rollback`]
//! file. Its effect ends only with a restore, or with a recovery of that group.

use groupstore_consensus::recovery::TERM_MARGIN;
use groupstore_controller::{ClusterMap, compute_range_number};

use super::audit::fetch_listing;
use super::{Chain, Writer};
use crate::file::{ArchiveFile, FileKind};
use crate::frame::Frame;
use crate::placement::WRITE_TIMEOUT;
use crate::protocol::Listing;
use crate::reader::FileReader;
use crate::rollback_gate::Verdict;
use crate::{ArchiveError, Result};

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
        let last_change = match chain {
            _ if needs_check => self.read_last_change(listing).await?,
            Some(chain) => (chain.change_files.last())
                .filter(|file| file.start_index < chain.last_index)
                .filter(|_| chain.snapshot.iter().all(|file| file.start_index < chain.last_index))
                .map(|file| (file.number.term, chain.last_index)),
            None => None,
        };
        if self.is_archive_ahead(listing, last_change) {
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

    /// Every recovery starts a lineage. A restore also selects another range of IDs, and a recovery of
    /// this group raises its term by about [`TERM_MARGIN`].
    fn is_open_finding(&self, file: &ArchiveFile) -> bool {
        let range_number = compute_range_number(self.lineage.recovery_id);
        let is_same_log = file.lineage.index_id == self.lineage.index_id
            && compute_range_number(file.lineage.recovery_id) == range_number
            && self.term < file.number.term + TERM_MARGIN / 2;
        file.kind == FileKind::Rollback && (file.lineage == self.lineage || is_same_log)
    }

    /// Returns the term of the last change file, and the highest index in any copy of it. A frame
    /// holds committed changes even if other copies lack it.
    async fn read_last_change(&self, listing: &Listing) -> Result<Option<(u64, u64)>> {
        let Some(file) = listing.list_files(self.group_id).rfind(|file| {
            file.lineage == self.lineage && matches!(file.kind, FileKind::Changes { .. })
        }) else {
            return Ok(None);
        };
        let client = self.resources.controller.rpc_client();
        let mut last_change = None;
        let read = async {
            let mut reader =
                FileReader::new(client, file, listing.list_copies(file), WRITE_TIMEOUT)?;
            while let Some(Frame::Changes { end, .. }) = reader.read_frame().await? {
                last_change = Some((file.number.term, end.index));
            }
            Ok(())
        };
        match read.await {
            Err(error @ ArchiveError::Rpc(_)) => Err(error),
            // No restore could read past damage either.
            _ => Ok(last_change),
        }
    }

    /// `last_change` is the term of the leader that archived a change, and that change's index.
    fn is_archive_ahead(&self, listing: &Listing, last_change: Option<(u64, u64)>) -> bool {
        let files = listing.list_files(self.group_id);
        let mut files = files.filter(|file| file.lineage == self.lineage);
        let change_log = self.resources.consensus.change_log();
        let applied_index = change_log.get_last_index(self.group_id);
        let (term, term_index) = change_log.get_latest_term(self.group_id);
        let last_number =
            self.resources.last_file_numbers.lock().get(&(self.group_id, self.lineage)).copied();
        // A term has one leader, so a file of this term that another process wrote is from a lost history.
        let has_later_file = files.any(|file| {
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
