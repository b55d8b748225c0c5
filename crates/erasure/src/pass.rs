//! Erases from every node's files what was removed from the index before the pass began.
//!
//! The order matters. Each release and each running copy must reach its disk before that disk erases
//! its dead records, and the index nodes are last, because releases hold names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use groupstore_consensus::store::passes::{PassKind, PassTrigger, RunStorePass};
use groupstore_controller::{ClusterMap, ControllerClient, MapWatch};
use groupstore_index::erasure::ListDiscardedBlobs;
use groupstore_index::protocol::{Command, Receipt};
use groupstore_maintenance::protocol::EraseDeadRecords;
use groupstore_maintenance::{
    MaintenanceError, MaintenanceIndex, ReleaseBarrier, erase_dead_records, list_unreached_nodes,
    run_store_passes, wait_for_running_copies,
};
use groupstore_runtime::metrics::get_event_counter;
use groupstore_types::{DiskId, ShardId};
use tokio::time::sleep;

use crate::error::Result;
use crate::worker::{POLL_INTERVAL, start_deadline};

pub struct Pass<'a> {
    pub controller: &'a ControllerClient,
    pub index: &'a MaintenanceIndex,
    pub maps: &'a MapWatch,
    /// Gets the reason for which the pass cannot finish, or `None` while it progresses.
    pub set_blocker: &'a (dyn Fn(Option<String>) + Sync),
}

/// The incarnation of each disk that the pass cannot omit, or `None` while it is unavailable.
fn list_required_disks(map: &ClusterMap) -> BTreeMap<DiskId, Option<u32>> {
    let disks = map.disks.iter().filter(|(_, disk)| disk.provides_redundancy());
    disks.map(|(id, disk)| (*id, map.is_disk_available(disk).then_some(disk.incarnation))).collect()
}

impl Pass<'_> {
    /// Waits for nodes that are down. Returns the nodes whose lost or replaced disks did not answer.
    pub async fn run(&self) -> Result<BTreeSet<String>> {
        loop {
            get_event_counter("requested_erasure_pass").inc();
            let environment = self.controller.rpc_client().environment();
            let request_id = environment.generate_in_range(0..u64::MAX);
            let shard_ids = self.index.client.list_shards();
            try_join_all(shard_ids.map(|id| self.remove_discarded_blobs(id))).await?;
            wait_for_running_copies(self.controller.rpc_client(), &self.get_map()).await?;
            let gap_disks = self.wait_for_releases().await?;
            let request = EraseDeadRecords { request_id, gap_disks };
            let erased_disks = self.wait_for_storage_nodes(&request).await;
            // Returning the error would repeat the storage nodes' part.
            while let Err(error) =
                self.index.remove_stale_names(self.controller.rpc_client(), &self.get_map()).await
            {
                self.wait_for_next_poll(vec![error.to_string()]).await;
            }
            if self.wait_for_index_nodes(request_id).await {
                return Ok(list_unreached_nodes(&self.get_map(), |id| erased_disks.contains(id)));
            }
        }
    }

    fn get_map(&self) -> Arc<ClusterMap> {
        self.maps.borrow().clone()
    }

    /// Reports `blockers`, and those that the map shows, until the next poll.
    async fn wait_for_next_poll(&self, mut blockers: Vec<String>) {
        let map = self.get_map();
        for (disk_id, incarnation) in list_required_disks(&map) {
            let name = &map.nodes[&map.disks[&disk_id].node_id].name;
            let describe_disk = || format!("disk {disk_id} of {name} is unavailable");
            blockers.extend(incarnation.is_none().then(describe_disk));
        }
        let hold = map.reclamation_hold.clone().map(MaintenanceError::ReclamationHeld);
        (self.set_blocker)(hold.map(|error| error.to_string()).or(blockers.pop()));
        sleep(POLL_INTERVAL).await;
    }

    /// A PUT that was a duplicate or failed may have stored chunks of an erased key after its removal.
    /// The prefixes are deleted by now, so this covers all keys.
    async fn remove_discarded_blobs(&self, shard_id: ShardId) -> Result {
        let index = &self.index.client;
        let mut next_cursor = Some(Vec::new());
        while let Some(cursor) = next_cursor {
            let page =
                index.query(shard_id, ListDiscardedBlobs { cursor }, start_deadline()).await?;
            next_cursor = page.next_cursor;
            if !page.items.is_empty() {
                let command = Command::FinishTasks(page.items);
                let finish_tasks = || index.run_command(shard_id, &command, start_deadline());
                while finish_tasks().await?? == Receipt::CleanupPending {}
            }
        }
        Ok(())
    }

    /// Returns the lost and evacuated disks that have missed a release.
    async fn wait_for_releases(&self) -> Result<BTreeSet<DiskId>> {
        let mut barrier = ReleaseBarrier::create(self.index).await?;
        loop {
            if let Some(missed_disks) = barrier.find_missed_disks(self.index).await?
                && list_required_disks(&self.get_map()).keys().all(|id| !missed_disks.contains(id))
            {
                return Ok(missed_disks);
            }
            self.wait_for_next_poll(Vec::new()).await;
        }
    }

    /// Returns the disks that have finished.
    async fn wait_for_storage_nodes(&self, request: &EraseDeadRecords) -> BTreeSet<DiskId> {
        let mut erased_disks = BTreeSet::new();
        loop {
            let map = self.get_map();
            let progress = erase_dead_records(self.controller.rpc_client(), &map, request).await;
            erased_disks.extend(progress.finished_disks);
            let required_disks = list_required_disks(&map);
            if required_disks.values().all(Option::is_some)
                && (required_disks.keys().chain(&progress.unfinished_disks))
                    .all(|disk_id| erased_disks.contains(disk_id))
            {
                return erased_disks;
            }
            self.wait_for_next_poll(progress.errors).await;
        }
    }

    /// Returns false if a disk was unavailable meanwhile, and so may have kept old files of the
    /// index archive.
    async fn wait_for_index_nodes(&self, request_id: u64) -> bool {
        let request =
            RunStorePass { kind: PassKind::Erase, trigger: PassTrigger::Requested { request_id } };
        let initial_disks = list_required_disks(&self.get_map());
        loop {
            let map = self.get_map();
            let progress = run_store_passes(self.controller.rpc_client(), &map, request).await;
            // An index node may have omitted a disk by a newer map than this node's.
            let Ok(map) = self.controller.refresh_map(start_deadline()).await else {
                self.wait_for_next_poll(progress.blockers).await;
                continue;
            };
            let disks = list_required_disks(&map);
            if !initial_disks
                .iter()
                .all(|(id, state)| state.is_some() && disks.get(id) == Some(state))
            {
                return false;
            } else if progress.unfinished_node_count == 0 {
                return true;
            }
            self.wait_for_next_poll(progress.blockers).await;
        }
    }
}
