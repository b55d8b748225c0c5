//! Keeps an index node's files after a read error, for as long as no other node can replace them.
//!
//! Such an error may pass, and may reach all replicas at once if they share a device.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use groupstore_consensus::store::{RocksStore, Store, StoreTask};
use groupstore_consensus::{ConsensusNode, CorruptionError};
use groupstore_controller::ControllerClient;
use groupstore_types::NodeId;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::node::quarantine::{RequiredVoters, check_voters};

const VERIFICATION_INTERVAL: Duration = Duration::from_secs(2);
/// A verification that fails is followed by a pause of this multiple of its duration.
const PAUSE_FACTOR: u32 = 4;

#[derive(Debug, thiserror::Error)]
#[error("cannot read the index, which the other nodes cannot replace now: {0}")]
pub struct IrreplaceableStoreError(String);

/// Keeps a read error in `result` from starting a rebuild, unless every Raft group has a majority
/// without `node_id`.
pub async fn check_start_result<T>(
    controller: &ControllerClient,
    node_id: NodeId,
    result: io::Result<T>,
) -> anyhow::Result<T> {
    let damage = result.as_ref().err().and_then(CorruptionError::find_in);
    if let Some(damage) = damage.filter(|damage| damage.is_read_error()) {
        controller.discover_map(Instant::now() + VERIFICATION_INTERVAL).await;
        if check_voters(controller, RequiredVoters::MajorityWithout(node_id)).await.is_err() {
            return Err(IrreplaceableStoreError(damage.0.clone()).into());
        }
    }
    Ok(result?)
}

/// Resolves once the node has met a read error, and all of `store` has been read since. The node
/// must then restart, because its failed applies and compactions do not resume.
pub async fn wait_until_readable(consensus: &ConsensusNode, store: &Arc<RocksStore>) {
    loop {
        sleep(VERIFICATION_INTERVAL).await;
        if !consensus.get_condition().await.corruption.is_some_and(|error| error.is_read_error()) {
            continue;
        }
        let started_at = Instant::now();
        let store = store.clone();
        let verify =
            move || store.plan_task(StoreTask::Verify)?.iter().try_for_each(|step| (step.run)());
        if matches!(spawn_blocking(verify).await, Ok(Ok(()))) {
            return;
        }
        sleep(started_at.elapsed() * PAUSE_FACTOR).await;
    }
}
