//! Bounds the threads that one disk can block, so that a hung disk leaves the others theirs.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;

use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinHandle;

/// How the future that this thread is polling makes a blocking call.
#[derive(Clone, Copy)]
enum CallMode {
    /// It hands the call to a thread of the pool.
    Delegate,
    /// It first asks [`run_on_own_thread`] for a thread.
    RequestThread,
    ThreadRequested,
    /// It has its own thread, and blocks that.
    Block,
}

thread_local! {
    static CALL_MODE: Cell<CallMode> = const { Cell::new(CallMode::Delegate) };
}

/// Runs `future`, and moves it to a thread of its own at its first blocking call, so that no
/// wakeup lies between two calls. On a simulated disk it makes no such call, and stays in the task.
pub async fn run_on_own_thread<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> T {
    let mut future = Box::pin(future);
    let poll_in_task = poll_fn(|context| {
        CALL_MODE.set(CallMode::RequestThread);
        let poll = future.as_mut().poll(context);
        match CALL_MODE.replace(CallMode::Delegate) {
            CallMode::ThreadRequested if poll.is_pending() => Poll::Ready(None),
            _ => poll.map(Some),
        }
    });
    if let Some(output) = poll_in_task.await {
        return output;
    }
    let (_caller_guard, caller_dropped) = oneshot::channel::<()>();
    let task = tokio::task::spawn_blocking(move || {
        CALL_MODE.set(CallMode::Block);
        let output = Handle::current().block_on(async {
            tokio::select! {
                biased;
                _ = caller_dropped => None,
                output = future => Some(output),
            }
        });
        CALL_MODE.set(CallMode::Delegate);
        output
    });
    join_blocking_task(task).await.expect("the caller still waits")
}

/// Returns whether the caller may block its thread, after moving to one if it can.
async fn acquire_own_thread() -> bool {
    poll_fn(|context| match CALL_MODE.get() {
        CallMode::Delegate => Poll::Ready(false),
        CallMode::Block => Poll::Ready(true),
        CallMode::RequestThread | CallMode::ThreadRequested => {
            CALL_MODE.set(CallMode::ThreadRequested);
            // A combinator on the new thread may poll only the futures that were woken.
            context.waker().wake_by_ref();
            Poll::Pending
        }
    })
    .await
}

async fn join_blocking_task<T>(task: JoinHandle<T>) -> T {
    match task.await {
        Ok(output) => output,
        // Only the runtime's shutdown cancels work, and that also drops the caller.
        Err(error) if error.is_cancelled() => std::future::pending().await,
        Err(error) => std::panic::resume_unwind(error.into_panic()),
    }
}

/// A share of Tokio's blocking pool. Work that waits for a thread holds none, and can be cancelled.
#[derive(Clone)]
pub struct ThreadLimit {
    permits: Arc<Semaphore>,
}

impl ThreadLimit {
    pub fn new(thread_count: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(thread_count)) }
    }

    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if acquire_own_thread().await {
            let result = work();
            // Lets `run_on_own_thread` stop here if its caller was dropped meanwhile.
            tokio::task::yield_now().await;
            return result;
        }
        let permit =
            self.permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            work()
        });
        join_blocking_task(task).await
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

#[cfg(test)]
#[tokio::test]
async fn future_moves_to_one_thread_at_its_first_blocking_call() {
    let get_thread_id = || std::thread::current().id();
    let limit = ThreadLimit::new(0);
    let [before, first_call, between, second_call] = run_on_own_thread(async move {
        let run_call = async || limit.run(move || Ok(get_thread_id())).await.unwrap();
        [get_thread_id(), run_call().await, get_thread_id(), run_call().await]
    })
    .await;
    assert_eq!(before, get_thread_id());
    assert_ne!(first_call, before);
    assert_eq!([between, second_call], [first_call; 2]);
}
