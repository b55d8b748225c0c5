//! Encrypts new chunks, and stored chunks that have no seal or an old key.

use groupstore_storage::Priority;
use groupstore_types::{Chunk, ChunkOwner, CustomerKey, ObjectKey, Payload};
use tokio::time::Instant;

use crate::cipher::{KeyInputs, seal_bytes};
use crate::read::ChunkRead;
use crate::write::StoredBytes;
use crate::{BlobClient, BlobError};

/// An encrypted copy of a chunk, for [`BlobClient::write_sealed_chunk`].
pub struct SealedChunk(pub(crate) StoredBytes);

impl SealedChunk {
    /// Keeps `guard`, such as a memory reservation, until no send queue references these bytes.
    pub fn attach_guard(&mut self, guard: impl Send + 'static) {
        self.0.bytes.attach_guard(guard);
    }
}

impl BlobClient {
    /// Returns once [`Self::seal_chunk`] would not wait for the shard of `object`.
    pub async fn wait_for_write_key(
        &self,
        object: &ObjectKey,
        deadline: Instant,
    ) -> Result<(), BlobError> {
        self.get_key_source()?.get_write_key(object, deadline).await.map(drop)
    }

    /// Encrypts the nonempty `data` with the current data key. Waits only for the first chunk that
    /// this process seals with that key in the owner's shard.
    pub async fn seal_chunk(
        &self,
        owner: &ChunkOwner,
        data: &Payload,
        customer_key: Option<&CustomerKey>,
        deadline: Instant,
    ) -> Result<SealedChunk, BlobError> {
        let data_key = &self.get_key_source()?.get_write_key(&owner.object, deadline).await?;
        let chunk_length = data.len() as u32;
        let inputs = KeyInputs { data_key, customer_key, owner, chunk_length };
        let (seal, bytes) = seal_bytes(self.client.environment(), inputs, data);
        Ok(SealedChunk(StoredBytes { bytes, chunk_length, seal: Some(seal) }))
    }

    /// Writes the chunk again, sealed with the current data key. It must have no customer key.
    /// The caller commits the result to the index.
    pub async fn reseal_chunk(
        &self,
        owner: &ChunkOwner,
        chunk: &Chunk,
        deadline: Instant,
    ) -> Result<Chunk, BlobError> {
        let priority = Priority::Background;
        let read = ChunkRead { client: self, owner, chunk, priority, deadline };
        let plaintext = match &chunk.seal {
            Some(seal) if seal.has_customer_key => return Err(BlobError::WrongCustomerKey),
            Some(seal) => read.read_sealed(seal, 0..chunk.length as usize, None).await?.into(),
            None => {
                // A seal would make wrong bytes look verified.
                let decoded = read.start_fetch().decode_chunk(None).await?;
                decoded.is_verified.then_some(decoded.data).ok_or(BlobError::NotVerifiable)?
            }
        };
        let sealed = self.seal_chunk(owner, &plaintext, None, deadline).await?;
        drop(plaintext);
        Ok(self.store_bytes(owner, sealed.0, priority, &[], deadline).await?.chunk)
    }
}
