//! A webhook and a second site that record what they receive.
//!
//! A request takes effect in the clients' process, so it outlives its sender and its timeout.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::TryStreamExt;
use groupstore_checker::history::State;
use groupstore_checker::versions::{Delivery, ReplicaState, StoredVersion, VersionChange};
use groupstore_feed::{
    ChangeKind, Connector, Event, EventSink, RemoteItem, RemoteKey, RemoteMarker, RemoteObject,
    RemotePage, RemoteWrite, Site, SourceObject, Target, TargetError, TargetResult,
    list_replicated_headers,
};
use groupstore_types::VersionId;
use groupstore_types::object::{ETag, Tags};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};

use super::requests::{Change, create_version};
use crate::random::Random;
use crate::world::take_timestamp;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// The webhook refuses one in this many events, each for [`REFUSAL_DURATION`].
const REFUSED_EVENT_INTERVAL: u64 = 61;
const REFUSAL_DURATION: Duration = Duration::from_secs(2);
const SITE_ID: u64 = 1;
const MAX_LISTED_KEYS: usize = 2;

#[derive(Default, Clone, Copy)]
pub struct TargetCondition {
    /// For a request and, separately, for its response.
    pub loss_probability: f64,
    /// Of a delay that may exceed the sender's timeout.
    pub delay_probability: f64,
    /// Delays only the second site's writes, so that later reads and fences overtake them.
    pub delays_site_writes: bool,
}

#[derive(Default)]
pub struct TargetState {
    pub condition: TargetCondition,
    /// Replaces the random duration of each write to the second site.
    pub fixed_transfer_time: Option<Duration>,
    /// Whether the second site is a store without fences and origins.
    pub is_other_store: bool,
    /// Whether its listings are empty, as MinIO's are for the keys below another object.
    pub hides_keys: bool,
    pub deliveries: BTreeMap<String, Vec<Delivery>>,
    /// The webhook refuses the events of these keys, and records the time of each attempt.
    pub refused_keys: BTreeMap<String, Vec<Instant>>,
    pub gap_count: u64,
    pub replica_states: BTreeMap<String, Vec<ReplicaState>>,
    pub objects: BTreeMap<String, RemoteObject>,
    used_write_ids: BTreeSet<u64>,
    /// By the event's sequencer.
    first_refusals: BTreeMap<u64, Instant>,
}

#[derive(Clone)]
pub struct Targets {
    pub random: Random,
    pub runtime: Handle,
    pub state: Arc<Mutex<TargetState>>,
}

fn convert_event(event: &Event) -> VersionChange {
    let id = event.change.version_id.unwrap_or(VersionId::Null).to_string();
    let version = event.change.body.map(|body| create_version(body.etag, body.size));
    match event.change.kind {
        ChangeKind::Delete => VersionChange::Remove(id),
        _ => {
            let content = version.map_or(State::Absent, State::Present);
            VersionChange::Add(StoredVersion { id, content })
        }
    }
}

impl TargetState {
    fn refuse_key(&mut self, event: &Event) -> bool {
        let times = self.refused_keys.get_mut(&event.change.key);
        times.map(|times| times.push(Instant::now())).is_some()
    }

    /// Refuses some events for long enough that they become dead letters, and then accepts them.
    fn refuse_event(&mut self, event: &Event) -> bool {
        if !event.unix_time_ms.is_multiple_of(REFUSED_EVENT_INTERVAL) {
            return false;
        }
        let first_refusal =
            self.first_refusals.entry(event.sequencer.0).or_insert_with(Instant::now);
        first_refusal.elapsed() < REFUSAL_DURATION
    }

    /// `object` is `None` for a deletion.
    fn apply_write(
        &mut self,
        write: RemoteWrite,
        object: Option<RemoteObject>,
        content: State,
    ) -> TargetResult {
        let etag = self.objects.get(&write.key).map(|stored| &stored.etag);
        if !self.used_write_ids.insert(write.write_id) || etag != write.expected_etag.as_ref() {
            return Err(TargetError::Conflict);
        }
        match object {
            Some(object) => self.objects.insert(write.key.clone(), object),
            None => self.objects.remove(&write.key),
        };
        let state = ReplicaState { time_us: take_timestamp(), content };
        tracing::debug!(write.key, ?state, "replicated");
        self.replica_states.entry(write.key).or_default().push(state);
        Ok(())
    }
}

impl Targets {
    async fn send_request<T: Send + 'static>(
        &self,
        handle_request: impl FnOnce(&mut TargetState) -> TargetResult<T> + Send + 'static,
    ) -> TargetResult<T> {
        self.send_delayed_request(Duration::ZERO, handle_request).await
    }

    /// `object` is `None` for a deletion. A transfer lasts long enough for its key to change.
    async fn send_write(
        &self,
        write: &RemoteWrite,
        object: Option<RemoteObject>,
        content: State,
    ) -> TargetResult {
        let is_late = self.state.lock().condition.delays_site_writes;
        let transfer_time = self.random.draw_duration(if is_late { 512..4096 } else { 4..256 });
        let transfer_time = self.state.lock().fixed_transfer_time.unwrap_or(transfer_time);
        let write = write.clone();
        let apply_write = move |state: &mut TargetState| state.apply_write(write, object, content);
        self.send_delayed_request(transfer_time, apply_write).await
    }

    async fn send_delayed_request<T: Send + 'static>(
        &self,
        extra_delay: Duration,
        handle_request: impl FnOnce(&mut TargetState) -> TargetResult<T> + Send + 'static,
    ) -> TargetResult<T> {
        let TargetCondition { loss_probability, delay_probability, .. } =
            self.state.lock().condition;
        let max_delay_ms = if self.random.draw_bool(delay_probability) { 8192 } else { 16 };
        let delay = extra_delay + self.random.draw_duration(max_delay_ms / 16..max_delay_ms);
        let [is_request_lost, is_response_lost] =
            [(); 2].map(|()| self.random.draw_bool(loss_probability));
        let state = self.state.clone();
        let request = self.runtime.spawn(async move {
            sleep(delay).await;
            let result = (!is_request_lost).then(|| handle_request(&mut state.lock()));
            result.filter(|_| !is_response_lost)
        });
        match timeout(REQUEST_TIMEOUT, request).await {
            Ok(Ok(Some(result))) => result,
            _ => Err(TargetError::Unavailable("no answer".into())),
        }
    }
}

