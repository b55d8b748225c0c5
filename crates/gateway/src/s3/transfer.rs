//! Routes the operations that carry an object's data. They bypass `s3s`, which serves all others.

use std::sync::Arc;

use groupstore_controller::catalog::AccessKey;
use groupstore_types::{BucketId, ObjectKey};
use http::Method;
use http::request::Parts;
use s3s::S3Result;
use s3s::header::X_AMZ_COPY_SOURCE;
use s3s::path::S3Path;

use super::api::Api;
use super::auth::{Action, Caller};
use super::body::VerifiedBody;
use super::query::{find_parameter, has_parameter};
use super::request_id::derive_request_id;
use super::{multipart, read, write};
use groupstore_http1::Response;
use groupstore_object_store::operations::WriteRequest;

/// The query parameters that select another operation on an object.
const SUBRESOURCES: [&str; 7] =
    ["acl", "attributes", "legal-hold", "object-lock", "retention", "tagging", "torrent"];

#[derive(Clone, Copy)]
pub enum Transfer {
    GetObject,
    HeadObject,
    PutObject,
    UploadPart,
}

pub struct TransferRequest<'a> {
    pub head: &'a mut Parts,
    pub bucket: &'a str,
    pub key: &'a str,
    pub caller: Caller,
}

impl TransferRequest<'_> {
    pub fn create_write(&self, api: &Api, bucket_id: BucketId) -> WriteRequest {
        let (Self { head, bucket, key, caller }, environment) = (self, api.objects.environment());
        let request_id =
            derive_request_id(&head.uri, &head.headers, caller, bucket, key, environment);
        WriteRequest::new(ObjectKey { bucket_id, key: self.key.into() }, request_id)
    }

    /// A value that is not a number reads as 0, which is not a valid part number.
    pub fn find_part_number(&self) -> Option<i32> {
        find_parameter(&self.head.uri, "partNumber").map(|text| text.parse().unwrap_or(0))
    }

    /// Frees the head before a wait, so that the next request reuses its memory while it is cached.
    pub fn release_head(&mut self) {
        (self.head.uri, self.head.headers) = Default::default();
    }
}

impl Transfer {
    pub fn select(head: &Parts, path: &S3Path) -> Option<Self> {
        path.as_object()?;
        let is_multipart = has_parameter(&head.uri, &["uploadId"]);
        match head.method {
            Method::HEAD => Some(Self::HeadObject),
            _ if has_parameter(&head.uri, &SUBRESOURCES) => None,
            Method::GET if !is_multipart => Some(Self::GetObject),
            Method::PUT if head.headers.contains_key(X_AMZ_COPY_SOURCE) => None,
            Method::PUT if is_multipart => Some(Self::UploadPart),
            Method::PUT => Some(Self::PutObject),
            _ => None,
        }
    }

    fn get_name(self) -> &'static str {
        match self {
            Self::GetObject => "GetObject",
            Self::HeadObject => "HeadObject",
            Self::PutObject => "PutObject",
            Self::UploadPart => "UploadPart",
        }
    }

    pub async fn serve_request(
        self,
        api: &Api,
        head: &mut Parts,
        path: &S3Path,
        access_key: Option<Arc<AccessKey>>,
        body: VerifiedBody<'_>,
    ) -> S3Result<Response> {
        let Parts { method, uri, headers, .. } = &*head;
        let action = Action { operation: self.get_name(), path, method, uri, headers };
        let caller = action.authorize_caller(api, access_key).await?;
        let (bucket, key) = path.as_object().unwrap_or_default();
        let request = &mut TransferRequest { head, bucket, key, caller };
        let result = match self {
            Self::PutObject => write::put_object(api, request, body).await,
            Self::UploadPart => Box::pin(multipart::upload_part(api, request, body)).await,
            Self::GetObject | Self::HeadObject => {
                return api.repeat_if_stale(bucket, || read::read_object(api, request)).await;
            }
        };
        api.refuse_if_stale(bucket, result.as_ref().err()).await?;
        result
    }
}
