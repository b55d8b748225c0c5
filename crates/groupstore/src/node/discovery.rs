//! Asks other processes who they are and which map they know. Needs no quorum.

use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use futures::future::join_all;
use groupstore_consensus::ConsensusNode;
use groupstore_consensus::protocol::Peer;
use groupstore_controller::{ClusterMap, ControllerClient};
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

/// Fails if a process with `node_id` answers at one of `addresses`, or at its address in the newest
/// map that those know. Returns that map. Must precede the binding of this node's RPC port.
pub async fn check_unique_process(
    client: &Client,
    node_id: NodeId,
    addresses: &[String],
) -> anyhow::Result<Option<Arc<ClusterMap>>> {
    // A refused connection must not delay the first connections of the node's own client.
    let client = Client::new(client.environment().clone(), client.secret().clone());
    let mut processes = identify_processes(&client, addresses).await;
    let maps = processes.iter().filter_map(|process| process.cached_map.clone());
    let map = maps.max_by_key(|map| map.version);
    let registered = map.as_ref().and_then(|map| map.find_peer(node_id));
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
    Ok(map)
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
