//! Encodes and writes a response. Its length is always known in advance.

use std::future::poll_fn;
use std::io::{self, IoSlice, Write};
use std::task::Poll;
use std::time::SystemTime;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use http::StatusCode;
use httpdate::HttpDate;

use super::WaitKind;
use super::input::Input;

/// Segments that are ready share a write until it has this many bytes.
const MAX_GATHERED_LENGTH: usize = 1 << 20;

pub type Response = http::Response<ResponseBody>;

pub enum ResponseBody {
    Whole(Bytes),
    /// The connection fails unless `segments` yields exactly `length` bytes, or the method is HEAD.
    Streamed {
        length: u64,
        segments: BoxStream<'static, io::Result<Bytes>>,
    },
}

impl ResponseBody {
    pub fn get_length(&self) -> u64 {
        match self {
            Self::Whole(bytes) => bytes.len() as u64,
            Self::Streamed { length, .. } => *length,
        }
    }
}

impl Default for ResponseBody {
    fn default() -> Self {
        Self::Whole(Bytes::new())
    }
}

/// Returns the head, and the body that follows it.
pub fn encode_response(
    response: Response,
    is_head_request: bool,
    is_last: bool,
) -> (Vec<u8>, ResponseBody) {
    let (mut head, status) = (Vec::with_capacity(512), response.status());
    let mut append_line = |parts: [&[u8]; 4]| {
        parts.into_iter().for_each(|part| head.extend_from_slice(part));
        head.extend_from_slice(b"\r\n");
    };
    let reason = status.canonical_reason().unwrap_or_default();
    append_line([b"HTTP/1.1 ", status.as_str().as_bytes(), b" ", reason.as_bytes()]);
    for (name, value) in response.headers() {
        append_line([name.as_ref(), b":", b" ", value.as_bytes()]);
    }
    if is_last {
        head.extend_from_slice(b"connection: close\r\n");
    }
    let has_length = !matches!(status, StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED);
    let (length, date) = (response.body().get_length(), HttpDate::from(SystemTime::now()));
    match has_length {
        true => write!(head, "content-length: {length}\r\ndate: {date}\r\n\r\n"),
        false => write!(head, "date: {date}\r\n\r\n"),
    }
    .expect("a Vec accepts every write");
    (head, if has_length && !is_head_request { response.into_body() } else { Default::default() })
}

pub async fn write_response(
    input: &mut Input,
    head: Vec<u8>,
    body: ResponseBody,
) -> io::Result<()> {
    let kind = WaitKind::Response { body_length: body.get_length() };
    let (mut remaining_length, mut stream) = match body {
        ResponseBody::Streamed { length, segments } => (length, segments),
        ResponseBody::Whole(bytes) => {
            let slices = &mut [IoSlice::new(&head), IoSlice::new(&bytes)];
            let slice_count = if bytes.is_empty() { 1 } else { 2 };
            return write_slices(input, kind, &mut slices[..slice_count]).await;
        }
    };
    let mut segments = vec![Bytes::from(head)];
    while remaining_length > 0 || !segments.is_empty() {
        let mut gathered_length = 0;
        while remaining_length > 0 && gathered_length < MAX_GATHERED_LENGTH {
            let segment = match futures::poll!(stream.next()) {
                Poll::Ready(segment) => segment,
                Poll::Pending if segments.is_empty() => stream.next().await,
                Poll::Pending => break,
            };
            let segment = segment.ok_or(io::ErrorKind::UnexpectedEof)??;
            remaining_length = (remaining_length.checked_sub(segment.len() as u64))
                .ok_or(io::ErrorKind::InvalidData)?;
            gathered_length += segment.len();
            segments.push(segment);
        }
        let mut slices: Vec<_> = segments.iter().map(|segment| IoSlice::new(segment)).collect();
        write_slices(input, kind, &mut slices).await?;
        segments.clear();
    }
    Ok(())
}

async fn write_slices(
    input: &mut Input,
    kind: WaitKind,
    mut slices: &mut [IoSlice<'_>],
) -> io::Result<()> {
    poll_fn(|context| poll_write_all(input, kind, context, &mut slices)).await
}

/// Advances `slices` past the bytes that it writes, and flushes after the last.
pub fn poll_write_all(
    input: &mut Input,
    kind: WaitKind,
    context: &mut std::task::Context,
    slices: &mut &mut [IoSlice],
) -> Poll<io::Result<()>> {
    IoSlice::advance_slices(slices, 0);
    while !slices.is_empty() {
        let poll = input.poll_transport(kind, context, |transport, context| {
            transport.get_stream().poll_write_vectored(context, slices)
        });
        match std::task::ready!(poll)? {
            0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
            length => IoSlice::advance_slices(slices, length),
        }
    }
    input.poll_transport(kind, context, |transport, context| {
        transport.get_stream().poll_flush(context)
    })
}
