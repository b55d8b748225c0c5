//! Retrying clients that call the gateways' operations and record a history.
//!
//! Hot keys expose stale reads and repeated writes. Keys that are written once expose lost data,
//! which an overwrite would hide.

mod versions;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures::future::{join_all, join3};
use futures::{StreamExt, stream};
use groupstore_checker::history::{
    History, Interval, Observation, Outcome, Read, ReadMethod, State, Version, WriteId,
};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::versions::VersionRecords;
use crate::production::{Change, EPHEMERAL_BUCKET, Gateway, GatewaySlot, WriteRequest};
use crate::random::Random;
use crate::world::{NOW, take_timestamp};

const MAX_CONCURRENT_OPERATIONS: usize = 64;
const MAX_CONCURRENT_SWEEP_REQUESTS: usize = 32;
const VERSIONED_OPERATION_PROBABILITY: f64 = 0.3;
const MAX_ANSWER_TIME: Duration = Duration::from_secs(2);
const CLIENT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Records {
    pub history: History,
    pub slow_answers: Vec<String>,
    pub is_stopping: bool,
    changes: BTreeMap<Version, Change>,
    sent_writes: Vec<(WriteId, WriteRequest)>,
    /// The latest state that a client saw, which conditional writes then require.
    known_states: BTreeMap<String, State>,
    versions: VersionRecords,
}

impl Records {
    fn find_change(&self, state: State) -> Option<&Change> {
        match state {
            State::Absent => Some(&Change::Delete),
            State::Present(version) => self.changes.get(&version),
        }
    }
}

pub struct Workload {
    pub random: Random,
    pub gateways: Vec<GatewaySlot>,
    pub hot_key_count: u32,
    pub chunk_length: usize,
    pub records: Mutex<Records>,
}

/// Where and how one request is sent.
#[derive(Clone, Copy)]
struct Route {
    gateway_index: usize,
    timeout: Duration,
}

/// Runs all `requests`, and then returns the first error.
async fn run_concurrently(
    requests: impl Iterator<Item: Future<Output = anyhow::Result<()>>>,
) -> anyhow::Result<()> {
    let results: Vec<_> =
        stream::iter(requests).buffered(MAX_CONCURRENT_SWEEP_REQUESTS).collect().await;
    results.into_iter().collect()
}

impl Workload {
    /// Starts operations at random times until `is_stopping`, and then waits for them.
    pub async fn run_load(self: Arc<Self>) {
        let mut operations = JoinSet::new();
        let mut bucket_race = operations.spawn(self.clone().race_bucket_deletion());
        while !std::mem::take(&mut self.records.lock().is_stopping) {
            while operations.try_join_next().is_some() {}
            if bucket_race.is_finished() {
                bucket_race = operations.spawn(self.clone().race_bucket_deletion());
            }
            if operations.len() < MAX_CONCURRENT_OPERATIONS {
                operations.spawn(self.clone().run_operation());
                if self.random.draw_bool(VERSIONED_OPERATION_PROBABILITY) {
                    operations.spawn(self.clone().run_versioned_operation());
                }
            }
            sleep(self.random.draw_duration(1..64)).await;
        }
        operations.join_all().await;
    }

    /// Succeeds if each gateway completes every kind of operation at its first attempt.
    pub async fn probe_gateways(self: Arc<Self>) -> anyhow::Result<()> {
        let probe_gateway = async |gateway_index| {
            let route = Route { gateway_index, timeout: CLIENT_TIMEOUT };
            let key = self.generate_new_key();
            let (id, request) = self.add_write(&key, Change::Put(self.generate_body()), None);
            self.attempt_write(route, &id, request).await?;
            self.read_key(route, &key, ReadMethod::Get).await?;
            self.list_keys(route, "hot").await
        };
        join_all((0..self.gateways.len()).map(probe_gateway)).await.into_iter().collect()
    }

    pub async fn sweep_keys(self: Arc<Self>) -> anyhow::Result<()> {
        let keys: Vec<_> = self.records.lock().history.keys.keys().cloned().collect();
        let read_key = async |key: String| {
            let route = self.choose_full_timeout_route();
            self.read_key(route, &key, ReadMethod::Sweep).await.context(format!("GET {key}"))
        };
        run_concurrently(keys.into_iter().map(read_key)).await
    }

    async fn run_operation(self: Arc<Self>) -> anyhow::Result<()> {
        let hot_key = format!("hot/{}", self.random.draw_number(0..self.hot_key_count));
        let route = self.choose_route();
        match self.random.draw_number(0..100) {
            0..16 => self.write_new_key(route, Change::Put(self.generate_body())).await,
            16..19 => self.copy_key(hot_key).await,
            19..37 => self.write_key(&hot_key, Change::Put(self.generate_body())).await,
            37..42 => self.write_key(&hot_key, Change::Delete).await,
            42..44 => self.upload_parts(hot_key).await,
            44..46 => self.upload_parts(self.generate_new_key()).await,
            46..52 => {
                let (id, request) = self.choose_sent_write()?;
                self.attempt_write(route, &id, request).await?;
                self.read_key(route, &id.key, ReadMethod::Head).await
            }
            52..56 => self.read_key(route, &self.choose_sent_write()?.0.key, ReadMethod::Get).await,
            56..58 => self.list_keys(route, &self.choose_sent_write()?.0.key).await,
            58..62 => self.list_keys(route, "hot").await,
            // Unlike a late PUT, a late DELETE meets no fence.
            62..70 => self.write_new_key(route, Change::Delete).await,
            70..88 => self.read_key(route, &hot_key, ReadMethod::Head).await,
            _ => self.read_key(route, &hot_key, ReadMethod::Get).await,
        }
    }

