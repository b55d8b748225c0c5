//! An authenticated request, as every handler receives it.

use std::net::IpAddr;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use groupstore_controller::catalog::Bucket;
use groupstore_http1::RequestBody;
use groupstore_index::rows::Attempt;
use groupstore_object_store::{
    BodySource, ObjectStore, RequestContext, RequestSize, RequestToken, WriteRequest,
    compute_body_digest, compute_digest,
};
use groupstore_runtime::TraceId;
use groupstore_s3_protocol::body::VerifiedBody;
use groupstore_s3_protocol::checksums::{ExpectedDigest, parse_algorithm_header};
use groupstore_s3_protocol::encryption::EncryptionRequest;
use groupstore_s3_protocol::form::{Form, FormFields, FormFile};
use groupstore_s3_protocol::operation::BodyKind;
use groupstore_s3_protocol::policy::{ConditionResults, Requester};
use groupstore_s3_protocol::request_id::{ClientRequestId, find_request_id, is_cpp_sdk};
use groupstore_s3_protocol::{Head, Operation, s3_error};
use groupstore_types::object::CannedAcl;
use groupstore_types::{ObjectKey, ReadBody, RequestId};

use super::authenticate::Caller;
use super::{Authority, RequestError, RequestResult, Service, get_identity};
use crate::handlers::estimate_key_count;
use crate::server::RequestRecord;

/// Holds a DeleteObjects or CompleteMultipartUpload request of the largest size.
const MAX_DOCUMENT_SIZE: usize = 8 << 20;
/// A parsed document takes up to ten times its size, outside the memory budget.
const MAX_JSON_SIZE: usize = 1 << 20;

pub struct Request<'a> {
    /// Shared, because a copy may continue in the body of its response.
    pub context: &'a Arc<RequestContext>,
    pub head: Head<'a>,
    pub operation: Operation,
    pub caller: Caller,
    pub encryption: EncryptionRequest,
    pub is_https: bool,
    pub request_id: TraceId,
    client_address: IpAddr,
    condition_results: ConditionResults,
    /// Set by authorization, unless the operation needs no existing bucket.
    pub(super) bucket: Option<Arc<Bucket>>,
    pub authority: Authority,
    body: Body<'a>,
}

pub enum Body<'a> {
    Unread(VerifiedBody<RequestBody<'a>>),
    Form(Box<Form<'a>>),
    /// Verified. Empty if the operation has no document.
    Document(Bytes),
}

/// The bytes of a body, after every encoding.
pub enum BodyReader<'a> {
    Verified(VerifiedBody<RequestBody<'a>>),
    File(Box<FormFile<'a>>),
}

impl ReadBody for BodyReader<'_> {
    type Error = RequestError;

    fn poll_read(
        &mut self,
        context: &mut Context,
        buffer: &mut Vec<u8>,
        max_length: usize,
    ) -> Poll<RequestResult<usize>> {
        match self {
            Self::Verified(body) => body.poll_read(context, buffer, max_length),
            Self::File(file) => file.poll_read(context, buffer, max_length),
        }
        .map_err(RequestError)
    }
}

/// The data of an object or a part.
pub struct Upload<'a> {
    pub source: BodySource<BodyReader<'a>>,
    pub expected_digest: ExpectedDigest,
    /// Empty unless the request is a form.
    pub form_fields: FormFields,
}

impl<'a> Request<'a> {
    pub(super) fn new(
        context: &'a Arc<RequestContext>,
        head: Head<'a>,
        operation: Operation,
        caller: Caller,
        body: Body<'a>,
        record: &RequestRecord,
    ) -> Self {
        Self {
            context,
            head,
            operation,
            caller,
            encryption: EncryptionRequest::default(),
            is_https: record.is_https,
            request_id: record.request_id,
            client_address: record.client_address,
            condition_results: ConditionResults::default(),
            bucket: None,
            authority: Authority::ObjectAcl,
            body,
        }
    }

    /// The cached bucket against which the request was authorized.
    pub fn get_bucket(&self) -> &Arc<Bucket> {
        self.bucket.as_ref().expect("authorization finds the bucket of this operation")
    }

    /// The bucket as the controller has it now.
    pub async fn fetch_bucket(&self, service: &Service) -> RequestResult<Arc<Bucket>> {
        let bucket = service.fetch_bucket(self.context, &self.head.bucket).await?;
        super::require_bucket((bucket.id == self.get_bucket().id).then_some(bucket))
    }

