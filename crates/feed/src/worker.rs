//! Runs the consumers of the shards that this gateway owns, and keeps those shards' feeds in order.
//!
//! Ownership follows the cluster map and only divides the work. No promise depends on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join;
use groupstore_consensus::ExecuteError;
use groupstore_consensus::store::SpaceLevel;
use groupstore_controller::{ClusterMap, ControllerClient, MapWatch, Role};
use groupstore_index::feed::{Action, BucketFeed, ConsumerId, FeedState, ListFeeds, Sequence};
use groupstore_index::get_raft_group_id;
use groupstore_index::protocol::Receipt;
use groupstore_object_store::{Catalog, ObjectStore, RequestContext, create_deadline};
use groupstore_runtime::warn_rate_limited;
use groupstore_types::{BucketId, NodeId, ShardId};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::consumer::{Consumer, FeedSignal, OwnershipLost, retry_index_call, run_action};
use crate::limiter::{TargetLimiter, compute_permit_count};
use crate::notifier::{Webhook, deliver_notifications};
use crate::replication::{Replication, replicate_shard};
use crate::{
    Connector, FeedSettings, Subscription, SubscriptionError, SubscriptionKind, Subscriptions,
    Target, fetch_statuses,
};

const SETTINGS_INTERVAL: Duration = Duration::from_millis(250);
/// Adds up to this much to the delay of an event, and lets that many changes share a request.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const UPKEEP_INTERVAL: Duration = Duration::from_secs(2);
pub(crate) const RESTART_DELAY: Duration = Duration::from_millis(500);
/// Applies while a shard's disks are nearly full, so that a slow consumer does not stop uploads.
const LOW_SPACE_RETENTION: Duration = Duration::from_secs(60);
/// How often a feed whose consumers do not advance is searched for entries beyond the retention.
const MAX_EXPIRY_INTERVAL: Duration = Duration::from_secs(60);
/// The concurrent requests of one gateway to one target.
const MAX_WEBHOOK_REQUEST_COUNT: usize = 32;
/// Also bounds the memory of the downloads.
const MAX_SITE_REQUEST_COUNT: usize = 256;

pub struct FeedWorker {
    pub objects: Arc<ObjectStore>,
    pub controller: ControllerClient,
    pub connector: Arc<dyn Connector>,
    /// How long a change waits for its slowest consumer.
    pub retention: Duration,
    /// The concurrent requests to all targets. Each target gets an equal share.
    pub connection_limit: usize,
}

/// Aborts its task when it is dropped.
struct TaskGuard(JoinHandle<()>);

impl Drop for TaskGuard {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// A subscription with the client of its target, which all shards share.
struct Connection {
    subscription: Arc<Subscription>,
    target: Target,
    limiter: Arc<TargetLimiter>,
    client: TargetClient,
}

enum TargetClient {
    Webhook(Webhook),
    Site(Arc<Replication>),
}

#[derive(Default)]
struct ActiveSettings {
    settings: FeedSettings,
    connections: BTreeMap<ConsumerId, Arc<Connection>>,
    /// By the target's name.
    limiters: BTreeMap<String, Arc<TargetLimiter>>,
}

/// Spares a shard the commands that would trim nothing, such as those for a target that is down.
struct TrimHistory {
    /// The slowest cursor of each feed at its last trim.
    positions: BTreeMap<BucketId, Sequence>,
    cleared_at: Instant,
}

struct Context {
    worker: FeedWorker,
    subscriptions: Subscriptions,
    maps: MapWatch,
    active: watch::Sender<Arc<ActiveSettings>>,
    /// The highest revision that a shard has shown.
    max_shard_revision: AtomicU64,
    started_at: Instant,
}

/// Rendezvous hashing: a gateway that starts or stops moves only its own share.
fn find_owner(map: &ClusterMap, shard_id: ShardId) -> Option<NodeId> {
    let gateways = map.list_nodes(Role::Gateway).filter(|(_, node)| node.is_up);
    gateways.map(|(node_id, _)| node_id).max_by_key(|node_id| {
        twox_hash::XxHash3_64::oneshot_with_seed(node_id.0, &shard_id.0.to_be_bytes())
    })
}

impl FeedWorker {
    pub async fn run(self, node_id: NodeId, mut maps: MapWatch) {
        let index = self.objects.index().clone();
        let controller = self.controller.clone();
        let context = Arc::new(Context {
            worker: self,
            subscriptions: Subscriptions { controller, index, timeout: UPKEEP_INTERVAL },
            maps: maps.clone(),
            active: watch::Sender::default(),
            max_shard_revision: AtomicU64::new(0),
            started_at: Instant::now(),
        });
        let _refresh = TaskGuard(tokio::spawn(context.clone().refresh_periodically()));
        let mut owned_shards = BTreeMap::new();
        loop {
            let map = maps.borrow_and_update().clone();
            for shard_id in context.subscriptions.index.list_shards() {
                if find_owner(&map, shard_id) == Some(node_id) {
                    let start = || TaskGuard(tokio::spawn(context.clone().serve_shard(shard_id)));
                    owned_shards.entry(shard_id).or_insert_with(start);
                } else {
                    owned_shards.remove(&shard_id);
                }
            }
            if maps.changed().await.is_err() {
                return;
            }
        }
    }
}

impl Context {
    fn get_active(&self) -> Arc<ActiveSettings> {
        self.active.borrow().clone()
    }

