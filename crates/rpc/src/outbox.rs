//! The send queue of one connection.

use std::io::{self, IoSlice};

use bytes::Bytes;
use groupstore_types::Payload;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use crate::frame::{Envelope, encode_head};

/// Above this many unsent bytes, a client refuses new calls and a server stops reading requests.
const MAX_QUEUED_BYTES: usize = 64 << 20;

#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
    drained: Notify,
}

#[derive(Default)]
struct Queue {
    segments: Vec<Bytes>,
    /// Includes the segments that are being written.
    byte_count: usize,
}

impl Outbox {
    pub fn is_full(&self) -> bool {
        self.queue.lock().byte_count >= MAX_QUEUED_BYTES
    }

    pub async fn wait_for_capacity(&self) {
        while self.is_full() {
            self.drained.notified().await;
        }
    }

    pub fn push_frame(&self, envelope: Envelope, header: &impl Serialize, payload: Payload) {
        let head = Bytes::from(encode_head(envelope, header, &payload));
        let mut queue = self.queue.lock();
        let was_empty = queue.segments.is_empty();
        queue.byte_count += head.len() + payload.len();
        queue.segments.push(head);
        queue.segments.extend(payload.into_segments());
        drop(queue);
        if was_empty {
            self.filled.notify_one();
        }
    }

    /// Frees the unsent frames of a connection that has failed.
    pub fn discard_frames(&self) {
        *self.queue.lock() = Queue::default();
    }

    /// Writes queued frames to `stream` until it fails.
    pub async fn write_frames(&self, mut stream: impl AsyncWrite + Unpin) -> io::Result<()> {
        let mut segments = Vec::new();
        loop {
            self.filled.notified().await;
            std::mem::swap(&mut segments, &mut self.queue.lock().segments);
            let mut slices: Vec<_> = segments.iter().map(|segment| IoSlice::new(segment)).collect();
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
            segments.clear();
        }
    }
}
