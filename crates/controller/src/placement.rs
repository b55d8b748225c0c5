//! Chooses the index nodes for each Raft group. Performs no I/O.
//!
//! The planner keeps no record of a move. It derives each group's next step from the members that
//! Raft reports, so a new controller leader continues where the previous one stopped.

use std::collections::{BTreeMap, BTreeSet};

use groupstore_consensus::RaftGroupId;
use groupstore_consensus::protocol::Peer;
use groupstore_types::NodeId;

use crate::{ClusterMap, NodeDescriptor, NodeEntry, Role};

/// Bounds the snapshots that one node receives at a time.
const MAX_LEARNERS_PER_NODE: usize = 2;

#[derive(Debug, Clone, Default)]
pub struct RaftGroupMembers {
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    AddLearner(NodeId),
    Promote(NodeId),
    Remove(NodeId),
}

/// How many other replicas of a group share a node's host, and how many its failure domain.
type ConflictCounts = [usize; 2];

pub struct Planner<'a> {
    map: &'a ClusterMap,
    /// In order of preference.
    reachable: Vec<NodeId>,
    /// Nodes that have been down for too long.
    dead_nodes: BTreeSet<NodeId>,
    /// Nodes that have too little free space to take a snapshot.
    full_nodes: BTreeSet<NodeId>,
    /// Nodes that answer some group's leader, although the map may show them as down.
    responsive_nodes: BTreeSet<NodeId>,
    /// Replicas per node, once the moves in progress have finished.
    replica_counts: BTreeMap<NodeId, isize>,
    learner_counts: BTreeMap<NodeId, usize>,
}

/// Returns the voters of the controller and of each shard, for a cluster of empty `nodes`.
fn place_groups(map: &ClusterMap, nodes: Vec<NodeId>) -> Vec<Vec<NodeId>> {
    let mut planner = Planner::new(map, nodes, BTreeSet::new());
    let mut groups = vec![Vec::new(); usize::from(map.settings.shard_count) + 1];
    for voters in &mut groups {
        while voters.len() < map.settings.index_replica_count.into()
            && let Some(node_id) = planner.choose_target(voters, voters)
        {
            planner.add_replica_count(node_id, 1);
            voters.push(node_id);
        }
        voters.sort_unstable();
    }
    groups
}

/// A placeholder, which the node replaces when it registers.
pub fn describe_peer(peer: &Peer) -> NodeDescriptor {
    NodeDescriptor::new(Role::Index, &peer.address, &peer.address)
}

/// Forgets all index nodes and gateways, and places every group on `nodes`.
pub fn set_index_nodes(map: &mut ClusterMap, nodes: Vec<(NodeId, NodeDescriptor)>) {
    let node_ids = nodes.iter().map(|(node_id, _)| *node_id).collect();
    map.nodes.retain(|_, node| node.role == Role::Storage);
    map.nodes.extend(nodes.into_iter().map(|(node_id, descriptor)| (node_id, descriptor.into())));
    map.groups = place_groups(map, node_ids);
}

impl<'a> Planner<'a> {
    pub fn new(
        map: &'a ClusterMap,
        mut reachable: Vec<NodeId>,
        dead_nodes: BTreeSet<NodeId>,
    ) -> Self {
        reachable.retain(|id| map.nodes.get(id).is_some_and(|node| node.is_up));
        let (replica_counts, learner_counts) = Default::default();
        Self {
            map,
            reachable,
            dead_nodes,
            full_nodes: BTreeSet::new(),
            responsive_nodes: BTreeSet::new(),
            replica_counts,
            learner_counts,
        }
    }

    pub fn with_full_nodes(self, full_nodes: BTreeSet<NodeId>) -> Self {
        Self { full_nodes, ..self }
    }

    pub fn with_responsive_nodes(self, responsive_nodes: BTreeSet<NodeId>) -> Self {
        Self { responsive_nodes, ..self }
    }

    /// `groups` holds the groups that have a leader. Returns at most one step for each.
    pub fn plan_steps(
        mut self,
        groups: &BTreeMap<RaftGroupId, RaftGroupMembers>,
    ) -> BTreeMap<RaftGroupId, Step> {
        let replica_count = usize::from(self.map.settings.index_replica_count);
        for (group_id, recorded) in (0..).map(RaftGroupId).zip(&self.map.groups) {
            let voters = groups.get(&group_id).map_or(recorded, |group| &group.voters);
            voters.iter().for_each(|node_id| self.add_replica_count(*node_id, 1));
        }
        let mut steps = BTreeMap::new();
        for (&group_id, group) in groups {
            steps.extend(self.continue_move(group, replica_count).map(|step| (group_id, step)));
        }
        // Groups that lack a working voter get the limited learner slots first.
        let mut idle_groups: Vec<_> = groups
            .iter()
            .filter(|(id, group)| {
                group.learners.is_empty()
                    && group.voters.len() <= replica_count
                    && !steps.contains_key(id)
            })
            .collect();
        idle_groups.sort_by_key(|(_, group)| {
            group.voters.iter().filter(|id| !self.is_leaving(**id)).count()
        });
        for (&group_id, group) in idle_groups {
            steps
                .extend(self.start_move(&group.voters, replica_count).map(|step| (group_id, step)));
        }
        steps
    }

