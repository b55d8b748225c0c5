//! Shares a pool among access keys, whose slow clients can hold its memory for long.
//!
//! A key may take more only while it holds less than a multiple of what is still free. So it can use
//! most of an idle pool, and always leaves some for the next key.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::memory::MemoryPool;
use crate::RefusalReason;
use crate::thresholds::RUNNING_TRANSFER_SIXTEENTHS;

/// Each access key has a pool without a capacity, which only counts what the key holds.
#[derive(Default)]
pub struct KeyMemory(Mutex<BTreeMap<Box<str>, Arc<MemoryPool>>>);

impl KeyMemory {
    pub fn get_counter(&self, access_key: &str) -> Arc<MemoryPool> {
        let mut counters = self.0.lock();
        if !counters.contains_key(access_key) {
            counters.retain(|_, counter| Arc::strong_count(counter) > 1);
            counters.insert(access_key.into(), MemoryPool::new(0));
        }
        counters[access_key].clone()
    }

    /// Returns the counter of `access_key`, unless that holds over `free_multiple` times the bytes that
    /// are free in `pool`.
    pub fn check_share(
        &self,
        access_key: &str,
        pool: &MemoryPool,
        free_multiple: usize,
    ) -> Result<Arc<MemoryPool>, RefusalReason> {
        let counter = self.get_counter(access_key);
        let free_bytes =
            pool.get_sixteenths(RUNNING_TRANSFER_SIXTEENTHS).saturating_sub(pool.get_used_bytes());
        match counter.get_used_bytes() <= free_multiple * free_bytes {
            true => Ok(counter),
            false => Err(RefusalReason::OutOfMemory),
        }
    }
}
