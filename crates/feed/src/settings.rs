//! Targets and subscriptions. The controller stores them as one document.

use groupstore_controller::catalog::{Bucket, Credential};
use groupstore_index::feed::ConsumerId;
use groupstore_types::BucketId;
use serde::{Deserialize, Serialize};

use crate::EventFilter;

/// A queue configuration names a target by this prefix and the target's name.
pub const TARGET_ARN_PREFIX: &str = "arn:groupstore:target:::";

#[derive(Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedSettings {
    /// Rises with every change. It is the controller's, and not part of the document.
    #[serde(skip)]
    pub revision: u64,
    pub targets: Vec<Target>,
    pub subscriptions: Vec<Subscription>,
}

impl FeedSettings {
    pub fn find_target(&self, name: &str) -> Option<&Target> {
        self.targets.iter().find(|target| target.name == name)
    }

    pub fn list_subscriptions(&self, bucket_id: BucketId) -> impl Iterator<Item = &Subscription> {
        self.subscriptions.iter().filter(move |subscription| subscription.bucket_id == bucket_id)
    }

    /// In ascending order.
    pub fn list_consumer_ids(&self, bucket_id: BucketId) -> Vec<ConsumerId> {
        let mut ids = Vec::from_iter(self.list_subscriptions(bucket_id).map(|found| found.id));
        ids.sort();
        ids
    }
}

/// Deliberately not `Debug`, which keeps its secrets out of logs.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    pub name: String,
    /// A webhook's path and query can hold a secret.
    pub url: String,
    /// The PEM certificates to trust instead of the system's.
    pub ca_certificates: Option<String>,
    pub protocol: TargetProtocol,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum TargetProtocol {
    /// `authorization` is the value of that header.
    Webhook {
        authorization: Option<String>,
    },
    S3 {
        region: String,
        credential: Credential,
    },
}

impl Target {
    pub fn is_webhook(&self) -> bool {
        matches!(self.protocol, TargetProtocol::Webhook { .. })
    }
}

/// One bucket's use of one target.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    pub id: ConsumerId,
    pub bucket_id: BucketId,
    pub bucket_name: String,
    /// See [`compute_site_id`].
    pub site_id: u64,
    pub target_name: String,
    pub created_unix_ms: u64,
    pub kind: SubscriptionKind,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubscriptionKind {
    Notification(Vec<NotificationRule>),
    Replication(ReplicationRule),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotificationRule {
    pub id: String,
    pub target_name: String,
    pub filter: EventFilter,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicationRule {
    pub target_bucket: String,
    pub replicates_deletions: bool,
}

/// Identifies a bucket among all clusters, so that a change is not replicated back to its origin.
pub fn compute_site_id(bucket: &Bucket) -> u64 {
    twox_hash::XxHash3_64::oneshot_with_seed(bucket.created_unix_ms, &bucket.id.0.to_be_bytes())
}
