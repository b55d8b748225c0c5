//! Bounds the number of connections, and times out those that wait for their client.
//!
//! A connection records each wait in its slot, and a periodic sweep expires the waits that are too
//! long. Invariant: only a wait for the client can expire, never a request that is being served.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WaitKind {
    /// For the first byte of a request.
    Idle,
    /// For the rest of a head or a handshake. Progress does not restart it.
    Head,
    /// For the first byte of a body.
    BodyStart,
    /// For more of a body. Each received byte restarts it.
    Body,
    /// For the end of bytes that are dropped. Progress does not restart it.
    Discard,
    /// For room in the socket. Each acknowledged byte restarts it.
    Response,
}

struct Wait {
    kind: WaitKind,
    /// The number of bytes that the client had sent or acknowledged at `start`.
    progress: u64,
    start: Instant,
    /// `None` once the wait has expired.
    waker: Option<Waker>,
}

/// Aligned, so that workers share no cache line.
#[derive(Default)]
#[repr(align(64))]
struct Entry(Mutex<Option<Wait>>);

pub struct SlotTable {
    entries: Box<[Entry]>,
    free_indexes: Mutex<Vec<usize>>,
    /// One permit per free index.
    permits: Semaphore,
}

impl SlotTable {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self {
            entries: (0..capacity).map(|_| Entry::default()).collect(),
            free_indexes: Mutex::new((0..capacity).collect()),
            permits: Semaphore::new(capacity),
        })
    }

    pub fn capacity(&self) -> usize {
        self.entries.len()
    }

    pub fn count_free_slots(&self) -> usize {
        self.permits.available_permits()
    }

    /// Waits in arrival order.
    pub async fn acquire_slot(self: &Arc<Self>) -> Slot {
        self.take_slot(self.permits.acquire().await.expect("the semaphore is never closed"))
    }

    pub fn try_acquire_slot(self: &Arc<Self>) -> Option<Slot> {
        Some(self.take_slot(self.permits.try_acquire().ok()?))
    }

    fn take_slot(self: &Arc<Self>, permit: SemaphorePermit) -> Slot {
        permit.forget();
        let index = self.free_indexes.lock().pop().expect("a permit implies a free index");
        Slot { table: self.clone(), index, is_waiting: false }
    }

    /// Makes each connection that waits to write check whether its client has acknowledged more
    /// bytes, for which the kernel raises no event.
    pub fn wake_writers(&self) {
        for Entry(wait) in &self.entries {
            if let Some(Wait { kind: WaitKind::Response, waker: Some(waker), .. }) = &*wait.lock() {
                waker.wake_by_ref();
            }
        }
    }

    /// Fails the waits for which `should_expire(kind, duration)` is true with `TimedOut`.
    pub fn expire_waits(
        &self,
        now: Instant,
        mut should_expire: impl FnMut(WaitKind, Duration) -> bool,
    ) {
        for Entry(wait) in &self.entries {
            let take_waker = |wait: &mut Wait| {
                wait.waker.take_if(|_| should_expire(wait.kind, now - wait.start))
            };
            let waker = wait.lock().as_mut().and_then(take_waker);
            waker.into_iter().for_each(Waker::wake);
        }
    }
}

pub struct Slot {
    table: Arc<SlotTable>,
    index: usize,
    is_waiting: bool,
}

impl Slot {
    /// Runs `step`, which precedes the connection's first request, as a [`WaitKind::Head`].
    pub async fn wait_for_handshake<T>(
        &mut self,
        step: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let mut step = pin!(step);
        let result = poll_fn(|context| match step.as_mut().poll(context) {
            Poll::Pending => self.poll_expiry(WaitKind::Head, 0, context).map(Err),
            ready => ready,
        })
        .await;
        self.end_wait();
        result
    }

    /// Starts a wait, or continues it if `kind` and `progress` are unchanged.
    pub(super) fn poll_expiry(
        &mut self,
        kind: WaitKind,
        progress: u64,
        context: &Context,
    ) -> Poll<io::Error> {
        self.is_waiting = true;
        let mut entry = self.table.entries[self.index].0.lock();
        let wait = entry.as_mut().filter(|wait| wait.kind == kind && wait.progress == progress);
        match wait.map(|wait| &mut wait.waker) {
            Some(None) => return Poll::Ready(io::ErrorKind::TimedOut.into()),
            Some(Some(waker)) => waker.clone_from(context.waker()),
            None => {
                let waker = Some(context.waker().clone());
                *entry = Some(Wait { kind, progress, start: Instant::now(), waker });
            }
        }
        Poll::Pending
    }

    pub(super) fn end_wait(&mut self) {
        if std::mem::take(&mut self.is_waiting) {
            *self.table.entries[self.index].0.lock() = None;
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.end_wait();
        self.table.free_indexes.lock().push(self.index);
        self.table.permits.add_permits(1);
    }
}
