//! Creates a cluster from empty index nodes.
//!
//! This is an explicit step, because a node cannot tell a new cluster from its own wiped disk.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use groupstore_consensus::RaftGroupId;
use groupstore_consensus::protocol::{CreateReplicas, GetStatus, NodeStatus, Peer, ReplicaStatus};
use groupstore_index::maintenance::{self, IndexId};
use groupstore_index::protocol::Command as ShardCommand;
use groupstore_rpc::{Client, RpcError};
use groupstore_types::NodeId;
use tokio::time::{Instant, sleep};

use crate::catalog::Credential;
use crate::placement::set_index_nodes;
use crate::protocol::{Command, Rejection};
use crate::service::DescribeNode;
use crate::{
    ClusterMap, ClusterSettings, ControllerClient, ControllerError, retry_until_available,
};

const NODE_TIMEOUT: Duration = Duration::from_secs(30);
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug, thiserror::Error)]
pub enum BootstrapError {
    #[error(
        "index_replica_count={replica_count} needs that many index nodes, but node_count={node_count}"
    )]
    TooFewNodes { replica_count: usize, node_count: usize },
    #[error("an index node is listed more than once")]
    DuplicateNode,
    #[error("the index node at address={0} already holds replicas with other members")]
    MembershipConflict(String),
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

/// Returns once the controller and every shard accept writes. After an interruption, it can be
/// repeated with the same arguments.
pub async fn initialize_cluster(
    client: &Client,
    index_addresses: &[String],
    settings: ClusterSettings,
    root_credential: Credential,
) -> Result<(), BootstrapError> {
    let (statuses, peers) = discover_peers(client, index_addresses).await?;
    let map = create_initial_map(client, &peers, settings).await?;
    let controller = ControllerClient::new(client.clone(), index_addresses);
    let index_id = derive_index_id(&peers);
    let mut existing_map = controller.discover_map(Instant::now() + NODE_TIMEOUT).await;
    if existing_map.is_none() {
        check_replicas(&statuses, &peers, &map)?;
        // Only the controller's quorum can tell whether an earlier run has finished.
        create_replicas(client, &peers, &map.groups[..1]).await?;
        let controller = &controller;
        existing_map = retry_until_available(|deadline| async move {
            match controller.refresh_map(deadline).await {
                Err(ControllerError::Rejected(Rejection::NotInitialized)) => Ok(None),
                result => result.map(Some),
            }
        })
        .await?;
    }
    match existing_map {
        Some(existing) if existing.settings != map.settings => {
            return Err(Rejection::AlreadyInitialized.into());
        }
        Some(_) => check_replicas(&statuses, &peers, &map)?,
        None => {
            create_replicas(client, &peers, &map.groups).await?;
            configure_shards(&controller, &map, index_id).await?;
        }
    }
    let initialize = Command::InitializeIndex { index_id, map, root_credential };
    Ok(retry_until_available(|deadline| controller.run_command(&initialize, deadline)).await?)
}

/// Fails if a node has a replica whose voters differ from those in `map`.
fn check_replicas(
    statuses: &[NodeStatus],
    peers: &[Peer],
    map: &ClusterMap,
) -> Result<(), BootstrapError> {
    let is_expected = |replica: &ReplicaStatus| {
        let voters = BTreeSet::from_iter(&replica.voters);
        let expected = map.groups.get(usize::from(replica.group_id.0));
        expected.is_some_and(|expected| voters.is_empty() || voters.into_iter().eq(expected))
    };
    for (status, peer) in statuses.iter().zip(peers) {
        if !status.replicas.iter().all(is_expected) {
            return Err(BootstrapError::MembershipConflict(peer.address.clone()));
        }
    }
    Ok(())
}

