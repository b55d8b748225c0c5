//! The commands that give up on unreadable objects: by removing them, or by letting reclamation
//! free whatever remains of them. Neither does so without `--accept-data-loss`.

use anyhow::{Context, ensure};
use groupstore_controller::{ClusterMap, ControllerClient, DiskState, MapChange};
use groupstore_index::IndexClient;
use groupstore_maintenance::fsck::{FsckReport, FsckState};
use groupstore_maintenance::removal::{LostEntry, LostEntryKind, remove_unreadable_entries};
use groupstore_maintenance::{MaintenanceIndex, fetch_status};
use groupstore_storage::ScanMode;
use tokio::time::Instant;

use super::ClusterOptions;
use super::fsck::{
    BucketNames, check_all_chunks_verified, check_shards, select_scan_mode, wait_until_relinked,
};
use super::maintenance::REQUEST_TIMEOUT;
use super::membership::change_map;

#[derive(clap::Args)]
pub struct RemovalOptions {
    /// Also read every fragment, to find the objects whose fragments exist but are corrupt
    #[arg(long)]
    read_data: bool,
    /// Proceed; without this flag, the command only lists what it would remove
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(clap::Args)]
pub struct ReleaseOptions {
    /// Release without a check, although unreadable objects and those of lost buckets are then freed
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

async fn run_repairing_fsck(
    controller: &ControllerClient,
    map: &ClusterMap,
    mode: ScanMode,
) -> anyhow::Result<FsckReport> {
    let state = FsckState { starts_repairs: true, ..FsckState::new(map, mode) };
    let report = check_shards(controller, map.clone(), state, |_| {}).await?;
    check_all_chunks_verified(&report).map(|()| report)
}

/// Any disk may hold the moved fragments of an unreadable chunk, so all must have been searched.
async fn check_all_disks_searched(controller: &ControllerClient) -> anyhow::Result<ClusterMap> {
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    let map = controller.fetch_map(deadline).await?;
    let status = fetch_status(controller, &map, deadline).await;
    ensure!(!status.is_relinking(), "a storage node has just started; repeat the command");
    for (disk_id, disk) in &map.disks {
        let name = &map.nodes[&disk.node_id].name;
        if map.is_disk_available(disk) && status.disks.contains_key(disk_id) {
            continue;
        }
        ensure!(
            !disk.provides_redundancy(),
            "disk {disk_id} of {name} does not answer or has failed, and may hold the missing \
             fragments; start it, or if it is gone, run `groupstore admin drain --no-wait {name}`"
        );
        if disk.state == DiskState::Lost {
            println!("Disk {disk_id} of {name} is lost. If it can still start, start it first.");
        }
    }
    Ok(map)
}

fn describe_entry(entry: &LostEntry, names: &BucketNames) -> String {
    let object = names.describe_object(&entry.object);
    match &entry.kind {
        LostEntryKind::Version(version_id) => format!("{object} version_id={version_id}"),
        LostEntryKind::Part { upload_id, part_number } => {
            format!("{object} upload_id={upload_id} part_number={part_number}")
        }
    }
}

impl RemovalOptions {
    pub async fn run(self) -> anyhow::Result<()> {
        let (controller, _) = self.cluster.connect().await?;
        let map = wait_until_relinked(&controller).await?;
        let mode = select_scan_mode(self.read_data);
        let report = run_repairing_fsck(&controller, &map, mode).await?;
        // A GET or a scrub may have recorded corruption that a check of heads does not see.
        let status = fetch_status(&controller, &map, Instant::now() + REQUEST_TIMEOUT).await;
        if report.unreadable_chunk_count
            + status.unreadable_chunk_count
            + status.unreachable_shard_count
            == 0
            && status.min_spare_fragment_count.is_none_or(|count| count >= 0)
        {
            println!("Every object is readable.");
            return Ok(());
        }
        let map = check_all_disks_searched(&controller).await.context("nothing was changed")?;
        let names = BucketNames::fetch(&controller).await?;
        let is_dry_run = !self.accept_data_loss;
        let verb = if is_dry_run { "would remove" } else { "removed" };
        let mut entry_count = 0;
        remove_unreadable_entries(&controller, map.clone(), is_dry_run, |entry| {
            entry_count += 1;
            println!("{verb}: {}", describe_entry(entry, &names));
        })
        .await?;
        ensure!(!is_dry_run, "nothing was changed; add --accept-data-loss to proceed");

        // The chunk rows of a large object outlive its removal, and would still count as unreadable.
        let index = MaintenanceIndex::for_operator(controller.create_index_client(&map));
        index.remove_deleted_blobs().await?;
        println!("Removed {entry_count} versions and parts.");
        let report = run_repairing_fsck(&controller, &map, mode).await?;
        ensure!(
            report.unreadable_chunk_count == 0,
            "{} chunks still cannot be read, but are not known to be lost; see `groupstore status`. \
             A fragment that its device cannot read counts as lost once its disk is drained",
            report.unreadable_chunk_count
        );
        Ok(())
    }
}

impl ReleaseOptions {
    pub async fn run(self) -> anyhow::Result<()> {
        let (controller, map) = self.cluster.connect().await?;
        if map.reclamation_hold.is_some() && !self.accept_data_loss {
            check_all_chunks_readable(&controller).await.context("reclamation stays on hold")?;
        }
        // Without a hold, the flag asks for what an earlier release's recovery has left.
        if map.has_recovery_hold() || (map.reclamation_hold.is_none() && self.accept_data_loss) {
            let index = controller.create_index_client(&map);
            if !self.accept_data_loss {
                check_no_orphans(&controller, &index).await.context("reclamation stays on hold")?;
            }
            let removal = groupstore_recovery::remove_orphans(&controller, &index).await;
            if let count @ 1.. = removal.context("cannot remove the objects of missing buckets")? {
                println!("Removed {count} versions and uploads of buckets that do not exist.");
            }
        }
        change_map(&controller, |current| {
            ensure!(
                !current.is_recovered_since(&map),
                "the index was recovered again during the check; repeat the command"
            );
            Ok(vec![MapChange::SetReclamationHold(None)])
        })
        .await?;
        println!("Reclamation is running.");
        Ok(())
    }
}

async fn check_no_orphans(
    controller: &ControllerClient,
    index: &IndexClient,
) -> anyhow::Result<()> {
    let counts = groupstore_recovery::count_orphans(controller, index).await?;
    ensure!(
        counts.is_empty(),
        "every chunk is readable, but {} versions and uploads belong to {} buckets that the recovered \
         controller lacks, and a release would remove them. `groupstore admin list-lost-writes` lists \
         their keys. To remove them, add --accept-data-loss",
        counts.values().sum::<usize>(),
        counts.len()
    );
    Ok(())
}

async fn check_all_chunks_readable(controller: &ControllerClient) -> anyhow::Result<()> {
    let map = wait_until_relinked(controller).await?;
    let report = run_repairing_fsck(controller, &map, ScanMode::Headers).await?;
    ensure!(
        report.unreadable_chunk_count == 0,
        "{} chunks cannot be read, and a release would free what remains of them. Start every \
         storage node, also those added since the backup. `groupstore admin fsck` lists the keys, \
         and `groupstore admin remove-unreadable` removes them. To release anyway, add \
         --accept-data-loss",
        report.unreadable_chunk_count
    );
    Ok(())
}
