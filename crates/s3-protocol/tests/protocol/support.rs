//! Builds requests and bodies in memory. The fuzz targets use this file too.

use std::io;
use std::task::{Context, Poll};

use groupstore_s3_protocol::Domains;
use groupstore_types::{ReadBody, read_body};
use http::request::Parts;

pub fn create_parts(method: &str, target: &str, headers: &[(&str, &str)]) -> Parts {
    let mut builder = http::Request::builder().method(method).uri(target);
    for (name, value) in headers {
        builder = builder.header(*name, *value);
    }
    builder.body(()).unwrap().into_parts().0
}

pub fn create_domains() -> Domains {
    Domains::new(&["s3.amazonaws.com".into()])
}

/// A body that arrives in pieces of at most `piece_length` bytes, and is pending before each.
pub struct PiecewiseBody<'a> {
    bytes: &'a [u8],
    piece_length: usize,
    is_ready: bool,
}

impl<'a> PiecewiseBody<'a> {
    pub fn new(bytes: &'a [u8], piece_length: usize) -> Self {
        Self { bytes, piece_length, is_ready: false }
    }
}

impl ReadBody for PiecewiseBody<'_> {
    type Error = io::Error;

    fn poll_read(
        &mut self,
        context: &mut Context,
        buffer: &mut Vec<u8>,
        max_length: usize,
    ) -> Poll<io::Result<usize>> {
        assert_ne!(max_length, 0);
        if !std::mem::take(&mut self.is_ready) {
            self.is_ready = true;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let length = self.bytes.len().min(self.piece_length).min(max_length);
        buffer.extend_from_slice(self.bytes.split_off(..length).unwrap());
        Poll::Ready(Ok(length))
    }
}

pub fn read_to_end<B: ReadBody>(mut body: B, max_length: usize) -> Result<Vec<u8>, B::Error> {
    let mut bytes = Vec::new();
    loop {
        match futures::executor::block_on(read_body(&mut body, &mut bytes, max_length))? {
            0 => return Ok(bytes),
            length => assert!(length <= max_length),
        }
    }
}
