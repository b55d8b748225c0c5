//! Gives an empty object a chunk of one byte, so that the storage nodes have a record of its write, as of
//! any other. `admin list-lost-writes` finds that after a restore.
//!
//! No download reads the byte, because a range ends at the object's size. A part gets none, since its
//! length would count toward the object's.

use bytes::Bytes;
use groupstore_index::rows::Content;
use groupstore_types::{BlobId, ChunkOwner};
use tokio::time::Instant;

use super::WriteRequest;
use crate::stages::RequestStage;
use crate::{GatewayError, ObjectStore, RequestContext};

impl ObjectStore {
    pub(super) async fn store_padding(
        &self,
        context: &RequestContext,
        request: &WriteRequest,
    ) -> Result<Content, GatewayError> {
        let (start, deadline) = (Instant::now(), context.get_deadline());
        let blob_id = BlobId(self.environment().generate_bytes());
        let owner = ChunkOwner { object: request.object.clone(), blob_id, chunk_index: 0 };
        let data = Bytes::from_static(&[0]).into();
        let customer_key = request.customer_key.as_ref();
        let sealed = self.blobs.seal_chunk(&owner, &data, customer_key, deadline).await?;
        let result = self.blobs.write_sealed_chunk(&owner, sealed, deadline).await;
        context.record_stage(RequestStage::Append, start);
        Ok(Content::Inline { blob_id, chunk: result?.chunk })
    }
}
