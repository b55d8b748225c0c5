//! What a shard's replication keeps in its checkpoint. Performs no I/O.

use std::collections::{BTreeMap, BTreeSet};

use groupstore_index::feed::KeyDigest;
use groupstore_types::codec;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::cause::Cause;
use super::deferred_rechecks::DeferredRechecks;
use super::erased_writes::ErasedWrites;
use super::recheck::{MAX_REQUEST_AGE_MS, Rechecks, SentWrite};
use super::sweep::Sweep;

/// Format 3 starts with its number of tasks, a varint that is never this large.
const ENCODING_PREFIX: &[u8] = b"\xff\xff\x06";
/// Precedes the same fields while [`State::needs_loss_audit`] is set.
const UNAUDITED_PREFIX: &[u8] = b"\xff\xff\x05";
const FORMAT_4_PREFIX: &[u8] = b"\xff\xff\x04";

#[derive(Serialize, Deserialize)]
pub struct State {
    pub tasks: BTreeMap<String, Task>,
    pub scan: Option<Scan>,
    pub sweep: Option<Sweep>,
    pub rechecks: Rechecks,
    /// What each task has sent with its write ID to a site without fences.
    pub sent_writes: BTreeMap<String, SentWrite>,
    pub deferred: DeferredRechecks,
    pub erased_writes: ErasedWrites,
    /// Whether the replication ran under a release that did not record the loss of an object, and
    /// has not searched its target for the copies of such objects yet.
    #[serde(skip)]
    pub needs_loss_audit: bool,
}

/// A pass over the shard's existing objects.
#[derive(Serialize, Deserialize)]
pub struct Scan {
    /// The start of the next page.
    pub start: Vec<u8>,
    /// What the task of each object gets.
    pub cause: Cause,
}

