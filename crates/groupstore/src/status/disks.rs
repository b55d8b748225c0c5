//! Measures how long the syncs of each of this node's data directories take.
//!
//! Gateways stop writing to a slow disk, so a disk without syncs is probed. A warning then lasts
//! exactly as long as the disk is slow.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use groupstore_commit_log::{Disk, DiskFile};
use groupstore_runtime::metrics::get_disk_sync_histogram;
use groupstore_runtime::warn_rate_limited;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// The reported latency is the lowest of this many measurements, which hides single slow syncs.
const MEASUREMENT_COUNT: usize = 3;
/// An idle disk whose last sync was faster than this is probed only every [`IDLE_PROBE_INTERVAL`].
const FAST_SYNC_SECONDS: f64 = 0.02;
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(10);
const PROBE_FILE_NAME: &str = "sync-probe";

static DISKS: Mutex<BTreeMap<u64, DiskHealth>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Serialize, Deserialize)]
pub struct DiskHealth {
    pub directory_id: u64,
    pub directory: String,
    /// The source of the mount that holds the directory.
    pub device: Option<String>,
    /// `None` until it has been measured.
    pub sync_seconds: Option<f64>,
}

pub fn list_disk_health() -> Vec<DiskHealth> {
    DISKS.lock().values().cloned().collect()
}

fn find_device(directory: &Path) -> Option<String> {
    let mounts = procfs::process::Process::myself().ok()?.mountinfo().ok()?;
    let directory = directory.canonicalize().ok()?;
    let mounts = mounts.into_iter().filter(|mount| directory.starts_with(&mount.mount_point));
    mounts.max_by_key(|mount| mount.mount_point.as_os_str().len())?.mount_source
}

/// Includes `disk` in this node's reports for as long as the process runs.
pub fn watch_disk(directory_id: u64, disk: Arc<dyn Disk>) {
    let directory = disk.get_name().to_owned();
    let device = find_device(Path::new(&directory));
    let health = DiskHealth { directory_id, directory, device, sync_seconds: None };
    DISKS.lock().insert(directory_id, health);
    let meter = SyncMeter { directory_id, disk, probe_file: None, latencies: VecDeque::new() };
    tokio::spawn(meter.measure_periodically());
}

struct SyncMeter {
    directory_id: u64,
    disk: Arc<dyn Disk>,
    /// Has no name, so nothing remains of it after a crash.
    probe_file: Option<Arc<dyn DiskFile>>,
    /// In seconds, oldest first.
    latencies: VecDeque<f64>,
}

impl SyncMeter {
    async fn measure_periodically(mut self) {
        let syncs = get_disk_sync_histogram(self.disk.get_name());
        let mut measured_at = Instant::now();
        loop {
            let earlier_count = syncs.get_sample_count();
            let earlier_sum = syncs.get_sample_sum();
            sleep(MEASUREMENT_INTERVAL).await;
            let was_fast = self.latencies.len() == MEASUREMENT_COUNT
                && self.latencies.back().is_some_and(|seconds| *seconds < FAST_SYNC_SECONDS);
            match syncs.get_sample_count() - earlier_count {
                0 if was_fast && measured_at.elapsed() < IDLE_PROBE_INTERVAL => continue,
                0 => {
                    // The role itself reports a disk that fails or is full.
                    if let Err(error) = self.probe_disk().await {
                        warn_rate_limited!(%error, disk = self.disk.get_name(), "cannot time a sync");
                    }
                }
                count => self.record_latency((syncs.get_sample_sum() - earlier_sum) / count as f64),
            }
            measured_at = Instant::now();
        }
    }

    /// Records the time that one sync has taken so far, in each interval until it returns.
    async fn probe_disk(&mut self) -> io::Result<()> {
        let file = match &self.probe_file {
            Some(file) => file.clone(),
            None => self.probe_file.insert(create_probe_file(&*self.disk).await?).clone(),
        };
        file.write_at(0, vec![Bytes::from_static(&[0])]).await?;
        let start = Instant::now();
        let mut sync = pin!(file.sync_data());
        loop {
            let result = timeout(MEASUREMENT_INTERVAL, &mut sync).await;
            self.record_latency(start.elapsed().as_secs_f64());
            if let Ok(result) = result {
                return result;
            }
        }
    }

    fn record_latency(&mut self, seconds: f64) {
        if self.latencies.len() == MEASUREMENT_COUNT {
            self.latencies.pop_front();
        }
        self.latencies.push_back(seconds);
        if self.latencies.len() == MEASUREMENT_COUNT
            && let Some(health) = DISKS.lock().get_mut(&self.directory_id)
        {
            health.sync_seconds = self.latencies.iter().copied().reduce(f64::min);
        }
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
