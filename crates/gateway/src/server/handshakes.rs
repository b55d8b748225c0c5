//! Bounds the CPU time that TLS handshakes take from requests in progress.
//!
//! A worker starts a few handshakes, and then runs its other tasks before it starts more. The newest
//! connection goes first, so a backlog delays only the connections that are in it. One that has
//! waited for [`QUEUE_TIMEOUT`] is closed: a `SlowDown` would cost the handshake itself.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

const HANDSHAKES_PER_ROUND: usize = 8;
/// Counts against the timeout of the connection's first request.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct HandshakeQueue {
    /// Oldest first. The connection limit bounds those that still wait.
    waiters: Mutex<VecDeque<oneshot::Sender<()>>>,
    has_waiters: Notify,
}

impl HandshakeQueue {
    /// Returns whether the caller may start its handshake.
    pub async fn wait_for_turn(&self) -> bool {
        let (sender, receiver) = oneshot::channel();
        {
            let mut waiters = self.waiters.lock();
            while waiters.pop_front_if(|waiter| waiter.is_closed()).is_some() {}
            waiters.push_back(sender);
        }
        self.has_waiters.notify_one();
        matches!(timeout(QUEUE_TIMEOUT, receiver).await, Ok(Ok(())))
    }

    /// Must run on the worker whose tasks wait in this queue.
    pub async fn grant_turns(&self) {
        loop {
            self.has_waiters.notified().await;
            while self.grant_round() > 0 {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Returns how many handshakes it started.
    fn grant_round(&self) -> usize {
        let mut waiters = self.waiters.lock();
        let newest_first = std::iter::from_fn(|| waiters.pop_back());
        newest_first.filter_map(|waiter| waiter.send(()).ok()).take(HANDSHAKES_PER_ROUND).count()
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn newest_connections_go_first_and_the_others_time_out() {
    let queue = HandshakeQueue::default();
    let start = tokio::time::Instant::now();
    let turns = futures::future::join_all((0..20).map(|_| queue.wait_for_turn()));
    let (turns, _) = tokio::join!(biased; turns, async { queue.grant_round() });
    assert_eq!(turns, Vec::from_iter((0..20).map(|index| index >= 20 - HANDSHAKES_PER_ROUND)));
    assert_eq!(start.elapsed(), QUEUE_TIMEOUT);
}
