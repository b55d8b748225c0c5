//! The deadline, the admission slot and the stage times of one request.
//!
//! Invariant: all steps of a request share one deadline. Only a wait for the client moves it, and
//! each further chunk of a long body restarts it, as does the cluster's progress while that body waits
//! in a queue. A request holds no slot while its client is slow.

use std::mem::{replace, take};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::admission::{BacklogSize, Claim, Entry, Gate, KeyLimiter, Slot, SlotOutcome, WorkKind};
use crate::stages::RequestStage;
use crate::thresholds::{MIN_CLIENT_GRACE, REQUEST_TIMEOUT};
use crate::transfer::ProgressClock;
use crate::{RefusalReason, RequestClass, RequestSize, StageTimes};

/// What every step of a request receives. Dropping it releases the request's slot.
///
/// Background work takes a new context for each step, and is never admitted.
pub struct RequestContext {
    /// The concurrent steps of a request share it, but they run in one task and never contend.
    state: Mutex<State>,
}

struct State {
    deadline: Instant,
    /// `None` until the request is admitted.
    ticket: Option<Ticket>,
    stage_times: StageTimes,
}

pub(crate) struct Ticket {
    pub class: RequestClass,
    pub gate: Arc<Gate>,
    pub claim: Claim,
    /// `None` once the request has given it up.
    pub slot: Option<Slot>,
    pub key_limiter: Option<Arc<KeyLimiter>>,
    /// The waits for the client since the previous chunk.
    pub client_wait: Duration,
    pub has_chunk: bool,
}

/// Returns the deadline of a single call that starts now and belongs to no request.
pub fn create_deadline() -> Instant {
    Instant::now() + REQUEST_TIMEOUT
}

/// Returns the time at which `duration` is used up of the timeout that ends at `deadline`.
pub(crate) fn convert_partial_deadline(deadline: Instant, duration: Duration) -> Instant {
    deadline - (REQUEST_TIMEOUT - duration)
}

impl RequestContext {
    /// The request's timeout counts from now.
    pub fn start_now() -> Self {
        Self::start_at(Instant::now())
    }

    /// The request's timeout counts from `start`.
    pub fn start_at(start: Instant) -> Self {
        let deadline = start + REQUEST_TIMEOUT;
        Self { state: State { deadline, ticket: None, stage_times: StageTimes::default() }.into() }
    }

    pub fn get_deadline(&self) -> Instant {
        self.state.lock().deadline
    }

    /// Returns the time at which `duration` of the request's timeout is used up.
    pub(crate) fn get_partial_deadline(&self, duration: Duration) -> Instant {
        convert_partial_deadline(self.get_deadline(), duration)
    }

    pub(crate) fn restart_timeout(&self) {
        self.state.lock().deadline = create_deadline();
    }

    /// Restarts the timeout at the latest progress, if that ends it later. Returns the new deadline.
    pub(crate) fn extend_deadline(&self, progress: &ProgressClock) -> Instant {
        let deadline = &mut self.state.lock().deadline;
        *deadline = progress.extend_deadline(*deadline);
        *deadline
    }

    /// Refuses a new upload if too many before it wait for memory.
    pub(crate) fn check_backlog(&self, size: BacklogSize) -> Result<(), RefusalReason> {
        self.access_ticket(|ticket| ticket.gate.check_backlog(&ticket.claim, size))
            .unwrap_or(Ok(()))
    }

    /// See [`Gate::record_memory_refusal`].
    pub(crate) fn record_memory_refusal(&self) -> RefusalReason {
        self.access_ticket(|ticket| ticket.gate.record_memory_refusal())
            .unwrap_or(RefusalReason::OutOfMemory)
    }

    /// Whether the request's access key used so little when it was admitted that it is never shed.
    pub(crate) fn has_quiet_key(&self) -> bool {
        self.access_ticket(|ticket| ticket.claim.has_quiet_key()).unwrap_or(false)
    }

    pub fn get_stage_times(&self) -> StageTimes {
        self.state.lock().stage_times
    }

    pub(crate) fn update_stage_times(&self, update: impl FnOnce(&mut StageTimes)) {
        update(&mut self.state.lock().stage_times);
    }

    pub(crate) fn set_ticket(&self, ticket: Ticket) {
        self.state.lock().ticket = Some(ticket);
    }

    /// Returns `None` unless the request is admitted.
    fn access_ticket<T>(&self, access: impl FnOnce(&mut Ticket) -> T) -> Option<T> {
        self.state.lock().ticket.as_mut().map(access)
    }

    /// Runs `step`, which waits for the client, without using up the request's timeout or its slot.
    pub async fn exclude_from_timeout<F: Future>(&self, step: F) -> F::Output {
        let mut step = pin!(step);
        if let Poll::Ready(output) = futures::poll!(&mut step) {
            return output;
        }
        let wait = ClientWait { context: self, start: Instant::now() };
        let get_graces = |ticket: &mut Ticket| {
            let slot = ticket.slot.as_ref()?;
            let extra_grace = (slot.claim.slot_count > 1).then_some(MIN_CLIENT_GRACE);
            Some((extra_grace, slot.client_grace.saturating_sub(ticket.client_wait)))
        };
        if let Some((extra_grace, grace)) = self.access_ticket(get_graces).flatten() {
            if let Some(extra_grace) = extra_grace.filter(|extra_grace| *extra_grace < grace) {
                if let Ok(output) = timeout_at(wait.start + extra_grace, &mut step).await {
                    return output;
                }
                self.access_ticket(|ticket| ticket.slot.as_mut().map(Slot::release_extra_slots));
            }
            if !grace.is_zero()
                && let Ok(output) = timeout_at(wait.start + grace, &mut step).await
            {
                return output;
            }
        }
        self.keep_slot(None);
        step.await
    }