/// `groups` holds the voters of each group, indexed by group ID.
async fn create_replicas(
    client: &Client,
    peers: &[Peer],
    groups: &[Vec<NodeId>],
) -> Result<(), RpcError> {
    try_join_all(peers.iter().map(|peer| {
        let groups = (0..).map(RaftGroupId).zip(groups.iter().cloned());
        let groups = groups.filter(|(_, voters)| voters.contains(&peer.node_id)).collect();
        let request = CreateReplicas { groups, peers: peers.to_vec() };
        async move { client.call(&peer.address, &request, Instant::now() + NODE_TIMEOUT).await }
    }))
    .await
    .map(drop)
}

async fn configure_shards(
    controller: &ControllerClient,
    map: &ClusterMap,
    index_id: IndexId,
) -> Result<(), Rejection> {
    let index = &controller.create_index_client(map);
    let set_index_id = &ShardCommand::Maintenance(maintenance::Command::SetIndexId(index_id));
    let configure = &ShardCommand::Configure(map.settings.shard);
    try_join_all(index.list_shards().map(|shard_id| {
        retry_until_available(move |deadline| async move {
            // In this order, because a shard with settings and no ID belongs to a legacy index.
            let _always_done = index.run_command(shard_id, set_index_id, deadline).await?;
            Ok(index.run_command(shard_id, configure, deadline).await?)
        })
    }))
    .await
    .map(drop)
}

/// A node ID is random and is lost with its directory. So a repeated initialization derives the
/// same ID, and one on wiped nodes derives another.
fn derive_index_id(peers: &[Peer]) -> IndexId {
    IndexId(peers.iter().map(|peer| peer.node_id.0).fold(0, u64::wrapping_add).max(1))
}

/// Tells running index nodes one another's addresses, which they need if all have changed at once.
pub async fn announce_index_addresses(
    client: &Client,
    index_addresses: &[String],
) -> Result<(), RpcError> {
    let (_, peers) = discover_peers(client, index_addresses).await?;
    let request = CreateReplicas { groups: Vec::new(), peers };
    let deadline = Instant::now() + NODE_TIMEOUT;
    try_join_all(index_addresses.iter().map(|address| client.call(address, &request, deadline)))
        .await
        .map(drop)
}

async fn discover_peers(
    client: &Client,
    index_addresses: &[String],
) -> Result<(Vec<NodeStatus>, Vec<Peer>), RpcError> {
    let statuses =
        try_join_all(index_addresses.iter().map(|address| wait_for_status(client, address)))
            .await?;
    let create_peer = |(status, address): (&NodeStatus, &String)| Peer {
        node_id: status.node_id,
        address: address.clone(),
    };
    let peers: Vec<_> = statuses.iter().zip(index_addresses).map(create_peer).collect();
    Ok((statuses, peers))
}

async fn wait_for_status(client: &Client, address: &str) -> Result<NodeStatus, RpcError> {
    let deadline = Instant::now() + NODE_TIMEOUT;
    loop {
        match client.call(address, &GetStatus, deadline).await {
            Err(_) if Instant::now() + 2 * CONNECT_RETRY_DELAY < deadline => {
                sleep(CONNECT_RETRY_DELAY).await
            }
            result => return result,
        }
    }
}

async fn create_initial_map(
    client: &Client,
    peers: &[Peer],
    settings: ClusterSettings,
) -> Result<ClusterMap, BootstrapError> {
    let replica_count = usize::from(settings.index_replica_count);
    if peers.len() < replica_count {
        return Err(BootstrapError::TooFewNodes { replica_count, node_count: peers.len() });
    }
    let deadline = Instant::now() + NODE_TIMEOUT;
    let descriptors =
        try_join_all(peers.iter().map(|peer| client.call(&peer.address, &DescribeNode, deadline)))
            .await?;
    let mut map = ClusterMap::new(settings);
    set_index_nodes(&mut map, peers.iter().map(|peer| peer.node_id).zip(descriptors).collect());
    if map.nodes.len() < peers.len() {
        return Err(BootstrapError::DuplicateNode);
    }
    Ok(map)
}
