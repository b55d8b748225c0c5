//! Starts the maintenance of one storage node: its workers and its request handlers.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use groupstore_blob::ReportDamage;
use groupstore_consensus::store::passes::PassKind;
use groupstore_controller::{ControllerClient, MapWatch};
use groupstore_index::maintenance::IndexId;
use groupstore_rpc::{Request, Router};
use groupstore_runtime::warn_rate_limited;
use groupstore_types::{DiskId, NodeId};
use tokio::time::sleep;

use crate::context::{Context, start_deadline};
use crate::disk::DiskWorker;
use crate::fsck::CheckChunks;
use crate::index_passes::request_periodic_passes;
use crate::outbox::deliver_releases;
use crate::protocol::{
    EraseDeadRecords, ErasureProgress, GetProgress, ListRunningCopies, NodeProgress, RecoveryPhase,
    ReportReleases, RequestPass,
};
use crate::removal::RemoveUnreadable;
use crate::shard::supervise_shard;
use crate::{MaintenanceOptions, fetch_status};

pub type DiskWorkers = Arc<BTreeMap<DiskId, Arc<DiskWorker>>>;

/// Spawns `workers` and the workers of the shards, and adds the maintenance handlers to `router`.
/// `index_id` is the one that [`crate::bind_directory`] returned.
pub fn start_maintenance(
    controller: &ControllerClient,
    maps: MapWatch,
    node_id: NodeId,
    index_id: IndexId,
    workers: DiskWorkers,
    options: MaintenanceOptions,
    router: &mut Router,
) {
    let context = Arc::new(Context::new(controller, maps, index_id, options));
    tokio::spawn(report_restarts(context.clone(), workers.clone()));
    for worker in workers.values() {
        tokio::spawn(worker.clone().run(context.clone()));
    }
    tokio::spawn(log_hold_changes(context.maps.clone()));
    tokio::spawn(deliver_releases(context.clone()));
    for shard_id in context.index.client.list_shards() {
        tokio::spawn(supervise_shard(context.clone(), node_id, shard_id));
    }
    for (kind, period) in
        [(PassKind::Erase, options.erasure_period), (PassKind::Verify, options.scrub_period)]
    {
        tokio::spawn(request_periodic_passes(context.clone(), kind, period));
    }
    add_handlers(router, &(context, workers));
}

/// Logs the start and the end of each reclamation hold once. `status` reports it in between.
async fn log_hold_changes(mut maps: MapWatch) {
    let mut logged_hold = None;
    while let Ok(map) = maps.wait_for(|map| map.reclamation_hold != logged_hold).await {
        logged_hold = map.reclamation_hold.clone();
        match &logged_hold {
            Some(reason) => tracing::warn!(reason, "reclamation is on hold"),
            None => tracing::info!("the reclamation hold has ended"),
        }
    }
}

/// Has the shards fence and verify the disks' earlier groups. After a recovery, that waits until the
/// found fragments of all disks are linked: a fenced one would have to be copied, and the
/// verification would rebuild fragments that exist.
async fn report_restarts(context: Arc<Context>, workers: DiskWorkers) {
    // One disk of the node at a time polls the cluster.
    let polling_lock = &tokio::sync::Mutex::new(());
    let context = &context;
    let reports = workers.values().map(|worker| async move {
        if worker.get_recovery_phase() != RecoveryPhase::Finished {
            worker.scan_after_recovery(context).await;
            let _guard = polling_lock.lock().await;
            wait_until_relinked(context).await;
        }
        worker.clone().report_restart(context.clone()).await;
    });
    join_all(reports).await;
}

/// Ignores disks that are down or fail, so that one of them does not block the others.
async fn wait_until_relinked(context: &Context) {
    for attempt in 0.. {
        sleep(context.options.compute_retry_delay(attempt.min(5))).await;
        let status = fetch_status(&context.controller, &context.get_map(), start_deadline()).await;
        if status.unreachable_shard_count == 0
            && status.unexamined_chunk_count == 0
            && !status.recovering_disks.values().any(|phase| *phase == RecoveryPhase::Scanning)
        {
            return;
        }
    }
}

fn add_handlers(router: &mut Router, state: &(Arc<Context>, DiskWorkers)) {
    router.add_async_handler(
        state,
        |(context, workers), request: Request<ReportReleases>| async move {
            let (mut fences, mut saves) = (BTreeMap::new(), Vec::new());
            for (disk_id, releases) in request.message.0 {
                if let Some(worker) = workers.get(&disk_id) {
                    fences.insert(disk_id, worker.add_releases(&context, releases));
                    saves.push(worker.clone().save_releases(context.clone()));
                }
            }
            join_all(saves).await;
            fences
        },
    );
    router.add_async_handler(
        state,
        |(context, workers), request: Request<RequestPass>| async move {
            *context.last_repair_error.lock() = None;
            let mut passes = BTreeMap::new();
            for (disk_id, worker) in workers.iter() {
                passes.insert(*disk_id, worker.request_pass(&context, request.message.0).await);
            }
            passes
        },
    );
    router.add_async_handler(
        state,
        |(context, workers), request: Request<EraseDeadRecords>| async move {
            let mut progress = ErasureProgress::default();
            for (disk_id, worker) in workers.iter() {
                if worker.erase_dead_records(&context, &request.message).await {
                    progress.finished_disks.push(*disk_id);
                } else if !worker.volume.has_failed() {
                    progress.unfinished_disks.push(*disk_id);
                    progress.errors.extend(worker.lock_table(&context).find_error());
                }
            }
            progress
        },
    );
    router.add_async_handler(state, |(context, _), _: Request<ListRunningCopies>| async move {
        context.running_copies.list_numbers()
    });
    router.add_async_handler(state, |(context, workers), _: Request<GetProgress>| async move {
        let mut progress = NodeProgress::default();
        for (disk_id, worker) in workers.iter() {
            if !worker.is_restart_reported() {
                progress.unreported_disks.push(*disk_id);
                progress.relabeled_disks.extend(worker.new_domain.as_ref().map(|_| disk_id));
            }
            progress.failed_disks.extend(worker.volume.has_failed().then_some(disk_id));
            progress.incarnations.insert(*disk_id, worker.get_first_own_group_id().incarnation);
            let phase = worker.get_recovery_phase();
            if phase != RecoveryPhase::Finished {
                progress.recovering_disks.insert(*disk_id, phase);
            }
            let table = worker.lock_table(&context);
            progress.disks.insert(*disk_id, table.get_progress(&context.options));
            progress.errors.extend(table.find_error());
        }
        progress.errors.extend(context.last_repair_error.lock().clone());
        progress.is_reclamation_held = context.get_map().reclamation_hold.is_some()
            && !workers
                .values()
                .any(|worker| worker.is_freeing_bytes() && !worker.volume.has_failed());
        progress.is_repair_out_of_space = context.is_repair_out_of_space();
        progress
    });
    router.add_async_handler(state, |(context, _), request: Request<CheckChunks>| async move {
        context.check_chunks(request.message).await.map_err(|error| error.to_string())
    });
    router.add_async_handler(
        state,
        |(context, _), request: Request<RemoveUnreadable>| async move {
            context.remove_unreadable(request.message).await.map_err(|error| error.to_string())
        },
    );
    router.add_async_handler(state, |(context, _), request: Request<ReportDamage>| async move {
        if let Err(error) = context.repair_damage(request.message).await {
            warn_rate_limited!(%error, "cannot repair a damaged fragment");
        }
    });
}
