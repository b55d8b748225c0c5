//! `groupstore index`.

mod memory;
mod mirror;
mod read_errors;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use groupstore_archive::Archiver;
use groupstore_commit_log::CorruptFileError;
use groupstore_consensus::protocol::Peer;
use groupstore_consensus::store::RocksStore;
use groupstore_consensus::store::passes::PassKind;
use groupstore_consensus::{
    ConsensusNode, CorruptionError, FencedError, HookStatus, NodeCondition,
    NodeOptions as ConsensusOptions, NodeResources, PassHook, RowCache, StorePasses,
};
use groupstore_controller::{
    ControllerClient, ControllerService, Role, ServiceOptions, add_space_handler,
};
use groupstore_runtime::problems::{clear_problem, raise_problem};

use self::memory::MemoryBudget;
use self::mirror::MirrorOptions;
use self::read_errors::{IrreplaceableStoreError, check_start_result, wait_until_readable};
use super::discovery::{find_reported_voters, search_for_peers};
use super::faults::{FaultInjector, FaultOptions};
use super::quarantine::{
    RequiredVoters, begin_quarantine, expire_quarantined_files, finish_quarantine,
    remove_quarantined_files,
};
use super::{NodeOptions, lifecycle};
use crate::status::watch_disk;

const STORE_NAME: &str = "store";
const RESTART_DELAY: Duration = Duration::from_secs(1);
const READINESS_INTERVAL: Duration = Duration::from_millis(100);
/// Longer than an election or a leadership transfer.
const UNREADY_DELAY: Duration = Duration::from_secs(5);
/// A smaller difference from the other index nodes is corrected, but not reported.
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(30);
/// One thread is saturated by 30,000 calls per second from hundreds of connections, and each
/// further one costs CPU in wakeups (`journal/index-scale.md`).
const MAX_DEFAULT_THREAD_COUNT: usize = 3;
const MIN_DOWN_TIMEOUT: Duration = Duration::from_millis(100);
const MIN_MEMORY_BUDGET: ByteSize = ByteSize::mib(384);

#[derive(clap::Args)]
pub struct Options {
    /// The directory for the Raft log and the index
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// The node's memory, at least 384MiB; most of it caches the index
    #[arg(long, value_name = "SIZE", default_value = "2GiB")]
    memory_budget: ByteSize,
    /// Mark a node down after this long without a heartbeat
    #[arg(long, value_name = "DURATION", default_value_t = ServiceOptions::default().down_timeout.into())]
    down_timeout: humantime::Duration,
    /// Rebuild a disk's fragments after it has been unavailable for this long
    #[arg(long, value_name = "DURATION", default_value_t = ServiceOptions::default().repair_delay.into())]
    repair_delay: humantime::Duration,
    /// Replace an index node's replicas after it has been down for this long
    #[arg(long, value_name = "DURATION", default_value_t = ServiceOptions::default().replace_delay.into())]
    replace_delay: humantime::Duration,
    #[command(flatten)]
    mirror: MirrorOptions,
    #[command(flatten)]
    pub node: NodeOptions,
    #[command(flatten)]
    faults: FaultOptions,
}

impl Options {
    /// The number of network threads. The other cores apply entries and compact the store.
    pub fn get_thread_count(&self) -> NonZeroUsize {
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let default_count = NonZeroUsize::new(MAX_DEFAULT_THREAD_COUNT.min(core_count / 2));
        self.node.threads.or(default_count).unwrap_or(NonZeroUsize::MIN)
    }

    pub fn check_options(&self) -> anyhow::Result<()> {
        ensure!(
            self.memory_budget >= MIN_MEMORY_BUDGET,
            "--memory-budget is {}; the minimum is {MIN_MEMORY_BUDGET}",
            self.memory_budget
        );
        ensure!(
            *self.down_timeout >= MIN_DOWN_TIMEOUT,
            "--down-timeout={} must be at least {MIN_DOWN_TIMEOUT:?}",
            self.down_timeout
        );
        self.mirror.create_mirror()?;
        self.node.check_addresses(None)
    }

