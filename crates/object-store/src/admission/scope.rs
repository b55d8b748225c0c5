//! The deadline, the admission slot and the stage times of the current request.
//!
//! Invariant: all steps of a request share one deadline. Only a wait for the client moves it, and
//! each further chunk of a long body restarts it. A request holds no slot while its client is slow.

use std::cell::{Cell, RefCell};
use std::mem::{replace, take};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tokio::time::{Instant, timeout};

use super::RequestClass;
use super::gate::{Gate, Slot, SlotOutcome};
use super::keys::KeyLimiter;
use super::policy::Claim;
use crate::thresholds::{BYTES_PER_SLOT, REQUEST_TIMEOUT};
use crate::{RefusalReason, StageTimes};

struct Scope {
    deadline: Cell<Instant>,
    /// `None` until the request is admitted.
    ticket: RefCell<Option<Ticket>>,
    stage_times: RefCell<StageTimes>,
}

pub(super) struct Ticket {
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

tokio::task_local! {
    static SCOPE: Scope;
}

impl Scope {
    fn new(deadline: Instant, ticket: Option<Ticket>) -> Self {
        Self { deadline: deadline.into(), ticket: ticket.into(), stage_times: RefCell::default() }
    }
}

/// Runs `request`, whose timeout starts when it is first polled.
pub async fn share_timeout<F: Future>(request: F) -> F::Output {
    SCOPE.scope(Scope::new(Instant::now() + REQUEST_TIMEOUT, None), request).await
}

/// Runs `request`, whose timeout counts from `start`, and returns where it waited.
pub async fn run_timed_request<F: Future>(start: Instant, request: F) -> (F::Output, StageTimes) {
    let mut scoped = pin!(SCOPE.scope(Scope::new(start + REQUEST_TIMEOUT, None), request));
    let output = scoped.as_mut().await;
    let scope = scoped.take_value().expect("the scope is taken once");
    (output, scope.stage_times.into_inner())
}

pub(crate) fn update_stage_times(update: impl FnOnce(&mut StageTimes)) {
    let _ = SCOPE.try_with(|scope| update(&mut scope.stage_times.borrow_mut()));
}

/// Moves the current request's deadline and slot to `rest`, which may then outlive the request's scope.
pub fn take_scope<F: Future>(rest: F) -> impl Future<Output = F::Output> {
    let ticket = SCOPE.try_with(|scope| scope.ticket.take()).ok().flatten();
    SCOPE.scope(Scope::new(get_deadline(), ticket), rest)
}

/// Returns the current request's deadline. Outside a request, each call starts a new timeout.
pub fn get_deadline() -> Instant {
    SCOPE
        .try_with(|scope| scope.deadline.get())
        .unwrap_or_else(|_| Instant::now() + REQUEST_TIMEOUT)
}

/// Returns the time at which `duration` of the current request's timeout is used up.
pub fn get_partial_deadline(duration: Duration) -> Instant {
    convert_partial_deadline(get_deadline(), duration)
}

/// Returns the time at which `duration` is used up of the timeout that ends at `deadline`.
pub(super) fn convert_partial_deadline(deadline: Instant, duration: Duration) -> Instant {
    deadline - (REQUEST_TIMEOUT - duration)
}

pub fn restart_timeout() {
    let _ = SCOPE.try_with(|scope| scope.deadline.set(Instant::now() + REQUEST_TIMEOUT));
}

pub(super) fn set_ticket(ticket: Ticket) {
    let _ = SCOPE.try_with(|scope| scope.ticket.replace(Some(ticket)));
}

/// Returns `None` outside an admitted request.
fn access_ticket<T>(access: impl FnOnce(&mut Ticket) -> T) -> Option<T> {
    SCOPE.try_with(|scope| scope.ticket.borrow_mut().as_mut().map(access)).ok()?
}

/// Runs `step`, which waits for the client, without using up the request's timeout or its slot.
pub async fn exclude_from_timeout<F: Future>(step: F) -> F::Output {
    let mut step = pin!(step);
    if let Poll::Ready(output) = futures::poll!(&mut step) {
        return output;
    }
    let _wait = ClientWait { start: Instant::now() };
    let get_grace =
        |ticket: &mut Ticket| ticket.slot.as_ref()?.client_grace.checked_sub(ticket.client_wait);
    if let Some(grace) = access_ticket(get_grace).flatten().filter(|grace| !grace.is_zero())
        && let Ok(output) = timeout(grace, &mut step).await
    {
        return output;
    }
    release_slot();
    step.await
}

/// Accounts for a wait when it ends or is cancelled.
struct ClientWait {
    start: Instant,
}

impl Drop for ClientWait {
    fn drop(&mut self) {
        let duration = self.start.elapsed();
        let _ = SCOPE.try_with(|scope| scope.deadline.update(|time| time + duration));
        access_ticket(|ticket| {
            ticket.client_wait += duration;
            ticket.slot.iter_mut().for_each(|slot| slot.excluded_duration += duration);
        });
    }
}

fn release_slot() {
    drop(access_ticket(|ticket| ticket.slot.take()));
}

/// Admits the write of a chunk of `length` bytes, which has arrived. Uses the request's own slot if
/// that suffices. `deadline` is that of the write. Returns `None` outside an admitted request.
pub async fn admit_chunk(length: usize, deadline: Instant) -> Result<Option<Slot>, RefusalReason> {
    let slot_count = length.div_ceil(BYTES_PER_SLOT).max(1);
    let Some((mut own_slot, gate, claim, client_wait, is_first)) = access_ticket(|ticket| {
        let claim = Claim { slot_count, ..ticket.claim };
        let client_wait = take(&mut ticket.client_wait);
        let is_first = !replace(&mut ticket.has_chunk, true);
        (ticket.slot.take(), ticket.gate.clone(), claim, client_wait, is_first)
    }) else {
        return Ok(None);
    };
    let mut slot = match own_slot.take_if(|slot| slot.claim.slot_count == slot_count) {
        Some(slot) => slot,
        None => {
            let entry = gate.enter_chunk(claim);
            drop(own_slot);
            gate.wait_for_slot(entry, deadline, None).await?
        }
    };
    slot.waits.client = client_wait;
    if is_first && !client_wait.is_zero() {
        gate.record_upload(slot.waits);
    }
    Ok(Some(slot))
}

/// Makes the current request hold `slot` until it ends.
pub fn keep_slot(slot: Option<Slot>) {
    drop(access_ticket(|ticket| replace(&mut ticket.slot, slot)));
}

/// Declares that the cluster did the main work of the current request, if it is of one of
/// `classes`. Its latency is then a sample.
pub fn record_work(classes: &[RequestClass]) {
    access_ticket(|ticket| {
        if let Some(slot) = ticket.slot.as_mut().filter(|_| classes.contains(&ticket.class)) {
            slot.outcome = SlotOutcome::Success;
        }
    });
}

/// Declares that the current request failed because its shard is slow or unavailable.
pub fn record_shard_failure() {
    access_ticket(|ticket| {
        ticket.slot.iter_mut().for_each(|slot| slot.outcome = SlotOutcome::ShardFailure);
    });
}

/// Counts body bytes toward the limit of the current request's access key.
pub fn charge_bytes(length: u64) {
    access_ticket(|ticket| ticket.key_limiter.iter().for_each(|key| key.charge_bytes(length)));
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn only_excluded_steps_move_the_deadline() {
    let step_duration = Duration::from_secs(1);
    share_timeout(async {
        exclude_from_timeout(tokio::time::sleep(10 * step_duration)).await;
        tokio::time::sleep(step_duration).await;
        assert_eq!(get_deadline() - Instant::now(), REQUEST_TIMEOUT - step_duration);
        restart_timeout();
        assert_eq!(get_deadline() - Instant::now(), REQUEST_TIMEOUT);
    })
    .await;
}
