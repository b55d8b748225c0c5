//! Everything that reaches the driver from other tasks and threads.

use std::io;

use groupstore_commit_log::Position;
use groupstore_rpc::Responder;
use groupstore_runtime::Environment;
use groupstore_types::NodeId;
use raft::SnapshotStatus;
use raft::eraftpb::Entry;
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::oneshot;

use crate::keyspace::RaftGroupMeta;
use crate::proposals::Response;
use crate::replica_log::FetchRequest;
use crate::snapshot::SnapshotChunk;
use crate::transport::MessageBatch;
use crate::wire::EntryId;
use crate::write_set::WriteSet;
use crate::{CorruptionError, RaftGroupId};

/// Dropped without a message if the request is refused.
pub type Confirmation = oneshot::Sender<()>;

pub enum Event {
    Messages(MessageBatch),
    Group(RaftGroupId, RaftGroupEvent),
    /// One store write has completed.
    Applied(AppliedBatch),
    /// The connection to a peer was established, or else refused or closed.
    ConnectionChanged {
        node_id: NodeId,
        is_connected: bool,
    },
    /// The store durably holds a new replica with this state.
    ReplicaCreated(RaftGroupId, Box<RaftGroupMeta>, Option<Confirmation>),
    /// A replica was durably destroyed, or its creation was refused.
    TransitionEnded(RaftGroupId, Option<Confirmation>),
    /// A blocking thread has run its queries.
    QueriesFinished {
        thread_id: u64,
        responses: Vec<Response>,
    },
    /// The store is durable up to every entry in the log files below this ID.
    StoreFlushed {
        end_file_id: u64,
    },
    /// An operation found damage in the store. The node keeps running until it can be rebuilt.
    StoreDamaged(CorruptionError),
    /// A read found damage in a log file.
    LogDamaged {
        file_id: u64,
    },
    /// Follows the syncs of all records in the files below `open_file_id`.
    LogSealed {
        open_file_id: u64,
    },
    /// Only starts an iteration.
    Wake,
    /// The log or the store failed. The node must stop without acknowledging anything more.
    Failed(io::Error),
}

#[derive(Default)]
pub struct AppliedBatch {
    pub groups: Vec<AppliedEntries>,
    pub responses: Vec<Response>,
}

/// One group's part of a store write.
pub struct AppliedEntries {
    pub group_id: RaftGroupId,
    pub last_entry: EntryId,
    /// Present if the entries were applied for a leader.
    pub write_set: Option<WriteSet>,
}

pub enum RaftGroupEvent {
    Synced(Position),
    ThrottleElapsed,
    EntriesFetched(Box<FetchRequest>, io::Result<Vec<Entry>>),
    SnapshotChunk(Box<SnapshotChunk>, Responder<SnapshotChunk>),
    SnapshotInstalled(Box<RaftGroupMeta>),
    SnapshotSent(u64, SnapshotStatus),
}

/// The channel needs no bound of its own: every event answers
/// a bounded number of effects or in-flight messages.
#[derive(Clone)]
pub struct EventSender(pub UnboundedSender<Event>);

impl EventSender {
    /// After the driver has stopped, the event is dropped, which fails any caller in it.
    pub fn send(&self, event: Event) {
        drop(self.0.send(event));
    }

    /// Reports `error` if it shows damage in the store, and returns whether it does.
    pub fn report_if_corrupt(&self, error: &io::Error) -> bool {
        let corruption = CorruptionError::find_in(error);
        corruption.inspect(|cause| self.send(Event::StoreDamaged((*cause).clone()))).is_some()
    }

    fn send_result(&self, result: io::Result<Option<Event>>) {
        if let Some(event) = result.unwrap_or_else(|error| Some(Event::Failed(error))) {
            self.send(event);
        }
    }

    /// Runs `work` in a new task and delivers its event. An error stops the node.
    pub fn spawn_critical(
        &self,
        work: impl Future<Output = io::Result<Option<Event>>> + Send + 'static,
    ) {
        let events = self.clone();
        tokio::spawn(async move { events.send_result(work.await) });
    }

    /// Like [`Self::spawn_critical`], for work that blocks on the store. Damage does not stop the
    /// node, whose log may still be needed for a quorum.
    pub fn spawn_blocking(
        &self,
        environment: &Environment,
        work: impl FnOnce() -> io::Result<Option<Event>> + Send + 'static,
    ) {
        let events = self.clone();
        environment.system.spawn_blocking(Box::new(move || match work() {
            Err(error) if events.report_if_corrupt(&error) => {}
            result => events.send_result(result),
        }));
    }
}
