//! Adds copies to the change files that were written while few failure domains worked.
//!
//! The snapshot that replaces such files takes as long as the index is large. Until then a copy has
//! the file's name, although the name omits its disk. Readers find copies by listing, not by name.

use std::collections::BTreeSet;

use groupstore_controller::{ClusterMap, DiskEntry};
use groupstore_runtime::metrics::get_event_counter;
use groupstore_types::DiskId;
use tokio::time::Instant;

use super::{FLUSH_INTERVAL, MAX_FRAME_BYTES, Writer};
use crate::file::{ArchiveFile, FileName};
use crate::placement::WRITE_TIMEOUT;
use crate::protocol::{ChangeFile, FileOperation, Listing};
use crate::reader::FileReader;
use crate::{ArchiveError, Result};

/// Returns those of `chosen_ids` that give `file` as many failure domains as they span.
fn list_target_disks(map: &ClusterMap, file: &ArchiveFile, chosen_ids: &[DiskId]) -> Vec<DiskId> {
    let disks = file.disk_ids.iter().filter_map(|disk_id| map.disks.get(disk_id));
    let disks = disks.filter(|disk| disk.provides_redundancy());
    let domains = BTreeSet::from_iter(disks.map(|disk| map.get_failure_domain(disk)));
    let is_new = |id: &&DiskId| !domains.contains(&map.get_failure_domain(&map.disks[id]));
    let missing_count = chosen_ids.len().saturating_sub(domains.len());
    chosen_ids.iter().filter(is_new).take(missing_count).copied().collect()
}

impl Writer {
    /// Copies one file, so that flushes continue. Returns whether it did.
    pub(super) async fn add_missing_copies(&mut self, map: &ClusterMap) -> bool {
        if Instant::now() < self.copy_at {
            return false;
        }
        let chosen_ids = self.placement.choose_disks(map);
        let files = self.chain.change_files.iter();
        let mut missing = files.map(|file| (file, list_target_disks(map, file, &chosen_ids)));
        if missing.clone().next_back().is_some_and(|(_, disk_ids)| !disk_ids.is_empty()) {
            self.output = None;
        }
        let Some((file, disk_ids)) = missing.find(|(file, disk_ids)| {
            disk_ids.iter().any(|id| !self.chain.added_copies.contains(&(file.number, *id)))
        }) else {
            return false;
        };
        let result = self.copy_file(map, file, &disk_ids).await;
        match &result {
            Ok(()) => self.chain.added_copies.extend(disk_ids.iter().map(|id| (file.number, *id))),
            Err(error) => {
                tracing::debug!(group_id = self.group_id.0, %error, "cannot copy a change file");
                self.copy_at = Instant::now() + 10 * FLUSH_INTERVAL;
            }
        }
        result.is_ok()
    }

    /// Continues the copies that an earlier attempt has begun.
    async fn copy_file(&self, map: &ClusterMap, file: &ArchiveFile, disk_ids: &[DiskId]) -> Result {
        let client = self.resources.controller.rpc_client();
        let get_address = |disk: &DiskEntry| map.nodes[&disk.node_id].address.clone();
        let disks = file.disk_ids.iter().chain(disk_ids).filter_map(|id| map.disks.get(id));
        let addresses = disks.filter(|disk| map.is_disk_available(disk)).map(get_address).collect();
        let deadline = Instant::now() + FLUSH_INTERVAL;
        let copies = Listing::fetch(client, &addresses, Some(self.group_id), deadline)
            .await
            .list_copies(file);
        if copies.is_empty() {
            return Err(ArchiveError::NoDisk);
        }
        for disk in disk_ids.iter().map(|disk_id| &map.disks[disk_id]) {
            let (address, directory_id) = (get_address(disk), disk.directory_id);
            let old_copy = copies.iter().find(|copy| copy.directory_id == directory_id);
            let mut offset = old_copy.map_or(0, |copy| copy.length);
            let mut reader =
                FileReader::new(client, file, copies.clone(), WRITE_TIMEOUT)?.start_at(offset);
            loop {
                let mut buffer = Vec::new();
                while buffer.len() < MAX_FRAME_BYTES
                    && let Some(frame) = reader.read_sealed_frame().await?
                {
                    buffer.extend_from_slice(&frame.bytes);
                }
                if buffer.is_empty() {
                    break;
                }
                let name = FileName { file: file.clone(), is_partial: false };
                let request =
                    ChangeFile { directory_id, name, operation: FileOperation::Append { offset } };
                offset += buffer.len() as u64;
                let (payload, deadline) =
                    (bytes::Bytes::from(buffer).into(), Instant::now() + WRITE_TIMEOUT);
                let (result, _) =
                    client.call_with_payload(&address, &request, payload, deadline).await?;
                result.map_err(|error| error.add_address(&address))?;
            }
            get_event_counter("index_archive_copy").inc();
        }
        Ok(())
    }
}
