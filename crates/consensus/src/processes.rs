//! Accepts the frames of one process per node ID. Performs no I/O.
//!
//! A process that starts on a copy of a directory is equivalent to a restart on an old disk, which
//! [`crate::rejoin`] makes safe, provided that the earlier process is part of no later quorum.
//!
//! Invariant: a node has fenced the earlier process before it answers the later one's nonce or
//! stores its barrier. It either receives a frame of the later process, or the leader's fenced
//! process IDs, which every frame carries while a peer of the leader is rejoining.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};

const MAX_FENCED_PROCESS_COUNT: usize = 64;

/// Random for each start of a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessId(pub [u8; 8]);

/// Peers ignore this process, so the node must restart. Travels inside an [`io::Error`].
#[derive(Debug, thiserror::Error)]
#[error("another process has started with node_id={0}")]
pub struct FencedError(pub NodeId);

impl FencedError {
    pub fn is_cause_of(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

#[derive(Default)]
pub struct ProcessTable {
    current_ids: BTreeMap<NodeId, ProcessId>,
    /// Former values of `current_ids`, newest first.
    fenced_ids: VecDeque<ProcessId>,
    /// Each peer's `fenced_ids`, which cover the time before this node started.
    reported_ids: BTreeMap<NodeId, Vec<ProcessId>>,
}

impl ProcessTable {
    /// Returns false if `process_id` is fenced. An unknown one fences its predecessor.
    pub fn admit_process(&mut self, node_id: NodeId, process_id: ProcessId) -> bool {
        if self.current_ids.get(&node_id) == Some(&process_id) {
            return true;
        }
        let mut fenced_ids = self.fenced_ids.iter().chain(self.reported_ids.values().flatten());
        if fenced_ids.any(|id| *id == process_id) {
            return false;
        }
        if let Some(previous_id) = self.current_ids.insert(node_id, process_id) {
            self.fence_process(previous_id);
        }
        true
    }

    pub fn record_report(&mut self, sender_id: NodeId, fenced_ids: Vec<ProcessId>) {
        if fenced_ids.is_empty() {
            return;
        }
        let replaced = self.current_ids.extract_if(.., |_, id| fenced_ids.contains(id));
        for (_, process_id) in Vec::from_iter(replaced) {
            self.fence_process(process_id);
        }
        self.reported_ids.insert(sender_id, fenced_ids);
    }

    pub fn list_fenced_ids(&self) -> Vec<ProcessId> {
        self.fenced_ids.iter().copied().collect()
    }

    fn fence_process(&mut self, process_id: ProcessId) {
        self.fenced_ids.truncate(MAX_FENCED_PROCESS_COUNT - 1);
        self.fenced_ids.push_front(process_id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE_ID: NodeId = NodeId(1);
    const EARLIER_ID: ProcessId = ProcessId([1; 8]);
    const LATER_ID: ProcessId = ProcessId([2; 8]);

    #[test]
    fn later_process_fences_the_earlier_one() {
        let mut table = ProcessTable::default();
        let process_ids = [EARLIER_ID, LATER_ID, EARLIER_ID, LATER_ID];
        let results = process_ids.map(|id| table.admit_process(NODE_ID, id));
        assert_eq!(results, [true, true, false, true]);
    }

    #[test]
    fn report_fences_a_known_or_unknown_process() {
        for is_known in [false, true] {
            let mut table = ProcessTable::default();
            assert!(!is_known || table.admit_process(NODE_ID, EARLIER_ID));
            table.record_report(NodeId(2), vec![EARLIER_ID]);
            assert!(!table.admit_process(NODE_ID, EARLIER_ID));
            assert!(table.admit_process(NODE_ID, LATER_ID));
        }
    }
}
