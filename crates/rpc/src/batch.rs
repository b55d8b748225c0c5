//! The encoded frames of one write. Performs no I/O.

use bytes::Bytes;
use groupstore_runtime::FileRange;
use groupstore_types::Payload;
use serde::Serialize;

use crate::Transport;
use crate::frame::{Envelope, encode_head};
use crate::tls::TlsSession;

/// Copying a shorter segment costs less than its own element of a vectored write.
const MIN_SHARED_LENGTH: usize = 1024;
/// Bounds the buffer that a connection keeps after a burst.
const MAX_RETAINED_CAPACITY: usize = 64 << 10;

/// Needs no allocation for a write of a few frames.
pub type PerWrite<T> = smallvec::SmallVec<[T; 8]>;

pub enum FramePayload {
    Bytes(Payload),
    /// Must travel on a TCP socket and outside TLS, without a MAC.
    File(FileRange),
}

impl Default for FramePayload {
    fn default() -> Self {
        Self::Bytes(Payload::default())
    }
}

enum Segment {
    Stream(Bytes),
    Detached(Bytes),
    File(FileRange),
}

/// A segment that is sent from its own buffer or file.
struct SharedSegment {
    /// The offset in [`Batch::inline_bytes`] that it precedes.
    inline_offset: usize,
    segment: Segment,
}

/// Consecutive bytes of a batch.
#[derive(Clone, Copy)]
pub enum Part<'a> {
    /// Inside TLS, if the connection has it. All other parts are outside.
    Stream(&'a [u8]),
    Detached(&'a [u8]),
    File(&'a FileRange),
}

impl Part<'_> {
    pub fn len(&self) -> usize {
        match self {
            Self::Stream(bytes) | Self::Detached(bytes) => bytes.len(),
            Self::File(range) => range.length,
        }
    }
}

#[derive(Default)]
pub struct Batch {
    /// Frame heads, MACs and short segments.
    inline_bytes: Vec<u8>,
    segments: Vec<SharedSegment>,
}

impl Batch {
    /// Returns the length of the frame.
    pub fn push_frame(
        &mut self,
        envelope: Envelope,
        header: &impl Serialize,
        payload: FramePayload,
        session: Option<&TlsSession>,
    ) -> usize {
        let length = match &payload {
            FramePayload::Bytes(payload) => payload.len(),
            FramePayload::File(range) => range.length,
        };
        let start = self.inline_bytes.len();
        encode_head(&mut self.inline_bytes, envelope, header, length);
        let is_detached = envelope.transport.is_detached(length);
        if let Some(session) = session
            && is_detached
            && envelope.transport == Transport::Authenticated
        {
            let FramePayload::Bytes(payload) = &payload else {
                panic!("call_id={} needs a MAC, which a file cannot have", envelope.call_id);
            };
            self.inline_bytes.extend(session.compute_mac(envelope.call_id, &payload.to_bytes()));
        }
        let head_end = self.inline_bytes.len();
        match payload {
            FramePayload::File(range) => {
                assert!(
                    is_detached || session.is_none(),
                    "the payload of call_id={} must stay inside TLS",
                    envelope.call_id
                );
                self.push_segment(Segment::File(range));
            }
            FramePayload::Bytes(payload) if is_detached => payload
                .into_segments()
                .for_each(|bytes| self.push_segment(Segment::Detached(bytes))),
            FramePayload::Bytes(payload) => {
                payload.into_segments().for_each(|bytes| self.push_stream_bytes(bytes))
            }
        }
        head_end - start + length
    }

    fn push_segment(&mut self, segment: Segment) {
        self.segments.push(SharedSegment { inline_offset: self.inline_bytes.len(), segment });
    }

    fn push_stream_bytes(&mut self, bytes: Bytes) {
        if bytes.len() >= MIN_SHARED_LENGTH {
            self.push_segment(Segment::Stream(bytes));
        } else {
            self.inline_bytes.extend_from_slice(&bytes);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.inline_bytes.is_empty()
    }

    /// No part is empty.
    pub fn list_parts(&self) -> PerWrite<Part<'_>> {
        let mut parts = PerWrite::with_capacity(2 * self.segments.len() + 1);
        let mut start = 0;
        for SharedSegment { inline_offset, segment } in &self.segments {
            parts.push(Part::Stream(&self.inline_bytes[start..*inline_offset]));
            parts.push(match segment {
                Segment::Stream(bytes) => Part::Stream(bytes),
                Segment::Detached(bytes) => Part::Detached(bytes),
                Segment::File(range) => Part::File(range),
            });
            start = *inline_offset;
        }
        parts.push(Part::Stream(&self.inline_bytes[start..]));
        parts.retain(|part| part.len() > 0);
        parts
    }

    pub fn clear(&mut self) {
        self.segments.clear();
        self.inline_bytes.clear();
        self.inline_bytes.shrink_to(MAX_RETAINED_CAPACITY);
    }
}
