//! A webhook with more dead letters than it can be sent one by one.

use std::time::Duration;

use anyhow::{Context, ensure};
use groupstore_index::feed::{
    Action, ChangeKind, DeadLetter, DeadLetterChange, DeadLetterId, Entry, EntryContent,
    ObjectChange, Sequence,
};
use groupstore_types::{ShardId, codec};

use crate::production::VersionedAction;
use crate::replication_tests::{run_action, start_cluster, write_key};

const KEY_COUNT: u64 = 100_000;
const LETTERS_PER_COMMAND: usize = 100;
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(30);

fn create_dead_letter(key: &str, sequence: Sequence) -> DeadLetterChange {
    let content = EntryContent::Change(ObjectChange {
        key: key.into(),
        kind: ChangeKind::Delete,
        version_id: None,
        body: None,
        origin: None,
        affects_current: true,
        timestamps: None,
    });
    let entry = Entry { sequence, elapsed_ms: 1, unix_time_ms: 1, content };
    // The first variant of the payload holds entries.
    let payload = codec::encode(&(0_u8, vec![entry]));
    let id = DeadLetterId { key: key.into(), sequence };
    DeadLetterChange::Put(DeadLetter {
        id,
        reason: Some("refused".into()),
        unix_time_ms: 1,
        payload,
    })
}

#[test]
fn every_dead_letter_of_a_full_queue_is_retried_within_30_seconds() -> anyhow::Result<()> {
    let mut world = start_cluster(1)?;
    let consumer_id = world.call_gateway(|gateway| async move {
        let settings = gateway.create_subscriptions().fetch_settings().await?;
        let subscription = settings.subscriptions.iter().find(|x| x.target_name == "webhook");
        Ok(subscription.context("the bucket has no webhook")?.id)
    })?;
    let keys = Vec::from_iter((1..KEY_COUNT).map(|number| format!("key/{number}")));
    let mut letters = Vec::from_iter(keys.iter().map(|key| create_dead_letter(key, Sequence(1))));
    letters.push(create_dead_letter("key/7", Sequence(2)));
    for changes in letters.chunks(LETTERS_PER_COMMAND) {
        let action = Action::ChangeDeadLetters { consumer_id, changes: changes.into() };
        run_action(&mut world, ShardId(0), action)?;
    }
    let refused_keys = keys.iter().cloned().chain(["first".into()]).map(|key| (key, Vec::new()));
    world.targets.state.lock().refused_keys = refused_keys.collect();
    // The consumer's own dead letter starts its passes.
    write_key(&mut world, "first", VersionedAction::Put("body".into()))?;
    world.run_for(MAX_RETRY_INTERVAL * 3)?;

    let refused_keys = std::mem::take(&mut world.targets.state.lock().refused_keys);
    for (key, times) in refused_keys {
        let intervals = Vec::from_iter(times.windows(2).map(|pair| pair[1] - pair[0]));
        let is_timely = intervals.iter().all(|&interval| interval <= MAX_RETRY_INTERVAL);
        ensure!(is_timely && times.len() >= 3, "key={key} has intervals={intervals:?}");
    }
    world.run_for(MAX_RETRY_INTERVAL)?;
    let deliveries = &world.targets.state.lock().deliveries;
    ensure!(deliveries.len() as u64 == KEY_COUNT, "delivered_count={}", deliveries.len());
    ensure!(deliveries["key/7"][0].sequencer == 1, "a key's later event came first");
    Ok(())
}
