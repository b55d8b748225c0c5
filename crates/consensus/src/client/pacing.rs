//! Makes a busy worker's calls to one node leave in one write.
//!
//! A call waits for at most a fifth of a commit's latency, and only while commands to its node are
//! frequent enough that it will share the write. So neither a light load nor a load of only
//! queries pays any latency (`journal/index-batching.md`).

use std::time::Duration;

use groupstore_runtime::{MAX_WORKER_COUNT, get_worker_index};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

const MAX_INTERVAL: Duration = Duration::from_millis(3);
const LATENCY_DIVISOR: u32 = 5;
/// The resolution of the timer.
const MIN_INTERVAL: Duration = Duration::from_millis(1);
/// The weight of the previous average is `AVERAGE_LENGTH - 1` times that of a new value.
const AVERAGE_LENGTH: u32 = 8;

struct NodeTraffic {
    interval: Duration,
    /// The average time between two commands.
    command_gap: Duration,
    last_command: Instant,
    next_release: Instant,
}

/// Aligned so that two workers share no cache line.
#[derive(Default)]
#[repr(align(128))]
struct WorkerTraffic(Mutex<FxHashMap<String, NodeTraffic>>);

pub struct CallPacer(Vec<WorkerTraffic>);

impl CallPacer {
    pub fn new() -> Self {
        Self((0..MAX_WORKER_COUNT).map(|_| WorkerTraffic::default()).collect())
    }

    /// Returns the time until which a call to `address` should wait, if any.
    pub fn schedule_call(&self, address: &str, is_write: bool, now: Instant) -> Option<Instant> {
        let mut nodes = self.0[get_worker_index()].0.lock();
        let node = nodes.get_mut(address)?;
        let gap = (now - node.last_command).min(AVERAGE_LENGTH * MAX_INTERVAL);
        let command_gap = (node.command_gap * (AVERAGE_LENGTH - 1) + gap) / AVERAGE_LENGTH;
        if is_write {
            (node.command_gap, node.last_command) = (command_gap, now);
        }
        if node.interval < MIN_INTERVAL || command_gap >= node.interval {
            return None;
        }
        if node.next_release <= now {
            node.next_release = now + node.interval;
        }
        Some(node.next_release)
    }

    pub fn record_commit(&self, address: &str, latency: Duration) {
        let mut nodes = self.0[get_worker_index()].0.lock();
        let interval = MAX_INTERVAL.min(latency / LATENCY_DIVISOR);
        if let Some(node) = nodes.get_mut(address) {
            node.interval = interval;
        } else {
            let now = Instant::now();
            let command_gap = AVERAGE_LENGTH * MAX_INTERVAL;
            let node = NodeTraffic { interval, command_gap, last_command: now, next_release: now };
            nodes.insert(address.to_owned(), node);
        }
    }
}
