//! What a disk's worker knows about one group, and the queues that this puts it in. Performs no I/O.

use groupstore_storage::ScanMode;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::overhead::SmallRecordOverhead;

/// The fixed cost of one collection, in bytes that it could process instead.
const JOB_COST_BYTES: u64 = 1 << 20;

/// A group that deletions have shrunk to this fraction of its length is searched once for the records
/// of failed PUTs and hedges, which are never released. Each remaining record costs a lookup.
const DEPLETED_DIVISOR: u64 = 16;
/// A half-empty group is searched earlier if it has had no release for this fraction of its age.
const QUIET_AGE_DIVISOR: u32 = 8;

/// What survives a restart.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SavedGroup {
    /// The released bytes that only a scan and lookups can locate.
    pub unlisted_bytes: u64,
    /// No record whose release reached this disk before this time remains.
    pub collected_unix_ms: u64,
    pub scrubbed_unix_ms: u64,
    /// Whether all its records were looked up once. Otherwise it may hold records of failed PUTs,
    /// which are never released.
    pub was_collected: bool,
    pub requested_mode: Option<ScanMode>,
}

/// Records that are proven dead.
#[derive(Default)]
pub struct DeadList {
    pub offsets: Vec<u64>,
    pub byte_count: u64,
}

impl DeadList {
    pub fn append(&mut self, mut other: Self) {
        self.offsets.append(&mut other.offsets);
        self.byte_count += other.byte_count;
    }
}

#[derive(Default)]
pub struct Group {
    pub saved: SavedGroup,
    /// Each of these frees its blocks when it is punched.
    pub large_records: DeadList,
    /// These share their blocks with their neighbours.
    pub small_records: DeadList,
    /// The dead bytes that the running job has taken over, if there is one.
    pub running_bytes: Option<u64>,
    pub overhead: SmallRecordOverhead,
    /// Whether no append or job has changed the group since `overhead` was measured.
    pub is_overhead_current: bool,
    pub allocated_bytes: u64,
    /// The greatest length that the file has had. Packing shortens the file.
    pub max_length: u64,
    /// The disk's gap count at the last collection that looked up every record, unless a release
    /// since then is not listed. While it is current, the lists hold every dead record.
    pub looked_up_gap_count: Option<u64>,
    pub sealed_at: Option<Instant>,
    pub released_at: Option<Instant>,
    /// When the first release since the group's last copy or scan arrived.
    pub first_released_at: Option<Instant>,
    /// When a release that had arrived unproven was last confirmed.
    pub confirmed_at: Option<Instant>,
    /// While a collection is requested, the number of the oldest request that it has yet to satisfy.
    pub open_request_number: u64,
    /// Whether a release has arrived since the start of the last job that erased all dead records.
    pub has_unerased_release: bool,
    /// The number of the request for which such a job must start.
    pub erasure_request_number: Option<u64>,
    pub retry_at: Option<Instant>,
    pub failure_count: u32,
    /// Present while its collection keeps failing.
    pub error: Option<String>,
    /// Its last collection found damage that the shards had not verified yet.
    pub awaits_verification: bool,
    /// A collection has failed with a media error, and none has completed since.
    pub has_media_error: bool,
}

/// The orders in which the table keeps its groups, so that no decision visits all of them.
#[derive(Clone, Copy)]
pub enum Queue {
    /// By the benefit of punching.
    Punch,
    /// By the benefit of a scan or a copy.
    Copy,
    /// The groups that are at least half dead, by their last release.
    MostlyDead,
    /// The groups that were never looked up and have lost nearly all their bytes.
    Depleted,
    /// The groups that were never looked up and have lost half their bytes, by [`Group::get_quiet_at`].
    HalfEmpty,
    Erasure,
    Scrub,
    Requested,
    /// Also the requested groups that are not idle, by their oldest open request.
    OpenRequest,
    /// The groups with an `erasure_request_number`. The idle ones are first.
    RequestedErasure,
    Uncollected,
    AwaitingVerification,
    Retry,
    Failing,
    /// The groups whose `overhead` is needed and not current, by their dead bytes.
    Unmeasured,
}

impl Queue {
    pub const ALL: [Self; 15] = [
        Self::Punch,
        Self::Copy,
        Self::MostlyDead,
        Self::Depleted,
        Self::HalfEmpty,
        Self::Erasure,
        Self::Scrub,
        Self::Requested,
        Self::OpenRequest,
        Self::RequestedErasure,
        Self::Uncollected,
        Self::AwaitingVerification,
        Self::Retry,
        Self::Failing,
        Self::Unmeasured,
    ];
}

impl Group {
    pub fn is_idle(&self) -> bool {
        self.running_bytes.is_none() && self.retry_at.is_none()
    }

