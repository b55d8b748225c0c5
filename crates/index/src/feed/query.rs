//! Reads feeds from a snapshot of one shard.

use std::io;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use groupstore_types::{BucketId, codec};
use serde::{Deserialize, Serialize};

use super::{
    BucketFeed, CHECKPOINT_PREFIX, Checkpoint, ConsumerId, ConsumerProgress, DeadLetter,
    DeadLetterQueue, ErasedEntries, FeedPage, FeedState, FindDeadLetters, FindErasedEntries,
    FoundDeadLetters, GetDeadLetter, GetErasedKey, GetKeyRecord, HasLosses, KeyRecord,
    ListDeadLetters, STATE_PREFIX, SavedConsumer, Sequence, encode_checkpoint_key,
    encode_entry_successor, encode_state_key,
};
use crate::protocol;
use crate::queries::ShardQuery;

const MAX_ENTRIES_PER_PAGE: usize = 1024;

/// The feeds that are recording, or still have entries.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListFeeds;

/// The progress of every consumer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListProgress;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReadFeed {
    pub bucket_id: BucketId,
    /// The entries after this sequence are read. `None` means the head.
    pub position: Option<Sequence>,
    pub max_entry_count: usize,
}

/// A consumer's position and checkpoint, or `None` if the shard does not have the consumer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GetCheckpoint {
    pub bucket_id: BucketId,
    pub consumer_id: ConsumerId,
}

macro_rules! define_queries {
    ($($name:ident -> $response:ty),+) => {
        #[derive(Debug, Clone, Serialize, Deserialize)]
        pub enum Query {
            $($name($name)),+
        }

        $(impl ShardQuery for $name {
            type Response = $response;

            fn into_query(self) -> protocol::Query {
                protocol::Query::Feed(Query::$name(self))
            }
        })+
    };
}

define_queries! {
    ListFeeds -> Vec<BucketFeed>,
    ListProgress -> Vec<ConsumerProgress>,
    ReadFeed -> FeedPage,
    GetCheckpoint -> Option<SavedConsumer>,
    ListDeadLetters -> Vec<DeadLetter>,
    FindDeadLetters -> Option<FoundDeadLetters>,
    FindErasedEntries -> ErasedEntries,
    GetDeadLetter -> Option<DeadLetter>,
    GetKeyRecord -> KeyRecord,
    GetErasedKey -> Option<u64>,
    HasLosses -> bool
}

pub fn run_query(reader: &Reader, query: Query) -> io::Result<Vec<u8>> {
    Ok(match query {
        Query::ListFeeds(_) => codec::encode(&list_feeds(reader)?),
        Query::ListProgress(_) => codec::encode(&list_progress(reader)?),
        Query::ReadFeed(query) => codec::encode(&read_feed(reader, query)?),
        Query::GetCheckpoint(GetCheckpoint { bucket_id, consumer_id }) => {
            let cursors = get_state(reader, bucket_id)?.cursors;
            let cursor = cursors.iter().find(|cursor| cursor.consumer_id == consumer_id);
            let checkpoint: Checkpoint =
                reader.get(&encode_checkpoint_key(bucket_id, consumer_id))?.unwrap_or_default();
            let dead_letter_count = DeadLetterQueue { bucket_id, consumer_id }.get_count(reader)?;
            let position = cursor.map(|cursor| cursor.position);
            codec::encode(&position.map(|position| SavedConsumer {
                position,
                checkpoint,
                dead_letter_count,
            }))
        }
        Query::ListDeadLetters(query) => codec::encode(&query.run(reader)?),
        Query::FindErasedEntries(query) => codec::encode(&query.run(reader)?),
        Query::GetDeadLetter(query) => codec::encode(&query.run(reader)?),
        Query::GetErasedKey(query) => codec::encode(&query.run(reader)?),
        Query::HasLosses(query) => codec::encode(&query.run(reader)?),
        Query::GetKeyRecord(query) => {
            let revision = get_state(reader, query.0.bucket_id)?.revision;
            codec::encode(&query.run(reader, revision)?)
        }
        Query::FindDeadLetters(query) => {
            let DeadLetterQueue { bucket_id, consumer_id } = query.queue;
            let checkpoint: Checkpoint =
                reader.get(&encode_checkpoint_key(bucket_id, consumer_id))?.unwrap_or_default();
            let is_owner = checkpoint.token == query.expected_token;
            codec::encode(&is_owner.then(|| query.run(reader)).transpose()?)
        }
    })
}

