//! Clients of the bucket with a feed. They add and remove versions, and read them by ID.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::join;
use groupstore_checker::history::{History, Interval};
use groupstore_checker::versions::{
    NULL_VERSION_ID, VersionChange, VersionObservation, VersionedRead, VersionedWrite, WriteAnswer,
};
use groupstore_types::{VersionId, Versioning};
use tokio::time::sleep;

use super::{Route, Workload, run_concurrently};
use crate::production::{FEED_BUCKET, FEED_BUCKET_ID, Gateway, VersionedAction, VersionedRequest};
use crate::world::take_timestamp;

const KEY_COUNT: u32 = 6;
const NEW_KEY_PROBABILITY: f64 = 0.25;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone)]
struct SentWrite {
    /// Among the writes of `request.key` in the history.
    index: usize,
    request: VersionedRequest,
    /// Whether versioning had been enabled for good before the first attempt.
    needs_version_id: bool,
}

#[derive(Default)]
pub struct VersionRecords {
    sent_writes: Vec<SentWrite>,
    /// The IDs that writes have returned, by key.
    version_ids: BTreeMap<String, Vec<VersionId>>,
    is_versioning_enabled: bool,
}

fn get_answers<'a>(history: &'a mut History, write: &SentWrite) -> &'a mut Vec<WriteAnswer> {
    let key_history = history.versioned_keys.get_mut(&write.request.key);
    &mut key_history.expect("the write was recorded").writes[write.index].answers
}

fn parse_version_id(id: &str) -> VersionId {
    id.parse().unwrap_or_else(|_| panic!("id={id:?} is not a version ID"))
}

impl Workload {
    /// Starts the replication and applies `versioning_states`, each at a random time.
    pub async fn configure_feed_bucket(self: Arc<Self>, versioning_states: &[Versioning]) {
        let set_versioning = async {
            for &state in versioning_states {
                let set = move |gateway: Gateway| {
                    gateway.set_versioning(FEED_BUCKET, FEED_BUCKET_ID, state)
                };
                self.retry_after_delay(set).await;
            }
            // With several states, the delayed duplicate of a suspension may still take effect.
            self.records.lock().versions.is_versioning_enabled =
                versioning_states == [Versioning::Enabled];
        };
        join(set_versioning, self.retry_after_delay(Gateway::start_replication)).await;
    }

