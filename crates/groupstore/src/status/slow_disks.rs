//! Finds the disks whose writes or syncs are slow, alone or all together.

use groupstore_controller::Role;

use super::disk_latency::Latency;
use super::disk_report::{DiskCondition, DiskSummary};
use super::report::{ClusterReport, Health};

/// A disk is an outlier if its latency exceeds that of its role's typical disk by both of these.
const OUTLIER_FACTOR: f64 = 3.0;
const OUTLIER_MARGIN_SECONDS: f64 = 0.025;
/// A PUT waits for up to four syncs, so at this latency it misses its deadline on any disk.
const MAX_LATENCY_SECONDS: f64 = 0.4;

struct DiskOperation {
    name: &'static str,
    get_latency: fn(&DiskSummary) -> Option<Latency>,
}

const DISK_OPERATIONS: [DiskOperation; 2] = [
    DiskOperation { name: "Disk sync", get_latency: |disk| disk.sync_latency },
    DiskOperation { name: "Disk write", get_latency: |disk| disk.write_latency },
];

impl ClusterReport {
    pub(super) fn add_slow_disks(&mut self) {
        for role in [Role::Storage, Role::Index] {
            for operation in &DISK_OPERATIONS {
                for description in self.mark_slow_disks(role, operation) {
                    self.add_problem(Health::Degraded, description);
                }
            }
        }
    }

    /// Returns one description for each outlier, and one for all other slow disks together.
    fn mark_slow_disks(&mut self, role: Role, operation: &DiskOperation) -> Vec<String> {
        let DiskOperation { name, get_latency } = operation;
        let role_name = role.as_str();
        let disks = self.list_disks().filter(|(node, _)| node.descriptor.role == role);
        let mut latencies = Vec::from_iter(disks.filter_map(|(_, disk)| get_latency(disk)));
        latencies.sort_by(|left, right| left.seconds.total_cmp(&right.seconds));
        // The lower quartile stays typical even if most disks are slow.
        let Some(&typical) = latencies.get(latencies.len() / 4) else { return Vec::new() };
        let outlier_seconds =
            (OUTLIER_FACTOR * typical.seconds).max(typical.seconds + OUTLIER_MARGIN_SECONDS);

        let mut descriptions = Vec::new();
        let is_slow_like_others = |latency: &&Latency| {
            latency.seconds > MAX_LATENCY_SECONDS && latency.seconds <= outlier_seconds
        };
        let similar = Vec::from_iter(latencies.iter().filter(is_slow_like_others));
        if let Some(median) = similar.get(similar.len() / 2) {
            descriptions.push(format!(
                "{} of {} {role_name} disks are slow: {name} takes {median}",
                similar.len(),
                latencies.len()
            ));
        }
        for node in self.nodes.iter_mut().filter(|node| node.descriptor.role == role) {
            for disk in node.index_disk.iter_mut().chain(&mut node.disks) {
                let Some(latency) = get_latency(disk) else { continue };
                if latency.seconds > outlier_seconds.min(MAX_LATENCY_SECONDS) {
                    disk.add_condition(DiskCondition::Slow);
                    node.is_slow = true;
                }
                if let Some(location) = &disk.location
                    && latency.seconds > outlier_seconds
                {
                    descriptions.push(format!(
                        "{} is slow: {name} takes {latency} in {}; the faster {role_name} disks \
                         take {typical}",
                        node.descriptor.name, location.directory,
                    ));
                }
            }
        }
        descriptions
    }
}
