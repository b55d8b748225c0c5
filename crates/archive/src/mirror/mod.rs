//! The *mirror*: a further copy of the archive, in a directory or an S3 bucket that all index nodes share.
//!
//! Each group's leader copies the sealed frames of its files there. An S3 object cannot be appended
//! to, so a file is stored as *parts*, and a *marker* names the snapshot and the log index up to which
//! the parts are complete.
//!
//! Invariants:
//!
//! 1. An object's name determines its bytes, so a late or repeated write changes no other write's result.
//! 2. A marker is written after its parts, and an object is removed only after its replacement is written.
//! 3. A disk frees bytes beyond the marker's index only if it is nearly full. Its reclamation floor
//!    then shows a restore that the mirror is outdated, as it does for a replaced or abandoned mirror.

mod contents;
mod copier;
mod directory;
mod server;

use std::io;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use groupstore_consensus::RaftGroupId;
use groupstore_rpc::ClusterSecret;
use groupstore_runtime::metrics::get_event_counter;
use groupstore_types::compute_crc;

pub use self::contents::RecoveryPoint;
use self::contents::{GroupContents, Object, Part, format_group_prefix};
pub use self::copier::{Copier, CopierHandle};
pub use self::directory::DirectoryTarget;
pub use self::server::{add_mirror_handlers, compare_mirrors};
use crate::file::ArchiveFile;
use crate::frame::{FileCipher, find_frame_length};
use crate::{ArchiveError, Result};

/// A store of immutable objects. Each key is `PREFIX/NAME`, and each change is atomic and durable.
#[async_trait]
pub trait MirrorTarget: Send + Sync {
    /// Returns the names, without `prefix`.
    async fn list_objects(&self, prefix: &str) -> io::Result<Vec<String>>;

    /// Returns fewer bytes than `range` has only at the object's end.
    async fn read_object(&self, key: &str, range: Range<u64>) -> io::Result<Bytes>;

    async fn write_object(&self, key: &str, bytes: Bytes) -> io::Result<()>;

    /// Succeeds if `key` does not exist.
    async fn remove_object(&self, key: &str) -> io::Result<()>;
}

pub struct Mirror {
    target: Box<dyn MirrorTarget>,
    location: String,
    pub(crate) id: u32,
}

impl Mirror {
    /// `location` identifies the mirror, and appears in messages.
    pub fn new(location: String, target: Box<dyn MirrorTarget>) -> Self {
        Self { target, id: compute_crc(location.as_bytes()), location }
    }

    fn describe_failure(&self, reason: impl ToString) -> ArchiveError {
        ArchiveError::Mirror { location: self.location.clone(), reason: reason.to_string() }
    }

    async fn list_group(&self, group_id: RaftGroupId) -> io::Result<GroupContents> {
        let names = self.target.list_objects(&format_group_prefix(group_id)).await?;
        Ok(GroupContents::parse(group_id, &names))
    }

    /// `range` is relative to the file, and within `part`.
    async fn read_part(
        &self,
        file: &ArchiveFile,
        part: Part,
        range: Range<u64>,
    ) -> io::Result<Bytes> {
        let range = range.start - part.start_offset..range.end - part.start_offset;
        self.target.read_object(&Object::Part(part).format_key(file), range).await
    }

    /// Reads all of the group's parts, and removes those that are damaged. Stops at a part that cannot
    /// be read, and returns that error. Such a part stays, since it may be intact.
    async fn remove_damaged_parts(
        &self,
        secret: &ClusterSecret,
        group_id: RaftGroupId,
    ) -> Result<Option<io::Error>> {
        let mut contents = self.list_group(group_id).await?;
        for file in contents.list_restorable_files() {
            let cipher = FileCipher::new(secret, &file)?;
            for part in contents.list_parts(&file) {
                let object = Object::Part(part);
                if !contents.contains_object(&file, &object) {
                    continue;
                }
                match self.read_part(&file, part, part.start_offset..part.end_offset).await {
                    Ok(bytes) if is_valid_part(&cipher, part, &bytes) => {}
                    Ok(_) => {
                        let key = object.format_key(&file);
                        tracing::warn!(key, "replacing a damaged part of the archive's mirror");
                        get_event_counter("index_archive_damage").inc();
                        self.target.remove_object(&key).await?;
                    }
                    Err(error) => {
                        // The copier may have replaced the part meanwhile.
                        contents = self.list_group(group_id).await?;
                        if contents.contains_object(&file, &object) {
                            return Ok(Some(error));
                        }
                    }
                }
            }
        }
        Ok(None)
    }
}

fn is_valid_part(cipher: &FileCipher, part: Part, mut bytes: &[u8]) -> bool {
    let mut offset = part.start_offset;
    while let Some(length) = cipher.open_frame(offset, bytes).and(find_frame_length(bytes)) {
        offset += length as u64;
        bytes = &bytes[length..];
    }
    offset == part.end_offset
}
