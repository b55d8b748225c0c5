//! Browser uploads: a `multipart/form-data` POST of fields, and then one file that is streamed.
//!
//! Invariant: the end of the file is reported only if its size is one that the policy allows.

use std::future::poll_fn;
use std::io;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use futures::{Stream, StreamExt, stream};
use groupstore_types::ReadBody;
use http::header;
use multer::{Field, Multipart};

use crate::body::{MAX_DATA_SIZE, convert_body_error};
use crate::form_disposition::Disposition;
pub use crate::form_policy::FormFields;
use crate::form_policy::MAX_FIELD_BYTES;
use crate::headers::get_text;
use crate::signing::Proof;
use crate::{Head, S3Error, S3Result, s3_error};

/// The parser holds about this much of a file, outside the memory budget for bodies.
const BLOCK_LENGTH: usize = 8 << 10;
/// What the parser may read without yielding any of the file.
const MAX_UNPARSED_BYTES: usize = 2 * MAX_FIELD_BYTES + BLOCK_LENGTH;

pub struct Form<'a> {
    pub fields: FormFields,
    pub file: FormFile<'a>,
}

pub struct FormFile<'a> {
    field: Field<'a>,
    limiter: Arc<ReadLimiter>,
    /// Parsed, but not yet read.
    remainder: Bytes,
    received_size: u64,
    allowed_sizes: RangeInclusive<u64>,
}

fn convert_form_error(error: multer::Error) -> S3Error {
    match error {
        multer::Error::StreamReadFailed(source) => match source.downcast() {
            Ok(error) => *error,
            Err(source) => s3_error!(MalformedPOSTRequest, "Cannot read the form: {source}"),
        },
        error => s3_error!(MalformedPOSTRequest, "The form is malformed: {error}"),
    }
}

/// `multer` reads for as long as its source is ready. This gives it a block only when it needs one.
#[derive(Default)]
struct ReadLimiter {
    needs_block: AtomicBool,
    /// The bytes that were read since the parser last yielded a part of the file.
    unparsed_length: AtomicUsize,
}

impl ReadLimiter {
    fn stream_blocks(
        self: Arc<Self>,
        mut body: impl ReadBody<Error = io::Error>,
    ) -> impl Stream<Item = S3Result<Vec<u8>>> {
        stream::poll_fn(move |context| {
            if !self.needs_block.load(Relaxed) {
                return Poll::Pending;
            }
            let mut block = Vec::with_capacity(BLOCK_LENGTH);
            let poll = body.poll_read(context, &mut block, BLOCK_LENGTH);
            let length = ready!(poll).map_err(convert_body_error)?;
            self.needs_block.store(false, Relaxed);
            if self.unparsed_length.fetch_add(length, Relaxed) > MAX_UNPARSED_BYTES {
                Err(s3_error!(
                    MaxPostPreDataLengthExceededError,
                    "More than {MAX_UNPARSED_BYTES} bytes precede the file."
                ))?;
            }
            Poll::Ready((length > 0).then_some(Ok(block)))
        })
    }

    /// Polls the parser until it is ready, or until the source that it needs is not.
    fn poll_parser<T>(&self, mut poll_step: impl FnMut() -> Poll<T>) -> Poll<T> {
        loop {
            let poll = poll_step();
            if poll.is_ready() || self.needs_block.swap(true, Relaxed) {
                return poll;
            }
        }
    }
}

async fn read_fields<'a>(
    parser: &mut Multipart<'a>,
    bucket: &str,
) -> S3Result<(FormFields, Field<'a>)> {
    let mut fields = FormFields::default();
    while let Some(field) = parser.next_field().await.map_err(convert_form_error)? {
        let disposition = field.headers().get(header::CONTENT_DISPOSITION);
        let Some(Disposition { field_name: Some(name), file_name }) =
            disposition.and_then(|value| Disposition::parse(value.as_bytes()))
        else {
            return Err(s3_error!(
                MalformedPOSTRequest,
                "Each field needs a well-formed Content-Disposition with a name in UTF-8."
            ));
        };
        let name = name.to_ascii_lowercase();
        if name == "file" {
            fields.finish_fields(file_name.as_deref(), bucket)?;
            return Ok((fields, field));
        }
        let value = String::from_utf8(field.bytes().await.map_err(convert_form_error)?.into())
            .map_err(|_| s3_error!(InvalidArgument, "The field {name} is not UTF-8."))?;
        fields.insert_field(name, value)?;
    }
    Err(s3_error!(InvalidArgument, "The form has no field named file."))
}

impl<'a> Form<'a> {
    /// Reads `body` up to the start of the file, and makes `head` that of the equivalent PUT.
    /// Whatever follows the file is ignored, as on AWS.
    pub async fn read(
        head: &mut Head<'_>,
        body: impl ReadBody<Error = io::Error> + Send + 'a,
    ) -> S3Result<Self> {
        let content_type = get_text(&head.headers, header::CONTENT_TYPE).unwrap_or_default();
        let boundary = multer::parse_boundary(content_type).map_err(convert_form_error)?;
        let limiter = Arc::new(ReadLimiter::default());
        let mut parser = Multipart::new(limiter.clone().stream_blocks(body), boundary);
        let (fields, field) = {
            let mut read = pin!(read_fields(&mut parser, &head.bucket));
            poll_fn(|context| limiter.poll_parser(|| read.as_mut().poll(context))).await?
        };
        fields.apply_to_head(head)?;
        let file = FormFile {
            field,
            limiter,
            remainder: Bytes::new(),
            received_size: 0,
            allowed_sizes: 0..=MAX_DATA_SIZE,
        };
        Ok(Self { fields, file })
    }

    /// Verifies the policy's signature, checks the fields against it, and limits the file's size.
    pub fn verify_policy(&mut self, secret_key: &str, now_unix_seconds: u64) -> S3Result<Proof> {
        let proof = self.fields.verify_signature(secret_key)?;
        let (min_size, max_size) = self.fields.check_policy(now_unix_seconds)?.into_inner();
        self.file.allowed_sizes = min_size..=max_size.min(MAX_DATA_SIZE);
        Ok(proof)
    }
}

impl ReadBody for FormFile<'_> {
    type Error = S3Error;

    fn poll_read(
        &mut self,
        context: &mut Context,
        buffer: &mut Vec<u8>,
        max_length: usize,
    ) -> Poll<S3Result<usize>> {
        let (min_size, max_size) = self.allowed_sizes.clone().into_inner();
        while self.remainder.is_empty() {
            match ready!(self.limiter.poll_parser(|| self.field.poll_next_unpin(context))) {
                Some(block) => self.remainder = block.map_err(convert_form_error)?,
                None if self.received_size >= min_size => return Poll::Ready(Ok(0)),
                None => Err(s3_error!(EntityTooSmall, "The file is below {min_size} bytes."))?,
            }
            self.limiter.unparsed_length.store(0, Relaxed);
            self.received_size += self.remainder.len() as u64;
            if self.received_size > max_size {
                Err(s3_error!(EntityTooLarge, "The file exceeds {max_size} bytes."))?;
            }
        }
        let length = max_length.min(self.remainder.len());
        buffer.extend_from_slice(&self.remainder[..length]);
        self.remainder.advance(length);
        Poll::Ready(Ok(length))
    }
}
