//! Bounds the threads that one disk can block, so that a hung disk leaves the others theirs.

use std::io;
use std::sync::Arc;

use tokio::sync::Semaphore;

/// A share of Tokio's blocking pool. Work that waits for a thread holds none, and can be cancelled.
#[derive(Clone)]
pub struct ThreadLimit(Arc<Semaphore>);

impl ThreadLimit {
    fn new(thread_count: usize) -> Self {
        Self(Arc::new(Semaphore::new(thread_count)))
    }

    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let permit = self.0.clone().acquire_owned().await.expect("the semaphore is never closed");
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            work()
        });
        match task.await {
            // Only the runtime's shutdown cancels work, and that also drops the caller.
            Err(error) if error.is_cancelled() => std::future::pending().await,
            result => result?,
        }
    }
}

/// Separate limits, so that a commit waits behind neither reads nor reclamation.
pub struct DiskThreads {
    pub reads: ThreadLimit,
    pub writes: ThreadLimit,
    /// Punches, removals, and closing files, which frees the blocks of a removed one.
    pub frees: ThreadLimit,
}

impl Default for DiskThreads {
    fn default() -> Self {
        Self {
            reads: ThreadLimit::new(32),
            writes: ThreadLimit::new(12),
            frees: ThreadLimit::new(12),
        }
    }
}
