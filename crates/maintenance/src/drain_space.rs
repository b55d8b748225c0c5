//! Estimates whether the other disks have space for the fragments of those that are drained.

use std::collections::BTreeMap;

use groupstore_controller::{ClusterMap, DiskEntry, DiskState};
use groupstore_types::DiskId;

use crate::MaintenanceStatus;

/// A drain must leave this fraction of each disk free, or as much as it moves if that is less.
const HEADROOM_DIVISOR: u64 = 16;

#[derive(Debug, Clone, Copy)]
pub struct DrainSpace {
    /// Includes the drains that are already running.
    pub required_bytes: u64,
    pub available_bytes: u64,
}

#[derive(Default)]
struct DomainSpace {
    live_bytes: u64,
    free_bytes: u64,
}

impl DrainSpace {
    /// Omits the disks that are unavailable: their fragments must be rebuilt, with or without space.
    /// `object_bytes` is a lower bound of the size of all objects.
    pub fn estimate(
        map: &ClusterMap,
        status: &MaintenanceStatus,
        object_bytes: u64,
        is_drained: impl Fn(DiskId, &DiskEntry) -> bool,
    ) -> Self {
        let get_live_bytes = |disk_id: &DiskId| {
            let disk = status.disks.get(disk_id);
            disk.map_or(0, |disk| disk.allocated_bytes.saturating_sub(disk.dead_bytes))
        };
        let disks = (map.disks.iter())
            .filter(|(_, disk)| disk.provides_redundancy() && map.is_disk_available(disk));
        let total_bytes: u64 = disks.clone().map(|(disk_id, _)| get_live_bytes(disk_id)).sum();
        let (sources, targets): (Vec<_>, Vec<_>) = disks.partition(|(disk_id, disk)| {
            disk.state == DiskState::Draining || is_drained(**disk_id, disk)
        });
        let required_bytes: u64 = sources.iter().map(|(disk_id, _)| get_live_bytes(disk_id)).sum();

        let mut domains = BTreeMap::<_, DomainSpace>::new();
        for (disk_id, disk) in targets {
            let headroom_bytes = (disk.space.capacity_bytes / HEADROOM_DIVISOR).min(required_bytes);
            let domain = domains.entry(map.get_failure_domain(disk)).or_default();
            domain.live_bytes += get_live_bytes(disk_id);
            domain.free_bytes += disk.space.free_bytes.saturating_sub(headroom_bytes);
        }
        // A chunk that is wider than the remaining domains is encoded again, with more overhead.
        let domain_count = domains.len() as u64;
        let data_count = domain_count.saturating_sub(map.settings.parity_count.into()).max(1);
        let growth_bytes = (object_bytes / data_count * domain_count).saturating_sub(total_bytes);
        let (total_bytes, required_bytes) =
            (total_bytes + growth_bytes, required_bytes + growth_bytes);
        // A domain holds at most one of a chunk's fragments, however much space it has.
        let max_domain_bytes = total_bytes.div_ceil(u64::from(map.settings.parity_count) + 1);
        let usable_bytes = domains.values().map(|domain| {
            domain.free_bytes.min(max_domain_bytes.saturating_sub(domain.live_bytes))
        });
        Self { required_bytes, available_bytes: usable_bytes.sum() }
    }
}
