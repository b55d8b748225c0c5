//! The slots and the queues of one class of requests.
//!
//! Invariant: a waiter exists only while the main lane is full, and every waiter gets a slot or a
//! refusal by its deadline. That of a running transfer moves with the cluster's progress.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use groupstore_runtime::metrics::{IntGauge, get_state_gauge};
use groupstore_types::ShardId;
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::keys::KeyId;
use super::limit::{AdaptiveLimit, Sample, Waits, WindowLoad};
use super::policy::{Claim, History, Lane, Load};
use super::pressure::Demand;
use super::{AdmissionRequest, LatencySource, RequestClass, RequestSize};
use crate::RefusalReason;
use crate::context::{RequestContext, convert_partial_deadline};
use crate::stages::RequestStage;
use crate::thresholds::{
    CHUNK_YIELD_DURATION, CONTINUATION_TIMEOUT, DOWNLOAD_QUEUE_DELAYS, LATENCY_PER_EXTRA_SLOT,
    MIN_CLIENT_GRACE, OTHER_QUEUE_DELAYS, UPLOAD_QUEUE_DELAYS,
};

pub struct Gate {
    class: RequestClass,
    state: Mutex<State>,
    get_cluster_latencies: LatencySource,
    limit_gauge: IntGauge,
    target_latency_gauge: IntGauge,
}

struct State {
    limit: AdaptiveLimit,
    load: Load,
    history: History,
    demand: Demand,
    /// While shedding, a slow upload whose body has arrived lets another one start, although the
    /// lanes are full. That one's body arrives seconds later, when the cluster would otherwise be idle.
    upload_credit: f64,
    /// Admitted requests, and those that may bypass the backlog. They are served first.
    priority_waiters: VecDeque<Waiter>,
    /// The chunks of long transfers, each with its arrival time, oldest first.
    chunk_waiters: VecDeque<(Waiter, Instant)>,
    /// New requests, oldest first.
    new_waiters: VecDeque<Waiter>,
}

struct Waiter {
    claim: Claim,
    sender: oneshot::Sender<Slot>,
}

/// The work of admitted uploads that wait for memory.
#[derive(Clone, Copy)]
pub struct BacklogSize {
    pub slot_count: usize,
    /// Whether it is a small part of the memory for uploads.
    pub is_short: bool,
    /// Whether it is recent and small enough to be absorbed, however slow the disks are.
    pub is_burst: bool,
}

/// Selects the queue in which a claim waits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WorkKind {
    Head,
    /// All the work of an admitted request, which has a fixed deadline.
    WholeRequest,
    /// A part of a long transfer.
    RunningChunk,
}

/// A slot, or a position in a queue.
pub enum Entry {
    Admitted(Slot),
    Queued { receiver: oneshot::Receiver<Slot>, max_wait: Duration },
}

impl Entry {
    /// Waits without a timeout. The entry must not be that of a head.
    pub async fn into_slot(self) -> Slot {
        match self {
            Self::Admitted(slot) => slot,
            Self::Queued { receiver, .. } => {
                let start = Instant::now();
                let mut slot = receiver.await.expect("only new requests leave a queue unserved");
                slot.waits.slot = start.elapsed();
                slot
            }
        }
    }
}

/// Counts toward the limit until it is dropped.
pub struct Slot {
    gate: Arc<Gate>,
    pub claim: Claim,
    lane: Lane,
    start: Instant,
    /// The slots in use at `start`.
    load: usize,
    /// How long the slot is kept during waits for the client, so that heads whose bodies follow a
    /// moment later cannot all pass through one slot. It is longer if others compete for the slot.
    pub client_grace: Duration,
    /// The waits for the client while the slot was held.
    pub excluded_duration: Duration,
    pub waits: Waits,
    pub outcome: SlotOutcome,
}

/// What a slot's request says about the cluster.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SlotOutcome {
    /// Such as after an early error.
    Unknown,
    /// The slot's lifetime is a sample of the cluster's latency.
    Success,
    /// The storage nodes did not answer in time. This is a sample too.
    Timeout,
    /// The request's shard did not answer in time, or its queue was full.
    ShardFailure,
}

impl State {
    /// Whether a running transfer must get its slots before any further request is admitted.
    fn has_overdue_chunk(&self, now: Instant) -> bool {
        self.chunk_waiters.front().is_some_and(|(_, arrival_time)| {
            self.history.is_shedding() || now >= *arrival_time + CHUNK_YIELD_DURATION
        })
    }

