//! Follows a bucket's changes with a cursor that the reader holds.
//!
//! A lease in each shard keeps the feed recording. A cursor that is older than the lease's retention
//! gets a gap.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use base64_simd::URL_SAFE_NO_PAD;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream, SelectAll};
use groupstore_consensus::ExecuteError;
use groupstore_index::IndexClient;
use groupstore_index::feed::{Action, EntryContent, FeedPage, ReadFeed, Sequence};
use groupstore_types::{BucketId, ShardId, codec};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::Event;
use crate::consumer::{retry_index_call, run_action};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_ENTRIES_PER_READ: usize = 256;
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

/// Bounds the watchers that S3 clients start in this process, each of which polls every shard.
/// Closing it ends them.
pub static LISTENER_SLOTS: Semaphore = Semaphore::const_new(32);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchCursor {
    bucket_id: BucketId,
    /// Indexed by shard ID.
    positions: Vec<Sequence>,
}

impl WatchCursor {
    pub fn belongs_to(&self, index: &IndexClient, bucket_id: BucketId) -> bool {
        self.bucket_id == bucket_id && self.positions.len() == index.list_shards().count()
    }
}

impl fmt::Display for WatchCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The letter keeps the text from starting with `-`, which a command line reads as an option.
        write!(formatter, "c{}", URL_SAFE_NO_PAD.encode_to_string(codec::encode(self)))
    }
}

impl FromStr for WatchCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes =
            text.strip_prefix('c').and_then(|text| URL_SAFE_NO_PAD.decode_to_vec(text).ok());
        let cursor = bytes.and_then(|bytes| codec::decode(&bytes).ok());
        cursor.ok_or("expected the cursor of a line that `groupstore admin watch` printed")
    }
}

pub enum WatchItem {
    Event(Event),
    /// Changes in this shard may have been missed.
    Gap(ShardId),
    /// An erasure removed unread changes of the erased keys from this shard.
    Erasure(ShardId),
}

/// An item, with the position of its shard after it.
struct Step {
    shard_id: ShardId,
    position: Sequence,
    /// `None` for an entry that only another reader needs.
    item: Option<WatchItem>,
}

/// An unavailable shard delays only its own events.
pub struct Watcher {
    cursor: WatchCursor,
    steps: SelectAll<BoxStream<'static, Step>>,
}

impl Watcher {
    /// Without `cursor`, starts with the changes that follow the call. `cursor` must belong to the
    /// bucket. The bucket's changes are recorded until `retention` after the watcher is dropped.
    pub async fn start(
        index: &IndexClient,
        bucket_id: BucketId,
        cursor: Option<WatchCursor>,
        retention: Duration,
        deadline: Instant,
    ) -> Result<Self, ExecuteError> {
        let readers = try_join_all(index.list_shards().map(|shard_id| {
            let position = cursor.as_ref().map(|cursor| cursor.positions[usize::from(shard_id.0)]);
            let index = index.clone();
            let renewed_at = Instant::now();
            let mut reader = ShardReader {
                index,
                shard_id,
                bucket_id,
                position,
                retention,
                renewed_at,
                is_at_head: false,
            };
            async move {
                reader.renew_lease(deadline).await?;
                if position.is_none() {
                    reader.position = Some(reader.read_page(deadline).await?.next_position);
                }
                Ok::<_, ExecuteError>(reader)
            }
        }))
        .await?;
        let positions = readers.iter().filter_map(|reader| reader.position).collect();
        let streams = readers.into_iter().map(|reader| {
            let pages = stream::unfold(reader, |mut reader| async {
                Some((stream::iter(reader.read_steps().await), reader))
            });
            pages.flatten().boxed()
        });
        Ok(Self { cursor: WatchCursor { bucket_id, positions }, steps: streams.collect() })
    }

    /// Follows everything that [`Self::read_item`] has returned.
    pub fn cursor(&self) -> &WatchCursor {
        &self.cursor
    }

    /// Cancellation loses nothing.
    pub async fn read_item(&mut self) -> WatchItem {
        loop {
            let step = self.steps.next().await.expect("a shard's stream never ends");
            self.cursor.positions[usize::from(step.shard_id.0)] = step.position;
            if let Some(item) = step.item {
                return item;
            }
        }
    }
}

struct ShardReader {
    index: IndexClient,
    shard_id: ShardId,
    bucket_id: BucketId,
    position: Option<Sequence>,
    retention: Duration,
    renewed_at: Instant,
    is_at_head: bool,
}

impl ShardReader {
    async fn renew_lease(&self, deadline: Instant) -> Result<(), ExecuteError> {
        let action = Action::RenewWatch { retention_ms: self.retention.as_millis() as u64 };
        run_action(&self.index, self.shard_id, self.bucket_id, action, deadline).await.map(drop)
    }

    async fn read_page(&self, deadline: Instant) -> Result<FeedPage, ExecuteError> {
        let Self { bucket_id, position, .. } = *self;
        let query = ReadFeed { bucket_id, position, max_entry_count: MAX_ENTRIES_PER_READ };
        self.index.query(self.shard_id, query, deadline).await
    }

    async fn read_steps(&mut self) -> Vec<Step> {
        if self.is_at_head {
            sleep(POLL_INTERVAL).await;
        }
        if self.renewed_at.elapsed() >= MAX_RENEWAL_INTERVAL.min(self.retention / 4) {
            self.renewed_at = Instant::now();
            retry_index_call(|deadline| self.renew_lease(deadline)).await;
        }
        let page = retry_index_call(|deadline| self.read_page(deadline)).await;
        self.is_at_head = !page.has_more;
        self.position = Some(page.next_position);
        let shard_id = self.shard_id;
        let gap =
            Step { shard_id, position: page.start_position, item: Some(WatchItem::Gap(shard_id)) };
        let steps = page.entries.into_iter().map(|entry| {
            let position = entry.sequence;
            let item = match entry.content {
                EntryContent::Erased => Some(WatchItem::Erasure(shard_id)),
                _ => Event::from_entry(entry).map(WatchItem::Event),
            };
            Step { shard_id, position, item }
        });
        page.has_gap.then_some(gap).into_iter().chain(steps).collect()
    }
}
