//! Assembles a storage node: its volumes, heartbeats, request handlers and workers.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use groupstore_commit_log::{Disk, MonitoredDisk};
use groupstore_consensus::store::passes::PassKind;
use groupstore_controller::{
    ControllerClient, ControllerError, DiskEntry, DiskReport, NodeDescriptor,
};
use groupstore_index::maintenance::IndexId;
use groupstore_rpc::{Request, Router};
use groupstore_runtime::warn_rate_limited;
use groupstore_storage::{VolumeOptions, add_storage_handlers};
use groupstore_types::{DiskId, NodeId};
use tokio::time::timeout;

use crate::MaintenanceOptions;
use crate::context::Context;
use crate::disk::DiskWorker;
use crate::error::{MaintenanceError, Result};
use crate::fsck::CheckChunks;
use crate::index_passes::request_periodic_passes;
use crate::protocol::{GetProgress, NodeProgress, ReportDamage, ReportReleases, RequestPass};
use crate::registration::{DiskRegistration, bind_directory};
use crate::shard::supervise_shard;

/// A stuck disk must not keep the process from exiting.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

type Workers = Arc<BTreeMap<DiskId, Arc<DiskWorker>>>;

pub struct StorageNode(Workers);

impl StorageNode {
    /// Stops acknowledging appends and records that on each disk. The caller then exits.
    pub async fn shut_down(self) {
        let shutdowns = self.0.iter().map(async |(disk_id, worker)| {
            let result = timeout(SHUTDOWN_TIMEOUT, worker.record_shutdown()).await;
            if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                tracing::warn!(%disk_id, %error, "cannot record the shutdown; the next start scans the index");
            }
        });
        join_all(shutdowns).await;
    }
}

struct BoundDirectory {
    directory_id: u64,
    index_id: IndexId,
    disk: Arc<dyn Disk>,
}

/// Returns at least one directory. The controller treats an omitted one as a failed disk.
async fn bind_directories(
    controller: &ControllerClient,
    disks: Vec<(u64, Arc<dyn Disk>)>,
    io_timeout: Duration,
) -> Result<Vec<BoundDirectory>> {
    let (mut directories, mut last_error) = (Vec::new(), io::Error::other("the node has no disk"));
    let mut bindings = Vec::new();
    for (directory_id, disk) in disks {
        bindings.push(async move {
            let monitored = MonitoredDisk::new(disk.clone(), io_timeout);
            let index_id = tokio::select! {
                biased;
                result = bind_directory(controller, directory_id, &monitored) => result,
                error = monitored.wait_until_hung() => Err(error.into()),
            };
            index_id.map(|index_id| BoundDirectory { directory_id, index_id, disk })
        });
    }
    for result in join_all(bindings).await {
        match result {
            Ok(directory) => directories.push(directory),
            Err(MaintenanceError::Io(error)) => {
                tracing::error!(%error, "cannot open the disk; running without it");
                last_error = error;
            }
            Err(error) => return Err(error),
        }
    }
    if directories.is_empty() { Err(last_error.into()) } else { Ok(directories) }
}

