//! Counts the slots in use and the recent refusals, from which a gate decides. Performs no I/O.
//!
//! A second lane of the same size is for requests that did not cause the backlog: those of an access
//! key that uses less than another, those that avoid a shard which holds most slots, and single
//! mutations while batches hold most.

use std::hash::{DefaultHasher, Hash, Hasher};

use groupstore_types::ShardId;
use tokio::time::Instant;

use super::keys::{KeyId, KeyShares};
use crate::RefusalReason;
use crate::thresholds::{
    ACCOUNTING_PERIOD, FAILING_SHARD_SLOT_COUNT, MAX_QUIET_KEY_USAGE,
    MAX_RECOVERED_REFUSAL_FRACTION, RETRY_SHARE,
};

/// Holds the refusals of about one retry delay.
const REFUSED_KEY_CAPACITY: usize = 1 << 18;

/// What a request or a chunk asks for.
#[derive(Clone, Copy)]
pub struct Claim {
    pub shard_id: Option<ShardId>,
    pub slot_count: usize,
    /// Whether it is for the mutations of several slots, on any shards.
    pub is_batch: bool,
    pub is_retry: bool,
    pub key_id: KeyId,
    /// See [`KeyShares::get_usage`].
    pub key_usage: f32,
}

impl Claim {
    pub fn has_quiet_key(&self) -> bool {
        self.key_usage < MAX_QUIET_KEY_USAGE
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Main,
    Bypass,
}

#[derive(Default, Clone, Copy)]
struct ShardLoad {
    slot_count: usize,
    /// Whether the last of its requests to end has failed because of the shard.
    is_failing: bool,
}

/// The slots in use.
pub struct Load {
    pub main: usize,
    bypass: usize,
    /// These are parts of `main`.
    retries: usize,
    batches: usize,
    shards: Box<[ShardLoad]>,
    /// The last shard that held more than half of `main`.
    busiest_shard_id: ShardId,
}

impl Load {
    pub fn new(shard_count: usize) -> Self {
        let shards = vec![ShardLoad::default(); shard_count].into();
        Self { main: 0, bypass: 0, retries: 0, batches: 0, shards, busiest_shard_id: ShardId(0) }
    }

    pub fn add_claim(&mut self, claim: &Claim, lane: Lane) {
        self.update_counts(claim, lane, |count| *count += claim.slot_count);
        if let Some(shard_id) = claim.shard_id.filter(|shard_id| self.has_majority(*shard_id)) {
            self.busiest_shard_id = shard_id;
        }
    }

    pub fn remove_claim(&mut self, claim: &Claim, lane: Lane) {
        self.update_counts(claim, lane, |count| *count -= claim.slot_count);
    }

    fn update_counts(&mut self, claim: &Claim, lane: Lane, update: impl Fn(&mut usize)) {
        if lane == Lane::Bypass {
            return update(&mut self.bypass);
        }
        update(&mut self.main);
        if claim.is_batch {
            update(&mut self.batches);
        }
        if claim.is_retry {
            update(&mut self.retries);
        }
        if let Some(ShardId(index)) = claim.shard_id {
            update(&mut self.shards[usize::from(index)].slot_count);
        }
    }

    pub fn set_shard_failing(&mut self, claim: &Claim, is_failing: bool) {
        if let Some(ShardId(index)) = claim.shard_id {
            self.shards[usize::from(index)].is_failing = is_failing;
        }
    }

    /// A failing shard gets a few requests at a time, and the first success ends that limit.
    pub fn is_failing_shard_full(&self, claim: &Claim) -> bool {
        let shard = claim.shard_id.map(|ShardId(index)| self.shards[usize::from(index)]);
        shard.is_some_and(|shard| shard.is_failing && shard.slot_count >= FAILING_SHARD_SLOT_COUNT)
            && !claim.has_quiet_key()
    }

    fn has_majority(&self, shard_id: ShardId) -> bool {
        2 * self.shards[usize::from(shard_id.0)].slot_count > self.main
    }

    /// Under a low limit, one or two large chunks are a majority although their shard is not slow.
    fn avoids_busy_shard(&self, claim: &Claim) -> bool {
        let busiest = self.shards[usize::from(self.busiest_shard_id.0)];
        claim.shard_id.is_some_and(|shard_id| shard_id != self.busiest_shard_id)
            && (busiest.is_failing || busiest.slot_count > 2 * claim.slot_count)
            && self.has_majority(self.busiest_shard_id)
    }

