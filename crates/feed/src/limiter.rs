//! Bounds what one target can take of a gateway, however many buckets and shards use it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

use crate::transfer_window::{TransferPermit, TransferWindow};

/// A failed request keeps its permit for at least this long. That bounds the rate of requests, and
/// so the CPU time, of a target that fails at once.
const MIN_FAILURE_DURATION: Duration = Duration::from_millis(250);
/// One for a retry, and one for a first attempt.
const MIN_PERMIT_COUNT: usize = 2;
/// Larger objects have a window of their own, so that they block no smaller ones.
const MAX_SMALL_TRANSFER_BYTES: u64 = 8 << 20;

/// Each request to the target needs a permit. Waiters are served in their order of arrival.
pub struct TargetLimiter {
    permit_count: usize,
    permits: Arc<Semaphore>,
    /// Half as many, so that what keeps failing leaves the other half to everything else.
    retry_permits: Arc<Semaphore>,
    /// Three quarters of those, so that no other retry waits behind a queue of dead letters.
    letter_permits: Arc<Semaphore>,
    success_count: AtomicU64,
    small_transfers: TransferWindow,
    large_transfers: TransferWindow,
}

/// Dropping it counts as neither a success nor a failure.
pub struct TargetPermit<'a> {
    limiter: &'a TargetLimiter,
    permit: OwnedSemaphorePermit,
    retry_permit: Option<OwnedSemaphorePermit>,
    letter_permit: Option<OwnedSemaphorePermit>,
    acquired_at: Instant,
}

/// Each target's share of `connection_limit`, up to `max_permit_count`. The shares are fixed, so that
/// no number of silent targets delays another. They are powers of two, so that they rarely change.
pub fn compute_permit_count(
    connection_limit: usize,
    target_count: usize,
    max_permit_count: usize,
) -> usize {
    let share = (connection_limit / target_count.max(1)).clamp(MIN_PERMIT_COUNT, max_permit_count);
    1 << share.ilog2()
}

impl TargetLimiter {
    pub fn new(permit_count: usize) -> Self {
        assert!(permit_count >= MIN_PERMIT_COUNT, "permit_count={permit_count} is too low");
        Self {
            permit_count,
            permits: Arc::new(Semaphore::new(permit_count)),
            retry_permits: Arc::new(Semaphore::new(permit_count / 2)),
            letter_permits: Arc::new(Semaphore::new((permit_count * 3 / 8).max(1))),
            success_count: AtomicU64::new(0),
            small_transfers: TransferWindow::default(),
            large_transfers: TransferWindow::default(),
        }
    }

    pub fn get_permit_count(&self) -> usize {
        self.permit_count
    }

    /// If it has risen while a request kept failing, the request is at fault and not the target.
    pub fn get_success_count(&self) -> u64 {
        self.success_count.load(Relaxed)
    }

    /// An upload needs this permit too.
    pub async fn acquire_transfer_permit(&self, byte_count: u64) -> TransferPermit<'_> {
        let is_small = byte_count <= MAX_SMALL_TRANSFER_BYTES;
        let window = if is_small { &self.small_transfers } else { &self.large_transfers };
        window.acquire_permit(byte_count).await
    }

    /// `is_retry` says that the caller's previous attempt failed.
    pub async fn acquire_permit(&self, is_retry: bool) -> TargetPermit<'_> {
        let retry_permit =
            if is_retry { Some(acquire_owned_permit(&self.retry_permits).await) } else { None };
        let permit = acquire_owned_permit(&self.permits).await;
        TargetPermit {
            limiter: self,
            permit,
            retry_permit,
            letter_permit: None,
            acquired_at: Instant::now(),
        }
    }

    /// For the retry of a single dead letter.
    pub async fn acquire_letter_permit(&self) -> TargetPermit<'_> {
        let letter_permit = Some(acquire_owned_permit(&self.letter_permits).await);
        TargetPermit { letter_permit, ..self.acquire_permit(true).await }
    }
}

async fn acquire_owned_permit(semaphore: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    semaphore.clone().acquire_owned().await.expect("the semaphore is never closed")
}

impl TargetPermit<'_> {
    pub fn finish(self, is_success: bool) {
        let Self { limiter, permit, retry_permit, letter_permit, acquired_at } = self;
        if is_success {
            limiter.success_count.fetch_add(1, Relaxed);
        } else {
            tokio::spawn(async move {
                sleep_until(acquired_at + MIN_FAILURE_DURATION).await;
                drop((permit, retry_permit, letter_permit));
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn retries_take_half_of_the_permits_and_a_failure_delays_the_release() {
        let limiter = TargetLimiter::new(2);
        let retry = limiter.acquire_permit(true).await;
        assert!(limiter.acquire_permit(true).now_or_never().is_none());
        let first_attempt = limiter.acquire_permit(false).await;
        assert!(limiter.acquire_permit(false).now_or_never().is_none());

        let start = Instant::now();
        first_attempt.finish(true);
        retry.finish(false);
        drop(limiter.acquire_permit(false).await);
        assert_eq!((start.elapsed(), limiter.get_success_count()), (Duration::ZERO, 1));
        drop(limiter.acquire_permit(true).await);
        assert_eq!(start.elapsed(), MIN_FAILURE_DURATION);
    }

    #[test]
    fn the_shares_of_all_targets_fit_in_the_limit() {
        for target_count in 1..=1000 {
            let permit_count = compute_permit_count(4096, target_count, 256);
            assert!(permit_count * target_count <= 4096, "target_count={target_count}");
        }
        assert_eq!(compute_permit_count(4096, 1, 256), 256);
    }
}