    /// A PUT races with two deletions of its bucket. If it is acknowledged, it must be readable.
    async fn race_bucket_deletion(self: Arc<Self>) -> anyhow::Result<()> {
        self.call_gateway(self.choose_route(), false, Gateway::create_bucket)
            .await
            .1
            .context("no answer")??;
        let key = format!("{EPHEMERAL_BUCKET}/key");
        let delete_bucket = async || {
            sleep(self.random.draw_duration(1..256)).await;
            self.call_gateway(self.choose_route(), false, Gateway::delete_bucket).await
        };
        let write_key = async |change| {
            sleep(self.random.draw_duration(1..256)).await;
            let (id, request) = self.add_write(&key, change, None);
            self.attempt_write(self.choose_route(), &id, request).await.is_ok()
        };
        join3(write_key(Change::Put(self.generate_body())), delete_bucket(), delete_bucket()).await;
        self.read_key(self.choose_route(), &key, ReadMethod::Get).await?;
        write_key(Change::Delete).await;
        Ok(())
    }

    /// Some clients time out early, so that their retries race with the first attempt.
    fn choose_route(&self) -> Route {
        let short_timeout = self.random.draw_bool(0.15).then(|| self.random.draw_duration(8..1024));
        Route {
            gateway_index: self.random.draw_number(0..self.gateways.len()),
            timeout: short_timeout.unwrap_or(CLIENT_TIMEOUT),
        }
    }

    fn choose_full_timeout_route(&self) -> Route {
        Route { timeout: CLIENT_TIMEOUT, ..self.choose_route() }
    }

    fn choose_sent_write(&self) -> anyhow::Result<(WriteId, WriteRequest)> {
        self.random.choose_item(&self.records.lock().sent_writes).cloned().context("no write yet")
    }

    fn generate_new_key(&self) -> String {
        format!("once/{:012x}", self.random.draw_number(0..1_u64 << 48))
    }

    /// Replicated, erasure-coded or several chunks long.
    fn generate_body(&self) -> Bytes {
        let chunk_length = self.chunk_length;
        let max_length = self.random.choose_value(&[200, 200, chunk_length, 3 * chunk_length]);
        let mut body = vec![0; self.random.draw_number(16..=max_length)];
        self.random.fill_bytes(&mut body);
        body.into()
    }

