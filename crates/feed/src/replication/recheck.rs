//! Remembers the keys with a write that a site without fences may still apply. Performs no I/O.
//!
//! They are compared again at doubling intervals, so a late write lasts about as long as it was late.
//! A recheck repairs only the effect of that write, and leaves what other writers have stored.

use std::collections::{BTreeMap, BTreeSet};

use groupstore_index::rows::ObjectValue;
use groupstore_types::codec;
use groupstore_types::object::{ETag, Tags};
use serde::{Deserialize, Serialize};

use crate::{list_replicated_headers, rewrite_headers};

const MIN_INTERVAL_MS: u64 = 2000;
/// Exceeds the 15 minutes for which S3 accepts a signed request.
pub const MAX_REQUEST_AGE_MS: u64 = 20 * 60_000;
/// Lets the requests of the last recheck pass through the feed.
const REMOVAL_DELAY_MS: u64 = 60_000;
/// Further keys are deferred, and checked only once.
const MAX_KEY_COUNT: usize = 512;

/// Of one key. Its further writes are deferred too.
const MAX_WRITE_COUNT: usize = 16;

/// A write that was sent to a site without fences, in a form by which its effect is recognized.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SentWrite {
    /// Is no longer created, but stored checkpoints have it. Only its ETag is recognized.
    Object {
        etag: ETag,
        attributes_digest: u64,
    },
    Tags {
        digest: u64,
    },
    Deletion,
    /// A new object. `is_marked` says whether it had a [`crate::MARKER_HEADER`].
    Copy {
        etag_digest: u64,
        attributes_digest: u64,
        is_marked: bool,
    },
    /// Any deletion, or any write that an erasure of the key has recorded.
    BeforeErasure,
}

impl SentWrite {
    pub fn from_object(value: &ObjectValue, is_marked: bool) -> Self {
        let headers = list_replicated_headers(value);
        Self::from_attributes(
            &value.digest.etag.to_string(),
            headers,
            &value.attributes.tags,
            is_marked,
        )
    }

    /// `headers` are in the form of [`crate::normalize_headers`].
    pub fn from_attributes(
        etag: &str,
        headers: Vec<(String, Vec<u8>)>,
        tags: &Tags,
        is_marked: bool,
    ) -> Self {
        let attributes_digest = compute_digest(&(rewrite_headers(headers), tags));
        Self::Copy { etag_digest: compute_digest(&etag), attributes_digest, is_marked }
    }

    pub fn from_tags(tags: &Tags) -> Self {
        Self::Tags { digest: compute_digest(tags) }
    }
}

pub(super) fn compute_digest(value: &impl Serialize) -> u64 {
    twox_hash::XxHash3_64::oneshot(&codec::encode(value))
}

/// Format 4 has no writes, and encodes like `Rechecks<()>`.
#[derive(Default, Serialize, Deserialize)]
pub struct Rechecks<Writes = Vec<SentWrite>> {
    keys: BTreeMap<String, Writes>,
    /// Format 4 left further keys to one scan of the whole shard.
    has_overflowed: bool,
    /// When the latest key was added, or the last recheck was requested.
    added_unix_ms: u64,
    /// `u64::MAX` after the last recheck.
    due_unix_ms: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub enum DueRecheck {
    Nothing,
    Keys(BTreeSet<String>),
    Everything,
}

impl Rechecks<()> {
    /// Only the effect of an unknown write that is a deletion can be undone without a loss.
    pub fn upgrade(self) -> Rechecks {
        let Self { keys, has_overflowed, added_unix_ms, due_unix_ms } = self;
        let keys = keys.into_keys().map(|key| (key, vec![SentWrite::Deletion])).collect();
        Rechecks { keys, has_overflowed, added_unix_ms, due_unix_ms }
    }
}

impl Rechecks {
    pub fn list_writes(&self, key: &str) -> Vec<SentWrite> {
        self.keys.get(key).cloned().unwrap_or_default()
    }

    /// Forgets the writes after their last recheck. Call it only while no recheck is pending.
    pub fn remove_expired(&mut self, now_unix_ms: u64) {
        if self.due_unix_ms == u64::MAX && now_unix_ms >= self.added_unix_ms + REMOVAL_DELAY_MS {
            *self = Self::default();
        }
    }

    pub fn list_keys(&self) -> impl Iterator<Item = &String> {
        self.keys.keys()
    }

    pub fn remove_key(&mut self, key: &str) {
        self.keys.remove(key);
    }

    /// `write` is `None` for a groupstore, which tells the origin of its objects. Returns `false` if
    /// there is no room for it.
    pub fn add_key(&mut self, key: &str, write: Option<SentWrite>, now_unix_ms: u64) -> bool {
        let is_first = self.keys.is_empty();
        if self.keys.len() < MAX_KEY_COUNT {
            self.keys.entry(key.into()).or_default();
        }
        match self.keys.get_mut(key) {
            Some(writes) if write.is_none_or(|write| writes.contains(&write)) => {}
            Some(writes) if writes.len() < MAX_WRITE_COUNT => writes.extend(write),
            _ => return false,
        }
        let due_unix_ms = now_unix_ms + MIN_INTERVAL_MS;
        if is_first || due_unix_ms < self.due_unix_ms {
            self.due_unix_ms = due_unix_ms;
        }
        self.added_unix_ms = now_unix_ms;
        true
    }

    pub fn take_due(&mut self, now_unix_ms: u64) -> DueRecheck {
        if self.keys.is_empty() || now_unix_ms < self.due_unix_ms {
            return DueRecheck::Nothing;
        }
        let keys = self.keys.keys().cloned().collect();
        let age_ms = now_unix_ms.saturating_sub(self.added_unix_ms);
        if age_ms < MAX_REQUEST_AGE_MS {
            let interval_ms = age_ms.min(MAX_REQUEST_AGE_MS - age_ms).max(MIN_INTERVAL_MS);
            self.due_unix_ms = now_unix_ms + interval_ms;
            return DueRecheck::Keys(keys);
        }
        (self.added_unix_ms, self.due_unix_ms) = (now_unix_ms, u64::MAX);
        match std::mem::take(&mut self.has_overflowed) {
            true => DueRecheck::Everything,
            false => DueRecheck::Keys(keys),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the second of each recheck within an hour, and the last recheck.
    fn run_rechecks(key_count: usize) -> (Vec<u64>, DueRecheck) {
        let mut rechecks = Rechecks::default();
        let mut seconds = Vec::new();
        let mut last = None;
        for number in 0..key_count {
            assert_eq!(rechecks.add_key(&number.to_string(), None, 0), number < MAX_KEY_COUNT);
        }
        for second in 0..3600 {
            let due = rechecks.take_due(second * 1000);
            if due != DueRecheck::Nothing {
                seconds.push(second);
                last = Some(due);
            }
        }
        (seconds, last.unwrap())
    }

    #[test]
    fn intervals_double_until_no_request_can_be_valid() {
        let (seconds, last) = run_rechecks(1);
        assert_eq!(seconds, [2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 1200]);
        assert_eq!(last, DueRecheck::Keys(["0".into()].into()));
    }

    #[test]
    fn too_many_keys_are_refused_and_start_no_scan() {
        let expected_keys = (0..MAX_KEY_COUNT).map(|number| number.to_string()).collect();
        assert_eq!(run_rechecks(MAX_KEY_COUNT + 1).1, DueRecheck::Keys(expected_keys));
    }
}
