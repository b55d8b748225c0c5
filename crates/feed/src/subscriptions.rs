//! Changes the targets and subscriptions.
//!
//! Invariant: a call that adds a subscription returns only after every shard records the bucket's
//! changes for it. If the call is interrupted, the workers finish the installation.

use std::time::Duration;

use futures::future::try_join_all;
use groupstore_consensus::ExecuteError;
use groupstore_controller::catalog::{
    self, Bucket, FeedDocument, ReplacementResult, RequestOutcome,
};
use groupstore_controller::{ControllerClient, ControllerError, protocol};
use groupstore_index::IndexClient;
use groupstore_index::feed::{
    Action, ConsumerId, ConsumerRequest, DeadLetterQueue, ListDeadLetters,
};
use groupstore_types::{BucketId, RequestId, ShardId};
use tokio::time::Instant;

use crate::consumer::run_action;
use crate::{
    DeadLetterReader, FeedSettings, NotificationRule, ReplicationRule, Subscription,
    SubscriptionKind, Target,
};

const MAX_DOCUMENT_BYTES: usize = 512 << 10;
const MAX_SUBSCRIPTION_COUNT: usize = 1000;

#[derive(Debug, thiserror::Error)]
pub enum SubscriptionError {
    /// The request cannot succeed. The text is for the caller, and holds no secret.
    #[error("{0}")]
    Invalid(String),
    #[error(transparent)]
    Controller(#[from] ControllerError),
    #[error("index: {0}")]
    Index(#[from] ExecuteError),
}

type Result<T = ()> = std::result::Result<T, SubscriptionError>;

macro_rules! refuse {
    ($($argument:tt)+) => { return Err(SubscriptionError::Invalid(format!($($argument)+))) };
}

/// Every change is idempotent, so a call that failed can be repeated.
#[derive(Clone)]
pub struct Subscriptions {
    pub controller: ControllerClient,
    pub index: IndexClient,
    /// The limit of each call.
    pub timeout: Duration,
}

fn encode_document(settings: &FeedSettings) -> Result<FeedDocument> {
    let document = FeedDocument { revision: settings.revision, bytes: settings.encode() };
    if document.bytes.len() > MAX_DOCUMENT_BYTES
        || settings.subscriptions.len() > MAX_SUBSCRIPTION_COUNT
    {
        refuse!(
            "a cluster's targets and rules are limited to {MAX_DOCUMENT_BYTES} bytes, and to \
             {MAX_SUBSCRIPTION_COUNT} pairs of a bucket and a target"
        );
    }
    Ok(document)
}

fn decode_document(document: FeedDocument) -> Result<FeedSettings> {
    if document.bytes.is_empty() {
        return Ok(FeedSettings::default());
    }
    match FeedSettings::decode(&document.bytes) {
        Ok(settings) => Ok(FeedSettings { revision: document.revision, ..settings }),
        Err(error) => refuse!("cannot decode the targets and subscriptions: {error}"),
    }
}

fn check_target(settings: &FeedSettings, name: &str, needs_webhook: bool) -> Result {
    match settings.find_target(name) {
        None => refuse!("target={name:?} does not exist; see `groupstore admin create-target`"),
        Some(target) if target.is_webhook() == needs_webhook => Ok(()),
        Some(_) if needs_webhook => refuse!("target={name:?} is an S3 endpoint, not a webhook"),
        Some(_) => refuse!("target={name:?} is a webhook, not an S3 endpoint"),
    }
}

impl Subscriptions {
    pub(crate) fn compute_deadline(&self) -> Instant {
        Instant::now() + self.timeout
    }

    /// Linearizable.
    pub async fn fetch_settings(&self) -> Result<FeedSettings> {
        Ok(self.fetch_other_revision(0).await?.unwrap_or_default())
    }

    /// Returns `None` if `known_revision` is current.
    pub(crate) async fn fetch_other_revision(
        &self,
        known_revision: u64,
    ) -> Result<Option<FeedSettings>> {
        let query = protocol::Query::Catalog(catalog::Query::GetFeeds { known_revision });
        let document: Option<_> =
            self.controller.run_query(&query, self.compute_deadline()).await?;
        document.map(decode_document).transpose()
    }

    /// Stores `settings` unless another change followed their revision. Returns the current ones.
    pub(crate) async fn store_settings(
        &self,
        settings: &FeedSettings,
        min_revision: u64,
        deadline: Instant,
    ) -> Result<FeedSettings> {
        let document = encode_document(settings)?;
        let command =
            protocol::Command::Catalog(catalog::Command::ReplaceFeeds { document, min_revision });
        decode_document(self.controller.run_command(&command, deadline).await?)
    }

    /// Repeats `edit`, which must be idempotent, until it no longer changes the stored settings.
    async fn edit_settings(
        &self,
        edit: impl Fn(&mut FeedSettings) -> Result,
    ) -> Result<FeedSettings> {
        let deadline = self.compute_deadline();
        let mut stored = self.fetch_settings().await?;
        loop {
            let mut edited = stored.clone();
            edit(&mut edited)?;
            if edited == stored {
                return Ok(stored);
            }
            stored = self.store_settings(&edited, 0, deadline).await?;
        }
    }

    /// Applies `edit` together with the record of `request_id`. Returns `None` for a duplicate.
    async fn edit_settings_once(
        &self,
        request_id: RequestId,
        edit: impl Fn(&mut FeedSettings) -> Result,
    ) -> Result<Option<FeedSettings>> {
        let deadline = self.compute_deadline();
        let mut settings = self.fetch_settings().await?;
        loop {
            let document = match edit(&mut settings).and_then(|()| encode_document(&settings)) {
                Ok(document) => document,
                // A duplicate can have become invalid, for example because its target was deleted.
                Err(error) => {
                    let query = protocol::Query::Catalog(catalog::Query::FindRequest(request_id));
                    let outcome: Option<RequestOutcome> =
                        self.controller.run_query(&query, deadline).await?;
                    return outcome.map(|_| None).ok_or(error);
                }
            };
            let command = catalog::Command::ReplaceFeedsOnce { request_id, document };
            match self
                .controller
                .run_command(&protocol::Command::Catalog(command), deadline)
                .await?
            {
                ReplacementResult::Applied(stored) => return decode_document(stored).map(Some),
                ReplacementResult::Duplicate => return Ok(None),
                ReplacementResult::Conflict(stored) => settings = decode_document(stored)?,
            }
        }
    }

    /// Changes an existing target only if `replaces` is set.
    pub async fn create_target(&self, target: Target, replaces: bool) -> Result {
        let name = &target.name;
        let edit = |settings: &mut FeedSettings| {
            match settings.targets.iter_mut().find(|stored| stored.name == *name) {
                None => settings.targets.push(target.clone()),
                Some(stored) if stored.is_webhook() != target.is_webhook() => {
                    refuse!("target={name:?} exists with another protocol; delete it first")
                }
                Some(stored) if replaces || *stored == target => *stored = target.clone(),
                Some(_) => refuse!("target={name:?} exists with other settings; add --replace"),
            }
            Ok(())
        };
        self.edit_settings(edit).await.map(drop)
    }

    /// Refuses while an existing bucket uses the target. What deleted buckets have not yet
    /// delivered to it is discarded.
    pub async fn delete_target(&self, name: &str, is_deleted: impl Fn(BucketId) -> bool) -> Result {
        let edit = |settings: &mut FeedSettings| {
            settings.targets.retain(|target| target.name != name);
            for removed in settings.subscriptions.extract_if(.., |used| used.target_name == name) {
                if !is_deleted(removed.bucket_id) {
                    refuse!("bucket={:?} still uses target={name:?}", removed.bucket_name);
                }
            }
            Ok(())
        };
        self.edit_settings(edit).await.map(drop)
    }

    /// Replaces all notification rules of `bucket`. A target that keeps a rule keeps its cursors.
    /// Returns false, and leaves the rules unchanged, if `request_id` was applied before.
    pub async fn set_notifications(
        &self,
        bucket: &Bucket,
        rules: &[NotificationRule],
        request_id: RequestId,
    ) -> Result<bool> {
        if let Some(rule) = rules.iter().find(|rule| rule.filter.decode_key_filters().is_none()) {
            refuse!("the filter of rule={:?} must be URL-encoded UTF-8; write % as %25", rule.id);
        }
        let edit = |settings: &mut FeedSettings| {
            settings.subscriptions.retain(|subscription| {
                subscription.bucket_id != bucket.id
                    || matches!(subscription.kind, SubscriptionKind::Replication(_))
                    || rules.iter().any(|rule| rule.target_name == subscription.target_name)
            });
            for NotificationRule { target_name, .. } in rules {
                check_target(settings, target_name, true)?;
                let own_rules = rules.iter().filter(|rule| rule.target_name == *target_name);
                let kind = SubscriptionKind::Notification(own_rules.cloned().collect());
                self.put_subscription(settings, bucket, target_name, kind);
            }
            Ok(())
        };
        let (settings, is_applied) = match self.edit_settings_once(request_id, edit).await? {
            Some(settings) => (settings, true),
            // The attempt that was applied may have ended before its installation.
            None => (self.fetch_settings().await?, false),
        };
        self.install_consumers(&settings, bucket.id).await?;
        Ok(is_applied)
    }

    /// Starts a replication, or changes whether it replicates deletions.
    pub async fn start_replication(
        &self,
        bucket: &Bucket,
        target_name: &str,
        rule: ReplicationRule,
    ) -> Result<Subscription> {
        let find_subscription = |settings: &FeedSettings| {
            let mut subscriptions = settings.list_subscriptions(bucket.id);
            subscriptions.find(|subscription| subscription.target_name == target_name).cloned()
        };
        let edit = |settings: &mut FeedSettings| {
            check_target(settings, target_name, false)?;
            for other in &settings.subscriptions {
                let SubscriptionKind::Replication(other_rule) = &other.kind else { continue };
                if other.target_name == target_name
                    && (other.bucket_id == bucket.id)
                        != (other_rule.target_bucket == rule.target_bucket)
                {
                    refuse!(
                        "bucket={:?} already replicates to target_bucket={:?} of \
                         target={target_name:?}",
                        other.bucket_name,
                        other_rule.target_bucket
                    );
                }
            }
            let kind = SubscriptionKind::Replication(rule.clone());
            self.put_subscription(settings, bucket, target_name, kind);
            Ok(())
        };
        let settings = self.edit_settings(edit).await?;
        self.run_in_shards(bucket.id, Action::EnableTimestamps).await?;
        self.install_consumers(&settings, bucket.id).await?;
        Ok(find_subscription(&settings).expect("the edit adds the subscription"))
    }

    /// Makes a replication compare every object with the target again, as it does after a gap.
    /// With `prunes`, it deletes every object that only the target has.
    pub async fn resynchronize(&self, subscription: &Subscription, prunes: bool) -> Result {
        let Subscription { bucket_id, id: consumer_id, .. } = *subscription;
        let requests = vec![ConsumerRequest::Resynchronize { prunes }];
        self.run_in_shards(bucket_id, Action::AppendRequests { consumer_id, requests }).await
    }

    /// Returns a reader of one shard's dead letters whose keys start with `prefix`.
    pub fn read_dead_letters(
        &self,
        subscription: &Subscription,
        shard_id: ShardId,
        prefix: &str,
    ) -> DeadLetterReader<'_> {
        let queue =
            DeadLetterQueue { bucket_id: subscription.bucket_id, consumer_id: subscription.id };
        let query =
            ListDeadLetters { prefix: prefix.into(), ..ListDeadLetters::new(queue, usize::MAX) };
        DeadLetterReader { index: &self.index, shard_id, query, timeout: self.timeout }
    }

    pub async fn retry_dead_letters(&self, subscription: &Subscription) -> Result {
        let Subscription { bucket_id, id: consumer_id, .. } = *subscription;
        let requests = vec![ConsumerRequest::RetryDeadLetters];
        self.run_in_shards(bucket_id, Action::AppendRequests { consumer_id, requests }).await
    }

    /// Discards what the subscription has not delivered yet.
    pub async fn remove_subscription(&self, subscription: &Subscription) -> Result {
        let edit = |settings: &mut FeedSettings| {
            settings.subscriptions.retain(|other| other.id != subscription.id);
            Ok(())
        };
        self.install_consumers(&self.edit_settings(edit).await?, subscription.bucket_id).await
    }

    fn put_subscription(
        &self,
        settings: &mut FeedSettings,
        bucket: &Bucket,
        target_name: &str,
        kind: SubscriptionKind,
    ) {
        let is_same = |other: &&mut Subscription| {
            other.bucket_id == bucket.id && other.target_name == target_name
        };
        let environment = self.controller.rpc_client().environment();
        match settings.subscriptions.iter_mut().find(is_same) {
            Some(subscription) => subscription.kind = kind,
            None => settings.subscriptions.push(Subscription {
                id: ConsumerId(u64::from_le_bytes(environment.generate_bytes())),
                bucket_id: bucket.id,
                bucket_name: bucket.name.clone(),
                site_id: crate::compute_site_id(bucket),
                target_name: target_name.into(),
                created_unix_ms: environment.system.get_unix_time_ms(),
                kind,
            }),
        }
    }

    async fn install_consumers(&self, settings: &FeedSettings, bucket_id: BucketId) -> Result {
        let consumer_ids = settings.list_consumer_ids(bucket_id);
        let action = Action::InstallConsumers { revision: settings.revision, consumer_ids };
        self.run_in_shards(bucket_id, action).await
    }

    async fn run_in_shards(&self, bucket_id: BucketId, action: Action) -> Result {
        let deadline = self.compute_deadline();
        let commands = (self.index.list_shards())
            .map(|shard_id| run_action(&self.index, shard_id, bucket_id, action.clone(), deadline));
        for outcome in try_join_all(commands).await? {
            if let Err(rejection) = outcome {
                refuse!("a shard refused the change: {rejection}");
            }
        }
        Ok(())
    }
}