/// Registers the node, opens `disks` (each with its directory ID), adds every storage and
/// maintenance handler to `router`, and spawns the heartbeats and the workers. Fails if no disk opens.
///
/// The caller serves `router`, and restarts the node when the controller client requests it.
pub async fn start_storage_node(
    controller: &ControllerClient,
    node_id: NodeId,
    descriptor: NodeDescriptor,
    disks: Vec<(u64, Arc<dyn Disk>)>,
    volume_options: VolumeOptions,
    options: MaintenanceOptions,
    router: &mut Router,
) -> Result<StorageNode> {
    let directories = bind_directories(controller, disks, volume_options.io_timeout).await?;
    let index_id = directories[0].index_id;
    let directory_ids = directories.iter().map(|directory| directory.directory_id).collect();
    let registration = controller.register_node(node_id, descriptor, directory_ids);
    let map = registration.await.map_err(ControllerError::from)?;
    let now_ms = controller.rpc_client().environment().system.get_unix_time_ms();
    let mut openings = Vec::new();
    for BoundDirectory { directory_id, index_id, disk } in directories {
        let (disk_id, &DiskEntry { incarnation, .. }) =
            map.find_disk(directory_id).ok_or_else(|| {
                io::Error::other(format!("directory_id={directory_id} was not registered"))
            })?;
        let registration = DiskRegistration { index_id, directory_id, disk_id, incarnation };
        let opening = timeout(
            volume_options.io_timeout,
            DiskWorker::open(disk, registration, volume_options, now_ms),
        );
        openings.push(async move {
            (disk_id, opening.await.unwrap_or_else(|elapsed| Err(elapsed.into())))
        });
    }
    let (mut workers, mut failed_disks, disk_count) = (BTreeMap::new(), Vec::new(), openings.len());
    for (disk_id, result) in join_all(openings).await {
        match result {
            Ok(worker) => drop(workers.insert(disk_id, Arc::new(worker))),
            Err(error) if failed_disks.len() + 1 == disk_count => return Err(error.into()),
            Err(error) => {
                tracing::error!(%disk_id, %error, "cannot open the disk; running without it");
                let space = Default::default();
                failed_disks.push(DiskReport { disk_id, space, has_failed: true });
            }
        }
    }

    let workers = Workers::new(workers);
    let reporters = workers.clone();
    let report_disks = move || {
        reporters
            .values()
            .map(|worker| worker.create_report())
            .chain(failed_disks.clone())
            .collect()
    };
    let maps = controller.start_heartbeats(node_id, map, report_disks);
    let context = Arc::new(Context::new(controller, maps, index_id, options));
    for worker in workers.values() {
        tokio::spawn(worker.clone().report_restart(context.clone()));
        tokio::spawn(worker.clone().run(context.clone()));
    }
    for shard_id in context.index.client.list_shards() {
        tokio::spawn(supervise_shard(context.clone(), node_id, shard_id));
    }
    for (kind, period) in
        [(PassKind::Erase, options.erasure_period), (PassKind::Verify, options.scrub_period)]
    {
        tokio::spawn(request_periodic_passes(context.clone(), kind, period));
    }
    add_storage_handlers(router, workers.values().map(|worker| worker.volume.clone()).collect());
    add_maintenance_handlers(router, &(context, workers.clone()));
    Ok(StorageNode(workers))
}

fn add_maintenance_handlers(router: &mut Router, state: &(Arc<Context>, Workers)) {
    router.add_async_handler(
        state,
        |(context, workers), request: Request<ReportReleases>| async move {
            let mut fences = BTreeMap::new();
            for (disk_id, releases) in request.message.0 {
                if let Some(worker) = workers.get(&disk_id) {
                    fences.insert(disk_id, worker.add_releases(&context, releases));
                }
            }
            fences
        },
    );
    router.add_async_handler(
        state,
        |(context, workers), request: Request<RequestPass>| async move {
            *context.last_repair_error.lock() = None;
            for worker in workers.values() {
                worker.lock_table(&context).request_pass(request.message.0);
                worker.schedule_save();
            }
        },
    );
    router.add_async_handler(state, |(context, workers), _: Request<GetProgress>| async move {
        let mut progress = NodeProgress::default();
        for (disk_id, worker) in workers.iter() {
            progress.unreported_disks.extend((!worker.is_restart_reported()).then_some(disk_id));
            let table = worker.lock_table(&context);
            progress.disks.insert(*disk_id, table.get_progress(&context.options));
            progress.errors.extend(table.find_error());
        }
        progress.errors.extend(context.last_repair_error.lock().clone());
        progress.is_repair_out_of_space = context.is_repair_out_of_space();
        progress
    });
    router.add_async_handler(state, |(context, _), request: Request<CheckChunks>| async move {
        context.check_chunks(request.message).await.map_err(|error| error.to_string())
    });
    router.add_async_handler(state, |(context, _), request: Request<ReportDamage>| async move {
        if let Err(error) = context.repair_damage(request.message).await {
            warn_rate_limited!(%error, "cannot repair a damaged fragment");
        }
    });
}
