//! Describes a replica for operators and the controller.

use groupstore_types::NodeId;
use raft::ProgressState;

use super::Replica;
use crate::protocol::{FollowerStatus, ReplicaStatus, WaitReason};

impl Replica {
    pub fn get_status(&self) -> ReplicaStatus {
        let raft = &self.node.raft;
        let membership = &self.durable_membership;
        ReplicaStatus {
            group_id: self.group_id,
            leader_id: self.get_leader_id(),
            voters: membership.voters.clone(),
            learners: membership.learners.clone(),
            membership_index: membership.index,
            term: raft.term,
            first_index: raft.raft_log.first_index(),
            last_index: raft.raft_log.last_index(),
            last_term: raft.raft_log.last_term(),
            commit_index: raft.raft_log.committed,
            applied_index: self.log().applied.index,
            delay_ms: self.health.peak_delay_ms() as u32,
            followers: membership
                .list_members()
                .filter_map(|id| self.describe_follower(id))
                .collect(),
            waiting_for: self.find_wait_reason(),
        }
    }

    pub fn find_entry_term(&self, index: u64) -> Option<u64> {
        // Raft returns 0 for an index outside the log.
        self.node.raft.raft_log.term(index).ok().filter(|term| *term > 0)
    }

    fn describe_follower(&self, node_id: NodeId) -> Option<FollowerStatus> {
        let raft = &self.node.raft;
        let is_follower = self.leader_term.is_some() && node_id.0 != raft.id;
        let progress = raft.prs().get(node_id.0).filter(|_| is_follower)?;
        Some(FollowerStatus {
            node_id,
            match_index: progress.matched,
            lag_entries: raft.raft_log.committed.saturating_sub(progress.matched),
            is_responsive: self.health.get_report(node_id).is_some(),
            is_receiving_snapshot: progress.state == ProgressState::Snapshot,
        })
    }

    pub fn find_wait_reason(&self) -> Option<WaitReason> {
        let Some(rejoin) = &self.rejoin else {
            return self.get_leader_id().is_none().then_some(WaitReason::Leader);
        };
        Some(match rejoin.floor() {
            _ if self.log().is_empty() => WaitReason::Snapshot,
            Some(floor) if self.get_leader_id().is_some() => {
                WaitReason::CatchUp { index: floor.last_entry.index }
            }
            // Without a leader, only the peers' answers can set or lower the floor.
            _ => WaitReason::PeerAnswers { node_ids: Vec::from_iter(rejoin.list_missing_peers()) },
        })
    }
}
