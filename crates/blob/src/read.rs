//! Reads a byte range of a chunk, from the fragments that it covers or else from any others.
//!
//! Invariant: the bytes of a sealed chunk are returned only after their segments were authenticated.

use std::ops::Range;

use bytes::Bytes;
use groupstore_runtime::metrics::get_event_counter;
use groupstore_storage::Priority;
use groupstore_types::{Chunk, ChunkOwner, ChunkSeal, CustomerKey, Payload};
use tokio::time::Instant;

use crate::cache::MAX_CACHED_CHUNK_LENGTH;
use crate::cipher::{KeyInputs, find_sealed_range, open_bytes};
use crate::erasure::reconstruct_fragments;
use crate::fetch::{FragmentFetch, Goal};
use crate::{BlobClient, BlobError, PerFragment};

#[derive(Debug, Default, Clone, Copy)]
pub struct ReadOptions<'a> {
    pub customer_key: Option<&'a CustomerKey>,
    /// The MD5 of the whole chunk. It verifies a chunk without a seal, if that has to be decoded.
    pub md5: Option<[u8; 16]>,
}

#[derive(Debug)]
pub struct ChunkData {
    pub bytes: Bytes,
    /// `false` if the chunk has no seal, was decoded from parity, and neither an MD5 nor a spare
    /// fragment was available to confirm the result.
    pub is_verified: bool,
}

pub(crate) struct ChunkRead<'a> {
    pub client: &'a BlobClient,
    pub owner: &'a ChunkOwner,
    pub chunk: &'a Chunk,
    pub priority: Priority,
    pub deadline: Instant,
}

impl BlobClient {
    /// Whether enough disks of `chunk` are in the map and answer. If not, it may have been moved.
    pub fn has_enough_readable_disks(&self, chunk: &Chunk) -> bool {
        let topology = self.topology.load();
        let now = Instant::now();
        let disks =
            chunk.locations.iter().filter_map(|location| topology.find_disk(location.disk_id));
        disks.filter(|disk| disk.accepts_reads(now)).count() >= chunk.layout.data_count.into()
    }

    pub async fn read_chunk(
        &self,
        owner: &ChunkOwner,
        chunk: &Chunk,
        range: Range<usize>,
        options: ReadOptions<'_>,
        deadline: Instant,
    ) -> Result<ChunkData, BlobError> {
        assert!(range.end <= chunk.length as usize, "range={range:?} exceeds {chunk:?}");
        if chunk.seal.is_some_and(|seal| seal.has_customer_key) != options.customer_key.is_some() {
            return Err(BlobError::WrongCustomerKey);
        }
        let is_cacheable = range.len() == chunk.length as usize
            && range.len() <= MAX_CACHED_CHUNK_LENGTH
            && options.customer_key.is_none();
        let cache = self.cache.as_ref().filter(|_| is_cacheable);
        let known_bytes = range.is_empty().then(Bytes::new);
        if let Some(bytes) = known_bytes.or_else(|| cache?.find_chunk(owner)) {
            return Ok(ChunkData { bytes, is_verified: true });
        }
        let priority = Priority::Foreground;
        let read = ChunkRead { client: self, owner, chunk, priority, deadline };
        let data = match &chunk.seal {
            Some(seal) => {
                let bytes = read.read_sealed(seal, range, options.customer_key).await?;
                ChunkData { bytes, is_verified: true }
            }
            None => Box::pin(read.read_unsealed(range, options.md5)).await?,
        };
        if let Some(cache) = cache.filter(|_| data.is_verified) {
            cache.record_read(owner, &data.bytes);
        }
        Ok(data)
    }
}

