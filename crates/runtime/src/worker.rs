//! Identifies the single-threaded runtimes of a process, so that each can have its own connections.

use std::cell::Cell;

pub const MAX_WORKER_COUNT: usize = 256;

thread_local! {
    static WORKER_INDEX: Cell<usize> = const { Cell::new(0) };
}

/// Returns 0 on a thread that never called [`set_worker_index`].
pub fn get_worker_index() -> usize {
    WORKER_INDEX.get()
}

pub fn set_worker_index(worker_index: usize) {
    assert!(worker_index < MAX_WORKER_COUNT, "worker_index={worker_index} is out of range");
    WORKER_INDEX.set(worker_index);
}
