//! Blobs: bodies whose chunks have rows of their own.
//!
//! Invariant: a blob is closed once, by exactly one of an object, a part and an abort.

use std::io;

use groupstore_types::{BlobId, Chunk, ChunkOwner, ObjectKey, Versioning};

use super::versions::OpenKey;
use super::{Applier, ApplyResult};
use crate::keys::{encode_blob_key, encode_chunk_key};
use crate::protocol::Rejection;
use crate::rows::{
    BlobExtent, BlobRow, BlobState, CleanupKind, CleanupTask, Content, MAX_UNITS_PER_CHUNK,
    ObjectRow,
};

impl Applier<'_, '_> {
    pub(super) fn get_blob(&self, blob_id: BlobId) -> io::Result<Option<BlobRow>> {
        self.transaction.get(&encode_blob_key(blob_id))
    }

    pub(super) fn append_chunk(
        &mut self,
        owner: ChunkOwner,
        chunk: &Chunk,
        unit_count: u32,
    ) -> ApplyResult {
        let ChunkOwner { object, blob_id, chunk_index } = owner;
        let chunk_key = encode_chunk_key(blob_id, chunk_index);
        // A duplicate must not undo a relocation.
        if self.transaction.get::<Chunk>(&chunk_key)?.is_some() {
            return Ok(());
        }
        self.check_new_chunk(chunk)?;
        let end_index = (chunk_index.checked_add(unit_count))
            .filter(|_| (1..=MAX_UNITS_PER_CHUNK).contains(&unit_count))
            .ok_or(Rejection::MalformedContent)?;
        let (chunk_count, appended_count) = match self.get_blob(blob_id)? {
            None => (end_index, unit_count),
            Some(blob) => {
                let BlobState::Open { updated_elapsed_ms, appended_count } = blob.state else {
                    return Err(Rejection::BlobClosed.into());
                };
                self.cancel_task(CleanupKind::OpenBlob, updated_elapsed_ms, blob_id.0);
                (blob.chunk_count.max(end_index), appended_count.saturating_add(unit_count))
            }
        };
        let state = BlobState::Open { updated_elapsed_ms: self.time.elapsed_ms, appended_count };
        self.transaction.put(encode_blob_key(blob_id), &BlobRow { object, chunk_count, state });
        self.transaction.put(chunk_key, chunk);
        self.schedule_task(blob_id.0, &CleanupTask::AbortBlob);
        Ok(())
    }

    fn check_new_chunk(&mut self, chunk: &Chunk) -> ApplyResult {
        if chunk.length == 0 || chunk.layout.data_count == 0 {
            return Err(Rejection::MalformedContent.into());
        }
        self.locations.check_fences(self.transaction, &chunk.locations)
    }

    /// Checks that every byte of `content` can be referenced.
    pub(super) fn check_new_content(&mut self, key: &OpenKey, content: &Content) -> ApplyResult {
        if let Content::Inline { blob_id, chunk } = content {
            // A duplicate that outlived its request's record must not add a second reference.
            if self.get_versioning(key.object)? != Versioning::Unversioned
                && self.is_blob_stored(key, *blob_id)?
            {
                return Err(Rejection::BlobClosed.into());
            }
            return self.check_new_chunk(chunk);
        }
        let Content::Blobs(extents) = content else { return Ok(()) };
        for extent in extents {
            match self.get_blob(extent.blob_id)?.map(|blob| blob.state) {
                Some(BlobState::Open { appended_count, .. })
                    if extent.chunk_length > 0 && appended_count == extent.chunk_count() => {}
                _ => return Err(Rejection::BlobClosed.into()),
            }
        }
        Ok(())
    }

    fn is_blob_stored(&self, key: &OpenKey, blob_id: BlobId) -> io::Result<bool> {
        let content = key.current.as_ref().map(|row| &row.value.content);
        Ok(matches!(content, Some(Content::Inline { blob_id: id, .. }) if *id == blob_id)
            || self.get_blob(blob_id)?.is_some())
    }

    /// Returns whether the blob was open.
    fn close_blob(&mut self, blob_id: BlobId) -> io::Result<bool> {
        let Some(blob) = self.get_blob(blob_id)? else { return Ok(false) };
        let BlobState::Open { updated_elapsed_ms, .. } = blob.state else { return Ok(false) };
        self.cancel_task(CleanupKind::OpenBlob, updated_elapsed_ms, blob_id.0);
        let blob = BlobRow { state: BlobState::Closed, ..blob };
        self.transaction.put(encode_blob_key(blob_id), &blob);
        Ok(true)
    }

