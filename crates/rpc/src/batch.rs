//! The encoded frames of one write. Performs no I/O.

use std::io::IoSlice;

use bytes::Bytes;
use groupstore_types::Payload;
use serde::Serialize;

use crate::frame::{Envelope, encode_head};

/// Copying a shorter segment costs less than its own element of a vectored write.
const MIN_SHARED_LENGTH: usize = 1024;
/// Copying a shorter segment costs less than the system calls of a zero-copy send.
pub const MIN_ZERO_COPY_LENGTH: usize = 24 << 10;
/// Bounds the buffer that a connection keeps after a burst.
const MAX_RETAINED_CAPACITY: usize = 64 << 10;

struct SharedSegment {
    /// The offset in [`Batch::copied_bytes`] that this segment precedes.
    offset: usize,
    bytes: Bytes,
    is_zero_copy: bool,
}

#[derive(Default)]
pub struct Batch {
    /// Frame heads and short segments.
    copied_bytes: Vec<u8>,
    shared_segments: Vec<SharedSegment>,
}

impl Batch {
    /// Returns the length of the frame.
    pub fn push_frame(
        &mut self,
        envelope: Envelope,
        header: &impl Serialize,
        payload: Payload,
        allows_zero_copy: bool,
    ) -> usize {
        let start = self.copied_bytes.len();
        encode_head(&mut self.copied_bytes, envelope, header, &payload);
        let frame_length = self.copied_bytes.len() - start + payload.len();
        for bytes in payload.into_segments() {
            if bytes.len() < MIN_SHARED_LENGTH {
                self.copied_bytes.extend_from_slice(&bytes);
            } else {
                let is_zero_copy = allows_zero_copy && bytes.len() >= MIN_ZERO_COPY_LENGTH;
                let offset = self.copied_bytes.len();
                self.shared_segments.push(SharedSegment { offset, bytes, is_zero_copy });
            }
        }
        frame_length
    }

    /// Returns the nonempty slices to send, and for each whether to send it without a copy.
    pub fn list_slices(&self) -> (Vec<IoSlice<'_>>, Vec<bool>) {
        let max_count = 2 * self.shared_segments.len() + 1;
        let mut output = (Vec::with_capacity(max_count), Vec::with_capacity(max_count));
        let mut start = 0;
        for SharedSegment { offset, bytes, is_zero_copy } in &self.shared_segments {
            if start < *offset {
                output.extend([(IoSlice::new(&self.copied_bytes[start..*offset]), false)]);
            }
            output.extend([(IoSlice::new(bytes), *is_zero_copy)]);
            start = *offset;
        }
        if start < self.copied_bytes.len() {
            output.extend([(IoSlice::new(&self.copied_bytes[start..]), false)]);
        }
        output
    }

    pub fn clear(&mut self) {
        self.shared_segments.clear();
        self.copied_bytes.clear();
        self.copied_bytes.shrink_to(MAX_RETAINED_CAPACITY);
    }
}
