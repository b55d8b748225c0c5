use std::collections::{BTreeMap, BTreeSet};

use groupstore_consensus::RaftGroupId;
use groupstore_types::NodeId;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::TestState;
use crate::placement::{Planner, RaftGroupMembers, Step, set_index_nodes};
use crate::{ClusterMap, NodeDescriptor, Role};

fn describe_node(id: u64, rack: Option<u64>) -> (NodeId, NodeDescriptor) {
    let descriptor = NodeDescriptor::new(Role::Index, &format!("n{id}"), &format!("n{id}:1"));
    (NodeId(id), NodeDescriptor { rack: rack.map(|rack| format!("r{rack}")), ..descriptor })
}

fn create_map(
    replica_count: u8,
    nodes: impl Iterator<Item = (NodeId, NodeDescriptor)>,
) -> ClusterMap {
    let mut map = TestState::new(0).map;
    map.settings.index_replica_count = replica_count;
    set_index_nodes(&mut map, nodes.collect());
    map
}

fn add_node(map: &mut ClusterMap, id: u64, rack: Option<u64>) {
    map.nodes.insert(NodeId(id), describe_node(id, rack).1.into());
}

/// Runs half of the planned steps per pass until none remains. Returns the number of moves.
fn run_until_stable(map: &mut ClusterMap, random: &mut StdRng) -> usize {
    let members = map
        .groups
        .iter()
        .map(|voters| RaftGroupMembers { voters: voters.clone(), ..Default::default() });
    let mut groups: BTreeMap<_, _> = (0..).map(RaftGroupId).zip(members).collect();
    let mut move_count = 0;
    for _ in 0..1000 {
        let steps = Planner::new(map, map.nodes.keys().copied().collect(), BTreeSet::new())
            .plan_steps(&groups);
        if steps.is_empty() {
            map.groups = groups.into_values().map(|group| group.voters).collect();
            return move_count;
        }
        for (group_id, step) in steps.into_iter().filter(|_| random.random()) {
            let RaftGroupMembers { voters, learners } = groups.get_mut(&group_id).unwrap();
            match step {
                Step::AddLearner(node_id) => {
                    assert!(!voters.contains(&node_id) && learners.is_empty());
                    learners.push(node_id);
                    move_count += 1;
                }
                Step::Promote(_) => voters.append(learners),
                Step::Remove(node_id) => {
                    voters.retain(|id| *id != node_id);
                    assert!(voters.len() >= map.settings.index_replica_count.into());
                }
            }
        }
    }
    panic!("the planner does not converge");
}

fn count_fewest_domains(map: &ClusterMap) -> usize {
    let count_domains = |voters: &Vec<_>| {
        BTreeSet::from_iter(voters.iter().map(|id| map.nodes[id].get_failure_domain())).len()
    };
    map.groups.iter().map(count_domains).min().unwrap()
}

#[test]
fn doubling_balances_the_replicas_with_few_extra_moves() {
    for seed in 0..20 {
        let mut map = create_map(3, (1..=3).map(|id| describe_node(id, None)));
        (4..=6).for_each(|id| add_node(&mut map, id, None));
        let move_count = run_until_stable(&mut map, &mut StdRng::seed_from_u64(seed));
        assert!((48..=50).contains(&move_count), "seed={seed} move_count={move_count}");
        assert!(map.nodes.keys().all(|id| (16..=17).contains(&map.count_replicas(*id))));
    }
}

#[test]
fn groups_span_as_many_racks_as_possible_through_additions_and_drains() {
    for seed in 0..100 {
        let random = &mut StdRng::seed_from_u64(seed);
        let replica_count = if random.random() { 3 } else { 5 };
        let mut map = create_map(
            replica_count,
            (1..=7).map(|id| describe_node(id, Some(random.random_range(0..5)))),
        );
        for id in 1..=4 {
            let nodes = map.nodes.values().filter(|node| !node.is_draining);
            let rack_count = BTreeSet::from_iter(nodes.map(|node| &node.rack)).len();
            assert_eq!(
                count_fewest_domains(&map),
                rack_count.min(replica_count.into()),
                "seed={seed}"
            );
            add_node(&mut map, 7 + id, Some(random.random_range(0..6)));
            map.nodes.get_mut(&NodeId(id)).unwrap().is_draining = true;
            run_until_stable(&mut map, random);
            assert_eq!(map.count_replicas(NodeId(id)), 0, "seed={seed}");
        }
    }
}