    fn avoids_backlog(&self, claim: &Claim) -> bool {
        self.avoids_busy_shard(claim) || !claim.is_batch && 2 * self.batches > self.main
    }

    /// Whether the backlog is due to other access keys, to another shard or to batches.
    pub fn has_priority(&self, claim: &Claim) -> bool {
        claim.has_quiet_key() || self.avoids_backlog(claim)
    }

    /// The less its access key has used, the further a claim may fill the bypass lane.
    pub fn has_bypass_slot(&self, claim: &Claim, limit: usize) -> bool {
        let fraction = if self.avoids_backlog(claim) { 1.0 } else { 1.0 - claim.key_usage };
        self.bypass < (limit as f32 * fraction) as usize
    }

    /// While shedding, a retry gets a slot only from its own share or if first attempts leave many.
    pub fn has_retry_slot(&self, limit: usize) -> bool {
        self.retries < (limit as f64 * RETRY_SHARE) as usize || self.main < limit / 2
    }

    pub fn get_refusal_reason(&self, claim: &Claim, limit: usize) -> RefusalReason {
        if claim.is_retry && self.main < limit {
            RefusalReason::RetryShare
        } else if self.shards.len() > 2 && claim.shard_id.is_some_and(|id| self.has_majority(id)) {
            RefusalReason::ShardBusy
        } else {
            RefusalReason::ClusterBusy
        }
    }
}

/// The recent admissions and refusals.
pub struct History {
    pub shares: KeyShares,
    /// The fingerprints of refused object keys, by hash. Exists only while shedding.
    refused_keys: Option<Box<[u32]>>,
    period_start: Instant,
    pub arrival_count: u64,
    refusal_count: u64,
}

struct KeyFingerprint {
    index: usize,
    value: u32,
}

impl KeyFingerprint {
    fn new(object_key: &str) -> Self {
        let mut hasher = DefaultHasher::new();
        object_key.hash(&mut hasher);
        let hash = hasher.finish();
        Self { index: hash as usize % REFUSED_KEY_CAPACITY, value: (hash >> 32) as u32 }
    }
}

impl History {
    pub fn new() -> Self {
        Self {
            shares: KeyShares::default(),
            refused_keys: None,
            period_start: Instant::now(),
            arrival_count: 0,
            refusal_count: 0,
        }
    }

    /// True from a refusal until a period passes with almost none.
    pub fn is_shedding(&self) -> bool {
        self.refused_keys.is_some()
    }

    fn start_shedding(&mut self, now: Instant) {
        self.refused_keys = Some(vec![0; REFUSED_KEY_CAPACITY].into());
        self.period_start = now;
        self.arrival_count = 0;
        self.refusal_count = 0;
    }

    pub fn advance_time(&mut self, now: Instant) {
        let period_count = (now - self.period_start).div_duration_f64(ACCOUNTING_PERIOD) as u32;
        if period_count == 0 {
            return;
        }
        let max_refusal_count = self.arrival_count as f64 * MAX_RECOVERED_REFUSAL_FRACTION;
        if period_count > 1 || self.refusal_count as f64 <= max_refusal_count {
            self.refused_keys = None;
        }
        self.shares.decay_counts(period_count);
        self.period_start = now;
        self.arrival_count = 0;
        self.refusal_count = 0;
    }

    pub fn record_refusal(&mut self, object_key: Option<&str>, now: Instant) {
        if !self.is_shedding() {
            self.start_shedding(now);
        }
        self.refusal_count += 1;
        if let (Some(refused_keys), Some(object_key)) = (&mut self.refused_keys, object_key) {
            let fingerprint = KeyFingerprint::new(object_key);
            refused_keys[fingerprint.index] = fingerprint.value;
        }
    }

    /// Recognizes the retries of clients that do not mark them.
    pub fn was_refused(&self, object_key: Option<&str>) -> bool {
        self.refused_keys.as_ref().zip(object_key).is_some_and(|(refused_keys, object_key)| {
            let fingerprint = KeyFingerprint::new(object_key);
            refused_keys[fingerprint.index] == fingerprint.value
        })
    }
}
