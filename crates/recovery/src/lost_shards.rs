//! Restores the shards that have no replica left from the archive, while the others serve.
//!
//! Invariant: a shard that has a voter on a running node is never replaced.
//!
//! Each shard is founded on one node, so its import is atomic, and the controller then adds the
//! other replicas. As in a quorum recovery, the reclamation hold precedes its first answer.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_commit_log::Disk;
use groupstore_consensus::protocol::Peer;
use groupstore_consensus::recovery::{RaftGroupImport, RecoveryError};
use groupstore_controller::protocol::Command;
use groupstore_controller::{ClusterMap, Role};

use crate::archive::{GroupCopy, copy_group};
use crate::backup::ProgressCallback;
use crate::links::{fetch_recovery_id, record_link};
use crate::quorum::discover_archive;
use crate::restore::import_pages;
use crate::{Error, MAX_CONCURRENT_GROUPS, Survivors, compute_deadline};

/// Verified copies of the lost shards.
pub struct LostShards {
    survivors: Survivors,
    disk: Arc<dyn Disk>,
    pub copies: Vec<GroupCopy>,
    /// The storage nodes that did not answer.
    pub missing_node_names: Vec<String>,
}

impl LostShards {
    /// Copies the shards to the empty `disk`, and changes nothing in the cluster. The controller
    /// must have a quorum. With `mirror_address`, copies the mirror of that index node.
    pub async fn copy_from_archive(
        survivors: Survivors,
        mirror_address: Option<&str>,
        disk: Arc<dyn Disk>,
        report_progress: ProgressCallback<'_>,
    ) -> Result<Self, Error> {
        survivors.check_controller_majority()?;
        let controller = &survivors.controller;
        let map = controller.fetch_map(compute_deadline()).await?;
        let listed_ids = BTreeSet::from_iter(survivors.nodes.iter().map(|(peer, _)| peer.node_id));
        if let Some((_, node)) =
            map.list_nodes(Role::Index).find(|(id, node)| node.is_up && !listed_ids.contains(id))
        {
            return Err(Error::NodeNotListed(node.name.clone()));
        }
        let group_ids = survivors.list_groups_without_voter(&map);
        if group_ids.is_empty() {
            return Err(Error::NoLostShard);
        }
        let (archive, missing_node_names) =
            discover_archive(controller.rpc_client(), &map, mirror_address).await?;
        let copies = stream::iter(group_ids)
            .map(|group_id| copy_group(&archive, group_id, &*disk, report_progress));
        let copies = copies.buffered(MAX_CONCURRENT_GROUPS).try_collect().await?;
        Ok(Self { survivors, disk, copies, missing_node_names })
    }

    /// After an interruption, the shards that were not imported are still lost, and can be copied again.
    pub async fn restore_shards(&self, report_progress: ProgressCallback<'_>) -> Result<(), Error> {
        let recover = Command::Recover { id_floor: 0, index_nodes: None };
        let controller = &self.survivors.controller;
        let previous_id = fetch_recovery_id(controller).await?;
        controller.run_command::<ClusterMap>(&recover, compute_deadline()).await?;
        let sources = self.copies.iter().map(|copy| {
            let start_index = self.start_import(copy, Vec::new()).get_start_index();
            (copy.group_id, copy.describe_source(start_index))
        });
        record_link(controller, previous_id, sources.collect()).await?;
        stream::iter(&self.copies)
            .map(Ok)
            .try_for_each_concurrent(MAX_CONCURRENT_GROUPS, |copy| {
                self.import_shard(copy, report_progress)
            })
            .await
    }

    fn start_import(&self, copy: &GroupCopy, voters: Vec<Peer>) -> RaftGroupImport {
        let client = self.survivors.controller.rpc_client().clone();
        let mut import = RaftGroupImport::new(client, copy.group_id, voters);
        import.supersede_log(copy.term, copy.last_index);
        import
    }

    /// The controller finds the new leader among the nodes' replicas, and publishes it in the map.
    async fn import_shard(
        &self,
        copy: &GroupCopy,
        report_progress: ProgressCallback<'_>,
    ) -> Result<(), Error> {
        let group_id = copy.group_id;
        let mut peers: Vec<&Peer> = self.survivors.nodes.iter().map(|(peer, _)| peer).collect();
        peers.sort_by_key(|peer| peer.node_id);
        peers.rotate_left(usize::from(group_id.0) % self.survivors.nodes.len());
        for peer in peers {
            let import = self.start_import(copy, vec![peer.clone()]);
            match import_pages(&*self.disk, group_id, &copy.manifest, import, report_progress).await
            {
                Err(Error::Group(RecoveryError::Refused { .. })) => {}
                result => return result,
            }
        }
        Err(Error::NoImportTarget(group_id.describe()))
    }
}
