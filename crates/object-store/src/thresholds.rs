//! Every threshold by which a gateway admits, delays or refuses a request.
//!
//! `journal/admission.md` and `journal/slow-clients.md` have the measurements behind them.

use std::time::Duration;

// Deadlines

/// The time that the cluster has for one request. The rest of the promised 2 s is for the queues of
/// sockets and threads, which the gateway cannot measure.
pub const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
/// The part of it that a new request may wait for memory. It may also wait this long for a slot,
/// however slow the cluster is.
pub const ADMISSION_TIMEOUT: Duration = Duration::from_millis(500);
/// A request keeps its slot while it waits for its client for at least this long.
pub const MIN_CLIENT_GRACE: Duration = Duration::from_millis(10);
/// The longest wait for a slot, and that of an admitted document or batch for memory.
pub const CONTINUATION_TIMEOUT: Duration = Duration::from_millis(1000);
/// Replaces it for the write window, for the first of several chunks, whose write gets a new timeout.
pub const FIRST_CHUNK_TIMEOUT: Duration = Duration::from_millis(1300);
/// Unless the gate is shedding, a chunk of a long upload lets new requests pass for this long.
pub const CHUNK_YIELD_DURATION: Duration = Duration::from_millis(500);
/// An upload has more chunks in flight only after one that was this fast, so two fit in a timeout.
pub const MAX_UNDELAYED_CHUNK_LATENCY: Duration = Duration::from_millis(600);
/// A chunk of a long upload is written this often, if the storage nodes are busy but store others.
pub const MAX_CHUNK_ATTEMPT_COUNT: usize = 5;
pub const CHUNK_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A download cannot be refused after its head is sent, so it retries each read for this long.
pub const DOWNLOAD_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
pub const DOWNLOAD_RETRY_DELAY: Duration = Duration::from_millis(200);

// The concurrency limit, in slots

/// A request takes one slot, and a chunk takes one for each this many bytes.
pub const BYTES_PER_SLOT: usize = 256 << 10;
/// A batch takes one for each this many keys.
pub const KEYS_PER_SLOT: usize = 16;
/// Each slot after its first may add this much to the latency of a chunk.
pub const LATENCY_PER_EXTRA_SLOT: Duration = Duration::from_millis(15);
pub const MIN_LIMIT: f64 = 16.0;
/// Without pressure, the limit is computed as if the load were this much higher. So a light load
/// is still served when something else makes the cluster slow.
pub const SPARE_SLOT_COUNT: f64 = 32.0;
/// While no request waits, the limit is at least this.
pub const IDLE_LIMIT: f64 = 512.0;
/// While the cluster has no queues, the limit is at least this multiple of the load.
pub const IDLE_GROWTH_FACTOR: f64 = 3.0;
/// The limit changes once per window.
pub const MIN_WINDOW_DURATION: Duration = Duration::from_millis(50);
pub const MIN_WINDOW_SAMPLE_COUNT: usize = 8;
/// While shedding, the limit grows with this time constant.
pub const OVERLOAD_GROWTH_DURATION: Duration = Duration::from_millis(250);

// The bounds that follow the throughput

/// A gateway sends the disks as many large chunks at once as they have stored in about this time.
pub const THROUGHPUT_TIME_CONSTANT: Duration = Duration::from_millis(700);
/// It may always send this many bytes.
pub const MIN_WRITE_WINDOW_LENGTH: usize = 16 << 20;
/// Quiet access keys may exceed each of these bounds by the bound divided by this.
pub const QUIET_POOL_DIVISOR: usize = 8;
/// An upload is expected to need the memory for what its client sends in this time.
pub const FORECAST_DURATION: Duration = Duration::from_secs(2);
/// A client that has sent nothing for this long is expected to send nothing more.
pub const CLIENT_PAUSE_DURATION: Duration = Duration::from_millis(150);
/// Replaces it before the first byte, which follows `100 Continue` by a round trip.
pub const FIRST_BYTE_PAUSE_DURATION: Duration = Duration::from_millis(300);
/// A client that sends this many bytes within about [`SLOW_CHUNK_DURATION`] is fast.
pub const FAST_CLIENT_BYTES: usize = 80 << 10;
/// An upload that has received this many bytes is never refused for its forecast.
pub const MAX_UNADMITTED_LENGTH: usize = 256 << 10;
/// An upload needs no forecast once it has received this many chunks, and so has stored some.
pub const FORECAST_CHUNK_COUNT: u64 = 3;
/// A write this fast met no long queue. Its bytes make room for this multiple of forecasts.
pub const MAX_FAST_WRITE_LATENCY: Duration = Duration::from_millis(200);
pub const FAST_WRITE_WEIGHT: usize = 5;

// The target latency

/// A write waits for the running sync and then for its own, on the slowest of several disks.
pub const SYNC_LATENCY_FACTOR: f64 = 2.25;
/// A PUT takes one to its storage nodes, one to its shard's leader and one from there to a follower.
pub const ROUND_TRIP_COUNT: u32 = 3;
/// The latency without queues is averaged over about this many windows.
pub const BASE_WINDOW_COUNT: u32 = 8;

/// What queues may add to the latency of one class of requests. They may always add half of it.
#[derive(Clone, Copy)]
pub struct QueueDelays {
    /// While the whole demand is served.
    pub max: Duration,
    /// From [`UNSERVED_FRACTION_AT_MIN_DELAY`] on.
    pub min: Duration,
}

