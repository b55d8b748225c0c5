//! Applies the commands of [`crate::reconciliation`].

use std::io;

use groupstore_types::BucketId;

use super::{Applier, ApplyResult};
use crate::keys::{REVIVAL_COUNT_KEY, encode_deletion_key, encode_upload_key};
use crate::protocol::Rejection;
use crate::reconciliation::{BucketVersioning, Command, Orphan, OrphanKind};
use crate::rows::BucketState;

impl Applier<'_, '_> {
    pub(super) fn apply_reconciliation(&mut self, command: Command) -> ApplyResult {
        match command {
            Command::ReviveBuckets { expected_count, buckets } => {
                if self.transaction.get(REVIVAL_COUNT_KEY)?.unwrap_or(0_u64) != expected_count {
                    return Err(Rejection::Conflict.into());
                }
                self.transaction.put(REVIVAL_COUNT_KEY.to_vec(), &(expected_count + 1));
                for BucketVersioning { bucket_id, revision, versioning } in buckets {
                    if self.has_tombstone(bucket_id)? {
                        self.transaction.delete(encode_deletion_key(bucket_id));
                        self.configure_bucket(bucket_id, revision, versioning)?;
                    }
                }
            }
            Command::RemoveOrphans(orphans) => {
                for orphan in orphans {
                    if self.has_tombstone(orphan.object.bucket_id)? {
                        self.remove_orphan(orphan)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn has_tombstone(&self, bucket_id: BucketId) -> io::Result<bool> {
        Ok(self.transaction.get(&encode_deletion_key(bucket_id))? == Some(BucketState::Deleted))
    }

    /// The tombstone has removed the bucket's counts, so no noncurrent version is promoted.
    fn remove_orphan(&mut self, Orphan { object, kind }: Orphan) -> io::Result<()> {
        match kind {
            OrphanKind::Version(version_id) => {
                let mut key = self.open_key(&object)?;
                self.remove_version(&mut key, version_id)?;
            }
            OrphanKind::Upload(upload_id) => {
                if let Some(upload) =
                    self.transaction.get(&encode_upload_key(&object, upload_id))?
                {
                    self.close_upload(&object, &upload, Vec::new())?;
                }
            }
        }
        Ok(())
    }
}
