//! The cached rows of one kind, each with a lease, within a limit of bytes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use groupstore_controller::catalog::{CACHE_LEASE, RecentChanges, RowName};
use parking_lot::RwLock;
use tokio::time::Instant;

use crate::GatewayError;

/// For background work, which reads each row from the controller.
const DEFAULT_MAX_BYTES: usize = 1 << 20;

struct CacheEntry<T> {
    row: RowName,
    /// The latest version of the catalog at which `value` is known to be current.
    version: u64,
    /// `None` if the row may have changed after `version`.
    lease_end: Option<Instant>,
    value: Arc<T>,
    byte_count: usize,
    /// The cache's `poll_count` at the latest use.
    last_use: AtomicU64,
}

pub(crate) struct Cache<T> {
    entries: RwLock<BTreeMap<String, CacheEntry<T>>>,
    create_row_name: fn(String) -> RowName,
    estimate_bytes: fn(&T) -> usize,
    pub max_bytes: usize,
    poll_count: AtomicU64,
}

impl<T: PartialEq> Cache<T> {
    pub fn new(create_row_name: fn(String) -> RowName, estimate_bytes: fn(&T) -> usize) -> Self {
        let (entries, poll_count) = Default::default();
        Self { entries, create_row_name, estimate_bytes, max_bytes: DEFAULT_MAX_BYTES, poll_count }
    }

    pub fn get_row_name(&self, name: String) -> RowName {
        (self.create_row_name)(name)
    }

    /// Returns `None` unless the entry has a lease.
    pub fn find_value(&self, name: &str) -> Option<Arc<T>> {
        let entries = self.entries.read();
        let entry = entries.get(name).filter(|entry| entry.lease_end > Some(Instant::now()))?;
        let poll_count = self.poll_count.load(Relaxed);
        if entry.last_use.load(Relaxed) != poll_count {
            entry.last_use.store(poll_count, Relaxed);
        }
        Some(entry.value.clone())
    }

    pub fn has_value(&self, predicate: impl Fn(&T) -> bool) -> bool {
        self.entries.read().values().any(|entry| predicate(&entry.value))
    }

    pub fn find_min_version(&self) -> Option<u64> {
        self.entries.read().values().map(|entry| entry.version).min()
    }

    /// Lists the entries that are not known to be current at `version`.
    pub fn list_stale_names(&self, version: u64) -> Vec<String> {
        let entries = self.entries.read();
        let entries = entries
            .iter()
            .filter(|(_, entry)| entry.version != version || entry.lease_end.is_none());
        entries.map(|(name, _)| name.clone()).collect()
    }

    /// Ends the leases of the entries that may have changed. With `poll_start`, which is the time
    /// before `changes` was asked for, extends the other leases.
    pub fn apply_changes(&self, changes: &RecentChanges, poll_start: Option<Instant>) {
        self.poll_count.fetch_add(1, Relaxed);
        let lease_end = poll_start.map(|start| start + CACHE_LEASE);
        for entry in self.entries.write().values_mut() {
            if !changes.is_row_current(&entry.row, entry.version) {
                entry.lease_end = None;
            } else if entry.lease_end.is_some() {
                entry.version = entry.version.max(changes.version);
                entry.lease_end = entry.lease_end.max(lease_end);
            }
        }
    }