    async fn retry_after_delay<F>(&self, operation: impl Fn(Gateway) -> F + Copy)
    where
        F: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        sleep(self.random.draw_duration(64..8192)).await;
        while self.call_any_gateway(operation).await.is_err() {
            sleep(RETRY_INTERVAL).await;
        }
    }

    pub(super) async fn run_versioned_operation(self: Arc<Self>) -> anyhow::Result<()> {
        if self.random.draw_bool(NEW_KEY_PROBABILITY) {
            return self.change_new_key_twice().await;
        }
        let key = format!("versioned/{}", self.random.draw_number(0..KEY_COUNT));
        let version_id = self.choose_version_id(&key);
        let route = self.choose_route();
        let action = match self.random.draw_number(0..100) {
            0..30 => VersionedAction::Put(self.generate_body()),
            30..38 => VersionedAction::Copy { source_version_id: None },
            38..41 => VersionedAction::Copy { source_version_id: version_id },
            41..49 => VersionedAction::Delete { version_id: None },
            49..64 => VersionedAction::Delete { version_id },
            64..70 => {
                let write =
                    self.random.choose_item(&self.records.lock().versions.sent_writes).cloned();
                return self.attempt_versioned_write(route, &write.context("no write yet")?).await;
            }
            70..80 => return self.read_version(route, &key, None).await,
            80..95 => return self.read_version(route, &key, version_id).await,
            _ => return self.list_versions(route, &key).await.map(drop),
        };
        self.write_version(key, action).await;
        Ok(())
    }

    /// The second change races with the replication of the first, and no later change repairs the
    /// second site. A deletion also returns the key to the state that a delayed write expects.
    async fn change_new_key_twice(&self) -> anyhow::Result<()> {
        let key = format!("twice/{:012x}", self.random.draw_number(0..1_u64 << 48));
        self.write_version(key.clone(), VersionedAction::Put(self.generate_body())).await;
        sleep(self.random.draw_duration(32..1024)).await;
        let action = match self.random.draw_bool(0.5) {
            true => VersionedAction::Put(self.generate_body()),
            false => VersionedAction::Delete { version_id: None },
        };
        self.write_version(key, action).await;
        Ok(())
    }

    async fn write_version(&self, key: String, action: VersionedAction) {
        let write = self.add_versioned_write(key, action);
        for _ in 0..self.random.draw_number(1..4) {
            if self.attempt_versioned_write(self.choose_route(), &write).await.is_ok() {
                break;
            }
            sleep(self.random.draw_duration(4..512)).await;
        }
    }

    /// Resends each write that has no answer, which decides whether it took effect.
    pub async fn resolve_versioned_writes(self: Arc<Self>) -> anyhow::Result<()> {
        let mut writes = self.records.lock().versions.sent_writes.clone();
        writes.retain(|write| get_answers(&mut self.records.lock().history, write).is_empty());
        let resend = async |write| {
            self.attempt_versioned_write(self.choose_full_timeout_route(), &write).await
        };
        run_concurrently(writes.into_iter().map(resend)).await
    }

    /// Lists the versions of every key, and reads each.
    pub async fn sweep_versions(self: Arc<Self>) -> anyhow::Result<()> {
        let keys = Vec::from_iter(self.records.lock().history.versioned_keys.keys().cloned());
        for key in &keys {
            let version_ids = self.list_versions(self.choose_full_timeout_route(), key).await?;
            let read = async |id| {
                let result =
                    self.read_version(self.choose_full_timeout_route(), key, Some(id)).await;
                result.context(format!("GET {key} with version_id={id}"))
            };
            run_concurrently(version_ids.into_iter().map(read)).await?;
        }
        Ok(())
    }

    /// Prefers the newest, whose removal makes another version current.
    fn choose_version_id(&self, key: &str) -> Option<VersionId> {
        let max_age = self.random.choose_value(&[1, 3, usize::MAX]);
        let records = self.records.lock();
        let ids = records.versions.version_ids.get(key)?;
        self.random.choose_item(ids.iter().rev().take(max_age)).copied()
    }

    fn add_versioned_write(&self, key: String, action: VersionedAction) -> SentWrite {
        let records = &mut *self.records.lock();
        let writes = &mut records.history.versioned_keys.entry(key.clone()).or_default().writes;
        writes.push(VersionedWrite { start_us: take_timestamp(), answers: Vec::new() });
        let request_id = self.random.draw_number(0..u128::MAX);
        let write = SentWrite {
            index: writes.len() - 1,
            request: VersionedRequest { key, request_id, action },
            needs_version_id: records.versions.is_versioning_enabled,
        };
        records.versions.sent_writes.push(write.clone());
        write
    }

    async fn attempt_versioned_write(&self, route: Route, write: &SentWrite) -> anyhow::Result<()> {
        let key = &write.request.key;
        let send = |gateway: Gateway| gateway.write_version(write.request.clone());
        let (interval, result) = self.call_gateway(route, false, send).await;
        tracing::debug!(route.gateway_index, interval.start_us, key, write.index, ?result);
        let change = result.context("no answer")??;
        let records = &mut *self.records.lock();
        if let Some(VersionChange::Add(version)) = &change {
            let is_null = version.id == NULL_VERSION_ID;
            assert!(
                !(is_null && write.needs_version_id),
                "versioning is on, but {key} got {version:?}"
            );
            let ids = records.versions.version_ids.entry(key.clone()).or_default();
            ids.push(parse_version_id(&version.id));
        }
        let answer = WriteAnswer { end_us: interval.end_us, change };
        get_answers(&mut records.history, write).push(answer);
        Ok(())
    }

    async fn read_version(
        &self,
        route: Route,
        key: &str,
        version_id: Option<VersionId>,
    ) -> anyhow::Result<()> {
        let read = |gateway: Gateway| gateway.read_version(key.into(), version_id);
        let (interval, result) = self.call_gateway(route, false, read).await;
        let version = result.context("no answer")??;
        let observation = match version_id {
            None => VersionObservation::Latest(version),
            Some(id) => VersionObservation::Version {
                id: id.to_string(),
                content: version.map(|version| version.content),
            },
        };
        self.record_versioned_read(key, interval, observation);
        Ok(())
    }

    async fn list_versions(&self, route: Route, key: &str) -> anyhow::Result<Vec<VersionId>> {
        let list = |gateway: Gateway| gateway.list_versions(key.into());
        let (interval, result) = self.call_gateway(route, true, list).await;
        let versions = result.context("no answer")??;
        let ids = versions.iter().map(|version| parse_version_id(&version.id)).collect();
        self.record_versioned_read(key, interval, VersionObservation::Listing(versions));
        Ok(ids)
    }

    fn record_versioned_read(
        &self,
        key: &str,
        interval: Interval,
        observation: VersionObservation,
    ) {
        tracing::debug!(interval.start_us, key, ?observation);
        let keys = &mut self.records.lock().history.versioned_keys;
        keys.entry(key.into()).or_default().reads.push(VersionedRead { interval, observation });
    }
}
