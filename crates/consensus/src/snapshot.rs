//! Copies a group's rows to a follower that is behind the start of the leader's log.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use groupstore_rpc::{Client, Lane, Method};
use groupstore_runtime::Environment;
use raft::eraftpb::{Message, MessageType, Snapshot};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::keyspace::{RaftGroupMeta, RowPrefix};
use crate::store::{Mutation, ScanStep, Store, StoreReader};
use crate::wire::{EntryId, Membership};
use crate::{RaftGroupId, Reader};

const CHUNK_BYTES: usize = 512 << 10;
/// Limits a node's outgoing snapshots to 64 MiB/s.
const CHUNK_INTERVAL: Duration = Duration::from_millis(8);
pub const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);

/// Keys and values of one group, in key order.
pub type Rows = Vec<(Bytes, Bytes)>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkId {
    transfer_id: [u8; 16],
    sequence: u64,
}

impl ChunkId {
    /// The first chunk of a new transfer.
    pub fn generate(environment: &Environment) -> Self {
        Self { transfer_id: environment.generate_bytes(), sequence: 0 }
    }

    pub fn get_next(self) -> Self {
        Self { sequence: self.sequence + 1, ..self }
    }

    /// A new transfer replaces the running one.
    pub fn is_expected(self, next_chunk: Option<Self>) -> bool {
        self.sequence == 0 || next_chunk == Some(self)
    }
}

/// The response says whether the follower staged the chunk.
#[derive(Serialize, Deserialize)]
pub struct SnapshotChunk {
    pub group_id: RaftGroupId,
    pub sender_id: u64,
    pub recipient_id: u64,
    pub term: u64,
    pub id: ChunkId,
    pub rows: Rows,
    /// Present in the last chunk.
    pub meta: Option<RaftGroupMeta>,
}

impl Method for SnapshotChunk {
    const ID: u16 = 0x0220;
    const LANE: Lane = Lane::Background;
    type Response = bool;
}

impl SnapshotChunk {
    /// False for the last chunk with rows, and for the empty one after it.
    pub fn is_full(&self) -> bool {
        self.rows.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>() >= CHUNK_BYTES
    }

    /// Whether `raft` and the store can use the chunk's metadata.
    pub fn is_valid(&self) -> bool {
        ![self.recipient_id, raft::INVALID_ID].contains(&self.sender_id)
            && self.meta.as_ref().is_none_or(|RaftGroupMeta { applied, membership, .. }| {
                applied.term > 0
                    && self.term > 0
                    && membership.is_valid()
                    && (1..=applied.index).contains(&membership.index)
            })
    }

    /// The message that offers the completed snapshot to the follower's Raft state machine.
    pub fn to_raft_message(&self) -> Option<Message> {
        let meta = self.meta.as_ref()?;
        Some(Message {
            msg_type: MessageType::MsgSnapshot,
            from: self.sender_id,
            to: self.recipient_id,
            term: self.term,
            snapshot: Some(create_raft_snapshot(meta.applied, meta.membership.clone())).into(),
            ..Message::default()
        })
    }
}

pub fn create_raft_snapshot(applied: EntryId, membership: Membership) -> Snapshot {
    let mut snapshot = Snapshot::default();
    let metadata = snapshot.mut_metadata();
    metadata.index = applied.index;
    metadata.term = applied.term;
    metadata.set_conf_state(membership.into());
    snapshot
}

/// Sends one snapshot at a time.
pub struct SnapshotSender {
    client: Client,
    store: Arc<dyn Store>,
    transfer_lock: Mutex<()>,
}

impl SnapshotSender {
    pub fn new(client: Client, store: Arc<dyn Store>) -> Self {
        Self { client, store, transfer_lock: Mutex::default() }
    }

