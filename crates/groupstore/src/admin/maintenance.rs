//! The maintenance commands, and the pass over all stored fragments that an erasure or a scrub is.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use groupstore_consensus::store::passes::{PassKind, PassTrigger, RunStorePass};
use groupstore_controller::{ClusterMap, ControllerClient, DiskState, MapWatch};
use groupstore_feed::{FeedHeads, Subscriptions};
use groupstore_maintenance::{
    MaintenanceError, MaintenanceIndex, MaintenanceStatus, PassTracker, StorePassProgress,
    fetch_status, list_unreached_nodes, request_pass, run_store_passes,
};
use groupstore_object_store::{Catalog, RequestContext};
use groupstore_storage::ScanMode;
use indicatif::{ProgressBar, ProgressStyle};
use tokio::time::{Instant, sleep};

use super::ClusterOptions;
use super::fsck::FsckOptions;
use super::unreadable::{ReleaseOptions, RemovalOptions};

pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A pass that has been failing for this long ends the command.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Confirm that the fragments of every index entry exist, and start the repair of what is damaged
    ///
    /// Is safe under load. Fails if an object cannot be read.
    Fsck(FsckOptions),
    /// Remove the versions and parts whose bytes are gone, without an event or a replicated deletion
    RemoveUnreadable(RemovalOptions),
    /// Resume freeing all bytes that the index does not reference, unless an object is unreadable
    ReleaseReclamation(ReleaseOptions),
    /// Physically erase the bytes, names, metadata and tags of deleted and overwritten objects now
    ///
    /// A download that is still reading a deleted object fails.
    Reclaim(PassOptions),
    /// Verify every stored byte and index replica now, and repair what is damaged
    Scrub(PassOptions),
}

#[derive(clap::Args)]
pub struct PassOptions {
    /// Return once the pass has started
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Fsck(options) => options.run().await,
            Self::RemoveUnreadable(options) => options.run().await,
            Self::ReleaseReclamation(options) => options.run().await,
            Self::Reclaim(options) => options.run(ScanMode::Headers).await,
            Self::Scrub(options) => options.run(ScanMode::Payloads).await,
        }
    }
}

pub(super) fn create_progress_bar(length: u64, unit: &str) -> anyhow::Result<ProgressBar> {
    let template = format!("{{bar:40}} {{pos}}/{{len}} {unit}, {{msg}} [{{elapsed}}]");
    Ok(ProgressBar::new(length).with_style(ProgressStyle::with_template(&template)?))
}

pub(super) fn sum_allocated_bytes(status: &MaintenanceStatus) -> ByteSize {
    ByteSize(status.disks.values().map(|disk| disk.allocated_bytes).sum())
}

/// Returns what keeps the pass from finishing.
fn find_failure(map: &ClusterMap, status: &MaintenanceStatus, mode: ScanMode) -> Option<String> {
    let disks = status.disks.iter().filter(|(disk_id, _)| status.is_disk_working(disk_id));
    let group_count: u64 = disks.map(|(_, disk)| disk.failing_group_count).sum();
    let shard_count = status.failing_shard_count;
    if let Some(reason) = &map.reclamation_hold {
        Some(MaintenanceError::ReclamationHeld(reason.clone()).to_string())
    } else if let count @ 1.. = status.unreachable_shard_count {
        Some(format!("{count} shards do not answer; see `groupstore status`"))
    } else if group_count > 0 || (mode == ScanMode::Payloads && shard_count > 0) {
        Some(format!(
            "the pass keeps failing in {group_count} groups and {shard_count} shards; see \
             `groupstore status` and `groupstore admin fsck --read-data`"
        ))
    } else {
        None
    }
}

fn check_all_disks_answered(map: &ClusterMap, status: &MaintenanceStatus) -> anyhow::Result<()> {
    for (disk_id, disk) in &map.disks {
        anyhow::ensure!(
            status.disks.contains_key(disk_id) || !disk.provides_redundancy(),
            "the pass is incomplete: node {} did not answer; repeat it when the node is up",
            map.nodes[&disk.node_id].name
        );
        anyhow::ensure!(
            !status.failed_disks.contains(disk_id) || !disk.provides_redundancy(),
            "the pass is incomplete: disk {disk_id} of {} has failed; repeat it after the repair",
            map.nodes[&disk.node_id].name
        );
    }
    Ok(())
}

/// A scrub leaves lost disks to their evacuation, which may be unable to finish.
fn check_lost_disks_rebuilt(map: &ClusterMap, status: &MaintenanceStatus) -> anyhow::Result<()> {
    let is_redundant = status.is_count_complete && status.degraded_chunk_count == 0;
    for (disk_id, disk) in &map.disks {
        anyhow::ensure!(
            disk.state != DiskState::Lost || is_redundant,
            "the other disks are verified, but the fragments of the lost disk {disk_id} of {} are \
             not rebuilt; see `groupstore status`",
            map.nodes[&disk.node_id].name
        );
    }
    Ok(())
}

