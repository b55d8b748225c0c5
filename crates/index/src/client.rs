//! Routes index operations to their shards.

use std::ops::Range;

use futures::future::try_join_all;
use groupstore_consensus::protocol::Operation;
use groupstore_consensus::{ExecuteError, GroupClient};
use groupstore_types::{BlobId, Chunk, ObjectKey, ShardId};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::get_shard_group_id;
use crate::listing::{compute_shard_page_size, merge_pages};
use crate::protocol::{Command, ListPage, ListQuery, Outcome, Query};
use crate::rows::ObjectRow;

/// All reads are linearizable.
#[derive(Clone)]
pub struct IndexClient {
    groups: GroupClient,
    shard_count: u16,
}

impl IndexClient {
    pub fn new(groups: GroupClient, shard_count: u16) -> Self {
        Self { groups, shard_count }
    }

    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shard_count).map(ShardId)
    }

    pub fn find_shard(&self, object: &ObjectKey) -> ShardId {
        object.compute_shard(self.shard_count)
    }

    /// Returns once `command` is committed on a durable quorum and applied.
    pub async fn run_command(
        &self,
        shard_id: ShardId,
        command: &Command,
        deadline: Instant,
    ) -> Result<Outcome, ExecuteError> {
        self.groups
            .execute(get_shard_group_id(shard_id), Operation::Command, command, deadline)
            .await
    }

    async fn run_query<R: DeserializeOwned>(
        &self,
        shard_id: ShardId,
        query: &Query,
        deadline: Instant,
    ) -> Result<R, ExecuteError> {
        self.groups.execute(get_shard_group_id(shard_id), Operation::Query, query, deadline).await
    }

    pub async fn get_object(
        &self,
        object: &ObjectKey,
        deadline: Instant,
    ) -> Result<Option<ObjectRow>, ExecuteError> {
        self.run_query(self.find_shard(object), &Query::GetObject(object.clone()), deadline).await
    }

    pub async fn get_chunks(
        &self,
        object: &ObjectKey,
        blob_id: BlobId,
        chunk_indexes: Range<u32>,
        deadline: Instant,
    ) -> Result<Vec<Chunk>, ExecuteError> {
        self.run_query(
            self.find_shard(object),
            &Query::GetChunks { blob_id, chunk_indexes },
            deadline,
        )
        .await
    }

    /// Lists across all shards, and fails if any of them does not answer.
    pub async fn list_objects(
        &self,
        mut query: ListQuery,
        deadline: Instant,
    ) -> Result<ListPage, ExecuteError> {
        let mut result = ListPage::default();
        while result.items.len() < query.max_items {
            let missing_count = query.max_items - result.items.len();
            let max_items = compute_shard_page_size(missing_count, self.shard_count.into());
            // A common prefix may appear in every shard, so small pages can make slow progress.
            let max_items = missing_count.min(max_items.max(result.items.len() * 4));
            let shard_query = Query::List(ListQuery { max_items, ..query.clone() });
            let pages =
                self.list_shards().map(|shard_id| self.run_query(shard_id, &shard_query, deadline));
            let page = merge_pages(try_join_all(pages).await?, missing_count);
            result.items.extend(page.items);
            result.is_truncated = page.is_truncated;
            match result.items.last().filter(|_| page.is_truncated) {
                Some(last) => query.start = last.get_successor(),
                None => break,
            }
        }
        Ok(result)
    }
}
