//! The S3 protocol.
//!
//! Every request is authenticated here. Those that carry an object's data are then served by
//! `transfer`. For all others `s3s` selects the operation, and parses and serializes its XML.

mod acl;
mod api;
mod auth;
mod aws_chunked;
mod body;
mod buckets;
mod buffer;
mod checksums;
mod conditions;
mod copy;
mod cors;
mod form;
mod form_policy;
mod headers;
mod lifecycle;
mod listing;
mod multipart;
mod query;
mod read;
mod request_id;
mod response;
mod signing;
mod subresources;
mod tagging;
mod transfer;
mod write;
mod xml_body;

use std::sync::Arc;

use http::request::Parts;
use http::{HeaderMap, Method, Request, header};
use percent_encoding::percent_decode_str;
use s3s::auth::SimpleAuth;
use s3s::host::{S3Host, VirtualHost};
use s3s::path::{ParseS3PathError, S3Path, parse_virtual_hosted_style};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3Error, S3Result, s3_error};

use self::api::Api;
use self::auth::Caller;
use self::body::VerifiedBody;
pub(crate) use self::response::format_header_value;
use self::response::{convert_error, convert_response};
use self::signing::{Authentication, authenticate_request, remove_signature};
use self::transfer::Transfer;
use groupstore_http1::{RequestBody, Response};
use groupstore_object_store::Catalog;
use groupstore_object_store::objects::ObjectStore;

#[derive(Clone)]
pub struct Settings {
    pub region: String,
    /// The domains under which `BUCKET.DOMAIN` names a bucket. Any other host uses the path style.
    pub domains: Vec<String>,
    /// Lets canned ACLs permit anonymous requests, for a CDN or an application that cannot sign.
    /// Off by default, because any key that can write could then publish its objects. See
    /// `journal/s3-protocol.md`.
    pub allows_public_acls: bool,
}

impl Settings {
    fn find_bucket(&self, host: &str) -> Option<String> {
        let name = host.split(':').next()?.trim_end_matches('.').to_ascii_lowercase();
        let prefixes = (self.domains.iter())
            .filter_map(|domain| name.strip_suffix(&domain.trim_end_matches('.').to_lowercase()))
            .filter(|prefix| prefix.is_empty() || prefix.ends_with('.'));
        prefixes.min_by_key(|prefix| prefix.len())?.strip_suffix('.').map(String::from)
    }

    fn find_virtual_bucket(&self, headers: &HeaderMap) -> Option<String> {
        self.find_bucket(headers::get_text(headers, header::HOST)?)
    }

    fn parse_path(&self, head: &Parts) -> S3Result<S3Path> {
        let path = percent_decode_str(head.uri.path()).decode_utf8();
        let path = path.map_err(|_| s3_error!(InvalidURI, "The path is not UTF-8."))?;
        let bucket = self.find_virtual_bucket(&head.headers);
        parse_virtual_hosted_style(bucket.as_deref(), &path).map_err(|error| match error {
            ParseS3PathError::InvalidPath => s3_error!(InvalidURI, "{error}."),
            ParseS3PathError::InvalidBucketName => s3_error!(InvalidBucketName, "{error}."),
            ParseS3PathError::KeyTooLong => s3_error!(KeyTooLongError, "{error}."),
        })
    }
}

impl S3Host for Settings {
    fn parse_host_header<'a>(&'a self, host: &'a str) -> S3Result<VirtualHost<'a>> {
        Ok(self
            .find_bucket(host)
            .into_iter()
            .fold(VirtualHost::new(host), VirtualHost::with_bucket))
    }
}

pub struct Service {
    inner: S3Service,
    api: Api,
}

impl Service {
    /// Also keeps `catalog` current until the service is dropped.
    pub fn new(objects: Arc<ObjectStore>, catalog: Catalog, settings: Settings) -> Self {
        let api = Api { objects, catalog: Arc::new(catalog), settings };
        tokio::spawn(api.catalog.clone().refresh_periodically());
        let mut builder = S3ServiceBuilder::new(api.clone());
        // `s3s` checks access only if it has a source of keys. This one is empty.
        builder.set_auth(SimpleAuth::new());
        builder.set_access(api.clone());
        builder.set_host(api.settings.clone());
        Self { inner: builder.build(), api }
    }

    /// Returns the key that `head` names, or an empty string.
    pub(crate) fn decode_key(&self, head: &Parts) -> String {
        match self.api.settings.parse_path(head) {
            Ok(S3Path::Object { key, .. }) => key.into(),
            _ => String::new(),
        }
    }

    pub(crate) async fn answer_request(&self, head: &mut Parts, body: RequestBody<'_>) -> Response {
        let cors_request = cors::CorsRequest::parse(head, &self.api.settings);
        if head.method == Method::OPTIONS {
            let result = Box::pin(cors::answer_preflight(&self.api, cors_request)).await;
            return result.unwrap_or_else(convert_error);
        }
        let mut response = self.route_request(head, body).await.unwrap_or_else(convert_error);
        if let Some(cors_request) = cors_request {
            Box::pin(cors_request.add_headers(&self.api, response.headers_mut())).await;
        }
        response
    }

    async fn route_request(&self, head: &mut Parts, body: RequestBody<'_>) -> S3Result<Response> {
        let path = self.api.settings.parse_path(head)?;
        if form::is_form(head) {
            return Box::pin(form::post_object(&self.api, head, &path, body)).await;
        }
        let Authentication { key, chunk_verifier } = authenticate_request(&self.api, head).await?;
        signing::scope_unsigned_request_ids(head)?;
        subresources::check_subresources(head, &path)?;
        let body = VerifiedBody::new(body, &head.headers, chunk_verifier)?;
        match Transfer::select(head, &path) {
            Some(transfer) => transfer.serve_request(&self.api, head, &path, key, body).await,
            None => {
                let caller = Caller { key, is_granted: false };
                Box::pin(self.call_s3s(head.clone(), caller, body)).await
            }
        }
    }

    async fn call_s3s(
        &self,
        mut head: Parts,
        caller: Caller,
        body: VerifiedBody<'_>,
    ) -> S3Result<Response> {
        remove_signature(&mut head)?;
        // No anonymous operation has XML, so an anonymous request reserves no memory.
        let has_xml = caller.key.is_some() && matches!(head.method, Method::POST | Method::PUT);
        let stored_headers = headers::remove_stored_headers(&mut head.headers);
        let mut request = Request::from_parts(head, s3s::Body::empty());
        request.extensions_mut().insert(stored_headers);
        request.extensions_mut().insert(caller);
        if has_xml {
            let xml = xml_body::read_xml(&self.api.objects, body).await?;
            *request.body_mut() = xml_body::normalize_xml(&xml.document)?.into();
            request.extensions_mut().insert(xml);
        }
        let result = self.inner.call(request).await.map(convert_response);
        result.map_err(|error| S3Error::with_source(s3s::S3ErrorCode::InternalError, error.into()))
    }
}