    /// Sends the group's current state, which is at least as new as `request` asks for.
    pub async fn send_snapshot(
        &self,
        group_id: RaftGroupId,
        request: &Message,
        address: &str,
    ) -> io::Result<()> {
        let _transfer = self.transfer_lock.lock().await;
        let environment = self.client.environment();
        let snapshot = self.store.create_snapshot();
        let mut id = ChunkId::generate(environment);
        let mut next_key = Some(Vec::new());
        while let Some(start_key) = next_key.take() {
            let start = Instant::now();
            let snapshot = snapshot.clone();
            let read = move || read_page(&*snapshot, group_id, &start_key);
            let (meta, rows) = environment.run_blocking(read).await?;
            next_key = compute_next_key(&rows);
            let chunk = SnapshotChunk {
                group_id,
                sender_id: request.from,
                recipient_id: request.to,
                term: request.term,
                id,
                meta: rows.is_empty().then_some(meta),
                rows,
            };
            let deadline = Instant::now() + CHUNK_TIMEOUT;
            if !self.client.call(address, &chunk, deadline).await.map_err(io::Error::other)? {
                return Err(io::Error::other(format!(
                    "the follower refused sequence={}",
                    id.sequence
                )));
            }
            id = id.get_next();
            sleep_until(start + CHUNK_INTERVAL).await;
        }
        Ok(())
    }
}

/// Reads the rows from `start_key` on that fit in one chunk. Blocks.
pub fn read_page(
    snapshot: &dyn StoreReader,
    group_id: RaftGroupId,
    start_key: &[u8],
) -> io::Result<(RaftGroupMeta, Rows)> {
    let meta = RaftGroupMeta::load(snapshot, group_id)?;
    let mut rows = Rows::new();
    let mut byte_count = 0;
    Reader::new(snapshot, group_id, meta.generation).scan(
        start_key,
        &[0xff],
        &mut |key, value| {
            rows.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
            byte_count += key.len() + value.len();
            Ok(if byte_count < CHUNK_BYTES { ScanStep::Next } else { ScanStep::Stop })
        },
    )?;
    Ok((meta, rows))
}

/// The start of the page after `rows`, or `None` if `rows` is the empty last page.
pub fn compute_next_key(rows: &Rows) -> Option<Vec<u8>> {
    rows.last().map(|(key, _)| [key, &[0][..]].concat())
}

/// Deletes the rows under `prefix`. A range tombstone slows reads, so none is written if there are
/// no rows. Blocks.
pub fn list_cleanup_mutations(store: &dyn Store, prefix: RowPrefix) -> io::Result<Vec<Mutation>> {
    let mut mutations = Vec::new();
    store.scan(&prefix.encode_key(&[]), &prefix.encode_key(&[0xff]), &mut |_, _| {
        mutations.push(prefix.to_deletion());
        Ok(ScanStep::Stop)
    })?;
    Ok(mutations)
}

/// Writes one chunk's rows under an unused `prefix`. Blocks.
pub fn stage_rows(store: &dyn Store, prefix: RowPrefix, id: ChunkId, rows: Rows) -> io::Result<()> {
    let mut mutations =
        if id.sequence == 0 { list_cleanup_mutations(store, prefix)? } else { Vec::new() };
    let create_put =
        |(key, value): (Bytes, Bytes)| Mutation::Put(prefix.encode_key(&key), value.into());
    mutations.extend(rows.into_iter().map(create_put));
    store.write(mutations)
}

/// Atomically replaces the group's rows with the staged ones, and returns the new metadata. Blocks.
pub fn install_snapshot(
    store: &dyn Store,
    group_id: RaftGroupId,
    local: &RaftGroupMeta,
    received: RaftGroupMeta,
) -> io::Result<RaftGroupMeta> {
    let meta = RaftGroupMeta {
        incarnation: local.incarnation,
        generation: local.generation ^ 1,
        ..received
    };
    store.write(vec![
        meta.to_mutation(group_id),
        RowPrefix::new(group_id, local.generation).to_deletion(),
    ])?;
    Ok(meta)
}