    /// Once some requests must be refused, those are the oldest, so that the others stay fast.
    fn take_next_waiter(&mut self, now: Instant) -> Option<Waiter> {
        if !self.priority_waiters.is_empty() {
            return self.priority_waiters.pop_front();
        }
        if self.new_waiters.is_empty() || self.has_overdue_chunk(now) {
            return self.chunk_waiters.pop_front().map(|(waiter, _)| waiter);
        }
        if !self.history.is_shedding() {
            return self.new_waiters.pop_front();
        }
        let has_retry_slot = self.load.has_retry_slot(self.limit.get_limit());
        std::iter::from_fn(|| self.new_waiters.pop_back())
            .find(|waiter| has_retry_slot || !waiter.claim.is_retry)
    }
}

impl Gate {
    pub fn new(
        class: RequestClass,
        shard_count: usize,
        get_cluster_latencies: LatencySource,
    ) -> Arc<Self> {
        let (name, queue_delays) = match class {
            RequestClass::Read => ("read", OTHER_QUEUE_DELAYS),
            RequestClass::Upload => ("upload", UPLOAD_QUEUE_DELAYS),
            RequestClass::Mutation => ("mutation", OTHER_QUEUE_DELAYS),
            RequestClass::Download => ("download", DOWNLOAD_QUEUE_DELAYS),
        };
        Arc::new(Self {
            class,
            state: Mutex::new(State {
                limit: AdaptiveLimit::new(queue_delays),
                load: Load::new(shard_count),
                history: History::new(),
                demand: Demand::default(),
                upload_credit: 0.0,
                priority_waiters: VecDeque::new(),
                chunk_waiters: VecDeque::new(),
                new_waiters: VecDeque::new(),
            }),
            get_cluster_latencies,
            limit_gauge: get_state_gauge(&format!("{name}_limit")),
            target_latency_gauge: get_state_gauge(&format!("{name}_target_latency_ms")),
        })
    }

    /// Decides on a request whose head has just arrived.
    pub fn enter_request(
        self: &Arc<Self>,
        request: &AdmissionRequest,
        shard_id: Option<ShardId>,
    ) -> Result<Entry, RefusalReason> {
        let now = Instant::now();
        let key_id = KeyId::new(request.access_key);
        let mut state = self.state.lock();
        if state.load.main == 0 {
            state.limit.reset_after_pause(now);
        }
        let limit = state.limit.get_limit();
        let history = &mut state.history;
        history.advance_time(now);
        let is_shedding = history.is_shedding();
        let claim = Claim {
            shard_id,
            slot_count: request.size.count_slots(),
            is_batch: request.size.is_batch(),
            is_retry: request.is_retry || history.was_refused(request.object_key),
            key_id,
            key_usage: history.shares.get_usage(key_id),
        };
        if state.load.is_failing_shard_full(&claim) {
            return Err(RefusalReason::ShardBusy);
        }
        state.history.arrival_count += 1;
        state.demand.requested_count += usize::from(!claim.is_retry);
        let may_bypass =
            state.load.has_priority(&claim) || state.load.has_bypass_slot(&claim, limit);
        let is_full = state.load.main >= limit;
        let has_credit =
            is_shedding && state.upload_credit >= 1.0 && state.chunk_waiters.is_empty();
        let has_no_retry_slot = is_shedding && claim.is_retry && !state.load.has_retry_slot(limit);
        if has_no_retry_slot && !may_bypass {
            state.history.record_refusal(request.object_key, now);
            return Err(state.load.get_refusal_reason(&claim, limit));
        }
        state.history.shares.record_admission(key_id, claim.slot_count);
        if has_credit {
            state.upload_credit -= 1.0;
            if is_full {
                let claim = Claim { slot_count: 0, ..claim };
                return Ok(Entry::Admitted(self.create_slot(
                    &mut state,
                    claim,
                    Lane::Main,
                    false,
                    now,
                )));
            }
        }
        Ok(self.enter_claim(&mut state, claim, WorkKind::Head, now))
    }

