//! Replica moves that need exact timing against the controller's passes.

use std::time::Duration;

use anyhow::{Context, ensure};
use groupstore_consensus::RaftGroupClient;
use groupstore_consensus::protocol::{MembershipChange, NodeStatus, Peer, ReplicaStatus};
use groupstore_controller::{ControllerClient, find_leaders};
use tokio::time::{Instant, timeout};

use crate::parameters::Parameters;
use crate::production::Operator;
use crate::random::Random;
use crate::world::World;

const SEED_COUNT: u64 = 16;

/// In how many groups the first index node has each state.
#[derive(Debug, Default, PartialEq, Eq)]
struct GroupCounts {
    voter_count: usize,
    learner_count: usize,
    replica_count: usize,
}

fn count_groups(statuses: &[NodeStatus]) -> GroupCounts {
    let node = &statuses[0];
    let leaders = find_leaders(statuses);
    let mut counts = GroupCounts { replica_count: node.replicas.len(), ..Default::default() };
    for leader in leaders.values() {
        counts.voter_count += usize::from(leader.voters.contains(&node.node_id));
        counts.learner_count += usize::from(leader.learners.contains(&node.node_id));
    }
    counts
}

async fn wait_for_counts(
    operator: &Operator,
    condition: fn(&GroupCounts) -> bool,
) -> anyhow::Result<GroupCounts> {
    let group_count = usize::from(operator.0.parameters.shard_count) + 1;
    loop {
        let statuses = operator.fetch_statuses().await?;
        let counts = count_groups(&statuses);
        if find_leaders(&statuses).len() == group_count && condition(&counts) {
            return Ok(counts);
        }
    }
}

/// Returns once the first index node leads no group. Removing a leader takes one more pass of the
/// controller than removing a follower, so the two groups' moves would not end together.
async fn transfer_leaderships(operator: &Operator) -> anyhow::Result<()> {
    let client = RaftGroupClient::new(operator.0.client.clone());
    loop {
        let statuses = operator.fetch_statuses().await?;
        let NodeStatus { node_id, replicas, .. } = &statuses[0];
        let is_led_by_peer =
            |replica: &ReplicaStatus| replica.leader_id.is_some_and(|id| id != *node_id);
        let Some(replica) = replicas.iter().find(|replica| !is_led_by_peer(replica)) else {
            return Ok(());
        };
        let Some(follower) = replica.followers.iter().find(|follower| follower.is_responsive)
        else {
            continue;
        };
        let address = operator.0.index_addresses[0].clone();
        client.set_replicas(replica.group_id, vec![Peer { node_id: *node_id, address }]);
        let change = MembershipChange::TransferLeadership(follower.node_id);
        let deadline = Instant::now() + Duration::from_secs(1);
        // The next status shows whether the transfer must be repeated.
        drop(
            client
                .change_membership(replica.group_id, replica.membership_index, change, deadline)
                .await,
        );
    }
}

/// Otherwise the former replica catches up as the learner, is destroyed, and is promoted empty.
#[test]
fn cancelled_drain_adds_a_learner_only_after_its_former_replica_is_destroyed() -> anyhow::Result<()>
{
    (0..SEED_COUNT).try_for_each(|seed| cancel_drain(seed).context(format!("seed={seed}")))
}

fn cancel_drain(seed: u64) -> anyhow::Result<()> {
    let random = Random::new(seed);
    let parameters = Parameters {
        index_count: 4,
        index_replica_count: 3,
        shard_count: 1,
        // Leaves at least 400 ms between two passes of the controller.
        down_timeout: Duration::from_secs(20),
        ..Parameters::draw(&random)
    };
    let mut world = World::new(random, parameters);
    world.run_client_task(Operator(world.create_node(0)).initialize_cluster())??;
    world.run_for(Duration::from_secs(5))?;
    let operator = Operator(world.create_node(0));
    let scenario = async move {
        let addresses = &operator.0.index_addresses;
        let controller = ControllerClient::new(operator.0.client.clone(), addresses);
        transfer_leaderships(&operator).await?;
        Operator::set_draining(&controller, &addresses[0], true).await?;
        wait_for_counts(&operator, |counts| counts.voter_count == 0).await?;
        Operator::set_draining(&controller, &addresses[0], false).await?;
        let counts = count_groups(&operator.fetch_statuses().await?);
        ensure!(counts.replica_count == 2, "a pass preceded the cancellation: {counts:?}");

        let has_changed =
            |counts: &GroupCounts| counts.learner_count > 0 || counts.replica_count == 0;
        let counts = wait_for_counts(&operator, has_changed).await?;
        ensure!(counts == GroupCounts::default(), "the learner was added too early: {counts:?}");
        wait_for_counts(&operator, |counts| counts.voter_count > 0).await.map(drop)
    };
    world.run_client_task(async { timeout(Duration::from_secs(60), scenario).await })??
}
