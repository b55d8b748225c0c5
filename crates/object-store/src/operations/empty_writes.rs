//! Leaves a record of each empty object's write on the storage nodes, as the bytes of any other do.
//! `admin list-lost-writes` finds it after a restore. No row references it, so an audit frees it.

use bytes::Bytes;
use groupstore_index::rows::RequestIdentity;
use groupstore_types::{ChunkOwner, ObjectKey};
use tokio::time::Instant;

use crate::stages::RequestStage;
use crate::{GatewayError, ObjectStore, RequestContext};

impl ObjectStore {
    /// Must precede the commit of `identity`.
    pub(super) async fn record_empty_write(
        &self,
        context: &RequestContext,
        object: &ObjectKey,
        identity: &RequestIdentity,
    ) -> Result<(), GatewayError> {
        let (start, deadline) = (Instant::now(), context.get_deadline());
        let owner = ChunkOwner::for_empty_write(object.clone(), identity.id);
        // A chunk cannot be empty.
        let data = Bytes::from_static(&[0]).into();
        let sealed = self.blobs.seal_chunk(&owner, &data, None, deadline).await?;
        let result = self.blobs.write_sealed_chunk(&owner, sealed, deadline).await;
        context.record_stage(RequestStage::Append, start);
        Ok(result.map(drop)?)
    }
}
