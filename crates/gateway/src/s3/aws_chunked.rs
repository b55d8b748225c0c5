//! Decodes an `aws-chunked` body as it arrives, whatever the size of its chunks.
//!
//! A chunk's data is passed on before its signature can be verified. Invariant: the end of the body
//! is reported only after every signature has been, and nothing is committed before that.

use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use http::HeaderMap;
use s3s::{S3Result, s3_error};
use sha2::{Digest, Sha256};

use super::body::convert_body_error;
use super::headers::parse_header;
use super::signing::v4::ChunkVerifier;
use groupstore_http1::{ChunkDecoder, ChunkEvent, RequestBody};
use groupstore_object_store::objects::ReadBody;

const MAX_TRAILERS_LENGTH: usize = 2 << 10;

/// Set at the end of the body.
pub type Trailers = Arc<OnceLock<HeaderMap>>;

#[derive(Default)]
pub struct AwsChunkDecoder {
    framing: ChunkDecoder,
    verifier: Option<Box<ChunkVerifier>>,
    /// The digest so far and the signature of the current chunk, if chunks are signed.
    signed_chunk: Option<(Sha256, Vec<u8>)>,
    /// Set after the last chunk.
    trailer_bytes: Option<Vec<u8>>,
    pub trailers: Trailers,
}

impl AwsChunkDecoder {
    pub fn new(verifier: Option<Box<ChunkVerifier>>) -> Self {
        Self { verifier, ..Default::default() }
    }

    /// See [`ReadBody::poll_read`].
    pub fn poll_read(
        &mut self,
        source: &mut RequestBody,
        context: &mut Context,
        buffer: &mut Vec<u8>,
        max_length: usize,
    ) -> Poll<S3Result<usize>> {
        while self.trailers.get().is_none() {
            if let Some(bytes) = &mut self.trailer_bytes {
                let poll = source.poll_read(context, bytes, MAX_TRAILERS_LENGTH);
                let length = ready!(poll).map_err(convert_body_error)?;
                if bytes.len() > MAX_TRAILERS_LENGTH {
                    Err(s3_error!(InvalidRequest, "Trailers exceed {MAX_TRAILERS_LENGTH} bytes."))?;
                } else if length == 0 {
                    let trailers = parse_trailers(bytes, self.verifier.as_deref_mut())?;
                    self.trailers.get_or_init(|| trailers);
                }
                continue;
            }
            let poll = self.framing.poll_event(source, context, buffer, max_length);
            match ready!(poll).map_err(convert_body_error)? {
                ChunkEvent::Data(length) => {
                    if let Some((hasher, _)) = &mut self.signed_chunk {
                        hasher.update(&buffer[buffer.len() - length..]);
                    }
                    return Poll::Ready(Ok(length));
                }
                ChunkEvent::Header { extension, is_last } => {
                    self.start_chunk(&extension, is_last)?
                }
                ChunkEvent::End => unreachable!("the framing is not polled after the last chunk"),
            }
        }
        Poll::Ready(Ok(0))
    }

    fn start_chunk(&mut self, extension: &[u8], is_last: bool) -> S3Result {
        if let Some(verifier) = &mut self.verifier {
            let signature = extension.strip_prefix(b";chunk-signature=").unwrap_or_default();
            let previous_chunk = self.signed_chunk.replace((Sha256::new(), signature.into()));
            let last_chunk = self.signed_chunk.take_if(|_| is_last);
            for (data, signature) in previous_chunk.into_iter().chain(last_chunk) {
                verifier.verify_chunk(data, signature)?;
            }
        }
        self.trailer_bytes = is_last.then(Vec::new);
        Ok(())
    }
}

/// Clients differ in their line endings, and minio-go puts an empty line before the signature.
fn parse_trailers(bytes: &[u8], verifier: Option<&mut ChunkVerifier>) -> S3Result<HeaderMap> {
    let mut trailers = HeaderMap::new();
    for line in String::from_utf8_lossy(bytes).lines().filter(|line| !line.is_empty()) {
        let (name, value) = line.split_once(':').unwrap_or_default();
        trailers.extend([parse_header(name, value.trim_ascii().as_bytes())?]);
    }
    let signature = trailers.remove("x-amz-trailer-signature");
    if let Some(verifier) = verifier.filter(|_| !trailers.is_empty()) {
        let mut fields: Vec<_> =
            trailers.iter().map(|(name, value)| (name.as_str(), value.as_bytes())).collect();
        fields.sort_unstable();
        let mut hasher = Sha256::new();
        for (name, value) in fields {
            hasher.update([name.as_bytes(), b":", value, b"\n"].concat());
        }
        let signature = signature.map(|value| value.as_bytes().into()).unwrap_or_default();
        verifier.verify_trailers(hasher, signature)?;
    }
    Ok(trailers)
}
