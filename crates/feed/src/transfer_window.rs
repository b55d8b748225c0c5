//! Adapts the number of concurrent uploads to the bandwidth of the link to a target.
//!
//! With too many, each gets so little bandwidth that it times out, and then restarts from its first byte.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

const MIN_TRANSFER_COUNT: usize = 2;
const INITIAL_TRANSFER_COUNT: usize = 16;
const MAX_TRANSFER_COUNT: usize = 256;
/// A transfer is slow if it takes longer than this, and also has less than [`MIN_BYTES_PER_SECOND`].
const MAX_FAST_DURATION: Duration = Duration::from_secs(4);
const MIN_BYTES_PER_SECOND: u64 = 1 << 20;

pub struct TransferWindow {
    permits: Semaphore,
    /// The free and the acquired permits.
    permit_count: Mutex<usize>,
}

pub struct TransferPermit<'a> {
    window: &'a TransferWindow,
    permit: SemaphorePermit<'a>,
    slow_after: Instant,
}

impl Default for TransferWindow {
    fn default() -> Self {
        let permits = Semaphore::new(INITIAL_TRANSFER_COUNT);
        Self { permits, permit_count: Mutex::new(INITIAL_TRANSFER_COUNT) }
    }
}

impl TransferWindow {
    pub async fn acquire_permit(&self, byte_count: u64) -> TransferPermit<'_> {
        let permit = self.permits.acquire().await.expect("the semaphore is never closed");
        let duration =
            MAX_FAST_DURATION.max(Duration::from_secs(byte_count / MIN_BYTES_PER_SECOND));
        TransferPermit { window: self, permit, slow_after: Instant::now() + duration }
    }
}

impl TransferPermit<'_> {
    /// A slow transfer shrinks the window, whatever its result. A fast success enlarges a full one.
    pub fn finish(self, is_success: bool) {
        let TransferWindow { permits, permit_count } = self.window;
        let mut permit_count = permit_count.lock();
        let is_slow = Instant::now() > self.slow_after;
        let is_full = permits.available_permits() == 0;
        if is_slow && *permit_count > MIN_TRANSFER_COUNT {
            *permit_count -= 1;
            self.permit.forget();
        } else if !is_slow && is_success && is_full && *permit_count < MAX_TRANSFER_COUNT {
            *permit_count += 1;
            permits.add_permits(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Returns the longest duration, and the most concurrent transfers, of 1,000 on a shared link.
    async fn run_transfers(bytes_per_second: u64) -> (Duration, u64) {
        let window = TransferWindow::default();
        let running_count = Cell::new(0);
        let transfer = async |_| {
            let mut remaining_bytes = 1_000_000_u64;
            let permit = window.acquire_permit(remaining_bytes).await;
            running_count.set(running_count.get() + 1);
            let (start, initial_count) = (Instant::now(), running_count.get());
            while remaining_bytes > 0 {
                sleep(Duration::from_millis(100)).await;
                let share = bytes_per_second / 10 / running_count.get();
                remaining_bytes = remaining_bytes.saturating_sub(share);
            }
            running_count.set(running_count.get() - 1);
            permit.finish(true);
            (start.elapsed(), initial_count)
        };
        let results = join_all((0..1000).map(transfer)).await.into_iter();
        results.fold((Duration::ZERO, 0), |max, next| (max.0.max(next.0), max.1.max(next.1)))
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_follows_the_bandwidth() {
        let (max_duration, _) = run_transfers(4_000_000).await;
        assert!(max_duration < Duration::from_secs(10), "max_duration={max_duration:?}");
        assert_eq!(run_transfers(1_000_000_000).await.1, MAX_TRANSFER_COUNT as u64);
    }
}
