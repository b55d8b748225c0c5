//! Runs a gateway's share of the change feed's consumers.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use groupstore_controller::MapWatch;
use groupstore_feed::{FeedWorker, LISTENER_SLOTS};
use groupstore_gateway::MIN_DESCRIPTOR_LIMIT;
use groupstore_object_store::ObjectStore;
use groupstore_runtime::{MAX_WORKER_COUNT, set_worker_index};
use groupstore_targets::HttpConnector;
use groupstore_types::NodeId;

use super::Node;

/// Replication may take one thread for every this many that serve S3 requests.
const S3_THREADS_PER_FEED_THREAD: usize = 2;

/// On saturated cores, requests go first and the lag grows. Linux applies it to one thread.
const NICE_INCREMENT: i32 = 10;

/// Far below the number of ephemeral ports, which the connections within the cluster need too.
const MAX_CONNECTION_COUNT: usize = 4096;

/// The descriptors that the connections to all targets may take from `descriptor_limit`.
pub fn compute_feed_connection_limit(descriptor_limit: usize) -> usize {
    MAX_CONNECTION_COUNT.min(descriptor_limit.saturating_sub(MIN_DESCRIPTOR_LIMIT) / 8)
}

#[derive(clap::Args)]
pub struct FeedOptions {
    /// How long a change waits for a webhook or a second site, before that gets a gap
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = parse_retention)]
    feed_retention: Duration,
}

fn parse_retention(text: &str) -> Result<Duration, String> {
    let retention = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    let is_valid = (1..=365 * 24 * 3600).contains(&retention.as_secs());
    is_valid.then_some(retention).ok_or_else(|| "expected 1s to 365d".into())
}

fn prepare_thread() {
    set_worker_index(MAX_WORKER_COUNT - 1);
    if let Err(error) = rustix::process::nice(NICE_INCREMENT) {
        tracing::warn!(%error, "cannot lower the priority of the change feed's consumers");
    }
}

impl FeedOptions {
    /// The consumers have threads and connections of their own, so no request waits behind them.
    pub fn start_worker(
        &self,
        node: &Node,
        objects: &Arc<ObjectStore>,
        node_id: NodeId,
        maps: &MapWatch,
        s3_thread_count: NonZeroUsize,
        connection_limit: usize,
    ) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(s3_thread_count.get().div_ceil(S3_THREADS_PER_FEED_THREAD))
            .thread_name("feed")
            .on_thread_start(prepare_thread)
            .enable_all()
            .build()?;
        let worker = FeedWorker {
            objects: objects.clone(),
            controller: node.controller.clone(),
            connector: Arc::new(HttpConnector { region: maps.borrow().settings.region.clone() }),
            retention: self.feed_retention,
            connection_limit,
        };
        let task = runtime.spawn(worker.run(node_id, maps.clone()));
        // The threads run until the process exits.
        std::mem::forget(runtime);
        let shutdown = node.wait_for_shutdown();
        tokio::spawn(async move {
            shutdown.await;
            // The gateway leaves the cluster map, so others take over its shards.
            task.abort();
            LISTENER_SLOTS.close();
        });
        Ok(())
    }
}
