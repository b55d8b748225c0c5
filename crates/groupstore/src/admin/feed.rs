//! Manages targets and replication, and watches a bucket. Every command prints JSON.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use groupstore_controller::catalog::{Bucket, BucketSummary, Query};
use groupstore_controller::protocol;
use groupstore_feed::{
    Comparison, Connector, ReplicationRule, Site, Subscription, SubscriptionKind, Subscriptions,
    TARGET_ARN_PREFIX, Target, TargetProtocol, WatchCursor, WatchItem, Watcher, compare_buckets,
    compute_site_id, retry_request,
};
use groupstore_targets::{HttpConnector, check_target, describe_url};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::ClusterOptions;
use crate::secret_file::read_secret_file;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_WATCH_RETENTION: Duration = Duration::from_secs(1);
const MAX_WATCH_RETENTION: Duration = Duration::from_hours(24);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Define a webhook for events, or an S3 endpoint for replication
    CreateTarget {
        #[command(flatten)]
        target: TargetOptions,
        /// Change an existing target, for example its credentials. Nothing undelivered is lost
        #[arg(long)]
        replace: bool,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// List the targets and the buckets that use them, without their secrets
    ListTargets(ClusterOptions),
    /// Delete a target that no bucket uses
    DeleteTarget {
        name: String,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Print a bucket's changes as JSON lines, until interrupted
    Watch {
        bucket: String,
        /// Continue after the line that had this cursor
        #[arg(long)]
        cursor: Option<WatchCursor>,
        /// How long a cursor stays valid. The bucket records its changes until this long after exit
        #[arg(long, value_name = "DURATION", default_value = "1h")]
        keep: humantime::Duration,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Copy a bucket's objects to an S3 target, and then every change
    Replicate {
        #[command(flatten)]
        pair: PairOptions,
        #[command(flatten)]
        options: ReplicateOptions,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Stop replicating a bucket. The target keeps its objects, and pending changes are discarded
    StopReplication {
        bucket: String,
        #[arg(long, value_name = "NAME")]
        target: String,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Print the keys in which a bucket and its copy differ, and fail if there are any
    Compare {
        #[command(flatten)]
        pair: PairOptions,
        /// Also compare headers and tags, with two requests per object
        #[arg(long)]
        metadata: bool,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("endpoint").required(true))]
pub struct TargetOptions {
    /// Up to 63 ASCII letters, digits, dots, hyphens and underscores
    #[arg(value_parser = parse_target_name)]
    name: String,
    /// Where to POST events
    #[arg(long, value_name = "URL", group = "endpoint")]
    webhook: Option<String>,
    /// A file with the value of the webhook's Authorization header, such as "Bearer TOKEN"
    #[arg(long, value_name = "FILE", conflicts_with = "s3_endpoint")]
    authorization_file: Option<PathBuf>,
    /// The S3 endpoint to replicate to, without a bucket
    #[arg(long, value_name = "URL", group = "endpoint", requires = "credential_file")]
    s3_endpoint: Option<String>,
    /// A JSON file with the endpoint's access_key and secret_key
    #[arg(long, value_name = "FILE", conflicts_with = "webhook")]
    credential_file: Option<PathBuf>,
    /// The endpoint's region
    #[arg(long, default_value = "us-east-1", conflicts_with = "webhook", value_parser = parse_target_name)]
    region: String,
    /// Trust the PEM certificates in this file, instead of the system's
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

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
    /// Also delete every object that only the target has, whoever wrote it. `compare` lists them
    #[arg(long, requires = "resync", conflicts_with = "keep_deleted")]
    prune: bool,
}

fn parse_target_name(text: &str) -> Result<String, &'static str> {
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    let is_valid = (1..=63).contains(&text.len()) && text.bytes().all(is_name_byte);
    is_valid
        .then(|| text.into())
        .ok_or("expected 1 to 63 ASCII letters, digits or characters of \".-_\"")
}

fn read_text_file(path: Option<&Path>) -> anyhow::Result<Option<String>> {
    let Some(path) = path else { return Ok(None) };
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(Some(encoding_rs::UTF_8.decode(&bytes).0.trim().into()))
}

impl TargetOptions {
    fn create_target(self) -> anyhow::Result<Target> {
        let protocol = match &self.credential_file {
            Some(path) => {
                TargetProtocol::S3 { region: self.region, credential: read_secret_file(path)? }
            }
            None => TargetProtocol::Webhook {
                authorization: read_text_file(self.authorization_file.as_deref())?,
            },
        };
        let target = Target {
            name: self.name,
            url: self.webhook.or(self.s3_endpoint).context("set --webhook or --s3-endpoint")?,
            ca_certificates: read_text_file(self.ca_file.as_deref())?,
            protocol,
        };
        check_target(&target).map_err(anyhow::Error::msg)?;
        Ok(target)
    }
}

fn describe_subscription(subscription: &Subscription) -> Value {
    let mut description =
        json!({ "bucket": subscription.bucket_name, "target": subscription.target_name });
    if let SubscriptionKind::Replication(rule) = &subscription.kind {
        description["target_bucket"] = rule.target_bucket.clone().into();
        description["replicates_deletions"] = rule.replicates_deletions.into();
    }
    description
}

fn describe_target(target: &Target) -> Value {
    let mut description = match &target.protocol {
        TargetProtocol::Webhook { authorization } => json!({
            "kind": "webhook",
            "arn": format!("{TARGET_ARN_PREFIX}{}", target.name),
            "has_authorization": authorization.is_some(),
        }),
        TargetProtocol::S3 { region, credential } => {
            json!({ "kind": "s3", "region": region, "access_key": credential.access_key })
        }
    };
    description["name"] = target.name.clone().into();
    description["url"] = describe_url(&target.url).into();
    description
}

fn describe_item(item: WatchItem, bucket_name: &str) -> Value {
    let event = match item {
        WatchItem::Event(event) => event,
        WatchItem::Gap(shard_id) => {
            return json!({ "event": "groupstore:Gap", "bucket": bucket_name, "shard": shard_id });
        }
    };
    json!({
        "event": format!("s3:{}", event.get_name()),
        "time": event.format_time(),
        "bucket": bucket_name,
        "key": event.change.key,
        "size": event.change.body.map(|body| body.size),
        "etag": event.change.body.map(|body| body.etag.to_string()),
        "version_id": event.change.version_id.map(|id| id.to_string()),
        "sequencer": event.format_sequencer(),
    })
}

/// A bucket, and its counterpart at a target.
struct Pair {
    bucket: Bucket,
    target_bucket: String,
    site: Arc<dyn Site>,
    running_rule: Option<ReplicationRule>,
}

struct FeedClient {
    subscriptions: Subscriptions,
    connector: HttpConnector,
}

impl FeedClient {
    async fn query_catalog<R: DeserializeOwned>(&self, query: Query) -> anyhow::Result<R> {
        let (query, deadline) = (protocol::Query::Catalog(query), Instant::now() + REQUEST_TIMEOUT);
        Ok(self.subscriptions.controller.run_query(&query, deadline).await?)
    }

    async fn fetch_bucket(&self, name: &str) -> anyhow::Result<Bucket> {
        let (_, bucket): (u64, Option<Bucket>) =
            self.query_catalog(Query::GetBucket(name.into())).await?;
        bucket.with_context(|| format!("bucket={name:?} does not exist"))
    }

    async fn list_targets(&self) -> anyhow::Result<Value> {
        let settings = self.subscriptions.fetch_settings().await?;
        Ok(Value::from_iter(settings.targets.iter().map(|target| {
            let users = settings.subscriptions.iter().filter(|x| x.target_name == target.name);
            let mut description = describe_target(target);
            description["buckets"] = users.map(describe_subscription).collect();
            description
        })))
    }

    async fn delete_target(&self, name: &str) -> anyhow::Result<Value> {
        let settings = self.subscriptions.fetch_settings().await?;
        let target = settings
            .find_target(name)
            .with_context(|| format!("target={name:?} does not exist"))?;
        let buckets: Vec<BucketSummary> = self.query_catalog(Query::ListBuckets).await?;
        // A bucket that `settings` does not know may be newer than `buckets`.
        let is_deleted = |id| {
            settings.list_subscriptions(id).next().is_some() && buckets.iter().all(|x| x.id != id)
        };
        self.subscriptions.delete_target(name, is_deleted).await?;
        Ok(describe_target(target))
    }

    async fn watch_bucket(
        &self,
        name: &str,
        cursor: Option<WatchCursor>,
        retention: Duration,
    ) -> anyhow::Result<()> {
        let valid_range = MIN_WATCH_RETENTION..=MAX_WATCH_RETENTION;
        ensure!(valid_range.contains(&retention), "--keep must be 1s to 24h");
        let (index, bucket) = (&self.subscriptions.index, self.fetch_bucket(name).await?);
        ensure!(
            cursor.as_ref().is_none_or(|cursor| cursor.belongs_to(index, bucket.id)),
            "the cursor belongs to another bucket, or to an earlier one with the name {name:?}"
        );
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let mut watcher = Watcher::start(index, bucket.id, cursor, retention, deadline).await?;
        eprintln!("Watching {name} from --cursor {}", watcher.cursor());
        loop {
            let mut line = describe_item(watcher.read_item().await, name);
            line["cursor"] = watcher.cursor().to_string().into();
            match writeln!(std::io::stdout(), "{line}") {
                Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => return Ok(()),
                result => result?,
            }
        }
    }

    /// Fails unless the target answers, has the bucket, and is not the bucket itself.
    async fn connect_pair(&self, options: &PairOptions) -> anyhow::Result<Pair> {
        let (bucket, name) = (self.fetch_bucket(&options.bucket).await?, &options.target);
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

    async fn start_replication(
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

    async fn stop_replication(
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
        self.subscriptions.remove_subscription(subscription).await?;
        Ok(describe_subscription(subscription))
    }

    async fn compare_pair(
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

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        let (Self::CreateTarget { cluster, .. }
        | Self::ListTargets(cluster)
        | Self::DeleteTarget { cluster, .. }
        | Self::Watch { cluster, .. }
        | Self::Replicate { cluster, .. }
        | Self::StopReplication { cluster, .. }
        | Self::Compare { cluster, .. }) = &self;
        let (controller, map) = cluster.connect().await?;
        let index = controller.create_index_client(&map);
        let client = FeedClient {
            connector: HttpConnector { region: map.settings.region.clone() },
            subscriptions: Subscriptions { controller, index, timeout: REQUEST_TIMEOUT },
        };
        // A long command follows the index replicas as they move.
        let _maps = client.subscriptions.controller.watch_map(map);
        let output = match self {
            Self::CreateTarget { target, replace, .. } => {
                let target = target.create_target()?;
                client.subscriptions.create_target(target.clone(), replace).await?;
                describe_target(&target)
            }
            Self::ListTargets(_) => client.list_targets().await?,
            Self::DeleteTarget { name, .. } => client.delete_target(&name).await?,
            Self::Watch { bucket, cursor, keep, .. } => {
                return client.watch_bucket(&bucket, cursor, *keep).await;
            }
            Self::Replicate { pair, options, .. } => {
                client.start_replication(&pair, options).await?
            }
            Self::StopReplication { bucket, target, .. } => {
                client.stop_replication(&bucket, &target).await?
            }
            Self::Compare { pair, metadata, .. } => {
                return client.compare_pair(&pair, metadata).await;
            }
        };
        Ok(writeln!(std::io::stdout(), "{output:#}")?)
    }
}
