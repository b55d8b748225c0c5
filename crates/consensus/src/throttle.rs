//! A stand-in for a slow replica: it delays the replica's acknowledgement of log writes.

use std::num::NonZeroU32;
use std::time::Duration;

use groupstore_types::codec;
use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::wire::CommandBatch;

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaThrottle {
    pub added_latency_ms: u32,
    /// Counts index entries (commands), not Raft entries.
    pub entries_per_second: Option<NonZeroU32>,
}

pub struct ThrottleState {
    settings: ReplicaThrottle,
    busy_until: Instant,
}

impl ThrottleState {
    pub fn new(settings: ReplicaThrottle) -> Option<Self> {
        (settings != ReplicaThrottle::default())
            .then(|| Self { settings, busy_until: Instant::now() })
    }

    /// Returns the earliest time at which the write of `entries` may be acknowledged.
    pub fn schedule_write(&mut self, entries: &[Entry]) -> Instant {
        self.busy_until = self.busy_until.max(Instant::now());
        if let Some(rate) = self.settings.entries_per_second {
            let command_count: usize = entries
                .iter()
                .filter_map(|entry| codec::decode::<CommandBatch<&[u8]>>(&entry.data).ok())
                .map(|batch| batch.commands.len())
                .sum();
            self.busy_until += Duration::from_secs(command_count as u64) / rate.get();
        }
        self.busy_until + Duration::from_millis(self.settings.added_latency_ms.into())
    }
}
