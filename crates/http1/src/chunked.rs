//! Decodes chunked framing, which `Transfer-Encoding` and `aws-chunked` share.
//!
//! Invariant: it buffers one line and none of a chunk's data, and reads nothing past the last line.

use std::io;
use std::task::{Context, Poll, ready};

use super::head::parse_number;
use groupstore_types::ReadBody;

const MAX_LINE_LENGTH: usize = 1 << 10;
const MAX_TRAILER_COUNT: u8 = 16;

#[derive(Default, Clone, Copy)]
enum State {
    #[default]
    Header,
    Data {
        remaining_length: u64,
    },
    Trailers {
        count: u8,
    },
}

pub enum ChunkEvent {
    /// A chunk begins. Trailers follow the last one, which is empty.
    Header { extension: Vec<u8>, is_last: bool },
    /// This many bytes were appended.
    Data(usize),
    /// The empty line after the trailers, which are ignored.
    End,
}

#[derive(Default)]
pub struct ChunkDecoder {
    state: State,
    line: Vec<u8>,
}

fn create_error<T>(message: &str) -> Poll<io::Result<T>> {
    Poll::Ready(Err(io::Error::new(io::ErrorKind::InvalidData, message)))
}

impl ChunkDecoder {
    /// `buffer` and `max_length` are as in [`ReadBody::poll_read`].
    pub fn poll_event(
        &mut self,
        source: &mut impl ReadBody<Error = io::Error>,
        context: &mut Context,
        buffer: &mut Vec<u8>,
        max_length: usize,
    ) -> Poll<io::Result<ChunkEvent>> {
        if let State::Data { remaining_length: remaining_length @ 1.. } = &mut self.state {
            let max_length = (*remaining_length).min(max_length as u64) as usize;
            let length = ready!(poll_required(source, context, buffer, max_length))?;
            *remaining_length -= length as u64;
            return Poll::Ready(Ok(ChunkEvent::Data(length)));
        }
        loop {
            let mut line = ready!(self.poll_line(source, context))?;
            self.state = match self.state {
                State::Header => {
                    let size_length = line.iter().take_while(|byte| **byte != b';').count();
                    let extension = line.split_off(size_length);
                    // RFC 9112 allows spaces and tabs only before an extension.
                    while !extension.is_empty() && matches!(line.last(), Some(b' ' | b'\t')) {
                        line.pop();
                    }
                    let Some(length) = parse_number(&line, 16) else {
                        return create_error("a chunk's size is not a hexadecimal number");
                    };
                    let is_last = length == 0;
                    self.state = match is_last {
                        true => State::Trailers { count: 0 },
                        false => State::Data { remaining_length: length },
                    };
                    return Poll::Ready(Ok(ChunkEvent::Header { extension, is_last }));
                }
                State::Data { .. } if line.is_empty() => State::Header,
                State::Data { .. } => return create_error("a chunk is longer than its size"),
                State::Trailers { .. } if line.is_empty() => {
                    return Poll::Ready(Ok(ChunkEvent::End));
                }
                State::Trailers { count: MAX_TRAILER_COUNT } => {
                    return create_error("there are too many trailers");
                }
                State::Trailers { count } => State::Trailers { count: count + 1 },
            };
        }
    }

    /// Returns a line without its CRLF.
    fn poll_line(
        &mut self,
        source: &mut impl ReadBody<Error = io::Error>,
        context: &mut Context,
    ) -> Poll<io::Result<Vec<u8>>> {
        loop {
            match self.line[..] {
                [.., b'\r', b'\n'] => {
                    self.line.truncate(self.line.len() - 2);
                    return Poll::Ready(Ok(std::mem::take(&mut self.line)));
                }
                [.., b'\n'] | [.., b'\r', _] => return create_error("a line does not end in CRLF"),
                _ if self.line.len() == MAX_LINE_LENGTH => {
                    return create_error("a chunk header or trailer is too long");
                }
                _ => ready!(poll_required(source, context, &mut self.line, 1))?,
            };
        }
    }
}

/// Like [`ReadBody::poll_read`], but the end of `source` is an error.
pub fn poll_required(
    source: &mut impl ReadBody<Error = io::Error>,
    context: &mut Context,
    buffer: &mut Vec<u8>,
    max_length: usize,
) -> Poll<io::Result<usize>> {
    Poll::Ready(match ready!(source.poll_read(context, buffer, max_length))? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        length => Ok(length),
    })
}
