//! S3 operations as index commands and queries, free of HTTP.

use bytes::Bytes;
use futures::Stream;
use groupstore_index::protocol::{Command, ListPage, ListQuery, Mutation};
use groupstore_index::rows::{ObjectValue, RequestIdentity};
use groupstore_types::{ObjectKey, RequestId, codec};
use serde::Serialize;
use sha2::{Digest, Sha256};

use crate::GatewayError;
use crate::objects::{ObjectStore, StoredBody, start_deadline};

/// The first `N` bytes of the SHA-256 of the encoding of `value`.
pub fn compute_digest<const N: usize>(value: &impl Serialize) -> [u8; N] {
    *Sha256::digest(codec::encode(value)).first_chunk().expect("N is at most 32")
}

pub struct PutRequest {
    pub object: ObjectKey,
    pub request_id: RequestId,
    pub size: u64,
    pub headers: Vec<(String, Vec<u8>)>,
}

impl ObjectStore {
    /// Stores an object durably and returns its MD5. `verify_md5` can reject the complete body
    /// before it becomes visible.
    pub async fn put_object<E: From<GatewayError>>(
        &self,
        request: PutRequest,
        body: impl Stream<Item = Result<Bytes, E>>,
        verify_md5: impl FnOnce([u8; 16]) -> Result<(), E>,
    ) -> Result<[u8; 16], E> {
        let PutRequest { object, request_id, size, headers } = request;
        let StoredBody { content, md5, deadline, guard: _guard, .. } =
            self.store_body(&object, size, body).await?;
        verify_md5(md5)?;
        let request = RequestIdentity {
            id: request_id,
            fingerprint: compute_digest(&("put", size, md5, &headers)),
        };
        let mutation = Mutation::Put(Box::new(ObjectValue { size, md5, headers, content }));
        let shard_id = self.index().find_shard(&object);
        self.commit_command(shard_id, &Command::Mutate { object, request, mutation }, deadline)
            .await?;
        Ok(md5)
    }

    pub async fn delete_object(
        &self,
        object: ObjectKey,
        request_id: RequestId,
    ) -> Result<(), GatewayError> {
        let request = RequestIdentity { id: request_id, fingerprint: compute_digest(&"delete") };
        let shard_id = self.index().find_shard(&object);
        let command = Command::Mutate { object, request, mutation: Mutation::Delete };
        self.commit_command(shard_id, &command, start_deadline()).await
    }

    pub async fn list_objects(&self, query: ListQuery) -> Result<ListPage, GatewayError> {
        Ok(self.index().list_objects(query, start_deadline()).await?)
    }
}
