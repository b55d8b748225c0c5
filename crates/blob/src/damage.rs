//! Reports the damaged fragments that reads find to the storage nodes, which repair them.

use std::sync::Arc;
use std::time::Duration;

use groupstore_controller::MapWatch;
use groupstore_rpc::{Client, Lane, Method};
use groupstore_types::{ChunkOwner, Location};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::DamageReport;

const MAX_REPORTS_IN_PROGRESS: usize = 32;
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// A read found this fragment missing or corrupt. The node verifies it and repairs it.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReportDamage {
    pub owner: ChunkOwner,
    pub location: Location,
}

impl Method for ReportDamage {
    const ID: u16 = 0x0502;
    const LANE: Lane = Lane::Background;
    type Response = ();
}

/// Returns a handler for [`crate::BlobClient::with_damage_handler`] that sends [`ReportDamage`].
/// It drops the reports beyond a limit: a later read or scrub finds the damage again.
pub fn create_damage_handler(
    client: Client,
    maps: MapWatch,
) -> impl Fn(DamageReport) + Send + Sync {
    let permits = Arc::new(Semaphore::new(MAX_REPORTS_IN_PROGRESS));
    move |DamageReport { owner, chunk, fragment_index }| {
        let Ok(permit) = permits.clone().try_acquire_owned() else { return };
        let location = chunk.locations[usize::from(fragment_index)];
        let map = maps.borrow();
        let node = map.disks.get(&location.disk_id).map(|disk| &map.nodes[&disk.node_id]);
        let Some(node) = node.filter(|node| node.is_up) else { return };
        let address = node.address.clone();
        let client = client.clone();
        tokio::spawn(async move {
            let report = ReportDamage { owner, location };
            if let Err(error) =
                client.call(&address, &report, Instant::now() + REPORT_TIMEOUT).await
            {
                tracing::debug!(?location, %error, "cannot report a damaged fragment");
            }
            drop(permit);
        });
    }
}
