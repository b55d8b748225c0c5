//! Learns from the gateways which blobs their running downloads read.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use groupstore_controller::{ClusterMap, Role};
use groupstore_rpc::Client;
use groupstore_types::{BlobId, NodeId};

use crate::create_deadline;
use crate::transfer::ListDownloads;

/// The latest answer of each gateway in the map. One that is down may only be paused.
#[derive(Default)]
pub struct DownloadLists(BTreeMap<NodeId, Vec<BlobId>>);

impl DownloadLists {
    /// Returns the blobs that have been read for at least `min_duration`. A gateway that does not
    /// answer keeps its previous list, so it neither loses its downloads nor stops the cleanup.
    pub async fn refresh_lists(
        &mut self,
        client: &Client,
        map: &ClusterMap,
        min_duration: Duration,
    ) -> BTreeSet<BlobId> {
        let gateways =
            map.nodes.iter().filter(|(_, node)| node.role == Role::Gateway && node.is_up);
        let request = &ListDownloads { min_duration };
        let calls = gateways.map(async |(node_id, node)| {
            (*node_id, client.call(&node.address, request, create_deadline()).await)
        });
        self.0.retain(|node_id, _| map.nodes.contains_key(node_id));
        for (node_id, result) in join_all(calls).await {
            match result {
                Ok(list) => drop(self.0.insert(node_id, list)),
                Err(error) => {
                    tracing::debug!(%node_id, %error, "cannot list the downloads of a gateway")
                }
            }
        }
        self.0.values().flatten().copied().collect()
    }
}