    /// Closes the blobs that [`Self::check_new_content`] found open.
    pub(super) fn close_new_blobs(&mut self, extents: &[BlobExtent]) -> io::Result<()> {
        for (index, &BlobExtent { blob_id, .. }) in extents.iter().enumerate() {
            let is_repeated = || extents[..index].iter().any(|extent| extent.blob_id == blob_id);
            let was_open = self.close_blob(blob_id)?;
            assert!(was_open || is_repeated(), "blob_id={blob_id:?} was closed after its check");
        }
        Ok(())
    }

    /// Turns the checked `content` of a part into one closed blob.
    pub(super) fn close_as_blob(
        &mut self,
        object: &ObjectKey,
        content: Content,
    ) -> io::Result<BlobExtent> {
        Ok(match content {
            Content::Empty => BlobExtent::EMPTY,
            Content::Inline { blob_id, chunk } => {
                let object = object.clone();
                let state = match self.is_blob_protected(blob_id)? {
                    true => BlobState::Protected { version_count: 1 },
                    false => BlobState::Closed,
                };
                let blob = BlobRow { object, chunk_count: 1, state };
                self.transaction.put(encode_blob_key(blob_id), &blob);
                self.transaction.put(encode_chunk_key(blob_id, 0), &chunk);
                BlobExtent { blob_id, size: chunk.length.into(), chunk_length: chunk.length }
            }
            Content::Blobs(extents) => {
                let extent = extents.first().copied();
                self.close_new_blobs(extent.as_slice())?;
                extent.unwrap_or(BlobExtent::EMPTY)
            }
        })
    }

    pub(super) fn abort_blob(&mut self, blob_id: BlobId) -> io::Result<()> {
        if self.close_blob(blob_id)? {
            self.schedule_task(blob_id.0, &CleanupTask::RemoveBlobs(vec![blob_id]));
        }
        Ok(())
    }

    pub(super) fn discard_blob(&mut self, blob_id: BlobId) -> io::Result<()> {
        if self.close_blob(blob_id)? {
            self.schedule_task(blob_id.0, &CleanupTask::RemoveDiscardedBlob);
        }
        Ok(())
    }

    /// Gives an inline chunk rows of its own, where its owner alone finds it. Returns whether
    /// `content` changed. The caller must replace the row that held the chunk.
    pub(super) fn move_inline_chunk(
        &mut self,
        object: &ObjectKey,
        content: &mut Content,
    ) -> io::Result<bool> {
        let is_inline = matches!(content, Content::Inline { .. });
        if is_inline {
            *content = Content::Blobs(vec![self.close_as_blob(object, std::mem::take(content))?]);
        }
        Ok(is_inline)
    }

    /// Moves the current version's inline chunk if its blob is `blob_id` and it is longer than
    /// `fixed_length`. Changes nothing that a client or the change feed can see.
    pub(super) fn move_current_chunk(
        &mut self,
        object: &ObjectKey,
        blob_id: BlobId,
        fixed_length: u32,
    ) -> io::Result<()> {
        let mut key = self.open_key(object)?;
        if let Some(mut row) = key.current.clone()
            && let Content::Inline { blob_id: current_id, chunk } = &row.value.content
            && *current_id == blob_id
            && chunk.length > fixed_length
        {
            self.move_inline_chunk(object, &mut row.value.content)?;
            self.update_version(&mut key, row);
        }
        Ok(())
    }

    pub(super) fn protect_chunk(&mut self, object: &ObjectKey, blob_id: BlobId) -> ApplyResult {
        // Only its object's ETag verifies a chunk without a seal, so that stays in the same row.
        if let Some(row) = self.open_key(object)?.current
            && let Content::Inline { blob_id: current_id, chunk } = row.value.content
            && current_id == blob_id
            && chunk.seal.is_none()
        {
            let state = BlobState::Protected { version_count: 1 };
            let blob = BlobRow { object: object.clone(), chunk_count: 1, state };
            self.transaction.put(encode_blob_key(blob_id), &blob);
            return Ok(());
        }
        self.move_current_chunk(object, blob_id, 0)?;
        let blob = self.get_blob(blob_id)?.ok_or(Rejection::NoSuchVersion)?;
        let version_count = match blob.state {
            BlobState::Closed => 1,
            BlobState::Shared { version_count } => version_count,
            BlobState::Protected { .. } => return Ok(()),
            BlobState::Open { .. } => return Err(Rejection::NoSuchVersion.into()),
        };
        let state = BlobState::Protected { version_count };
        self.transaction.put(encode_blob_key(blob_id), &BlobRow { state, ..blob });
        Ok(())
    }

