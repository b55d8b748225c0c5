//! Founds a group with given rows, by sending the same rows to each of its voters.

use futures::future::try_join_all;
use groupstore_rpc::{Client, Lane, Method};
use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{CALL_TIMEOUT, RecoveryError, Rows};
use crate::RaftGroupId;
use crate::protocol::{CreateReplicas, Peer};
use crate::snapshot::ChunkId;
use crate::wire::EntryId;

/// More terms, and more log entries, than a group has after its last archived entry.
const TERM_MARGIN: u64 = 1 << 20;
const INDEX_MARGIN: u64 = 1 << 32;

/// The response says whether the node accepted the chunk.
#[derive(Serialize, Deserialize)]
pub struct ImportRows {
    pub group_id: RaftGroupId,
    pub chunk_id: ChunkId,
    pub rows: Rows,
    /// Present in the last chunk, which durably creates the replica.
    pub initial_state: Option<InitialState>,
}

#[derive(Serialize, Deserialize)]
pub struct InitialState {
    pub voters: Vec<NodeId>,
    pub elapsed_ms: u64,
    /// The log starts after this entry.
    pub applied: EntryId,
}

impl InitialState {
    /// The initial membership is in no log entry. Starting after index 1 makes a replica that is
    /// added later receive it in a snapshot.
    pub const FIRST_ENTRY: EntryId = EntryId { index: 1, term: 1 };
}

impl Method for ImportRows {
    const ID: u16 = 0x0231;
    const LANE: Lane = Lane::Background;
    type Response = bool;
}

/// The voters must never have held the group. It starts once all of them have finished.
pub struct RaftGroupImport {
    client: Client,
    group_id: RaftGroupId,
    voters: Vec<Peer>,
    next_chunk: ChunkId,
    applied: EntryId,
}

impl RaftGroupImport {
    pub fn new(client: Client, group_id: RaftGroupId, voters: Vec<Peer>) -> Self {
        let next_chunk = ChunkId::generate(client.environment());
        Self { client, group_id, voters, next_chunk, applied: InitialState::FIRST_ENTRY }
    }

    /// Starts the log far after a lost one that reached `term` and `index`. Clients and the
    /// controller follow the highest term, so they prefer this group to what remains of that one.
    pub fn supersede_log(&mut self, term: u64, index: u64) {
        self.applied = EntryId { term: term + TERM_MARGIN, index: index + INDEX_MARGIN };
    }

    pub async fn write_rows(&mut self, rows: Rows) -> Result<(), RecoveryError> {
        self.send_chunk(rows, None).await
    }

    /// `elapsed_ms` is the exported group's [`LogTime::elapsed_ms`](crate::LogTime::elapsed_ms).
    pub async fn finish(mut self, elapsed_ms: u64) -> Result<(), RecoveryError> {
        let announce = CreateReplicas { groups: Vec::new(), peers: self.voters.clone() };
        for peer in &self.voters {
            self.client.call(&peer.address, &announce, Instant::now() + CALL_TIMEOUT).await?;
        }
        let voters = self.voters.iter().map(|peer| peer.node_id).collect();
        self.send_chunk(
            Rows::new(),
            Some(InitialState { voters, elapsed_ms, applied: self.applied }),
        )
        .await
    }

    async fn send_chunk(
        &mut self,
        rows: Rows,
        initial_state: Option<InitialState>,
    ) -> Result<(), RecoveryError> {
        let group_id = self.group_id;
        let chunk_id = self.next_chunk;
        self.next_chunk = chunk_id.get_next();
        let request = ImportRows { group_id, chunk_id, rows, initial_state };
        let deadline = Instant::now() + CALL_TIMEOUT;
        let calls: Vec<_> = self
            .voters
            .iter()
            .map(|peer| self.client.call(&peer.address, &request, deadline))
            .collect();
        match try_join_all(calls).await?.iter().position(|is_accepted| !is_accepted) {
            None => Ok(()),
            Some(index) => Err(RecoveryError::Refused {
                group_id,
                address: self.voters[index].address.clone(),
                reason: "it has held this group before, or restarted during the import".into(),
            }),
        }
    }
}
