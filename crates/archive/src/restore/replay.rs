//! Applies a group's change files to its snapshot, also those of later lineages that are linked to it.
//!
//! Invariant: a lineage's changes are applied only to a state that its log has had. That is the state
//! that the recovery imported, or a committed prefix of the log that it kept.

use groupstore_controller::archive_links::{ArchiveLinks, ShardSource};
use groupstore_rpc::Client;

use super::{ArchivedGroup, REQUEST_TIMEOUT};
use crate::file::{ArchiveFile, FileKind, Lineage};
use crate::floor::LogPosition;
use crate::frame::Frame;
use crate::protocol::Listing;
use crate::reader::FileReader;
use crate::{ArchiveError, Result};

/// One recovery between a snapshot and later changes.
#[derive(Clone, Copy)]
struct Step {
    lineage: Lineage,
    /// `None` if the recovery left the group's log unchanged.
    source: Option<ShardSource>,
}

/// The highest index at which an archive that was written in `writer_term` is certainly a prefix of a
/// survivor's log. A later leader can have replaced the entries after `commit_index`.
fn compute_max_shared_index(writer_term: u64, last_entry: (u64, u64), commit_index: u64) -> u64 {
    let (last_term, last_index) = last_entry;
    if writer_term <= last_term { last_index } else { commit_index }
}

pub struct Replay<'a> {
    client: &'a Client,
    listing: &'a Listing,
    snapshot: &'a ArchiveFile,
    /// The state that was reached, as the latest lineage that was entered numbers it.
    pub end: LogPosition,
    /// The term of the last leader that archived a change of that log.
    term: u64,
    /// Where the latest file with an invalid last frame ends.
    invalid_end: Option<LogPosition>,
}

impl<'a> Replay<'a> {
    pub fn new(client: &'a Client, listing: &'a Listing, snapshot: &'a ArchiveFile) -> Self {
        let end = LogPosition { lineage: snapshot.lineage, index: snapshot.start_index };
        Self { client, listing, snapshot, end, term: snapshot.number.term, invalid_end: None }
    }

    fn list_files(&self) -> impl DoubleEndedIterator<Item = &'a ArchiveFile> + use<'a> {
        self.listing.list_files(self.snapshot.group_id)
    }

    /// Whether the changes end before a frame that is invalid in every copy.
    pub fn has_invalid_end(&self) -> bool {
        self.invalid_end == Some(self.end)
    }

    /// Whether change files remain that do not continue the state that was reached.
    pub fn omits_changes(&self) -> bool {
        self.list_files().any(|file| {
            matches!(file.kind, FileKind::Changes { .. })
                && (file.lineage, file.start_index) > (self.end.lineage, self.end.index)
        })
    }

    /// Returns the steps from the snapshot to `lineage`, oldest first.
    fn find_path(&self, links: &ArchiveLinks, mut lineage: Lineage) -> Option<Vec<Step>> {
        let mut steps = Vec::new();
        while lineage > self.snapshot.lineage {
            let link = links.get(&lineage.recovery_id?)?;
            let source = link.sources.get(&self.snapshot.group_id).copied();
            steps.insert(0, Step { lineage, source });
            let later = lineage;
            lineage.recovery_id = match source {
                Some(ShardSource::Archive { recovery_id, .. }) => recovery_id,
                None | Some(ShardSource::Survivor { .. }) => link.previous_id,
                Some(ShardSource::Other) => return None,
            };
            // A log that was rolled back has left its lineage. So has one with a recovery that a
            // recovered controller has forgotten.
            let has_diverged = |file: &ArchiveFile| {
                (lineage..later).contains(&file.lineage)
                    && (file.kind == FileKind::Rollback || file.lineage != lineage)
            };
            let is_import = matches!(source, Some(ShardSource::Archive { .. }));
            if lineage >= later || (!is_import && self.list_files().any(has_diverged)) {
                return None;
            }
        }
        (lineage == self.snapshot.lineage).then_some(steps)
    }

