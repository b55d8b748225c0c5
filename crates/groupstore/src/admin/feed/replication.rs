//! Starts and stops replications, and compares two sites.

use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use groupstore_controller::catalog::Bucket;
use groupstore_feed::{
    Comparison, Connector, ReplicationRule, Site, SubscriptionKind, compare_buckets,
    compute_site_id, retry_request,
};
use serde_json::{Value, json};

use super::FeedClient;
use super::targets::describe_subscription;

#[derive(clap::Args)]
pub struct PairOptions {
    bucket: String,
    #[arg(long, value_name = "NAME")]
    target: String,
    /// An existing bucket at the target [default: that of the running replication, or BUCKET]
    #[arg(long, value_name = "BUCKET")]
    target_bucket: Option<String>,
}

#[derive(clap::Args)]
pub struct ReplicateOptions {
    /// Leave an object at the target when it is deleted here
    #[arg(long)]
    keep_deleted: bool,
    /// Make a running replication compare every object with the target again
    #[arg(long)]
    resync: bool,
    /// Make the target equal to this site: also replace the target's later writes, and delete every
    /// object that only the target has. `compare` lists them
    #[arg(long, requires = "resync", conflicts_with = "keep_deleted")]
    prune: bool,
}

/// A bucket, and its counterpart at a target.
struct Pair {
    bucket: Bucket,
    target_bucket: String,
    site: Arc<dyn Site>,
    running_rule: Option<ReplicationRule>,
}

impl FeedClient {
    /// Sends nothing to the target.
    async fn connect_pair(&self, options: &PairOptions) -> anyhow::Result<Pair> {
        let bucket = self.fetch_bucket(&options.bucket).await?;
        let name = &options.target;
        let settings = self.subscriptions.fetch_settings().await?;
        let Some(target) = settings.find_target(name).filter(|target| !target.is_webhook()) else {
            bail!("target={name:?} is not an S3 target; see `groupstore admin create-target`");
        };
        let running_rule = settings.list_subscriptions(bucket.id).find_map(|x| match &x.kind {
            SubscriptionKind::Replication(rule) if x.target_name == *name => Some(rule.clone()),
            _ => None,
        });
        let running_bucket = running_rule.as_ref().map(|rule| &rule.target_bucket);
        let target_bucket =
            options.target_bucket.as_ref().or(running_bucket).unwrap_or(&bucket.name).clone();
        let site = self.connector.connect_site(target, &target_bucket);
        Ok(Pair { bucket, target_bucket, site, running_rule })
    }

    pub(super) async fn start_replication(
        &self,
        options: &PairOptions,
        ReplicateOptions { keep_deleted, resync, prune }: ReplicateOptions,
    ) -> anyhow::Result<Value> {
        let Pair { bucket, target_bucket, site, running_rule } = self.connect_pair(options).await?;
        let site_id = retry_request(|| site.fetch_site_id()).await.with_context(|| {
            format!("target={:?} must answer, and have the bucket", options.target)
        })?;
        ensure!(site_id != Some(compute_site_id(&bucket)), "a bucket cannot replicate to itself");
        // Omitting an option must not start to delete objects.
        ensure!(
            keep_deleted || running_rule.is_none_or(|rule| rule.replicates_deletions),
            "the running replication has --keep-deleted; repeat that option, or run \
             `groupstore admin stop-replication` first"
        );
        let rule = ReplicationRule { target_bucket, replicates_deletions: !keep_deleted };
        let subscription =
            self.subscriptions.start_replication(&bucket, &options.target, rule).await?;
        if resync {
            self.subscriptions.resynchronize(&subscription, prune).await?;
        }
        Ok(describe_subscription(&subscription))
    }

    pub(super) async fn stop_replication(
        &self,
        bucket_name: &str,
        target_name: &str,
    ) -> anyhow::Result<Value> {
        let bucket = self.fetch_bucket(bucket_name).await?;
        let settings = self.subscriptions.fetch_settings().await?;
        let subscription = settings.list_subscriptions(bucket.id).find(|subscription| {
            subscription.target_name == target_name
                && matches!(subscription.kind, SubscriptionKind::Replication(_))
        });
        let subscription = subscription.with_context(|| {
            format!("bucket={bucket_name:?} does not replicate to target={target_name:?}")
        })?;
        let options = PairOptions {
            bucket: bucket_name.into(),
            target: target_name.into(),
            target_bucket: None,
        };
        let Pair { site, .. } = self.connect_pair(&options).await?;
        if self.subscriptions.stop_replication(subscription, &*site).await? {
            eprintln!(
                "The replication has stopped, but target={target_name:?} may still apply a write \
                 that is on its way. Check it with `groupstore admin compare` after 20 minutes."
            );
        }
        Ok(describe_subscription(subscription))
    }

    pub(super) async fn compare_pair(
        &self,
        options: &PairOptions,
        checks_metadata: bool,
    ) -> anyhow::Result<()> {
        let Pair { bucket, site, .. } = self.connect_pair(options).await?;
        let index = &self.subscriptions.index;
        let comparison = Comparison { index, bucket_id: bucket.id, site: &*site, checks_metadata };
        let progress = indicatif::ProgressBar::no_length()
            .with_style(indicatif::ProgressStyle::with_template("{human_pos} keys compared")?);
        let mut difference_count = 0_u64;
        let comparing = compare_buckets(comparison, |difference| {
            progress.inc(1);
            if let Some(difference) = difference {
                difference_count += 1;
                // The exit status still tells a reader that has closed its pipe.
                _ = progress.suspend(|| writeln!(std::io::stdout(), "{}", json!(difference)));
            }
        });
        comparing.await.context("the comparison is incomplete")?;
        progress.finish_and_clear();
        let key_count = progress.position();
        ensure!(difference_count == 0, "{difference_count} of {key_count} keys differ");
        eprintln!("All {key_count} keys are equal");
        Ok(())
    }
}
