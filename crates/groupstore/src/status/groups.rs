//! Describes each Raft group from what its replicas report. Performs no I/O.

use std::collections::BTreeMap;

use groupstore_consensus::RaftGroupId;
use groupstore_consensus::protocol::{FollowerStatus, NodeStatus, ReplicaStatus, WaitReason};
use groupstore_controller::find_leaders;
use groupstore_types::NodeId;
use serde::Serialize;

/// A follower that lacks more committed entries than this cannot replace a failed voter at once. A
/// busy shard commits about 170 entries per second.
const MAX_WORKING_LAG_ENTRIES: u64 = 500;

#[derive(Serialize)]
pub struct GroupReport {
    /// `controller`, or a shard's number.
    pub name: String,
    /// `None` while the group cannot commit.
    pub leader: Option<String>,
    pub voters: Vec<String>,
    #[serde(skip)]
    pub voter_ids: Vec<NodeId>,
    pub learners: Vec<String>,
    /// The most committed entries that a follower has not acknowledged.
    pub lag_entries: u64,
    pub tolerated_failures: usize,
    pub waiting_for: Vec<String>,
}

fn is_current(follower: &FollowerStatus) -> bool {
    follower.is_responsive
        && !follower.is_receiving_snapshot
        && follower.lag_entries <= MAX_WORKING_LAG_ENTRIES
}

/// `recorded_voters` are the map's, for groups of which no replica has answered.
pub fn describe_groups(
    statuses: &[NodeStatus],
    recorded_voters: &[Vec<NodeId>],
    names: &BTreeMap<NodeId, String>,
) -> BTreeMap<RaftGroupId, GroupReport> {
    let get_name = |id: &NodeId| names.get(id).cloned().unwrap_or_else(|| format!("node {id}"));
    let list_names = |ids: &[NodeId]| {
        let mut names: Vec<_> = ids.iter().map(get_name).collect();
        names.sort();
        names
    };
    let mut groups: BTreeMap<_, Vec<(NodeId, &ReplicaStatus)>> =
        (0..recorded_voters.len() as u16).map(|id| (RaftGroupId(id), Vec::new())).collect();
    for node in statuses {
        for replica in &node.replicas {
            groups.entry(replica.group_id).or_default().push((node.node_id, replica));
        }
    }
    let leaders = find_leaders(statuses);
    let describe_group = |(group_id, replicas): (&RaftGroupId, &Vec<(NodeId, &ReplicaStatus)>)| {
        let leader = leaders.get(group_id).copied();
        let newest = leader.or(replicas
            .iter()
            .map(|(_, replica)| *replica)
            .max_by_key(|replica| replica.membership_index));
        let voters = newest
            .map_or_else(|| &recorded_voters[usize::from(group_id.0)], |replica| &replica.voters);
        let learners = newest.map_or(&[][..], |replica| &replica.learners);
        let followers = leader.map_or(&[][..], |leader| &leader.followers);
        let is_working = |(node_id, replica): &&(NodeId, &ReplicaStatus)| {
            voters.contains(node_id)
                && replica.waiting_for.is_none()
                && followers
                    .iter()
                    .all(|follower| follower.node_id != *node_id || is_current(follower))
        };
        let spare_count =
            replicas.iter().filter(is_working).count().checked_sub(voters.len() / 2 + 1);
        let describe_wait = |member: &NodeId| {
            let Some((_, replica)) = replicas.iter().find(|(node_id, _)| node_id == member) else {
                return Some(format!("{} does not answer", get_name(member)));
            };
            let reason = match replica.waiting_for.as_ref()? {
                WaitReason::PeerAnswers { node_ids } => {
                    format!("{}, to rule out an old disk", list_names(node_ids).join(" and "))
                }
                WaitReason::CatchUp { .. } => "the leader's log".into(),
                reason => reason.to_string(),
            };
            Some(format!("{} waits for {reason}", get_name(member)))
        };
        GroupReport {
            name: group_id.0.checked_sub(1).map_or("controller".into(), |shard| shard.to_string()),
            leader: spare_count
                .and(leader)
                .and_then(|leader| leader.leader_id.as_ref().map(get_name)),
            voters: list_names(voters),
            voter_ids: voters.clone(),
            learners: list_names(learners),
            lag_entries: followers.iter().map(|follower| follower.lag_entries).max().unwrap_or(0),
            tolerated_failures: spare_count.unwrap_or(0),
            waiting_for: voters.iter().chain(learners).filter_map(describe_wait).collect(),
        }
    };
    groups.iter().map(|group| (*group.0, describe_group(group))).collect()
}
