//! The S3 protocol, on `s3s`.
//!
//! `s3s` parses, authenticates and serializes. This module adds what it lacks around it: CORS,
//! browser forms, limits on buffering, and corrections to requests and responses.

mod acl;
mod api;
mod auth;
mod body;
mod buckets;
mod buffer;
mod checksums;
mod conditions;
mod copy;
mod cors;
mod errors;
mod form;
mod form_policy;
mod headers;
mod lifecycle;
mod listing;
mod multipart;
mod read;
mod request_id;
mod response;
mod signing;
mod tagging;
mod write;
mod xml_body;

use std::sync::Arc;

use http::{Method, Request, Response};
use s3s::host::{S3Host, VirtualHost};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, S3Error, S3Result, StdError};

use self::api::Api;
use self::xml_body::XmlBody;
use crate::Catalog;
use crate::objects::ObjectStore;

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
    fn find_bucket<'a>(&self, host: &'a str) -> Option<&'a str> {
        let name = host.split(':').next()?;
        let prefixes = self.domains.iter().filter_map(|domain| name.strip_suffix(domain));
        prefixes.min_by_key(|prefix| prefix.len())?.strip_suffix('.')
    }

    /// Returns the bucket and the still encoded key.
    fn split_target<'a, B>(&self, request: &'a Request<B>) -> (&'a str, &'a str) {
        let path = request.uri().path().get(1..).unwrap_or_default();
        match headers::get_text(request.headers(), "host").and_then(|host| self.find_bucket(host)) {
            Some(bucket) => (bucket, path),
            None => path.split_once('/').unwrap_or((path, "")),
        }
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
    pub fn new(objects: Arc<ObjectStore>, catalog: Catalog, settings: Settings) -> Arc<Self> {
        let api = Api { objects, catalog: Arc::new(catalog), settings };
        tokio::spawn(api.catalog.clone().refresh_periodically());
        let mut builder = S3ServiceBuilder::new(api.clone());
        builder.set_auth(api.clone());
        builder.set_access(api.clone());
        builder.set_host(api.settings.clone());
        Arc::new(Self { inner: builder.build(), api })
    }

    /// Returns the key that `request` names, without validating it.
    pub(crate) fn decode_key<B>(&self, request: &Request<B>) -> String {
        let (_, key) = self.api.settings.split_target(request);
        percent_encoding::percent_decode_str(key).decode_utf8_lossy().into_owned()
    }

    pub async fn call(&self, request: Request<Body>) -> Result<Response<Body>, StdError> {
        let cors_request = cors::CorsRequest::parse(&request, &self.api.settings);
        if request.method() == Method::OPTIONS {
            let response = Box::pin(cors::answer_preflight(&self.api, cors_request)).await;
            return Ok(response.or_else(S3Error::to_http_response)?);
        }
        let mut response = self.route_request(request).await.or_else(S3Error::to_http_response)?;
        response::correct_response(&mut response);
        if let Some(cors_request) = cors_request {
            Box::pin(cors_request.add_headers(&self.api, response.headers_mut())).await;
        }
        Ok(response)
    }

    async fn route_request(&self, mut request: Request<Body>) -> S3Result<Response<Body>> {
        if form::is_form(&request) {
            return Box::pin(form::post_object(self, request)).await;
        }
        signing::prepare_request(&mut request)?;
        let xml = XmlBody::intercept_body(&self.api, &mut request)?;
        body::limit_undecoded_bytes(&mut request);
        let alternative = signing::create_v2_alternative(&request, &self.api.settings);
        let mut response = self.call_inner(request).await?;
        if let Some(mut request) = alternative
            && signing::is_signature_mismatch(&response)
        {
            *request.body_mut() = xml.as_ref().map(XmlBody::create_reader).unwrap_or_default();
            response = Box::pin(self.call_inner(*request)).await?;
        }
        xml.iter().try_for_each(XmlBody::check_read).map(|()| response)
    }

    async fn call_inner(&self, request: Request<Body>) -> S3Result<Response<Body>> {
        let response = self.inner.call(request).await;
        response
            .map_err(|error| S3Error::with_source(s3s::S3ErrorCode::InternalError, error.into()))
    }
}
