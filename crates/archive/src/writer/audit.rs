//! Compares the storage nodes' files with what the writer expects: resumes an earlier leader's
//! archive, notices missing copies, and removes obsolete files.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use groupstore_controller::ClusterMap;
use groupstore_controller::protocol::{DirectoryRegistration, Query};
use groupstore_types::DiskId;
use tokio::time::Instant;

use super::{Chain, Resources, Writer};
use crate::file::{ArchiveFile, FileKind, FileName, Lineage};
use crate::placement::WRITE_TIMEOUT;
use crate::protocol::{ChangeFile, FileOperation, Listing};
use crate::reader::FileReader;
use crate::{ArchiveError, Result};

/// Short, because changes wait for an audit.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(PartialEq, Eq)]
pub struct AvailableDisk {
    disk_id: DiskId,
    incarnation: u32,
}

/// An audit is due whenever this changes.
pub fn list_available_disks(map: &ClusterMap) -> Vec<AvailableDisk> {
    let disks = map.disks.iter().filter(|(_, disk)| map.is_disk_available(disk));
    disks.map(|(&disk_id, disk)| AvailableDisk { disk_id, incarnation: disk.incarnation }).collect()
}

/// Asks the nodes of the available disks. Without `group_id`, lists every group.
pub async fn fetch_listing(
    resources: &Resources,
    map: &ClusterMap,
    group_id: Option<groupstore_consensus::RaftGroupId>,
) -> Listing {
    let disks = map.disks.values().filter(|disk| map.is_disk_available(disk));
    let addresses = BTreeSet::from_iter(disks.map(|disk| map.nodes[&disk.node_id].address.clone()));
    let deadline = Instant::now() + AUDIT_TIMEOUT;
    Listing::fetch(resources.controller.rpc_client(), &addresses, group_id, deadline).await
}

pub struct Inventory {
    pub listing: Listing,
    /// Read after the listing, so every listed file of another lineage is from the past.
    pub lineage: Lineage,
}

impl Inventory {
    pub async fn fetch(
        resources: &Resources,
        map: &ClusterMap,
        group_id: groupstore_consensus::RaftGroupId,
    ) -> Result<Self> {
        let controller = &resources.controller;
        let listing = fetch_listing(resources, map, Some(group_id)).await;
        // The answer has the same IDs for every directory.
        let query = Query::FindDirectory { directory_id: 0 };
        let DirectoryRegistration { index_id, recovery_id, .. } =
            controller.run_query(&query, Instant::now() + AUDIT_TIMEOUT).await?;
        Ok(Self { listing, lineage: Lineage { index_id: index_id.0, recovery_id } })
    }
}

impl Writer {
    /// Returns `None` unless the listed files form an archive that can be continued.
    pub(super) async fn find_chain(&self, listing: &Listing) -> Option<Chain> {
        let is_snapshot =
            |file: &&ArchiveFile| file.kind == FileKind::Snapshot && file.lineage == self.lineage;
        let snapshot = listing.list_files(self.group_id).rfind(is_snapshot)?;
        let get_length = |file| listing.list_copies(file).iter().map(|copy| copy.length).max();
        let changes = listing.list_changes(snapshot);
        let mut chain = Chain::new(snapshot.start_index);
        chain.snapshot = Some(snapshot.clone());
        chain.snapshot_bytes = get_length(snapshot)?;
        let Some(&last_file) = changes.last() else { return Some(chain) };
        let mut file = last_file;
        loop {
            chain.change_files.push(file.clone());
            chain.change_bytes += get_length(file)?;
            if file.start_index <= snapshot.start_index {
                break;
            }
            let FileKind::Changes { previous } = file.kind else { return None };
            file = changes.iter().find(|earlier| Some(earlier.number) == previous)?;
        }
        chain.change_files.reverse();

        let client = self.resources.controller.rpc_client();
        let reads = listing.list_copies(last_file).into_iter().map(|copy| async move {
            FileReader::new(client, last_file, vec![copy], AUDIT_TIMEOUT)?.find_end().await
        });
        let ends = Vec::from_iter(join_all(reads).await.into_iter().flatten());
        // The last frame counts only if every copy has it.
        let has_all_copies = ends.len() >= last_file.disk_ids.len();
        let indexes = ends
            .iter()
            .map(|end| if has_all_copies { end.last_index } else { end.acknowledged_index });
        chain.last_index = indexes.min()?.max(snapshot.start_index);
        Some(chain)
    }

    /// Returns whether every available disk has answered, and now holds no obsolete file.
    pub(super) async fn audit_files(&mut self, map: &ClusterMap, listing: &Listing) -> bool {
        let lacks_copy = |file: &ArchiveFile| {
            let copies = listing.list_copies(file);
            file.disk_ids.iter().filter_map(|disk_id| map.disks.get(disk_id)).any(|disk| {
                listing.directory_ids.contains(&disk.directory_id)
                    && !copies.iter().any(|copy| copy.directory_id == disk.directory_id)
            })
        };
        let has_lost_copy = self.chain.list_files().any(lacks_copy);
        self.chain.has_lost_copy |= has_lost_copy;

        let client = self.resources.controller.rpc_client();
        let deadline = Instant::now() + WRITE_TIMEOUT;
        let mut removals = Vec::new();
        for (name, copies) in listing.files.iter().filter(|(name, _)| self.is_obsolete(name)) {
            // A failed disk may still list its files. If it returns, that starts another audit.
            let has_failed = |id| map.find_disk(id).is_some_and(|(_, disk)| disk.has_failed);
            let copies = copies.iter().filter(|copy| !has_failed(copy.directory_id));
            removals.extend(copies.map(|copy| async move {
                let operation = FileOperation::Remove;
                let request =
                    ChangeFile { directory_id: copy.directory_id, name: name.clone(), operation };
                let response = client.call(&copy.address, &request, deadline).await?;
                response.map_err(|error| error.add_address(&copy.address))
            }));
        }
        let results: Vec<Result> = join_all(removals).await;
        let mut disks = map.disks.values().filter(|disk| map.is_disk_available(disk));
        let silent_disk = disks.find(|disk| !listing.directory_ids.contains(&disk.directory_id));
        let error = results.into_iter().find_map(Result::err).or(silent_disk.map(|disk| {
            let address = map.nodes[&disk.node_id].address.clone();
            ArchiveError::Storage { address, reason: "it did not list its files".into() }
        }));
        error.inspect(|error| self.record_error(error)).is_none()
    }

    fn is_obsolete(&self, FileName { file, is_partial }: &FileName) -> bool {
        let is_replaced = self.chain.snapshot.as_ref().is_some_and(|snapshot| {
            file.lineage != snapshot.lineage || file.number < snapshot.number
        });
        let is_abandoned = *is_partial
            && (file.lineage != self.lineage || file.number.term <= self.term)
            && self.new_snapshot.as_ref().is_none_or(|new| new.output.file != *file);
        let is_discarded = file.lineage == self.lineage
            && self.discarded_files.as_ref().is_some_and(|numbers| numbers.contains(&file.number));
        is_replaced || is_abandoned || is_discarded
    }
}
