//! Finds the versions and parts that contain a blob, so that they can be removed once it is lost.

use std::io;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use groupstore_types::{BlobId, Chunk, ChunkOwner, VersionId, codec};
use serde::{Deserialize, Serialize};

use crate::keys::{
    Table, encode_blob_key, encode_part_key, encode_upload_key, encode_version_key,
    encode_versions_end,
};
use crate::rows::{BlobRow, BlobState, Content, PartRow, UploadId, UploadRow, VersionRow};
use crate::versions::RowSource;

/// A page ends at the next upload or version after this many rows.
const MAX_ROWS_PER_PAGE: usize = 1024;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlobUser {
    Version(VersionId),
    /// A part of an upload that is neither completed nor aborted.
    Part {
        upload_id: UploadId,
        part_number: u16,
    },
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct BlobUserPage {
    pub users: Vec<BlobUser>,
    /// Whether the blob is still being uploaded, and so may yet get a user.
    pub is_open: bool,
    /// Whether the users are empty objects, which a removal keeps.
    pub is_padding: bool,
    /// `None` after the key's last row.
    pub next_cursor: Option<Vec<u8>>,
}

/// Removes those of `users` that still contain the blob of `owner`, and aborts the blob if it is
/// open. Answers `Conflict` if the chunk exists and differs from `expected`.
///
/// It writes no entry to the change feed: a second site may hold the only readable copy.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct UnreadableRemoval {
    pub owner: ChunkOwner,
    pub expected: Chunk,
    pub users: Vec<BlobUser>,
}

pub fn has_blob(content: &Content, blob_id: BlobId) -> bool {
    match content {
        Content::Empty => false,
        Content::Inline { blob_id: inline_id, .. } => *inline_id == blob_id,
        Content::Blobs(extents) => extents.iter().any(|extent| extent.blob_id == blob_id),
    }
}

/// Visits the key's uploads and then its version rows. Every page includes the object row, because
/// the removal of the previous page's versions may have moved the next one there.
pub fn list_blob_users(
    reader: &Reader,
    owner: &ChunkOwner,
    cursor: &[u8],
) -> io::Result<BlobUserPage> {
    let ChunkOwner { object, blob_id, .. } = owner;
    let mut users = Vec::new();
    let mut is_padding = false;
    if let Some(row) = reader.find_current(object)?
        && has_blob(&row.value.content, *blob_id)
    {
        users.push(BlobUser::Version(row.get_version().id));
        is_padding = row.value.digest.size == 0;
    }
    let uploads = Table::Uploads.encode_range(object.bucket_id, &format!("{}\0", object.key));
    let versions = encode_version_key(object, u64::MAX)..encode_versions_end(object);
    let mut row_count = 0;
    let mut next_cursor = None;
    for (table, range) in [(Table::Uploads, uploads), (Table::Versions, versions)] {
        if next_cursor.is_some() || cursor >= &range.end[..] {
            continue;
        }
        reader.scan(cursor.max(&range.start), &range.end, &mut |row_key, value| {
            if row_count >= MAX_ROWS_PER_PAGE {
                next_cursor = Some(row_key.to_vec());
                return Ok(ScanStep::Stop);
            }
            row_count += 1;
            if let Table::Uploads = table {
                let upload: UploadRow = codec::decode(value)?;
                // The range also holds the uploads of keys that continue with a NUL.
                if row_key == encode_upload_key(object, upload.summary.upload_id) {
                    row_count += usize::from(upload.max_part_number);
                    users.extend(find_part(reader, &upload, *blob_id)?);
                }
            } else if let VersionRow::Object(row) = codec::decode(value)?
                && has_blob(&row.value.content, *blob_id)
            {
                users.push(BlobUser::Version(row.get_version().id));
                is_padding = row.value.digest.size == 0;
            }
            Ok(ScanStep::Next)
        })?;
    }
    let blob: Option<BlobRow> = reader.get(&encode_blob_key(*blob_id))?;
    let is_open = blob.is_some_and(|blob| matches!(blob.state, BlobState::Open { .. }));
    Ok(BlobUserPage { users, is_open, is_padding, next_cursor })
}

fn find_part(reader: &Reader, upload: &UploadRow, blob_id: BlobId) -> io::Result<Option<BlobUser>> {
    let upload_id = upload.summary.upload_id;
    let mut user = None;
    let end = [encode_part_key(upload_id, u16::MAX), vec![0]].concat();
    reader.scan(&encode_part_key(upload_id, 0), &end, &mut |_, value| {
        let PartRow { part_number, extent, .. } = codec::decode(value)?;
        user = (extent.blob_id == blob_id).then_some(BlobUser::Part { upload_id, part_number });
        Ok(if user.is_some() { ScanStep::Stop } else { ScanStep::Next })
    })?;
    Ok(user)
}