impl Scan {
    /// The successor of a key is that key and a NUL.
    fn get_last_key(&self) -> String {
        String::from_utf8_lossy(self.start.strip_suffix(b"\0").unwrap_or_default()).into()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Task {
    pub write_id: u64,
    pub cause: Cause,
    /// The time of the key's oldest change that may not be at the target. `None` for a scan.
    pub pending_since_unix_ms: Option<u64>,
    /// Whether the task retries the key's dead letter.
    pub has_dead_letter: bool,
    #[serde(skip)]
    pub phase: Phase,
    /// Set if the key got another change, or may have got a lost one, after the attempt had started.
    #[serde(skip)]
    pub successor: Option<Successor>,
    #[serde(skip)]
    pub failure: Option<Failure>,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// A write with the task's ID may be on its way. Every loaded task starts here.
    #[default]
    Uncertain,
    /// The ID is new.
    Unsaved,
    Ready,
    Running,
}

pub struct Successor {
    pub pending_since_unix_ms: Option<u64>,
}

/// The consecutive failures of a task.
pub struct Failure {
    pub description: String,
    pub count: u32,
    pub retry_at: Instant,
    pub suspicion: Option<Suspicion>,
    /// Whether the task becomes a dead letter once its write is fenced.
    pub is_final: bool,
}

/// The consecutive failures that may have been the key's fault.
#[derive(Clone, Copy)]
pub struct Suspicion {
    pub failure_count: u32,
    /// The target's count of successes at the first of them.
    pub initial_success_count: u64,
}

impl Task {
    pub fn new(write_id: u64, cause: Cause, pending_since_unix_ms: Option<u64>) -> Self {
        Self {
            write_id,
            cause,
            pending_since_unix_ms,
            has_dead_letter: false,
            phase: Phase::Unsaved,
            successor: None,
            failure: None,
        }
    }
}

impl State {
    /// Without a readable state, as at the first start, a scan finds what is missing.
    pub fn decode(bytes: &[u8]) -> Self {
        let state = if let Some(bytes) = bytes.strip_prefix(ENCODING_PREFIX) {
            codec::decode(bytes)
        } else if let Some(bytes) = bytes.strip_prefix(UNAUDITED_PREFIX) {
            codec::decode(bytes).map(|state| Self { needs_loss_audit: true, ..state })
        } else if let Some(bytes) = bytes.strip_prefix(FORMAT_4_PREFIX) {
            codec::decode(bytes).map(Format4State::upgrade)
        } else {
            codec::decode(bytes).map(Format3State::upgrade).map(Format4State::upgrade)
        };
        state.unwrap_or(Self {
            tasks: BTreeMap::new(),
            scan: Some(Scan { start: Vec::new(), cause: Cause::SCAN }),
            sweep: None,
            rechecks: Rechecks::default(),
            sent_writes: BTreeMap::new(),
            deferred: DeferredRechecks::default(),
            erased_writes: ErasedWrites::default(),
            needs_loss_audit: false,
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        let prefix = if self.needs_loss_audit { UNAUDITED_PREFIX } else { ENCODING_PREFIX };
        codec::encode_after(prefix.to_vec(), self)
    }

    /// Every key whose name the state holds.
    pub fn list_keys(&self) -> BTreeSet<String> {
        // The pattern has no `..`, so a new field does not compile until it is used here.
        let Self {
            tasks,
            scan,
            sweep,
            rechecks,
            sent_writes,
            deferred,
            erased_writes: _,
            needs_loss_audit: _,
        } = self;
        let keys = tasks.keys().chain(sent_writes.keys()).chain(rechecks.list_keys());
        let keys = keys.chain(deferred.due_writes.keys()).cloned();
        let sweep_key = sweep.as_ref().map(|sweep| sweep.start_after.clone());
        keys.chain(scan.as_ref().map(Scan::get_last_key)).chain(sweep_key).collect()
    }

    /// The timestamps of the pending changes of `keys`.
    pub fn list_change_timestamps(&self, keys: &BTreeSet<String>) -> BTreeMap<String, u64> {
        let tasks = self.tasks.iter().filter(|(key, _)| keys.contains(*key));
        let timestamps = tasks.filter_map(|(key, task)| {
            let unix_ms = task.cause.find_timestamp(task.pending_since_unix_ms.unwrap_or(0))?;
            Some((key.clone(), unix_ms))
        });
        timestamps.collect()
    }

    /// The writes of `key` that a site without fences may still apply.
    pub fn list_late_writes(&self, key: &str) -> Vec<SentWrite> {
        let mut writes = self.rechecks.list_writes(key);
        writes.extend(self.deferred.due_writes.get(key).into_iter().flatten());
        writes.extend(self.sent_writes.get(key));
        writes
    }

    pub fn list_recheck_keys(&self) -> impl Iterator<Item = &String> {
        self.rechecks.list_keys().chain(self.deferred.due_writes.keys())
    }

    pub fn has_rechecks(&self) -> bool {
        self.rechecks.list_keys().next().is_some() || !self.deferred.is_empty()
    }

    /// Forgets `keys`. A scan or a sweep that has reached one of them starts again.
    pub fn remove_keys(
        &mut self,
        keys: &BTreeSet<String>,
        compute_digest: impl Fn(&str) -> KeyDigest,
        now_unix_ms: u64,
    ) {
        for key in keys {
            self.sent_writes.remove(key);
            if let Some(task) = self.tasks.remove(key) {
                self.erased_writes.add_write(compute_digest(key), task.write_id, now_unix_ms);
            }
            self.rechecks.remove_key(key);
            self.deferred.due_writes.remove(key);
        }
        // A write of an erased key may still reach the target.
        self.deferred.sweep_due_unix_ms = Some(now_unix_ms + MAX_REQUEST_AGE_MS);
        if let Some(scan) = self.scan.as_mut().filter(|scan| keys.contains(&scan.get_last_key())) {
            scan.start.clear();
        }
        if let Some(sweep) = self.sweep.as_mut().filter(|sweep| keys.contains(&sweep.start_after)) {
            sweep.start_after.clear();
        }
    }

    /// Starts the scan from the first object. It also does the work of one that is running.
    pub fn restart_scan(&mut self, cause: Cause) {
        let cause = self.scan.as_ref().map_or(cause, |scan| scan.cause.merge(cause));
        self.scan = Some(Scan { start: Vec::new(), cause });
    }
}

#[derive(Deserialize)]
struct Format4State {
    tasks: BTreeMap<String, Task>,
    scan: Option<Scan>,
    sweep: Option<Sweep>,
    rechecks: Rechecks<()>,
}

impl Format4State {
    fn upgrade(self) -> State {
        let Self { tasks, scan, sweep, rechecks } = self;
        State {
            tasks,
            scan,
            sweep,
            rechecks: rechecks.upgrade(),
            sent_writes: BTreeMap::new(),
            deferred: DeferredRechecks::default(),
            erased_writes: ErasedWrites::default(),
            needs_loss_audit: true,
        }
    }
}

#[derive(Deserialize)]
struct Format3State {
    tasks: BTreeMap<String, Format3Task>,
    scan_start: Option<Vec<u8>>,
    sweep: Option<Sweep>,
    rechecks: Rechecks<()>,
}

#[derive(Deserialize)]
struct Format3Task {
    write_id: u64,
    has_change: bool,
    content_unix_ms: u64,
    tags_unix_ms: u64,
    origin_site_id: Option<u64>,
    pending_since_unix_ms: Option<u64>,
}

impl Format3State {
    fn upgrade(self) -> Format4State {
        let tasks = self.tasks.into_iter().map(|(key, task)| {
            let Format3Task { has_change, content_unix_ms, tags_unix_ms, origin_site_id, .. } =
                task;
            let base = if has_change { Cause::CHANGE } else { Cause::SCAN };
            let cause = Cause { content_unix_ms, tags_unix_ms, origin_site_id, ..base };
            let task = Task::new(task.write_id, cause, task.pending_since_unix_ms);
            (key, Task { phase: Phase::Uncertain, ..task })
        });
        Format4State {
            tasks: tasks.collect(),
            scan: self.scan_start.map(|start| Scan { start, cause: Cause::SCAN }),
            sweep: self.sweep,
            rechecks: self.rechecks,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removed_keys_leave_no_name_and_end_in_a_sweep() {
        let mut state = State::decode(&[]);
        for key in ["erased", "kept"] {
            state.tasks.insert(key.into(), Task::new(1, Cause::SCAN, None));
            state.sent_writes.insert(key.into(), SentWrite::Deletion);
        }
        state.rechecks.add_key("erased", Some(SentWrite::Deletion), 0);
        state.scan = Some(Scan { start: b"erased\0".into(), cause: Cause::SCAN });
        Sweep::request(&mut state.sweep, false);
        Sweep::advance(&mut state.sweep, Some("erased".into()));
        assert_eq!(Vec::from_iter(state.list_keys()), ["erased", "kept"]);

        state.remove_keys(&["erased".into()].into(), |_| KeyDigest([7; 16]), 0);
        assert_eq!(state.erased_writes.take_write_id(|| KeyDigest([7; 16])), Some(1));
        assert!(!String::from_utf8_lossy(&state.encode()).contains("erased"));
        assert!(state.tasks.contains_key("kept") && state.scan.is_some() && state.sweep.is_some());
        assert_eq!(state.deferred.sweep_due_unix_ms, Some(MAX_REQUEST_AGE_MS));
    }

    #[test]
    fn a_state_of_format_4_keeps_its_tasks_and_rechecks() {
        let task = [7, 1, 20, 0, 0, 20, 0, 0, 1, 10, 0];
        let rechecks = [1, 1, b'r', 0, 5, 6];
        let bytes = [FORMAT_4_PREFIX, &[1, 1, b'k'], &task, &[0, 0], &rechecks].concat();
        let state = State::decode(&State::decode(&bytes).encode());
        let expected_cause = Cause { deleted_unix_ms: 20, ..Cause::from_request(20) };
        assert_eq!(state.tasks["k"].cause, expected_cause);
        assert_eq!(state.rechecks.list_writes("r"), [SentWrite::Deletion]);
        assert!(state.scan.is_none());
    }

    #[test]
    fn a_pending_deletion_of_format_3_keeps_its_write_id_and_times() {
        let task = [7, 1, 20, 30, 1, 9, 1, 10];
        let bytes = [&[1, 1, b'k'][..], &task, &[1, 1, b's'], &[0], &[0, 0, 0, 0]].concat();
        let upgraded = State::decode(&bytes);
        for state in [State::decode(&upgraded.encode()), upgraded] {
            let task = &state.tasks["k"];
            let expected_cause =
                Cause { tags_unix_ms: 30, origin_site_id: Some(9), ..Cause::from_request(20) };
            assert_eq!(task.cause, expected_cause);
            assert_eq!((task.write_id, task.pending_since_unix_ms), (7, Some(10)));
            assert!(task.phase == Phase::Uncertain);
            assert_eq!(state.scan.unwrap().start, b"s");
        }
    }
}