/// Fails once the same kind of wait has lasted for [`FAILURE_TIMEOUT`].
#[derive(Default)]
pub(super) struct FailureTimer(Option<Instant>);

impl FailureTimer {
    /// `lines` is empty while the pass progresses.
    pub(super) fn check_failure(&mut self, lines: Vec<String>) -> anyhow::Result<()> {
        self.0 = (!lines.is_empty()).then(|| self.0.unwrap_or_else(Instant::now));
        anyhow::ensure!(
            self.0.is_none_or(|time| time.elapsed() < FAILURE_TIMEOUT),
            lines.join("\n")
        );
        Ok(())
    }
}

/// An erasure if `mode` is [`ScanMode::Headers`], and otherwise a scrub.
pub(super) struct Pass {
    index: MaintenanceIndex,
    controller: ControllerClient,
    maps: MapWatch,
    mode: ScanMode,
    store_request: RunStorePass,
}

/// What a finished erasure had to leave.
pub(super) struct ErasureRemains {
    /// A lower bound of the uploads that are neither completed nor aborted.
    pub open_upload_count: usize,
    /// The nodes with lost or replaced disks that do not answer.
    pub unreachable_node_names: BTreeSet<String>,
}

impl ErasureRemains {
    fn print_warnings(&self) {
        if let count @ 1.. = self.open_upload_count {
            println!(
                "Not erased: the parts of at least {count} uploads, because they are neither \
                 completed nor aborted."
            );
        }
        for name in &self.unreachable_node_names {
            println!(
                "Not erased: the lost or replaced disks of {name}, because they do not answer."
            );
        }
    }
}

impl PassOptions {
    async fn run(self, mode: ScanMode) -> anyhow::Result<()> {
        let pass = Pass::connect(&self.cluster, mode).await?;
        let bytes_before = sum_allocated_bytes(&pass.fetch_status().await);
        let tracker = pass.start().await?;
        if self.no_wait {
            let blockers = pass.poll_index_nodes().await.blockers;
            anyhow::ensure!(blockers.is_empty(), blockers.join("\n"));
        }
        let feed_heads = match mode == ScanMode::Headers && !self.no_wait {
            true => Some(pass.create_subscriptions().fetch_feed_heads().await),
            false => None,
        };
        eprintln!("The pass has started. The storage nodes continue it if this command exits.");
        if self.no_wait {
            return Ok(());
        }
        let status = pass.wait_for_storage_nodes(tracker).await?;
        let feed_names = match feed_heads {
            Some(Ok(heads)) => pass.trim_feeds(&heads).await?,
            // Later heads cover the same changes.
            Some(Err(_)) => {
                pass.trim_feeds(&pass.create_subscriptions().fetch_feed_heads().await?).await?
            }
            None => BTreeSet::new(),
        };
        pass.wait_for_index_nodes().await?;
        if mode == ScanMode::Payloads {
            check_lost_disks_rebuilt(&pass.get_map(), &pass.fetch_status().await)?;
        }
        println!(
            "Finished. Disk use went from {bytes_before} to {}.",
            sum_allocated_bytes(&status)
        );
        if mode == ScanMode::Headers {
            pass.find_remains(&status).await?.print_warnings();
        }
        for name in &feed_names {
            println!(
                "Not erased: deleted names in the change feed of {name}, because a target has \
                 not received them or a watcher may still read them."
            );
        }
        anyhow::ensure!(
            feed_names.is_empty(),
            "the pass is incomplete: deleted names remain in the change feed of {}; repeat it \
             when the targets have caught up and the watches have expired",
            Vec::from_iter(feed_names).join(", ")
        );
        Ok(())
    }
}

impl Pass {
    pub(super) async fn connect(cluster: &ClusterOptions, mode: ScanMode) -> anyhow::Result<Self> {
        let (controller, map) = cluster.connect().await?;
        let index = MaintenanceIndex::for_operator(controller.create_index_client(&map));
        let request_id = controller.rpc_client().environment().generate_in_range(0..u64::MAX);
        let kind = if mode == ScanMode::Headers { PassKind::Erase } else { PassKind::Verify };
        let store_request = RunStorePass { kind, trigger: PassTrigger::Requested { request_id } };
        Ok(Self { index, maps: controller.watch_map(map), controller, mode, store_request })
    }

    pub(super) async fn start(&self) -> anyhow::Result<PassTracker> {
        let map = self.get_map();
        if self.mode == ScanMode::Headers && map.reclamation_hold.is_none() {
            let removal = self.index.remove_deleted_blobs();
            removal.await.context("cannot remove deleted large objects")?;
        }
        let tracker = request_pass(&self.controller, &map, self.mode).await?;
        // An erasure starts on the index nodes only after the storage nodes have finished, because
        // they remove the last rows with deleted names.
        if self.mode == ScanMode::Payloads {
            self.poll_index_nodes().await;
        }
        Ok(tracker)
    }

