//! The send queue of one connection.
//!
//! A write costs both peers far more than a short frame does, so one write takes all queued frames.

use std::future::poll_fn;
use std::io;
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Notify;

use crate::batch::{Batch, FramePayload};
use crate::frame::Envelope;
use crate::socket::SocketWriter;
use crate::tls::TlsSession;

/// Above this many unsent bytes, a client refuses new calls and a server stops reading requests.
const MAX_QUEUED_BYTES: usize = 64 << 20;

#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    drained: Notify,
}

#[derive(Default)]
struct Queue {
    batch: Batch,
    /// Includes the batch that is being written.
    byte_count: usize,
    writer: Option<Waker>,
}

/// A message to encode.
pub struct OutgoingFrame<'a, H> {
    pub envelope: Envelope,
    pub header: &'a H,
    pub payload: FramePayload,
    /// Needed only for a payload with a MAC.
    pub session: Option<&'a TlsSession>,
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

    /// Queues `frame`, to be written with all frames before it as soon as the socket is free.
    pub fn send_frame(&self, frame: OutgoingFrame<impl Serialize>) {
        let OutgoingFrame { envelope, header, payload, session } = frame;
        let mut queue = self.queue.lock();
        queue.byte_count += queue.batch.push_frame(envelope, header, payload, session);
        let writer = queue.writer.take();
        drop(queue);
        writer.into_iter().for_each(Waker::wake);
    }

    /// Frees the unsent frames of a connection that has failed. The byte count is meaningless
    /// afterward, so a limit on it applies only after a check for that failure.
    pub fn discard_frames(&self) {
        self.queue.lock().batch = Batch::default();
    }

    /// Writes queued frames to `socket` until it fails.
    pub async fn write_frames(&self, mut socket: SocketWriter) -> io::Result<()> {
        let mut batch = Batch::default();
        loop {
            poll_fn(|context| {
                let mut queue = self.queue.lock();
                if queue.batch.is_empty() {
                    queue.writer = Some(context.waker().clone());
                    return Poll::Pending;
                }
                std::mem::swap(&mut batch, &mut queue.batch);
                Poll::Ready(())
            })
            .await;
            let record_progress = |written_length| {
                let mut queue = self.queue.lock();
                if queue.byte_count >= MAX_QUEUED_BYTES {
                    self.drained.notify_one();
                }
                queue.byte_count -= written_length;
            };
            socket.send_batch(&batch, record_progress).await?;
            batch.clear();
        }
    }
}
