//! The shape of one run. Limits are small, so that a few hundred kilobytes of objects roll files
//! over, truncate logs, send snapshots and span several chunks.

use std::time::Duration;

use groupstore_types::Versioning::{self, Enabled, Suspended};

use crate::random::Random;

pub const ERASURE_PERIOD: Duration = Duration::from_secs(10);
/// Within the range of fault durations, and above the longest I/O of a slow disk.
pub const DISK_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than any run, so no consumer may get a gap.
pub const LONG_FEED_RETENTION: Duration = Duration::from_hours(1);

#[derive(Debug, Clone, Copy)]
pub struct Parameters {
    pub gateway_count: usize,
    pub storage_count: usize,
    pub index_count: usize,
    pub index_replica_count: u8,
    pub parity_count: u8,
    pub shard_count: u16,
    pub chunk_length: u32,
    pub erasure_coding_threshold: u32,
    pub max_group_bytes: u64,
    pub max_cached_bytes: usize,
    pub max_log_file_bytes: u64,
    pub retained_log_file_count: u64,
    /// Of an index node, as in [`groupstore_consensus::NodeOptions`].
    pub pool_bytes: usize,
    pub max_unsent_bytes: usize,
    /// Messages queue up in a process only behind a full socket. `None` is unlimited.
    pub socket_buffer_bytes: Option<usize>,
    pub hot_key_count: u32,
    pub down_timeout: Duration,
    /// How long a node is down before its fragments and replicas are rebuilt elsewhere.
    pub repair_delay: Duration,
    /// The delays before unreferenced bytes are freed, on which safety must not depend.
    pub grace_period: Duration,
    /// Whether the main bucket keeps versions, which its clients do not notice.
    pub is_main_bucket_versioned: bool,
    /// The states that the bucket with a feed passes through during the load.
    pub versioning_states: &'static [Versioning],
    /// [`LONG_FEED_RETENTION`], or so short that a fault causes a gap.
    pub feed_retention: Duration,
}

impl Parameters {
    pub fn draw(random: &Random) -> Self {
        let (index_count, index_replica_count) =
            random.choose_value(&[(3, 3), (3, 3), (4, 3), (5, 3), (5, 5)]);
        let (storage_count, parity_count) = random.choose_value(&[(3, 1), (5, 2), (7, 2)]);
        Self {
            gateway_count: random.draw_number(2..=3),
            storage_count,
            index_count,
            index_replica_count,
            parity_count,
            shard_count: random.draw_number(1..=3),
            chunk_length: 4096,
            erasure_coding_threshold: 1024,
            max_group_bytes: random.choose_value(&[8 << 10, 32 << 10]),
            max_cached_bytes: random.choose_value(&[0, 1 << 20]),
            max_log_file_bytes: random.choose_value(&[2 << 10, 8 << 10, 64 << 10]),
            retained_log_file_count: random.choose_value(&[1, 2, 8]),
            pool_bytes: random.choose_value(&[32 << 10, 256 << 10, 64 << 20]),
            max_unsent_bytes: random.choose_value(&[0, 1 << 10, 16 << 10, 64 << 20]),
            socket_buffer_bytes: random.choose_value(&[Some(512), Some(4 << 10), None]),
            down_timeout: random.draw_duration(512..2048),
            repair_delay: random.draw_duration(128..8192),
            grace_period: random.draw_duration(32..1024),
            hot_key_count: random.choose_value(&[1, 3, 10]),
            feed_retention: if random.draw_bool(0.2) {
                random.draw_duration(16..256)
            } else {
                LONG_FEED_RETENTION
            },
            is_main_bucket_versioned: random.draw_bool(0.2),
            versioning_states: random.choose_value(&[
                &[],
                &[Enabled],
                &[Enabled],
                &[Enabled, Suspended, Enabled],
                &[Suspended, Enabled, Suspended],
            ]),
        }
    }
}