    pub async fn run(self) -> anyhow::Result<()> {
        let directory = self.data_directory.clone();
        finish_quarantine(&directory)
            .with_context(|| format!("cannot open data directory {}", directory.display()))?;
        match self.serve_directory(&directory).await {
            Err(error) if is_directory_damaged(&directory, &error) => {
                tracing::error!("{error:#}");
                lifecycle::schedule_restart();
                Ok(begin_quarantine(&directory)?)
            }
            Err(error)
                if error.is::<IrreplaceableStoreError>()
                    || error.downcast_ref().is_some_and(is_resolved_by_restart) =>
            {
                tracing::warn!("restarting: {error:#}");
                lifecycle::schedule_restart();
                tokio::time::sleep(RESTART_DELAY).await;
                Ok(())
            }
            result => result,
        }
    }

    async fn serve_directory(self, directory: &Path) -> anyhow::Result<()> {
        let node = self.node.create_node(Role::Index)?;
        let (disk, identity) = node.open_directories(&[directory]).await?.directories.remove(0);
        let mut router = node.create_router(identity.node_id);
        add_space_handler(&mut router, disk.clone());
        let mut injector = FaultInjector::new(self.faults);
        let budget = MemoryBudget::new(self.memory_budget.as_u64() as usize);
        let store = RocksStore::open(&directory.join(STORE_NAME), budget.store_bytes);
        let store = Arc::new(check_start_result(&node.controller, identity.node_id, store).await?);
        store.compact_bulk_deletions(groupstore_index::rows::is_listed_row);
        tokio::spawn(budget.limit_store_memory(store.clone()));
        RowCache::set_filter_memory_limit(budget.filter_bytes);
        let log_disk = injector.wrap_disk(node.client().environment(), disk);
        watch_disk(identity.directory_id, log_disk.clone());
        let resources = NodeResources {
            client: node.client().clone(),
            local: Peer { node_id: identity.node_id, address: node.descriptor.address.clone() },
            log_disk,
            store: store.clone(),
            select_state_machine: groupstore_controller::select_state_machine,
        };
        let options = ConsensusOptions {
            pool_bytes: budget.pool_bytes,
            max_unsent_bytes: budget.pool_bytes,
            max_change_log_bytes: budget.pool_bytes / 2,
            records_log_times: true,
            max_absence: *self.replace_delay * 2,
            ..Default::default()
        };
        let stored_map = groupstore_controller::read_stored_map(&*store);
        let stored_map = check_start_result(&node.controller, identity.node_id, stored_map).await?;
        let voters = find_reported_voters(&node.controller, identity.node_id, stored_map).await;
        let listener = node.bind_rpc_port().await?;
        let start = ConsensusNode::start_with_reported_voters(resources, options, voters).await;
        let (consensus, failure) =
            check_start_result(&node.controller, identity.node_id, start).await?;
        let service = ControllerService::new(
            node.controller.clone(),
            consensus.clone(),
            identity.node_id,
            node.descriptor.clone(),
            ServiceOptions {
                down_timeout: *self.down_timeout,
                repair_delay: *self.repair_delay,
                replace_delay: *self.replace_delay,
            },
        );

        consensus.add_handlers(&mut router);
        service.add_handlers(&mut router);
        let mirror = self.mirror.create_mirror()?;
        let archiver = Archiver::start(
            node.controller.clone(),
            consensus.clone(),
            store.clone(),
            mirror,
            &mut router,
        )?;
        let hooks = vec![
            create_quarantine_hook(directory.to_owned(), node.controller.clone()),
            archiver.create_pass_hook(),
        ];
        let groups = node.controller.raft_group_client().clone();
        StorePasses::start(
            identity.node_id,
            consensus.clone(),
            store.clone(),
            groups,
            hooks,
            &mut router,
        )?;
        injector.consensus = Some(consensus.clone());
        injector.add_handler(&mut router);
        // A removed index node exits through `service` instead of registering again.
        let shutdown = lifecycle::listen_for_shutdown();
        tokio::spawn(node.serve_rpc(router, listener));
        tokio::spawn(search_for_peers(node.controller.clone(), consensus.clone()));
        tokio::spawn(expire_quarantined_files(
            directory.to_owned(),
            node.controller.clone(),
            consensus.clone(),
        ));

        // A rolling restart may stop the next node only once every replica here votes again.
        let track_readiness = async {
            let mut ready_at = None;
            loop {
                report_condition(consensus.get_condition().await);
                let is_voting = !consensus.has_waiting_replica().await;
                if is_voting && node.controller.get_cached_map().is_some() {
                    ready_at = Some(Instant::now());
                }
                lifecycle::set_serving(ready_at.is_some_and(|time| time.elapsed() < UNREADY_DELAY));
                tokio::time::sleep(READINESS_INTERVAL).await;
            }
        };
        tokio::select! {
            error = failure => Err(error?).context("the index node cannot continue"),
            rejection = service.run() => Err(rejection.into()),
            never = track_readiness => never,
            () = wait_until_readable(&consensus, &store) => {
                tracing::warn!("restarting, because the index store can be read again");
                lifecycle::schedule_restart();
                consensus.hand_off_leadership().await;
                Ok(())
            }
            () = shutdown => {
                tracing::info!("shutting down");
                consensus.hand_off_leadership().await;
                Ok(())
            }
        }
    }
}

