//! The time that the cluster has for one request.
//!
//! Invariant: all steps of a request share one deadline. Only a wait for the client moves it, and
//! each further chunk of a long body restarts it.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

/// The rest of the promised 2 s is for the queues of sockets and threads, which the gateway cannot
/// measure.
pub const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);

tokio::task_local! {
    static DEADLINE: Cell<Instant>;
}

/// Returns the current request's deadline. Outside a request, each call starts a new timeout.
pub fn get_deadline() -> Instant {
    DEADLINE.try_with(Cell::get).unwrap_or_else(|_| Instant::now() + REQUEST_TIMEOUT)
}

/// Runs `request`, whose timeout starts when it is first polled.
pub async fn share_timeout<F: Future>(request: F) -> F::Output {
    share_timeout_since(Instant::now(), request).await
}

pub fn share_timeout_since<F: Future>(
    start: Instant,
    request: F,
) -> impl Future<Output = F::Output> {
    DEADLINE.scope(Cell::new(start + REQUEST_TIMEOUT), request)
}

pub fn restart_timeout() {
    let _ = DEADLINE.try_with(|deadline| deadline.set(Instant::now() + REQUEST_TIMEOUT));
}

pub fn extend_deadline(duration: Duration) {
    let _ = DEADLINE.try_with(|deadline| deadline.update(|time| time + duration));
}

/// Runs `step`, which waits for the client, without using up the request's timeout.
pub async fn exclude_from_timeout<F: Future>(step: F) -> F::Output {
    let start = Instant::now();
    let output = step.await;
    extend_deadline(start.elapsed());
    output
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn only_excluded_steps_move_the_deadline() {
    let step_duration = Duration::from_secs(1);
    share_timeout(async {
        exclude_from_timeout(tokio::time::sleep(10 * step_duration)).await;
        tokio::time::sleep(step_duration).await;
        assert_eq!(get_deadline() - Instant::now(), REQUEST_TIMEOUT - step_duration);
        restart_timeout();
        assert_eq!(get_deadline() - Instant::now(), REQUEST_TIMEOUT);
    })
    .await;
}
