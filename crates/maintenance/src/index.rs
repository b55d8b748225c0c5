//! The maintenance commands and queries of the shards.
//!
//! Invariant: a storage node uses no answer of a shard, and changes no shard, that does not belong
//! to the index in which its directories are registered.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future::try_join_all;
use groupstore_consensus::ExecuteError;
use groupstore_index::maintenance::{
    Answer, ChunkPage, Command, GroupRanges, IndexId, Query, Relocation,
};
use groupstore_index::{IndexClient, protocol};
use groupstore_types::{Chunk, ChunkOwner, DiskId, GroupId, ShardId};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use crate::context::start_deadline;
use crate::error::{MaintenanceError, Result};

/// Limits a scan to 200,000 rows a second, about a tenth of a core on the shard's leader.
pub const SCAN_DELAY_PER_ROW: Duration = Duration::from_micros(5);

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(10);

/// A shard with a full queue refuses at once, so `send` is repeated with backoff until its deadline.
async fn retry_refusals<T, F: Future<Output = Result<T, ExecuteError>>>(
    send: impl Fn(Instant) -> F,
) -> Result<T, ExecuteError> {
    let deadline = start_deadline();
    let mut delay = FIRST_RETRY_DELAY;
    loop {
        match send(deadline).await {
            Err(ExecuteError::Unavailable { .. }) if Instant::now() + delay < deadline => {
                sleep(delay).await
            }
            result => return result,
        }
        delay *= 2;
    }
}

pub struct MaintenanceIndex {
    pub client: IndexClient,
    /// `None` in a command-line client, which has no directory and frees nothing.
    pub expected_id: Option<IndexId>,
}

impl MaintenanceIndex {
    /// Accepts any initialized shard.
    pub fn for_operator(client: IndexClient) -> Self {
        Self { client, expected_id: None }
    }

    pub async fn run_command(&self, shard_id: ShardId, command: Command) -> Result {
        let command = protocol::Command::Maintenance(match self.expected_id {
            Some(index_id) => Command::ForIndex { index_id, command: command.into() },
            None => command,
        });
        retry_refusals(|deadline| self.client.run_command(shard_id, &command, deadline)).await??;
        Ok(())
    }

    pub async fn broadcast_command(&self, command: Command) -> Result {
        let run_on_shard = |shard_id| self.run_command(shard_id, command.clone());
        try_join_all(self.client.list_shards().map(run_on_shard)).await.map(drop)
    }

    pub async fn run_query<R: DeserializeOwned>(
        &self,
        shard_id: ShardId,
        query: Query,
    ) -> Result<R> {
        let query = protocol::Query::Maintenance(query);
        let Answer { index_id, value } =
            retry_refusals(|deadline| self.client.run_query(shard_id, &query, deadline)).await?;
        match index_id {
            Some(id) if self.expected_id.is_none_or(|expected_id| id == expected_id) => Ok(value),
            _ => Err(MaintenanceError::ForeignShard(shard_id)),
        }
    }

    pub async fn scan_page(
        &self,
        shard_id: ShardId,
        cursor: Vec<u8>,
        filter: Option<GroupRanges>,
    ) -> Result<ChunkPage> {
        let page: ChunkPage =
            self.run_query(shard_id, Query::ScanChunks { cursor, filter }).await?;
        sleep(SCAN_DELAY_PER_ROW * page.visited_row_count as u32).await;
        Ok(page)
    }

    pub async fn find_chunk(&self, owner: &ChunkOwner) -> Result<Option<Chunk>> {
        let query = Query::FindChunks(vec![owner.clone()]);
        let mut chunks: Vec<Option<Chunk>> =
            self.run_query(self.client.find_shard(&owner.object), query).await?;
        Ok(chunks.pop().flatten())
    }

    /// See [`Relocation`].
    pub async fn relocate_chunk(
        &self,
        owner: &ChunkOwner,
        expected: &Chunk,
        relocated: Chunk,
    ) -> Result {
        let relocation = Relocation { owner: owner.clone(), expected: expected.clone(), relocated };
        let shard_id = self.client.find_shard(&owner.object);
        self.run_command(shard_id, Command::Relocate(vec![relocation])).await
    }

    pub fn group_by_shard<T>(
        &self,
        items: Vec<T>,
        get_owner: impl Fn(&T) -> &ChunkOwner,
    ) -> BTreeMap<ShardId, Vec<T>> {
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for item in items {
            shards.entry(self.client.find_shard(&get_owner(&item).object)).or_default().push(item);
        }
        shards
    }

    /// Fences `groups`, and then has every shard verify and repair its references into them.
    pub async fn report_suspects(&self, disk_id: DiskId, groups: Range<GroupId>) -> Result {
        self.broadcast_command(Command::RaiseFence { disk_id, min_group_id: groups.end }).await?;
        self.broadcast_command(Command::AddSuspects(GroupRanges([(disk_id, groups)].into()))).await
    }
}
