//! Formats a cluster report for a terminal.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use comfy_table::{Cell, Color, Table};
use groupstore_controller::{DiskSpace, DiskState, Role};

use super::disks::DiskHealth;
use super::feeds::build_feed_table;
use super::groups::GroupReport;
use super::report::{ClusterReport, NodeReport};
use super::sample::{Activity, Distribution};
use super::usage::BucketReport;
use super::{create_table, format_seconds};

const MAX_LISTED_BUCKET_COUNT: usize = 10;

/// Lists only the disks and groups that need attention, unless `lists_all` is set.
pub fn format_report(report: &ClusterReport, lists_all: bool) -> String {
    let ClusterReport { health, groups, nodes, space, maintenance, .. } = report;
    let mut lines = vec![format!("Health:    {health:?}")];
    lines.extend(report.problems.iter().map(|problem| format!("           - {problem}")));
    lines.extend([
        format!(
            "Survives:  {} more of the storage failure domains, {} more of the index nodes",
            report.tolerated_storage_failures, report.tolerated_index_failures
        ),
        format!("Capacity:  {}", format_space([*space])),
        format!(
            "Index:     {} of {} Raft groups have a quorum; the largest lag is {} entries",
            groups.iter().filter(|group| group.leader.is_some()).count(),
            groups.len(),
            groups.iter().map(|group| group.lag_entries).max().unwrap_or(0)
        ),
    ]);
    let bound = if maintenance.unreachable_shard_count > 0 || report.map_version.is_none() {
        "at least "
    } else {
        ""
    };
    lines.push(format!(
        "Objects:   {bound}{} chunks below full redundancy",
        maintenance.degraded_chunk_count
    ));
    lines.extend(report.describe_repair().map(|repair| format!("Repair:    {repair}")));
    let tables = [
        build_operation_table(&report.activity.total),
        build_bucket_table(report.buckets.as_deref().unwrap_or_default(), lists_all),
        build_feed_table(&report.feeds),
        build_node_table(nodes),
        build_disk_table(nodes, lists_all),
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

fn format_space(spaces: impl IntoIterator<Item = DiskSpace>) -> String {
    let total: DiskSpace = spaces.into_iter().sum();
    format!("{} free of {}", ByteSize(total.free_bytes), ByteSize(total.capacity_bytes))
}

fn create_state_cell(state: &str) -> Cell {
    Cell::new(state).fg(match state {
        "up" | "active" => Color::Green,
        "down" | "unreachable" | "lost" | "failed" => Color::Red,
        _ => Color::Yellow,
    })
}

fn build_operation_table(total: &Activity) -> Table {
    let mut table = create_table(&["OPERATION", "PER SECOND", "P50", "P99"]);
    for (name, Distribution { rate, p50, p99, .. }) in &total.operations {
        table.add_row([
            name.clone(),
            format!("{rate:.1}"),
            format_seconds(*p50),
            format_seconds(*p99),
        ]);
    }
    table
}

/// Lists only the largest buckets, unless `lists_all` is set.
fn build_bucket_table(buckets: &[BucketReport], lists_all: bool) -> Table {
    let mut table =
        create_table(&["BUCKET", "OBJECTS", "SIZE", "NONCURRENT", "NONCURRENT SIZE", "QUOTA"]);
    let listed_count = if lists_all { buckets.len() } else { MAX_LISTED_BUCKET_COUNT };
    for BucketReport { name, usage, quota } in buckets.iter().take(listed_count) {
        let limits = [
            quota.max_byte_count.map(|limit| ByteSize(limit).to_string()),
            quota.max_version_count.map(|limit| format!("{limit} versions")),
        ];
        table.add_row([
            name.clone(),
            usage.object_count.to_string(),
            ByteSize(usage.byte_count).to_string(),
            usage.noncurrent_count.to_string(),
            ByteSize(usage.noncurrent_byte_count).to_string(),
            Vec::from_iter(limits.into_iter().flatten()).join(", "),
        ]);
    }
    if let omitted_count @ 1.. = buckets.len().saturating_sub(listed_count) {
        table.add_row([format!("and {omitted_count} more")]);
    }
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
                Role::Storage => format_space(node.disks.iter().map(|disk| disk.space)),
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

fn create_health_cells(health: Option<&DiskHealth>) -> [Cell; 3] {
    let sync = health.and_then(|health| health.sync_seconds).map(format_seconds);
    let directory = health.map(|health| health.directory.clone());
    let device = health.and_then(|health| health.device.clone());
    [sync, directory, device].map(|text| Cell::new(text.unwrap_or("unknown".into())))
}

fn build_disk_table(nodes: &[NodeReport], lists_all: bool) -> Table {
    let mut table =
        create_table(&["DISK", "NODE", "STATE", "SPACE", "SYNC", "DIRECTORY", "DEVICE"]);
    for node in nodes {
        let lists_node = lists_all || node.is_slow;
        let name = Cell::new(&node.descriptor.name);
        if let Some(health) = node.index_disk.as_ref().filter(|_| lists_node) {
            let space = Cell::new(format_space(node.index_space));
            let cells = [Cell::new("index"), name.clone(), create_state_cell("active"), space];
            table.add_row(cells.into_iter().chain(create_health_cells(Some(health))));
        }
        for disk in &node.disks {
            let state = match disk.state {
                DiskState::Active if disk.has_failed => "failed".into(),
                DiskState::Active if !lists_node => continue,
                state => format!("{state:?}").to_lowercase(),
            };
            let space = Cell::new(format_space([disk.space]));
            let cells = [Cell::new(disk.disk_id), name.clone(), create_state_cell(&state), space];
            table.add_row(cells.into_iter().chain(create_health_cells(disk.health.as_ref())));
        }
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
