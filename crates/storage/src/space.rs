//! Tracks a disk's free space, so that appends stop before the disk is full.
//!
//! Uploads stop first, and then repair. The reserve that both leave is for compaction, which must
//! write before it can free anything. They also leave the headroom of the index archive.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::time::Duration;

use groupstore_commit_log::Disk;
use groupstore_runtime::disk_meter::get_disk_meter;
use groupstore_runtime::warn_rate_limited;

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RESERVE_PERCENT: u64 = 2;

/// Decides how much free space an append must leave.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AppendPurpose {
    Upload,
    /// Also drains and rebalancing: any fragment that another node sends in the background.
    Repair,
    /// A copy of one of this disk's own records.
    Compaction,
}

#[derive(Default)]
pub struct SpaceBudget {
    reserve_bytes: AtomicU64,
    /// Set by the index archive, to the space that its next snapshot can take.
    pub archive_headroom_bytes: Arc<AtomicU64>,
    /// The bytes of all appends that were ever admitted.
    admitted_bytes: AtomicU64,
    /// The part of `admitted_bytes` that has been written or has failed.
    completed_bytes: AtomicU64,
    /// The value of `admitted_bytes` at which the disk will be full.
    full_at_bytes: AtomicU64,
}

impl SpaceBudget {
    pub async fn start(disk: Arc<dyn Disk>, max_reserve_bytes: u64) -> io::Result<Arc<Self>> {
        let budget = Arc::new(Self::default());
        budget.measure_space(&*disk, max_reserve_bytes).await?;
        let weak_budget = Arc::downgrade(&budget);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(REFRESH_INTERVAL).await;
                let Some(budget) = weak_budget.upgrade() else { return };
                if let Err(error) = budget.measure_space(&*disk, max_reserve_bytes).await {
                    warn_rate_limited!(%error, "cannot measure free space");
                }
            }
        });
        Ok(budget)
    }

    async fn measure_space(&self, disk: &dyn Disk, max_reserve_bytes: u64) -> io::Result<()> {
        let completed_bytes = self.completed_bytes.load(Relaxed);
        let space = disk.get_space().await?;
        let reserve_bytes = max_reserve_bytes.min(space.total_bytes / 100 * MAX_RESERVE_PERCENT);
        self.reserve_bytes.store(reserve_bytes, Relaxed);
        self.full_at_bytes.store(completed_bytes + space.available_bytes, Relaxed);
        get_disk_meter(disk.get_name()).set_writable_bytes(self.get_writable_bytes());
        Ok(())
    }

    fn compute_limit(&self, purpose: AppendPurpose) -> u64 {
        let headroom_bytes = self.archive_headroom_bytes.load(Relaxed);
        let full_at_bytes = self.full_at_bytes.load(Relaxed).saturating_sub(headroom_bytes);
        let reserve_bytes = self.reserve_bytes.load(Relaxed);
        match purpose {
            // The margin lets a corrupt fragment be repaired in a cluster that uploads have filled.
            AppendPurpose::Upload => {
                full_at_bytes.saturating_sub(reserve_bytes + reserve_bytes / 4)
            }
            AppendPurpose::Repair => full_at_bytes.saturating_sub(reserve_bytes),
            AppendPurpose::Compaction => u64::MAX,
        }
    }

    /// Returns whether `byte_count` fits. If so, the caller must call [`Self::complete_append`].
    pub fn admit_append(&self, byte_count: u64, purpose: AppendPurpose) -> bool {
        let limit = self.compute_limit(purpose);
        let add_bytes = |admitted| Some(admitted + byte_count).filter(|sum| *sum <= limit);
        self.admitted_bytes.fetch_update(Relaxed, Relaxed, add_bytes).is_ok()
    }

    pub fn complete_append(&self, byte_count: u64) {
        let completed_bytes = self.completed_bytes.fetch_add(byte_count, AcqRel) + byte_count;
        let admitted_bytes = self.admitted_bytes.load(Relaxed);
        assert!(
            completed_bytes <= admitted_bytes,
            "completed_bytes={completed_bytes} exceeds admitted_bytes={admitted_bytes}"
        );
    }

    pub fn get_reserve_bytes(&self) -> u64 {
        self.reserve_bytes.load(Relaxed)
    }

    /// How many more bytes of uploads fit.
    pub fn get_writable_bytes(&self) -> u64 {
        self.compute_limit(AppendPurpose::Upload).saturating_sub(self.admitted_bytes.load(Relaxed))
    }
}