    /// Admits the write of a chunk of `length` bytes, which has arrived. Uses the request's own slot if
    /// that suffices. `deadline` is that of the write. Returns `None` unless the request is admitted.
    pub(crate) async fn admit_chunk(
        &self,
        length: usize,
        deadline: Instant,
    ) -> Result<Option<Slot>, RefusalReason> {
        self.admit_work(RequestSize::Bytes(length), deadline).await
    }

    /// Like [`Self::admit_chunk`], for any work whose input has arrived.
    pub(crate) async fn admit_work(
        &self,
        size: RequestSize,
        deadline: Instant,
    ) -> Result<Option<Slot>, RefusalReason> {
        let wait = async |gate: &Gate, entry| gate.wait_for_slot(self, entry, deadline, None).await;
        self.take_slot(size, WorkKind::WholeRequest, wait).await
    }

    /// Like [`Self::admit_chunk`], but for a long upload, which waits until the cluster stalls.
    pub(crate) async fn admit_running_chunk(
        &self,
        length: usize,
        deadline: Instant,
        progress: &ProgressClock,
    ) -> Result<Option<Slot>, RefusalReason> {
        let wait = async |_: &Gate, entry: Entry| {
            let start = Instant::now();
            let slot = progress.run_until_stall(deadline, entry.into_slot()).await;
            self.record_stage(RequestStage::Admission, start);
            slot.ok_or(RefusalReason::ClusterBusy)
        };
        self.take_slot(RequestSize::Bytes(length), WorkKind::RunningChunk, wait).await
    }

    async fn take_slot(
        &self,
        size: RequestSize,
        kind: WorkKind,
        wait_for_slot: impl AsyncFnOnce(&Gate, Entry) -> Result<Slot, RefusalReason>,
    ) -> Result<Option<Slot>, RefusalReason> {
        let slot_count = size.count_slots();
        let (mut own_slot, gate, claim, client_wait, is_first, counted_slot_count);
        {
            let Some(ticket) = &mut self.state.lock().ticket else { return Ok(None) };
            own_slot = ticket.slot.take();
            gate = ticket.gate.clone();
            claim = Claim { slot_count, is_batch: size.is_batch(), ..ticket.claim };
            client_wait = take(&mut ticket.client_wait);
            is_first = !replace(&mut ticket.has_chunk, true);
            counted_slot_count = if is_first { ticket.claim.slot_count } else { 0 };
        }
        let mut slot = match own_slot.take_if(|slot| slot.claim.slot_count == slot_count) {
            Some(slot) => slot,
            None => {
                let entry = gate.enter_chunk(claim, counted_slot_count, kind);
                drop(own_slot);
                wait_for_slot(&gate, entry).await?
            }
        };
        slot.waits.client = client_wait;
        if is_first && !client_wait.is_zero() {
            gate.record_upload(slot.waits);
        }
        Ok(Some(slot))
    }

    /// Makes the request hold `slot` until it ends, and releases the one that it held.
    pub(crate) fn keep_slot(&self, slot: Option<Slot>) {
        drop(self.access_ticket(|ticket| replace(&mut ticket.slot, slot)));
    }

    /// Declares that the cluster did the main work of the request, if it is of one of `classes`.
    /// Its latency is then a sample.
    pub(crate) fn record_work(&self, classes: &[RequestClass]) {
        self.access_ticket(|ticket| {
            if let Some(slot) = ticket.slot.as_mut().filter(|_| classes.contains(&ticket.class)) {
                slot.outcome = SlotOutcome::Success;
            }
        });
    }

    /// Declares that the request failed because its shard is slow or unavailable.
    pub(crate) fn record_shard_failure(&self) {
        self.access_ticket(|ticket| {
            ticket.slot.iter_mut().for_each(|slot| slot.outcome = SlotOutcome::ShardFailure);
        });
    }

    /// Counts body bytes toward the limit of the request's access key.
    pub(crate) fn charge_bytes(&self, length: u64) {
        self.access_ticket(|ticket| {
            ticket.key_limiter.iter().for_each(|key| key.charge_bytes(length));
        });
    }
}

/// Accounts for a wait when it ends or is cancelled.
struct ClientWait<'a> {
    context: &'a RequestContext,
    start: Instant,
}

impl Drop for ClientWait<'_> {
    fn drop(&mut self) {
        let duration = self.start.elapsed();
        let state = &mut *self.context.state.lock();
        state.deadline += duration;
        if let Some(ticket) = &mut state.ticket {
            ticket.client_wait += duration;
            ticket.slot.iter_mut().for_each(|slot| slot.excluded_duration += duration);
        }
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn only_excluded_steps_move_the_deadline() {
    let step_duration = Duration::from_secs(1);
    let context = RequestContext::start_now();
    context.exclude_from_timeout(tokio::time::sleep(10 * step_duration)).await;
    tokio::time::sleep(step_duration).await;
    assert_eq!(context.get_deadline() - Instant::now(), REQUEST_TIMEOUT - step_duration);
    context.restart_timeout();
    assert_eq!(context.get_deadline() - Instant::now(), REQUEST_TIMEOUT);
}
