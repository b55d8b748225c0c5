//! Divides an index node's memory budget, and enforces it on the process's resident size.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use groupstore_consensus::NodeOptions;
use groupstore_consensus::store::RocksStore;

/// Code, stacks, connections, the controller, and the buffers of compactions and snapshots.
const FIXED_BYTES: usize = 128 << 20;
const MAX_POOL_BYTES: usize = 512 << 20;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub struct MemoryBudget {
    total_bytes: usize,
    /// The size of each memory pool of the Raft driver.
    pub pool_bytes: usize,
    /// For the filters of the request table.
    pub filter_bytes: usize,
    pub store_bytes: usize,
}

impl MemoryBudget {
    /// Leaves an eighth for the allocator's fragmentation (`journal/index-memory.md`).
    pub fn new(total_bytes: usize) -> Self {
        let pool_bytes = MAX_POOL_BYTES.min(total_bytes / 32);
        let filter_bytes = total_bytes / 32;
        let reserved_bytes =
            total_bytes / 8 + filter_bytes + NodeOptions::POOL_COUNT * pool_bytes + FIXED_BYTES;
        Self { total_bytes, pool_bytes, filter_bytes, store_bytes: total_bytes - reserved_bytes }
    }

    /// The store shrinks to a quarter of its memory as the process fills the budget's last quarter.
    fn compute_store_limit(self, resident_bytes: usize) -> usize {
        let free_bytes = self.total_bytes.saturating_sub(resident_bytes);
        let free_fraction = free_bytes as f64 / self.total_bytes as f64;
        (self.store_bytes as f64 * (0.25 + 3.0 * free_fraction).min(1.0)) as usize
    }

    /// Compensates for memory that is not accounted for. Never returns unless `/proc` fails.
    pub async fn limit_store_memory(self, store: Arc<RocksStore>) {
        loop {
            let resident_bytes = match read_resident_bytes() {
                Ok(resident_bytes) => resident_bytes,
                Err(error) => return tracing::warn!(%error, "cannot read the resident memory size"),
            };
            let limit_bytes = self.compute_store_limit(resident_bytes);
            // Evicting from a large cache takes longer than the driver may be delayed.
            let store = store.clone();
            drop(tokio::task::spawn_blocking(move || store.set_memory_limit(limit_bytes)).await);
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}

fn read_resident_bytes() -> io::Result<usize> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let value = status.split_whitespace().skip_while(|word| *word != "VmRSS:").nth(1);
    Ok(value.unwrap_or_default().parse::<usize>().map_err(io::Error::other)? << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn store_limit_falls_to_a_quarter_within_the_last_quarter_of_the_budget() {
        let budget = MemoryBudget::new(2048 << 20);
        let limits_mib = [0, 1536, 1792, 2048, 4096]
            .map(|resident_mib| budget.compute_store_limit(resident_mib << 20) >> 20);
        assert_eq!(limits_mib, [1152, 1152, 720, 288, 288]);
    }

    #[test]
    fn resident_size_includes_touched_memory() {
        let buffer = std::hint::black_box(vec![1_u8; 256 << 20]);
        assert!((buffer.len()..2 * buffer.len()).contains(&read_resident_bytes().unwrap()));
    }
}
