//! Replica moves that need exact timing against the controller's passes.

use std::time::Duration;

use anyhow::{Context, ensure};
use groupstore_consensus::protocol::NodeStatus;
use groupstore_controller::{ControllerClient, find_leaders};
use tokio::time::timeout;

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

/// Otherwise the former replica catches up as the learner, is destroyed, and is promoted empty.
#[test]
fn cancelled_drain_adds_a_learner_only_after_its_former_replica_is_destroyed() -> anyhow::Result<()>
{
    let mut checked_count = 0;
    for seed in 0..SEED_COUNT {
        checked_count += usize::from(cancel_drain(seed).context(format!("seed={seed}"))?);
    }
    ensure!(checked_count > 0, "in each of {SEED_COUNT} seeds, a pass preceded the cancellation");
    Ok(())
}

/// Returns false if the controller destroyed a replica before the cancellation. That happens when
/// the two groups' moves end in different passes, and leaves nothing to check.
fn cancel_drain(seed: u64) -> anyhow::Result<bool> {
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
        Operator::set_draining(&controller, &addresses[0], true).await?;
        wait_for_counts(&operator, |counts| counts.voter_count == 0).await?;
        Operator::set_draining(&controller, &addresses[0], false).await?;
        let counts = count_groups(&operator.fetch_statuses().await?);
        if counts.replica_count < 2 {
            return Ok(false);
        }

        let has_changed =
            |counts: &GroupCounts| counts.learner_count > 0 || counts.replica_count == 0;
        let counts = wait_for_counts(&operator, has_changed).await?;
        ensure!(counts == GroupCounts::default(), "the learner was added too early: {counts:?}");
        wait_for_counts(&operator, |counts| counts.voter_count > 0).await.map(|_| true)
    };
    world.run_client_task(async { timeout(Duration::from_secs(60), scenario).await })??
}