/// The term of the limit that makes shares converge adds several milliseconds to the minimum.
pub const UPLOAD_QUEUE_DELAYS: QueueDelays =
    QueueDelays { max: Duration::from_millis(200), min: Duration::from_millis(24) };
/// Reads and deletions tolerate more than uploads, so uploads are shed first. At the onset of an
/// overload of uploads, reads wait for the same saturated cores.
pub const OTHER_QUEUE_DELAYS: QueueDelays =
    QueueDelays { max: MAX_TARGET_LATENCY, min: Duration::from_millis(400) };
/// Running downloads can wait at the gateway for long, so they leave uploads a part of their delay.
pub const DOWNLOAD_QUEUE_DELAYS: QueueDelays =
    QueueDelays { max: Duration::from_millis(150), min: Duration::from_millis(150) };
/// The work that may wait at a gate. Even under pressure some does, as slots become free in batches.
pub const GATE_QUEUE_DELAYS: QueueDelays =
    QueueDelays { max: REQUEST_TIMEOUT, min: Duration::from_millis(6) };
/// Leaves the slowest admitted requests within [`REQUEST_TIMEOUT`].
pub const MAX_TARGET_LATENCY: Duration = Duration::from_millis(800);
/// The lowest limit drains a gateway's queues within this time.
pub const DRAIN_DURATION: Duration = Duration::from_millis(500);
/// Must exceed the fraction of the throughput that short queues cost, because of smaller batches.
pub const UNSERVED_FRACTION_AT_MIN_DELAY: f64 = 0.25;
/// The unserved fraction is a moving average with this time constant.
pub const DEMAND_TIME_CONSTANT: Duration = Duration::from_millis(500);
/// The demand has dropped if its average over a time that is this much longer is this much higher.
pub const EARLIER_DEMAND_TIME_FACTOR: f64 = 6.0;
pub const DEMAND_NOISE_FACTOR: f64 = 1.1;
/// A backlog of this many seconds of demand causes no pressure, and twice that may cause any.
pub const MAX_BURST_SECONDS: f64 = 0.15;
/// A stall is one long window, which must not dominate that average.
pub const MAX_WINDOW_WEIGHT: f64 = 0.25;
/// A standing backlog is at least this long, and changes by less than this fraction of the demand.
pub const MIN_STANDING_BACKLOG: Duration = Duration::from_millis(30);
pub const MAX_STANDING_BACKLOG_CHANGE: f64 = 0.02;

// Shedding

/// The period over which refusals and the shares of access keys are counted.
pub const ACCOUNTING_PERIOD: Duration = Duration::from_millis(500);
/// Shedding ends after a period with at most this fraction of refusals.
pub const MAX_RECOVERED_REFUSAL_FRACTION: f64 = 0.01;
/// The fraction of the limit that retries can always use, which is at least one slot.
pub const RETRY_SHARE: f64 = 1.0 / MIN_LIMIT;
/// An access key with less than this fraction of the busiest key's slots is never shed.
pub const MAX_QUIET_KEY_USAGE: f32 = 0.25;
/// The slots that the requests for a failing shard may hold.
pub const FAILING_SHARD_SLOT_COUNT: usize = 16;
/// An idle access key may use this much of its configured rate at once.
pub const KEY_BURST_DURATION: Duration = Duration::from_secs(1);

// Memory, in sixteenths. Each pool is a part of the memory for bodies.

pub const UPLOAD_POOL_SIXTEENTHS: usize = 10;
pub const DOWNLOAD_POOL_SIXTEENTHS: usize = 3;
pub const DOCUMENT_POOL_SIXTEENTHS: usize = 2;
pub const BATCH_POOL_SIXTEENTHS: usize = 1;
/// What a batch reserves: this much for each running mutation, and this multiple of its document.
pub const BATCH_BYTES_PER_KEY: usize = 6 << 10;
pub const BATCH_DOCUMENT_COPY_COUNT: usize = 8;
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
/// The forecasts of uploads may fill this much. A chunk's plaintext can outlive its encoding.
pub const FORECAST_SIXTEENTHS: usize = 10;
/// Uploads that wait for memory may need this multiple of the upload pool for their next chunks, for
/// this long. After that, new uploads are refused while they need more than the gate's limit allows,
/// or than the pool divided by [`STANDING_BACKLOG_DIVISOR`].
pub const MAX_BURST_BACKLOG_MULTIPLE: usize = 3;
pub const MAX_BURST_DURATION: Duration = Duration::from_millis(1000);
pub const STANDING_BACKLOG_DIVISOR: usize = 4;
/// When memory is not abundant, a download's window is the memory that is left for new transfers,
/// divided by this.
pub const DOWNLOAD_WINDOW_DIVISOR: usize = 2048;
/// Up to this level, a window holds at least a typical photo, which then takes one read.
pub const PHOTO_WINDOW_SIXTEENTHS: usize = 7;
pub const PHOTO_WINDOW_LENGTH: usize = 256 << 10;
pub const MIN_DOWNLOAD_WINDOW_LENGTH: usize = 16 << 10;
pub const MAX_DOWNLOAD_WINDOW_LENGTH: usize = 1 << 20;
