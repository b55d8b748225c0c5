//! Accepts the frames of one process per node ID. Performs no I/O.
//!
//! A process that starts on a copy of a directory is equivalent to a restart on an old disk, which
//! [`crate::rejoin`] makes safe, provided that the earlier process is part of no later quorum.
//!
//! Invariant: a node has fenced the earlier process before it answers the later one's nonce or
//! stores its barrier. It either receives a frame of the later process, or the leader's fenced
//! process IDs, which every frame carries while its sender or a peer of it is rejoining.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

/// For each node.
const MAX_FENCED_PROCESS_COUNT: usize = 32;

/// Random for each start of a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

/// Ordered by age among those of one node, so that all peers forget the same ones first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FencedProcess {
    /// Above that of each process of the node that was known as fenced before this one.
    sequence: u64,
    node_id: NodeId,
    pub process_id: ProcessId,
}

#[derive(Default, Clone, Serialize, Deserialize)]
pub struct ProcessTable {
    current_ids: BTreeMap<NodeId, ProcessId>,
    /// Former values of `current_ids`, here or at any peer. Oldest first.
    fenced_processes: BTreeMap<NodeId, Vec<FencedProcess>>,
    /// Signaled when the table must be saved again.
    #[serde(skip)]
    pub changed: Arc<Notify>,
}

impl ProcessTable {
    /// Fails if `process_id` is fenced. An unknown one fences its predecessor.
    pub fn admit_process(
        &mut self,
        node_id: NodeId,
        process_id: ProcessId,
    ) -> Result<(), FencedProcess> {
        if self.current_ids.get(&node_id) == Some(&process_id) {
            return Ok(());
        }
        let fenced = self.fenced_processes.entry(node_id).or_default();
        if let Some(process) = fenced.iter().find(|process| process.process_id == process_id) {
            return Err(*process);
        }
        self.changed.notify_one();
        let sequence = fenced.last().map_or(0, |process| process.sequence + 1);
        if let Some(process_id) = self.current_ids.insert(node_id, process_id) {
            self.fence_process(FencedProcess { sequence, node_id, process_id });
        }
        Ok(())
    }

    /// Each node relays what it is told, so that the fences outlive a rolling restart.
    pub fn record_report(&mut self, processes: Vec<FencedProcess>) {
        for process in processes {
            if self.current_ids.get(&process.node_id) == Some(&process.process_id) {
                self.current_ids.remove(&process.node_id);
            }
            self.fence_process(process);
        }
    }

    /// Omits the nodes for which `is_known` is false.
    pub fn list_fenced_processes(&self, is_known: impl Fn(NodeId) -> bool) -> Vec<FencedProcess> {
        let known = self.fenced_processes.iter().filter(|(node_id, _)| is_known(**node_id));
        known.flat_map(|(_, processes)| processes).copied().collect()
    }

    pub fn retain_nodes(&mut self, is_known: impl Fn(NodeId) -> bool) {
        self.current_ids.retain(|node_id, _| is_known(*node_id));
        self.fenced_processes.retain(|node_id, _| is_known(*node_id));
    }

    fn fence_process(&mut self, process: FencedProcess) {
        let fenced = self.fenced_processes.entry(process.node_id).or_default();
        if fenced.iter().all(|other| other.process_id != process.process_id) {
            fenced.insert(fenced.partition_point(|other| *other < process), process);
            fenced.drain(..fenced.len().saturating_sub(MAX_FENCED_PROCESS_COUNT));
            if fenced.contains(&process) {
                self.changed.notify_one();
            }
        }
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
        let results = process_ids.map(|id| table.admit_process(NODE_ID, id).is_ok());
        assert_eq!(results, [true, true, false, true]);
    }

    #[test]
    fn report_fences_a_known_or_unknown_process() {
        for is_known in [false, true] {
            let mut table = ProcessTable::default();
            assert!(!is_known || table.admit_process(NODE_ID, EARLIER_ID).is_ok());
            let report =
                vec![FencedProcess { sequence: 0, node_id: NODE_ID, process_id: EARLIER_ID }];
            table.record_report(report.clone());
            assert!(table.admit_process(NODE_ID, EARLIER_ID).is_err());
            assert!(table.admit_process(NODE_ID, LATER_ID).is_ok());
            assert_eq!(table.list_fenced_processes(|_| true), report);
        }
    }
}