    fn continue_move(&mut self, group: &RaftGroupMembers, replica_count: usize) -> Option<Step> {
        let learner = group.learners.first().copied();
        let mut members = group.voters.clone();
        if let Some(learner) = learner {
            if self.is_leaving(learner)
                || self.full_nodes.contains(&learner)
                || !self.map.nodes[&learner].is_up
            {
                return Some(Step::Remove(learner));
            }
            *self.learner_counts.entry(learner).or_default() += 1;
            self.add_replica_count(learner, 1);
            members.push(learner);
        }
        let cannot_return = |id| !self.map.nodes.contains_key(&id) || self.map.is_superseded(id);
        let rank_voter = |id: &NodeId| {
            let is_unreachable = !self.reachable.contains(id);
            (
                cannot_return(*id),
                self.is_leaving(*id),
                is_unreachable,
                self.rank_node(*id, &members),
            )
        };
        let surplus = group
            .voters
            .iter()
            .copied()
            .max_by_key(rank_voter)
            .filter(|_| members.len() > replica_count);
        surplus.inspect(|node_id| self.add_replica_count(*node_id, -1));
        // The order ensures that one more lost disk cannot end the quorum permanently; see
        // `journal/replica-moves.md`.
        let is_complete = members.iter().all(|node_id| self.reachable.contains(node_id));
        let is_undecided = |id: &NodeId| {
            !self.reachable.contains(id) && self.map.nodes.get(id).is_some_and(|node| node.is_up)
        };
        match (learner, surplus) {
            (_, Some(_)) if members.iter().any(is_undecided) => None,
            // A running voter could still be elected, by a replica that a rollback later makes forget it.
            (Some(_), Some(surplus))
                if cannot_return(surplus) && !self.responsive_nodes.contains(&surplus) =>
            {
                Some(Step::Remove(surplus))
            }
            (Some(_), Some(surplus)) if !is_complete && !self.is_leaving(surplus) => None,
            _ => learner.map(Step::Promote).or(surplus.map(Step::Remove)),
        }
    }

    fn start_move(&mut self, voters: &[NodeId], replica_count: usize) -> Option<Step> {
        let (source, target) = if voters.len() < replica_count {
            (None, self.choose_target(voters, voters)?)
        } else {
            // While a voter is briefly down, its group changes only to replace a leaving voter.
            let is_stable = voters.iter().all(|node_id| self.reachable.contains(node_id));
            let find_move = |&source: &NodeId| {
                let others: Vec<_> = voters.iter().copied().filter(|id| *id != source).collect();
                let target = self.choose_target(voters, &others)?;
                let source_rank = self.rank_node(source, &others);
                let (target_conflicts, target_count) = self.rank_node(target, &others);
                let is_better = is_stable && (target_conflicts, target_count + 1) < source_rank;
                let is_leaving = self.is_leaving(source);
                (is_leaving || is_better).then_some((is_leaving, source_rank, source, target))
            };
            let (_, _, source, target) = voters.iter().filter_map(find_move).max()?;
            (Some(source), target)
        };
        let learner_count = self.learner_counts.entry(target).or_default();
        if *learner_count >= MAX_LEARNERS_PER_NODE {
            return None;
        }
        *learner_count += 1;
        self.add_replica_count(target, 1);
        source.inspect(|node_id| self.add_replica_count(*node_id, -1));
        Some(Step::AddLearner(target))
    }

    fn choose_target(&self, excluded: &[NodeId], neighbors: &[NodeId]) -> Option<NodeId> {
        let candidates = self.reachable.iter().copied().filter(|id| {
            !excluded.contains(id) && !self.full_nodes.contains(id) && !self.is_leaving(*id)
        });
        candidates.min_by_key(|id| self.rank_node(*id, neighbors))
    }

    /// A lower rank is a better target for a replica of the group with `members`.
    fn rank_node(&self, node_id: NodeId, members: &[NodeId]) -> (ConflictCounts, isize) {
        let count_conflicts = |get_label: fn(&NodeEntry) -> &str| {
            let label = self.map.nodes.get(&node_id).map(get_label);
            let others = members.iter().filter(|id| **id != node_id && !self.is_leaving(**id));
            others.filter(|id| self.map.nodes.get(id).map(get_label) == label).count()
        };
        let conflicts =
            [count_conflicts(|node| &node.host), count_conflicts(|node| node.get_failure_domain())];
        (conflicts, self.replica_counts.get(&node_id).copied().unwrap_or(0))
    }

    fn is_leaving(&self, node_id: NodeId) -> bool {
        self.dead_nodes.contains(&node_id)
            || self.map.nodes.get(&node_id).is_none_or(|node| node.is_draining)
    }

    fn add_replica_count(&mut self, node_id: NodeId, change: isize) {
        *self.replica_counts.entry(node_id).or_default() += change;
    }
}
