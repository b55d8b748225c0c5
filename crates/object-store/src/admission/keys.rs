//! The shares and the configured limits of access keys.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::num::NonZeroU64;
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::RefusalReason;
use crate::thresholds::{KEY_BURST_DURATION, MAX_QUIET_KEY_USAGE};

/// The hash of an access key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyId(u64);

impl KeyId {
    pub fn new(access_key: &str) -> Self {
        Self(BuildHasherDefault::<DefaultHasher>::new().hash_one(access_key))
    }
}

/// Counts the slots that each access key has recently asked for. Only authenticated keys get an entry.
#[derive(Default)]
pub struct KeyShares {
    counts: BTreeMap<KeyId, u64>,
    max_count: u64,
}

impl KeyShares {
    /// Returns the key's slots as a fraction of the busiest key's, which is 1 for the only key.
    pub fn get_usage(&self, key_id: KeyId) -> f32 {
        let count = self.counts.get(&key_id).copied().unwrap_or(0);
        (count + 1) as f32 / (self.max_count + 1) as f32
    }

    pub fn has_quiet_key(&self) -> bool {
        self.counts.keys().any(|key_id| self.get_usage(*key_id) < MAX_QUIET_KEY_USAGE)
    }

    pub fn record_admission(&mut self, key_id: KeyId, slot_count: usize) {
        let count = self.counts.entry(key_id).or_default();
        *count += slot_count as u64;
        self.max_count = self.max_count.max(*count);
    }

    /// Halves the counts `period_count` times, and forgets idle keys.
    pub fn decay_counts(&mut self, period_count: u32) {
        self.counts.retain(|_, count| {
            *count = count.unbounded_shr(period_count);
            *count > 0
        });
        self.max_count = self.max_count.unbounded_shr(period_count);
    }
}

/// The most that one gateway serves to one access key: `ACCESS_KEY:requests=100,bytes=10MB`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct KeyLimit {
    pub access_key: String,
    pub requests_per_second: Option<NonZeroU64>,
    /// Counts the bodies of uploads and downloads together.
    pub bytes_per_second: Option<NonZeroU64>,
}

#[derive(Debug, thiserror::Error)]
#[error("expected ACCESS_KEY:requests=COUNT,bytes=SIZE with one or both rates above 0, got {0:?}")]
pub struct KeyLimitSyntaxError(String);

impl FromStr for KeyLimit {
    type Err = KeyLimitSyntaxError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_key_limit(text).ok_or_else(|| KeyLimitSyntaxError(text.into()))
    }
}

fn parse_key_limit(text: &str) -> Option<KeyLimit> {
    let (access_key, rates) = text.split_once(':').filter(|(key, _)| !key.is_empty())?;
    let mut requests_per_second = None;
    let mut bytes_per_second = None;
    for rate in rates.split(',') {
        let previous_rate = match rate.split_once('=')? {
            ("requests", count) => requests_per_second.replace(count.parse().ok()?),
            ("bytes", size) => {
                bytes_per_second.replace(NonZeroU64::new(size.parse::<ByteSize>().ok()?.as_u64())?)
            }
            _ => return None,
        };
        if previous_rate.is_some() {
            return None;
        }
    }
    Some(KeyLimit { access_key: access_key.into(), requests_per_second, bytes_per_second })
}

/// A token bucket that can go into debt, so that a running transfer is never cut.
struct RateLimiter {
    units_per_second: NonZeroU64,
    /// When the bucket is full again.
    full_at: Mutex<Instant>,
}

impl RateLimiter {
    fn new(units_per_second: NonZeroU64) -> Self {
        Self { units_per_second, full_at: Instant::now().into() }
    }

    fn is_empty(&self) -> bool {
        *self.full_at.lock() >= Instant::now() + KEY_BURST_DURATION
    }

    fn take_units(&self, unit_count: u64) {
        let seconds = unit_count as f64 / self.units_per_second.get() as f64;
        let mut full_at = self.full_at.lock();
        *full_at = Instant::now().max(*full_at) + Duration::from_secs_f64(seconds);
    }
}

/// Enforces a [`KeyLimit`].
pub struct KeyLimiter {
    requests: Option<RateLimiter>,
    bytes: Option<RateLimiter>,
}

impl KeyLimiter {
    pub fn new(limit: &KeyLimit) -> Self {
        Self {
            requests: limit.requests_per_second.map(RateLimiter::new),
            bytes: limit.bytes_per_second.map(RateLimiter::new),
        }
    }

    pub fn admit_request(&self) -> Result<(), RefusalReason> {
        if self.requests.as_ref().is_some_and(RateLimiter::is_empty) {
            return Err(RefusalReason::KeyRequestLimit);
        }
        if self.bytes.as_ref().is_some_and(RateLimiter::is_empty) {
            return Err(RefusalReason::KeyByteLimit);
        }
        self.requests.iter().for_each(|limiter| limiter.take_units(1));
        Ok(())
    }

    pub fn charge_bytes(&self, length: u64) {
        self.bytes.iter().for_each(|limiter| limiter.take_units(length));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_limit_accepts_either_rate_and_rejects_malformed_text() {
        let limit: KeyLimit = "GS1:bytes=2KiB,requests=5".parse().unwrap();
        let rates = [limit.requests_per_second, limit.bytes_per_second];
        assert_eq!((&*limit.access_key, rates), ("GS1", [5, 2048].map(NonZeroU64::new)));
        assert_eq!("GS1:requests=5".parse::<KeyLimit>().unwrap().bytes_per_second, None);
        for text in
            ["GS1", "GS1:", ":bytes=1", "GS1:bytes=0", "GS1:rate=1", "GS1:requests=1,requests=2"]
        {
            assert!(text.parse::<KeyLimit>().is_err(), "{text}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn limiter_allows_one_second_of_burst_and_then_its_rate() {
        let limiter = KeyLimiter::new(&"GS1:requests=10,bytes=1000".parse().unwrap());
        let count_admitted = || (0..100).filter(|_| limiter.admit_request().is_ok()).count();
        assert_eq!(count_admitted(), 10);
        assert_eq!(limiter.admit_request(), Err(RefusalReason::KeyRequestLimit));
        tokio::time::advance(Duration::from_millis(300)).await;
        assert_eq!(count_admitted(), 3);

        limiter.charge_bytes(5000);
        tokio::time::advance(Duration::from_secs(4)).await;
        assert_eq!(limiter.admit_request(), Err(RefusalReason::KeyByteLimit));
        tokio::time::advance(Duration::from_millis(1)).await;
        assert_eq!(count_admitted(), 10);
    }
}
