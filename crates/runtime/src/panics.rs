//! Decides whether a panic ends the process.
//!
//! A background task that has panicked would leave a node running without it, so a panic aborts.
//! The exception is work for one request, which fails alone.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{self, AssertUnwindSafe};
use std::pin::pin;
use std::task::Poll;

thread_local! {
    static IS_ISOLATED: Cell<bool> = const { Cell::new(false) };
}

/// The work panicked. The panic's message is already in the log.
#[derive(Debug, PartialEq, Eq)]
pub struct Panicked;

/// From now on, a panic outside [`isolate_panic`] calls `flush_log` and aborts the process.
pub fn abort_on_panic(flush_log: fn()) {
    let default_hook = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        default_hook(information);
        if !IS_ISOLATED.get() {
            flush_log();
            std::process::abort();
        }
    }));
}

/// Runs `future`, and returns an error if it panics. Pass a large future as a pinned reference.
pub async fn isolate_panic<F: Future>(future: F) -> Result<F::Output, Panicked> {
    let mut future = pin!(future);
    poll_fn(|context| {
        let was_isolated = IS_ISOLATED.replace(true);
        let result = panic::catch_unwind(AssertUnwindSafe(|| future.as_mut().poll(context)));
        IS_ISOLATED.set(was_isolated);
        result.map_or(Poll::Ready(Err(Panicked)), |poll| poll.map(Ok))
    })
    .await
}
