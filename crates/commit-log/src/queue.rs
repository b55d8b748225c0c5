//! The bounded queue between appenders and the writer's task.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::{AppendError, Record, WrittenRecord};

pub type Completion = Box<dyn FnOnce(Result<WrittenRecord, AppendError>) + Send>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    Foreground,
    /// Has its own queue, and gets a bounded part of each batch after the foreground appends.
    Background,
}

pub struct QueuedAppend {
    pub record: Record,
    pub queued_at: Instant,
    pub deadline: Option<Instant>,
    pub completion: Completion,
}

#[derive(Default)]
struct Fifo {
    appends: VecDeque<QueuedAppend>,
    byte_count: usize,
}

struct Waiter {
    waker: Waker,
    /// See [`State::has_work`].
    min_bytes: usize,
}

#[derive(Default)]
struct State {
    /// Indexed by [`Priority`].
    fifos: [Fifo; 2],
    seal_requests: Vec<oneshot::Sender<()>>,
    waiter: Option<Waiter>,
}

impl State {
    /// With `min_bytes == 0` any request is work; otherwise only that many foreground bytes are.
    fn has_work(&self, min_bytes: usize) -> bool {
        let [foreground, background] = &self.fifos;
        foreground.byte_count > min_bytes
            || min_bytes == 0 && (background.byte_count > 0 || !self.seal_requests.is_empty())
    }
}

#[derive(Default)]
pub struct AppendQueue(Mutex<State>);

impl AppendQueue {
    fn update_and_wake<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.0.lock();
        let output = update(&mut state);
        let is_ready = state.waiter.as_ref().is_some_and(|waiter| state.has_work(waiter.min_bytes));
        let waiter = state.waiter.take_if(|_| is_ready);
        drop(state);
        if let Some(Waiter { waker, .. }) = waiter {
            waker.wake();
        }
        output
    }

    pub fn push_append(&self, append: QueuedAppend, priority: Priority, max_queued_bytes: usize) {
        let refused = self.update_and_wake(|state| {
            let fifo = &mut state.fifos[priority as usize];
            if fifo.byte_count >= max_queued_bytes {
                return Some(append.completion);
            }
            fifo.byte_count += append.record.encoded_length();
            fifo.appends.push_back(append);
            None
        });
        if let Some(completion) = refused {
            completion(Err(AppendError::QueueFull { max_queued_bytes }));
        }
    }

    pub fn push_seal_request(&self, request: oneshot::Sender<()>) {
        self.update_and_wake(|state| state.seal_requests.push(request));
    }

    pub fn has_seal_requests(&self) -> bool {
        !self.0.lock().seal_requests.is_empty()
    }

    pub fn take_seal_requests(&self) -> Vec<oneshot::Sender<()>> {
        std::mem::take(&mut self.0.lock().seal_requests)
    }

    /// Moves appends to `output` until their length reaches `budget_bytes`. Returns that length.
    pub fn take_appends(
        &self,
        priority: Priority,
        budget_bytes: usize,
        output: &mut Vec<QueuedAppend>,
    ) -> usize {
        let fifo = &mut self.0.lock().fifos[priority as usize];
        let mut taken_bytes = 0;
        while taken_bytes < budget_bytes
            && let Some(append) = fifo.appends.pop_front()
        {
            taken_bytes += append.record.encoded_length();
            output.push(append);
        }
        fifo.byte_count -= taken_bytes;
        let byte_count = fifo.byte_count;
        assert_eq!(fifo.appends.is_empty(), byte_count == 0, "byte_count={byte_count} is wrong");
        taken_bytes
    }

    pub fn get_foreground_bytes(&self) -> usize {
        self.0.lock().fifos[Priority::Foreground as usize].byte_count
    }

    pub async fn wait_for_work(&self, min_bytes: usize) {
        poll_fn(|context| {
            let mut state = self.0.lock();
            if state.has_work(min_bytes) {
                return Poll::Ready(());
            }
            state.waiter = Some(Waiter { waker: context.waker().clone(), min_bytes });
            Poll::Pending
        })
        .await;
    }
}
