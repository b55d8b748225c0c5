//! Chooses disks by the power of two choices on in-flight bytes.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use groupstore_controller::ClusterMap;
use groupstore_runtime::Environment;
use groupstore_types::DiskId;
use tokio::time::Instant;

/// For this long after a failure, a disk is used only if no other one qualifies.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(1);

/// What this process has observed of one disk.
pub struct DiskLoad {
    created_at: Instant,
    in_flight_bytes: AtomicU64,
    /// Relative to `created_at`.
    avoided_until_ms: AtomicU64,
}

pub struct InFlightGuard<'a>(&'a DiskLoad, u64);

impl Drop for InFlightGuard<'_> {
    fn drop(&mut self) {
        self.0.in_flight_bytes.fetch_sub(self.1, Relaxed);
    }
}

impl DiskLoad {
    pub fn track_request(&self, byte_count: usize) -> InFlightGuard<'_> {
        self.in_flight_bytes.fetch_add(byte_count as u64, Relaxed);
        InFlightGuard(self, byte_count as u64)
    }

    pub fn record_failure(&self) {
        self.avoided_until_ms
            .store((self.created_at.elapsed() + AVOIDANCE_PERIOD).as_millis() as u64, Relaxed);
    }

    pub fn is_avoided(&self, now: Instant) -> bool {
        now < self.created_at + Duration::from_millis(self.avoided_until_ms.load(Relaxed))
    }

    pub fn get_in_flight_bytes(&self) -> u64 {
        self.in_flight_bytes.load(Relaxed)
    }
}

pub struct DiskTarget {
    pub disk_id: DiskId,
    pub address: String,
    /// Equal for disks in the same failure domain.
    pub domain_index: usize,
    pub load: Arc<DiskLoad>,
}

/// The disks of one version of the cluster map.
pub struct Topology {
    pub parity_count: u8,
    /// Ordered by ID.
    disks: Vec<DiskTarget>,
}

impl Topology {
    pub fn new(map: &ClusterMap, previous: Option<&Self>) -> Self {
        let mut domains = Vec::new();
        let mut disks = Vec::new();
        for (&disk_id, disk) in &map.disks {
            let node = &map.nodes[&disk.node_id];
            let domain_index = domains
                .iter()
                .position(|domain| *domain == &node.failure_domain)
                .unwrap_or_else(|| {
                    domains.push(&node.failure_domain);
                    domains.len() - 1
                });
            let load = match previous.and_then(|previous| previous.find_disk(disk_id)) {
                Some(known) => known.load.clone(),
                None => Arc::new(DiskLoad {
                    created_at: Instant::now(),
                    in_flight_bytes: 0.into(),
                    avoided_until_ms: 0.into(),
                }),
            };
            disks.push(DiskTarget { disk_id, address: node.address.clone(), domain_index, load });
        }
        Self { parity_count: map.settings.parity_count, disks }
    }

    pub fn find_disk(&self, disk_id: DiskId) -> Option<&DiskTarget> {
        self.disks
            .binary_search_by_key(&disk_id, |disk| disk.disk_id)
            .ok()
            .map(|index| &self.disks[index])
    }

    /// Returns the less loaded of two random eligible disks, preferring those without a recent failure.
    pub fn choose_disk(
        &self,
        environment: &Environment,
        is_eligible: impl Fn(&DiskTarget) -> bool,
    ) -> Option<&DiskTarget> {
        let now = Instant::now();
        let fallback = self.disks.iter().find(|disk| is_eligible(disk))?;
        let draw_candidate = || {
            let start = environment.generate_in_range(0..self.disks.len() as u64) as usize;
            let (before, after) = self.disks.split_at(start);
            after.iter().chain(before).find(|disk| is_eligible(disk) && !disk.load.is_avoided(now))
        };
        let candidates = [draw_candidate(), draw_candidate()].into_iter().flatten();
        Some(candidates.min_by_key(|disk| disk.load.get_in_flight_bytes()).unwrap_or(fallback))
    }
}
