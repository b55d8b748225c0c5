//! Lets a leader archive the changes that only another replica has in memory. A replica that was
//! created from a Raft snapshot, or has restarted, can lead before the earlier changes are archived.
//!
//! Invariant: a node returns only changes of the log that the caller leads. A recovery can discard
//! committed entries, so a replica that has applied no entry since the latest one returns nothing.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use groupstore_consensus::recovery::TERM_MARGIN;
use groupstore_consensus::{ChangeLog, ConsensusNode, RaftGroupId, WriteSet};
use groupstore_controller::{ClusterMap, Role};
use groupstore_rpc::{Client, Lane, Method, Request, Router};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Identifies a leader's log.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LeaderTerm {
    pub group_id: RaftGroupId,
    pub term: u64,
}

impl LeaderTerm {
    /// Returns whether `change_log` has changes of this log, and restarts their expiry period if so.
    fn retain_changes(self, change_log: &ChangeLog) -> bool {
        let (applied_term, _) = change_log.get_latest_term(self.group_id);
        let is_same_log = applied_term > 0 && applied_term.abs_diff(self.term) < TERM_MARGIN / 2;
        if is_same_log {
            change_log.retain_changes(self.group_id);
        }
        is_same_log
    }
}

#[derive(Serialize, Deserialize)]
struct GetRetainedRange(LeaderTerm);

#[derive(Serialize, Deserialize)]
struct RetainedRange {
    /// The changes follow this index.
    start_index: u64,
    last_index: u64,
}

impl Method for GetRetainedRange {
    const ID: u16 = 0x060c;
    const LANE: Lane = Lane::Control;
    type Response = Option<RetainedRange>;
}

/// Has the parameters and the result of [`ChangeLog::merge_changes`].
#[derive(Serialize, Deserialize)]
struct ReadChanges {
    leader: LeaderTerm,
    indexes: RangeInclusive<u64>,
    max_bytes: u32,
}

impl Method for ReadChanges {
    const ID: u16 = 0x060d;
    const LANE: Lane = Lane::Background;
    type Response = Option<WriteSet>;
}

pub fn add_change_handlers(router: &mut Router, consensus: &Arc<ConsensusNode>) {
    router.add_async_handler(consensus, |node, request: Request<GetRetainedRange>| async move {
        let (GetRetainedRange(leader), change_log) = (request.message, node.change_log());
        leader.retain_changes(change_log).then(|| RetainedRange {
            start_index: change_log.get_start_index(leader.group_id),
            last_index: change_log.get_last_index(leader.group_id),
        })
    });
    router.add_async_handler(consensus, |node, request: Request<ReadChanges>| async move {
        let ReadChanges { leader, indexes, max_bytes } = request.message;
        let change_log = Some(node.change_log()).filter(|log| leader.retain_changes(log))?;
        change_log.merge_changes(leader.group_id, indexes, max_bytes as usize)
    });
}

/// Includes the nodes that are no longer members of the group, since they keep its changes.
fn list_addresses(map: &ClusterMap) -> impl Iterator<Item = &String> {
    map.list_nodes(Role::Index).filter(|(_, node)| node.is_up).map(|(_, node)| &node.address)
}

/// Returns the lowest index from which the nodes that answer have all changes up to `start_index`.
pub async fn fetch_start_index(
    client: &Client,
    map: &ClusterMap,
    leader: LeaderTerm,
    start_index: u64,
) -> u64 {
    let (request, deadline) = (GetRetainedRange(leader), Instant::now() + CALL_TIMEOUT);
    let calls = list_addresses(map).map(|address| client.call(address, &request, deadline));
    let responses = futures::future::join_all(Vec::from_iter(calls)).await;
    let mut ranges = Vec::from_iter(responses.into_iter().flatten().flatten());
    ranges.sort_by_key(|range| range.last_index);
    ranges.iter().rev().fold(start_index, |index, range| {
        if range.last_index >= index { index.min(range.start_index) } else { index }
    })
}

/// Returns `None` unless a node that answers has the first of `indexes`.
pub async fn fetch_changes(
    client: &Client,
    map: &ClusterMap,
    leader: LeaderTerm,
    indexes: RangeInclusive<u64>,
    max_bytes: usize,
) -> Option<WriteSet> {
    let request = ReadChanges { leader, indexes, max_bytes: max_bytes as u32 };
    let deadline = Instant::now() + CALL_TIMEOUT;
    let mut calls = FuturesUnordered::new();
    for address in list_addresses(map) {
        calls.push(client.call(address, &request, deadline));
    }
    while let Some(response) = calls.next().await {
        if let Ok(Some(changes)) = response {
            return Some(changes);
        }
    }
    None
}
