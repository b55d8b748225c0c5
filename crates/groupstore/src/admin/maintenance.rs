//! Checks and reclaims stored fragments.

use std::time::Duration;

use bytesize::ByteSize;
use comfy_table::{Table, presets};
use groupstore_controller::ClusterMap;
use groupstore_controller::catalog::{self, BucketSummary};
use groupstore_controller::protocol::Query;
use groupstore_maintenance::fsck::{FsckReport, run_fsck};
use groupstore_maintenance::{MaintenanceError, MaintenanceStatus, fetch_status, request_pass};
use groupstore_storage::ScanMode;
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::ClusterOptions;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A pass that has been failing for this long ends the command.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Confirm that the fragments of every index entry exist
    ///
    /// Repairs nothing, and is safe under load. Fails if an object cannot be read.
    Fsck(FsckOptions),
    /// Physically erase the bytes of all deleted and overwritten objects now
    Reclaim(PassOptions),
    /// Verify every stored byte and index entry now, and repair what is damaged
    Scrub(PassOptions),
}

#[derive(clap::Args)]
pub struct FsckOptions {
    /// Also read every fragment and verify its checksum
    #[arg(long)]
    read_data: bool,
    /// Also fail if an object is readable but below full redundancy
    #[arg(long)]
    strict: bool,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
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
            Self::Reclaim(options) => options.run(ScanMode::Headers).await,
            Self::Scrub(options) => options.run(ScanMode::Payloads).await,
        }
    }
}

fn create_progress_bar(length: u64, unit: &str) -> anyhow::Result<ProgressBar> {
    let template = format!("{{bar:40}} {{pos}}/{{len}} {unit}, {{msg}} [{{elapsed}}]");
    Ok(ProgressBar::new(length).with_style(ProgressStyle::with_template(&template)?))
}

#[derive(Serialize)]
struct NamedObject<'a> {
    /// `None` if the bucket was deleted.
    bucket: Option<&'a str>,
    key: &'a str,
}

impl FsckOptions {
    async fn run(self) -> anyhow::Result<()> {
        let (controller, map) = self.cluster.connect().await?;
        let mode = if self.read_data { ScanMode::Payloads } else { ScanMode::Headers };
        let progress = create_progress_bar(map.settings.shard_count.into(), "shards")?;
        let report = run_fsck(&controller, map, mode, |report| {
            progress.set_position(report.finished_shard_count);
            progress.set_message(format!("{} chunks", report.chunk_count));
        })
        .await?;
        progress.finish_and_clear();

        let query = Query::Catalog(catalog::Query::ListBuckets);
        let buckets: Vec<BucketSummary> =
            controller.run_query(&query, Instant::now() + REQUEST_TIMEOUT).await?;
        let objects = report.unreadable_objects.iter().map(|object| {
            let bucket = buckets.iter().find(|bucket| bucket.id == object.bucket_id);
            NamedObject { bucket: bucket.map(|bucket| &*bucket.name), key: &object.key }
        });
        if self.json {
            let mut document = serde_json::to_value(&report)?;
            document["unreadable_objects"] = serde_json::to_value(objects.collect::<Vec<_>>())?;
            println!("{document:#}");
        } else {
            println!("{}", format_report(&report));
            for NamedObject { bucket, key } in objects {
                println!("unreadable: bucket={} key={key:?}", bucket.unwrap_or("(deleted)"));
            }
        }
        let FsckReport { unreadable_chunk_count, degraded_chunk_count, .. } = report;
        anyhow::ensure!(
            unreadable_chunk_count == 0,
            "{unreadable_chunk_count} chunks cannot be read; if storage nodes are down, start them"
        );
        anyhow::ensure!(
            report.is_clean() || !self.strict,
            "{degraded_chunk_count} chunks are below full redundancy; start the storage nodes \
             that are down, or run `groupstore admin scrub`"
        );
        Ok(())
    }
}

fn format_report(report: &FsckReport) -> String {
    let rows = [
        ["Chunks checked", &report.chunk_count.to_string()],
        ["  below full redundancy", &report.degraded_chunk_count.to_string()],
        ["  unreadable", &report.unreadable_chunk_count.to_string()],
        ["Fragments checked", &report.fragment_count.to_string()],
        ["  size", &ByteSize(report.fragment_bytes).to_string()],
        ["  missing", &report.missing_fragment_count.to_string()],
        ["  corrupt", &report.corrupt_fragment_count.to_string()],
        ["  on unreachable nodes", &report.unreachable_fragment_count.to_string()],
    ];
    Table::new().load_style(presets::NOTHING).add_rows(rows).trim_fmt()
}

fn sum_allocated_bytes(status: &MaintenanceStatus) -> ByteSize {
    ByteSize(status.disks.values().map(|disk| disk.allocated_bytes).sum())
}

/// Returns what keeps the pass from finishing.
fn find_failure(map: &ClusterMap, status: &MaintenanceStatus, mode: ScanMode) -> Option<String> {
    let group_count: u64 = status.disks.values().map(|disk| disk.failing_group_count).sum();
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
    }
    Ok(())
}

impl PassOptions {
    async fn run(self, mode: ScanMode) -> anyhow::Result<()> {
        let (controller, map) = self.cluster.connect().await?;
        let fetch_progress = || fetch_status(&controller, &map, Instant::now() + REQUEST_TIMEOUT);
        let bytes_before = sum_allocated_bytes(&fetch_progress().await);
        request_pass(&controller, &map, mode).await?;
        eprintln!("The pass has started. It continues if this command exits.");
        if self.no_wait {
            return Ok(());
        }
        let (progress, mut total_count) = (create_progress_bar(0, "groups")?, 0);
        let (maps, mut failing_since) = (controller.watch_map(map.clone()), None);
        let status = loop {
            let status = fetch_progress().await;
            let group_count: u64 =
                status.disks.values().map(|disk| disk.requested_group_count).sum();
            let shard_count = status.verifying_shard_count + status.unreachable_shard_count;
            if group_count == 0 {
                check_all_disks_answered(&map, &status)?;
                if mode == ScanMode::Headers || shard_count == 0 {
                    break status;
                }
            }
            let failure = find_failure(&maps.borrow(), &status, mode);
            failing_since = failure.as_ref().and(failing_since.or(Some(Instant::now())));
            if failing_since.is_some_and(|time| time.elapsed() >= FAILURE_TIMEOUT) {
                let lines = failure.into_iter().chain(status.errors);
                anyhow::bail!(lines.collect::<Vec<_>>().join("\n"));
            }
            total_count = group_count.max(total_count);
            progress.set_length(total_count);
            progress.set_position(total_count - group_count);
            progress.set_message(format!("{} in use", sum_allocated_bytes(&status)));
            sleep(POLL_INTERVAL).await;
        };
        progress.finish_and_clear();
        println!(
            "Finished. Disk use went from {bytes_before} to {}.",
            sum_allocated_bytes(&status)
        );
        Ok(())
    }
}
