//! The encoded frames of one write. Performs no I/O.

use std::io::IoSlice;

use bytes::Bytes;
use groupstore_runtime::FileRange;
use groupstore_types::Payload;
use serde::Serialize;

use crate::frame::{Envelope, encode_head};

/// Copying a shorter segment costs less than its own element of a vectored write.
const MIN_SHARED_LENGTH: usize = 1024;
/// Copying a shorter segment costs less than the system calls of a zero-copy send.
pub const MIN_ZERO_COPY_LENGTH: usize = 24 << 10;
/// Bounds the buffer that a connection keeps after a burst.
const MAX_RETAINED_CAPACITY: usize = 64 << 10;

pub enum FramePayload {
    Copied(Payload),
    /// Requires plain TCP. The sender keeps the payload allocated until the peer has read it.
    ZeroCopy(Payload),
    /// Requires plain TCP.
    File(FileRange),
}

impl Default for FramePayload {
    fn default() -> Self {
        Self::Copied(Payload::default())
    }
}

enum Segment {
    Copied(Bytes),
    ZeroCopy(Bytes),
    File(FileRange),
}

/// Consecutive bytes of a batch that one system call can send.
pub enum Part<'a> {
    Slices(Vec<IoSlice<'a>>),
    ZeroCopy(&'a [u8]),
    File(&'a FileRange),
}

#[derive(Default)]
pub struct Batch {
    /// Frame heads and short segments.
    inline_bytes: Vec<u8>,
    /// Each with the offset in `inline_bytes` that it precedes.
    segments: Vec<(usize, Segment)>,
}

impl Batch {
    /// Returns the length of the frame.
    pub fn push_frame(
        &mut self,
        envelope: Envelope,
        header: &impl Serialize,
        payload: FramePayload,
    ) -> usize {
        let payload_length = match &payload {
            FramePayload::Copied(payload) | FramePayload::ZeroCopy(payload) => payload.len(),
            FramePayload::File(range) => range.length,
        };
        let start = self.inline_bytes.len();
        encode_head(&mut self.inline_bytes, envelope, header, payload_length);
        let head_end = self.inline_bytes.len();
        match payload {
            FramePayload::Copied(payload) => self.push_segments(payload, usize::MAX),
            FramePayload::ZeroCopy(payload) => self.push_segments(payload, MIN_ZERO_COPY_LENGTH),
            FramePayload::File(range) => self.segments.push((head_end, Segment::File(range))),
        }
        head_end - start + payload_length
    }

    fn push_segments(&mut self, payload: Payload, min_zero_copy_length: usize) {
        for bytes in payload.into_segments() {
            let offset = self.inline_bytes.len();
            if bytes.len() >= min_zero_copy_length {
                self.segments.push((offset, Segment::ZeroCopy(bytes)));
            } else if bytes.len() >= MIN_SHARED_LENGTH {
                self.segments.push((offset, Segment::Copied(bytes)));
            } else {
                self.inline_bytes.extend_from_slice(&bytes);
            }
        }
    }

    pub fn list_parts(&self) -> Vec<Part<'_>> {
        let (mut parts, mut start) = (Vec::new(), 0);
        for (offset, segment) in &self.segments {
            push_slice(&mut parts, &self.inline_bytes[start..*offset]);
            match segment {
                Segment::Copied(bytes) => push_slice(&mut parts, bytes),
                Segment::ZeroCopy(bytes) => parts.push(Part::ZeroCopy(bytes)),
                Segment::File(range) => parts.push(Part::File(range)),
            }
            start = *offset;
        }
        push_slice(&mut parts, &self.inline_bytes[start..]);
        parts
    }

    pub fn clear(&mut self) {
        self.segments.clear();
        self.inline_bytes.clear();
        self.inline_bytes.shrink_to(MAX_RETAINED_CAPACITY);
    }
}

fn push_slice<'a>(parts: &mut Vec<Part<'a>>, bytes: &'a [u8]) {
    match parts.last_mut() {
        _ if bytes.is_empty() => {}
        Some(Part::Slices(slices)) => slices.push(IoSlice::new(bytes)),
        _ => parts.push(Part::Slices(vec![IoSlice::new(bytes)])),
    }
}
