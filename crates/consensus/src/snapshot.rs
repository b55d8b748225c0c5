//! Copies a group's rows to a follower that is behind the start of the leader's log.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use groupstore_rpc::{Client, Lane, Method};
use raft::eraftpb::{Message, MessageType, Snapshot};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::keyspace::{GroupMeta, RowPrefix};
use crate::store::{Mutation, ScanStep, Store};
use crate::wire::{EntryId, Membership};
use crate::{RaftGroupId, Reader};

const CHUNK_BYTES: usize = 512 << 10;
/// Limits a node's outgoing snapshots to 64 MiB/s.
const CHUNK_INTERVAL: Duration = Duration::from_millis(8);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);

type Rows = Vec<(Bytes, Bytes)>;

/// The response says whether the follower staged the chunk.
#[derive(Serialize, Deserialize)]
pub struct SnapshotChunk {
    pub group_id: RaftGroupId,
    pub sender_id: u64,
    pub recipient_id: u64,
    pub term: u64,
    pub transfer_id: [u8; 16],
    pub sequence: u64,
    pub rows: Rows,
    /// Present in the last chunk.
    pub meta: Option<GroupMeta>,
}

impl Method for SnapshotChunk {
    const ID: u16 = 0x0220;
    const LANE: Lane = Lane::Background;
    type Response = bool;
}

impl SnapshotChunk {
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
        let transfer_id = environment.generate_bytes();
        let mut next_key = Some(Vec::new());
        let mut sequence = 0;
        while let Some(start_key) = next_key.take() {
            let start = Instant::now();
            let snapshot = snapshot.clone();
            let read = move || {
                let meta = GroupMeta::load(&*snapshot, group_id)?;
                let rows =
                    read_rows(&Reader::new(&*snapshot, group_id, meta.generation), &start_key)?;
                io::Result::Ok((meta, rows))
            };
            let (meta, rows) = environment.run_blocking(read).await?;
            next_key = rows.last().map(|(key, _)| [key, &[0][..]].concat());
            let chunk = SnapshotChunk {
                group_id,
                sender_id: request.from,
                recipient_id: request.to,
                term: request.term,
                transfer_id,
                sequence,
                meta: rows.is_empty().then_some(meta),
                rows,
            };
            let deadline = Instant::now() + CHUNK_TIMEOUT;
            if !self.client.call(address, &chunk, deadline).await.map_err(io::Error::other)? {
                return Err(io::Error::other(format!("the follower refused sequence={sequence}")));
            }
            sequence += 1;
            sleep_until(start + CHUNK_INTERVAL).await;
        }
        Ok(())
    }
}

fn read_rows(reader: &Reader, start_key: &[u8]) -> io::Result<Rows> {
    let (mut rows, mut byte_count) = (Rows::new(), 0);
    reader.scan(start_key, &[0xff], &mut |key, value| {
        rows.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
        byte_count += key.len() + value.len();
        Ok(if byte_count < CHUNK_BYTES { ScanStep::Next } else { ScanStep::Stop })
    })?;
    Ok(rows)
}

/// Writes the rows of `chunk` under the group's unused generation. Blocks.
pub fn stage_chunk(store: &dyn Store, chunk: SnapshotChunk) -> io::Result<()> {
    let prefix =
        RowPrefix::new(chunk.group_id, GroupMeta::load(store, chunk.group_id)?.generation ^ 1);
    let cleanup = (chunk.sequence == 0).then(|| Mutation::DeleteRange(prefix.to_range()));
    let rows = chunk
        .rows
        .into_iter()
        .map(|(key, value)| Mutation::Put(prefix.encode_key(&key), value.into()));
    store.write(cleanup.into_iter().chain(rows).collect())
}

/// Durably replaces the group's rows with the staged ones. Blocks.
pub fn install_snapshot(
    store: &dyn Store,
    group_id: RaftGroupId,
    meta: GroupMeta,
) -> io::Result<()> {
    let old_generation = GroupMeta::load(store, group_id)?.generation;
    store.write(vec![
        GroupMeta { generation: old_generation ^ 1, ..meta }.to_mutation(group_id),
        Mutation::DeleteRange(RowPrefix::new(group_id, old_generation).to_range()),
    ])?;
    store.flush()
}
