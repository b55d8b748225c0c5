//! Requests erasures, and reads their state from the controller.

use std::time::Duration;

use groupstore_controller::erasures::{
    Command, Erasure, Query, Queue, QueueEntry, Request, Summary,
};
use groupstore_controller::{ControllerClient, ControllerError, protocol};
use groupstore_index::erasure::{ErasureId, ErasureKey};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

pub const DEFAULT_DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);

type Result<T> = std::result::Result<T, ControllerError>;

#[derive(Debug, Serialize)]
pub struct QueueStatus {
    #[serde(flatten)]
    pub summary: Summary,
    /// The pending erasures whose deadline has passed.
    pub overdue_count: usize,
}

pub struct ErasureClient<D = fn() -> Instant> {
    pub controller: ControllerClient,
    /// Returns the deadline of a call that starts now.
    pub get_deadline: D,
}

impl<D: Fn() -> Instant> ErasureClient<D> {
    /// Returns once the request is durable, or `None` if the queue is full. A repeated ID changes
    /// nothing, and returns the existing erasure.
    pub async fn request_erasure(&self, request: Request) -> Result<Option<Erasure>> {
        self.run_command(Command::Request(request)).await
    }

    pub async fn fetch_erasure(&self, id: ErasureId) -> Result<Option<Erasure>> {
        self.run_query(Query::GetErasure(id)).await
    }

    pub async fn fetch_summary(&self) -> Result<Summary> {
        self.run_query(Query::GetSummary).await
    }

    pub async fn fetch_status(&self) -> Result<QueueStatus> {
        let summary = self.fetch_summary().await?;
        let overdue_count = match summary.pending_count {
            0 => 0,
            _ => self.list_queue(Queue::Deadline, self.get_unix_time_ms()).await?.len(),
        };
        Ok(QueueStatus { summary, overdue_count })
    }

    /// Returns the erasures whose time in `queue` is at most `max_unix_ms`, earliest first.
    pub async fn list_queue(&self, queue: Queue, max_unix_ms: u64) -> Result<Vec<ErasureKey>> {
        let mut keys = Vec::new();
        let mut after = None;
        loop {
            // Most calls find nothing due, and read one entry.
            let query = Query::ListQueue { queue, after, max_count: 1 + 16 * keys.len() };
            let page: Vec<QueueEntry> = self.run_query(query).await?;
            let is_due = |entry: &&QueueEntry| entry.unix_time_ms <= max_unix_ms;
            keys.extend(page.iter().filter(is_due).map(|entry| entry.key));
            after = page.last().filter(is_due).copied();
            if after.is_none() {
                return Ok(keys);
            }
        }
    }

    pub(crate) fn get_unix_time_ms(&self) -> u64 {
        self.controller.rpc_client().environment().system.get_unix_time_ms()
    }

    pub(crate) async fn run_command<R: DeserializeOwned>(&self, command: Command) -> Result<R> {
        let command = protocol::Command::Erasure(command);
        self.controller.run_command(&command, (self.get_deadline)()).await
    }

    pub(crate) async fn run_query<R: DeserializeOwned>(&self, query: Query) -> Result<R> {
        self.controller.run_query(&protocol::Query::Erasure(query), (self.get_deadline)()).await
    }
}
