//! Races of a replication's resynchronization, which need exact timing.

use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use groupstore_checker::history::State;
use groupstore_controller::{ControllerClient, Role, find_leaders};
use groupstore_feed::{RemoteObject, Subscriptions, fetch_statuses};
use groupstore_index::erasure::PrefixSet;
use groupstore_index::feed::{
    self, Action, Checkpoint, ConsumerId, ConsumerRequest, Cursor, GetCheckpoint,
};
use groupstore_index::get_raft_group_id;
use groupstore_index::protocol::Command;
use groupstore_object_store::create_deadline;
use groupstore_types::{ShardId, Versioning};
use tokio::time::Instant;

use crate::parameters::{LONG_FEED_RETENTION, Parameters};
use crate::production::{
    FEED_BUCKET, FEED_BUCKET_ID, Gateway, Operator, VersionedAction, VersionedRequest,
};
use crate::random::Random;
use crate::world::World;

const KEY_COUNT: u32 = 8;
/// Outlasts the sweep that follows a gap, but not the request's timeout.
const TRANSFER_DURATION: Duration = Duration::from_millis(950);
/// Enough for the consumer to poll the feed and to start a transfer.
const START_DURATION: Duration = Duration::from_millis(300);
/// Enough for a transfer, and for the deletion that follows it.
const CATCH_UP_DURATION: Duration = Duration::from_secs(5);
/// Enough for a consumer to handle a request and to save its checkpoint.
const QUERY_DELAY: Duration = Duration::from_millis(1500);
const MAX_RETRY_COUNT: u32 = 100;
const RETRY_DELAY: Duration = Duration::from_millis(20);
const SIGNATURE_LIFETIME_MS: u64 = 20 * 60_000;
const CLOCK_STEP_MS: u64 = 86_400_000;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const POLL_PHASE_COUNT: u32 = 20;
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns a cluster whose empty bucket has a replication that has caught up.
pub fn start_cluster(shard_count: u16) -> anyhow::Result<World> {
    start_cluster_with_target(shard_count, false)
}

fn start_cluster_with_target(shard_count: u16, is_other_store: bool) -> anyhow::Result<World> {
    let random = Random::new(0);
    let parameters = Parameters {
        shard_count,
        feed_retention: LONG_FEED_RETENTION,
        ..Parameters::draw(&random)
    };
    let mut world = World::new(random, parameters);
    world.targets.state.lock().is_other_store = is_other_store;
    world.run_client_task(Operator(world.create_node(0)).initialize_cluster())??;
    world.run_for(Duration::from_secs(5))?;
    world.run_client_task(Operator(world.create_node(0)).create_expiring_bucket())??;
    world.call_gateway(Gateway::create_feed_bucket)?;
    world.call_gateway(Gateway::start_replication)?;
    world.run_for(CATCH_UP_DURATION)?;
    world.call_gateway(Gateway::check_subscriptions)?;
    Ok(world)
}

pub fn run_action(world: &mut World, shard_id: ShardId, action: Action) -> anyhow::Result<()> {
    let command = Command::Feed(feed::Command { bucket_id: FEED_BUCKET_ID, action });
    world.call_gateway(|gateway| async move {
        gateway.objects.index().run_command(shard_id, &command, create_deadline()).await??;
        Ok(())
    })
}

pub fn write_key(world: &mut World, key: &str, action: VersionedAction) -> anyhow::Result<()> {
    let request_id = world.random.draw_number(0..u128::MAX);
    let request = VersionedRequest { key: key.into(), request_id, action };
    // The shard's queue is small, and a checkpoint with many tasks fills it.
    for _ in 0..MAX_RETRY_COUNT {
        if world.call_gateway(|gateway| gateway.write_version(request.clone())).is_ok() {
            return Ok(());
        }
        world.run_for(RETRY_DELAY)?;
    }
    world.call_gateway(|gateway| gateway.write_version(request)).map(drop)
}

/// Returns the index of the host that leads each shard.
fn list_leader_hosts(world: &mut World) -> anyhow::Result<Vec<usize>> {
    let operator = Operator(world.create_node(0));
    let statuses = world.run_client_task(async move { operator.fetch_statuses().await })??;
    let leaders = find_leaders(&statuses);
    let hosts = world.list_hosts(Role::Index);
    let find_host = |shard_id| {
        let leader_id = leaders.get(&get_raft_group_id(shard_id))?.leader_id?;
        Some(hosts[statuses.iter().position(|status| status.node_id == leader_id)?])
    };
    let shard_ids = (0..world.parameters.shard_count).map(ShardId);
    shard_ids.map(find_host).collect::<Option<_>>().context("a shard has no leader")
}

