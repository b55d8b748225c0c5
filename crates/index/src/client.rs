//! Routes index operations to their shards.

use groupstore_consensus::protocol::Operation;
use groupstore_consensus::{ExecuteError, RaftGroupClient};
use groupstore_types::{ObjectKey, ShardId};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::get_raft_group_id;
use crate::listing::{Listable, compute_shard_page_size, merge_pages};
use crate::protocol::{
    Command, ListItem, ListPage, ListQuery, MergedListing, Outcome, Query, Rejection,
};
use crate::queries::GetObject;
use crate::rows::ObjectRow;

/// All reads are linearizable.
#[derive(Clone)]
pub struct IndexClient {
    groups: RaftGroupClient,
    shard_count: u16,
}

impl IndexClient {
    pub fn new(groups: RaftGroupClient, shard_count: u16) -> Self {
        Self { groups, shard_count }
    }

    pub fn groups(&self) -> &RaftGroupClient {
        &self.groups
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
        let command = self.prepare_command(shard_id, command, deadline).await?;
        self.groups
            .execute(get_raft_group_id(shard_id), Operation::Command, &command, deadline)
            .await
    }

    /// `R` is the response type that `query` documents.
    pub async fn run_query<R: DeserializeOwned>(
        &self,
        shard_id: ShardId,
        query: &Query,
        deadline: Instant,
    ) -> Result<R, ExecuteError> {
        self.groups.execute(get_raft_group_id(shard_id), Operation::Query, query, deadline).await
    }

    /// Does not distinguish a deleted bucket from an absent key.
    pub async fn get_object(
        &self,
        object: &ObjectKey,
        deadline: Instant,
    ) -> Result<Option<ObjectRow>, ExecuteError> {
        Ok(self.query(self.find_shard(object), GetObject(object.clone()), deadline).await?.ok())
    }

    /// Lists objects, versions or uploads across all shards, and fails if any of them does not
    /// answer. All items of one key are from one snapshot of its shard.
    pub async fn list_items<T: Listable>(
        &self,
        mut query: ListQuery,
        deadline: Instant,
    ) -> Result<Result<ListPage<T>, Rejection>, ExecuteError> {
        let mut result = ListPage { items: Vec::new(), is_truncated: false };
        let first_start = query.start.clone();
        let group_ids: Vec<_> = self.list_shards().map(get_raft_group_id).collect();
        let mut min_shard_page_size = 0;
        loop {
            let missing_count = (query.max_items.checked_sub(result.items.len()))
                .expect("merge_pages returns at most missing_count items");
            let max_items = compute_shard_page_size(missing_count, self.shard_count.into());
            let max_items = missing_count.min(max_items.max(min_shard_page_size));
            let shard_query = T::create_query(ListQuery { max_items, ..query.clone() });
            let listing = MergedListing { shard_query, max_items: missing_count };
            let pages: Vec<Result<_, Rejection>> =
                self.groups.query_groups(&group_ids, &listing, deadline).await?;
            let page = match pages.into_iter().collect() {
                Ok(pages) => merge_pages(pages, missing_count),
                Err(rejection) => return Ok(Err(rejection)),
            };
            result.items.extend(page.items);
            result.is_truncated = page.is_truncated && query.max_items > 0;
            if !page.is_truncated || result.items.len() == query.max_items {
                return Ok(Ok(result));
            }
            // A common prefix may appear in every shard, and one key may fill a shard's page, so
            // small pages can make slow progress. A page of `missing_count` items ends the loop.
            min_shard_page_size = max_items.max(result.items.len()) * 4;
            remove_last_key(&mut result.items);
            query.start =
                result.items.last().map_or_else(|| first_start.clone(), ListItem::get_successor);
        }
    }
}

/// The last key may have more items. The next round reads another snapshot, so it repeats the key.
fn remove_last_key<T>(items: &mut Vec<ListItem<T>>) {
    if let Some(ListItem { name, .. }) = items.pop_if(|item| item.summary.is_some()) {
        while items.pop_if(|item| item.name == name).is_some() {}
    }
}