    /// Refuses an admitted head if too much work waits outside this gate, or any while it is shedding.
    pub fn check_backlog(&self, claim: &Claim, size: BacklogSize) -> Result<(), RefusalReason> {
        let state = self.state.lock();
        let is_tolerable =
            size.is_burst || size.is_short && size.slot_count <= state.limit.get_limit();
        if claim.has_quiet_key() || is_tolerable && !state.history.is_shedding() {
            return Ok(());
        }
        drop(state);
        Err(self.record_memory_refusal())
    }

    /// Records that an admitted head is refused for lack of memory, and returns that reason.
    pub fn record_memory_refusal(&self) -> RefusalReason {
        let mut state = self.state.lock();
        state.history.record_refusal(None, Instant::now());
        // The request's slot is released, but it remains unserved demand.
        state.demand.released_count -= 1;
        RefusalReason::OutOfMemory
    }

    /// Records that an upload has its first chunk and a slot. The
    /// longer the queue, the smaller the credit, so the queue drains within about one upload's duration.
    pub fn record_upload(&self, waits: Waits) {
        let mut state = self.state.lock();
        if waits.client > waits.slot.max(state.limit.get_target_latency()) {
            let credit = state.upload_credit + 1.0 - waits.slot.div_duration_f64(waits.client);
            state.upload_credit = credit.min(state.limit.get_limit() as f64);
        }
    }

    /// Decides on a chunk of an admitted upload, which is never refused at once. Its head has already
    /// counted `counted_slot_count` toward the share of its access key.
    pub fn enter_chunk(
        self: &Arc<Self>,
        mut claim: Claim,
        counted_slot_count: usize,
        kind: WorkKind,
    ) -> Entry {
        let mut state = self.state.lock();
        state.history.advance_time(Instant::now());
        let shares = &mut state.history.shares;
        claim.key_usage = shares.get_usage(claim.key_id);
        shares.record_admission(claim.key_id, claim.slot_count.saturating_sub(counted_slot_count));
        state.demand.released_count -= 1;
        self.enter_claim(&mut state, claim, kind, Instant::now())
    }

    /// Waits in arrival order for the slots of a read of `length` bytes, which cannot be refused.
    pub async fn admit_window(self: &Arc<Self>, length: usize) -> Slot {
        let claim = Claim {
            shard_id: None,
            slot_count: RequestSize::Bytes(length).count_slots(),
            is_batch: false,
            is_retry: false,
            key_id: KeyId::new(""),
            key_usage: 1.0,
        };
        let entry = {
            let now = Instant::now();
            let mut state = self.state.lock();
            if state.load.main == 0 {
                state.limit.reset_after_pause(now);
            }
            state.demand.requested_count += 1;
            self.enter_claim(&mut state, claim, WorkKind::RunningChunk, now)
        };
        entry.into_slot().await
    }

    fn enter_claim(
        self: &Arc<Self>,
        state: &mut State,
        claim: Claim,
        kind: WorkKind,
        now: Instant,
    ) -> Entry {
        let limit = state.limit.get_limit();
        let is_contended = state.history.is_shedding();
        if state.load.main < limit {
            return Entry::Admitted(self.create_slot(state, claim, Lane::Main, is_contended, now));
        }
        if state.load.has_bypass_slot(&claim, limit) {
            return Entry::Admitted(self.create_slot(state, claim, Lane::Bypass, false, now));
        }
        let (sender, receiver) = oneshot::channel();
        let waiter = Waiter { claim, sender };
        match (state.load.has_priority(&claim), kind) {
            (true, WorkKind::RunningChunk) => state.priority_waiters.push_back(waiter),
            (true, _) => state.priority_waiters.push_front(waiter),
            (false, WorkKind::WholeRequest) => state.priority_waiters.push_back(waiter),
            (false, WorkKind::RunningChunk) => state.chunk_waiters.push_back((waiter, now)),
            (false, WorkKind::Head) => {
                while state.new_waiters.pop_front_if(|oldest| oldest.sender.is_closed()).is_some() {
                }
                state.new_waiters.push_back(waiter);
                let excess_count =
                    state.new_waiters.len().saturating_sub(state.limit.get_max_waiter_count());
                state.new_waiters.drain(..excess_count);
            }
        }
        let is_new = kind == WorkKind::Head;
        let max_wait = if is_new { state.limit.get_max_wait() } else { CONTINUATION_TIMEOUT };
        Entry::Queued { receiver, max_wait }
    }

