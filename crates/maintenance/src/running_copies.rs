//! Lets an erasure wait for the copies of fragments that began before it.
//!
//! Invariant: a worker copies a fragment only under a [`CopyGuard`], and only if a lookup under that
//! guard has found its chunk. So once the copies that ran at a chunk's removal have ended, no disk
//! gets another record of it. The same guard covers each command of a worker that names a chunk.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use groupstore_controller::ClusterMap;
use groupstore_rpc::Client;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::context::start_deadline;
use crate::error::Result;
use crate::protocol::ListRunningCopies;
use crate::status::list_up_storage_nodes;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct RunningCopies(Mutex<CopyNumbers>);

#[derive(Default)]
struct CopyNumbers {
    last: u64,
    running: BTreeSet<u64>,
}

pub struct CopyGuard<'a> {
    copies: &'a RunningCopies,
    number: u64,
}

impl RunningCopies {
    pub fn start_copy(&self) -> CopyGuard<'_> {
        let numbers = &mut *self.0.lock();
        numbers.last += 1;
        numbers.running.insert(numbers.last);
        CopyGuard { copies: self, number: numbers.last }
    }

    pub fn list_numbers(&self) -> BTreeSet<u64> {
        self.0.lock().running.clone()
    }
}

impl Drop for CopyGuard<'_> {
    fn drop(&mut self) {
        self.copies.0.lock().running.remove(&self.number);
    }
}

/// Returns once the storage nodes that are up have ended the copies that they run now.
pub async fn wait_for_running_copies(client: &Client, map: &ClusterMap) -> Result {
    let waits = list_up_storage_nodes(map).map(|(_, node)| async move {
        let list_numbers = || client.call(&node.address, &ListRunningCopies, start_deadline());
        let mut numbers = list_numbers().await?;
        while !numbers.is_empty() {
            sleep(POLL_INTERVAL).await;
            numbers = &numbers & &list_numbers().await?;
        }
        Ok(())
    });
    try_join_all(waits).await.map(drop)
}
