//! `groupstore storage`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use groupstore_archive::serve_until_restored;
use groupstore_controller::Role;
use groupstore_maintenance::MaintenanceOptions;
use groupstore_storage::VolumeOptions;
use groupstore_storage_node::start_storage_node;
use rustix::process::{Resource, getrlimit};

use super::NodeOptions;
use super::checks::check_distinct_directories;
use super::faults::{FaultInjector, FaultOptions};
use super::identity::OpenedDirectories;
use super::lifecycle::schedule_restart;
use crate::status::watch_disk;

#[derive(clap::Args)]
pub struct Options {
    /// A directory for group files; repeat it for each disk
    #[arg(long = "data-dir", value_name = "DIR", required = true)]
    data_directories: Vec<PathBuf>,
    /// Memory for queues and buffers, divided among the disks [default: 1GiB per disk]
    #[arg(long, value_name = "SIZE")]
    memory_budget: Option<ByteSize>,
    /// The size at which a group file is sealed
    #[arg(long, value_name = "SIZE", default_value = "1GiB", value_parser = parse_size)]
    group_size: u64,
    /// A disk has failed while one of its reads, writes or syncs is older than this
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_timeout)]
    disk_timeout: Duration,
    /// Deleted bytes are physically erased within this time
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = parse_period)]
    erasure_period: Duration,
    /// Every stored byte and index entry is verified once in this time
    #[arg(long, value_name = "DURATION", default_value = "30d", value_parser = parse_period)]
    scrub_period: Duration,
    /// The largest share of a disk's used space that may be deleted data
    #[arg(long, value_name = "PERCENT", default_value_t = 20)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=50))]
    max_dead_percent: u8,
    /// The most bytes per second that this node reads to repair, drain and rebalance
    #[arg(long, value_name = "SIZE", default_value = "200MiB", value_parser = parse_size)]
    repair_rate: u64,
    /// The bytes per second that each disk reads to scrub and to erase
    #[arg(long, value_name = "SIZE", default_value = "50MiB", value_parser = parse_size)]
    scrub_rate: u64,
    #[command(flatten)]
    pub node: NodeOptions,
    #[command(flatten)]
    faults: FaultOptions,
}

fn parse_size(text: &str) -> Result<u64, String> {
    let size: ByteSize = text.parse()?;
    (size >= ByteSize::kib(64)).then_some(size.0).ok_or("expected at least 64KiB".into())
}

fn parse_period(text: &str) -> Result<Duration, String> {
    let period = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    (period.as_secs() >= 10).then_some(period).ok_or("expected at least 10s".into())
}

fn parse_timeout(text: &str) -> Result<Duration, String> {
    let timeout = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    (timeout.as_secs() >= 1).then_some(timeout).ok_or("expected at least 1s".into())
}

impl Options {
    /// The number of network threads. A second one for a disk costs 15% more CPU, in wakeups.
    pub fn get_thread_count(&self) -> NonZeroUsize {
        let core_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        let disk_count =
            NonZeroUsize::new(self.data_directories.len()).unwrap_or(NonZeroUsize::MIN);
        self.node.threads.unwrap_or(disk_count.min(core_count))
    }

    pub fn check_options(&self) -> anyhow::Result<()> {
        self.node.check_addresses(None)?;
        check_distinct_directories(&self.data_directories)?;
        self.create_volume_options().map(drop)
    }

    fn create_volume_options(&self) -> anyhow::Result<VolumeOptions> {
        let mut options = VolumeOptions::default();
        let disk_count = self.data_directories.len();
        if let Some(budget) = self.memory_budget {
            let minimum = ByteSize((VolumeOptions::MIN_MEMORY_BYTES * disk_count) as u64);
            anyhow::ensure!(
                budget >= minimum,
                "--memory-budget={budget} is too small for disk_count={disk_count}; \
                 set at least {minimum}"
            );
            options = VolumeOptions::with_memory_budget(budget.0 as usize / disk_count);
        }
        let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
        Ok(VolumeOptions {
            max_group_bytes: self.group_size,
            io_timeout: self.disk_timeout,
            ..options.limit_descriptors(descriptor_count / disk_count)
        })
    }

    pub async fn run(self) -> anyhow::Result<()> {
        let volume_options = self.create_volume_options()?;
        let maintenance_options = MaintenanceOptions {
            erasure_period: self.erasure_period,
            scrub_period: self.scrub_period,
            max_dead_fraction: f64::from(self.max_dead_percent) / 100.0,
            repair_bytes_per_second: self.repair_rate,
            scrub_bytes_per_second: self.scrub_rate,
            ..MaintenanceOptions::default()
        };
        let node = self.node.create_node(Role::Storage)?;
        let OpenedDirectories { directories, omitted_paths } =
            node.open_directories(&self.data_directories).await?;
        let listener = node.bind_rpc_port().await?;
        let node_id = directories[0].1.node_id;
        let mut injector = FaultInjector::new(self.faults);
        let disks = directories.into_iter().map(|(disk, identity)| {
            (identity.directory_id, injector.wrap_disk(node.client().environment(), disk))
        });
        let disks = Vec::from_iter(disks);
        serve_until_restored(&node.controller, &disks, &*listener).await;
        let mut router = node.create_router(node_id);
        let mut storage = start_storage_node(
            &node.controller,
            node_id,
            node.descriptor.clone(),
            disks,
            volume_options,
            maintenance_options,
            &mut router,
        )
        .await?;
        storage.list_disks().for_each(|(directory_id, disk)| watch_disk(directory_id, disk));
        injector.add_handler(&mut router);
        let shutdown = node.wait_for_shutdown();
        tokio::spawn(node.serve_rpc(router, listener));
        tokio::select! {
            () = shutdown => {}
            () = node.wait_for_returned_directory(&omitted_paths, node_id) => schedule_restart(),
            () = storage.wait_for_resumed_disk() => schedule_restart(),
        }
        storage.shut_down().await;
        Ok(())
    }
}