    fn create_slot(
        self: &Arc<Self>,
        state: &mut State,
        claim: Claim,
        lane: Lane,
        is_contended: bool,
        now: Instant,
    ) -> Slot {
        state.load.add_claim(&claim, lane);
        Slot {
            gate: self.clone(),
            claim,
            lane,
            start: now,
            // A chunk of several slots may exceed the limit.
            load: state.load.main.min(state.limit.get_limit()),
            client_grace: if is_contended {
                state.limit.get_target_latency()
            } else {
                MIN_CLIENT_GRACE
            },
            excluded_duration: Duration::ZERO,
            waits: Waits::default(),
            outcome: SlotOutcome::Unknown,
        }
    }

    /// `request_deadline` ends the request's whole timeout, of which the wait may use a part.
    pub async fn wait_for_slot(
        &self,
        context: &RequestContext,
        entry: Entry,
        request_deadline: Instant,
        object_key: Option<&str>,
    ) -> Result<Slot, RefusalReason> {
        let (receiver, max_wait) = match entry {
            Entry::Admitted(slot) => return Ok(slot),
            Entry::Queued { receiver, max_wait } => (receiver, max_wait),
        };
        let start = Instant::now();
        let deadline = convert_partial_deadline(request_deadline, max_wait);
        let result = timeout_at(deadline, receiver).await;
        context.record_stage(RequestStage::Admission, start);
        if let Ok(Ok(mut slot)) = result {
            slot.waits.slot = start.elapsed();
            return Ok(slot);
        }
        self.state.lock().history.record_refusal(object_key, Instant::now());
        Err(RefusalReason::ClusterBusy)
    }

    fn record_sample(&self, state: &mut State, sample: Sample, now: Instant) {
        if !state.limit.record_sample(sample, now) {
            return;
        }
        state.history.advance_time(now);
        let load = WindowLoad {
            base_latency: (self.get_cluster_latencies)().compute_base_latency(self.class),
            demand: std::mem::take(&mut state.demand),
            has_quiet_key: state.history.shares.has_quiet_key(),
            is_shedding: state.history.is_shedding(),
        };
        state.limit.finish_window(load, now);
        self.limit_gauge.set(state.limit.get_limit() as i64);
        self.target_latency_gauge.set(state.limit.get_target_latency().as_millis() as i64);
    }

    fn admit_waiters(self: &Arc<Self>, mut state: MutexGuard<State>, now: Instant) {
        let mut grants = SmallVec::<[_; 2]>::new();
        while state.load.main < state.limit.get_limit() {
            let Some(Waiter { claim, sender }) = state.take_next_waiter(now) else { break };
            if !sender.is_closed() {
                grants.push((sender, self.create_slot(&mut state, claim, Lane::Main, true, now)));
            }
        }
        // A slot that nobody receives takes the lock when it is dropped.
        drop(state);
        for (sender, slot) in grants {
            drop(sender.send(slot));
        }
    }
}

impl Slot {
    /// Releases all but one of the slots that a request has taken for a body that is slow to arrive.
    pub fn release_extra_slots(&mut self) {
        let Some(slot_count @ 1..) = self.claim.slot_count.checked_sub(1) else { return };
        self.claim.slot_count = 1;
        let mut state = self.gate.state.lock();
        state.load.remove_claim(&Claim { slot_count, ..self.claim }, self.lane);
        self.gate.admit_waiters(state, Instant::now());
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let now = Instant::now();
        let mut state = self.gate.state.lock();
        state.load.remove_claim(&self.claim, self.lane);
        state.demand.released_count += 1;
        if matches!(self.outcome, SlotOutcome::Success | SlotOutcome::ShardFailure) {
            state.load.set_shard_failing(&self.claim, self.outcome == SlotOutcome::ShardFailure);
        }
        if matches!(self.outcome, SlotOutcome::Success | SlotOutcome::Timeout) {
            let sample = Sample {
                has_timed_out: self.outcome == SlotOutcome::Timeout,
                slot_count: self.claim.slot_count,
                load: self.load,
                latency: (now - self.start).saturating_sub(self.excluded_duration),
                size_allowance: match self.gate.class {
                    RequestClass::Mutation => Duration::ZERO,
                    _ => LATENCY_PER_EXTRA_SLOT * (self.claim.slot_count as u32).saturating_sub(1),
                },
                waits: self.waits,
            };
            self.gate.record_sample(&mut state, sample, now);
        }
        self.gate.admit_waiters(state, now);
    }
}
