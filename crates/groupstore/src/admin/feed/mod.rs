//! Manages targets and replication, and watches a bucket. Every command prints JSON.

mod dead_letters;
mod replication;
mod targets;
mod watch;

use std::io::Write;
use std::time::Duration;

use anyhow::Context;
use groupstore_controller::catalog::{Bucket, Deletion, Query};
use groupstore_controller::protocol;
use groupstore_feed::{Subscriptions, WatchCursor};
use groupstore_targets::HttpConnector;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use self::dead_letters::{QueueOptions, SkipOptions};
use self::replication::{PairOptions, ReplicateOptions};
use self::targets::TargetOptions;
use super::ClusterOptions;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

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
    /// Print the changes that a target keeps refusing, as JSON lines
    ListDeadLetters {
        #[command(flatten)]
        queue: QueueOptions,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Retry the changes that a target keeps refusing now, instead of after the next pause
    RetryDeadLetters {
        #[command(flatten)]
        queue: QueueOptions,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Give up changes that a target keeps refusing, and print them. The target never gets them
    SkipDeadLetters {
        #[command(flatten)]
        queue: QueueOptions,
        #[command(flatten)]
        selection: SkipOptions,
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

struct FeedClient {
    subscriptions: Subscriptions,
    connector: HttpConnector,
}

impl FeedClient {
    async fn query_catalog<R: DeserializeOwned>(&self, query: Query) -> anyhow::Result<R> {
        let query = protocol::Query::Catalog(query);
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        Ok(self.subscriptions.controller.run_query(&query, deadline).await?)
    }

    async fn fetch_bucket(&self, name: &str) -> anyhow::Result<Bucket> {
        let (_, bucket): (u64, Option<Bucket>) =
            self.query_catalog(Query::GetBucket(name.into())).await?;
        (bucket.filter(|bucket| bucket.deletion != Some(Deletion::Committed)))
            .with_context(|| format!("bucket={name:?} does not exist"))
    }
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        let (Self::CreateTarget { cluster, .. }
        | Self::ListTargets(cluster)
        | Self::DeleteTarget { cluster, .. }
        | Self::ListDeadLetters { cluster, .. }
        | Self::RetryDeadLetters { cluster, .. }
        | Self::SkipDeadLetters { cluster, .. }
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
                client.create_target(target, replace).await?
            }
            Self::ListTargets(_) => client.list_targets().await?,
            Self::DeleteTarget { name, .. } => client.delete_target(&name).await?,
            Self::ListDeadLetters { queue, .. } => return client.list_dead_letters(&queue).await,
            Self::RetryDeadLetters { queue, .. } => return client.retry_dead_letters(&queue).await,
            Self::SkipDeadLetters { queue, selection, .. } => {
                return client.skip_dead_letters(&queue, selection).await;
            }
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
