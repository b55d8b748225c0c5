//! Bounds how long a gateway uses a cached bucket or access key that has changed.
//!
//! Every index node is a witness: it remembers the latest [`RecentChanges`] that it read from the
//! controller. A gateway may use a cached row for [`CACHE_LEASE`] after it has asked the controller's
//! leader, or at least half of the witnesses, and heard of no change to the row. So it continues
//! while the controller has no leader.
//!
//! Invariant: [`CACHE_LEASE`] after all but a minority of one Raft group's size know a change, no
//! gateway uses the older row. The other witnesses are less than half of any list of witnesses, and
//! so also of the outdated list of a gateway that is cut off. A restarted witness does not count until
//! it has read the controller.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use groupstore_rpc::{Lane, Method, Request, Router};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{Command, Query, RecentChanges};
use crate::{ClusterMap, ControllerClient, ControllerError, protocol};

pub const CACHE_LEASE: Duration = Duration::from_secs(3);
pub const WITNESS_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Short, so that a new cluster tracks its changes before its gateways cache any row.
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(20);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct GetWitnessedChanges;

impl Method for GetWitnessedChanges {
    const ID: u16 = 0x0408;
    const LANE: Lane = Lane::Control;
    type Response = Option<Arc<RecentChanges>>;
}

#[derive(Debug, thiserror::Error)]
pub enum PropagationError {
    #[error(transparent)]
    Controller(#[from] ControllerError),
    #[error(
        "only {informed_count} of {witness_count} index nodes have confirmed it, of {required_count} required"
    )]
    Unconfirmed { informed_count: usize, witness_count: usize, required_count: usize },
}

/// Makes this index node a witness. The returned future reads the controller's changes.
pub fn start_witness(
    controller: ControllerClient,
    router: &mut Router,
) -> impl Future<Output = ()> + use<> {
    let latest = Arc::new(Mutex::new(None));
    let served = latest.clone();
    router.add_handler(move |_: Request<GetWitnessedChanges>, responder| {
        let changes = served.lock().clone();
        responder.respond(&changes);
    });
    async move {
        let mut known_version = None;
        while controller.get_cached_map().is_none() {
            sleep(MAP_POLL_INTERVAL).await;
        }
        loop {
            match controller.fetch_new_changes(known_version).await {
                Ok(None) => {}
                Ok(Some(changes)) => {
                    known_version = changes.base_version.map(|_| changes.version);
                    *latest.lock() = Some(Arc::new(changes));
                }
                Err(error) => tracing::debug!(%error, "cannot read the catalog's changes"),
            }
            sleep(WITNESS_POLL_INTERVAL).await;
        }
    }
}

impl ClusterMap {
    /// A replaced node and its successor may have one address, and are then one witness.
    pub(crate) fn list_witnesses(&self) -> BTreeSet<String> {
        let peers = self.groups.iter().flatten().filter_map(|node_id| self.find_peer(*node_id));
        peers.map(|peer| peer.address).collect()
    }
}

impl ControllerClient {
    async fn query_catalog<R: DeserializeOwned>(
        &self,
        query: Query,
        deadline: Instant,
    ) -> Result<R, ControllerError> {
        self.run_query(&protocol::Query::Catalog(query), deadline).await
    }

    /// Returns `None` if the catalog has `known_version`. Starts the tracking of changes if needed.
    async fn fetch_new_changes(
        &self,
        known_version: Option<u64>,
    ) -> Result<Option<RecentChanges>, ControllerError> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        if known_version == Some(self.query_catalog(Query::GetVersion, deadline).await?) {
            return Ok(None);
        }
        let query = Query::ListChanges { after_version: 0 };
        let changes: RecentChanges = self.query_catalog(query, deadline).await?;
        if changes.base_version.is_none() {
            let command = protocol::Command::Catalog(Command::TrackChanges);
            if let Err(error) = self.run_command::<()>(&command, deadline).await {
                tracing::debug!(%error, "cannot start tracking the catalog's changes");
            }
        }
        Ok(Some(changes))
    }

    /// Asks each index node that holds a replica. Returns their count, and their answers.
    pub fn poll_witnesses(&self) -> (usize, impl Stream<Item = Arc<RecentChanges>> + Unpin) {
        let addresses = self.get_cached_map().map(|map| map.list_witnesses()).unwrap_or_default();
        let deadline = Instant::now() + CALL_TIMEOUT;
        let mut calls = FuturesUnordered::new();
        for address in addresses {
            calls.extend([async move {
                self.rpc_client().call(&address, &GetWitnessedChanges, deadline).await.ok()?
            }]);
        }
        (calls.len(), calls.filter_map(std::future::ready))
    }

    /// Returns once no gateway uses a row that an earlier command has replaced. `deadline` limits
    /// the wait for the witnesses, which [`CACHE_LEASE`] follows.
    pub async fn wait_for_gateway_caches(&self, deadline: Instant) -> Result<(), PropagationError> {
        let version: u64 = self.query_catalog(Query::GetVersion, deadline).await?;
        loop {
            let map = self.refresh_map(Instant::now() + CACHE_LEASE).await?;
            let replica_count = map.groups.iter().map(Vec::len).min().unwrap_or(0);
            let (witness_count, answers) = self.poll_witnesses();
            let required_count = witness_count.saturating_sub(replica_count.saturating_sub(1) / 2);
            let informed = answers.filter(|changes| std::future::ready(changes.version >= version));
            let informed_count = informed.take(required_count).count().await;
            if informed_count == required_count {
                sleep(CACHE_LEASE).await;
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(PropagationError::Unconfirmed {
                    informed_count,
                    witness_count,
                    required_count,
                });
            }
            sleep(WITNESS_POLL_INTERVAL).await;
        }
    }
}
