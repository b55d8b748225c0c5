//! Targets and subscriptions. The controller stores them as one document.

use std::io;

use groupstore_controller::catalog::{Bucket, Credential};
use groupstore_index::feed::{ConsumerId, DeadLetterQueue};
use groupstore_types::{BucketId, codec};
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

/// Follows the settings in a document of format 4 or later.
const DOCUMENT_VERSION: u8 = 1;

impl FeedSettings {
    pub(crate) fn encode(&self) -> Vec<u8> {
        codec::encode(&(self, DOCUMENT_VERSION))
    }

    pub(crate) fn decode(bytes: &[u8]) -> io::Result<Self> {
        if let Ok((settings, DOCUMENT_VERSION)) = codec::decode::<(Self, u8)>(bytes) {
            return Ok(settings);
        }
        // The key filters of format 3 are literal, and must keep selecting the same keys.
        let mut settings: Self = codec::decode(bytes)?;
        for subscription in &mut settings.subscriptions {
            if let SubscriptionKind::Notification(rules) = &mut subscription.kind {
                rules.iter_mut().for_each(|rule| rule.filter.escape_key_filters());
            }
        }
        Ok(settings)
    }

    pub fn find_target(&self, name: &str) -> Option<&Target> {
        self.targets.iter().find(|target| target.name == name)
    }

    pub fn list_subscriptions(&self, bucket_id: BucketId) -> impl Iterator<Item = &Subscription> {
        self.subscriptions.iter().filter(move |subscription| subscription.bucket_id == bucket_id)
    }

    /// The queues of the earlier subscriptions with the same target and bucket name, whose buckets
    /// are deleted.
    pub(crate) fn list_predecessors(&self, subscription: &Subscription) -> Vec<DeadLetterQueue> {
        (self.subscriptions.iter().take_while(|other| other.id != subscription.id))
            .filter(|other| other.bucket_name == subscription.bucket_name)
            .filter(|other| other.target_name == subscription.target_name)
            .map(|other| DeadLetterQueue { bucket_id: other.bucket_id, consumer_id: other.id })
            .collect()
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
    /// As the client wrote it. See [`EventFilter::decode_key_filters`].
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

#[cfg(test)]
mod tests {
    use super::*;

    fn create_settings(prefix: &str) -> FeedSettings {
        let filter = EventFilter { prefix: prefix.into(), ..Default::default() };
        let rule = NotificationRule { id: "rule".into(), target_name: "hook".into(), filter };
        let subscription = Subscription {
            id: ConsumerId(1),
            bucket_id: BucketId(1),
            bucket_name: "photos".into(),
            site_id: 1,
            target_name: "hook".into(),
            created_unix_ms: 1,
            kind: SubscriptionKind::Notification(vec![rule]),
        };
        FeedSettings { subscriptions: vec![subscription], ..Default::default() }
    }

    #[test]
    fn a_filter_of_format_3_is_escaped_once_and_selects_the_same_keys() {
        let upgraded = FeedSettings::decode(&codec::encode(&create_settings("c++ %41/"))).unwrap();
        assert!(upgraded == create_settings("c%2B%2B %2541/"));
        assert!(FeedSettings::decode(&upgraded.encode()).unwrap() == upgraded);
        let filter = EventFilter { prefix: "c%2B%2B %2541/".into(), ..Default::default() };
        assert_eq!(filter.decode_key_filters().unwrap().prefix, "c++ %41/");
    }
}
