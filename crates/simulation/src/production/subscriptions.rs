//! What an operator does with the feed of [`FEED_BUCKET`].

use std::time::Duration;

use anyhow::{Context, ensure};
use groupstore_controller::catalog::{Bucket, Credential};
use groupstore_feed::{
    EventFilter, NotificationRule, ReplicationRule, Subscriptions, Target, TargetProtocol,
    fetch_statuses,
};
use groupstore_object_store::{RequestContext, compute_digest, create_deadline};
use groupstore_types::RequestId;

use super::Gateway;
use super::versions::{FEED_BUCKET, FEED_BUCKET_ID};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

fn create_target(name: &str, protocol: TargetProtocol) -> Target {
    Target { name: name.into(), url: String::new(), ca_certificates: None, protocol }
}

impl Gateway {
    pub fn create_subscriptions(&self) -> Subscriptions {
        let controller = self.controller.clone();
        let index = self.objects.index().clone();
        Subscriptions { controller, index, timeout: REQUEST_TIMEOUT }
    }

    async fn fetch_feed_bucket(&self) -> anyhow::Result<Bucket> {
        let bucket = self
            .catalog
            .fetch_bucket(&RequestContext::start_now(), FEED_BUCKET)
            .await?
            .context("the bucket is gone")?;
        Ok(Bucket::clone(&bucket))
    }

    /// Creates the bucket, with notifications of all its changes.
    pub async fn create_feed_bucket(self) -> anyhow::Result<()> {
        let bucket =
            self.catalog.create_bucket(&RequestContext::start_now(), FEED_BUCKET.into()).await?;
        ensure!(bucket.id == FEED_BUCKET_ID, "the second bucket has id={:?}", bucket.id);
        let target = create_target("webhook", TargetProtocol::Webhook { authorization: None });
        let event_patterns = vec!["s3:ObjectCreated:*".into(), "s3:ObjectRemoved:*".into()];
        let filter = EventFilter { event_patterns, ..EventFilter::default() };
        let rule = NotificationRule { id: "all".into(), target_name: target.name.clone(), filter };
        let subscriptions = self.create_subscriptions();
        subscriptions.create_target(target, true).await?;
        let request_id = RequestId(compute_digest(&FEED_BUCKET));
        Ok(subscriptions.set_notifications(&bucket, &[rule], request_id).await.map(drop)?)
    }

    pub async fn start_replication(self) -> anyhow::Result<()> {
        let credential = Credential { access_key: "site".into(), secret_key: "site".into() };
        let target =
            create_target("site", TargetProtocol::S3 { region: "site".into(), credential });
        let rule =
            ReplicationRule { target_bucket: FEED_BUCKET.into(), replicates_deletions: true };
        let subscriptions = self.create_subscriptions();
        subscriptions.create_target(target, false).await?;
        subscriptions.start_replication(&self.fetch_feed_bucket().await?, "site", rule).await?;
        Ok(())
    }

    /// Succeeds if `status` shows that the notifications and the replication have caught up.
    pub async fn check_subscriptions(self) -> anyhow::Result<()> {
        let settings = self.create_subscriptions().fetch_settings().await?;
        let statuses = fetch_statuses(self.objects.index(), &settings, create_deadline()).await;
        let caught_up_count = statuses.iter().filter(|status| status.is_caught_up).count();
        ensure!(caught_up_count == 2, "{statuses:?}");
        Ok(())
    }
}
