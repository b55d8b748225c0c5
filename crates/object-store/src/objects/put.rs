//! The PUT pipeline: receive a chunk, sync its fragments, then commit it to the index.
//!
//! Invariant: a location is proposed only after its bytes are synced, and the object row only
//! after the body has ended without an error.

use std::pin::pin;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use groupstore_index::IndexClient;
use groupstore_index::protocol::Command;
use groupstore_index::rows::{BlobExtent, Content};
use groupstore_runtime::{observe_stage, warn_rate_limited};
use groupstore_types::{BlobId, Chunk, ChunkOwner, ObjectKey, ShardId};
use tokio::time::Instant;

use super::admission::InFlightPut;
use super::hashing::Md5Stream;
use super::receive::ChunkReader;
use super::{ObjectStore, ReadBody, get_deadline};
use crate::GatewayError;

/// Enough to hide the two syncs of each chunk behind the hashing of the others.
const MAX_IN_FLIGHT_CHUNK_COUNT: usize = 8;

/// A body whose bytes are synced, ready to be referenced by a command to its object's shard.
#[non_exhaustive]
pub struct StoredBody {
    pub content: Content,
    pub md5: [u8; 16],
    /// The deadline of the command that references `content`.
    pub deadline: Instant,
    /// Must live until that command has returned.
    pub guard: BodyGuard,
}

pub struct BodyGuard {
    _in_flight: Option<InFlightPut>,
    _open_blob: Option<OpenBlob>,
}

impl ObjectStore {
    /// Admits, receives, hashes and syncs a body. The content is `Empty`, `Inline`, or `Blobs` with
    /// one open blob. `body` must fail unless it yields exactly `size` bytes.
    pub async fn store_body<E: From<GatewayError>>(
        &self,
        object: &ObjectKey,
        size: u64,
        body: &mut impl ReadBody<Error = E>,
    ) -> Result<StoredBody, E> {
        let shard_id = self.index.find_shard(object);
        let mut reader = ChunkReader::new(body, size, self, shard_id);
        reader.check_admission()?;
        let blob_id = BlobId(self.environment.generate_bytes());
        if size > self.chunk_length.into() {
            let extent = BlobExtent { blob_id, size, chunk_length: self.chunk_length };
            return Box::pin(self.store_blob(object, extent, reader)).await;
        }

        let (data, deadline) = reader.read_chunk().await?;
        let mut in_flight = self.admission.track_put(shard_id);
        let digest = self.md5_batcher.submit_body(data.clone());
        let content = if data.is_empty() {
            Content::Empty
        } else {
            let owner = ChunkOwner { object: object.clone(), blob_id, chunk_index: 0 };
            Content::Inline { blob_id, chunk: self.write_chunk(&owner, data, deadline).await? }
        };
        in_flight.record_append();
        let guard = BodyGuard { _in_flight: Some(in_flight), _open_blob: None };
        Ok(StoredBody { content, md5: digest.wait_for_digest().await, deadline, guard })
    }

    /// Hashes, stores and indexes chunks while later ones are received.
    async fn store_blob<E: From<GatewayError>>(
        &self,
        object: &ObjectKey,
        extent: BlobExtent,
        mut reader: ChunkReader<'_, impl ReadBody<Error = E>>,
    ) -> Result<StoredBody, E> {
        let (blob_id, shard_id) = (extent.blob_id, self.index.find_shard(object));
        let open_blob = OpenBlob { index: self.index.clone(), shard_id, blob_id };
        let md5 = Md5Stream::new();
        let mut deadline = get_deadline();
        let mut stores = FuturesUnordered::new();
        for chunk_index in 0..extent.chunk_count() {
            let mut receive = pin!(reader.read_chunk());
            let data;
            (data, deadline) = loop {
                tokio::select! {
                    biased;
                    Some(result) = stores.next() => result?,
                    result = &mut receive, if stores.len() < MAX_IN_FLIGHT_CHUNK_COUNT => break result?,
                }
            };
            let hash = md5.submit_chunk(data.clone(), &self.environment);
            let owner = ChunkOwner { object: object.clone(), blob_id, chunk_index };
            stores.push(async move {
                let chunk = self.write_chunk(&owner, data, deadline).await?;
                self.commit_command(shard_id, &Command::AppendChunk { owner, chunk }, deadline)
                    .await?;
                hash.await;
                Ok::<_, GatewayError>(())
            });
        }
        while stores.try_next().await?.is_some() {}
        let guard = BodyGuard { _in_flight: None, _open_blob: Some(open_blob) };
        let content = Content::Blobs(vec![extent]);
        let md5 = md5.submit_chunk(Bytes::new(), &self.environment).await;
        Ok(StoredBody { content, md5, deadline, guard })
    }

    async fn write_chunk(
        &self,
        owner: &ChunkOwner,
        data: Bytes,
        deadline: Instant,
    ) -> Result<Chunk, GatewayError> {
        let start = Instant::now();
        let result = self.blobs.write_chunk(owner, data.into(), deadline).await;
        observe_stage!("gateway_append", start);
        Ok(result?)
    }
}

/// Aborts a blob when its PUT ends in any way, cancellation included. The abort changes nothing
/// if the blob was committed; a PUT that was a duplicate leaves it open.
struct OpenBlob {
    index: IndexClient,
    shard_id: ShardId,
    blob_id: BlobId,
}

impl Drop for OpenBlob {
    fn drop(&mut self) {
        let (index, shard_id, command) =
            (self.index.clone(), self.shard_id, Command::AbortBlob(self.blob_id));
        tokio::spawn(async move {
            if let Err(error) = index.run_command(shard_id, &command, get_deadline()).await {
                warn_rate_limited!(%error, "cannot abort an upload");
            }
        });
    }
}