    /// Stores the result of `query` unless a concurrent query stored a newer one, so a delayed
    /// answer cannot restore a revoked key. A controller in recovery may have a lower version.
    pub async fn update_entry(
        &self,
        name: String,
        query: impl Future<Output = Result<(u64, Option<Arc<T>>), GatewayError>>,
    ) -> Result<Option<Arc<T>>, GatewayError> {
        let lease_end = Some(Instant::now() + CACHE_LEASE);
        let initial_version = self.entries.read().get(&name).map(|entry| entry.version);
        let (version, value) = query.await?;
        let mut entries = self.entries.write();
        let cached_version = entries.get(&name).map(|entry| entry.version);
        // Users compare addresses to detect a change.
        let cached_value = entries.get(&name).map(|entry| entry.value.clone());
        let value = if cached_value == value { cached_value } else { value };
        if cached_version != initial_version && cached_version > Some(version) {
            return Ok(value);
        }
        let previous = entries.remove(&name);
        if let Some(value) = value.clone() {
            let byte_count = (self.estimate_bytes)(&value);
            if previous.as_ref().is_none_or(|previous| previous.byte_count < byte_count) {
                evict_entries(&mut entries, self.max_bytes.saturating_sub(byte_count));
            }
            let last_use = previous
                .map_or_else(|| self.poll_count.load(Relaxed).into(), |entry| entry.last_use);
            let row = self.get_row_name(name.clone());
            entries
                .insert(name, CacheEntry { row, version, lease_end, value, byte_count, last_use });
        }
        Ok(value)
    }
}

/// Removes the least recently used entries until the others take at most `max_bytes`.
fn evict_entries<T>(entries: &mut BTreeMap<String, CacheEntry<T>>, max_bytes: usize) {
    let mut byte_count: usize = entries.values().map(|entry| entry.byte_count).sum();
    while byte_count > max_bytes
        && let Some((name, oldest)) =
            entries.iter().min_by_key(|(_, entry)| entry.last_use.load(Relaxed))
    {
        byte_count -= oldest.byte_count;
        entries.remove(&name.clone());
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    async fn create_answer(version: u64) -> Result<(u64, Option<Arc<()>>), GatewayError> {
        Ok((version, Some(Arc::new(()))))
    }

    #[tokio::test]
    async fn delayed_answer_does_not_replace_a_newer_entry() {
        let cache = Cache::new(RowName::AccessKey, |()| 1);
        let delayed_query = async {
            cache.update_entry("key".into(), create_answer(2)).await?;
            create_answer(1).await
        };
        cache.update_entry("key".into(), delayed_query).await.unwrap();
        assert_eq!(cache.entries.read()["key"].version, 2);
        cache.update_entry("key".into(), create_answer(1)).await.unwrap();
        assert_eq!(cache.entries.read()["key"].version, 1);
    }

    #[tokio::test]
    async fn least_recently_used_entry_is_evicted() {
        let cache = Cache { max_bytes: 2, ..Cache::new(RowName::Bucket, |()| 1) };
        for name in ["used", "idle", "new"] {
            cache.update_entry(name.into(), create_answer(1)).await.unwrap();
            cache.apply_changes(&RecentChanges::default(), None);
            assert!(cache.find_value("used").is_some());
        }
        assert_eq!(Vec::from_iter(cache.entries.read().keys()), ["new", "used"]);
    }

    #[tokio::test(start_paused = true)]
    async fn lease_counts_from_the_start_of_a_poll_and_ends_with_a_change() {
        let cache = Cache::new(RowName::AccessKey, |()| 1);
        for name in ["revoked", "valid"] {
            cache.update_entry(name.into(), create_answer(1)).await.unwrap();
        }
        let list_usable = || ["revoked", "valid"].map(|name| cache.find_value(name).is_some());
        let row_versions = [(RowName::AccessKey("revoked".into()), 2)].into();
        let changes = RecentChanges { version: 2, base_version: Some(0), row_versions };
        cache.apply_changes(&changes, None);
        assert_eq!(list_usable(), [false, true]);
        assert_eq!(cache.list_stale_names(2), ["revoked"]);
        advance(CACHE_LEASE).await;
        assert_eq!(list_usable(), [false, false]);
        // A witness that has not heard of the revocation does not undo it.
        let outdated = RecentChanges { version: 1, ..RecentChanges::default() };
        cache.apply_changes(&outdated, Some(Instant::now() - CACHE_LEASE / 2));
        assert_eq!(list_usable(), [false, true]);
        advance(CACHE_LEASE / 2).await;
        assert_eq!(list_usable(), [false, false]);
    }
}
