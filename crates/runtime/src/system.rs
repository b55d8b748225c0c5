//! The wall clock, randomness and the blocking executor.

use std::time::SystemTime;

pub trait System: Send + Sync {
    /// Milliseconds since the Unix epoch. May jump in either direction.
    fn get_unix_time_ms(&self) -> u64;

    fn fill_random(&self, bytes: &mut [u8]);

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);
}

/// The real clock, a cryptographic generator and Tokio's blocking pool.
pub struct OperatingSystem;

impl System for OperatingSystem {
    fn get_unix_time_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        rand::fill(bytes);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(work);
    }
}
