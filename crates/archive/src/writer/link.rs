//! Finds where a shard's change files must start after a recovery, so that a restore can link them to
//! the snapshot of an earlier lineage.

use groupstore_controller::{CONTROLLER_RAFT_GROUP_ID, ClusterMap};

use super::Writer;
use crate::file::{ArchiveFile, FileKind};
use crate::frame::Frame;
use crate::peer_changes::{LeaderTerm, fetch_start_index};
use crate::placement::WRITE_TIMEOUT;
use crate::protocol::Listing;
use crate::reader::FileReader;

/// How much of a file's end is searched for its last frame, in successive attempts.
const TAIL_LENGTHS: [usize; 4] = [32 << 10, 128 << 10, 512 << 10, 2 << 20];

impl Writer {
    /// Returns the index before the oldest change that a replica has in memory and `listing` lacks.
    /// A higher index would break the link. A lower one would delay the new changes by those that are
    /// archived again.
    pub(super) async fn find_link_index(&self, map: &ClusterMap, listing: &Listing) -> u64 {
        let change_log = self.resources.consensus.change_log();
        change_log.retain_changes(self.group_id);
        let client = self.resources.controller.rpc_client();
        let leader = LeaderTerm { group_id: self.group_id, term: self.term };
        let own_index = change_log.get_start_index(self.group_id);
        // No restore links the controller's changes, and the shards' links wait for its snapshot.
        if self.group_id == CONTROLLER_RAFT_GROUP_ID {
            return own_index;
        }
        let mut index = fetch_start_index(client, map, leader, own_index).await;

        // Only a restore starts a log at a lower index, and it selects another range.
        let files = listing.list_files(self.group_id);
        let mut files = Vec::from_iter(files.filter(|file| self.is_from_same_range(file)));
        if let Some(position) = files.iter().rposition(|file| file.kind == FileKind::Snapshot) {
            index = index.max(files[position].start_index);
            files.drain(..position);
        }
        files.retain(|file| matches!(file.kind, FileKind::Changes { .. }));
        files.sort_by_key(|file| file.start_index);
        for &file in &files {
            if file.start_index > index {
                break;
            }
            let is_successor = |later: &&&ArchiveFile| {
                later.lineage == file.lineage
                    && later.kind == FileKind::Changes { previous: Some(file.number) }
            };
            let last_index = match files.iter().find(is_successor) {
                Some(successor) => Some(successor.start_index),
                None => self.read_last_index(listing, file).await,
            };
            index = index.max(last_index.unwrap_or(0));
        }
        // With `--ignore-archive`, the earlier lineage can be ahead of this log.
        index.min(change_log.get_last_index(self.group_id))
    }

    /// Returns an index up to which every copy of the change file is complete. Reads only the end of
    /// one copy, because all shards do this at once, and their writes would time out behind whole files.
    async fn read_last_index(&self, listing: &Listing, file: &ArchiveFile) -> Option<u64> {
        let mut copies = listing.list_copies(file);
        let has_all_copies = copies.len() >= file.disk_ids.len();
        // Spreads the shards over the disks.
        let rotation = usize::from(self.group_id.0).checked_rem(copies.len())?;
        copies.rotate_left(rotation);
        let shortest_copy = copies.into_iter().min_by_key(|copy| copy.length)?;
        let client = self.resources.controller.rpc_client();
        let mut reader = FileReader::new(client, file, vec![shortest_copy], WRITE_TIMEOUT).ok()?;
        for length in TAIL_LENGTHS {
            if let Some(Frame::Changes { first_index, end, .. }) =
                reader.read_last_frame(length).await.ok()?
            {
                return Some(if has_all_copies { end.index } else { first_index - 1 });
            }
        }
        None
    }
}
