//! Exports the report as the gauges that the alerts use.

use groupstore_runtime::metrics::get_state_gauge;

use super::disk_report::DiskCondition;
use super::feeds::publish_feeds;
use super::report::{ClusterReport, Health};
use super::usage::publish_usage;

/// Without a `report` the cluster counts as unavailable, and each count is -1, for unknown.
pub fn publish_health(report: Option<&ClusterReport>) {
    let health = report.map_or(Health::Unavailable, |report| report.health);
    get_state_gauge("cluster_health").set(health as i64);
    let publish_count = |name: &str, count: fn(&ClusterReport) -> usize| {
        get_state_gauge(name).set(report.map_or(-1, |report| count(report) as i64));
    };
    publish_count("cluster_groups_without_quorum", |report| {
        report.groups.iter().filter(|group| group.leader.is_none()).count()
    });
    publish_count("cluster_failing_operations", |report| report.failing_operation_count);
    publish_count("cluster_full_disks", |report| count_disks(report, DiskCondition::Full));
    publish_count("cluster_slow_disks", |report| count_disks(report, DiskCondition::Slow));
    let erasures = report.and_then(|report| report.erasures.as_ref());
    get_state_gauge("cluster_pending_erasures")
        .set(erasures.map_or(-1, |status| status.summary.pending_count as i64));
    get_state_gauge("cluster_overdue_erasures")
        .set(erasures.map_or(-1, |status| status.overdue_count as i64));
    publish_feeds(report.map_or(&[], |report| &report.feeds));
    publish_usage(report.and_then(|report| report.buckets.as_deref()).unwrap_or_default());
}

fn count_disks(report: &ClusterReport, condition: DiskCondition) -> usize {
    report.list_disks().filter(|(_, disk)| disk.condition == condition).count()
}
