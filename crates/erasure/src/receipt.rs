//! The JSON document that describes an erasure, and that is its receipt once it is finished.

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use groupstore_controller::erasures::{Erasure, PassOutcome, PrefixResult, RemovalResult};
use serde::Serialize;

const OTHER_COPIES: [&str; 4] = [
    "index backups that were taken earlier, which hold names and metadata",
    "access logs, and events that were already delivered, which hold names",
    "disks that were removed from the cluster",
    "blocks that the file systems have freed but not overwritten",
];

#[derive(Serialize)]
pub struct Receipt {
    id: String,
    bucket: String,
    state: &'static str,
    prefix_count: u64,
    started: String,
    deadline: String,
    finished: Option<String>,
    #[serde(flatten)]
    removal: Option<RemovalReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    not_reached: Option<Remains>,
}

#[derive(Serialize)]
struct RemovalReport {
    #[serde(flatten)]
    total: Counts,
    targets_with_a_gap: BTreeSet<String>,
    prefixes: Vec<Counts>,
}

#[derive(Serialize)]
struct Counts {
    outcome: &'static str,
    first_removal: Option<String>,
    version_count: u64,
    delete_marker_count: u64,
    upload_count: u64,
    byte_count: u64,
}

#[derive(Serialize)]
struct Remains {
    nodes: BTreeSet<String>,
    sites: Vec<String>,
    other: [&'static str; 4],
}

fn format_time(unix_ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

impl From<PrefixResult> for Counts {
    fn from(PrefixResult { removed, has_own_removals }: PrefixResult) -> Self {
        Self {
            outcome: match removed.count_items() {
                0 => "no_match",
                _ if has_own_removals => "removed",
                _ => "removed_earlier",
            },
            first_removal: removed.first_removal_unix_ms.map(format_time),
            version_count: removed.version_count,
            delete_marker_count: removed.marker_count,
            upload_count: removed.upload_count,
            byte_count: removed.byte_count,
        }
    }
}

impl From<RemovalResult> for RemovalReport {
    fn from(RemovalResult { prefixes, late_target_names, .. }: RemovalResult) -> Self {
        let mut total = PrefixResult::default();
        for prefix in &prefixes {
            total.removed += prefix.removed;
            total.has_own_removals |= prefix.has_own_removals;
        }
        let prefixes = prefixes.into_iter().map(Counts::from).collect();
        Self { total: total.into(), targets_with_a_gap: late_target_names, prefixes }
    }
}

impl From<Erasure> for Receipt {
    fn from(erasure: Erasure) -> Self {
        let Erasure { removal, completion, .. } = erasure;
        let finished = completion.as_ref().map(|completion| format_time(completion.unix_time_ms));
        let mut not_reached = None;
        let state = match (&removal, completion.map(|completion| completion.outcome)) {
            (None, _) => "removing",
            (Some(_), None) => "removed",
            (Some(_), Some(PassOutcome::RolledBack)) => "rolled_back",
            (Some(removal), Some(PassOutcome::Erased { unreachable_node_names: nodes })) => {
                let sites = removal.site_names.clone();
                not_reached = Some(Remains { nodes, sites, other: OTHER_COPIES });
                "erased"
            }
        };
        Self {
            id: erasure.key.id.to_string(),
            bucket: erasure.bucket_name,
            state,
            prefix_count: erasure.prefix_count,
            started: format_time(erasure.requested_unix_ms),
            deadline: format_time(erasure.deadline_unix_ms),
            finished,
            removal: removal.map(RemovalReport::from),
            not_reached,
        }
    }
}