    /// Returns the status at the end of the storage nodes' part. Prints nothing on stdout.
    pub(super) async fn wait_until_finished(
        &self,
        tracker: PassTracker,
    ) -> anyhow::Result<MaintenanceStatus> {
        let status = self.wait_for_storage_nodes(tracker).await?;
        self.wait_for_index_nodes().await?;
        Ok(status)
    }

    fn create_subscriptions(&self) -> Subscriptions {
        let (controller, index) = (self.controller.clone(), self.index.client.clone());
        Subscriptions { controller, index, timeout: REQUEST_TIMEOUT }
    }

    /// Describes the buckets whose change feeds keep deleted names up to `heads` for
    /// [`FAILURE_TIMEOUT`]. It must precede the index nodes' part, whose files keep every row that
    /// exists at its start.
    async fn trim_feeds(&self, heads: &FeedHeads) -> anyhow::Result<BTreeSet<String>> {
        let subscriptions = self.create_subscriptions();
        let deadline = Instant::now() + FAILURE_TIMEOUT;
        let mut bucket_ids = subscriptions.trim_feeds(heads).await?;
        while !bucket_ids.is_empty() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            bucket_ids = subscriptions.trim_feeds(heads).await?;
        }
        let catalog = Catalog::new(subscriptions.controller);
        let buckets = catalog.list_buckets(&RequestContext::start_now()).await?;
        let describe_bucket = |bucket_id| match buckets.iter().find(|x| x.id == bucket_id) {
            Some(bucket) => format!("bucket={:?}", bucket.name),
            None => "a deleted bucket".into(),
        };
        Ok(bucket_ids.into_iter().map(describe_bucket).collect())
    }

    pub(super) async fn find_remains(
        &self,
        status: &MaintenanceStatus,
    ) -> anyhow::Result<ErasureRemains> {
        let is_erased = |disk_id: &_| status.is_disk_working(disk_id);
        Ok(ErasureRemains {
            unreachable_node_names: list_unreached_nodes(&self.get_map(), is_erased),
            open_upload_count: self.index.count_open_uploads().await?,
        })
    }

    fn get_map(&self) -> Arc<ClusterMap> {
        self.maps.borrow().clone()
    }

    async fn fetch_status(&self) -> MaintenanceStatus {
        fetch_status(&self.controller, &self.get_map(), Instant::now() + REQUEST_TIMEOUT).await
    }

    async fn poll_index_nodes(&self) -> StorePassProgress {
        run_store_passes(self.controller.rpc_client(), &self.get_map(), self.store_request).await
    }

    async fn wait_for_storage_nodes(
        &self,
        mut tracker: PassTracker,
    ) -> anyhow::Result<MaintenanceStatus> {
        let progress = create_progress_bar(0, "groups")?;
        let mut timer = FailureTimer::default();
        let initial_map = self.get_map();
        loop {
            let deadline = Instant::now() + REQUEST_TIMEOUT;
            let status = fetch_status(&self.controller, &initial_map, deadline).await;
            let group_count: u64 =
                status.disks.values().map(|disk| disk.requested_group_count).sum();
            let shard_count = status.verifying_shard_count + status.unreachable_shard_count;
            if tracker.is_finished(&status) {
                check_all_disks_answered(&initial_map, &status)?;
                if self.mode == ScanMode::Headers || shard_count == 0 {
                    progress.finish_and_clear();
                    return Ok(status);
                }
            }
            tracker.repeat_lost_requests(&self.get_map(), &status).await;
            let total_count = group_count.max(progress.length().unwrap_or(0));
            progress.set_length(total_count);
            progress.set_position(total_count - group_count);
            progress.set_message(format!("{} in use", sum_allocated_bytes(&status)));
            let failure = find_failure(&self.get_map(), &status, self.mode);
            timer.check_failure(
                failure.map_or(Vec::new(), |line| [vec![line], status.errors].concat()),
            )?;
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn wait_for_index_nodes(&self) -> anyhow::Result<()> {
        if self.mode == ScanMode::Headers {
            self.index.remove_stale_names(self.controller.rpc_client(), &self.get_map()).await?;
        }
        let progress = create_progress_bar(0, "MiB")?;
        let mut timer = FailureTimer::default();
        loop {
            let StorePassProgress { unfinished_node_count, done_bytes, total_bytes, blockers } =
                self.poll_index_nodes().await;
            if unfinished_node_count == 0 {
                progress.finish_and_clear();
                return Ok(());
            }
            timer.check_failure(blockers).context("the pass is incomplete on index nodes")?;
            progress.set_length(total_bytes >> 20);
            progress.set_position(done_bytes >> 20);
            progress.set_message(format!("{unfinished_node_count} index nodes to go"));
            sleep(POLL_INTERVAL).await;
        }
    }
}
