//! Every threshold by which a gateway admits, delays or refuses a request.
//!
//! `journal/overload.md` and `journal/slow-clients.md` have the measurements behind them.

use std::time::Duration;

// Deadlines

/// The time that the cluster has for one request. The rest of the promised 2 s is for the queues of
/// sockets and threads, which the gateway cannot measure.
pub const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
/// The part of it that a new request may wait for admission. A burst or a failover is
/// shorter, so a longer wait means overload.
pub const ADMISSION_TIMEOUT: Duration = Duration::from_millis(500);
/// Replaces it for an admitted upload, which may wait for memory and for a slot for each chunk.
pub const CONTINUATION_TIMEOUT: Duration = Duration::from_millis(1000);
/// A download cannot be refused after its head is sent, so it retries each read for this long.
pub const DOWNLOAD_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
pub const DOWNLOAD_RETRY_DELAY: Duration = Duration::from_millis(200);

// The concurrency limit, in slots

/// A request takes one slot, and a chunk takes one for each this many bytes.
pub const BYTES_PER_SLOT: usize = 256 << 10;
/// Each slot after its first may add this much to the latency of a chunk.
pub const LATENCY_PER_EXTRA_SLOT: Duration = Duration::from_millis(15);
pub const INITIAL_LIMIT: usize = 1024;
pub const MIN_LIMIT: usize = 16;
/// The latency below this load counts as unloaded.
pub const MIN_SIGNIFICANT_LOAD: usize = 32;
/// Queues may add this fraction of the unloaded latency.
pub const QUEUE_DELAY_FRACTION: f64 = 0.75;
/// They may always add this much, because group commit needs a queue. Reads and deletions tolerate
/// more, so uploads are shed first.
pub const MIN_UPLOAD_QUEUE_DELAY: Duration = Duration::from_millis(20);
pub const MIN_READ_QUEUE_DELAY: Duration = Duration::from_millis(250);
pub const MIN_MUTATION_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// The target latency is this many times higher while no backlog has formed at the gateway.
pub const RELAXED_TARGET_FACTOR: u32 = 2;
/// Leaves the slowest admitted requests within [`REQUEST_TIMEOUT`].
pub const MAX_TARGET_LATENCY: Duration = Duration::from_millis(800);
/// Above this median, many requests time out, and the limit falls much faster.
pub const MIN_COLLAPSED_LATENCY: Duration = Duration::from_millis(1000);
/// The limit changes once per window. A window lasts one median latency, within these bounds.
pub const MIN_WINDOW_DURATION: Duration = Duration::from_millis(50);
pub const MAX_WINDOW_DURATION: Duration = Duration::from_millis(500);
pub const MIN_WINDOW_SAMPLE_COUNT: usize = 8;
/// At each multiple of this Unix time, a saturated gateway measures the latency at a lower limit.
pub const PROBE_PERIOD_MS: u64 = 4000;
pub const PROBE_LIMIT_DIVISOR: usize = 4;
pub const MIN_PROBE_SAMPLE_COUNT: usize = 32;
/// A probe lasts about three latencies, so a cluster with a target of at least this has fewer.
pub const MIN_SLOW_TARGET_LATENCY: Duration = Duration::from_millis(200);
pub const SLOW_PROBE_PERIOD_MS: u64 = 4 * PROBE_PERIOD_MS;

// Shedding

/// The period over which refusals and the shares of access keys are counted.
pub const ACCOUNTING_PERIOD: Duration = Duration::from_millis(500);
/// Shedding ends after a period with at most this fraction of refusals.
pub const MAX_RECOVERED_REFUSAL_FRACTION: f64 = 0.01;
/// The fraction of the limit that retries can always use.
pub const RETRY_SHARE: f64 = 0.08;
/// An access key with less than this fraction of the busiest key's admissions is never shed.
pub const MAX_QUIET_KEY_USAGE: f32 = 0.25;
/// An idle access key may use this much of its configured rate at once.
pub const KEY_BURST_DURATION: Duration = Duration::from_secs(1);

// Memory, in sixteenths. Each pool is a part of the memory for bodies.

pub const UPLOAD_POOL_SIXTEENTHS: usize = 11;
pub const DOWNLOAD_POOL_SIXTEENTHS: usize = 3;
pub const DOCUMENT_POOL_SIXTEENTHS: usize = 2;
/// The chunk cache borrows at most this much from the pools' free memory.
pub const MAX_CACHE_SIXTEENTHS: usize = 4;
/// While less of a pool is in use, a transfer takes whole chunks and reads ahead.
pub const ABUNDANT_SIXTEENTHS: usize = 4;
/// A chunk that has been arriving for this long is slow. Under pressure it frees its memory.
pub const SLOW_CHUNK_DURATION: Duration = Duration::from_millis(200);
/// A document that gets no byte for this long is refused, unless memory is abundant.
pub const DOCUMENT_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// While partial chunks fill more of the upload pool, the longest ones are stored as they are.
pub const MAX_PARTIAL_CHUNK_SIXTEENTHS: usize = 8;
/// A new transfer, and a running one, may fill a pool up to these levels. The rest is for the
/// fragments of chunks, so that the bytes in the pool can always leave it.
pub const NEW_TRANSFER_SIXTEENTHS: usize = 11;
pub const RUNNING_TRANSFER_SIXTEENTHS: usize = 13;
/// When memory is not abundant, a download's window is the memory that is left for new transfers,
/// divided by this.
pub const DOWNLOAD_WINDOW_DIVISOR: usize = 2048;
/// Up to this level, a window holds at least a typical photo, which then takes one read.
pub const PHOTO_WINDOW_SIXTEENTHS: usize = 7;
pub const PHOTO_WINDOW_LENGTH: usize = 256 << 10;
pub const MIN_DOWNLOAD_WINDOW_LENGTH: usize = 16 << 10;
pub const MAX_DOWNLOAD_WINDOW_LENGTH: usize = 1 << 20;
