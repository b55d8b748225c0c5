//! The send queue of one connection.
//!
//! A write costs both peers far more than a small frame does. So on a busy connection, a frame
//! that is not urgent waits for the next timer tick and shares its write with other frames.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::batch::{Batch, FramePayload};
use crate::frame::Envelope;
use crate::socket::SocketWriter;
use crate::tls::TlsSession;

/// Above this many unsent bytes, a client refuses new calls and a server stops reading requests.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// This many queued bytes are worth a write of their own.
const MAX_COALESCED_BYTES: usize = 256 << 10;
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
    flush_requested: Notify,
    drained: Notify,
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
        payload: FramePayload,
        delivery: Delivery,
        session: Option<&TlsSession>,
    ) {
        let mut queue = self.queue.lock();
        let was_empty = queue.frame_count == 0;
        queue.byte_count += queue.batch.push_frame(envelope, header, payload, session);
        queue.frame_count += 1;
        let is_urgent = delivery == Delivery::Immediate || queue.byte_count >= MAX_COALESCED_BYTES;
        let became_urgent = is_urgent && !std::mem::replace(&mut queue.is_urgent, true);
        drop(queue);
        if was_empty {
            self.filled.notify_one();
        } else if became_urgent {
            self.flush_requested.notify_waiters();
        }
    }

    /// Frees the unsent frames of a connection that has failed.
    pub fn discard_frames(&self) {
        *self.queue.lock() = Queue::default();
    }

    /// Writes queued frames to `socket` until it fails.
    pub async fn write_frames(&self, mut socket: SocketWriter) -> io::Result<()> {
        let mut batch = Batch::default();
        let now = Instant::now();
        let mut rate = FrameRate { window_start: now, frame_count: 0, busy_until: now };
        loop {
            self.filled.notified().await;
            let (now, flush_requested) = (Instant::now(), self.flush_requested.notified());
            if now < rate.busy_until && !self.queue.lock().is_urgent {
                let _ = timeout(COALESCING_DELAY, flush_requested).await;
            }
            {
                let mut queue = self.queue.lock();
                std::mem::swap(&mut batch, &mut queue.batch);
                queue.is_urgent = false;
                rate.record_frames(std::mem::take(&mut queue.frame_count), now);
            }
            let record_progress = |written_length| {
                self.queue.lock().byte_count -= written_length;
                self.drained.notify_one();
            };
            socket.send_batch(&batch, record_progress).await?;
            batch.clear();
        }
    }
}
