//! Remembers the keys with a write that a site without fences may still apply. Performs no I/O.
//!
//! They are compared again at doubling intervals, so a late write lasts about as long as it was late.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

const MIN_INTERVAL_MS: u64 = 2000;
/// Exceeds the 15 minutes for which S3 accepts a signed request.
const MAX_REQUEST_AGE_MS: u64 = 20 * 60_000;
/// Further keys are left to one scan of the whole shard.
const MAX_KEY_COUNT: usize = 512;

#[derive(Default, Serialize, Deserialize)]
pub struct Rechecks {
    keys: BTreeSet<String>,
    has_overflowed: bool,
    /// When the latest key was added.
    added_unix_ms: u64,
    due_unix_ms: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub enum DueRecheck {
    Nothing,
    Keys(BTreeSet<String>),
    Everything,
}

impl Rechecks {
    pub fn add_key(&mut self, key: &str, now_unix_ms: u64) {
        let due_unix_ms = now_unix_ms + MIN_INTERVAL_MS;
        if self.keys.is_empty() || due_unix_ms < self.due_unix_ms {
            self.due_unix_ms = due_unix_ms;
        }
        self.added_unix_ms = now_unix_ms;
        if self.keys.len() < MAX_KEY_COUNT {
            self.keys.insert(key.into());
        }
        self.has_overflowed |= !self.keys.contains(key);
    }

    pub fn take_due(&mut self, now_unix_ms: u64) -> DueRecheck {
        if self.keys.is_empty() || now_unix_ms < self.due_unix_ms {
            return DueRecheck::Nothing;
        }
        let age_ms = now_unix_ms.saturating_sub(self.added_unix_ms);
        if age_ms < MAX_REQUEST_AGE_MS {
            let interval_ms = age_ms.min(MAX_REQUEST_AGE_MS - age_ms).max(MIN_INTERVAL_MS);
            self.due_unix_ms = now_unix_ms + interval_ms;
            return DueRecheck::Keys(self.keys.clone());
        }
        match std::mem::take(self) {
            Self { has_overflowed: true, .. } => DueRecheck::Everything,
            Self { keys, .. } => DueRecheck::Keys(keys),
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
        (0..key_count).for_each(|number| rechecks.add_key(&number.to_string(), 0));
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
    fn too_many_keys_end_in_a_scan() {
        assert_eq!(run_rechecks(MAX_KEY_COUNT + 1).1, DueRecheck::Everything);
    }
}
