//! Measures what small records occupy beyond the length that their releases state.
//!
//! A release knows only the payload's length. A long key, or the padding of a direct write that holds
//! few records, can take many times as much.

use groupstore_runtime::warn_rate_limited;
use groupstore_storage::SmallRecordSizes;

use super::DiskWorker;
use super::group::Queue;
use crate::protocol::TYPICAL_HEAD_LENGTH;

/// Each measurement reads 12 bytes per record.
const MAX_MEASUREMENTS_PER_POLL: usize = 2;

#[derive(Clone, Copy, Default)]
pub struct SmallRecordOverhead {
    /// What the releases of all the group's small records would state.
    stated_bytes: u64,
    extra_bytes: u64,
}

impl SmallRecordOverhead {
    pub fn new(sizes: SmallRecordSizes) -> Self {
        let stated_bytes =
            sizes.payload_bytes + sizes.record_count * u64::from(TYPICAL_HEAD_LENGTH);
        let extra_bytes = (sizes.extent_bytes + sizes.padding_bytes).saturating_sub(stated_bytes);
        Self { stated_bytes, extra_bytes }
    }

    /// Returns the share of the overhead that belongs to releases that state `released_bytes`.
    pub fn compute_share(self, released_bytes: u64) -> u64 {
        let product =
            u128::from(self.extra_bytes) * u128::from(released_bytes.min(self.stated_bytes));
        (product / u128::from(self.stated_bytes.max(1))) as u64
    }
}

impl DiskWorker {
    /// Measures the groups with releases whose records have changed since their last measurement.
    pub(super) async fn measure_overheads(&self) {
        for _ in 0..MAX_MEASUREMENTS_PER_POLL {
            let next = self
                .table
                .lock()
                .groups
                .iter_queue(Queue::Unmeasured)
                .next_back()
                .map(|(id, _)| id);
            let Some(group_id) = next else { return };
            let sizes = self.volume.sum_small_records(group_id).await.unwrap_or_else(|error| {
                warn_rate_limited!(?group_id, %error, "cannot measure a group's small records");
                SmallRecordSizes::default()
            });
            self.table.lock().groups.update_group(group_id, |group| {
                group.overhead = SmallRecordOverhead::new(sizes);
                group.is_overhead_current = true;
            });
        }
    }
}
