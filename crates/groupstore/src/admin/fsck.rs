//! Checks that the fragments of every index entry exist.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use comfy_table::{Table, presets};
use groupstore_controller::catalog::{self, BucketSummary};
use groupstore_controller::protocol::Query;
use groupstore_controller::{ClusterMap, ControllerClient};
use groupstore_maintenance::fetch_status;
use groupstore_maintenance::fsck::{FsckReport, FsckState, resume_fsck};
use groupstore_maintenance::protocol::RecoveryPhase;
use groupstore_storage::ScanMode;
use groupstore_types::{BucketId, ObjectKey};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::ClusterOptions;
use super::maintenance::{FailureTimer, POLL_INTERVAL, REQUEST_TIMEOUT, create_progress_bar};
use crate::secret_file::{read_or_create_secret_file, write_secret_file};

const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// Without `--list-keys`.
const MAX_LISTED_OBJECTS: usize = 1000;
/// How long the nodes get to restart after a recovery, before their disks count as unreachable.
const RESTART_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct FsckOptions {
    /// Also read every fragment and verify its checksum
    #[arg(long)]
    read_data: bool,
    /// Also fail if an object is readable but below full redundancy
    #[arg(long)]
    strict: bool,
    /// Start no repair of what the check finds
    #[arg(long)]
    check_only: bool,
    /// List every unreadable key, not only the first 1,000
    #[arg(long)]
    list_keys: bool,
    /// Save the progress in this file, and resume from it if it exists; a finished check removes it
    #[arg(long, value_name = "FILE")]
    state_file: Option<PathBuf>,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub(super) struct BucketNames(pub(super) BTreeMap<BucketId, String>);

impl BucketNames {
    pub(super) async fn fetch(controller: &ControllerClient) -> anyhow::Result<Self> {
        let query = Query::Catalog(catalog::Query::ListBuckets);
        let buckets: Vec<BucketSummary> =
            controller.run_query(&query, Instant::now() + REQUEST_TIMEOUT).await?;
        Ok(Self(buckets.into_iter().map(|bucket| (bucket.id, bucket.name)).collect()))
    }

    pub(super) fn describe_object(&self, object: &ObjectKey) -> String {
        let bucket = self.0.get(&object.bucket_id).map_or("(deleted)", String::as_str);
        format!("bucket={bucket} key={:?}", object.key)
    }
}

/// Waits until the disks that are up have been searched after a recovery, and the found fragments
/// are linked. Returns the map that it checked, whose disks include none that started later.
pub(super) async fn wait_until_relinked(
    controller: &ControllerClient,
) -> anyhow::Result<ClusterMap> {
    let mut timer = FailureTimer::default();
    let restart_deadline = Instant::now() + RESTART_TIMEOUT;
    let mut has_printed_notice = false;
    loop {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let map = controller.fetch_map(deadline).await?;
        let status = fetch_status(controller, &map, deadline).await;
        let may_be_restarting = map.reclamation_hold.is_some()
            && !status.silent_disks.is_empty()
            && Instant::now() < restart_deadline;
        let mut failures = Vec::from_iter(status.recovering_disks.values().filter_map(|phase| {
            let RecoveryPhase::Failing(message) = phase else { return None };
            Some(message.clone())
        }));
        if let count @ 1.. = status.unreachable_shard_count {
            failures.push(format!("{count} shards do not answer; see `groupstore status`"));
        } else if !status.is_relinking() && !may_be_restarting {
            return Ok(map);
        }
        timer.check_failure(failures)?;
        if status.is_relinking() && !std::mem::replace(&mut has_printed_notice, true) {
            eprintln!("Waiting until the fragments that moved before the recovery are linked.");
        }
        sleep(POLL_INTERVAL).await;
    }
}

pub(super) fn select_scan_mode(reads_data: bool) -> ScanMode {
    if reads_data { ScanMode::Payloads } else { ScanMode::Headers }
}

/// Continues from `state` with a progress bar, and passes each later state to `save_state`.
pub(super) async fn check_shards(
    controller: &ControllerClient,
    map: ClusterMap,
    state: FsckState,
    save_state: impl Fn(&FsckState),
) -> anyhow::Result<FsckReport> {
    let progress = create_progress_bar(map.settings.shard_count.into(), "shards")?;
    let report = resume_fsck(controller, map, state, |state| {
        progress.set_position(state.report.finished_shard_count);
        progress.set_message(format!("{} chunks", state.report.chunk_count));
        save_state(state);
    })
    .await?;
    progress.finish_and_clear();
    Ok(report)
}

pub(super) fn check_all_chunks_verified(report: &FsckReport) -> anyhow::Result<()> {
    anyhow::ensure!(
        report.unverified_chunk_count == 0,
        "{} chunks are not verified, because their disks did not answer in time; see \
         `groupstore status`, and repeat the command",
        report.unverified_chunk_count
    );
    Ok(())
}

impl FsckOptions {
    fn load_state(&self, map: &ClusterMap) -> anyhow::Result<FsckState> {
        let mode = select_scan_mode(self.read_data);
        let initial_state = FsckState::new(map, mode);
        let Some(path) = &self.state_file else { return Ok(initial_state) };
        // It holds object keys, so only its owner may read it.
        let state = read_or_create_secret_file(path, || initial_state.clone())?;
        anyhow::ensure!(
            state.mode == mode && state.cursors.len() == initial_state.cursors.len(),
            "{} is from a check of another cluster or with another --read-data; remove it",
            path.display()
        );
        Ok(state)
    }

    async fn run_check(&self, controller: &ControllerClient) -> anyhow::Result<FsckReport> {
        let map = wait_until_relinked(controller).await?;
        let state = FsckState { starts_repairs: !self.check_only, ..self.load_state(&map)? };
        let save_at = Cell::new(Instant::now());
        let report = check_shards(controller, map, state, |state| {
            if let Some(path) = self.state_file.as_ref().filter(|_| save_at.get() <= Instant::now())
            {
                save_at.set(Instant::now() + SAVE_INTERVAL);
                if let Err(error) = write_secret_file(path, state) {
                    eprintln!("The progress is not saved: {error:#}");
                }
            }
        })
        .await?;
        if let Some(path) = &self.state_file {
            std::fs::remove_file(path)
                .with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(report)
    }

    fn print_report(&self, report: &FsckReport, names: &BucketNames) -> anyhow::Result<()> {
        let max_count = if self.list_keys { usize::MAX } else { MAX_LISTED_OBJECTS };
        let objects = report.unreadable_objects.iter().take(max_count);
        if self.json {
            let describe_object = |object: &ObjectKey| json!({ "bucket": names.0.get(&object.bucket_id), "key": object.key });
            let mut document = serde_json::to_value(report)?;
            document["unreadable_objects"] = objects.map(describe_object).collect();
            println!("{document:#}");
        } else {
            println!("{}", format_report(report));
            objects.for_each(|object| println!("unreadable: {}", names.describe_object(object)));
        }
        if let count @ 1.. = report.unreadable_objects.len().saturating_sub(max_count) {
            eprintln!("{count} more keys are unreadable; --list-keys lists all of them.");
        }
        Ok(())
    }

    pub async fn run(self) -> anyhow::Result<()> {
        let (controller, _) = self.cluster.connect().await?;
        let report = self.run_check(&controller).await?;
        self.print_report(&report, &BucketNames::fetch(&controller).await?)?;
        let FsckReport { unreadable_chunk_count, degraded_chunk_count, .. } = report;
        if !self.check_only && report.missing_fragment_count + report.corrupt_fragment_count > 0 {
            eprintln!(
                "The storage nodes now rebuild the missing and corrupt fragments of the \
 readable chunks; see `groupstore status`."
            );
        }
        anyhow::ensure!(
            unreadable_chunk_count == 0,
            "{unreadable_chunk_count} chunks cannot be read; if storage nodes are down, start them. \
             `groupstore admin remove-unreadable` removes the objects whose bytes are gone"
        );
        check_all_chunks_verified(&report)?;
        anyhow::ensure!(
            report.is_clean() || !self.strict,
            "{degraded_chunk_count} chunks are below full redundancy; start the storage nodes \
             that are down, or wait for the repair"
        );
        Ok(())
    }
}

fn format_report(report: &FsckReport) -> String {
    let rows = [
        ["Chunks checked", &report.chunk_count.to_string()],
        ["  below full redundancy", &report.degraded_chunk_count.to_string()],
        ["  unreadable", &report.unreadable_chunk_count.to_string()],
        ["  not verified in time", &report.unverified_chunk_count.to_string()],
        ["Fragments checked", &report.fragment_count.to_string()],
        ["  size", &ByteSize(report.fragment_bytes).to_string()],
        ["  missing", &report.missing_fragment_count.to_string()],
        ["  corrupt", &report.corrupt_fragment_count.to_string()],
        ["  in a shared failure domain", &report.misplaced_fragment_count.to_string()],
        ["  on unreachable nodes", &report.unreachable_fragment_count.to_string()],
    ];
    Table::new().load_style(presets::NOTHING).add_rows(rows).trim_fmt()
}
