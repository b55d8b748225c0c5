//! Founds a group with given rows, or replaces the rows of one that has no quorum, by sending the
//! same rows to each of its voters.

use futures::future::try_join_all;
use groupstore_rpc::{Client, Lane, Method};
use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{CALL_TIMEOUT, RecoveryError, Rows, TERM_MARGIN, fetch_replica};
use crate::keyspace::RaftGroupMeta;
use crate::protocol::{CreateReplicas, DeclareIntact, Peer};
use crate::snapshot::{ChunkId, SnapshotChunk};
use crate::wire::{EntryId, Membership};
use crate::{RaftGroupId, TICK_INTERVAL};

/// The sender of a replacement's snapshot. No node has this ID, so the voters then hold an election.
const REPLACEMENT_SENDER_ID: u64 = u64::MAX;
/// More log entries than a group has after its last archived entry.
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

    /// The recipient chooses the incarnation and the generation.
    pub fn to_meta(&self) -> RaftGroupMeta {
        let Self { ref voters, elapsed_ms, applied } = *self;
        let membership =
            Membership { index: applied.index, voters: voters.clone(), learners: Vec::new() };
        RaftGroupMeta { applied, membership, elapsed_ms, ..RaftGroupMeta::default() }
    }
}

impl Method for ImportRows {
    const ID: u16 = 0x0231;
    const LANE: Lane = Lane::Background;
    type Response = bool;
}

/// The group starts once all voters have finished.
pub struct RaftGroupImport {
    client: Client,
    group_id: RaftGroupId,
    voters: Vec<Peer>,
    next_chunk: ChunkId,
    applied: EntryId,
    is_replacement: bool,
}

impl RaftGroupImport {
    /// [`Self::get_start_index`] of an import that supersedes no log.
    pub const DEFAULT_START_INDEX: u64 = InitialState::FIRST_ENTRY.index;

    /// The `voters` must never have held the group.
    pub fn new(client: Client, group_id: RaftGroupId, voters: Vec<Peer>) -> Self {
        let next_chunk = ChunkId::generate(client.environment());
        Self {
            client,
            group_id,
            voters,
            next_chunk,
            applied: InitialState::FIRST_ENTRY,
            is_replacement: false,
        }
    }

    /// Replaces the rows, the log and the membership of those of `survivors` that hold data of the
    /// group. Each installs them as a snapshot, so an interruption leaves its old state whole. The
    /// other voters must be stopped. `term` and `index` are as in [`Self::supersede_log`].
    pub async fn start_replacement(
        client: Client,
        group_id: RaftGroupId,
        survivors: &[Peer],
        mut term: u64,
        mut index: u64,
    ) -> Result<Self, RecoveryError> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        let mut voters = Vec::new();
        for peer in survivors {
            if let Some(status) = fetch_replica(&client, peer, group_id, deadline).await? {
                (term, index) = (term.max(status.term), index.max(status.last_index));
                // A replica that waits for its peers' answers refuses a snapshot.
                let declare = DeclareIntact { group_id: Some(group_id) };
                client.call(&peer.address, &declare, deadline).await?;
                voters.push(peer.clone());
            }
        }
        if voters.is_empty() {
            return Err(RecoveryError::NoSurvivor(group_id));
        }
        let mut import = Self { is_replacement: true, ..Self::new(client, group_id, voters) };
        import.supersede_log(term, index);
        Ok(import)
    }

    /// Starts the log far after a lost one that reached `term` and `index`. Clients and the
    /// controller follow the highest term, so they prefer this group to what remains of that one.
    pub fn supersede_log(&mut self, term: u64, index: u64) {
        self.applied = EntryId { term: term + TERM_MARGIN, index: index + INDEX_MARGIN };
    }

    /// The group's log will start after this index.
    pub fn get_start_index(&self) -> u64 {
        self.applied.index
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
        .await?;
        // A replica accepts the last chunk of a snapshot before it has installed the rows.
        let deadline = Instant::now() + CALL_TIMEOUT;
        for peer in self.voters.iter().filter(|_| self.is_replacement) {
            while (fetch_replica(&self.client, peer, self.group_id, deadline).await?)
                .is_none_or(|status| status.membership_index < self.applied.index)
            {
                sleep(TICK_INTERVAL).await;
            }
        }
        Ok(())
    }

    async fn send_to_voter(&self, peer: &Peer, request: &ImportRows) -> Result<(), RecoveryError> {
        let ImportRows { group_id, chunk_id, ref rows, ref initial_state } = *request;
        let deadline = Instant::now() + CALL_TIMEOUT;
        let (is_accepted, reason) = if self.is_replacement {
            let chunk = SnapshotChunk {
                group_id,
                sender_id: REPLACEMENT_SENDER_ID,
                recipient_id: peer.node_id.0,
                term: self.applied.term,
                id: chunk_id,
                rows: rows.clone(),
                meta: initial_state.as_ref().map(InitialState::to_meta),
            };
            let is_accepted = self.client.call(&peer.address, &chunk, deadline).await?;
            (is_accepted, "its disk is full, or it restarted during the import")
        } else {
            let is_accepted = self.client.call(&peer.address, request, deadline).await?;
            (is_accepted, "it has held this group before, or restarted during the import")
        };
        if is_accepted {
            return Ok(());
        }
        Err(RecoveryError::Refused {
            group_id,
            address: peer.address.clone(),
            reason: reason.into(),
        })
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
        let calls =
            Vec::from_iter(self.voters.iter().map(|peer| self.send_to_voter(peer, &request)));
        try_join_all(calls).await.map(drop)
    }
}
