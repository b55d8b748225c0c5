//! Undeletes and erases objects, and sets quotas. Every command prints JSON.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use groupstore_controller::catalog::{Bucket, BucketChange, Quota};
use groupstore_feed::{SubscriptionKind, Subscriptions};
use groupstore_index::protocol::KeyVersion;
use groupstore_object_store::{Catalog, ObjectStore, StoreOptions, UndeleteRequest};
use groupstore_storage::ScanMode;
use groupstore_types::Versioning;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;

use super::ClusterOptions;
use super::maintenance::Pass;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make the versions that were current at a given time current again
    ///
    /// It adds versions and removes none. Keys that did not exist at that time stay as they are.
    Undelete(UndeleteOptions),
    /// Irreversibly remove every version under a prefix, and erase it from all nodes
    ///
    /// Prints a receipt once no node holds the bytes, names or metadata. It can be repeated.
    Erase(EraseOptions),
    /// Refuse uploads to a bucket that has reached a limit; without limits, remove its quota
    SetQuota(QuotaOptions),
}

#[derive(Clone)]
struct Scope {
    bucket_name: String,
    prefix: String,
}

impl FromStr for Scope {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (bucket_name, prefix) = text.split_once('/').unwrap_or((text, ""));
        ensure!(!prefix.ends_with('*'), "prefix={prefix:?} is matched literally; omit the final *");
        Ok(Self { bucket_name: bucket_name.into(), prefix: prefix.into() })
    }
}

#[derive(clap::Args)]
pub struct UndeleteOptions {
    #[arg(value_name = "BUCKET[/PREFIX]")]
    scope: Scope,
    /// A time in UTC, such as 2027-01-31T12:00:00Z
    #[arg(long, value_name = "TIME")]
    at: humantime::Timestamp,
    /// Only count what would be restored
    #[arg(long)]
    dry_run: bool,
    /// List each restored key on standard error
    #[arg(long)]
    verbose: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(clap::Args)]
pub struct EraseOptions {
    #[arg(value_name = "BUCKET/PREFIX")]
    scope: Scope,
    /// Permit an empty prefix, which erases every object of the bucket
    #[arg(long)]
    whole_bucket: bool,
    /// How long the bucket's targets get to receive the deletions, before their names are erased
    #[arg(long, value_name = "DURATION", default_value = "1m")]
    delivery_timeout: humantime::Duration,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(clap::Args)]
pub struct QuotaOptions {
    bucket: String,
    /// The limit on the size of all versions, such as 500GiB
    #[arg(long, value_name = "SIZE")]
    max_size: Option<ByteSize>,
    /// The limit on the number of versions, current and noncurrent
    #[arg(long, value_name = "COUNT")]
    max_versions: Option<u64>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Undelete(options) => options.undelete_objects().await,
            Self::Erase(options) => options.erase_objects().await,
            Self::SetQuota(options) => options.set_quota().await,
        }
    }
}

/// What an erasure has to leave.
struct Remains {
    node_names: BTreeSet<String>,
    /// The bucket's replication targets.
    site_names: Vec<String>,
    /// The targets that have not received the changes of the erased keys.
    late_target_names: BTreeSet<String>,
}

struct BucketClient {
    subscriptions: Subscriptions,
    objects: Arc<ObjectStore>,
    catalog: Catalog,
    bucket: Arc<Bucket>,
}

impl BucketClient {
    async fn connect(cluster: &ClusterOptions, bucket_name: &str) -> anyhow::Result<Self> {
        let (controller, map) = cluster.connect().await?;
        let maps = controller.watch_map(map);
        let objects = ObjectStore::start(&controller, maps, StoreOptions::default(), drop);
        let catalog = Catalog::new(controller.clone());
        let index = objects.index().clone();
        let subscriptions = Subscriptions { controller, index, timeout: REQUEST_TIMEOUT };
        let bucket = catalog.fetch_bucket(bucket_name).await?;
        let bucket = bucket.with_context(|| format!("bucket={bucket_name:?} does not exist"))?;
        Ok(Self { subscriptions, objects, catalog, bucket })
    }

    fn create_progress_bar(&self) -> anyhow::Result<ProgressBar> {
        let style = ProgressStyle::with_template("{bar:40} {pos}/{len} shards, {msg} [{elapsed}]")?;
        Ok(ProgressBar::new(self.objects.index().list_shards().count() as u64).with_style(style))
    }

    /// Erases what was removed from the index: first from the change feed, then from the disks.
    async fn erase_removed_data(&self, options: &EraseOptions) -> anyhow::Result<Remains> {
        let EraseOptions { scope, delivery_timeout, cluster, .. } = options;
        let bucket_id = self.bucket.id;
        let settings = self.subscriptions.fetch_settings().await?;
        let site_names = settings
            .list_subscriptions(bucket_id)
            .filter(|subscription| matches!(subscription.kind, SubscriptionKind::Replication(_)))
            .map(|subscription| subscription.target_name.clone())
            .collect();
        let late_target_names =
            self.subscriptions.erase_changes(bucket_id, &scope.prefix, **delivery_timeout).await?;
        let pass = Pass::connect(cluster, ScanMode::Headers).await?;
        pass.start().await?;
        let status = pass.wait_until_finished().await?;
        let node_names = pass.find_remains(&status).await?.unreachable_node_names;
        Ok(Remains { node_names, site_names, late_target_names })
    }
}

