//! Keeps a shard's list of unreadable chunks current: a chunk leaves it once it is deleted or readable.

use futures::future::try_join_all;
use groupstore_index::maintenance::Query;
use groupstore_runtime::metrics::{IntGauge, get_state_gauge};
use groupstore_types::{Chunk, ChunkOwner, ShardId};
use tokio::time::Instant;

use crate::context::Context;
use crate::error::Result;
use crate::verify::Readability;

const POLLS_PER_PAGE: u32 = 8;

pub struct UnreadableChunks {
    /// The sum over the shards that are assigned to this node.
    gauge: IntGauge,
    count: u64,
    last_checked: Option<ChunkOwner>,
    next_page_at: Instant,
}

impl UnreadableChunks {
    pub fn new() -> Self {
        let gauge = get_state_gauge("unreadable_chunks");
        Self { gauge, count: 0, last_checked: None, next_page_at: Instant::now() }
    }

    pub fn set_count(&mut self, count: u64) {
        self.gauge.add(count as i64 - self.count as i64);
        self.count = count;
    }

    /// Does nothing unless a page is due.
    pub async fn check_next_page(&mut self, context: &Context, shard_id: ShardId) -> Result {
        if self.count == 0 || Instant::now() < self.next_page_at {
            return Ok(());
        }
        let query = Query::ListUnreadable { after: self.last_checked.take() };
        let owners: Vec<ChunkOwner> = context.index.run_query(shard_id, query).await?;
        self.last_checked = owners.last().cloned();
        let chunks: Vec<Option<Chunk>> =
            context.index.run_query(shard_id, Query::FindChunks(owners.clone())).await?;
        let checks = owners.into_iter().zip(chunks).map(|(owner, chunk)| async move {
            let is_resolved = match chunk {
                Some(chunk) => {
                    !context.is_chunk_used(&owner).await?
                        || context.assess_chunk(&owner, &chunk).await? == Readability::Readable
                }
                None => true,
            };
            Result::<_>::Ok(is_resolved.then_some(owner))
        });
        let resolved: Vec<_> = try_join_all(checks).await?.into_iter().flatten().collect();
        if resolved.is_empty() && self.last_checked.is_some() {
            self.next_page_at = Instant::now() + context.options.poll_interval * POLLS_PER_PAGE;
        }
        context.set_unreadable(resolved, false).await
    }
}

impl Drop for UnreadableChunks {
    fn drop(&mut self) {
        self.set_count(0);
    }
}
