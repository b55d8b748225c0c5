//! Applies commands to a shard's rows.

use std::io;

use groupstore_consensus::{LogTime, Transaction};
use groupstore_types::{BlobId, Chunk, ChunkOwner, ObjectKey};

use crate::keys::{SETTINGS_KEY, encode_blob_key, encode_chunk_key, encode_object_key};
use crate::protocol::{Command, Mutation, Outcome, Rejection};
use crate::requests::{RequestRow, RequestTable};
use crate::rows::{
    BlobExtent, BlobRow, BlobState, Content, ObjectRow, RequestIdentity, ShardSettings,
};

pub struct Applier<'a, 'store> {
    transaction: &'a mut Transaction<'store>,
    time: LogTime,
    requests: RequestTable,
}

impl<'a, 'store> Applier<'a, 'store> {
    pub fn new(transaction: &'a mut Transaction<'store>, time: LogTime) -> io::Result<Self> {
        let settings = transaction.get(SETTINGS_KEY)?.unwrap_or_default();
        let requests = RequestTable::open(transaction, settings, time);
        Ok(Self { transaction, time, requests })
    }

    pub fn apply_command(&mut self, command: Command) -> io::Result<Outcome> {
        match command {
            Command::Mutate { object, request, mutation } => {
                return self.mutate_object(&object, request, mutation);
            }
            Command::AppendChunk { owner, chunk } => return self.append_chunk(owner, &chunk),
            Command::Configure(settings) => {
                if self.transaction.get::<ShardSettings>(SETTINGS_KEY)?.is_none() {
                    self.transaction.put(SETTINGS_KEY.to_vec(), &settings);
                }
            }
            Command::AbortBlob(blob_id) => {
                if let Some(blob) =
                    self.get_blob(blob_id)?.filter(|blob| blob.state != BlobState::Committed)
                {
                    self.remove_blob(blob_id, blob.chunk_count);
                }
            }
        }
        Ok(Ok(()))
    }

    fn mutate_object(
        &mut self,
        object: &ObjectKey,
        request: RequestIdentity,
        mutation: Mutation,
    ) -> io::Result<Outcome> {
        let row_key = encode_object_key(object);
        let current: Option<ObjectRow> = self.transaction.get(&row_key)?;
        if let Some(outcome) = self.find_original_outcome(current.as_ref(), request)? {
            return Ok(outcome);
        }
        match mutation {
            Mutation::Put(value) => {
                if let Content::Blobs(extents) = &value.content
                    && !self.commit_blobs(extents)?
                {
                    // Not recorded, so that the request can be retried with new bytes.
                    return Ok(Err(Rejection::BlobClosed));
                }
                let row =
                    ObjectRow { modified_unix_ms: self.time.unix_time_ms, value: *value, request };
                self.transaction.put(row_key, &row);
            }
            Mutation::Delete => {
                self.transaction.delete(row_key);
                self.requests.record_outcome(self.transaction, request, Ok(()));
            }
        }
        if let Some(replaced) = current {
            self.retire_row(replaced);
        }
        Ok(Ok(()))
    }

    fn find_original_outcome(
        &self,
        current: Option<&ObjectRow>,
        request: RequestIdentity,
    ) -> io::Result<Option<Outcome>> {
        let original = match current.filter(|row| row.request.id == request.id) {
            Some(row) => Some(RequestRow { fingerprint: row.request.fingerprint, outcome: Ok(()) }),
            None => self.requests.find_request(self.transaction, request.id)?,
        };
        Ok(original.map(|RequestRow { fingerprint, outcome }| {
            if fingerprint == request.fingerprint {
                outcome
            } else {
                Err(Rejection::RequestIdReused)
            }
        }))
    }

    /// Releases what an overwritten or deleted row referenced, and keeps its request's outcome.
    fn retire_row(&mut self, row: ObjectRow) {
        self.requests.record_outcome(self.transaction, row.request, Ok(()));
        if let Content::Blobs(extents) = row.value.content {
            extents
                .iter()
                .for_each(|extent| self.remove_blob(extent.blob_id, extent.chunk_count()));
        }
    }

    fn get_blob(&self, blob_id: BlobId) -> io::Result<Option<BlobRow>> {
        self.transaction.get(&encode_blob_key(blob_id))
    }

    fn append_chunk(&mut self, owner: ChunkOwner, chunk: &Chunk) -> io::Result<Outcome> {
        let ChunkOwner { object, blob_id, chunk_index } = owner;
        let blob = self.get_blob(blob_id)?;
        let chunk_count = blob.as_ref().map_or(0, |blob| blob.chunk_count);
        if chunk_index < chunk_count {
            return Ok(Ok(()));
        }
        if chunk_index > chunk_count || blob.is_some_and(|blob| blob.state == BlobState::Committed)
        {
            return Ok(Err(Rejection::BlobClosed));
        }
        let state = BlobState::Open { updated_elapsed_ms: self.time.elapsed_ms };
        self.transaction.put(
            encode_blob_key(blob_id),
            &BlobRow { object, chunk_count: chunk_count + 1, state },
        );
        self.transaction.put(encode_chunk_key(blob_id, chunk_index), chunk);
        Ok(Ok(()))
    }

    /// Commits all of `extents` if each is open and complete, and otherwise changes nothing.
    fn commit_blobs(&mut self, extents: &[BlobExtent]) -> io::Result<bool> {
        let mut blobs = Vec::new();
        for extent in extents {
            match self.get_blob(extent.blob_id)? {
                Some(blob)
                    if blob.state != BlobState::Committed
                        && blob.chunk_count == extent.chunk_count() =>
                {
                    blobs.push(blob)
                }
                _ => return Ok(false),
            }
        }
        for (extent, blob) in extents.iter().zip(blobs) {
            self.transaction.put(
                encode_blob_key(extent.blob_id),
                &BlobRow { state: BlobState::Committed, ..blob },
            );
        }
        Ok(true)
    }

    fn remove_blob(&mut self, blob_id: BlobId, chunk_count: u32) {
        self.transaction.delete(encode_blob_key(blob_id));
        (0..chunk_count).for_each(|chunk_index| {
            self.transaction.delete(encode_chunk_key(blob_id, chunk_index))
        });
    }
}