fn format_time(time: SystemTime) -> String {
    humantime::format_rfc3339_millis(time).to_string()
}

impl UndeleteOptions {
    async fn undelete_objects(self) -> anyhow::Result<()> {
        let Scope { bucket_name, prefix } = self.scope;
        ensure!(*self.at <= SystemTime::now(), "--at={} is in the future; give it in UTC", self.at);
        let client = BucketClient::connect(&self.cluster, &bucket_name).await?;
        ensure!(
            client.bucket.settings.versioning != Versioning::Unversioned,
            "bucket={bucket_name:?} has no older versions, because versioning was never enabled"
        );
        let request = UndeleteRequest {
            bucket_id: client.bucket.id,
            prefix: prefix.clone(),
            at_unix_ms: self.at.duration_since(UNIX_EPOCH).unwrap_or(Duration::ZERO).as_millis()
                as u64,
            is_dry_run: self.dry_run,
        };
        let bar = client.create_progress_bar()?;
        let verb = if self.dry_run { "Would restore" } else { "Restored" };
        let undelete = client.objects.undelete_prefix(request, |progress| {
            bar.set_position(progress.finished_shard_count as u64);
            bar.set_message(format!("{} objects", progress.restored_count));
            for KeyVersion { key, version_id } in
                progress.last_restored.iter().filter(|_| self.verbose)
            {
                bar.suspend(|| eprintln!("{verb} key={key:?} version_id={version_id}"));
            }
        });
        let progress = undelete.await.context("the undelete is incomplete; repeat the command")?;
        bar.finish_and_clear();
        let report = json!({
            "bucket": bucket_name,
            "prefix": prefix,
            "at": format_time(*self.at),
            "is_dry_run": self.dry_run,
            "restored_count": progress.restored_count,
            "missing_count": progress.missing_count,
        });
        println!("{report:#}");
        Ok(())
    }
}

impl EraseOptions {
    async fn erase_objects(self) -> anyhow::Result<()> {
        let Scope { bucket_name, prefix } = self.scope.clone();
        ensure!(
            prefix.is_empty() == self.whole_bucket,
            "give either a prefix, or --whole-bucket to erase all of bucket={bucket_name:?}"
        );
        let client = BucketClient::connect(&self.cluster, &bucket_name).await?;
        let started = format_time(SystemTime::now());
        let fetch_record = || client.objects.fetch_erasure_record(client.bucket.id, &prefix);
        let removed_earlier = fetch_record().await?;
        let bar = client.create_progress_bar()?;
        let removal = client.objects.erase_prefix(client.bucket.id, &prefix, |progress| {
            bar.set_position(progress.finished_shard_count as u64);
            bar.set_message(format!("{} versions", progress.version_count));
        });
        let removal = async {
            removal.await?;
            fetch_record().await
        };
        let removed = removal.await.context("the removal is incomplete; repeat the command")?;
        bar.finish_and_clear();
        let outcome = if removed.count_items() == 0 {
            eprintln!(
                "No version or upload has prefix={prefix:?}. Erasing what was deleted earlier."
            );
            "no_match"
        } else {
            eprintln!("Removed {} versions. Erasing them from the nodes.", removed.version_count);
            if removed == removed_earlier { "removed_earlier" } else { "removed" }
        };
        let remains = (client.erase_removed_data(&self).await)
            .context("the versions are removed but not yet erased; repeat the command")?;
        let format_unix_ms = |unix_ms| format_time(UNIX_EPOCH + Duration::from_millis(unix_ms));
        let receipt = json!({
            "bucket": bucket_name,
            "prefix": prefix,
            "outcome": outcome,
            "first_removal": removed.first_removal_unix_ms.map(format_unix_ms),
            "started": started,
            "finished": format_time(SystemTime::now()),
            "version_count": removed.version_count,
            "delete_marker_count": removed.marker_count,
            "upload_count": removed.upload_count,
            "byte_count": removed.byte_count,
            "targets_with_a_gap": remains.late_target_names,
            "not_reached": {
                "nodes": remains.node_names,
                "sites": remains.site_names,
                "other": [
                    "index backups that were taken earlier, which hold names and metadata",
                    "access logs, and events that were already delivered, which hold names",
                    "disks that were removed from the cluster",
                    "blocks that the file systems have freed but not overwritten",
                ],
            },
        });
        println!("{receipt:#}");
        Ok(())
    }
}

impl QuotaOptions {
    async fn set_quota(self) -> anyhow::Result<()> {
        let BucketClient { catalog, bucket, .. } =
            BucketClient::connect(&self.cluster, &self.bucket).await?;
        let quota = Quota {
            max_version_count: self.max_versions,
            max_byte_count: self.max_size.map(|size| size.as_u64()),
        };
        let changed = catalog.change_bucket(&bucket.name, bucket.id, BucketChange::SetQuota(quota));
        changed.await?.with_context(|| format!("bucket={:?} was deleted", bucket.name))?;
        println!("{:#}", json!({ "bucket": bucket.name, "quota": quota }));
        Ok(())
    }
}
