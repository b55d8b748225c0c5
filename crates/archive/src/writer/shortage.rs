//! Makes space for an archive that fits on no disk. Reclamation cannot, because it waits for that archive.
//!
//! Invariant: a copy is given up only if a disk with a higher ID has one that is at least as long. So
//! leaders that do this at the same time leave a whole copy, whichever disks each of them reaches.
//! The controller records the disk first, so that no leader gives up a second copy while that disk is down.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use groupstore_controller::ClusterMap;
use groupstore_controller::archive_removals::{CopyRemoval, SnapshotId};
use groupstore_controller::protocol::{Command, Query};
use groupstore_runtime::metrics::get_event_counter;
use groupstore_types::DiskId;
use tokio::time::Instant;

use super::Writer;
use crate::Result;
use crate::file::{ArchiveFile, FileKind, FileName, FileNumber};
use crate::placement::WRITE_TIMEOUT;
use crate::protocol::{ChangeFile, FileOperation, Listing};

/// A shorter shortage costs no copy.
const MIN_SHORTAGE_DURATION: Duration = Duration::from_secs(5);

impl Writer {
    /// Precedes each step. Does nothing unless a disk has refused a write for lack of space.
    pub(super) async fn handle_shortage(&mut self, map: &ClusterMap) {
        if self.placement.needs_measurement() {
            let spaces = self.resources.controller.fetch_archive_spaces(map).await;
            self.placement.record_spaces(spaces);
        }
        let has_no_space_for_changes = self.placement.take_exhaustion(false);
        let has_no_space_for_snapshot = self.placement.take_exhaustion(true);
        if has_no_space_for_changes || (has_no_space_for_snapshot && self.chain.snapshot.is_none())
        {
            self.abandon_snapshot();
            self.discard_changes();
            if self.placement.get_shortage_duration() >= MIN_SHORTAGE_DURATION
                && let Err(error) = self.remove_first_copies(map).await
            {
                self.record_error(&error);
            }
        }
    }

    /// Changes that lack a snapshot must not take the space that it needs.
    fn discard_changes(&mut self) {
        if self.chain.is_disposable
            && let Some(first) = self.first_disposable_file
        {
            let last_number = FileNumber { term: self.term, sequence: self.last_sequence };
            // The first file stays, and shows a restore that the gap before it is no damage.
            let second_number = FileNumber { sequence: first.sequence + 1, ..first };
            self.discarded_files = Some(second_number..=last_number);
            self.audited_disks = None;
            self.skip_changes();
        }
    }

    /// Frees about the length of a snapshot on the available disk with the lowest ID among the latest
    /// snapshot's. The next snapshot then fits there, and its commit frees as much on the others.
    /// Once a disk is selected for that snapshot, no other is.
    async fn remove_first_copies(&mut self, map: &ClusterMap) -> Result {
        let controller = &self.resources.controller;
        let client = controller.rpc_client();
        let disks = map.disks.values().filter(|disk| map.is_disk_available(disk));
        let addresses =
            BTreeSet::from_iter(disks.map(|disk| map.nodes[&disk.node_id].address.clone()));
        let deadline = Instant::now() + WRITE_TIMEOUT;
        let listing = Listing::fetch(client, &addresses, Some(self.group_id), deadline).await;
        let files = Vec::from_iter(listing.list_files(self.group_id));
        let Some(snapshot) = files.iter().rfind(|file| file.kind == FileKind::Snapshot) else {
            return Ok(());
        };
        let snapshot_id = SnapshotId {
            group_id: self.group_id,
            recovery_id: snapshot.lineage.recovery_id,
            term: snapshot.number.term,
            sequence: snapshot.number.sequence,
        };
        let query = Query::FindCopyRemoval(snapshot_id);
        let selected_id: Option<DiskId> =
            controller.run_query(&query, Instant::now() + WRITE_TIMEOUT).await?;
        let is_available =
            |id: &&_| map.disks.get(*id).is_some_and(|disk| map.is_disk_available(disk));
        let Some(first_id) =
            selected_id.as_ref().or(snapshot.disk_ids.iter().filter(is_available).min())
        else {
            return Ok(());
        };
        let find_expendable_copy = |file: &ArchiveFile| {
            let copies = listing.list_copies(file);
            let find_copy = |disk_id| {
                let directory_id = map.disks.get(disk_id)?.directory_id;
                copies.iter().find(|copy| copy.directory_id == directory_id)
            };
            let first_copy = find_copy(first_id)?;
            let is_whole =
                |disk_id| find_copy(disk_id).is_some_and(|copy| copy.length >= first_copy.length);
            let is_expendable = file.kind != FileKind::Rollback
                && file.disk_ids.iter().filter(|disk_id| *disk_id > first_id).any(is_whole);
            is_expendable.then(|| first_copy.clone())
        };
        if selected_id.is_none() {
            // A selection is final, so it must free the snapshot's space.
            if find_expendable_copy(snapshot).is_none() {
                return Ok(());
            }
            let command =
                Command::RecordCopyRemoval(CopyRemoval { snapshot_id, disk_id: *first_id });
            let deadline = Instant::now() + WRITE_TIMEOUT;
            if controller.run_command::<DiskId>(&command, deadline).await? != *first_id {
                return Ok(());
            }
        }
        let deadline = Instant::now() + WRITE_TIMEOUT;
        let removals = files.iter().filter_map(|&file| {
            let copy = find_expendable_copy(file)?;
            let name = FileName { file: file.clone(), is_partial: false };
            let request = ChangeFile {
                directory_id: copy.directory_id,
                name,
                operation: FileOperation::Remove,
            };
            Some(async move { client.call(&copy.address, &request, deadline).await })
        });
        // The next exhaustion repeats a removal that has failed.
        if !join_all(Vec::from_iter(removals)).await.is_empty() {
            tracing::warn!(
                group_id = self.group_id.0,
                "removing one copy of the index archive, to make space for a new one"
            );
            get_event_counter("index_archive_copy_removal").inc();
            self.output = None;
            self.audited_disks = None;
        }
        Ok(())
    }
}
