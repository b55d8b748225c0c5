//! Formats a cluster report for a terminal.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use comfy_table::{Cell, Color, Table};
use groupstore_controller::{DiskSpace, Role};

use super::disk_report::DiskCondition;
use super::feeds::build_feed_table;
use super::groups::GroupReport;
use super::node_report::NodeReport;
use super::report::ClusterReport;
use super::requests::{FailureReport, OperationReport};
use super::usage::BucketReport;
use super::{create_table, format_seconds};

const UNKNOWN: &str = "unknown";
/// Of the buckets, and of the kinds of failed requests.
const MAX_LISTED_ROW_COUNT: usize = 10;

/// Lists only the disks and groups that need attention, unless `lists_all` is set.
pub fn format_report(report: &ClusterReport, lists_all: bool) -> String {
    let ClusterReport { health, groups, nodes, space, .. } = report;
    let mut lines = vec![format!("Health:    {health:?}")];
    lines.extend(report.problems.iter().map(|problem| format!("           - {problem}")));
    lines.extend([
        format!(
            "Survives:  {} more of the storage failure domains, {} more of the index nodes",
            report.tolerated_storage_failures, report.tolerated_index_failures
        ),
        format!("May stop:  {}", format_stop_risks(nodes)),
        format!("Capacity:  {}", format_space(*space)),
        format!(
            "Index:     {} of {} Raft groups have a quorum; the largest lag is {} entries",
            groups.iter().filter(|group| group.leader.is_some()).count(),
            groups.len(),
            groups.iter().map(|group| group.lag_entries).max().unwrap_or(0)
        ),
        format!("Archive:   {:.1} s behind the index", report.archive_lag_ms as f64 / 1000.0),
    ]);
    let degraded_count = match report.maintenance.degraded_chunk_count {
        count if report.maintenance.is_count_complete => count.to_string(),
        0 => "an unknown number of".into(),
        count => format!("at least {count}"),
    };
    lines.push(format!("Objects:   {degraded_count} chunks below full redundancy"));
    lines.extend(report.describe_repair().map(|repair| format!("Repair:    {repair}")));
    lines.extend(report.describe_erasures().map(|erasures| format!("Erasures:  {erasures}")));
    let tables = [
        build_operation_table(&report.operations),
        build_failure_table(&report.failures, lists_all),
        build_bucket_table(report.buckets.as_deref().unwrap_or_default(), lists_all),
        build_feed_table(&report.feeds),
        build_node_table(nodes),
        build_disk_table(report, lists_all),
        build_group_table(groups, lists_all),
    ];
    lines.extend(
        tables
            .iter()
            .filter(|table| !table.is_empty())
            .map(|table| format!("\n{}", table.trim_fmt())),
    );
    lines.join("\n")
}

fn format_stop_risks(nodes: &[NodeReport]) -> String {
    let running_nodes = Vec::from_iter(nodes.iter().filter(|node| node.is_running()));
    let mut nodes_by_risk = BTreeMap::<_, Vec<_>>::new();
    for node in &running_nodes {
        if let Some(risk) = node.stop_risk {
            nodes_by_risk.entry(risk).or_default().push(node);
        }
    }
    let mut text = String::from(if running_nodes.iter().all(|node| node.stop_risk.is_some()) {
        "no node"
    } else if nodes_by_risk.is_empty() {
        "any one node"
    } else {
        "any one node, except"
    });
    for (risk, nodes_at_risk) in nodes_by_risk {
        // Each risk applies to one role.
        let role = nodes_at_risk[0].descriptor.role;
        let role_count = running_nodes.iter().filter(|node| node.descriptor.role == role).count();
        let names = nodes_at_risk.iter().map(|node| node.descriptor.name.clone());
        let subject = match nodes_at_risk.len() {
            count @ 2.. if count == role_count => format!("the {} nodes", role.as_str()),
            // Unlike a problem's list, this one must be complete.
            _ => Vec::from_iter(names).join(", "),
        };
        text += &format!("\n           - {subject}: {risk}");
    }
    text
}

/// Returns "unknown" if `spaces` is empty.
fn format_space(spaces: impl IntoIterator<Item = DiskSpace>) -> String {
    let mut spaces = spaces.into_iter().peekable();
    if spaces.peek().is_none() {
        return UNKNOWN.into();
    }
    let total: DiskSpace = spaces.sum();
    format!("{} free of {}", ByteSize(total.free_bytes), ByteSize(total.capacity_bytes))
}

fn create_state_cell(state: &str) -> Cell {
    Cell::new(state).fg(match state {
        "up" | "active" => Color::Green,
        "down" | "unreachable" | "lost" | "failed" | "full" => Color::Red,
        _ => Color::Yellow,
    })
}

fn build_operation_table(operations: &BTreeMap<String, OperationReport>) -> Table {
    let mut table = create_table(&["OPERATION", "ANSWERED/S", "FAILED/S", "P50", "P99"]);
    for (name, OperationReport { answer_rate, failure_rate, p50, p99 }) in operations {
        let rates = [answer_rate, failure_rate].map(|rate| format!("{rate:.1}"));
        let latencies = [p50, p99].map(|seconds| seconds.map_or("-".into(), format_seconds));
        table.add_row([name.clone()].into_iter().chain(rates).chain(latencies));
    }
    table
}

