//! Correlates log lines across processes, and bounds their rate.

use std::fmt;
use std::num::NonZeroU64;
use std::sync::Mutex;
use std::time::{Duration, Instant};

#[doc(hidden)]
pub use tracing;

const MIN_LOG_INTERVAL: Duration = Duration::from_secs(1);

tokio::task_local! {
    static CURRENT_TRACE_ID: Option<TraceId>;
}

/// Identifies one S3 request. Clients see it as `x-amz-request-id`, and logs as `request_id`.
/// Every RPC made in its scope carries it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TraceId(pub NonZeroU64);

impl TraceId {
    pub fn get_current() -> Option<Self> {
        CURRENT_TRACE_ID.try_with(|trace_id| *trace_id).ok().flatten()
    }

    /// Makes `trace_id` current while `future` is polled.
    pub fn enter_scope<F: Future>(
        trace_id: Option<Self>,
        future: F,
    ) -> impl Future<Output = F::Output> {
        CURRENT_TRACE_ID.scope(trace_id, future)
    }
}

impl fmt::Display for TraceId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016X}", self.0)
    }
}

/// The state of one [`warn_rate_limited!`](crate::warn_rate_limited) call site.
#[doc(hidden)]
pub struct LogLimiter {
    pub logged_at: Option<Instant>,
    pub suppressed_count: u64,
}

/// If a line is due, returns the number of lines suppressed since the previous one.
#[doc(hidden)]
pub fn admit_line(limiter: &Mutex<LogLimiter>) -> Option<u64> {
    let mut limiter = limiter.lock().ok()?;
    if limiter.logged_at.is_some_and(|time| time.elapsed() < MIN_LOG_INTERVAL) {
        limiter.suppressed_count += 1;
        return None;
    }
    limiter.logged_at = Some(Instant::now());
    Some(std::mem::take(&mut limiter.suppressed_count))
}

/// Like `tracing::warn!`, but at most once per second for each call site.
#[macro_export]
macro_rules! warn_rate_limited {
    ($($argument:tt)+) => {{
        use $crate::logging::{LogLimiter, admit_line};
        static LIMITER: std::sync::Mutex<LogLimiter> =
            std::sync::Mutex::new(LogLimiter { logged_at: None, suppressed_count: 0 });
        if let Some(suppressed_count) = admit_line(&LIMITER) {
            $crate::logging::tracing::warn!(suppressed_count, $($argument)+);
        }
    }};
}