    fn is_blob_protected(&self, blob_id: BlobId) -> io::Result<bool> {
        let state = self.get_blob(blob_id)?.map(|blob| blob.state);
        Ok(matches!(state, Some(BlobState::Protected { .. })))
    }

    /// A duplicate that outlived its request's record must not refer to a chunk that was moved, because
    /// the removal of its blob releases it.
    pub(super) fn check_not_moved(&self, content: &Content) -> ApplyResult {
        match content {
            Content::Inline { blob_id, .. } if self.get_blob(*blob_id)?.is_some() => {
                Err(Rejection::BlobClosed.into())
            }
            _ => Ok(()),
        }
    }

    /// Adds `change` to the number of versions that have `extents`, and returns the new number.
    fn change_version_count(&mut self, extents: &[BlobExtent], change: i64) -> io::Result<u64> {
        let Some(first) = extents.iter().find(|extent| extent.size > 0) else { return Ok(0) };
        let Some(blob) = self.get_blob(first.blob_id)? else { return Ok(0) };
        let version_count = match blob.state {
            BlobState::Shared { version_count } | BlobState::Protected { version_count } => {
                version_count
            }
            _ => 1,
        };
        let version_count = version_count.saturating_add_signed(change);
        let state = match version_count {
            0 => return Ok(0),
            _ if matches!(blob.state, BlobState::Protected { .. }) => {
                BlobState::Protected { version_count }
            }
            1 => BlobState::Closed,
            _ => BlobState::Shared { version_count },
        };
        self.transaction.put(encode_blob_key(first.blob_id), &BlobRow { state, ..blob });
        Ok(version_count)
    }

    /// Records that one more version has `content`, which must not be inline.
    pub(super) fn share_content(&mut self, content: &Content) -> io::Result<()> {
        match content {
            Content::Blobs(extents) => self.change_version_count(extents, 1).map(drop),
            Content::Empty => Ok(()),
            Content::Inline { blob_id, .. } => {
                panic!("inline blob_id={blob_id:?} cannot be shared")
            }
        }
    }

    /// Releases the content of a removed row, unless another version has it.
    pub(super) fn release_content(
        &mut self,
        object: &ObjectKey,
        row: &ObjectRow,
    ) -> io::Result<()> {
        let extents = match &row.value.content {
            Content::Empty => return Ok(()),
            content @ Content::Inline { blob_id, .. } if self.is_blob_protected(*blob_id)? => {
                let extent = self.close_as_blob(object, content.clone())?;
                self.release_extents(&[extent]);
                return Ok(());
            }
            &Content::Inline { blob_id, ref chunk } => {
                let get_owner = || ChunkOwner { object: object.clone(), blob_id, chunk_index: 0 };
                return self.locations.release_chunk(self.transaction, chunk, get_owner);
            }
            Content::Blobs(extents) => extents,
        };
        if self.change_version_count(extents, -1)? > 0 {
            return Ok(());
        }
        match row.value.content.find_single_chunk_blob_id() {
            // Like an inline chunk, a version's only chunk gets the download grace only on request.
            Some(blob_id) if row.version.is_some() && !self.is_blob_protected(blob_id)? => {
                self.remove_last_chunk(blob_id)?;
            }
            _ => self.release_extents(extents),
        }
        Ok(())
    }

    /// Writes one row, however many chunks `extents` have.
    pub(super) fn release_extents(&mut self, extents: &[BlobExtent]) {
        let blob_ids: Vec<_> =
            extents.iter().filter(|extent| extent.size > 0).map(|extent| extent.blob_id).collect();
        if let Some(first) = blob_ids.first() {
            self.schedule_task(first.0, &CleanupTask::RemoveBlobs(blob_ids));
        }
    }
}