    /// All shards wake at the same times, so that their queries and commands share messages.
    async fn wait_for_tick(&self, interval: Duration) {
        let phase_nanoseconds = self.started_at.elapsed().as_nanos() % interval.as_nanos();
        sleep(interval - Duration::from_nanos(phase_nanoseconds as u64)).await;
    }

    async fn refresh_periodically(self: Arc<Self>) {
        loop {
            if let Err(error) = self.refresh_settings().await {
                warn_rate_limited!(%error, "cannot refresh the targets and subscriptions");
            }
            sleep(SETTINGS_INTERVAL).await;
        }
    }

    async fn refresh_settings(&self) -> Result<(), SubscriptionError> {
        let active = self.get_active();
        let shard_revision = self.max_shard_revision.load(Relaxed);
        let changed = self.subscriptions.fetch_other_revision(active.settings.revision).await?;
        let current = changed.as_ref().unwrap_or(&active.settings);
        if current.revision < shard_revision {
            // The controller was recovered from older state than the shards have seen.
            self.subscriptions
                .store_settings(current, shard_revision + 1, create_deadline())
                .await?;
        } else if let Some(settings) = changed {
            let limiters = self.create_limiters(&settings, &active);
            let connections = settings.subscriptions.iter().filter_map(|subscription| {
                let target = settings.find_target(&subscription.target_name)?;
                let limiter = &limiters[&target.name];
                let unchanged = active.connections.get(&subscription.id).filter(|connection| {
                    *connection.subscription == *subscription
                        && connection.target == *target
                        && Arc::ptr_eq(&connection.limiter, limiter)
                });
                let connect = || {
                    Arc::new(self.connect_target(&settings, subscription, target, limiter.clone()))
                };
                Some((subscription.id, unchanged.cloned().unwrap_or_else(connect)))
            });
            let connections = connections.collect();
            self.active.send_replace(Arc::new(ActiveSettings { settings, connections, limiters }));
        }
        Ok(())
    }

    /// Returns one limiter for each target in use, and keeps those whose share is unchanged.
    fn create_limiters(
        &self,
        settings: &FeedSettings,
        active: &ActiveSettings,
    ) -> BTreeMap<String, Arc<TargetLimiter>> {
        let used_names = BTreeSet::from_iter(settings.subscriptions.iter().map(|x| &x.target_name));
        let used_targets =
            settings.targets.iter().filter(|target| used_names.contains(&target.name));
        let create_entry = |target: &Target| {
            let max_count = if target.is_webhook() {
                MAX_WEBHOOK_REQUEST_COUNT
            } else {
                MAX_SITE_REQUEST_COUNT
            };
            let count =
                compute_permit_count(self.worker.connection_limit, used_names.len(), max_count);
            let unchanged =
                active.limiters.get(&target.name).filter(|x| x.get_permit_count() == count);
            let limiter = unchanged.cloned().unwrap_or_else(|| Arc::new(TargetLimiter::new(count)));
            (target.name.clone(), limiter)
        };
        used_targets.map(create_entry).collect()
    }

