//! Detects a group whose leader changes faster than its snapshot is written. Each leader starts the
//! snapshot again and reports progress, so only an observer that outlasts them can tell.

use std::collections::{BTreeMap, VecDeque};

use groupstore_consensus::RaftGroupId;
use tokio::time::Instant;

/// The restart of a node moves a leadership twice.
const MIN_REPORTED_CHANGE_COUNT: usize = 3;

struct GroupHistory {
    term: u64,
    /// The latest [`MIN_REPORTED_CHANGE_COUNT`], newest first.
    change_times: VecDeque<Instant>,
}

/// The changes during one wait for the archive.
#[derive(Default)]
pub struct LeaderChanges(BTreeMap<RaftGroupId, GroupHistory>);

impl LeaderChanges {
    /// `term` must have a leader.
    pub fn record_term(&mut self, group_id: RaftGroupId, term: u64, now: Instant) {
        let history =
            self.0.entry(group_id).or_insert(GroupHistory { term, change_times: VecDeque::new() });
        if std::mem::replace(&mut history.term, term) != term {
            history.change_times.push_front(now);
            history.change_times.truncate(MIN_REPORTED_CHANGE_COUNT);
        }
    }

    /// False again once the current leader has lasted as long as its two predecessors together.
    pub fn is_unstable(&self, group_id: RaftGroupId, now: Instant) -> bool {
        let Some(GroupHistory { change_times, .. }) = self.0.get(&group_id) else { return false };
        let oldest = change_times.get(MIN_REPORTED_CHANGE_COUNT - 1);
        oldest.is_some_and(|oldest| now - change_times[0] < change_times[0] - *oldest)
    }
}
