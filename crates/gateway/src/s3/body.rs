//! Verifies a request body's length and checksums as it streams.

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use http::{HeaderMap, HeaderValue, Request};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Body as _, Frame, Incoming};
use s3s::checksum::ChecksumHasher;
use s3s::dto::StreamingBlob;
use s3s::{Body, S3Error, S3Request, S3Result, StdError, TrailingHeaders, s3_error};

use super::errors::create_client_error;

const CHECKSUM_PREFIX: &str = "x-amz-checksum-";
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// `s3s` holds a whole aws-chunked chunk or form in memory, at a size that the client chooses.
const MAX_UNDECODED_BYTES: usize = 16 << 20;

/// The bytes that `s3s` has read from the socket since it last yielded any.
#[derive(Clone, Default)]
struct UndecodedBytes(Arc<AtomicUsize>);

/// Makes a body fail once `s3s` buffers more than [`MAX_UNDECODED_BYTES`] of it.
pub fn limit_buffering(mut request: Request<Incoming>) -> Request<Body> {
    if request.body().size_hint().upper().is_some_and(|length| length <= MAX_UNDECODED_BYTES as u64)
    {
        return request.map(Body::from);
    }
    let undecoded = UndecodedBytes::default();
    request.extensions_mut().insert(undecoded.clone());
    let count_bytes = move |bytes: Result<Bytes, hyper::Error>| {
        let bytes = bytes.map_err(io::Error::other)?;
        if undecoded.0.fetch_add(bytes.len(), Relaxed) > MAX_UNDECODED_BYTES {
            return Err(io::Error::other(format!(
                "an encoded chunk exceeds {MAX_UNDECODED_BYTES} bytes"
            )));
        }
        Ok(Frame::data(bytes))
    };
    request.map(|body| Body::http_body(StreamBody::new(body.into_data_stream().map(count_bytes))))
}

/// The one `x-amz-checksum-*` value of a request, sent as a header or announced as a trailer.
struct ExpectedChecksum {
    name: String,
    header_value: Option<HeaderValue>,
    trailers: Option<TrailingHeaders>,
    hasher: ChecksumHasher,
}

impl ExpectedChecksum {
    fn parse(headers: &HeaderMap, trailers: Option<TrailingHeaders>) -> S3Result<Option<Self>> {
        let trailer_name = headers
            .get("x-amz-trailer")
            .and_then(|value| value.to_str().ok())
            .map(str::to_ascii_lowercase);
        let mut algorithms =
            (headers.keys().map(|name| name.as_str()).chain(trailer_name.as_deref()))
                .filter_map(|name| name.strip_prefix(CHECKSUM_PREFIX))
                .filter(|suffix| !matches!(*suffix, "algorithm" | "mode" | "type"));
        let Some(algorithm) = algorithms.next() else { return Ok(None) };
        if algorithms.next().is_some() {
            return Err(s3_error!(InvalidRequest, "Expected a single x-amz-checksum- header."));
        }
        let mut hasher = ChecksumHasher::default();
        match algorithm {
            "crc32" => hasher.crc32 = Some(Default::default()),
            "crc32c" => hasher.crc32c = Some(Default::default()),
            "crc64nvme" => hasher.crc64nvme = Some(Default::default()),
            "sha1" => hasher.sha1 = Some(Default::default()),
            "sha256" => hasher.sha256 = Some(Default::default()),
            _ => {
                return Err(s3_error!(
                    NotImplemented,
                    "The checksum algorithm {algorithm} is not supported."
                ));
            }
        }
        let name = format!("{CHECKSUM_PREFIX}{algorithm}");
        Ok(Some(Self { header_value: headers.get(&name).cloned(), name, trailers, hasher }))
    }

    fn verify(self) -> S3Result<()> {
        let Self { name, header_value, trailers, hasher } = self;
        let expected = header_value
            .or_else(|| trailers?.take()?.remove(&name))
            .ok_or_else(|| s3_error!(IncompleteBody, "The announced trailer {name} is missing."))?;
        let sums = hasher.finalize();
        let actual = [
            sums.checksum_crc32,
            sums.checksum_crc32c,
            sums.checksum_crc64nvme,
            sums.checksum_sha1,
            sums.checksum_sha256,
        ];
        if actual.into_iter().flatten().any(|actual| expected == actual) {
            Ok(())
        } else {
            Err(s3_error!(BadDigest, "The body does not match {name}."))
        }
    }
}

pub struct VerifiedBody {
    source: StreamingBlob,
    unread_size: u64,
    checksum: Option<Box<ExpectedChecksum>>,
    undecoded: Option<UndecodedBytes>,
}

impl VerifiedBody {
    pub fn new<T>(
        request: &S3Request<T>,
        source: Option<StreamingBlob>,
        size: u64,
    ) -> S3Result<Self> {
        Ok(Self {
            source: source.unwrap_or_else(|| Body::empty().into()),
            unread_size: size,
            checksum: ExpectedChecksum::parse(&request.headers, request.trailing_headers.clone())?
                .map(Box::new),
            undecoded: request.extensions.get().cloned(),
        })
    }

    /// The stream ends without an error only if the whole body is valid.
    pub fn into_stream(self) -> impl Stream<Item = S3Result<Bytes>> {
        futures::stream::try_unfold(self, |mut body| async {
            Ok(body.read_next().await?.map(|bytes| (bytes, body)))
        })
    }

    async fn read_next(&mut self) -> S3Result<Option<Bytes>> {
        let next = tokio::time::timeout(IDLE_TIMEOUT, self.source.next()).await.map_err(|_| {
            s3_error!(RequestTimeout, "No body bytes arrived for {IDLE_TIMEOUT:?}.")
        })?;
        let length_error =
            || s3_error!(IncompleteBody, "The body does not have the declared length.");
        let Some(bytes) = next.transpose().map_err(convert_body_error)? else {
            if self.unread_size > 0 {
                return Err(length_error());
            }
            return self
                .checksum
                .take()
                .map_or(Ok(()), |checksum| checksum.verify())
                .map(|()| None);
        };
        self.unread_size =
            self.unread_size.checked_sub(bytes.len() as u64).ok_or_else(length_error)?;
        if let Some(checksum) = &mut self.checksum {
            checksum.hasher.update(&bytes);
        }
        if let Some(undecoded) = &self.undecoded {
            undecoded.0.store(0, Relaxed);
        }
        Ok(Some(bytes))
    }
}

/// `s3s` does not export its stream error types, so their variants are recognized by name.
fn convert_body_error(error: StdError) -> S3Error {
    let causes = std::iter::successors(Some(&*error as &dyn Error), |&error| error.source());
    let description = causes.last().map(ToString::to_string).unwrap_or_default();
    if description.contains("Sha256Mismatch") {
        create_client_error(
            "XAmzContentSHA256Mismatch",
            "The body does not match x-amz-content-sha256.".into(),
        )
    } else if description.contains("SignatureMismatch") {
        s3_error!(SignatureDoesNotMatch, "A chunk of the body does not match its signature.")
    } else {
        s3_error!(IncompleteBody, "The body is truncated or malformed: {description}")
    }
}
