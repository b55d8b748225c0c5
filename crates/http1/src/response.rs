//! Encodes and writes a response.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, IoSlice, Write};
use std::task::{Context, Poll, ready};
use std::time::SystemTime;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use http::StatusCode;
use httpdate::HttpDate;
use smallvec::SmallVec;

use super::input::Input;
use super::socket::MAX_UNSENT_LENGTH;
use super::{Transport, WaitKind};

pub type Response = http::Response<ResponseBody>;

pub enum ResponseBody {
    Whole(Bytes),
    /// The connection fails unless `segments` yields exactly `length` bytes, or the method is HEAD.
    /// Segments that are ready share a write of about 256 KiB, and are dropped after it.
    Streamed {
        length: u64,
        segments: BoxStream<'static, io::Result<Bytes>>,
    },
    /// A body of unknown length. The head and each item are sent at once.
    Chunked(BoxStream<'static, io::Result<Bytes>>),
}

impl ResponseBody {
    pub fn get_length(&self) -> Option<u64> {
        match self {
            Self::Whole(bytes) => Some(bytes.len() as u64),
            Self::Streamed { length, .. } => Some(*length),
            Self::Chunked(_) => None,
        }
    }
}

impl Default for ResponseBody {
    fn default() -> Self {
        Self::Whole(Bytes::new())
    }
}

/// What the encoding of a response depends on.
#[derive(Clone, Copy)]
pub struct ResponseFormat {
    pub is_head_request: bool,
    /// An HTTP/1.0 client reads a body of unknown length until the connection closes.
    pub is_http_11: bool,
    pub is_last: bool,
}

/// Each thread formats the date once per second.
fn append_date_line(head: &mut Vec<u8>) {
    #[derive(Default)]
    struct DateLine {
        unix_seconds: u64,
        text: String,
    }
    thread_local! {
        static LATEST: RefCell<DateLine> = RefCell::default();
    }
    let now = SystemTime::now();
    let unix_seconds = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    LATEST.with_borrow_mut(|latest| {
        if latest.unix_seconds != unix_seconds {
            *latest = DateLine { unix_seconds, text: format!("date: {}\r\n", HttpDate::from(now)) };
        }
        head.extend_from_slice(latest.text.as_bytes());
    });
}

/// Returns the head, and the body that follows it.
pub fn encode_response(response: Response, format: ResponseFormat) -> (Vec<u8>, ResponseBody) {
    let mut head = Vec::with_capacity(512);
    let status = response.status();
    let mut append_line = |parts: [&[u8]; 4]| {
        parts.into_iter().for_each(|part| head.extend_from_slice(part));
        head.extend_from_slice(b"\r\n");
    };
    let reason = status.canonical_reason().unwrap_or_default();
    append_line([b"HTTP/1.1 ", status.as_str().as_bytes(), b" ", reason.as_bytes()]);
    for (name, value) in response.headers() {
        append_line([name.as_ref(), b":", b" ", value.as_bytes()]);
    }
    if format.is_last {
        head.extend_from_slice(b"connection: close\r\n");
    }
    let has_body = !matches!(status, StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED);
    match response.body().get_length() {
        Some(length) if has_body => write!(head, "content-length: {length}\r\n"),
        None if has_body && format.is_http_11 => write!(head, "transfer-encoding: chunked\r\n"),
        _ => Ok(()),
    }
    .expect("a Vec accepts every write");
    append_date_line(&mut head);
    head.extend_from_slice(b"\r\n");
    let sends_body = has_body && !format.is_head_request;
    (head, if sends_body { response.into_body() } else { ResponseBody::default() })
}

/// Adds the body's bytes to `sent_length` as they are written.
pub async fn write_response(
    input: &mut Input,
    head: Vec<u8>,
    body: ResponseBody,
    format: ResponseFormat,
    sent_length: &mut u64,
) -> io::Result<()> {
    match body {
        ResponseBody::Whole(bytes) => {
            let slices = &mut [IoSlice::new(&head), IoSlice::new(&bytes)];
            let slice_count = if bytes.is_empty() { 1 } else { 2 };
            write_slices(input, &mut slices[..slice_count]).await?;
            *sent_length += bytes.len() as u64;
            Ok(())
        }
        ResponseBody::Streamed { length, segments } => {
            write_segments(input, head, length, segments, sent_length).await
        }
        ResponseBody::Chunked(mut chunks) => {
            write_slices(input, &mut [IoSlice::new(&head)]).await?;
            while let Some(chunk) = chunks.try_next().await? {
                // An empty chunk would end the body.
                if format.is_http_11 && !chunk.is_empty() {
                    write_chunk(input, &chunk).await?;
                } else {
                    write_slices(input, &mut [IoSlice::new(&chunk)]).await?;
                }
                *sent_length += chunk.len() as u64;
            }
            if format.is_http_11 { write_chunk(input, &[]).await } else { Ok(()) }
        }
    }
}

async fn write_chunk(input: &mut Input, data: &[u8]) -> io::Result<()> {
    let header = format!("{:x}\r\n", data.len());
    write_slices(input, &mut [header.as_bytes(), data, b"\r\n"].map(IoSlice::new)).await
}

async fn write_segments(
    input: &mut Input,
    mut head: Vec<u8>,
    mut remaining_length: u64,
    mut stream: BoxStream<'static, io::Result<Bytes>>,
    sent_length: &mut u64,
) -> io::Result<()> {
    while remaining_length > 0 || !head.is_empty() {
        let head = std::mem::take(&mut head);
        let mut segments = SmallVec::<[Bytes; 1]>::new();
        let mut gathered_length = 0;
        while remaining_length > 0 && gathered_length < MAX_UNSENT_LENGTH {
            let segment = match futures::poll!(stream.next()) {
                Poll::Ready(segment) => segment,
                Poll::Pending if head.is_empty() && segments.is_empty() => stream.next().await,
                Poll::Pending => break,
            };
            let segment = segment.ok_or(io::ErrorKind::UnexpectedEof)??;
            remaining_length = (remaining_length.checked_sub(segment.len() as u64))
                .ok_or(io::ErrorKind::InvalidData)?;
            gathered_length += segment.len();
            segments.push(segment);
        }
        let mut slices = SmallVec::<[_; 2]>::from_slice(&[IoSlice::new(&head)]);
        slices.extend(segments.iter().map(|segment| IoSlice::new(segment)));
        write_slices(input, &mut slices).await?;
        *sent_length += gathered_length as u64;
    }
    Ok(())
}

async fn write_slices(input: &mut Input, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
    poll_fn(|context| poll_write_all(input, context, &mut slices)).await
}

/// Advances `slices` past the bytes that it writes, and flushes after the last.
pub fn poll_write_all(
    input: &mut Input,
    context: &mut Context,
    slices: &mut &mut [IoSlice],
) -> Poll<io::Result<()>> {
    IoSlice::advance_slices(slices, 0);
    while !slices.is_empty() {
        let write = |transport: &mut Transport, context: &mut Context| {
            transport.get_writer().poll_write_vectored(context, slices)
        };
        match ready!(input.poll_transport(WaitKind::Response, context, write))? {
            0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
            length => IoSlice::advance_slices(slices, length),
        }
    }
    input.poll_transport(WaitKind::Response, context, |transport, context| {
        transport.get_writer().poll_flush(context)
    })
}
