//! Detects that all replicas of a group have returned to an earlier state, as after a revert of their
//! volumes. The archive holds only committed changes, so a leader's log lacks none of them otherwise.
//!
//! The log soon grows past the archive's end, so the finding is stored as a [`FileKind::Rollback`]
//! file. Only a recovery ends its effect, by starting another lineage.

use groupstore_controller::ClusterMap;

use super::{Chain, Writer};
use crate::file::FileKind;
use crate::frame::Frame;
use crate::protocol::Listing;
use crate::{ArchiveError, Result};

impl Writer {
    /// The replica must have applied a read index that was requested after `listing`.
    pub(super) async fn check_rollback(
        &mut self,
        map: &ClusterMap,
        listing: &Listing,
        chain: Option<&Chain>,
    ) -> Result {
        let files = listing.list_files(self.group_id);
        let files = Vec::from_iter(files.filter(|file| file.lineage == self.lineage));
        if files.iter().any(|file| file.kind == FileKind::Rollback) {
            return Err(ArchiveError::RolledBack);
        }
        let change_log = self.resources.consensus.change_log();
        let applied_index = change_log.get_last_index(self.group_id);
        let (term, term_index) = change_log.get_latest_term(self.group_id);
        let last_number =
            self.resources.last_file_numbers.lock().get(&(self.group_id, self.lineage)).copied();
        // A term has one leader, so a file of this term that another process wrote is from a lost history.
        let has_later_file = files.iter().any(|file| {
            file.number.term > term
                || file.start_index > applied_index
                || (file.number.term == self.term && Some(file.number) > last_number)
        });
        // A leader archives no change of a later term, so `term_index` follows all of an earlier one's.
        let has_later_change = chain.is_some_and(|chain| {
            let is_from_earlier_term = chain.change_files.last().is_some_and(|file| {
                file.number.term < term
                    && chain.snapshot.iter().all(|file| file.start_index < chain.last_index)
            });
            chain.last_index > applied_index
                || (is_from_earlier_term && chain.last_index >= term_index)
        });
        if !has_later_file && !has_later_change {
            return Ok(());
        }
        tracing::error!(group_id = self.group_id.0, "{}", ArchiveError::RolledBack);
        let mut output = self.create_file(map, FileKind::Rollback)?;
        output.append_frame(map, &mut self.placement, &Frame::Rows(Vec::new())).await?;
        Err(ArchiveError::RolledBack)
    }
}