    pub fn get_object(&self) -> ObjectKey {
        ObjectKey { bucket_id: self.get_bucket().id, key: self.head.key.to_string() }
    }

    pub(super) fn get_requester(&self) -> Requester<'_> {
        let proof = self.caller.proof.as_ref();
        Requester {
            identity: self.caller.key.as_deref().map(get_identity),
            address: self.client_address,
            is_https: self.is_https,
            operation: self.operation,
            query: &self.head.query,
            headers: &self.head.headers,
            is_payload_header_signed: proof.is_some_and(|proof| proof.covers_payload_header),
            condition_results: &self.condition_results,
        }
    }

    pub fn is_permitted_to_read(&self, acl: CannedAcl) -> bool {
        match acl {
            CannedAcl::Private => false,
            CannedAcl::AuthenticatedRead => self.caller.key.is_some(),
            CannedAcl::PublicRead | CannedAcl::PublicReadWrite => true,
        }
    }

    /// A mutation of the request's own key.
    pub fn create_write(&self, service: &Service) -> RequestResult<WriteRequest> {
        self.create_write_for_key(service, &self.head.key)
    }

    /// `key` is empty for an operation on the bucket.
    pub fn create_token(&self, service: &Service, key: &str) -> RequestResult<RequestToken> {
        let proof = self.caller.proof.as_ref();
        // Another site must be able to fence a write that it sent with its previous access key, or
        // whose key it has erased.
        let (owner, key) = match self.get_source().get_origin() {
            Some(_) if self.operation != Operation::DeleteObjects => ("\0replica", ""),
            _ => (self.caller.get_access_key(), key),
        };
        // Stored records hold this digest. It has the bucket's name and not its ID, so it outlives
        // a deletion and re-creation.
        let scope_id = |id: &[u8]| RequestId(compute_digest(&(owner, &*self.head.bucket, key, id)));
        let token = match find_request_id(&self.head, proof)? {
            None => RequestToken::Generated {
                id: RequestId(service.objects.environment().generate_bytes()),
                unix_seconds: (service.get_unix_time_ms() / 1000) as u32,
            },
            Some(ClientRequestId::Exact(id)) => RequestToken::Exact(scope_id(&id)),
            Some(ClientRequestId::Invocation { id, attempt_number }) => {
                let attempt = attempt_number.and_then(|number| self.describe_attempt(number));
                let attempt = attempt.unwrap_or_default();
                let may_share_id = match attempt {
                    Attempt::Unmarked => false,
                    Attempt::First { .. } => true,
                    // Programs with the Rust SDK rarely fork, so its retry gets the original outcome.
                    Attempt::Retry { .. } => is_cpp_sdk(&self.head.headers),
                };
                RequestToken::Invocation { id: scope_id(&id), attempt, may_share_id }
            }
        };
        Ok(token)
    }

    pub fn create_write_for_key(
        &self,
        service: &Service,
        key: &str,
    ) -> RequestResult<WriteRequest> {
        let token = self.create_token(service, key)?;
        let object = ObjectKey { bucket_id: self.get_bucket().id, key: key.into() };
        Ok(WriteRequest {
            customer_key: self.encryption.customer_key.clone(),
            source_customer_key: self.encryption.copy_source_key.clone(),
            source: self.get_source(),
            ..WriteRequest::new(object, token)
        })
    }

    /// Without the time of a signature, attempts cannot be ordered.
    fn describe_attempt(&self, attempt_number: u32) -> Option<Attempt> {
        let proof = self.caller.proof.as_ref()?;
        let signed_unix_seconds = proof.signed_unix_seconds?.try_into().ok()?;
        let signature_digest = u128::from_le_bytes(proof.signature_prefix) as u64;
        Some(match attempt_number {
            0 | 1 => Attempt::First { signed_unix_seconds, signature_digest },
            _ => Attempt::Retry { signed_unix_seconds },
        })
    }

    pub(super) fn estimate_size(&self) -> RequestSize {
        let Body::Unread(body) = &self.body else { return RequestSize::Unit };
        match body.declared_size().map(|size| size as usize) {
            Some(size) if self.operation == Operation::DeleteObjects => {
                RequestSize::Keys(estimate_key_count(size))
            }
            Some(size) if self.operation.get_body_kind() == BodyKind::Data => {
                RequestSize::Bytes(size)
            }
            _ => RequestSize::Unit,
        }
    }

    fn take_body(&mut self) -> Body<'a> {
        std::mem::replace(&mut self.body, Body::Document(Bytes::new()))
    }

    pub fn open_upload(&mut self) -> RequestResult<Upload<'a>> {
        let body = self.take_body();
        let headers = &self.head.headers;
        let (reader, size, expected_digest, form_fields) = match body {
            Body::Unread(body) => {
                body.check_data_framing(headers)?;
                let size = body.declared_size();
                let digest = body.parse_expected_digest(headers)?;
                (BodyReader::Verified(body), size, digest, FormFields::default())
            }
            Body::Form(form) => {
                let reader = BodyReader::File(Box::new(form.file));
                (reader, None, ExpectedDigest::parse(headers)?, form.fields)
            }
            Body::Document(_) => unreachable!("{} has no data to upload", self.operation),
        };
        let algorithm = match expected_digest.algorithm() {
            None => parse_algorithm_header(headers)?,
            algorithm => algorithm,
        };
        Ok(Upload {
            source: BodySource::new(reader, size, algorithm),
            expected_digest,
            form_fields,
        })
    }

    /// Receives and verifies the body, if the operation takes it whole or takes none.
    pub(super) async fn read_document(&mut self, objects: &ObjectStore) -> RequestResult {
        let kind = self.operation.get_body_kind();
        if matches!(kind, BodyKind::Document | BodyKind::Empty)
            && let Body::Unread(body) = self.take_body()
        {
            self.body = Body::Document(Box::pin(self.receive_document(objects, body)).await?);
        }
        Ok(())
    }

    async fn receive_document(
        &self,
        objects: &ObjectStore,
        body: VerifiedBody<RequestBody<'a>>,
    ) -> RequestResult<Bytes> {
        let create_size_error = || {
            let limit = format!("{MAX_DOCUMENT_SIZE} bytes, or less with a small memory budget");
            s3_error!(MaxMessageLengthExceeded, "The limit of a document is {limit}.")
        };
        if body.declared_size().is_some_and(|size| size > MAX_DOCUMENT_SIZE as u64) {
            return Err(create_size_error().into());
        }
        let mut expected_digest = body.parse_expected_digest(&self.head.headers)?;
        let mut reader = BodyReader::Verified(body);
        let document = objects
            .read_document(
                self.context,
                self.caller.get_access_key(),
                &mut reader,
                MAX_DOCUMENT_SIZE,
            )
            .await?;
        let document = document.ok_or_else(create_size_error)?;
        if self.operation == Operation::CompleteMultipartUpload {
            expected_digest.take_object_checksum()?;
        }
        if self.operation.get_body_kind() == BodyKind::Document && !expected_digest.is_empty() {
            expected_digest
                .verify_digest(&compute_body_digest(&document, expected_digest.algorithm()))?;
        }
        // On a copy, the checksum would seem to verify the copied bytes.
        if matches!(self.operation, Operation::CopyObject | Operation::UploadPartCopy) {
            let actual = compute_body_digest(&document, expected_digest.algorithm());
            expected_digest.without_md5().verify_digest(&actual).map_err(|_| {
                s3_error!(InvalidRequest, "A copy cannot verify an x-amz-checksum- header.")
            })?;
        }
        if self.operation.get_body_kind() == BodyKind::Empty && !document.is_empty() {
            Err(s3_error!(InvalidRequest, "{} takes no body.", self.operation))?;
        }
        Ok(document)
    }

    pub fn parse_json<T: serde::de::DeserializeOwned>(&self) -> RequestResult<T> {
        let document = self.get_document();
        if document.len() > MAX_JSON_SIZE {
            Err(s3_error!(MaxMessageLengthExceeded, "The limit is {MAX_JSON_SIZE} bytes."))?;
        }
        let value = serde_json::from_slice(document);
        Ok(value.map_err(|error| s3_error!(InvalidRequest, "The JSON is invalid: {error}."))?)
    }

    pub fn get_document(&self) -> &[u8] {
        match &self.body {
            Body::Document(document) => document,
            _ => unreachable!("{} has no document", self.operation),
        }
    }
}
