//! Tracks a disk's free space, so that foreground appends stop before the disk is full.
//!
//! The reserve that they leave is for compaction, which must write before it can free anything.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use groupstore_commit_log::Disk;

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RESERVE_PERCENT: u64 = 2;

/// The free bytes above the reserve: the last measurement, less the appends admitted since.
pub struct SpaceBudget(Arc<AtomicU64>);

async fn measure_writable_bytes(disk: &dyn Disk, max_reserve_bytes: u64) -> io::Result<u64> {
    let space = disk.get_space().await?;
    let reserve_bytes = max_reserve_bytes.min(space.total_bytes / 100 * MAX_RESERVE_PERCENT);
    Ok(space.available_bytes.saturating_sub(reserve_bytes))
}

impl SpaceBudget {
    pub async fn start(disk: Arc<dyn Disk>, max_reserve_bytes: u64) -> io::Result<Self> {
        let budget =
            Arc::new(AtomicU64::new(measure_writable_bytes(&*disk, max_reserve_bytes).await?));
        let weak_budget = Arc::downgrade(&budget);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(REFRESH_INTERVAL).await;
                let Some(budget) = weak_budget.upgrade() else { return };
                match measure_writable_bytes(&*disk, max_reserve_bytes).await {
                    Ok(byte_count) => budget.store(byte_count, Relaxed),
                    Err(error) => tracing::warn!(%error, "cannot measure free space"),
                }
            }
        });
        Ok(Self(budget))
    }

    /// Returns the bytes that remain, or `None` if `byte_count` does not fit.
    pub fn consume_bytes(&self, byte_count: u64) -> Option<u64> {
        let previous = self.0.fetch_update(Relaxed, Relaxed, |free| free.checked_sub(byte_count));
        Some(previous.ok()? - byte_count)
    }
}
