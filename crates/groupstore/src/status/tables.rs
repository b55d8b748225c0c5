//! Formats a cluster report for a terminal.

use bytesize::ByteSize;
use comfy_table::{Cell, Color, Table, presets};
use groupstore_controller::{DiskSpace, DiskState, Role};

use super::groups::GroupReport;
use super::report::{ClusterReport, NodeReport};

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
    lines.extend(maintenance.repair.map(|repair| {
        format!("Repair:    {} chunks moved, {} to go", repair.done_count, repair.remaining_count)
    }));
    let tables = [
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

fn create_table(columns: &[&str]) -> Table {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(columns);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table
}

fn format_space(spaces: impl IntoIterator<Item = DiskSpace>) -> String {
    let total: DiskSpace = spaces.into_iter().sum();
    format!("{} free of {}", ByteSize(total.free_bytes), ByteSize(total.capacity_bytes))
}

fn create_state_cell(state: &str) -> Cell {
    Cell::new(state).fg(match state {
        "up" | "active" => Color::Green,
        "down" | "lost" | "failed" => Color::Red,
        _ => Color::Yellow,
    })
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

fn build_disk_table(nodes: &[NodeReport], lists_all: bool) -> Table {
    let mut table = create_table(&["DISK", "NODE", "STATE", "SPACE"]);
    for node in nodes {
        for disk in node
            .disks
            .iter()
            .filter(|disk| lists_all || disk.has_failed || disk.state != DiskState::Active)
        {
            let state = match disk.state {
                DiskState::Active if disk.has_failed => "failed".into(),
                state => format!("{state:?}").to_lowercase(),
            };
            table.add_row([
                Cell::new(disk.disk_id),
                Cell::new(&node.descriptor.name),
                create_state_cell(&state),
                Cell::new(format_space([disk.space])),
            ]);
        }
    }
    table
}

fn build_group_table(groups: &[GroupReport], lists_all: bool) -> Table {
    let mut table = create_table(&["SHARD", "LEADER", "VOTERS", "LEARNERS", "LAG", "WAITING"]);
    for group in groups
        .iter()
        .filter(|group| lists_all || group.leader.is_none() || !group.learners.is_empty())
    {
        table.add_row([
            Cell::new(&group.name),
            group.leader.as_ref().map_or(Cell::new("none").fg(Color::Red), Cell::new),
            Cell::new(group.voters.join(" ")),
            Cell::new(group.learners.join(" ")),
            Cell::new(group.lag_entries),
            Cell::new(group.waiting_for.join("; ")),
        ]);
    }
    table
}
