//! Assembles a storage node: its volumes, heartbeats, request handlers and maintenance.
//!
//! The `groupstore storage` command and the simulation both start their nodes here.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use groupstore_archive::{ArchiveDisk, ArchiveStore};
use groupstore_commit_log::{Disk, MonitoredDisk};
use groupstore_controller::{
    ClusterMap, ControllerClient, ControllerError, DiskEntry, DiskReport, NodeDescriptor,
    retry_until_available,
};
use groupstore_erasure::run_erasure_worker;
use groupstore_index::maintenance::IndexId;
use groupstore_maintenance::{
    DiskRegistration, DiskWorker, DiskWorkers, MaintenanceError, MaintenanceOptions,
    bind_directory, detect_domain_change, fetch_recovery_id, start_maintenance,
};
use groupstore_rpc::Router;
use groupstore_runtime::Environment;
use groupstore_storage::{Volume, VolumeOptions, add_storage_handlers, probe_disk};
use groupstore_types::NodeId;
use tokio::time::{Instant, sleep, timeout};

/// A hung disk must not keep the process from exiting.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

/// One future for each disk that hung during the start, which ends when the disk could start now.
type Resumptions = FuturesUnordered<BoxFuture<'static, ()>>;

pub struct StorageNode {
    workers: DiskWorkers,
    resumptions: Resumptions,
    environment: Environment,
}

impl StorageNode {
    /// Returns each open disk with its directory ID. I/O on it counts toward its health.
    pub fn list_disks(&self) -> impl Iterator<Item = (u64, Arc<dyn Disk>)> {
        self.workers.values().map(|worker| (worker.get_directory_id(), worker.volume.disk()))
    }

    /// Resolves once a disk that hung during the start has resumed.
    pub async fn wait_for_resumed_disk(&mut self) {
        if self.resumptions.next().await.is_none() {
            std::future::pending().await
        }
    }