    fn connect_target(
        &self,
        settings: &FeedSettings,
        subscription: &Subscription,
        target: &Target,
        limiter: Arc<TargetLimiter>,
    ) -> Connection {
        let FeedWorker { objects, connector, .. } = &self.worker;
        let subscription = Arc::new(subscription.clone());
        let client = match subscription.kind.clone() {
            SubscriptionKind::Notification(rules) => {
                let sink = connector.connect_webhook(target);
                let bucket_name = &subscription.bucket_name;
                TargetClient::Webhook(Webhook::new(
                    bucket_name,
                    rules,
                    sink,
                    limiter.clone(),
                    settings.list_predecessors(&subscription),
                ))
            }
            SubscriptionKind::Replication(rule) => {
                let site = connector.connect_site(target, &rule.target_bucket);
                let objects = objects.clone();
                let maps = self.maps.clone();
                let replication = Replication::new(
                    objects,
                    maps,
                    subscription.clone(),
                    rule,
                    site,
                    limiter.clone(),
                );
                TargetClient::Site(Arc::new(replication))
            }
        };
        Connection { subscription, target: target.clone(), limiter, client }
    }

    async fn serve_shard(self: Arc<Self>, shard_id: ShardId) {
        let maintain_periodically = async {
            let mut history =
                TrimHistory { positions: BTreeMap::new(), cleared_at: Instant::now() };
            loop {
                self.wait_for_tick(UPKEEP_INTERVAL).await;
                if let Err(error) = self.maintain_feeds(shard_id, &mut history).await {
                    warn_rate_limited!(%shard_id, %error, "cannot maintain a shard's change feeds");
                }
                if shard_id == ShardId(0)
                    && let Err(error) = self.remove_finished_subscriptions().await
                {
                    warn_rate_limited!(%error, "cannot remove the subscriptions of deleted buckets");
                }
            }
        };
        join(self.run_consumers(shard_id), maintain_periodically).await.0
    }

    async fn list_feeds(&self, shard_id: ShardId) -> Vec<BucketFeed> {
        let attempt = |deadline| self.subscriptions.index.query(shard_id, ListFeeds, deadline);
        let feeds = retry_index_call(attempt).await;
        let revision = feeds.iter().map(|feed| feed.state.revision).max().unwrap_or(0);
        self.max_shard_revision.fetch_max(revision, Relaxed);
        feeds
    }

    /// One query finds the new entries of all the shard's consumers.
    async fn run_consumers(&self, shard_id: ShardId) {
        struct RunningConsumer {
            connection: Arc<Connection>,
            signal: watch::Sender<FeedSignal>,
            _task: TaskGuard,
        }
        let mut running = BTreeMap::<ConsumerId, RunningConsumer>::new();
        loop {
            if self.get_active().connections.is_empty() {
                running.clear();
                let mut changes = self.active.subscribe();
                drop(changes.wait_for(|active| !active.connections.is_empty()).await);
            }
            let feeds = self.list_feeds(shard_id).await;
            let active = self.get_active();
            running.retain(|id, consumer| {
                let connection = active.connections.get(id);
                connection.is_some_and(|connection| Arc::ptr_eq(connection, &consumer.connection))
            });
            for BucketFeed { state, .. } in feeds {
                let signal = FeedSignal { head: state.head, revision: active.settings.revision };
                for id in state.cursors.iter().map(|cursor| cursor.consumer_id) {
                    let Some(connection) = active.connections.get(&id).cloned() else { continue };
                    let consumer = running.entry(id).or_insert_with(|| {
                        let (signal, receiver) = watch::channel(signal);
                        let objects = self.worker.objects.clone();
                        let task = connection.clone().consume_shard(objects, shard_id, receiver);
                        RunningConsumer { connection, signal, _task: TaskGuard(tokio::spawn(task)) }
                    });
                    consumer
                        .signal
                        .send_if_modified(|old| std::mem::replace(old, signal) != signal);
                }
            }
            self.wait_for_tick(POLL_INTERVAL).await;
        }
    }

