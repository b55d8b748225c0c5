//! Carries an object's stored headers past the SDK, which cannot sign or parse every valid value.

use std::sync::Arc;

use aws_sdk_s3::config::interceptors::{
    BeforeDeserializationInterceptorContextMut, BeforeDeserializationInterceptorContextRef,
    BeforeTransmitInterceptorContextMut,
};
use aws_sdk_s3::config::{ConfigBag, Intercept, RuntimeComponents};
use aws_sdk_s3::error::BoxError;
use aws_smithy_runtime_api::http::Headers;
use groupstore_feed::{
    MARKER_HEADER, SourceObject, TargetError, TargetResult, list_replicated_headers,
    rewrite_headers,
};
use groupstore_s3_protocol::attributes::is_stored_header;
use http::{HeaderMap, HeaderName, HeaderValue};
use parking_lot::Mutex;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

/// A signature must cover every header with this prefix.
const SIGNED_PREFIX: &str = "x-amz-";

/// Gives a request the stored headers and the tags of an object.
#[derive(Debug)]
pub struct ObjectHeaders {
    /// What the signature covers.
    signed: Vec<(String, String)>,
    /// What the target receives.
    sent: HeaderMap,
}

impl ObjectHeaders {
    /// Before it verifies a signature, a server replaces each run of white space in a header with
    /// one space. MinIO does so beyond ASCII too.
    pub fn new(source: &SourceObject, marker: Option<u64>, is_minio: bool) -> TargetResult<Self> {
        let mut stored = list_replicated_headers(&source.value);
        if is_minio {
            stored = rewrite_headers(stored);
        }
        let tags = source.value.attributes.tags.iter().map(|(key, value)| {
            let [key, value] = [key, value].map(|text| utf8_percent_encode(text, NON_ALPHANUMERIC));
            format!("{key}={value}")
        });
        let tagging = Vec::from_iter(tags).join("&");
        stored.extend((!tagging.is_empty()).then(|| ("x-amz-tagging".into(), tagging.into())));
        stored.extend(marker.map(|x| (MARKER_HEADER.into(), format!("{x:016x}").into())));
        let mut headers = Self { signed: Vec::new(), sent: HeaderMap::new() };
        for (name, value) in stored {
            let create_error =
                |defect| TargetError::Rejected(format!("its header={name} is {defect}"));
            headers.sent.append(
                HeaderName::try_from(&name).map_err(|_| create_error("not valid in HTTP"))?,
                HeaderValue::from_bytes(&value).map_err(|_| create_error("not valid in HTTP"))?,
            );
            let is_ambiguous =
                |text: &str| text.chars().any(|x| x.is_whitespace() && !x.is_ascii());
            let signed_value = match (String::from_utf8(value), name.starts_with(SIGNED_PREFIX)) {
                (Ok(text), _) if !is_ambiguous(&text) => text,
                // Servers disagree on how such a value is signed, and it need not be.
                (_, false) => continue,
                (Ok(text), true) if is_minio => Vec::from_iter(text.split_whitespace()).join(" "),
                (Ok(text), true) => text,
                (Err(_), true) => return Err(create_error("not UTF-8, so it cannot be signed")),
            };
            headers.signed.push((name, signed_value));
        }
        Ok(headers)
    }
}

impl Intercept for ObjectHeaders {
    fn name(&self) -> &'static str {
        "ObjectHeaders"
    }

    fn modify_before_signing(
        &self,
        context: &mut BeforeTransmitInterceptorContextMut<'_>,
        _: &RuntimeComponents,
        _: &mut ConfigBag,
    ) -> Result<(), BoxError> {
        let headers = context.request_mut().headers_mut();
        headers.remove("content-type");
        for (name, value) in &self.signed {
            headers.try_insert(name.clone(), value.clone())?;
        }
        Ok(())
    }

    fn modify_before_transmit(
        &self,
        context: &mut BeforeTransmitInterceptorContextMut<'_>,
        _: &RuntimeComponents,
        _: &mut ConfigBag,
    ) -> Result<(), BoxError> {
        let headers = context.request_mut().headers_mut();
        let mut merged = self.sent.clone();
        for (name, value) in headers.iter_bytes().filter(|(x, _)| !self.sent.contains_key(*x)) {
            merged.append(HeaderName::try_from(name)?, HeaderValue::from_bytes(value)?);
        }
        *headers = merged.try_into()?;
        Ok(())
    }
}

/// Keeps a response's headers as they were received, and hides the stored ones from the SDK.
#[derive(Debug, Default, Clone)]
pub struct HeaderCapture(Arc<Mutex<Headers>>);

impl HeaderCapture {
    pub fn take_headers(&self) -> Headers {
        std::mem::take(&mut self.0.lock())
    }
}

impl Intercept for HeaderCapture {
    fn name(&self) -> &'static str {
        "HeaderCapture"
    }

    fn read_after_transmit(
        &self,
        context: &BeforeDeserializationInterceptorContextRef<'_>,
        _: &RuntimeComponents,
        _: &mut ConfigBag,
    ) -> Result<(), BoxError> {
        *self.0.lock() = context.response().headers().clone();
        Ok(())
    }

    /// The SDK refuses a whole response in which such a header is repeated, or is not UTF-8.
    fn modify_before_deserialization(
        &self,
        context: &mut BeforeDeserializationInterceptorContextMut<'_>,
        _: &RuntimeComponents,
        _: &mut ConfigBag,
    ) -> Result<(), BoxError> {
        let mut remaining = Headers::new();
        for (name, value) in context.response().headers().iter() {
            if !is_stored_header(name) && name != "expiresstring" {
                remaining.try_append(name.to_owned(), value.to_owned())?;
            }
        }
        *context.response_mut().headers_mut() = remaining;
        Ok(())
    }
}