#[test]
fn briefly_down_node_keeps_its_replicas_and_a_short_group_grows() {
    let mut map = create_map(3, (1..=11).map(|id| describe_node(id, None)));
    let random = &mut StdRng::seed_from_u64(0);
    map.nodes.get_mut(&NodeId(11)).unwrap().is_up = false;
    assert_eq!(run_until_stable(&mut map, random), 0);
    map.groups[0].truncate(1);
    assert_eq!(run_until_stable(&mut map, random), 2);
    assert_eq!(count_fewest_domains(&map), 3);
}

#[test]
fn unreachable_voter_is_removed_before_the_promotion_only_if_it_cannot_return() {
    let mut map = create_map(3, (1..=3).map(|id| describe_node(id, None)));
    map.nodes.get_mut(&NodeId(3)).unwrap().is_up = false;
    add_node(&mut map, 4, None);
    let plan_step = |map: &ClusterMap, voters: &[u64], dead_ids: &[u64]| {
        let members = RaftGroupMembers {
            voters: voters.iter().copied().map(NodeId).collect(),
            learners: vec![NodeId(4)],
        };
        let dead_nodes = dead_ids.iter().copied().map(NodeId).collect();
        let planner = Planner::new(map, [1, 2, 4].map(NodeId).into(), dead_nodes);
        planner.plan_steps(&[(RaftGroupId(0), members)].into()).into_values().next()
    };
    assert_eq!(plan_step(&map, &[1, 2, 3], &[]), None);
    assert_eq!(plan_step(&map, &[1, 2, 3], &[3]), Some(Step::Promote(NodeId(4))));
    let mut undecided = map.clone();
    undecided.nodes.get_mut(&NodeId(3)).unwrap().is_up = true;
    undecided.nodes.get_mut(&NodeId(1)).unwrap().is_draining = true;
    assert_eq!(plan_step(&undecided, &[1, 2, 3], &[]), None);
    // Node 4 now supersedes node 3.
    map.nodes.insert(NodeId(4), describe_node(3, None).1.into());
    assert_eq!(plan_step(&map, &[1, 2, 3], &[3]), Some(Step::Remove(NodeId(3))));
    assert_eq!(plan_step(&map, &[1, 2], &[3]), Some(Step::Promote(NodeId(4))));
    add_node(&mut map, 5, None);
    map.nodes.get_mut(&NodeId(5)).unwrap().is_up = false;
    assert_eq!(plan_step(&map, &[1, 2, 3, 5], &[3, 5]), Some(Step::Remove(NodeId(3))));
}

#[test]
fn replaced_node_and_its_successor_at_one_address_are_one_witness() {
    let mut map = create_map(3, (1..=3).map(|id| describe_node(id, None)));
    map.nodes.insert(NodeId(4), describe_node(3, None).1.into());
    map.groups[0] = vec![NodeId(1), NodeId(2), NodeId(4)];
    assert!(map.groups[1].contains(&NodeId(3)));
    assert_eq!(Vec::from_iter(map.list_witnesses()), ["n1:1", "n2:1", "n3:1"]);
}

#[test]
fn superseded_voter_that_still_answers_its_leader_is_removed_after_the_promotion() {
    let mut map = create_map(3, (1..=3).map(|id| describe_node(id, None)));
    map.nodes.get_mut(&NodeId(3)).unwrap().is_up = false;
    map.nodes.insert(NodeId(4), describe_node(3, None).1.into());
    let members =
        RaftGroupMembers { voters: [1, 2, 3].map(NodeId).into(), learners: vec![NodeId(4)] };
    let steps = Planner::new(&map, [1, 2, 4].map(NodeId).into(), [NodeId(3)].into())
        .with_responsive_nodes([2, 3, 4].map(NodeId).into())
        .plan_steps(&[(RaftGroupId(0), members)].into());
    assert_eq!(steps[&RaftGroupId(0)], Step::Promote(NodeId(4)));
}
