//! Streams a group's rows from one store snapshot that includes every acknowledged command.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use groupstore_rpc::{Client, Lane, Method};
use groupstore_runtime::Environment;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{CALL_TIMEOUT, RecoveryError, Rows, fetch_replica};
use crate::keyspace::RaftGroupMeta;
use crate::protocol::{Operation, Peer};
use crate::snapshot::{compute_next_key, read_page};
use crate::store::{Store, StoreReader};
use crate::{RaftGroupClient, RaftGroupId, TICK_INTERVAL};

const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_SESSION_COUNT: usize = 2 * crate::MAX_RAFT_GROUP_COUNT;

/// Reads one page. An empty `start_key` opens the session, and an empty page closes it.
#[derive(Serialize, Deserialize)]
pub struct ReadExport {
    group_id: RaftGroupId,
    session_id: [u8; 16],
    start_key: Vec<u8>,
}

impl Method for ReadExport {
    const ID: u16 = 0x0230;
    const LANE: Lane = Lane::Background;
    type Response = Result<(RaftGroupMeta, Rows), String>;
}

pub struct RaftGroupExport {
    /// The group's [`LogTime::elapsed_ms`](crate::LogTime::elapsed_ms) in the snapshot.
    pub elapsed_ms: u64,
    pub applied_index: u64,
    client: Client,
    address: String,
    request: ReadExport,
    /// Empty after the last page.
    next_page: Rows,
}

impl RaftGroupExport {
    pub async fn start(
        groups: &RaftGroupClient,
        group_id: RaftGroupId,
        deadline: Instant,
    ) -> Result<Self, RecoveryError> {
        let client = groups.rpc_client();
        loop {
            let read_index: u64 =
                groups.execute(group_id, Operation::ReadIndex, &(), deadline).await?;
            let address = groups.find_leader_address(group_id, deadline).await;
            let address = address.ok_or(RecoveryError::NoLeader(group_id))?;
            let export = Self::open_session(client, group_id, address).await?;
            // Otherwise the leader has just changed.
            if export.applied_index >= read_index {
                return Ok(export);
            }
        }
    }

    /// Exports the rows that `peer` knows as committed, which may be outdated. Needs no quorum.
    pub async fn start_at_replica(
        client: &Client,
        group_id: RaftGroupId,
        peer: &Peer,
    ) -> Result<Self, RecoveryError> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        // A restarted replica applies its log again.
        while (fetch_replica(client, peer, group_id, deadline).await?)
            .is_some_and(|status| status.applied_index < status.commit_index)
        {
            sleep(TICK_INTERVAL).await;
        }
        Self::open_session(client, group_id, peer.address.clone()).await
    }

    async fn open_session(
        client: &Client,
        group_id: RaftGroupId,
        address: String,
    ) -> Result<Self, RecoveryError> {
        let session_id = client.environment().generate_bytes();
        let mut export = Self {
            elapsed_ms: 0,
            applied_index: 0,
            client: client.clone(),
            address,
            request: ReadExport { group_id, session_id, start_key: Vec::new() },
            next_page: Rows::new(),
        };
        export.fetch_page().await?;
        Ok(export)
    }

    /// Returns the next rows in key order, or `None` after the last.
    pub async fn read_rows(&mut self) -> Result<Option<Rows>, RecoveryError> {
        let Some(start_key) = compute_next_key(&self.next_page) else { return Ok(None) };
        self.request.start_key = start_key;
        self.fetch_page().await.map(Some)
    }

    /// Replaces `next_page`, and returns its old value.
    async fn fetch_page(&mut self) -> Result<Rows, RecoveryError> {
        let response =
            self.client.call(&self.address, &self.request, Instant::now() + CALL_TIMEOUT);
        let (meta, rows) = response.await?.map_err(|reason| RecoveryError::Refused {
            group_id: self.request.group_id,
            address: self.address.clone(),
            reason,
        })?;
        self.elapsed_ms = meta.elapsed_ms;
        self.applied_index = meta.applied.index;
        Ok(std::mem::replace(&mut self.next_page, rows))
    }
}

struct Session {
    snapshot: Arc<dyn StoreReader>,
    used_at: Instant,
}

pub struct ExportService {
    environment: Environment,
    store: Arc<dyn Store>,
    sessions: Mutex<BTreeMap<[u8; 16], Session>>,
}

impl ExportService {
    /// Also starts the task that releases the snapshots of abandoned sessions.
    pub fn start(environment: Environment, store: Arc<dyn Store>) -> Arc<Self> {
        let service = Arc::new(Self { environment, store, sessions: Mutex::default() });
        let owner = service.clone();
        tokio::spawn(async move {
            loop {
                sleep(IDLE_TIMEOUT).await;
                owner.sessions.lock().retain(|_, session| session.used_at.elapsed() < IDLE_TIMEOUT);
            }
        });
        service
    }

    pub async fn read_page(&self, request: ReadExport) -> io::Result<(RaftGroupMeta, Rows)> {
        let snapshot = self.find_snapshot(&request)?;
        let ReadExport { group_id, session_id, start_key } = request;
        let (meta, rows) = self
            .environment
            .run_blocking(move || read_page(&*snapshot, group_id, &start_key))
            .await?;
        if rows.is_empty() {
            self.sessions.lock().remove(&session_id);
        }
        Ok((meta, rows))
    }

    fn find_snapshot(&self, request: &ReadExport) -> io::Result<Arc<dyn StoreReader>> {
        let mut sessions = self.sessions.lock();
        let used_at = Instant::now();
        if request.start_key.is_empty() {
            if sessions.len() >= MAX_SESSION_COUNT {
                return Err(io::Error::other(format!("{MAX_SESSION_COUNT} exports are running")));
            }
            sessions.insert(
                request.session_id,
                Session { snapshot: self.store.create_snapshot(), used_at },
            );
        }
        let session = sessions
            .get_mut(&request.session_id)
            .ok_or_else(|| io::Error::other("the export expired or the node restarted"))?;
        session.used_at = used_at;
        Ok(session.snapshot.clone())
    }
}
