//! Races between a transfer to the second site and the loss of its key's next feed entry.

use std::time::Duration;

use anyhow::ensure;
use groupstore_checker::history::State;
use groupstore_index::feed::{self, Action};
use groupstore_index::protocol::Command;
use groupstore_object_store::get_deadline;
use groupstore_types::ShardId;

use crate::parameters::{LONG_FEED_RETENTION, Parameters};
use crate::production::{FEED_BUCKET_ID, Gateway, Operator, VersionedAction, VersionedRequest};
use crate::random::Random;
use crate::world::World;

const KEY_COUNT: u32 = 8;
/// Outlasts the sweep that follows a gap, but not the request's timeout.
const TRANSFER_DURATION: Duration = Duration::from_millis(950);
/// Enough for the consumer to poll the feed and to start a transfer.
const START_DURATION: Duration = Duration::from_millis(300);
/// Enough for a transfer, and for the deletion that follows it.
const CATCH_UP_DURATION: Duration = Duration::from_secs(5);

async fn discard_feed_entries(gateway: Gateway) -> anyhow::Result<()> {
    let action = Action::Trim { retention_ms: 0 };
    let command = Command::Feed(feed::Command { bucket_id: FEED_BUCKET_ID, action });
    gateway.objects.index().run_command(ShardId(0), &command, get_deadline()).await??;
    Ok(())
}

#[test]
fn a_deletion_that_is_lost_during_its_keys_transfer_is_replicated() -> anyhow::Result<()> {
    let random = Random::new(0);
    let parameters = Parameters {
        shard_count: 1,
        feed_retention: LONG_FEED_RETENTION,
        ..Parameters::draw(&random)
    };
    let mut world = World::new(random, parameters);
    world.run_client_task(Operator(world.create_node(0)).initialize_cluster())??;
    world.run_for(Duration::from_secs(5))?;
    world.run_client_task(Operator(world.create_node(0)).create_expiring_bucket())??;
    world.call_gateway(Gateway::create_feed_bucket)?;
    world.call_gateway(Gateway::start_replication)?;
    world.run_for(CATCH_UP_DURATION)?;
    world.targets.state.lock().fixed_transfer_time = Some(TRANSFER_DURATION);

    // Several keys, because a poll may read a deletion before it is discarded.
    for key_number in 0..KEY_COUNT {
        let key = format!("key/{key_number}");
        let create_request = |action| {
            let request_id = world.random.draw_number(0..u128::MAX);
            VersionedRequest { key: key.clone(), request_id, action }
        };
        let put = create_request(VersionedAction::Put("body".into()));
        let deletion = create_request(VersionedAction::Delete { version_id: None });
        world.call_gateway(|gateway| gateway.write_version(put))?;
        world.run_for(START_DURATION)?;
        world.call_gateway(|gateway| gateway.write_version(deletion))?;
        world.call_gateway(discard_feed_entries)?;
        world.run_for(CATCH_UP_DURATION)?;
        world.call_gateway(Gateway::check_subscriptions)?;
        let targets = world.targets.state.lock();
        let states = targets.replica_states.get(&key).into_iter().flatten();
        let contents = Vec::from_iter(states.map(|state| state.content));
        ensure!(matches!(contents[..], [State::Present(_), State::Absent]), "{key}: {contents:?}");
    }
    ensure!(world.targets.state.lock().gap_count > 0, "no feed entry was lost");
    Ok(())
}
