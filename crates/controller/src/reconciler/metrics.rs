//! The cluster-wide gauges that every index node exports.

use groupstore_consensus::protocol::NodeStatus;
use groupstore_runtime::metrics::get_state_gauge;

use crate::{ClusterMap, DiskEntry, DiskState};

pub fn publish_gauges(map: &ClusterMap, status: &NodeStatus, is_leader: bool) {
    let sum_disks = |measure: fn(&DiskEntry) -> u64| {
        map.disks.values().filter(|disk| disk.state != DiskState::Evacuated).map(measure).sum()
    };
    let led_groups =
        status.replicas.iter().filter(|replica| replica.leader_id == Some(status.node_id));
    let space = map.sum_active_space();
    for (name, value) in [
        ("controller_is_leader", is_leader.into()),
        ("controller_led_groups", led_groups.count() as u64),
        ("cluster_groups", map.groups.len() as u64),
        ("cluster_map_version", map.version),
        ("cluster_down_nodes", map.list_down_nodes().count() as u64),
        ("cluster_failed_disks", sum_disks(|disk| disk.has_failed.into())),
        ("cluster_lost_disks", sum_disks(|disk| (disk.state == DiskState::Lost).into())),
        ("cluster_capacity_bytes", space.capacity_bytes),
        ("cluster_free_bytes", space.free_bytes),
        ("cluster_is_repair_suspended", map.is_repair_suspended().into()),
        ("cluster_is_reclamation_held", map.reclamation_hold.is_some().into()),
    ] {
        get_state_gauge(name).set(value as i64);
    }
}
