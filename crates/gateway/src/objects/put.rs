//! The PUT pipeline: receive a chunk, sync its fragments, then commit it to the index.
//!
//! Invariant: a location is proposed only after its bytes are synced, and the object row only
//! after the body has ended without an error.

use std::pin::{Pin, pin};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use groupstore_index::IndexClient;
use groupstore_index::protocol::Command;
use groupstore_index::rows::{BlobExtent, Content};
use groupstore_runtime::observe_stage;
use groupstore_types::{BlobId, Chunk, ChunkOwner, ObjectKey, ShardId};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::hashing::{Md5Digest, Md5Stream};
use super::{ObjectStore, start_deadline};
use crate::GatewayError;

const CHUNK_LENGTH: u32 = 4 << 20;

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
    _memory: OwnedSemaphorePermit,
    _open_blob: Option<OpenBlob>,
}

impl ObjectStore {
    /// Admits, receives, hashes and syncs a body. The content is `Empty`, `Inline`, or `Blobs` with
    /// one open blob. `body` must fail unless it yields exactly `size` bytes.
    pub async fn store_body<E: From<GatewayError>>(
        &self,
        object: &ObjectKey,
        size: u64,
        body: impl Stream<Item = Result<Bytes, E>>,
    ) -> Result<StoredBody, E> {
        let buffered_length = size.min(2 * u64::from(CHUNK_LENGTH)) as u32;
        let memory = self
            .body_budget
            .clone()
            .try_acquire_many_owned(buffered_length)
            .map_err(|_| GatewayError::Overloaded)?;
        let mut reader = ChunkReader { body: pin!(body), remainder: Bytes::new() };
        let shard_id = self.index.find_shard(object);
        let blob_id = BlobId(self.environment.generate_bytes());
        let mut owner = ChunkOwner { object: object.clone(), blob_id, chunk_index: 0 };
        let mut open_blob = None;

        let (content, md5, deadline);
        if size <= CHUNK_LENGTH.into() {
            let data = reader.read_chunk(size as usize).await?;
            reader.finish().await?;
            let digest = self.md5_batcher.submit_body(data.clone());
            deadline = start_deadline();
            content = match size {
                0 => Content::Empty,
                _ => Content::Inline {
                    blob_id,
                    chunk: self.write_chunk(&owner, data, deadline).await?,
                },
            };
            md5 = digest.wait_for_digest().await;
        } else {
            open_blob = Some(OpenBlob { index: self.index.clone(), shard_id, blob_id });
            let extent = BlobExtent { blob_id, size, chunk_length: CHUNK_LENGTH };
            md5 = self.write_blob(&mut owner, extent, &mut reader).await?;
            reader.finish().await?;
            deadline = start_deadline();
            content = Content::Blobs(vec![extent]);
        }

        Ok(StoredBody {
            content,
            md5,
            deadline,
            guard: BodyGuard { _memory: memory, _open_blob: open_blob },
        })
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

    /// Stores and indexes each chunk while the next one is received.
    async fn write_blob<E: From<GatewayError>>(
        &self,
        owner: &mut ChunkOwner,
        extent: BlobExtent,
        reader: &mut ChunkReader<'_, impl Stream<Item = Result<Bytes, E>>>,
    ) -> Result<Md5Digest, E> {
        let mut md5 = Md5Stream::new();
        let shard_id = self.index.find_shard(&owner.object);
        let mut unread_size = extent.size;
        let mut data = reader.read_chunk(extent.chunk_length as usize).await?;
        while !data.is_empty() {
            unread_size -= data.len() as u64;
            let hash = md5.submit_chunk(data.clone(), self.environment.clone());
            let store = async {
                let deadline = start_deadline();
                let chunk = self.write_chunk(owner, data, deadline).await?;
                let command = Command::AppendChunk { owner: owner.clone(), chunk };
                Ok(self.commit_command(shard_id, &command, deadline).await?)
            };
            let receive = reader.read_chunk(unread_size.min(extent.chunk_length.into()) as usize);
            (_, data) = futures::future::try_join(store, receive).await?;
            hash.await;
            owner.chunk_index += 1;
        }
        Ok(md5.wait_for_digest().await)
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
            if let Err(error) = index.run_command(shard_id, &command, start_deadline()).await {
                tracing::warn!(%error, "cannot abort an upload");
            }
        });
    }
}

/// Cuts a body into chunks, and hashes it.
struct ChunkReader<'a, S> {
    body: Pin<&'a mut S>,
    remainder: Bytes,
}

impl<E, S: Stream<Item = Result<Bytes, E>>> ChunkReader<'_, S> {
    async fn read_chunk(&mut self, length: usize) -> Result<Bytes, E> {
        let start = Instant::now();
        let mut data = Vec::with_capacity(length);
        while data.len() < length {
            if self.remainder.is_empty() {
                self.remainder = self.body.try_next().await?.expect("a short body fails");
            }
            data.extend_from_slice(
                &self.remainder.split_to(self.remainder.len().min(length - data.len())),
            );
        }
        observe_stage!("gateway_receive", start);
        Ok(data.into())
    }

    /// Reads to the end of the body, where its signature and checksums are verified.
    async fn finish(mut self) -> Result<(), E> {
        while self.body.try_next().await?.is_some() {}
        Ok(())
    }
}
