//! The send queue of one connection.
//!
//! A write costs both peers far more than a small frame does. So on a busy connection, a frame
//! that is not urgent waits for the next timer tick and shares its write with other frames.

use std::io::{self, IoSlice};
use std::time::Duration;

use bytes::Bytes;
use groupstore_types::Payload;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::frame::{Envelope, encode_head};

/// Above this many unsent bytes, a client refuses new calls and a server stops reading requests.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// This many queued bytes are worth a write of their own.
const MAX_COALESCED_BYTES: usize = 256 << 10;
/// Copying a shorter segment costs less than its own element of a vectored write.
const MIN_SHARED_SEGMENT_LENGTH: usize = 1024;
/// Bounds the buffer that a connection keeps after a burst.
const MAX_RETAINED_CAPACITY: usize = 64 << 10;
/// Tokio rounds this up to its next millisecond tick.
const COALESCING_DELAY: Duration = Duration::from_micros(1);
/// A connection is busy while it sends this many frames per [`RATE_WINDOW`].
const MIN_BUSY_FRAME_COUNT: u32 = 16;
const RATE_WINDOW: Duration = Duration::from_millis(16);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Delivery {
    Immediate,
    Coalesced,
}

#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
    urged: Notify,
    drained: Notify,
}

/// The frames of one write.
#[derive(Default)]
struct Batch {
    /// Frame heads and short segments.
    copied_bytes: Vec<u8>,
    /// Each with the offset in `copied_bytes` that it precedes.
    shared_segments: Vec<(usize, Bytes)>,
}

impl Batch {
    /// Returns the length of the frame.
    fn push_frame(
        &mut self,
        envelope: Envelope,
        header: &impl Serialize,
        payload: Payload,
    ) -> usize {
        let start = self.copied_bytes.len();
        encode_head(&mut self.copied_bytes, envelope, header, &payload);
        let frame_length = self.copied_bytes.len() - start + payload.len();
        for segment in payload.into_segments() {
            if segment.len() < MIN_SHARED_SEGMENT_LENGTH {
                self.copied_bytes.extend_from_slice(&segment);
            } else {
                self.shared_segments.push((self.copied_bytes.len(), segment));
            }
        }
        frame_length
    }

    fn list_slices(&self) -> Vec<IoSlice<'_>> {
        let (mut slices, mut start) = (Vec::with_capacity(2 * self.shared_segments.len() + 1), 0);
        for (end, segment) in &self.shared_segments {
            slices.extend([&self.copied_bytes[start..*end], segment].map(IoSlice::new));
            start = *end;
        }
        slices.push(IoSlice::new(&self.copied_bytes[start..]));
        slices.retain(|slice| !slice.is_empty());
        slices
    }

    fn clear(&mut self) {
        self.shared_segments.clear();
        self.copied_bytes.clear();
        self.copied_bytes.shrink_to(MAX_RETAINED_CAPACITY);
    }
}

#[derive(Default)]
struct Queue {
    batch: Batch,
    /// Includes the batch that is being written.
    byte_count: usize,
    frame_count: u32,
    is_urgent: bool,
}

struct FrameRate {
    window_start: Instant,
    frame_count: u32,
    busy_until: Instant,
}

impl FrameRate {
    fn record_frames(&mut self, frame_count: u32, now: Instant) {
        self.frame_count += frame_count;
        if self.frame_count >= MIN_BUSY_FRAME_COUNT {
            if now < self.window_start + RATE_WINDOW {
                self.busy_until = now + RATE_WINDOW;
            }
            (self.window_start, self.frame_count) = (now, 0);
        }
    }
}

impl Outbox {
    pub fn get_queued_bytes(&self) -> usize {
        self.queue.lock().byte_count
    }

    pub fn is_full(&self) -> bool {
        self.get_queued_bytes() >= MAX_QUEUED_BYTES
    }

    pub async fn wait_for_capacity(&self) {
        while self.is_full() {
            self.drained.notified().await;
        }
    }

    pub fn push_frame(
        &self,
        envelope: Envelope,
        header: &impl Serialize,
        payload: Payload,
        delivery: Delivery,
    ) {
        let mut queue = self.queue.lock();
        let was_empty = queue.frame_count == 0;
        queue.byte_count += queue.batch.push_frame(envelope, header, payload);
        queue.frame_count += 1;
        let is_urgent = delivery == Delivery::Immediate || queue.byte_count >= MAX_COALESCED_BYTES;
        let became_urgent = is_urgent && !std::mem::replace(&mut queue.is_urgent, true);
        drop(queue);
        if was_empty {
            self.filled.notify_one();
        } else if became_urgent {
            self.urged.notify_waiters();
        }
    }

    /// Frees the unsent frames of a connection that has failed.
    pub fn discard_frames(&self) {
        *self.queue.lock() = Queue::default();
    }

    /// Writes queued frames to `stream` until it fails.
    pub async fn write_frames(&self, mut stream: impl AsyncWrite + Unpin) -> io::Result<()> {
        let mut batch = Batch::default();
        let now = Instant::now();
        let mut rate = FrameRate { window_start: now, frame_count: 0, busy_until: now };
        loop {
            self.filled.notified().await;
            let (now, urged) = (Instant::now(), self.urged.notified());
            if now < rate.busy_until && !self.queue.lock().is_urgent {
                let _ = timeout(COALESCING_DELAY, urged).await;
            }
            {
                let mut queue = self.queue.lock();
                std::mem::swap(&mut batch, &mut queue.batch);
                queue.is_urgent = false;
                rate.record_frames(std::mem::take(&mut queue.frame_count), now);
            }
            let mut slices = batch.list_slices();
            let mut remaining = &mut slices[..];
            while !remaining.is_empty() {
                let written_length = stream.write_vectored(remaining).await?;
                if written_length == 0 {
                    return Err(io::ErrorKind::WriteZero.into());
                }
                IoSlice::advance_slices(&mut remaining, written_length);
                self.queue.lock().byte_count -= written_length;
                self.drained.notify_one();
            }
            stream.flush().await?;
            batch.clear();
        }
    }
}