/// A directory with a corrupt identity counts as an index node's only if it has a store.
fn is_directory_damaged(directory: &Path, error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error| {
        CorruptionError::is_cause_of(error)
            || CorruptFileError::is_cause_of(error) && directory.join(STORE_NAME).is_dir()
    })
}

fn is_resolved_by_restart(error: &std::io::Error) -> bool {
    FencedError::is_cause_of(error) || error.kind() == std::io::ErrorKind::StorageFull
}

fn report_condition(condition: NodeCondition) {
    let NodeCondition { disk_stall, is_disk_full, clock_correction_ms, corruption } = condition;
    let describe_stall = |stall: Duration| {
        let cause = if is_disk_full { "is full" } else { "hangs" };
        format!("its index disk {cause}: an I/O has been waiting for {} s", stall.as_secs())
    };
    let clock_offset = Duration::from_secs(clock_correction_ms.unsigned_abs() / 1000);
    let describe_clock = || {
        let direction = if clock_correction_ms > 0 { "behind" } else { "ahead of" };
        let offset = humantime::format_duration(clock_offset);
        format!("its clock is {offset} {direction} the other index nodes")
    };
    let describe_corruption =
        |error| format!("it will be rebuilt once the other index nodes are healthy: {error}");
    let problems = [
        ("index_disk_stalled", disk_stall.map(describe_stall)),
        ("index_clock_offset", (clock_offset > MAX_CLOCK_OFFSET).then(describe_clock)),
        ("index_store_damaged", corruption.map(describe_corruption)),
    ];
    for (name, description) in problems {
        match description {
            Some(description) => raise_problem(name, "", description),
            None => clear_problem(name, ""),
        }
    }
}

fn create_quarantine_hook(directory: PathBuf, controller: ControllerClient) -> PassHook {
    Box::new(move |kind, _| {
        let directory = directory.clone();
        let controller = controller.clone();
        Box::pin(async move {
            if kind != PassKind::Erase {
                return Ok(HookStatus::Finished);
            }
            let result =
                remove_quarantined_files(&directory, &controller, RequiredVoters::All).await;
            result.map_err(|error| std::io::Error::other(format!("{error:#}")))?;
            Ok(HookStatus::Finished)
        })
    })
}