    /// Damage is an error only in the snapshot's lineage. In a later one, it ends the changes.
    pub async fn apply_changes(
        &mut self,
        group: &mut ArchivedGroup,
        links: &ArchiveLinks,
    ) -> Result {
        let path = self.list_files().rev().find_map(|file| self.find_path(links, file.lineage));
        let steps = path.unwrap_or_default();
        // An import excludes the frames that only the disks that were down at that time have.
        let get_max_index = |step: Option<&Step>| match step.and_then(|step| step.source) {
            Some(ShardSource::Archive { index, .. }) => index,
            _ => u64::MAX,
        };
        let max_index = Some(get_max_index(steps.first())).filter(|index| *index >= self.end.index);
        self.apply_lineage(group, max_index.unwrap_or(u64::MAX)).await?;
        group.max_snapshot_index = self.end.index;
        for (step_index, &Step { lineage, source }) in steps.iter().enumerate() {
            let index = match source {
                None => self.end.index,
                Some(ShardSource::Survivor { term, index, commit_index })
                    if self.end.index
                        <= compute_max_shared_index(self.term, (term, index), commit_index) =>
                {
                    self.end.index
                }
                Some(ShardSource::Archive { index, start_index, .. })
                    if self.end.index == index =>
                {
                    self.term = 0;
                    start_index
                }
                Some(_) => break,
            };
            let had_invalid_end = self.has_invalid_end();
            self.end = LogPosition { lineage, index };
            self.invalid_end = Some(self.end).filter(|_| had_invalid_end);
            match self.apply_lineage(group, get_max_index(steps.get(step_index + 1))).await {
                Err(ArchiveError::Incomplete { .. }) => {}
                Err(ArchiveError::Damaged { .. }) => self.invalid_end = Some(self.end),
                result => result?,
            }
        }
        Ok(())
    }

    /// Applies the frames of the current lineage that end by `max_index`.
    async fn apply_lineage(&mut self, group: &mut ArchivedGroup, max_index: u64) -> Result {
        let lineage = self.end.lineage;
        let mut files = Vec::from_iter(self.list_files().filter(|file| {
            matches!(file.kind, FileKind::Changes { .. })
                && file.lineage == lineage
                && *file > self.snapshot
                && file.start_index < max_index
        }));
        files.sort_by_key(|file| file.start_index);
        for file in files {
            if file.start_index > self.end.index {
                // A leader lacked the earlier changes, and has not finished its snapshot.
                if file.kind == (FileKind::Changes { previous: None }) {
                    break;
                }
                return Err(group.describe_gap());
            }
            let copies = self.listing.list_copies(file);
            let mut reader = FileReader::new(self.client, file, copies, REQUEST_TIMEOUT)?;
            let mut file_index = file.start_index;
            while let Some(frame) = reader.read_frame().await? {
                let Frame::Changes { first_index, end, end_term, transactions } = frame else {
                    return Err(reader.describe_damage());
                };
                if end.index > max_index {
                    break;
                } else if first_index > self.end.index + 1 {
                    return Err(group.describe_gap());
                }
                file_index = end.index;
                if end.index > self.end.index {
                    transactions
                        .iter()
                        .try_for_each(|bytes| group.changes.add_transaction(bytes))?;
                    self.end.index = end.index;
                    self.term = self.term.max(file.number.term);
                    (group.recovery_id, group.term, group.position) =
                        (lineage.recovery_id, self.term, end);
                    group.last_entry_term = end_term;
                }
            }
            if reader.has_invalid_end() && file_index == self.end.index {
                self.invalid_end = Some(self.end);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn archive_of_a_later_leader_is_linked_up_to_the_commit_index_of_the_survivor() {
        let indexes = [4, 5, 6].map(|term| compute_max_shared_index(term, (5, 100), 90));
        assert_eq!(indexes, [100, 100, 90]);
    }
}
