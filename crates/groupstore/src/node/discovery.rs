//! Asks other processes who they are and which map they know. Needs no quorum.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use futures::future::join_all;
use groupstore_consensus::protocol::{GetStatus, Peer};
use groupstore_consensus::{ConsensusNode, RaftGroupId};
use groupstore_controller::{ClusterMap, ControllerClient, Role};
use groupstore_rpc::{Client, Lane, Method, Request, Router};
use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const PEER_SEARCH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct IdentifyProcess;

#[derive(Serialize, Deserialize)]
struct ProcessDescription {
    peer: Peer,
    cached_map: Option<Arc<ClusterMap>>,
}

impl Method for IdentifyProcess {
    const ID: u16 = 0x041a;
    const LANE: Lane = Lane::Control;
    type Response = ProcessDescription;
}

pub fn add_discovery_handler(router: &mut Router, controller: ControllerClient, local: Peer) {
    router.add_handler(move |_: Request<IdentifyProcess>, responder| {
        let cached_map = controller.get_cached_map();
        responder.respond(&ProcessDescription { peer: local.clone(), cached_map })
    });
}

/// Omits the addresses that do not answer.
async fn identify_processes(client: &Client, addresses: &[String]) -> Vec<ProcessDescription> {
    client.resolve_addresses(addresses).await;
    let deadline = Instant::now() + CALL_TIMEOUT;
    let calls = addresses.iter().map(|address| client.call(address, &IdentifyProcess, deadline));
    join_all(calls).await.into_iter().flatten().collect()
}

fn find_newest_map(processes: &[ProcessDescription]) -> Option<Arc<ClusterMap>> {
    processes.iter().filter_map(|process| process.cached_map.clone()).max_by_key(|map| map.version)
}

/// A refused connection must not delay the first connections of `client` itself.
fn create_probe_client(client: &Client) -> Client {
    Client::new(client.environment().clone(), client.secret().clone())
}

/// With one replica per group, no peer can reveal an old directory. Returns the other voters of each
/// group according to the newest map that a node of `stored_map` has cached, except those that state
/// that they have no replica.
pub async fn find_reported_voters(
    controller: &ControllerClient,
    node_id: NodeId,
    stored_map: Option<ClusterMap>,
) -> BTreeMap<RaftGroupId, Vec<Peer>> {
    let Some(stored_map) = stored_map.filter(|map| map.settings.index_replica_count == 1) else {
        return BTreeMap::new();
    };
    let client = create_probe_client(controller.rpc_client());
    let mut addresses = controller.list_seed_addresses();
    addresses.extend(stored_map.nodes.values().map(|node| node.address.clone()));
    let map = find_newest_map(&identify_processes(&client, &addresses).await);
    let Some(map) = map.filter(|map| map.version > stored_map.version) else {
        return BTreeMap::new();
    };
    let addresses =
        Vec::from_iter(map.list_nodes(Role::Index).map(|(_, node)| node.address.clone()));
    controller.add_seed_addresses(&addresses);
    let deadline = Instant::now() + CALL_TIMEOUT;
    let calls = addresses.iter().map(|address| client.call(address, &GetStatus, deadline));
    let statuses = Vec::from_iter(join_all(calls).await.into_iter().flatten());
    let list_other_voters = |(group_id, voters): (RaftGroupId, &Vec<NodeId>)| {
        let may_have_replica = |voter: NodeId| {
            let status = statuses.iter().find(|status| status.node_id == voter);
            status.is_none_or(|status| {
                status.replicas.iter().any(|replica| replica.group_id == group_id)
            })
        };
        let others = voters.iter().filter(|voter| **voter != node_id && may_have_replica(**voter));
        (group_id, others.filter_map(|voter| map.find_peer(*voter)).collect())
    };
    (0..).map(RaftGroupId).zip(&map.groups).map(list_other_voters).collect()
}

/// Fails if a process with `node_id` answers at one of `addresses`, or at its address in the newest
/// map that those know. Must precede the binding of this node's RPC port.
pub async fn check_unique_process(
    client: &Client,
    node_id: NodeId,
    addresses: &[String],
) -> anyhow::Result<()> {
    let client = create_probe_client(client);
    let mut processes = identify_processes(&client, addresses).await;
    let registered = find_newest_map(&processes).and_then(|map| map.find_peer(node_id));
    if let Some(peer) = registered.filter(|peer| !addresses.contains(&peer.address)) {
        processes.extend(identify_processes(&client, &[peer.address]).await);
    }
    if let Some(process) = processes.iter().find(|process| process.peer.node_id == node_id) {
        bail!(
            "the data directory belongs to node_id={node_id}, which is already running at \
             address={}; stop that process, or start this one with an empty directory",
            process.peer.address
        );
    }
    Ok(())
}

/// Gives `consensus` the addresses of the nodes in `--join`, until all its replicas have rejoined.
pub async fn search_for_peers(controller: ControllerClient, consensus: Arc<ConsensusNode>) {
    sleep(PEER_SEARCH_INTERVAL).await;
    while consensus.has_waiting_replica().await {
        let addresses = controller.list_seed_addresses();
        for process in identify_processes(controller.rpc_client(), &addresses).await {
            consensus.update_peer(process.peer);
        }
        sleep(PEER_SEARCH_INTERVAL).await;
    }
}