#[test]
fn status_sees_a_sweep_that_is_requested_between_the_answers_of_two_shards() -> anyhow::Result<()> {
    let mut world = start_cluster(8)?;
    let node = world.create_node(0);
    let controller = ControllerClient::new(node.client, &node.index_addresses);
    let (index, settings) = world.run_client_task(async move {
        let index =
            controller.create_index_client(&*controller.refresh_map(create_deadline()).await?);
        let subscriptions = Subscriptions { controller, index, timeout: STATUS_TIMEOUT };
        let mut settings = subscriptions.fetch_settings().await?;
        settings.subscriptions.retain(|subscription| subscription.target_name == "site");
        // Connects to the leaders, so that the next query reaches each at once.
        let statuses = fetch_statuses(&subscriptions.index, &settings, create_deadline()).await;
        ensure!(statuses[0].is_caught_up, "{statuses:?}");
        Ok((subscriptions.index, settings))
    })??;
    let leader_hosts = list_leader_hosts(&mut world)?;
    let delayed_shard = leader_hosts.iter().position(|&host| host != leader_hosts[0]);
    let delayed_shard = delayed_shard.context("one host leads all shards")?;

    // The sweep cannot end while the second site does not answer.
    world.targets.state.lock().condition.loss_probability = 1.0;
    world.fabric.lock().blocked_links.insert((0, leader_hosts[delayed_shard]));
    let consumer_id = settings.subscriptions[0].id;
    let query = world.spawn_client_task(async move {
        fetch_statuses(&index, &settings, Instant::now() + STATUS_TIMEOUT).await
    });
    let requests = vec![ConsumerRequest::Resynchronize { prunes: false }];
    let action = Action::AppendRequests { consumer_id, requests };
    run_action(&mut world, ShardId(delayed_shard as u16), action)?;
    world.run_for(QUERY_DELAY)?;
    world.fabric.lock().blocked_links.clear();
    let statuses = world.run_client_task(query)??;
    ensure!(statuses[0].is_scanning && !statuses[0].is_caught_up, "{statuses:?}");
    Ok(())
}

