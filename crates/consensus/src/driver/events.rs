//! Everything that reaches the driver from other tasks and threads.

use std::io;

use groupstore_commit_log::Position;
use groupstore_rpc::Responder;
use groupstore_runtime::Environment;
use raft::SnapshotStatus;
use raft::eraftpb::Entry;
use tokio::sync::mpsc::UnboundedSender;

use super::Driver;
use crate::RaftGroupId;
use crate::keyspace::GroupMeta;
use crate::proposals::Call;
use crate::replica_log::FetchRequest;
use crate::snapshot::SnapshotChunk;
use crate::transport::MessageBatch;
use crate::wire::EntryId;

type DriverTask = Box<dyn FnOnce(&mut Driver) -> io::Result<()> + Send>;

pub enum Event {
    Call(RaftGroupId, Call),
    Messages(MessageBatch),
    Group(RaftGroupId, GroupEvent),
    /// Work outside the data path.
    Run(DriverTask),
    /// The log or the store failed. The node must stop without acknowledging anything more.
    Failed(io::Error),
}

impl Event {
    pub fn from_task(task: impl FnOnce(&mut Driver) + Send + 'static) -> Self {
        Self::Run(Box::new(|driver| {
            task(driver);
            Ok(())
        }))
    }
}

pub enum GroupEvent {
    Synced(Position),
    ThrottleElapsed,
    Applied(EntryId),
    EntriesFetched(FetchRequest, io::Result<Vec<Entry>>),
    SnapshotChunk(Box<SnapshotChunk>, Responder<SnapshotChunk>),
    SnapshotInstalled(GroupMeta),
    SnapshotSent(u64, SnapshotStatus),
}

/// The channel needs no bound of its own: calls hold queue permits, and every other event
/// answers a bounded number of effects or in-flight messages.
#[derive(Clone)]
pub struct EventSender(pub UnboundedSender<Event>);

impl EventSender {
    /// After the driver has stopped, the event is dropped, which fails any caller in it.
    pub fn send(&self, event: Event) {
        drop(self.0.send(event));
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

    /// Like [`Self::spawn_critical`], for work that blocks.
    pub fn spawn_blocking(
        &self,
        environment: &Environment,
        work: impl FnOnce() -> io::Result<Option<Event>> + Send + 'static,
    ) {
        let events = self.clone();
        environment.system.spawn_blocking(Box::new(move || events.send_result(work())));
    }
}