    pub async fn call_any_gateway<F>(
        &self,
        operation: impl FnOnce(Gateway) -> F,
    ) -> anyhow::Result<()>
    where
        F: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let (_, result) =
            self.call_gateway(self.choose_full_timeout_route(), false, operation).await;
        result.context("no answer")?
    }

    /// Runs `operation` in a gateway's process. The result is `None` if no answer arrived.
    async fn call_gateway<T: Send + 'static, F>(
        &self,
        route: Route,
        has_time_limit: bool,
        operation: impl FnOnce(Gateway) -> F,
    ) -> (Interval, Option<anyhow::Result<T>>)
    where
        F: Future<Output = anyhow::Result<T>> + Send + 'static,
    {
        let start = NOW.get();
        let start_us = take_timestamp();
        let slot = &self.gateways[route.gateway_index];
        let running = slot.lock().running.clone();
        let mut result = None;
        if let Some((runtime, gateway)) = running {
            let mut task = runtime.spawn(operation(gateway));
            result = timeout(route.timeout, &mut task).await.ok().and_then(Result::ok);
            // A gateway may or may not detect that its client has disconnected.
            if self.random.draw_bool(0.5) {
                task.abort();
            }
        }
        let duration = NOW.get() - start;
        if has_time_limit && duration > MAX_ANSWER_TIME && slot.lock().paused_until < start {
            let gateway_index = route.gateway_index;
            let description = format!("gateway{gateway_index} took {duration:?} from {start:?}");
            self.records.lock().slow_answers.push(description);
        }
        (Interval { start_us, end_us: take_timestamp() }, result)
    }

    fn add_write(
        &self,
        key: &str,
        change: Change,
        condition: Option<State>,
    ) -> (WriteId, WriteRequest) {
        let mut records = self.records.lock();
        let state = change.compute_state();
        if let State::Present(version) = state {
            records.changes.insert(version, change.clone());
        }
        let required_change = condition.and_then(|state| records.find_change(state).cloned());
        let request_id = self.random.draw_number(0..u128::MAX);
        let request =
            WriteRequest { key: key.into(), request_id, change, condition: required_change };
        let write = (records.history.add_write(key, state, condition), request);
        // A request ID is not remembered beyond the deletion of its bucket.
        if !key.starts_with(EPHEMERAL_BUCKET) {
            records.sent_writes.push(write.clone());
        }
        write
    }

    async fn write_key(&self, key: &str, change: Change) -> anyhow::Result<()> {
        let known_state = self.records.lock().known_states.get(key).copied();
        let condition =
            known_state.filter(|_| !matches!(change, Change::Delete) && self.random.draw_bool(0.3));
        let (id, request) = self.add_write(key, change, condition);
        for _ in 0..self.random.draw_number(0..3) {
            if self.attempt_write(self.choose_route(), &id, request.clone()).await.is_ok() {
                return Ok(());
            }
            sleep(self.random.draw_duration(4..512)).await;
        }
        self.attempt_write(self.choose_route(), &id, request).await
    }

    /// A PUT follows if `change` fails. Nothing later hides a late commit of `change`.
    async fn write_new_key(&self, route: Route, change: Change) -> anyhow::Result<()> {
        let key = self.generate_new_key();
        let (id, request) = self.add_write(&key, change, None);
        if self.attempt_write(route, &id, request).await.is_err() {
            self.write_key(&key, Change::Put(self.generate_body())).await?;
        }
        Ok(())
    }

    /// A retry must get the first attempt's outcome, although the source changes meanwhile.
    async fn copy_key(&self, source_key: String) -> anyhow::Result<()> {
        self.read_key(self.choose_route(), &source_key, ReadMethod::Head).await?;
        let source = {
            let records = self.records.lock();
            records.find_change(records.known_states[&source_key]).cloned()
        };
        let Some(Change::Put(body)) = source else { return Ok(()) };
        self.write_key(&self.generate_new_key(), Change::Copy { source_key, body }).await
    }

    async fn upload_parts(&self, key: String) -> anyhow::Result<()> {
        let parts = (0..self.random.draw_number(1..=3)).map(|_| self.generate_body()).collect();
        let upload = |gateway: Gateway| gateway.upload_parts(key.clone(), parts);
        let (_, result) = self.call_gateway(self.choose_route(), false, upload).await;
        let completion = result.context("no answer")??;
        // Reclamation may move the parts meanwhile.
        sleep(self.random.draw_duration(16..4096)).await;
        self.write_key(&key, completion).await
    }

    async fn attempt_write(
        &self,
        route: Route,
        id: &WriteId,
        request: WriteRequest,
    ) -> anyhow::Result<()> {
        // Each chunk of a longer body has its own deadline.
        let has_time_limit = match &request.change {
            Change::Put(body) => body.len() <= self.chunk_length,
            Change::Delete => true,
            Change::Copy { .. } | Change::CompleteUpload { .. } => false,
        };
        let write = |gateway: Gateway| gateway.write_object(request);
        let (interval, result) = self.call_gateway(route, has_time_limit, write).await;
        let outcome = match &result {
            Some(Ok(outcome)) => *outcome,
            Some(Err(_)) => Outcome::Error,
            None => Outcome::NoAnswer,
        };
        let result = result.context("no answer").flatten();
        let history = &mut self.records.lock().history;
        history.record_attempt(id, interval, outcome);
        let state = history.keys[&id.key].writes[id.index].new_state;
        let error = result.as_ref().err().map(tracing::field::display);
        tracing::debug!(route.gateway_index, interval.start_us, id.key, ?state, ?outcome, error);
        result.map(drop)
    }

    async fn read_key(&self, route: Route, key: &str, method: ReadMethod) -> anyhow::Result<()> {
        let is_head = method == ReadMethod::Head;
        let read = |gateway: Gateway| gateway.read_object(key.into(), !is_head);
        let (interval, result) = self.call_gateway(route, is_head, read).await;
        let result = result.context("no answer").flatten();
        let mut records = self.records.lock();
        let observation = match &result {
            Ok((state, Some(body)))
                if records
                    .find_change(*state)
                    .is_none_or(|change| change.list_segments().concat() != *body) =>
            {
                Observation::Corrupt(format!("{} wrong bytes for {state:?}", body.len()))
            }
            Ok((state, _)) => {
                records.known_states.insert(key.into(), *state);
                Observation::State(*state)
            }
            Err(_) => Observation::Failed,
        };
        let error = result.as_ref().err().map(tracing::field::display);
        tracing::debug!(route.gateway_index, interval.start_us, key, ?method, ?observation, error);
        records.history.record_read(key, Read { method, interval, observation });
        result.map(drop)
    }

    async fn list_keys(&self, route: Route, start_after: &str) -> anyhow::Result<()> {
        let max_items = self.random.draw_number(1..16);
        let list = |gateway: Gateway| gateway.list_objects(start_after.into(), max_items);
        let (interval, result) = self.call_gateway(route, true, list).await;
        let (items, is_truncated) = result.context("no answer")??;
        self.records.lock().history.record_listing(start_after, &items, is_truncated, interval);
        Ok(())
    }
}
