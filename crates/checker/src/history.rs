//! What clients sent and received. Times are microseconds on one monotonic clock.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Bound;

use serde::{Deserialize, Serialize};

use crate::versions::VersionedKeyHistory;

/// Identifies the body of one PUT. No two PUTs of a key may have the same version.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// The first eight bytes of the ETag.
    pub digest: u64,
    pub size: u64,
}

impl Version {
    pub fn parse_etag(etag: &str, size: u64) -> Option<Self> {
        let digest = u64::from_str_radix(etag.trim_matches('"').get(..16)?, 16).ok()?;
        Some(Self { digest, size })
    }
}

impl fmt::Debug for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "etag={:016x} size={}", self.digest, self.size)
    }
}

/// The state of a key, which starts as `Absent`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    Absent,
    Present(Version),
}

/// Includes both ends, so intervals that touch are concurrent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interval {
    pub start_us: u64,
    pub end_us: u64,
}

/// A PUT or DELETE: every attempt that was sent with one request ID.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub new_state: State,
    /// The state that `If-Match` or `If-None-Match: *` requires.
    pub condition: Option<State>,
    pub attempts: Vec<Attempt>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub interval: Interval,
    pub outcome: Outcome,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Acknowledged,
    ConditionFailed,
    /// An error response. The write may still take effect, but not over a write that starts later.
    Error,
    /// A timeout or a broken connection. The write may take effect at any later time.
    NoAnswer,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub method: ReadMethod,
    pub interval: Interval,
    pub observation: Observation,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadMethod {
    Get,
    Head,
    List,
    /// The GET of every key after the load has stopped.
    Sweep,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Observation {
    State(State),
    /// A successful response that is wrong by itself, such as a partial body.
    Corrupt(String),
    /// An error response, a timeout or a broken connection.
    Failed,
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyHistory {
    pub writes: Vec<Write>,
    pub reads: Vec<Read>,
    /// The first error response that is neither `503 SlowDown` nor a read's `404 NoSuchKey`.
    pub unexpected_error: Option<String>,
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    pub keys: BTreeMap<String, KeyHistory>,
    /// The keys of a bucket whose events and replica were recorded too.
    #[serde(default)]
    pub versioned_keys: BTreeMap<String, VersionedKeyHistory>,
}

#[derive(Debug, Clone)]
pub struct WriteId {
    pub key: String,
    pub index: usize,
}

impl History {
    /// Must precede the write's first attempt.
    pub fn add_write(&mut self, key: &str, new_state: State, condition: Option<State>) -> WriteId {
        let writes = &mut self.keys.entry(key.into()).or_default().writes;
        writes.push(Write { new_state, condition, attempts: Vec::new() });
        WriteId { key: key.into(), index: writes.len() - 1 }
    }

    pub fn record_attempt(&mut self, id: &WriteId, interval: Interval, outcome: Outcome) {
        let key_history = self.keys.get_mut(&id.key).expect("add_write inserted the key");
        key_history.writes[id.index].attempts.push(Attempt { interval, outcome });
    }

    pub fn record_read(&mut self, key: &str, read: Read) {
        self.keys.entry(key.into()).or_default().reads.push(read);
    }

    pub fn record_unexpected_error(&mut self, key: &str, description: String) {
        self.keys.entry(key.into()).or_default().unexpected_error.get_or_insert(description);
    }

    /// Records one page as a read of each key in its range: a key that it omits was absent.
    pub fn record_listing(
        &mut self,
        start_after: &str,
        items: &[(String, Version)],
        is_truncated: bool,
        interval: Interval,
    ) {
        let create_read = |observation| Read { method: ReadMethod::List, interval, observation };
        let names = [start_after].into_iter().chain(items.iter().map(|(key, _)| key.as_str()));
        if !names.clone().is_sorted_by(|left, right| left < right) {
            let problem = format!("the listing after this key is out of order: {items:?}");
            return self.record_read(start_after, create_read(Observation::Corrupt(problem)));
        }
        for (key, _) in items {
            self.keys.entry(key.clone()).or_default();
        }
        let end = names.last().filter(|_| is_truncated).map_or(Bound::Unbounded, Bound::Included);
        for (key, history) in self.keys.range_mut::<str, _>((Bound::Excluded(start_after), end)) {
            let index = items.binary_search_by(|(listed_key, _)| listed_key.cmp(key));
            let state = index.map_or(State::Absent, |index| State::Present(items[index].1));
            history.reads.push(create_read(Observation::State(state)));
        }
    }
}
