//! Tells the driver at once when the connection to a peer is refused or closed.

use std::collections::BTreeMap;
use std::time::Duration;

use groupstore_rpc::{Client, Lane, Method, Ping, RECONNECT_DELAY, Request, Router, RpcError};
use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};

use crate::events::{Event, EventSender};

const WATCH_DURATION: Duration = Duration::from_secs(5);

/// Answered after [`WATCH_DURATION`]. The caller waits only for its failure.
#[derive(Serialize, Deserialize)]
struct WatchConnection;

impl Method for WatchConnection {
    const ID: u16 = 0x0212;
    const LANE: Lane = Lane::Control;
    type Response = ();
}

pub fn add_watch_handler(router: &mut Router) {
    router.add_async_handler(&(), |(), _: Request<WatchConnection>| sleep(WATCH_DURATION));
}

async fn watch_connection(client: Client, events: EventSender, node_id: NodeId, address: String) {
    loop {
        let deadline = Instant::now() + 2 * WATCH_DURATION;
        let watch = async {
            client.call(&address, &Ping, deadline).await?;
            events.send(Event::ConnectionChanged { node_id, is_connected: true });
            client.call(&address, &WatchConnection, deadline).await
        };
        if let Err(error) = watch.await {
            if matches!(error, RpcError::Unreachable { .. } | RpcError::Disconnected { .. }) {
                events.send(Event::ConnectionChanged { node_id, is_connected: false });
            }
            sleep(RECONNECT_DELAY).await;
        }
    }
}

struct Watcher {
    address: String,
    task: AbortHandle,
}

impl Drop for Watcher {
    fn drop(&mut self) {
        self.task.abort();
    }
}

#[derive(Default)]
pub struct ConnectionWatchers(BTreeMap<NodeId, Watcher>);

impl ConnectionWatchers {
    /// Watches exactly the peers in `addresses`.
    pub fn set_peers(
        &mut self,
        client: &Client,
        events: &EventSender,
        addresses: BTreeMap<NodeId, &String>,
    ) {
        self.0.retain(|node_id, watcher| addresses.get(node_id) == Some(&&watcher.address));
        for (node_id, address) in addresses {
            self.0.entry(node_id).or_insert_with(|| {
                let watch =
                    watch_connection(client.clone(), events.clone(), node_id, address.clone());
                Watcher { address: address.clone(), task: tokio::spawn(watch).abort_handle() }
            });
        }
    }
}