impl<'a> ChunkRead<'a> {
    pub fn start_fetch(&self) -> FragmentFetch<'a> {
        FragmentFetch::new(self.client, self.owner, self.chunk, self.priority, self.deadline)
    }

    pub async fn read_sealed(
        &self,
        seal: &ChunkSeal,
        range: Range<usize>,
        customer_key: Option<&CustomerKey>,
    ) -> Result<Bytes, BlobError> {
        let Self { owner, chunk, deadline, .. } = *self;
        let keys = self.client.get_key_source()?;
        let data_key = &keys.find_key(&owner.object, seal.key_id, deadline).await?;
        let inputs = KeyInputs { data_key, customer_key, owner, chunk_length: chunk.length };
        let sealed_range = find_sealed_range(&range, chunk.length);
        let sealed = self.fetch_sealed_range(sealed_range.clone()).await?;
        if let Some(bytes) = open_bytes(inputs, seal, &sealed, range.clone()) {
            return Ok(bytes);
        }
        // A disk, the network or a parity fragment was wrong. Verified fragments show which.
        get_event_counter("chunk_authentication_failure").inc();
        drop(sealed);
        let decoded = Box::pin(async { self.start_fetch().decode_chunk(None).await }).await?;
        open_bytes(inputs, seal, &decoded.data.slice(sealed_range), range).ok_or(match customer_key
        {
            Some(_) => BlobError::WrongCustomerKey,
            None => BlobError::AuthenticationFailed(seal.key_id),
        })
    }

    async fn read_unsealed(
        &self,
        range: Range<usize>,
        md5: Option<[u8; 16]>,
    ) -> Result<ChunkData, BlobError> {
        let mut fetch = self.start_fetch();
        let indexes = self.list_indexes(&range);
        fetch.fetch_fragments(Goal::Indexes(&indexes)).await?;
        if self.chunk.layout.data_count == 1 {
            reconstruct_fragments(&mut fetch.fragments, &indexes, self.chunk.layout);
        }
        if let Some(data) = self.slice_fragments(&fetch.fragments, &range) {
            return Ok(ChunkData { bytes: data.to_bytes(), is_verified: true });
        }
        let decoded = fetch.decode_chunk(md5).await?;
        Ok(ChunkData {
            bytes: decoded.data.slice(range).to_bytes(),
            is_verified: decoded.is_verified,
        })
    }

    /// Returns `range` of the sealed bytes, unverified.
    async fn fetch_sealed_range(&self, range: Range<usize>) -> Result<Payload, BlobError> {
        let fragment_length = self.chunk.get_fragment_length() as usize;
        if range.len() < fragment_length {
            let boundary = range.end.min((range.start + 1).next_multiple_of(fragment_length));
            let parts = Box::pin(async {
                let first = range.start..boundary;
                let second = boundary..range.end;
                tokio::try_join!(biased; self.fetch_columns(first), self.fetch_columns(second))
            });
            return Ok(Payload::from_iter(<[Bytes; 2]>::from(parts.await?)));
        }
        let mut fetch = self.start_fetch().skip_verification(None);
        let indexes = self.list_indexes(&range);
        fetch.fetch_fragments(Goal::Indexes(&indexes)).await?;
        reconstruct_fragments(&mut fetch.fragments, &indexes, self.chunk.layout);
        Ok(self.slice_fragments(&fetch.fragments, &range).expect("the fragments were rebuilt"))
    }

    /// Returns a `range` of the sealed bytes that lies within one fragment. If that one does not
    /// answer, the same columns of other fragments determine it.
    async fn fetch_columns(&self, range: Range<usize>) -> Result<Bytes, BlobError> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let fragment_length = self.chunk.get_fragment_length() as usize;
        let index = range.start / fragment_length;
        let start = range.start % fragment_length;
        let columns = start as u32..(start + range.len()) as u32;
        let mut fetch = self.start_fetch().skip_verification(Some(columns));
        let indexes = [index as u8];
        fetch.fetch_fragments(Goal::Indexes(&indexes)).await?;
        reconstruct_fragments(&mut fetch.fragments, &indexes, self.chunk.layout);
        Ok(fetch.fragments[index].take().expect("the fragment was rebuilt"))
    }

    /// Lists the data fragments that `range` of the stored bytes covers.
    fn list_indexes(&self, range: &Range<usize>) -> PerFragment<u8> {
        let length = self.chunk.get_fragment_length() as usize;
        ((range.start / length) as u8..range.end.div_ceil(length) as u8).collect()
    }

    /// Returns `range` of the stored bytes, if the fragments that it covers are present.
    fn slice_fragments(
        &self,
        fragments: &[Option<Bytes>],
        range: &Range<usize>,
    ) -> Option<Payload> {
        let length = self.chunk.get_fragment_length() as usize;
        let slice_fragment = |index: u8| {
            let bytes = fragments[usize::from(index)].as_ref()?;
            let offset = usize::from(index) * length;
            Some(bytes.slice(range.start.saturating_sub(offset)..length.min(range.end - offset)))
        };
        self.list_indexes(range).into_iter().map(slice_fragment).collect()
    }
}
