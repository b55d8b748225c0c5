//! The time that the cluster has for one request. Waiting for the client does not count.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

/// Applies to one request, or to one chunk of a long body. The rest of the promised 2 s is for the
/// queues of sockets and threads, which the gateway cannot measure.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);

tokio::task_local! {
    static REMAINING_TIMEOUT: Cell<Duration>;
}

pub fn start_deadline() -> Instant {
    Instant::now() + REMAINING_TIMEOUT.try_with(Cell::get).unwrap_or(REQUEST_TIMEOUT)
}

/// Runs `request` with one timeout for all its steps.
pub fn share_timeout<F: Future>(request: F) -> impl Future<Output = F::Output> {
    share_remaining_timeout(Duration::ZERO, request)
}

/// Like [`share_timeout`], for a request that has already waited for `queue_delay`.
pub fn share_remaining_timeout<F: Future>(
    queue_delay: Duration,
    request: F,
) -> impl Future<Output = F::Output> {
    REMAINING_TIMEOUT.scope(Cell::new(REQUEST_TIMEOUT.saturating_sub(queue_delay)), request)
}

/// Gives the next chunk of a long body the whole timeout.
pub fn renew_timeout() {
    let _ = REMAINING_TIMEOUT.try_with(|timeout| timeout.set(REQUEST_TIMEOUT));
}

/// Runs a preliminary `step`, and deducts its duration from the request's later deadlines.
pub async fn deduct_from_timeout<F: Future>(step: F) -> F::Output {
    let start = Instant::now();
    let output = step.await;
    let _ = REMAINING_TIMEOUT
        .try_with(|timeout| timeout.set(timeout.get().saturating_sub(start.elapsed())));
    output
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn only_deducted_steps_shorten_the_deadline() {
    let step_duration = Duration::from_secs(1);
    share_timeout(async {
        deduct_from_timeout(tokio::time::sleep(step_duration)).await;
        tokio::time::sleep(step_duration).await;
        assert_eq!(start_deadline() - Instant::now(), REQUEST_TIMEOUT - step_duration);
        renew_timeout();
        assert_eq!(start_deadline() - Instant::now(), REQUEST_TIMEOUT);
    })
    .await;
}