impl Connector for Targets {
    fn connect_webhook(&self, _: &Target) -> Arc<dyn EventSink> {
        Arc::new(self.clone())
    }

    fn connect_site(&self, _: &Target, _: &str) -> Arc<dyn Site> {
        Arc::new(self.clone())
    }
}

#[async_trait]
impl EventSink for Targets {
    async fn deliver_events(&self, _: &str, events: &[Event]) -> TargetResult {
        let events = events.to_vec();
        self.send_request(|state| {
            let is_refused = events.iter().filter(|event| state.refuse_key(event)).count() > 0;
            if is_refused || events.iter().any(|event| state.refuse_event(event)) {
                return Err(TargetError::Rejected("refused".into()));
            }
            for event in events {
                let sequencer = event.sequencer.0;
                let change = convert_event(&event);
                let delivery = Delivery { time_us: take_timestamp(), sequencer, change };
                tracing::debug!(event.change.key, ?delivery);
                state.deliveries.entry(event.change.key).or_default().push(delivery);
            }
            Ok(())
        })
        .await
    }

    async fn deliver_gap(&self, _: &str) -> TargetResult {
        self.state.lock().gap_count += 1;
        Ok(())
    }

    async fn deliver_erasure(&self, bucket_name: &str) -> TargetResult {
        self.deliver_gap(bucket_name).await
    }
}

#[async_trait]
impl Site for Targets {
    async fn fetch_site_id(&self) -> TargetResult<Option<u64>> {
        self.send_request(|state| Ok((!state.is_other_store).then_some(SITE_ID))).await
    }

    async fn fetch_replication_start(&self) -> TargetResult<Option<u64>> {
        self.send_request(|_| Ok(None)).await
    }

    async fn head_object(&self, key: &str) -> TargetResult<RemoteKey> {
        let key = key.to_owned();
        let object = self.send_request(move |state| Ok(state.objects.get(&key).cloned())).await?;
        Ok(RemoteKey { object, ..Default::default() })
    }

    async fn compute_plain_etag(&self, key: &str, _: &RemoteObject) -> TargetResult<ETag> {
        unreachable!("the object with key={key} is not encrypted")
    }

    async fn get_tags(&self, _: &str) -> TargetResult<Tags> {
        self.send_request(|_| Ok(Tags::new())).await
    }

    async fn list_objects(&self, start_after: &str) -> TargetResult<RemotePage> {
        let range = (Bound::Excluded(start_after.to_owned()), Bound::Unbounded);
        self.send_request(move |state| {
            let mut items =
                state.objects.range(range).filter(|_| !state.hides_keys).map(|(key, object)| {
                    RemoteItem { key: key.clone(), size: object.size, etag: object.etag.clone() }
                });
            let page_items = items.by_ref().take(MAX_LISTED_KEYS).collect();
            Ok(RemotePage { items: page_items, is_truncated: items.next().is_some() })
        })
        .await
    }

    async fn put_object(&self, write: &RemoteWrite, source: &SourceObject) -> TargetResult {
        let digest = &source.value.digest;
        let download = async { source.open_range(0..digest.size).await?.try_collect().await };
        let segments: Vec<_> =
            download.await.map_err(|error| TargetError::Unavailable(error.to_string()))?;
        let content = Change::Put(segments.concat().into()).compute_state();
        let object = RemoteObject {
            size: digest.size,
            etag: digest.etag.to_string(),
            plain_etag: Some(digest.etag.to_string()),
            modified_unix_ms: write.origin.modified_unix_ms,
            headers: list_replicated_headers(&source.value),
            rewrites_headers: false,
            origin: (!self.state.lock().is_other_store).then_some(write.origin),
            tags_origin: None,
            has_customer_key: false,
            marker: RemoteMarker::Unknown,
        };
        self.send_write(write, Some(object), content).await
    }

    async fn put_tags(&self, write: &RemoteWrite, tags: &Tags) -> TargetResult {
        unreachable!("no client sets tags, but {write:?} has tags={tags:?}")
    }

    async fn delete_object(&self, write: &RemoteWrite) -> TargetResult {
        self.send_write(write, None, State::Absent).await
    }

    async fn fence_unnamed_write(&self, write_id: u64) -> TargetResult {
        self.fence_write("", write_id).await
    }

    async fn fence_write(&self, _: &str, write_id: u64) -> TargetResult {
        self.send_request(move |state| {
            state.used_write_ids.insert(write_id);
            Ok(())
        })
        .await
    }
}