#[test]
fn a_deletion_that_is_lost_during_its_keys_transfer_is_replicated() -> anyhow::Result<()> {
    let mut world = start_cluster(1)?;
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
        run_action(&mut world, ShardId(0), Action::Trim { retention_ms: 0 })?;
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

#[test]
fn a_scan_replaces_a_copy_from_before_the_clocks_were_set_back() -> anyhow::Result<()> {
    let mut world = start_cluster(1)?;
    // One key for each phase of the feed's poll, which may read a change before it is discarded.
    let keys = Vec::from_iter((0..POLL_PHASE_COUNT).map(|number| format!("key/{number}")));
    for key in &keys {
        write_key(&mut world, key, VersionedAction::Put("old".into()))?;
    }
    world.run_for(CATCH_UP_DURATION)?;
    for host in &world.hosts {
        host.system.unix_time_ms.fetch_sub(CLOCK_STEP_MS, Ordering::Relaxed);
    }
    let mut scanned_count = 0;
    for key in &keys {
        world.run_for(CATCH_UP_DURATION + POLL_INTERVAL / POLL_PHASE_COUNT)?;
        // The gap leaves both changes to the scan.
        write_key(&mut world, key, VersionedAction::Delete { version_id: None })?;
        write_key(&mut world, key, VersionedAction::Put("new".into()))?;
        run_action(&mut world, ShardId(0), Action::Trim { retention_ms: 0 })?;
        world.run_for(CATCH_UP_DURATION)?;
        world.call_gateway(Gateway::check_subscriptions)?;
        let targets = world.targets.state.lock();
        let contents =
            Vec::from_iter(targets.replica_states[key].iter().map(|state| state.content));
        match contents[..] {
            [State::Present(old), State::Present(new)] if old != new => scanned_count += 1,
            [State::Present(old), State::Absent, State::Present(new)] if old != new => {}
            _ => bail!("{key}: {contents:?}"),
        }
    }
    ensure!(scanned_count > 0, "every deletion was replicated");
    Ok(())
}

#[test]
fn a_scan_keeps_the_copies_of_objects_that_format_4_removed_without_a_record() -> anyhow::Result<()>
{
    for (is_other_store, hides_keys) in [(false, false), (true, false), (true, true)] {
        let mut world = start_cluster_with_target(2, is_other_store)?;
        world.targets.state.lock().hides_keys = hides_keys;
        world.call_gateway(|gateway| {
            gateway.set_versioning(FEED_BUCKET, FEED_BUCKET_ID, Versioning::Enabled)
        })?;
        for key in ["older version", "deleted later"] {
            write_key(&mut world, key, VersionedAction::Put("old".into()))?;
        }
        world.run_for(CATCH_UP_DURATION)?;
        let expected_objects = {
            let objects = &mut world.targets.state.lock().objects;
            let mut lost_copy = objects["older version"].clone();
            (lost_copy.etag, lost_copy.plain_etag) = ("lost".into(), Some("lost".into()));
            lost_copy.origin.iter_mut().for_each(|origin| origin.modified_unix_ms += 1);
            let copies =
                ["older version", "removed"].map(|key| (key.to_owned(), lost_copy.clone()));
            objects.extend(copies.clone());
            copies
        };
        let consumer_id = install_format_4_checkpoint(&mut world, &[0; 7])?;
        // The first one starts before the target's first listing has ended.
        for _ in 0..2 {
            for shard_id in [ShardId(0), ShardId(1)] {
                let requests = vec![ConsumerRequest::Resynchronize { prunes: false }];
                run_action(&mut world, shard_id, Action::AppendRequests { consumer_id, requests })?;
            }
            world.run_for(CATCH_UP_DURATION)?;
            world.call_gateway(Gateway::check_subscriptions)?;
            let objects = &world.targets.state.lock().objects;
            for (key, expected) in &expected_objects {
                ensure!(objects.get(key) == Some(expected), "key={key:?} has lost its last copy");
            }
        }

        // A scan still repairs the changes that are lost after that listing.
        write_key(&mut world, "deleted later", VersionedAction::Delete { version_id: None })?;
        write_key(&mut world, "older version", VersionedAction::Put("new".into()))?;
        for shard_id in [ShardId(0), ShardId(1)] {
            run_action(&mut world, shard_id, Action::Trim { retention_ms: 0 })?;
        }
        world.run_for(CATCH_UP_DURATION)?;
        let objects = &world.targets.state.lock().objects;
        ensure!(objects["older version"].etag != "lost", "a later write was not replicated");
        ensure!(is_other_store || !objects.contains_key("deleted later"), "a stale copy remains");
    }
    Ok(())
}

#[test]
fn an_erasure_waits_for_a_target_that_has_not_answered_since_the_upgrade() -> anyhow::Result<()> {
    let mut world = start_cluster(1)?;
    world.targets.state.lock().condition.loss_probability = 1.0;
    install_format_4_checkpoint(&mut world, &[0; 7])?;
    for key in ["photo", "photo/thumbnail"] {
        write_key(&mut world, key, VersionedAction::Put("body".into()))?;
    }
    write_key(&mut world, "photo/thumbnail", VersionedAction::Delete { version_id: None })?;
    world.run_for(CATCH_UP_DURATION)?;
    let result = world.call_gateway(|gateway| async move {
        let prefixes = PrefixSet::new(vec!["photo/".into()]).expect("one prefix is valid");
        let (subscriptions, late_targets) = (gateway.create_subscriptions(), Default::default());
        let erasure = subscriptions.erase_changes(
            FEED_BUCKET_ID,
            FEED_BUCKET,
            &prefixes,
            Instant::now(),
            &late_targets,
            true,
        );
        Ok(erasure.await.map_err(|error| error.to_string()))
    })?;
    ensure!(result.clone().is_err_and(|message| message.contains("does not list")), "{result:?}");
    Ok(())
}

/// Format 4 did not store what it had sent, and another writer's object must not be deleted.
#[test]
#[should_panic = "known issue: the late write remains"]
fn a_late_write_of_format_4_is_undone_at_another_store() {
    let mut world = start_cluster_with_target(1, true).unwrap();
    let late_object = overwrite_at_target(&mut world).unwrap();
    world.targets.state.lock().objects.insert("r".into(), late_object);
    // No task, scan or sweep, and a recheck of the key `r` that is due.
    install_format_4_checkpoint(&mut world, &[0, 0, 0, 1, 1, b'r', 0, 0, 0]).unwrap();
    write_key(&mut world, "next", VersionedAction::Put("body".into())).unwrap();
    world.run_for(CATCH_UP_DURATION).unwrap();
    world.call_gateway(Gateway::check_subscriptions).unwrap();
    assert!(
        !world.targets.state.lock().objects.contains_key("r"),
        "known issue: the late write remains"
    );
}

/// Gives the replication `state` of format 4 in shard 0, and returns its ID.
fn install_format_4_checkpoint(world: &mut World, state: &[u8]) -> anyhow::Result<ConsumerId> {
    let (consumer_id, saved) = world.call_gateway(|gateway| async move {
        let settings = gateway.create_subscriptions().fetch_settings().await?;
        let subscription = settings.subscriptions.iter().find(|x| x.target_name == "site");
        let consumer_id = subscription.context("the bucket is not replicated")?.id;
        let query = GetCheckpoint { bucket_id: FEED_BUCKET_ID, consumer_id };
        let saved = gateway.objects.index().query(ShardId(0), query, create_deadline()).await?;
        Ok((consumer_id, saved.context("the shard has no consumer")?))
    })?;
    let expected_token = saved.checkpoint.token;
    let state = [&b"\xff\xff\x04"[..], state].concat();
    let checkpoint = Checkpoint { token: !expected_token, state, ..saved.checkpoint };
    let cursor = Cursor { consumer_id, position: saved.position };
    run_action(world, ShardId(0), Action::SaveCheckpoint { cursor, expected_token, checkpoint })?;
    Ok(consumer_id)
}

#[test]
fn late_writes_of_many_keys_are_undone_and_other_writes_are_kept() -> anyhow::Result<()> {
    const WRITE_DELAY: Duration = Duration::from_secs(150);
    let mut world = start_cluster_with_target(1, true)?;
    let other_object = overwrite_at_target(&mut world)?;
    world.targets.state.lock().fixed_transfer_time = Some(WRITE_DELAY);
    let keys = Vec::from_iter((0..600).map(|number| format!("key/{number}")));
    for key in &keys {
        write_key(&mut world, key, VersionedAction::Put("body".into()))?;
    }
    world.run_for(WRITE_DELAY / 3)?;
    world.targets.state.lock().fixed_transfer_time = Some(Duration::ZERO);
    for key in &keys {
        write_key(&mut world, key, VersionedAction::Delete { version_id: None })?;
    }
    world.run_for(WRITE_DELAY)?;
    let stored_count = world.targets.state.lock().objects.len();
    ensure!(stored_count > 50, "only stored_count={stored_count} late writes remain");
    check_target_after_rechecks(&mut world, &other_object)
}

#[test]
fn the_erasure_of_a_key_with_a_late_write_keeps_other_writes() -> anyhow::Result<()> {
    let mut world = start_cluster_with_target(1, true)?;
    let other_object = overwrite_at_target(&mut world)?;
    world.targets.state.lock().fixed_transfer_time = Some(QUERY_DELAY);
    write_key(&mut world, "erased", VersionedAction::Put("body".into()))?;
    world.run_for(CATCH_UP_DURATION)?;
    world.targets.state.lock().fixed_transfer_time = None;
    write_key(&mut world, "erased", VersionedAction::Delete { version_id: None })?;
    world.run_for(CATCH_UP_DURATION)?;
    let late_targets = world.call_gateway(|gateway| async move {
        let prefixes = PrefixSet::new(vec!["erased".into()]).expect("one prefix is valid");
        let subscriptions = gateway.create_subscriptions();
        let late_targets = parking_lot::Mutex::default();
        subscriptions
            .erase_changes(
                FEED_BUCKET_ID,
                FEED_BUCKET,
                &prefixes,
                Instant::now(),
                &late_targets,
                true,
            )
            .await?;
        Ok(late_targets.into_inner())
    })?;
    ensure!(late_targets.contains("site"), "the erased key had no recheck");
    check_target_after_rechecks(&mut world, &other_object)
}

/// Replicates the key `other`, and returns what another writer has then stored over its copy.
fn overwrite_at_target(world: &mut World) -> anyhow::Result<RemoteObject> {
    write_key(world, "other", VersionedAction::Put("old".into()))?;
    world.run_for(CATCH_UP_DURATION)?;
    let mut targets = world.targets.state.lock();
    let object = targets.objects.get_mut("other").context("it was not replicated")?;
    object.size += 1;
    Ok(object.clone())
}

fn check_target_after_rechecks(world: &mut World, expected: &RemoteObject) -> anyhow::Result<()> {
    for host in &world.hosts {
        host.system.unix_time_ms.fetch_add(SIGNATURE_LIFETIME_MS, Ordering::Relaxed);
    }
    world.run_for(CATCH_UP_DURATION * 4)?;
    let targets = world.targets.state.lock();
    ensure!(targets.objects.keys().eq(["other"]), "{:?}", targets.objects.keys());
    ensure!(targets.objects["other"] == *expected, "another writer's object was replaced");
    Ok(())
}
