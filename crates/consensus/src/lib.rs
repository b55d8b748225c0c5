//! Many Raft groups per node, over one group-committed log and one key-value store.
//!
//! One driver task owns every replica and performs no I/O. Log syncs, applies, queries and
//! snapshot transfers run elsewhere and report back as events. Queues and in-flight windows are
//! per group and per follower, so one slow group or follower does not delay the others.

mod apply;
mod change_log;
mod client;
mod clock;
mod context;
mod driver;
mod events;
mod health;
mod inbox;
mod keyspace;
mod links;
mod log_disk;
mod log_times;
mod memory;
mod messages;
mod node;
mod peers;
mod pending_read;
mod processes;
mod proposals;
pub mod protocol;
mod queries;
mod reads;
pub mod recovery;
mod rejoin;
mod replica;
mod replica_log;
mod row_cache;
mod shared_log;
mod snapshot;
mod space;
pub mod store;
mod throttle;
mod transaction;
mod transport;
mod wire;
mod write_set;

use std::io;
use std::time::Duration;

pub use change_log::{ChangeLog, ConfirmedLeader};
pub use client::{ExecuteError, RaftGroupClient};
pub use keyspace::{RaftGroupMeta, Reader, RowPrefix};
pub use log_times::LogTimes;
pub use node::{
    CallFilter, ConsensusNode, HookStatus, NodeCondition, NodeOptions, NodeResources, PassHook,
    StorePasses,
};
pub use processes::FencedError;
pub use row_cache::RowCache;
use serde::{Deserialize, Serialize};
pub use snapshot::{compute_next_key, read_page};
pub use throttle::ReplicaThrottle;
pub use transaction::Transaction;
pub use write_set::{RowChange, WriteSet};

/// Group IDs are below this bound.
pub const MAX_RAFT_GROUP_COUNT: usize = 1025;
/// The unit of the driver's timeouts.
const TICK_INTERVAL: Duration = Duration::from_millis(25);

#[derive(
    Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RaftGroupId(pub u16);

impl RaftGroupId {
    /// Names the group as operators know it.
    pub fn describe(self) -> String {
        self.0.checked_sub(1).map_or("the controller".into(), |shard| format!("shard {shard}"))
    }
}

/// The node's log or store is damaged. The node must rejoin with an empty directory and a new
/// identity. Travels inside an [`io::Error`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the index data is corrupt: {0}")]
pub struct CorruptionError(pub String);

impl CorruptionError {
    /// Whether the device failed a read, which may succeed later.
    pub fn is_read_error(&self) -> bool {
        store::is_device_error(&self.0)
    }

    pub fn is_cause_of(error: &io::Error) -> bool {
        Self::find_in(error).is_some()
    }

    pub fn find_in(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

impl From<CorruptionError> for io::Error {
    fn from(error: CorruptionError) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

/// Time as recorded in a group's log, and therefore equal on all replicas.
#[derive(Debug, Clone, Copy)]
pub struct LogTime {
    /// The sum of intervals measured on leaders' monotonic clocks. Never ahead of real time.
    pub elapsed_ms: u64,
    /// `elapsed_ms` of the preceding entry.
    pub previous_elapsed_ms: u64,
    /// The median of the index nodes' wall clocks, as the proposing leader knew them.
    pub unix_time_ms: u64,
}

/// The logic of a group. All its state lives in the store, which makes snapshots generic.
pub trait StateMachine: Send + Sync {
    /// Applies the commands of one log entry deterministically, and returns one response for
    /// each. An error stops the node: a rejected command is a response, not an error.
    fn apply(
        &self,
        transaction: &mut Transaction,
        time: LogTime,
        commands: &[&[u8]],
    ) -> io::Result<Vec<Vec<u8>>>;

    /// Answers a linearizable query from one consistent snapshot.
    fn query(&self, reader: &Reader, query: &[u8]) -> io::Result<Vec<u8>>;

    /// Like [`Self::query`], with one response for several groups of this state machine.
    fn query_groups(&self, _readers: &[Reader], _query: &[u8]) -> io::Result<Vec<u8>> {
        Err(io::Error::new(io::ErrorKind::Unsupported, "the state machine has no merged queries"))
    }
}

pub type StateMachineSelector = fn(RaftGroupId) -> &'static dyn StateMachine;
