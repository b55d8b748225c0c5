//! Derives the numbers of connections and workers from the memory budget and the descriptor limit.

use std::num::NonZeroUsize;

/// An HTTPS connection in the middle of an upload, plus the largest head. See
/// `journal/connections.md`.
const MEMORY_BYTES_PER_CONNECTION: usize = 44 << 10;
/// A worker has its own runtime and its own connections to the cluster's nodes.
const DESCRIPTORS_PER_WORKER: usize = 128;
const MAX_OVERFLOW_COUNT: usize = 1024;
pub const MIN_DESCRIPTOR_LIMIT: usize = 256;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Capacity {
    /// Connections that are served.
    pub connection_count: usize,
    /// Further connections, which wait for a slot or are being refused.
    pub overflow_count: usize,
    /// The most workers whose descriptors fit beside all those connections.
    pub max_worker_count: NonZeroUsize,
}

impl Capacity {
    /// `descriptor_limit` must be at least [`MIN_DESCRIPTOR_LIMIT`].
    pub fn new(connection_memory_bytes: usize, descriptor_limit: usize) -> Self {
        let cluster_descriptor_count = (descriptor_limit / 8).max(512).min(descriptor_limit / 2);
        let client_descriptor_count = descriptor_limit - cluster_descriptor_count;
        let memory_count = connection_memory_bytes / MEMORY_BYTES_PER_CONNECTION;
        let overflow_count =
            (client_descriptor_count / 4).min(2 * memory_count).min(MAX_OVERFLOW_COUNT);
        Self {
            connection_count: memory_count.min(client_descriptor_count - overflow_count),
            overflow_count,
            max_worker_count: NonZeroUsize::new(cluster_descriptor_count / DESCRIPTORS_PER_WORKER)
                .unwrap_or(NonZeroUsize::MIN),
        }
    }
}

#[cfg(test)]
#[test]
fn connections_and_workers_fit_in_the_descriptor_limit() {
    for descriptor_limit in [MIN_DESCRIPTOR_LIMIT, 1024, 4096, 20_000, 1 << 20] {
        let Capacity { connection_count, overflow_count, max_worker_count } =
            Capacity::new(1 << 30, descriptor_limit);
        let cluster_count = max_worker_count.get() * DESCRIPTORS_PER_WORKER;
        assert!(connection_count + overflow_count + cluster_count <= descriptor_limit);
        assert!(connection_count >= (descriptor_limit / 3).min(16_384));
    }
}
