//! Bounds the threads that one disk can block, so that a hung disk leaves the others theirs.

use std::io;
use std::sync::Arc;

use groupstore_runtime::polling::PollRequest;
use tokio::sync::Semaphore;

/// A share of Tokio's blocking pool. Work that waits for a thread holds none, and can be cancelled.
#[derive(Clone)]
pub struct ThreadLimit {
    permits: Arc<Semaphore>,
    /// Whether the caller's thread handles a result at once, even if it polls at intervals.
    is_urgent: bool,
}

impl ThreadLimit {
    fn new(thread_count: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(thread_count)), is_urgent: false }
    }

    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let permit =
            self.permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let poll_request = self.is_urgent.then(PollRequest::for_current_thread);
        let task = tokio::task::spawn_blocking(move || {
            let _guards = (permit, poll_request);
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
            // The disk is idle until the next write or sync starts.
            writes: ThreadLimit { is_urgent: true, ..ThreadLimit::new(12) },
            frees: ThreadLimit::new(12),
        }
    }
}

#[cfg(test)]
#[test]
fn cancelled_reads_of_a_hung_disk_block_neither_its_writes_nor_another_disk() {
    use std::time::Duration;

    use tokio::time::timeout;

    const POOL_THREAD_COUNT: usize = 64;
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().max_blocking_threads(POOL_THREAD_COUNT).build().unwrap();
    runtime.block_on(async {
        let hung_disk = DiskThreads::default();
        let good_disk = DiskThreads::default();
        // Each read blocks until its sender is dropped.
        let mut senders = Vec::new();
        for _ in 0..2 * POOL_THREAD_COUNT {
            let (sender, receiver) = std::sync::mpsc::channel::<()>();
            senders.push(sender);
            let read = hung_disk.reads.run(move || Ok(receiver.recv()));
            assert!(timeout(Duration::from_millis(1), read).await.is_err());
        }
        for limit in [&hung_disk.writes, &good_disk.reads] {
            let result = timeout(Duration::from_secs(30), limit.run(|| Ok(()))).await;
            result.expect("the blocking pool has a free thread").unwrap();
        }
    });
}
