//! PUT, DELETE, and changes of tags and ACLs.

use std::task::{Context, Poll, ready};

use bytes::Bytes;
use groupstore_index::protocol::{Mutation, Rejection};
use groupstore_index::rows::{
    Attributes, BodyDigest, CannedAcl, ChecksumAlgorithm, ETag, ObjectValue, Tags, VersionRow,
};
use groupstore_types::{ReadBody, StreamReader};

use super::{RequestScope, WriteRequest, Written};
use crate::transfer::StoredBody;
use crate::transfer::checksum::Hasher;
use crate::{GatewayError, ObjectStore, RequestContext};

pub struct BodySource<R> {
    /// Must fail unless it yields exactly `size` bytes, if that is known.
    pub reader: R,
    /// `None` if the body does not declare it.
    pub size: Option<u64>,
    pub checksum_algorithm: Option<ChecksumAlgorithm>,
}

impl<R> BodySource<R> {
    pub fn new(
        reader: R,
        size: Option<u64>,
        checksum_algorithm: Option<ChecksumAlgorithm>,
    ) -> Self {
        Self { reader, size, checksum_algorithm }
    }
}

impl BodySource<()> {
    pub fn from_bytes(body: Bytes) -> BodySource<impl ReadBody<Error = GatewayError>> {
        let size = Some(body.len() as u64);
        let reader = StreamReader::new(futures::stream::iter([Ok(body)]));
        BodySource { reader, size, checksum_algorithm: None }
    }
}

/// Hashes each piece of a body while it is still in the CPU's cache.
struct HashingReader<R> {
    reader: R,
    hasher: Option<Hasher>,
}

impl<R: ReadBody> ReadBody for HashingReader<R> {
    type Error = R::Error;
    const IS_FROM_CLIENT: bool = R::IS_FROM_CLIENT;

    fn poll_read(
        &mut self,
        context: &mut Context,
        buffer: &mut Vec<u8>,
        max_length: usize,
    ) -> Poll<Result<usize, R::Error>> {
        let length = ready!(self.reader.poll_read(context, buffer, max_length))?;
        self.hasher.iter_mut().for_each(|hasher| hasher.update(&buffer[buffer.len() - length..]));
        Poll::Ready(Ok(length))
    }
}

impl ObjectStore {
    pub(super) async fn store_source<E: From<GatewayError>>(
        &self,
        context: &RequestContext,
        request: &WriteRequest,
        source: BodySource<impl ReadBody<Error = E>>,
    ) -> Result<(StoredBody, BodyDigest), E> {
        let BodySource { reader, size, checksum_algorithm } = source;
        let mut reader = HashingReader { reader, hasher: checksum_algorithm.map(Hasher::new) };
        let body = self.store_body(context, request, size, &mut reader).await?;
        let size = body.size;
        let etag = ETag { md5: body.md5, part_count: 0 };
        Ok((body, BodyDigest { size, etag, checksum: reader.hasher.map(Hasher::finalize) }))
    }

    /// Stores an object durably. `verify_body` can reject the body before it becomes visible.
    pub async fn put_object<E: From<GatewayError>, F: Future<Output = Result<(), E>>>(
        &self,
        context: &RequestContext,
        mut request: WriteRequest,
        attributes: Attributes,
        source: BodySource<impl ReadBody<Error = E>>,
        verify_body: impl FnOnce(&BodyDigest) -> F,
    ) -> Result<Written<BodyDigest>, E> {
        request.checksum_algorithm = source.checksum_algorithm;
        let (mut body, digest) = self.store_source(context, &request, source).await?;
        verify_body(&digest).await?;
        let identity = request.create_identity(
            RequestScope::PutObject,
            ("put", digest.size, digest.etag, &attributes),
        );
        if digest.size == 0 {
            body.content = Box::pin(self.store_padding(context, &request)).await?;
        }
        let stored_digest = request.conceal_digest(digest.clone());
        let digest = BodyDigest { etag: stored_digest.etag, ..digest };
        let value = ObjectValue {
            digest: stored_digest,
            attributes,
            multipart: None,
            customer_key_check: self.create_key_check(request.customer_key.as_ref()),
            content: body.content,
        };
        let mutation = Mutation::Put(Box::new(value));
        let receipt = self.commit_mutation(context, request, identity, mutation).await?;
        Ok(Written::new(digest, &receipt))
    }

    pub async fn delete_object(
        &self,
        context: &RequestContext,
        request: WriteRequest,
    ) -> Result<Written<()>, GatewayError> {
        let mutation = request.version_id.map_or(Mutation::Delete, Mutation::DeleteVersion);
        let conditional_version = (request.version_id.filter(|_| !request.conditions.is_empty()))
            .map(|version_id| (request.object.clone(), version_id));
        let result =
            self.commit_bodiless(context, request, RequestScope::DeleteObject, mutation).await;
        // A delete marker meets no condition. Unlike an absent version, it does not count as deleted.
        if let Err(GatewayError::Rejected(Rejection::NoSuchKey)) = result
            && let Some((object, version_id)) = conditional_version
        {
            match Box::pin(self.get_version(context, &object, Some(version_id))).await {
                Ok(VersionRow::DeleteMarker(_)) => Err(Rejection::PreconditionFailed)?,
                Ok(_) | Err(GatewayError::Rejected(Rejection::NoSuchVersion)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(Written::new((), &result?))
    }

    pub async fn set_acl(
        &self,
        context: &RequestContext,
        request: WriteRequest,
        acl: CannedAcl,
    ) -> Result<Written<()>, GatewayError> {
        let mutation = match request.version_id {
            Some(version_id) => Mutation::SetVersionAcl { version_id, acl },
            None => Mutation::SetAcl(acl),
        };
        Ok(Written::new(
            (),
            &self.commit_bodiless(context, request, RequestScope::SetAcl, mutation).await?,
        ))
    }

    pub async fn set_tags(
        &self,
        context: &RequestContext,
        request: WriteRequest,
        tags: Tags,
    ) -> Result<Written<()>, GatewayError> {
        let mutation = match request.version_id {
            Some(version_id) => Mutation::SetVersionTags { version_id, tags },
            None => Mutation::SetTags(tags),
        };
        Ok(Written::new(
            (),
            &self.commit_bodiless(context, request, RequestScope::SetTags, mutation).await?,
        ))
    }
}