    /// Finishes interrupted changes of subscriptions, and removes the entries that are due.
    async fn maintain_feeds(
        &self,
        shard_id: ShardId,
        history: &mut TrimHistory,
    ) -> Result<(), ExecuteError> {
        let index = &self.subscriptions.index;
        let active = self.get_active();
        let feeds = self.list_feeds(shard_id).await;
        let mut states = BTreeMap::from_iter(feeds.into_iter().map(|x| (x.bucket_id, x.state)));
        for subscription in &active.settings.subscriptions {
            states.entry(subscription.bucket_id).or_insert_with(FeedState::default);
        }
        let retention = match index.groups().get_space_level(get_raft_group_id(shard_id)) {
            SpaceLevel::Normal => self.worker.retention,
            _ => self.worker.retention.min(LOW_SPACE_RETENTION),
        };
        if history.cleared_at.elapsed() >= MAX_EXPIRY_INTERVAL.min(retention / 8) {
            *history = TrimHistory { positions: BTreeMap::new(), cleared_at: Instant::now() };
        }
        for (bucket_id, state) in states {
            let run = |action| run_action(index, shard_id, bucket_id, action, create_deadline());
            let revision = active.settings.revision;
            let consumer_ids = active.settings.list_consumer_ids(bucket_id);
            let installed_ids = BTreeSet::from_iter(state.cursors.iter().map(|x| x.consumer_id));
            if state.revision < revision && !installed_ids.iter().eq(&consumer_ids) {
                _ = run(Action::InstallConsumers { revision, consumer_ids }).await?;
            }
            let slowest_position = state.cursors.iter().map(|cursor| cursor.position).min();
            let slowest_position = slowest_position.unwrap_or(state.head);
            let has_advanced = history.positions.get(&bucket_id) != Some(&slowest_position);
            if has_advanced && state.trimmed_through < state.head || state.watch.is_some() {
                let trim = Action::Trim { retention_ms: retention.as_millis() as u64 };
                while run(trim.clone()).await? == Ok(Receipt::CleanupPending) {}
                history.positions.insert(bucket_id, slowest_position);
            }
        }
        Ok(())
    }

    /// The subscriptions of a deleted bucket remain until they have delivered its last changes, and
    /// have checked for its late writes.
    async fn remove_finished_subscriptions(
        &self,
    ) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        let mut settings = self.get_active().settings.clone();
        if settings.subscriptions.is_empty() {
            return Ok(());
        }
        let buckets = Catalog::new(self.worker.controller.clone())
            .list_buckets(&RequestContext::start_now())
            .await?;
        let is_deleted =
            |x: &mut Subscription| buckets.iter().all(|bucket| bucket.id != x.bucket_id);
        let deleted = settings.subscriptions.extract_if(.., is_deleted).collect();
        let remaining = std::mem::replace(&mut settings.subscriptions, deleted);
        let statuses =
            fetch_statuses(&self.subscriptions.index, &settings, create_deadline()).await;
        for (subscription, status) in settings.subscriptions.iter().zip(statuses) {
            // A recheck could take the copy of a re-created bucket for a late write.
            let has_successor = remaining.iter().any(|other| {
                other.bucket_name == subscription.bucket_name
                    && other.target_name == subscription.target_name
            });
            if status.is_caught_up
                && (has_successor || !self.subscriptions.has_late_writes(subscription).await?)
            {
                self.subscriptions.remove_subscription(subscription).await?;
            }
        }
        Ok(())
    }
}

impl Connection {
    async fn consume_shard(
        self: Arc<Self>,
        objects: Arc<ObjectStore>,
        shard_id: ShardId,
        signal: watch::Receiver<FeedSignal>,
    ) {
        loop {
            let objects = objects.clone();
            let subscription = self.subscription.clone();
            let Err(OwnershipLost) = async {
                let consumer =
                    Consumer::load(objects, subscription, shard_id, signal.clone()).await?;
                match &self.client {
                    TargetClient::Webhook(webhook) => {
                        deliver_notifications(consumer, webhook).await
                    }
                    TargetClient::Site(replication) => replicate_shard(consumer, replication).await,
                }
            }
            .await;
            sleep(RESTART_DELAY).await;
        }
    }
}
