//! Bounds the time for which admitted requests wait behind refused bodies in their worker.
//!
//! A refused body must still be received and decrypted. A request needs several rounds of its worker's
//! tasks, so thousands of refusals in each round would make it time out. Each round therefore takes a
//! fraction of the backlog, oldest first. A fixed number per round would delay refusals by seconds
//! (`journal/admission.md`).

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::Semaphore;

/// About 20 ms of work. With fewer, uploads take the CPU time of refusals, whose backlog then lasts.
const MIN_REFUSALS_PER_ROUND: u32 = 192;
/// A refusal waits for about this many rounds at most.
const MAX_ROUND_COUNT: u32 = 4;
/// A refusal that is already this late, such as after a wait for a slot, is not delayed further.
const MAX_PREVIOUS_DELAY: Duration = Duration::from_millis(500);
const PERMITS_PER_ROUND: u32 = 1 << 24;

pub struct RefusalQueue {
    permits: Semaphore,
    waiter_count: AtomicU32,
}

impl Default for RefusalQueue {
    fn default() -> Self {
        Self { permits: Semaphore::new(PERMITS_PER_ROUND as usize), waiter_count: 0.into() }
    }
}

impl RefusalQueue {
    /// `previous_delay` is the request's age. Must not be cancelled while the worker keeps running.
    pub async fn wait_for_turn(&self, previous_delay: Duration) {
        if previous_delay >= MAX_PREVIOUS_DELAY {
            return;
        }
        let waiter_count = self.waiter_count.fetch_add(1, Relaxed);
        let refusals_per_round = MIN_REFUSALS_PER_ROUND + waiter_count / MAX_ROUND_COUNT;
        let _permits = self.permits.acquire_many(PERMITS_PER_ROUND / refusals_per_round).await;
        tokio::task::yield_now().await;
        self.waiter_count.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
#[tokio::test]
async fn request_of_several_rounds_overtakes_a_backlog_of_refusals() {
    let queue = std::sync::Arc::new(RefusalQueue::default());
    let refusals = Vec::from_iter((0..20 * MIN_REFUSALS_PER_ROUND).map(|_| {
        let queue = queue.clone();
        tokio::spawn(async move { queue.wait_for_turn(Duration::ZERO).await })
    }));
    let request = tokio::spawn(async move {
        for _ in 0..5 {
            tokio::task::yield_now().await;
        }
        let finished_count = refusals.iter().filter(|refusal| refusal.is_finished()).count();
        futures::future::try_join_all(refusals).await.unwrap();
        finished_count
    });
    let finished_count = request.await.unwrap();
    assert!(
        (1..=10 * MIN_REFUSALS_PER_ROUND as usize).contains(&finished_count),
        "{finished_count}"
    );
}