    pub fn get_listed_bytes(&self) -> u64 {
        self.large_records.byte_count + self.small_records.byte_count
    }

    /// The dead bytes that only a scan or a copy frees, with their padding and their long keys.
    fn get_unpunchable_bytes(&self) -> u64 {
        let released_bytes = self.saved.unlisted_bytes + self.small_records.byte_count;
        released_bytes + self.overhead.compute_share(released_bytes)
    }

    pub fn get_dead_bytes(&self) -> u64 {
        let byte_count = self.get_unpunchable_bytes() + self.large_records.byte_count;
        (byte_count + self.running_bytes.unwrap_or(0)).min(self.allocated_bytes)
    }

    pub fn get_dead_fraction(&self) -> f64 {
        self.get_dead_bytes() as f64 / self.allocated_bytes.max(1) as f64
    }

    /// Whether the bytes that are not known to be dead are under `1 / divisor` of the group's length.
    fn is_depleted_below(&self, divisor: u64) -> bool {
        self.allocated_bytes - self.get_dead_bytes() < self.max_length / divisor
    }

    /// Returns when the time since the last release becomes a considerable part of the group's age.
    /// A fixed time would not do: the releases of a group that lives for days are minutes apart.
    pub fn get_quiet_at(&self) -> Option<Instant> {
        let released_at = self.released_at?;
        Some(released_at + (released_at - self.sealed_at?) / QUIET_AGE_DIVISOR)
    }

    /// Keeps an earlier request's number, and its mode if that is the more thorough one.
    pub fn request_mode(&mut self, mode: ScanMode, request_number: u64) {
        if self.saved.requested_mode.is_none() {
            self.open_request_number = request_number;
        }
        if self.saved.requested_mode != Some(ScanMode::Payloads) {
            self.saved.requested_mode = Some(mode);
        }
    }

    /// The bytes that punching frees, per million that it costs.
    pub fn compute_punch_benefit(&self) -> u64 {
        let freed_bytes = self.large_records.byte_count.min(self.allocated_bytes);
        freed_bytes * 1_000_000 / (JOB_COST_BYTES + freed_bytes)
    }

    /// The bytes that only a scan or a copy frees, per million that it costs.
    pub fn compute_copy_benefit(&self) -> u64 {
        let freed_bytes = self.get_unpunchable_bytes();
        freed_bytes.min(self.allocated_bytes) * 1_000_000 / (JOB_COST_BYTES + self.allocated_bytes)
    }

    /// Returns `None` if the group is not in `queue`. Instants are ranked by their time since `epoch`.
    pub fn compute_rank(&self, queue: Queue, epoch: Instant) -> Option<u64> {
        let rank_instant = |instant: Instant| (instant - epoch).as_millis() as u64;
        let saved = &self.saved;
        match queue {
            Queue::Retry => self.retry_at.map(rank_instant),
            Queue::Failing => self.error.as_ref().map(|_| 0),
            Queue::OpenRequest => saved.requested_mode.map(|_| self.open_request_number),
            Queue::RequestedErasure => (self.erasure_request_number)
                .map(|_| u64::from(!self.is_idle() || self.awaits_verification)),
            _ if !self.is_idle() => None,
            Queue::Unmeasured => Some(self.get_unpunchable_bytes())
                .filter(|byte_count| *byte_count > 0 && !self.is_overhead_current),
            Queue::Erasure => Some(saved.collected_unix_ms),
            Queue::AwaitingVerification => self.awaits_verification.then_some(0),
            Queue::Scrub | Queue::Requested | Queue::Uncollected if self.awaits_verification => {
                None
            }
            Queue::Scrub => Some(saved.scrubbed_unix_ms),
            Queue::Requested => saved.requested_mode.map(|_| saved.collected_unix_ms),
            // Reclamation would fail again, and keep displacing the requested scan.
            _ if self.sealed_at.is_none() || self.has_media_error => None,
            Queue::Uncollected => (!saved.was_collected).then_some(0),
            Queue::Depleted | Queue::HalfEmpty if saved.was_collected => None,
            Queue::Depleted => self.is_depleted_below(DEPLETED_DIVISOR).then_some(0),
            Queue::HalfEmpty => {
                self.is_depleted_below(2).then(|| self.get_quiet_at().map_or(0, rank_instant))
            }
            Queue::Punch => Some(self.compute_punch_benefit()).filter(|benefit| *benefit > 0),
            Queue::Copy => Some(self.compute_copy_benefit()).filter(|benefit| *benefit > 0),
            Queue::MostlyDead => {
                (self.get_dead_fraction() >= 0.5).then(|| self.released_at.map_or(0, rank_instant))
            }
        }
    }
}