/// Adds `rows`, or unless `lists_all` is set, the first of them and the number of the others.
fn add_first_rows<const N: usize>(
    table: &mut Table,
    mut rows: impl ExactSizeIterator<Item = [String; N]>,
    lists_all: bool,
) {
    let listed_count = if lists_all { rows.len() } else { MAX_LISTED_ROW_COUNT };
    table.add_rows(rows.by_ref().take(listed_count));
    if let omitted_count @ 1.. = rows.len() {
        table.add_row([format!("and {omitted_count} more")]);
    }
}

fn build_failure_table(failures: &[FailureReport], lists_all: bool) -> Table {
    let mut table = create_table(&["FAILED", "PER SECOND", "REASON", "ACCESS KEY OR BUCKET"]);
    let rows = failures.iter().map(|FailureReport { failure, rate }| {
        let subject = failure.access_key.clone().or(failure.bucket.clone()).unwrap_or_default();
        [failure.operation.clone(), format!("{rate:.1}"), failure.reason.clone(), subject]
    });
    add_first_rows(&mut table, rows, lists_all);
    table
}

/// Lists only the largest buckets, unless `lists_all` is set.
fn build_bucket_table(buckets: &[BucketReport], lists_all: bool) -> Table {
    let mut table =
        create_table(&["BUCKET", "OBJECTS", "SIZE", "NONCURRENT", "NONCURRENT SIZE", "QUOTA"]);
    let rows = buckets.iter().map(|BucketReport { name, usage, quota }| {
        let limits = [
            quota.max_byte_count.map(|limit| ByteSize(limit).to_string()),
            quota.max_version_count.map(|limit| format!("{limit} versions")),
        ];
        [
            name.clone(),
            usage.object_count.to_string(),
            ByteSize(usage.byte_count).to_string(),
            usage.noncurrent_count.to_string(),
            ByteSize(usage.noncurrent_byte_count).to_string(),
            Vec::from_iter(limits.into_iter().flatten()).join(", "),
        ]
    });
    add_first_rows(&mut table, rows, lists_all);
    table
}

fn build_node_table(nodes: &[NodeReport]) -> Table {
    let mut table = create_table(&["NODE", "ID", "ROLE", "STATE", "ADDRESS", "DOMAIN", "HOLDS"]);
    for node @ NodeReport { descriptor, .. } in nodes {
        table.add_row([
            Cell::new(&descriptor.name),
            Cell::new(node.node_id),
            Cell::new(descriptor.role.as_str()),
            create_state_cell(node.state),
            Cell::new(&descriptor.address),
            Cell::new(descriptor.get_failure_domain()),
            Cell::new(match descriptor.role {
                Role::Gateway => String::new(),
                Role::Storage => format_space(node.disks.iter().filter_map(|disk| disk.space)),
                Role::Index => {
                    let NodeReport { replica_count, leader_count, index_space, .. } = node;
                    let space = index_space.map(|space| format!(", {}", format_space([space])));
                    format!(
                        "{replica_count} replicas, {leader_count} leading{}",
                        space.unwrap_or_default()
                    )
                }
            }),
        ]);
    }
    table
}

/// Starts with the most urgent disk. Omits those that are in order, unless `lists_all` is set.
fn build_disk_table(report: &ClusterReport, lists_all: bool) -> Table {
    let mut table =
        create_table(&["DISK", "NODE", "STATE", "SPACE", "WRITE", "SYNC", "DIRECTORY", "DEVICE"]);
    let mut disks = Vec::from_iter(report.list_disks());
    disks.retain(|(_, disk)| lists_all || disk.condition != DiskCondition::Active);
    disks.sort_by_key(|(_, disk)| disk.condition);
    for (node, disk) in disks {
        let location = disk.location.as_ref();
        let details = [
            disk.write_latency.map(|latency| latency.to_string()),
            disk.sync_latency.map(|latency| latency.to_string()),
            location.map(|location| location.directory.clone()),
            location.and_then(|location| location.device.clone()),
        ];
        let cells = [
            Cell::new(disk.format_id()),
            Cell::new(&node.descriptor.name),
            create_state_cell(&format!("{:?}", disk.condition).to_lowercase()),
            Cell::new(format_space(disk.space)),
        ];
        let details = details.map(|text| Cell::new(text.as_deref().unwrap_or(UNKNOWN)));
        table.add_row(cells.into_iter().chain(details));
    }
    table
}

/// Unless `lists_all` is set, the groups that differ only in name and lag share a row.
fn build_group_table(groups: &[GroupReport], lists_all: bool) -> Table {
    let mut rows = BTreeMap::<_, Vec<&GroupReport>>::new();
    for (index, group) in groups.iter().enumerate() {
        if lists_all || group.leader.is_none() || !group.learners.is_empty() {
            let GroupReport { leader, voters, learners, waiting_for, .. } = group;
            let mut reasons = Vec::from_iter(waiting_for);
            reasons.sort();
            let key = (lists_all.then_some(index), leader, voters, learners, reasons);
            rows.entry(key).or_default().push(group);
        }
    }
    let mut table = create_table(&["SHARD", "LEADER", "VOTERS", "LEARNERS", "LAG", "WAITING"]);
    for similar_groups in rows.values() {
        let group = similar_groups[0];
        table.add_row([
            Cell::new(match similar_groups.len() - 1 {
                0 => group.name.clone(),
                other_count => format!("{} and {other_count} more", group.name),
            }),
            group.leader.as_ref().map_or(Cell::new("none").fg(Color::Red), Cell::new),
            Cell::new(group.voters.join(" ")),
            Cell::new(group.learners.join(" ")),
            Cell::new(similar_groups.iter().map(|group| group.lag_entries).max().unwrap_or(0)),
            Cell::new(group.waiting_for.join("; ")),
        ]);
    }
    table
}
