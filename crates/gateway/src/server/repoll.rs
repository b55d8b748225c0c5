//! Polls a future again at once if it was woken during its own poll.
//!
//! Hyper passes each piece of a body to the handler through a channel within one task. Tokio treats
//! that wakeup as a yield: the task goes to the back of the run queue, and often to another core.
//!
//! Invariant: a wakeup either causes another iteration here or is forwarded to the task.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::AcqRel;
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;

/// Bounds the time for which one connection occupies a thread.
const MAX_CONSECUTIVE_POLL_COUNT: usize = 16;

const IDLE: u8 = 0;
const POLLING: u8 = 1;
const WOKEN: u8 = 2;

#[derive(Default)]
struct WakeState {
    state: AtomicU8,
    task_waker: AtomicWaker,
}

impl Wake for WakeState {
    fn wake(self: Arc<Self>) {
        if self.state.swap(WOKEN, AcqRel) == IDLE {
            self.task_waker.wake();
        }
    }
}

pub async fn repoll_when_woken<F: Future>(future: F) -> F::Output {
    let mut future = pin!(future);
    let wake_state = Arc::<WakeState>::default();
    let waker = Waker::from(wake_state.clone());
    poll_fn(|context| {
        wake_state.task_waker.register(context.waker());
        for _ in 0..MAX_CONSECUTIVE_POLL_COUNT {
            wake_state.state.swap(POLLING, AcqRel);
            let poll = future.as_mut().poll(&mut Context::from_waker(&waker));
            if wake_state.state.swap(IDLE, AcqRel) != WOKEN || poll.is_ready() {
                return poll;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}
