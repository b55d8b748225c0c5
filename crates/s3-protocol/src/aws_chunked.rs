//! Decodes an `aws-chunked` body as it arrives, whatever the size of its chunks.
//!
//! A chunk's data is passed on before its signature can be verified. Invariant: the end of the body
//! is reported only after every signature has been, and nothing is committed before that.

use std::io;
use std::task::{Context, Poll, ready};

use groupstore_types::ReadBody;
use http::HeaderMap;
use sha2::{Digest, Sha256};

use crate::body::convert_body_error;
use crate::checksums::Trailers;
use crate::headers::parse_header;
use crate::signing::ChunkVerifier;
use crate::{S3Error, S3Result, s3_error};

const MAX_HEADER_LENGTH: usize = 1 << 10;
const MAX_TRAILERS_LENGTH: usize = 2 << 10;
const SIGNATURE_EXTENSION: &str = "chunk-signature=";

#[derive(Clone, Copy)]
enum State {
    /// The line break that ends the previous chunk, if there is one, and the next chunk's size.
    Header {
        follows_chunk: bool,
    },
    Data {
        remaining_length: u64,
    },
    Trailers,
    End,
}

pub struct AwsChunkDecoder {
    state: State,
    /// The received part of a chunk's header, or of the trailers.
    framing: Vec<u8>,
    verifier: Option<Box<ChunkVerifier>>,
    /// The digest so far and the signature of the current chunk, if chunks are signed.
    chunk_hasher: Sha256,
    chunk_signature: String,
    pub trailers: Trailers,
}

fn create_error(reason: &str) -> S3Error {
    s3_error!(IncompleteBody, "The aws-chunked body is invalid: {reason}.")
}

impl AwsChunkDecoder {
    pub fn new(verifier: Option<Box<ChunkVerifier>>) -> Self {
        Self {
            state: State::Header { follows_chunk: false },
            framing: Vec::new(),
            verifier,
            chunk_hasher: Sha256::new(),
            chunk_signature: String::new(),
            trailers: Trailers::default(),
        }
    }

    /// See [`ReadBody::poll_read`].
    pub fn poll_read(
        &mut self,
        source: &mut impl ReadBody<Error = io::Error>,
        context: &mut Context,
        buffer: &mut Vec<u8>,
        max_length: usize,
    ) -> Poll<S3Result<usize>> {
        let mut poll_source = |buffer: &mut Vec<u8>, max_length| {
            buffer.reserve(max_length);
            source.poll_read(context, buffer, max_length).map_err(convert_body_error)
        };
        loop {
            match self.state {
                State::Header { follows_chunk } => {
                    let start = if follows_chunk { 2 } else { 0 };
                    let missing_length = self.count_missing_header_bytes(start);
                    if missing_length == 0 {
                        self.start_chunk(start)?;
                    } else if self.framing.len() > MAX_HEADER_LENGTH {
                        return Poll::Ready(Err(create_error("a chunk's header is too long")));
                    } else if ready!(poll_source(&mut self.framing, missing_length))? == 0 {
                        return Poll::Ready(Err(create_error("it ends before its last chunk")));
                    }
                }
                State::Data { remaining_length: 0 } => {
                    self.verify_chunk()?;
                    self.state = State::Header { follows_chunk: true };
                }
                State::Data { remaining_length } => {
                    let max_length = remaining_length.min(max_length as u64) as usize;
                    let length = ready!(poll_source(buffer, max_length))?;
                    if length == 0 {
                        return Poll::Ready(Err(create_error("it ends inside a chunk")));
                    }
                    if self.verifier.is_some() {
                        self.chunk_hasher.update(&buffer[buffer.len() - length..]);
                    }
                    self.state = State::Data { remaining_length: remaining_length - length as u64 };
                    return Poll::Ready(Ok(length));
                }
                State::Trailers if self.framing.len() > MAX_TRAILERS_LENGTH => {
                    return Poll::Ready(Err(create_error("its trailers are too long")));
                }
                State::Trailers => {
                    if ready!(poll_source(&mut self.framing, 256))? == 0 {
                        let trailers = self.parse_trailers()?;
                        self.trailers.get_or_init(|| trailers);
                        self.state = State::End;
                    }
                }
                State::End => return Poll::Ready(Ok(0)),
            }
        }
    }

    /// A lower bound on the rest of the header line that begins at `start`. Reading no more than
    /// this lets a chunk's data go from the source straight into its final buffer.
    fn count_missing_header_bytes(&self, start: usize) -> usize {
        match self.framing.get(start..).unwrap_or_default() {
            [] => start + "0\r\n".len() - self.framing.len(),
            [.., b'\n'] => 0,
            [.., b'\r'] => 1,
            // A shorter signature fails its verification.
            line if self.verifier.is_some() && line.ends_with(SIGNATURE_EXTENSION.as_bytes()) => 64,
            _ => 1,
        }
    }

    fn start_chunk(&mut self, start: usize) -> S3Result {
        let (separator, line) = self.framing.split_at(start);
        if !b"\r\n".starts_with(separator) {
            return Err(create_error("a chunk is longer than its size"));
        }
        let line = (str::from_utf8(line).ok().and_then(|line| line.strip_suffix("\r\n")))
            .ok_or_else(|| create_error("a chunk's header does not end in CRLF"))?;
        let (digits, extension) = line.split_once(';').unwrap_or((line, ""));
        let length = (u64::from_str_radix(digits, 16).ok().filter(|_| !digits.starts_with('+')))
            .ok_or_else(|| create_error("a chunk's size is not a hexadecimal number"))?;
        let signature = extension.strip_prefix(SIGNATURE_EXTENSION).unwrap_or_default();
        signature.clone_into(&mut self.chunk_signature);
        self.framing.clear();
        self.state = State::Data { remaining_length: length };
        if length == 0 {
            self.verify_chunk()?;
            self.state = State::Trailers;
        }
        Ok(())
    }

    fn verify_chunk(&mut self) -> S3Result {
        let Some(verifier) = &mut self.verifier else { return Ok(()) };
        verifier.verify_chunk(std::mem::take(&mut self.chunk_hasher), &self.chunk_signature)
    }

    /// Clients differ in their line endings, and minio-go puts an empty line before the signature.
    fn parse_trailers(&mut self) -> S3Result<HeaderMap> {
        let mut trailers = HeaderMap::new();
        let text = String::from_utf8_lossy(&self.framing);
        for line in text.lines().filter(|line| !line.is_empty()) {
            let (name, value) = line.split_once(':').unwrap_or_default();
            let (name, value) = parse_header(name, value.trim_ascii().as_bytes())?;
            if trailers.insert(name, value).is_some() {
                return Err(create_error("a trailer is repeated"));
            }
        }
        let signature = trailers.remove("x-amz-trailer-signature");
        if let Some(verifier) = self.verifier.as_mut().filter(|_| !trailers.is_empty()) {
            let mut fields: Vec<_> =
                trailers.iter().map(|(name, value)| (name.as_str(), value.as_bytes())).collect();
            fields.sort_unstable();
            let mut hasher = Sha256::new();
            for (name, value) in fields {
                hasher.update([name.as_bytes(), b":", value, b"\n"].concat());
            }
            let signature = signature.as_ref().and_then(|value| value.to_str().ok());
            verifier.verify_trailers(hasher, signature.unwrap_or_default())?;
        }
        Ok(trailers)
    }
}
