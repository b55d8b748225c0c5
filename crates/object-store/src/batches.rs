//! Admits the requests that run many mutations at once.
//!
//! A batch holds many slots and much memory until its slowest mutation ends. So it waits for a
//! failing shard before it takes them, and the shortest batches do not share its pool.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join_all;
use groupstore_index::protocol::Command;
use groupstore_types::ShardId;

use crate::thresholds::{
    BATCH_BYTES_PER_KEY, BATCH_DOCUMENT_COPY_COUNT, CONTINUATION_TIMEOUT, KEYS_PER_SLOT,
};
use crate::transfer::{Reservation, Stage};
use crate::{GatewayError, ObjectStore, RequestContext, RequestSize};

impl ObjectStore {
    /// Admits `key_count` concurrent mutations, which a document of `document_size` bytes names. The
    /// result pays for their memory, and for that of the parsed document and of the response.
    pub async fn admit_batch(
        &self,
        context: &RequestContext,
        key_count: usize,
        document_size: usize,
    ) -> Result<Reservation, GatewayError> {
        let slot = context.admit_work(RequestSize::Keys(key_count), context.get_deadline()).await?;
        context.keep_slot(slot);
        let length = key_count * BATCH_BYTES_PER_KEY + document_size * BATCH_DOCUMENT_COPY_COUNT;
        let deadline = context.get_partial_deadline(CONTINUATION_TIMEOUT);
        let pool = match key_count <= KEYS_PER_SLOT {
            true => &self.memory.documents,
            false => &self.memory.batches,
        };
        Ok(pool.reserve_bytes(length, Stage::Encoding, deadline).await?)
    }

    /// Returns the shards of `keys` whose latest command got no answer.
    pub fn find_failing_shards<'a>(
        &self,
        keys: impl Iterator<Item = &'a str>,
    ) -> BTreeSet<ShardId> {
        if !self.is_shard_failing.iter().any(|is_failing| is_failing.load(Relaxed)) {
            return BTreeSet::new();
        }
        let is_failing = |id: &ShardId| self.is_shard_failing[usize::from(id.0)].load(Relaxed);
        keys.map(|key| self.find_key_shard(key)).filter(is_failing).collect()
    }

    /// Gives up the request's slots, and returns once each shard has committed an empty command.
    pub async fn wait_for_shards(
        &self,
        context: &RequestContext,
        shard_ids: &BTreeSet<ShardId>,
    ) -> Result<(), GatewayError> {
        context.keep_slot(None);
        let command = &Command::Clean { keys: Vec::new(), min_age_ms: 0 };
        let deadline = context.get_deadline();
        let probe_shard = |id: &ShardId| self.commit_command(context, *id, command, deadline);
        try_join_all(shard_ids.iter().map(probe_shard)).await.map(drop)
    }
}