    /// Stops acknowledging appends and records that on each disk. The caller then exits.
    pub async fn shut_down(self) {
        let now_ms = self.environment.system.get_unix_time_ms();
        let shutdowns = self.workers.iter().map(async |(disk_id, worker)| {
            let result = timeout(SHUTDOWN_TIMEOUT, worker.record_shutdown(now_ms)).await;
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
    /// Set if the directory was in another failure domain before.
    new_domain: Option<String>,
    disk: Arc<dyn Disk>,
}

/// Returns the directory's index, and `failure_domain` if the directory was in another one before.
async fn check_directory(
    controller: &ControllerClient,
    directory_id: u64,
    disk: &dyn Disk,
    failure_domain: &str,
    map: &ClusterMap,
) -> Result<(IndexId, Option<String>), MaintenanceError> {
    let index_id = bind_directory(controller, directory_id, disk).await?;
    probe_disk(disk).await?;
    let is_moved = detect_domain_change(disk, directory_id, failure_domain, map).await?;
    Ok((index_id, is_moved.then(|| failure_domain.to_owned())))
}

/// Repeats the whole check, so that a restart cannot hang on the same I/O again. It has no timeout, so
/// that a hung disk occupies only one thread.
async fn wait_for_resumption(
    controller: ControllerClient,
    (directory_id, disk): (u64, Arc<dyn Disk>),
    failure_domain: String,
    io_timeout: Duration,
) {
    loop {
        sleep(RECHECK_INTERVAL).await;
        let Some(map) = controller.get_cached_map() else { continue };
        let start = Instant::now();
        let result =
            check_directory(&controller, directory_id, &*disk, &failure_domain, &map).await;
        if result.is_ok() && start.elapsed() < io_timeout {
            return tracing::warn!(
                disk = disk.get_name(),
                "restarting, to use a disk that has resumed"
            );
        }
    }
}

/// Returns at least one directory. The controller treats an omitted one as a
/// failed disk.
///
/// A registration makes a disk active and restarts its repair delay, so only a disk that has just
/// passed a probe is returned.
async fn bind_directories(
    controller: &ControllerClient,
    disks: Vec<(u64, Arc<dyn Disk>)>,
    failure_domain: &str,
    io_timeout: Duration,
) -> Result<(Vec<BoundDirectory>, Resumptions), MaintenanceError> {
    let map = retry_until_available(|deadline| controller.fetch_map(deadline)).await;
    let map = &map.map_err(ControllerError::from)?;
    let mut bindings = Vec::new();
    for (directory_id, disk) in disks.iter().cloned() {
        bindings.push(async move {
            let monitored = MonitoredDisk::new(disk.clone(), io_timeout);
            let bind = check_directory(controller, directory_id, &monitored, failure_domain, map);
            let binding = tokio::select! {
                biased;
                result = bind => result,
                error = monitored.wait_until_hung() => Err(error.into()),
            };
            binding.map(|(index_id, new_domain)| BoundDirectory {
                directory_id,
                index_id,
                new_domain,
                disk,
            })
        });
    }
    let mut directories = Vec::new();
    let mut last_error = io::Error::other("the node has no disk");
    let resumptions = Resumptions::new();
    for (disk, result) in disks.into_iter().zip(join_all(bindings).await) {
        match result {
            Ok(directory) => directories.push(directory),
            Err(MaintenanceError::Io(error)) => {
                tracing::error!(%error, "cannot open the disk; running without it");
                if error.kind() == io::ErrorKind::TimedOut {
                    let domain = failure_domain.to_owned();
                    resumptions.push(Box::pin(wait_for_resumption(
                        controller.clone(),
                        disk,
                        domain,
                        io_timeout,
                    )));
                }
                last_error = error;
            }
            Err(error) => return Err(error),
        }
    }
    if directories.is_empty() { Err(last_error.into()) } else { Ok((directories, resumptions)) }
}

struct OpenedDisks {
    workers: DiskWorkers,
    /// One for each disk that did not open.
    failure_reports: Vec<DiskReport>,
}

/// Opens the volume and the worker of each directory that `map` registers. Fails if none opens.
async fn open_disks(
    map: &ClusterMap,
    directories: Vec<BoundDirectory>,
    recovery_id: Option<u64>,
    options: VolumeOptions,
    unix_time_ms: u64,
) -> io::Result<OpenedDisks> {
    let disk_count = directories.len();
    let mut openings = Vec::new();
    for BoundDirectory { directory_id, index_id, new_domain, disk } in directories {
        let (disk_id, &DiskEntry { incarnation, .. }) =
            map.find_disk(directory_id).ok_or_else(|| {
                io::Error::other(format!("directory_id={directory_id} was not registered"))
            })?;
        let registration = DiskRegistration { index_id, directory_id, disk_id, incarnation };
        let opening = timeout(options.io_timeout, async move {
            let volume = Volume::open(disk, disk_id, incarnation, options).await?;
            DiskWorker::open(
                Arc::new(volume),
                registration,
                recovery_id,
                new_domain,
                options,
                unix_time_ms,
            )
            .await
        });
        openings.push(async move {
            (disk_id, opening.await.unwrap_or_else(|elapsed| Err(elapsed.into())))
        });
    }
    let mut workers = BTreeMap::new();
    let mut failure_reports = Vec::new();
    for (disk_id, result) in join_all(openings).await {
        match result {
            Ok(worker) => drop(workers.insert(disk_id, Arc::new(worker))),
            Err(error) if failure_reports.len() + 1 == disk_count => return Err(error),
            Err(error) => {
                tracing::error!(%disk_id, %error, "cannot open the disk; running without it");
                let space = Default::default();
                failure_reports.push(DiskReport { disk_id, space, has_failed: true });
            }
        }
    }
    Ok(OpenedDisks { workers: Arc::new(workers), failure_reports })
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
) -> Result<StorageNode, MaintenanceError> {
    let failure_domain = descriptor.get_failure_domain();
    let io_timeout = volume_options.io_timeout;
    let (directories, resumptions) =
        bind_directories(controller, disks, failure_domain, io_timeout).await?;
    let index_id = directories[0].index_id;
    let directory_ids = directories.iter().map(|directory| directory.directory_id).collect();
    let registration = controller.register_node(node_id, descriptor, directory_ids);
    let map = registration.await.map_err(ControllerError::from)?;
    let recovery_id = fetch_recovery_id(controller).await?;
    let now_ms = controller.rpc_client().environment().system.get_unix_time_ms();
    let OpenedDisks { workers, failure_reports } =
        open_disks(&map, directories, recovery_id, volume_options, now_ms).await?;

    let archive_disks = workers.iter().map(|(disk_id, worker)| ArchiveDisk {
        directory_id: map.disks[disk_id].directory_id,
        disk: worker.volume.disk(),
        reserve_bytes: worker.volume.get_reserve_bytes(),
        headroom_bytes: worker.volume.share_archive_headroom(),
    });
    ArchiveStore::open(archive_disks).add_handlers(router);

    let reporters = workers.clone();
    let report_disks = move || {
        let reports = reporters.values().map(|worker| worker.create_report());
        reports.chain(failure_reports.clone()).collect()
    };
    let maps = controller.start_heartbeats(node_id, map, report_disks);
    tokio::spawn(run_erasure_worker(controller.clone(), maps.clone(), node_id));
    start_maintenance(controller, maps, node_id, index_id, workers.clone(), options, router);
    add_storage_handlers(router, workers.values().map(|worker| worker.volume.clone()).collect());
    Ok(StorageNode {
        workers,
        resumptions,
        environment: controller.rpc_client().environment().clone(),
    })
}