fn get_state(reader: &Reader, bucket_id: BucketId) -> io::Result<FeedState> {
    Ok(reader.get(&encode_state_key(bucket_id))?.unwrap_or_default())
}

fn list_feeds(reader: &Reader) -> io::Result<Vec<BucketFeed>> {
    let mut feeds = Vec::new();
    reader.scan(STATE_PREFIX, CHECKPOINT_PREFIX, &mut |key, value| {
        let state: FeedState = codec::decode(value)?;
        if state.is_recording() || state.trimmed_through < state.head {
            let id_bytes = key[STATE_PREFIX.len()..].try_into().map_err(io::Error::other)?;
            feeds.push(BucketFeed { bucket_id: BucketId(u32::from_be_bytes(id_bytes)), state });
        }
        Ok(ScanStep::Next)
    })?;
    Ok(feeds)
}

fn list_progress(reader: &Reader) -> io::Result<Vec<ConsumerProgress>> {
    let mut progress = Vec::new();
    for BucketFeed { bucket_id, state } in list_feeds(reader)? {
        for cursor in state.cursors {
            let checkpoint: Option<Checkpoint> =
                reader.get(&encode_checkpoint_key(bucket_id, cursor.consumer_id))?;
            let query = ReadFeed { bucket_id, position: Some(cursor.position), max_entry_count: 1 };
            let page = read_feed(reader, query)?;
            let queue = DeadLetterQueue { bucket_id, consumer_id: cursor.consumer_id };
            let dead_letter_count = queue.get_count(reader)?;
            let first_letters = ListDeadLetters::new(queue, usize::from(dead_letter_count > 0));
            progress.push(ConsumerProgress {
                consumer_id: cursor.consumer_id,
                report: checkpoint.map(|checkpoint| checkpoint.report),
                oldest_unread_unix_ms: page.entries.first().map(|entry| entry.unix_time_ms),
                has_gap: page.has_gap,
                dead_letter_count,
                first_dead_letter: first_letters.run(reader)?.pop(),
            });
        }
    }
    Ok(progress)
}

fn read_feed(reader: &Reader, query: ReadFeed) -> io::Result<FeedPage> {
    let ReadFeed { bucket_id, position, max_entry_count } = query;
    let state = get_state(reader, bucket_id)?;
    let position = position.unwrap_or(state.head);
    // A position beyond the head was read before the index was restored from a backup.
    let has_gap = !state.is_recording() || !(state.complete_after..=state.head).contains(&position);
    let start_position = position.clamp(state.complete_after, state.head);
    let mut page = FeedPage {
        revision: state.revision,
        has_gap,
        start_position,
        entries: Vec::new(),
        next_position: start_position,
        has_more: false,
    };
    let start = encode_entry_successor(bucket_id, page.next_position);
    let end = encode_entry_successor(bucket_id, state.head);
    let mut is_full = max_entry_count == 0;
    if page.next_position < state.head && !is_full {
        reader.scan(&start, &end, &mut |_, value| {
            page.entries.push(codec::decode(value)?);
            is_full = page.entries.len() == max_entry_count.min(MAX_ENTRIES_PER_PAGE);
            Ok(if is_full { ScanStep::Stop } else { ScanStep::Next })
        })?;
    }
    // No entry has the sequence of a head that `InstallConsumers` has raised.
    page.next_position = match is_full {
        true => page.entries.last().map_or(page.next_position, |entry| entry.sequence),
        false => page.next_position.max(state.head),
    };
    page.has_more = page.next_position < state.head;
    Ok(page)
}
