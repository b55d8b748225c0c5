//! Decides whether a disk still works, after any of its operations has failed.
//!
//! One error may be one bad sector, which costs only its records. So an error starts probes, and the
//! disk has failed while those fail.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use groupstore_commit_log::{Disk, LogWriter, MonitoredDisk, is_resource_error, write_state_file};
use groupstore_runtime::warn_rate_limited;

const PROBE_FILE_NAME: &str = "probe";
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONSECUTIVE_FAILURES: u32 = 3;

/// Writes and syncs a file, and reads it from the device. Returns `false` if the write lacked space
/// or a descriptor, which is no failure of the disk.
pub async fn probe_disk(disk: &dyn Disk) -> io::Result<bool> {
    let was_written = match write_state_file(disk, PROBE_FILE_NAME, &()).await {
        Err(error) if is_resource_error(&error) => false,
        result => result.map(|()| true)?,
    };
    match async { disk.open_direct_file(PROBE_FILE_NAME).await?.read_at(0, 1).await }.await {
        Err(error) if is_resource_error(&error) => Ok(was_written),
        Err(error) if error.kind() == io::ErrorKind::NotFound && !was_written => Ok(false),
        result => result.map(|_| was_written),
    }
}

pub(crate) struct HealthCheck {
    disk: Arc<MonitoredDisk>,
    writer: LogWriter,
    consecutive_failure_count: AtomicU32,
}

impl HealthCheck {
    pub fn start(disk: Arc<MonitoredDisk>, writer: LogWriter) -> Arc<Self> {
        let check = Arc::new(Self { disk, writer, consecutive_failure_count: 0.into() });
        tokio::spawn(check.clone().probe_after_errors());
        check
    }

    pub fn has_failed(&self) -> bool {
        self.writer.has_failed()
            || self.disk.is_hung()
            || self.consecutive_failure_count.load(Relaxed) >= MAX_CONSECUTIVE_FAILURES
    }

    /// A failed disk gets no appends, so only a probe can show that it works again.
    async fn probe_after_errors(self: Arc<Self>) {
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let failure_count = self.consecutive_failure_count.load(Relaxed);
            if !self.disk.take_error_flag() && failure_count == 0 && !self.writer.has_failed() {
                continue;
            }
            match probe_disk(&*self.disk).await {
                Ok(was_written) => {
                    self.consecutive_failure_count.store(0, Relaxed);
                    if was_written && self.writer.has_failed() {
                        self.writer.clear_failures();
                    }
                }
                Err(error) => {
                    warn_rate_limited!(%error, disk = self.disk.get_name(), "the disk fails its probe");
                    self.consecutive_failure_count.store(failure_count.saturating_add(1), Relaxed);
                }
            }
        }
    }
}
