//! Decides when a disk gives fragments to emptier ones.
//!
//! Placement already favours disks with free space, so data moves only off a disk that is both
//! nearly full and well above the cluster's mean.

use groupstore_controller::{ClusterMap, DiskSpace, DiskState};
use groupstore_types::DiskId;

const MIN_SOURCE_USED_FRACTION: f64 = 0.8;
const MIN_EXCESS_OVER_MEAN: f64 = 0.05;

fn compute_used_fraction(space: DiskSpace) -> f64 {
    1.0 - space.free_bytes as f64 / space.capacity_bytes.max(1) as f64
}

fn compute_mean_used_fraction(map: &ClusterMap) -> f64 {
    let active_disks = map.disks.values().filter(|disk| disk.state == DiskState::Active);
    let disks = active_disks.filter(|disk| map.nodes[&disk.node_id].is_up);
    compute_used_fraction(disks.map(|disk| disk.space).sum())
}

/// `space` is the disk's own measurement, which is newer than the one in `map`.
pub fn is_overfull(map: &ClusterMap, disk_id: DiskId, space: DiskSpace) -> bool {
    let limit =
        MIN_SOURCE_USED_FRACTION.max(compute_mean_used_fraction(map) + MIN_EXCESS_OVER_MEAN);
    map.disks.get(&disk_id).is_some_and(|disk| {
        disk.state == DiskState::Active
            && compute_used_fraction(space).min(compute_used_fraction(disk.space)) > limit
    })
}

/// The disks that must not receive the fragments of `source_disk_id`.
pub fn list_excluded_disks(map: &ClusterMap, source_disk_id: DiskId) -> Vec<DiskId> {
    let mean = compute_mean_used_fraction(map);
    let full_disks = map.disks.iter().filter(|(_, disk)| compute_used_fraction(disk.space) > mean);
    full_disks.map(|(disk_id, _)| *disk_id).chain([source_disk_id]).collect()
}
