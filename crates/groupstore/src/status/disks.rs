//! Measures how long the writes and syncs of each of this node's data directories take.
//!
//! Gateways stop writing to a slow disk, so a disk without traffic is probed. A warning then lasts
//! exactly as long as the disk is slow.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use groupstore_commit_log::{Disk, DiskFile};
use groupstore_controller::DiskLocation;
use groupstore_runtime::disk_meter::{DiskMeter, TimerReading, get_disk_meter};
use groupstore_runtime::warn_rate_limited;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, OnceCell};
use tokio::time::{Instant, sleep};

use super::disk_latency::{Latency, LatencyWindow, MEASUREMENT_INTERVAL};
use super::disk_locations::find_disk_location;

/// An idle disk whose last write and sync were faster than this is probed only every
/// [`IDLE_PROBE_INTERVAL`].
const FAST_OPERATION_SECONDS: f64 = 0.02;
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(10);
const PROBE_FILE_NAME: &str = "sync-probe";
/// Long enough to be slow on a disk that has lost its bandwidth.
const PROBE_LENGTH: usize = 64 << 10;

static DISKS: Mutex<BTreeMap<u64, DiskHealth>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Serialize, Deserialize)]
pub struct DiskHealth {
    pub directory_id: u64,
    pub location: DiskLocation,
    /// `None` until it has been measured, like `sync_latency`.
    pub write_latency: Option<Latency>,
    pub sync_latency: Option<Latency>,
    /// How many more bytes of uploads fit. `None` unless this is an open storage disk.
    pub writable_bytes: Option<u64>,
}

pub fn list_disk_health() -> Vec<DiskHealth> {
    let add_space = |health: &DiskHealth| DiskHealth {
        writable_bytes: get_disk_meter(&health.location.directory).get_writable_bytes(),
        ..health.clone()
    };
    DISKS.lock().values().map(add_space).collect()
}

/// Includes `disk` in this node's reports for as long as the process runs.
pub fn watch_disk(directory_id: u64, disk: Arc<dyn Disk>) {
    let health = DiskHealth {
        directory_id,
        location: find_disk_location(&*disk),
        write_latency: None,
        sync_latency: None,
        writable_bytes: None,
    };
    DISKS.lock().insert(directory_id, health);
    let watcher = DiskWatcher {
        directory_id,
        meter: get_disk_meter(disk.get_name()),
        disk,
        probe_file: OnceCell::new(),
        probe_request: Notify::new(),
    };
    tokio::spawn(async move {
        tokio::join!(watcher.measure_periodically(), watcher.probe_on_request())
    });
}

struct DiskWatcher {
    directory_id: u64,
    disk: Arc<dyn Disk>,
    meter: Arc<DiskMeter>,
    /// Has no name, so nothing remains of it after a crash.
    probe_file: OnceCell<Arc<dyn DiskFile>>,
    probe_request: Notify,
}

impl DiskWatcher {
    async fn measure_periodically(&self) {
        let mut writes = LatencyWindow::default();
        let mut syncs = LatencyWindow::default();
        let mut measured_at = Instant::now();
        let mut is_probed = false;
        loop {
            sleep(MEASUREMENT_INTERVAL).await;
            let write_reading = self.meter.writes.take_reading();
            let sync_reading = self.meter.syncs.take_reading();
            writes.add_reading(write_reading);
            syncs.add_reading(sync_reading);
            if let Some(health) = DISKS.lock().get_mut(&self.directory_id) {
                health.write_latency = writes.get_latency();
                health.sync_latency = syncs.get_latency();
            }
            if sync_reading.completed_count > 0 {
                measured_at = Instant::now();
            }
            let is_idle = |reading: TimerReading| {
                reading.running_duration.is_none() && reading.completed_count <= is_probed.into()
            };
            let was_fast = writes.was_faster_than(FAST_OPERATION_SECONDS)
                && syncs.was_faster_than(FAST_OPERATION_SECONDS);
            is_probed = is_idle(write_reading)
                && is_idle(sync_reading)
                && (!was_fast || measured_at.elapsed() >= IDLE_PROBE_INTERVAL);
            if is_probed {
                self.probe_request.notify_waiters();
            }
        }
    }

    async fn probe_on_request(&self) {
        loop {
            self.probe_request.notified().await;
            // The role itself reports a disk that fails or is full.
            if let Err(error) = self.probe_disk().await {
                warn_rate_limited!(%error, disk = self.disk.get_name(), "cannot time a sync");
            }
        }
    }

    async fn probe_disk(&self) -> io::Result<()> {
        let file = self.probe_file.get_or_try_init(|| create_probe_file(&*self.disk)).await?;
        let write = file.write_at(0, vec![vec![0; PROBE_LENGTH].into()]);
        self.meter.writes.time_operation(write).await?;
        self.meter.syncs.time_operation(file.sync_data()).await
    }
}

async fn create_probe_file(disk: &dyn Disk) -> io::Result<Arc<dyn DiskFile>> {
    let file = match disk.create_file(PROBE_FILE_NAME).await {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            disk.open_file(PROBE_FILE_NAME).await
        }
        result => result,
    }?;
    disk.remove_file(PROBE_FILE_NAME).await.map(|()| file)
}
