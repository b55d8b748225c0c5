//! Delivers the releases of all the shards that one node forwards.
//!
//! The shards start their rounds together, and share one report per destination node. Each
//! destination has its own call, so a silent node delays only its own releases.
//! See `journal/release-forwarding.md`.

mod queues;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use groupstore_runtime::metrics::get_event_counter;
use groupstore_types::{DiskId, GroupId};
use parking_lot::Mutex;
use queues::DiskQueues;
pub use queues::Ticket;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use crate::context::{Context, find_up_address, start_deadline};
use crate::protocol::{DiskReleases, ReportReleases};

const MAX_WAITING_BYTES: usize = 16 << 20;
/// The shards' pages of one round are gathered for this fraction of the poll interval.
const GATHERING_DIVISOR: u32 = 5;

pub struct ReleaseOutbox {
    queues: Mutex<DiskQueues>,
    created_at: Instant,
    queues_changed: Notify,
    delivery_finished: Notify,
}

impl ReleaseOutbox {
    pub fn new() -> Self {
        Self {
            queues: Mutex::new(DiskQueues::new(MAX_WAITING_BYTES)),
            created_at: Instant::now(),
            queues_changed: Notify::new(),
            delivery_finished: Notify::new(),
        }
    }

    /// The result is the same for all shards of the node.
    pub fn compute_next_round_start(&self, round_interval: Duration) -> Instant {
        let now = Instant::now();
        let phase_nanos = (now - self.created_at).as_nanos() % round_interval.as_nanos().max(1);
        now + round_interval - Duration::from_nanos(phase_nanos as u64)
    }

    /// A disk answers even empty releases with its fence.
    pub fn add_releases(&self, releases: BTreeMap<DiskId, DiskReleases>) -> Ticket {
        if !releases.is_empty() {
            self.queues_changed.notify_one();
        }
        self.queues.lock().add_releases(releases)
    }

    /// Returns whether `ticket` is delivered. Waits only until the disk's oldest undelivered ticket
    /// has reached `max_age`, and so not at all for a disk that is already behind.
    pub async fn wait_for_delivery(
        &self,
        disk_id: DiskId,
        ticket: Ticket,
        max_age: Duration,
    ) -> bool {
        loop {
            let delivery_finished = self.delivery_finished.notified();
            let Some(oldest) = self.queues.lock().find_undelivered(disk_id, ticket) else {
                return true;
            };
            let deadline = oldest.issued_at + max_age;
            if deadline <= Instant::now() || timeout_at(deadline, delivery_finished).await.is_err()
            {
                return false;
            }
        }
    }

    /// Returns the lowest group that must not be fenced yet, as of the disk's latest response.
    pub fn get_permitted_fence(&self, disk_id: DiskId) -> GroupId {
        self.queues.lock().get_permitted_fence(disk_id)
    }
}

/// Sends what is added to the node's outbox.
pub async fn deliver_releases(context: Arc<Context>) {
    let outbox = &context.release_outbox;
    let mut maps = context.maps.clone();
    loop {
        tokio::select! {
            biased;
            _ = outbox.queues_changed.notified() => {}
            result = maps.changed() => if result.is_err() { return },
        }
        sleep(context.options.poll_interval / GATHERING_DIVISOR).await;
        let map = context.get_map();
        let mut queues = outbox.queues.lock();
        // IDs ascend, so a disk outside the map was removed, unless it is newer than the map.
        let last_disk_id = map.disks.keys().next_back();
        queues.retain_disks(|id| map.disks.contains_key(&id) || last_disk_id < Some(&id));
        for (address, report) in queues.start_deliveries(|disk_id| find_up_address(&map, disk_id)) {
            tokio::spawn(send_report(context.clone(), address.into(), ReportReleases(report)));
        }
    }
}

async fn send_report(context: Arc<Context>, address: String, report: ReportReleases) {
    get_event_counter("release_reports").inc();
    let client = context.controller.rpc_client();
    let fences = client.call(&address, &report, start_deadline()).await.unwrap_or_default();
    if fences.is_empty() {
        sleep(context.options.poll_interval).await;
    }
    let outbox = &context.release_outbox;
    outbox.queues.lock().finish_delivery(report.0, &fences);
    outbox.delivery_finished.notify_waiters();
    outbox.queues_changed.notify_one();
}
