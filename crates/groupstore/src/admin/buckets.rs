//! Undeletes objects and sets quotas. Every command prints JSON.

use std::str::FromStr;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use groupstore_controller::catalog::{Bucket, BucketChange, Quota};
use groupstore_index::protocol::KeyVersion;
use groupstore_object_store::{
    Catalog, ObjectStore, RequestContext, StoreOptions, UndeleteRequest,
};
use serde_json::{Value, json};

use super::ClusterOptions;
use super::access::AccessOptions;
use super::maintenance::create_progress_bar;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make the versions that were current at a given time current again
    ///
    /// It adds versions and removes none. Keys that did not exist at that time stay as they are.
    Undelete(UndeleteOptions),
    /// Refuse uploads to a bucket that has reached a limit; without limits, remove its quota
    SetQuota(QuotaOptions),
}

#[derive(Clone)]
pub(super) struct Scope {
    pub bucket_name: String,
    pub prefix: String,
}

impl FromStr for Scope {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (bucket_name, prefix) = text.split_once('/').unwrap_or((text, ""));
        ensure!(!prefix.ends_with('*'), "prefix={prefix:?} is matched literally; omit the final *");
        // The name becomes the path of a request to a gateway.
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-".contains(&byte);
        ensure!(
            bucket_name.bytes().all(is_name_byte),
            "bucket={bucket_name:?} is not a bucket name"
        );
        Ok(Self { bucket_name: bucket_name.into(), prefix: prefix.into() })
    }
}

/// The parser of `humantime::Timestamp` would ignore a UTC offset after fractional seconds.
fn parse_utc_time(text: &str) -> anyhow::Result<humantime::Timestamp> {
    let time = humantime::parse_rfc3339(text);
    Ok(time.context("expected a time in UTC, such as 2027-01-31T12:00:00Z")?.into())
}

#[derive(clap::Args)]
pub struct UndeleteOptions {
    #[arg(value_name = "BUCKET[/PREFIX]")]
    scope: Scope,
    /// A time in UTC, such as 2027-01-31T12:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_utc_time)]
    at: humantime::Timestamp,
    /// Only count what would be restored
    #[arg(long)]
    dry_run: bool,
    /// Also restore the versions that may already have been deleted or replaced at that time
    #[arg(long)]
    restore_uncertain: bool,
    /// List each restored key on standard error
    #[arg(long, conflicts_with = "s3_endpoint")]
    verbose: bool,
    #[command(flatten)]
    access: AccessOptions,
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
            Self::SetQuota(options) => options.set_quota().await,
        }
    }
}

struct BucketClient {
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
        let bucket = catalog.fetch_bucket(&RequestContext::start_now(), bucket_name).await?;
        let bucket = bucket.with_context(|| format!("bucket={bucket_name:?} does not exist"))?;
        Ok(Self { objects, catalog, bucket })
    }
}

impl UndeleteOptions {
    async fn undelete_objects(self) -> anyhow::Result<()> {
        let Scope { bucket_name, prefix } = self.scope;
        if let Some(mut gateway) = self.access.create_gateway_client()? {
            let document = json!({
                "prefix": prefix,
                "at": self.at.to_string(),
                "dry_run": self.dry_run,
                "restore_uncertain": self.restore_uncertain,
            });
            let path = format!("/{bucket_name}?undelete=");
            return print_undelete_report(&gateway.send_request(&path, Some(document)).await?);
        }
        let client = BucketClient::connect(&self.access.cluster, &bucket_name).await?;
        let mut request = UndeleteRequest::new(
            &client.bucket,
            prefix,
            *self.at,
            SystemTime::now(),
            self.dry_run,
        )?;
        request.restores_uncertain = self.restore_uncertain;
        let bar =
            create_progress_bar(client.objects.index().list_shards().count() as u64, "shards")?;
        let verb = if self.dry_run { "Would restore" } else { "Restored" };
        let undelete = client.objects.undelete_prefix(request, |progress| {
            bar.set_position(progress.finished_shard_count as u64);
            bar.set_message(format!("{} objects", progress.counts.restored_count));
            for KeyVersion { key, version_id } in
                progress.last_restored.iter().filter(|_| self.verbose)
            {
                bar.suspend(|| eprintln!("{verb} key={key:?} version_id={version_id}"));
            }
            for KeyVersion { key, version_id } in &progress.last_uncertain {
                bar.suspend(|| eprintln!("Uncertain: key={key:?} version_id={version_id}"));
            }
        });
        let report = undelete.await.context("the undelete is incomplete; repeat the command")?;
        bar.finish_and_clear();
        print_undelete_report(&json!(report))
    }
}

fn print_undelete_report(report: &Value) -> anyhow::Result<()> {
    println!("{report:#}");
    let count = &report["uncertain_count"];
    ensure!(
        count == 0,
        "{count} keys stay as they are, because the index cannot tell whether their version was \
         current at that time; add --restore-uncertain to restore them all, or copy one onto its key"
    );
    Ok(())
}

impl QuotaOptions {
    async fn set_quota(self) -> anyhow::Result<()> {
        let BucketClient { catalog, bucket, .. } =
            BucketClient::connect(&self.cluster, &self.bucket).await?;
        let quota = Quota {
            max_version_count: self.max_versions,
            max_byte_count: self.max_size.map(|size| size.as_u64()),
        };
        let context = &RequestContext::start_now();
        let changed =
            catalog.change_bucket(context, &bucket.name, bucket.id, BucketChange::SetQuota(quota));
        changed.await?.with_context(|| format!("bucket={:?} was deleted", bucket.name))?;
        println!("{:#}", json!({ "bucket": bucket.name, "quota": quota }));
        Ok(())
    }
}
