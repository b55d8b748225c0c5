//! Starts the maintenance of one storage node: its workers and its request handlers.

use std::collections::BTreeMap;
use std::sync::Arc;

use groupstore_blob::ReportDamage;
use groupstore_consensus::store::passes::PassKind;
use groupstore_controller::{ControllerClient, MapWatch};
use groupstore_index::maintenance::IndexId;
use groupstore_rpc::{Request, Router};
use groupstore_runtime::warn_rate_limited;
use groupstore_types::{DiskId, NodeId};

use crate::MaintenanceOptions;
use crate::context::Context;
use crate::disk::DiskWorker;
use crate::fsck::CheckChunks;
use crate::index_passes::request_periodic_passes;
use crate::protocol::{GetProgress, NodeProgress, ReportReleases, RequestPass};
use crate::shard::supervise_shard;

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
    add_handlers(router, &(context, workers));
}

fn add_handlers(router: &mut Router, state: &(Arc<Context>, DiskWorkers)) {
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
                worker.request_pass(&context, request.message.0).await;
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
