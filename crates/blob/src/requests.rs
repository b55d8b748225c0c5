//! The concurrent requests of one chunk. Their outcomes update the disks' health.
//!
//! Responses are collected on the connections' tasks. While all goes well, the chunk's task is woken
//! only by the last one; after a failure or a hedge, by each.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use groupstore_rpc::{CallResult, Client, Method, Transport};
use groupstore_storage::Priority;
use groupstore_storage::protocol::{Background, StorageError};
use groupstore_types::{Chunk, Payload};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::health::InFlightGuard;
use crate::topology::{DiskTarget, HealthSelector, Topology};
use crate::{FragmentError, PerFragment};

const MIN_STALL_DURATION: Duration = Duration::from_millis(100);

type Outcome<T> = Result<(T, Bytes), FragmentError>;

/// Sealed fragments are not encrypted a second time. Plaintext ones never leave TLS.
pub fn select_transport(chunk: &Chunk) -> Transport {
    if chunk.seal.is_some() { Transport::Authenticated } else { Transport::Encrypted }
}

struct PendingRequest<'a> {
    /// The index in [`Inbox::guards`].
    request_index: usize,
    /// The caller's name for the fragment.
    slot: usize,
    disk: &'a DiskTarget,
    started_at: Instant,
}

pub struct Response<'a, T> {
    pub slot: usize,
    pub disk: &'a DiskTarget,
    pub received_at: Instant,
    pub result: Outcome<T>,
}

struct ReceivedOutcome<T> {
    request_index: usize,
    received_at: Instant,
    result: Outcome<T>,
}

struct Inbox<T> {
    /// One per request. `None` once it is answered or cancelled.
    guards: PerFragment<Option<InFlightGuard>>,
    /// Oldest first.
    responses: PerFragment<ReceivedOutcome<T>>,
    waker: Option<Waker>,
    wakes_on_each_response: bool,
}

fn deliver_response<T>(
    inbox: &Mutex<Inbox<T>>,
    request_index: usize,
    started_at: Instant,
    result: Outcome<T>,
) {
    let mut inbox = inbox.lock();
    let Some(guard) = inbox.guards.get_mut(request_index).and_then(Option::take) else { return };
    let now = Instant::now();
    match &result {
        Ok(_) => guard.health.record_success(now - started_at, now),
        Err(error) if error.is_disk_failure() => guard.health.record_failure(now),
        Err(_) => {}
    }
    let should_wake =
        result.is_err() || inbox.wakes_on_each_response || inbox.guards.iter().all(Option::is_none);
    inbox.responses.push(ReceivedOutcome { request_index, received_at: now, result });
    let waker = inbox.waker.take_if(|_| should_wake);
    drop((guard, inbox));
    if let Some(waker) = waker {
        waker.wake();
    }
}

/// `T` is the value of a successful response.
pub struct RequestSet<'a, T> {
    client: &'a Client,
    priority: Priority,
    transport: Transport,
    deadline: Instant,
    select_health: HealthSelector,
    /// Oldest first.
    requests: PerFragment<PendingRequest<'a>>,
    inbox: SharedInbox<T>,
    has_waited: bool,
    /// The latest start time of a request that succeeded.
    latest_successful_start: Option<Instant>,
}

/// Cancels all requests when dropped.
struct SharedInbox<T>(Arc<Mutex<Inbox<T>>>);

impl<T> Drop for SharedInbox<T> {
    fn drop(&mut self) {
        let mut inbox = self.0.lock();
        inbox.guards.clear();
        inbox.responses.clear();
        inbox.waker = None;
    }
}

impl<'a, T: Send + 'static> RequestSet<'a, T> {
    pub fn new(
        client: &'a Client,
        priority: Priority,
        transport: Transport,
        deadline: Instant,
        select_health: HealthSelector,
    ) -> Self {
        let inbox = Inbox {
            guards: PerFragment::new(),
            responses: PerFragment::new(),
            waker: None,
            wakes_on_each_response: false,
        };
        Self {
            client,
            priority,
            transport,
            deadline,
            select_health,
            requests: PerFragment::new(),
            inbox: SharedInbox(Arc::new(Mutex::new(inbox))),
            has_waited: false,
            latest_successful_start: None,
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &'a DiskTarget)> {
        self.requests.iter().map(|request| (request.slot, request.disk))
    }

    /// `byte_count` is the length of the fragment, which travels in either direction.
    pub fn start_request<M: Method<Response = Result<T, StorageError>>>(
        &mut self,
        slot: usize,
        disk: &'a DiskTarget,
        message: M,
        byte_count: usize,
        payload: Payload,
        started_at: Instant,
    ) {
        let request_index = {
            let mut inbox = self.inbox.0.lock();
            inbox.wakes_on_each_response = self.has_waited;
            inbox.guards.push(Some((self.select_health)(&disk.observed).track_request(byte_count)));
            inbox.guards.len() - 1
        };
        self.requests.push(PendingRequest { request_index, slot, disk, started_at });
        let inbox = self.inbox.0.clone();
        let completion = move |result: CallResult<M>| {
            let result = result
                .map_err(FragmentError::Rpc)
                .and_then(|(response, payload)| Ok((response?, payload)));
            deliver_response(&inbox, request_index, started_at, result);
        };
        let Self { client, transport, deadline, .. } = &*self;
        let address = &disk.address;
        match self.priority {
            Priority::Foreground => {
                client.start_transfer(address, message, payload, *transport, *deadline, completion)
            }
            Priority::Background => client.start_transfer(
                address,
                Background(message),
                payload,
                *transport,
                *deadline,
                completion,
            ),
        }
    }

    /// Returns the next request to end. Cancellation-safe.
    pub async fn wait_for_response(&mut self) -> Response<'a, T> {
        self.has_waited = true;
        poll_fn(|context| {
            let mut inbox = self.inbox.0.lock();
            while !inbox.responses.is_empty() {
                let ReceivedOutcome { request_index, received_at, result } =
                    inbox.responses.remove(0);
                let mut requests = self.requests.iter();
                let Some(index) =
                    requests.position(|request| request.request_index == request_index)
                else {
                    continue;
                };
                let PendingRequest { slot, disk, started_at, .. } = self.requests.remove(index);
                if let Err(error) = &result {
                    tracing::debug!(disk_id = disk.disk_id.0, %error, "fragment request failed");
                } else {
                    self.latest_successful_start =
                        self.latest_successful_start.max(Some(started_at));
                }
                return Poll::Ready(Response { slot, disk, received_at, result });
            }
            inbox.waker = Some(context.waker().clone());
            Poll::Pending
        })
        .await
    }

    fn cancel_request(&mut self, index: usize) -> PendingRequest<'a> {
        let request = self.requests.remove(index);
        self.inbox.0.lock().guards[request.request_index] = None;
        request
    }

    /// Cancels the requests whose slot matches. One that a later request overtook counts as slow.
    pub fn cancel_requests(&mut self, topology: &Topology, is_match: impl Fn(usize) -> bool) {
        while let Some(index) = self.requests.iter().position(|request| is_match(request.slot)) {
            let request = self.cancel_request(index);
            let health = (self.select_health)(&request.disk.observed);
            if Some(request.started_at) < self.latest_successful_start
                && (health.is_suspect() || topology.can_avoid_another_disk(self.select_health))
            {
                health.record_failure(Instant::now());
            }
        }
    }

    /// Returns whether every disk that has a request for `slot` is stalled, and avoids those that
    /// are. A stalled disk has had the request, and completed no other, for at least `min_duration`.
    pub fn avoid_stalled_disks(&self, slot: usize, min_duration: Duration, now: Instant) -> bool {
        let mut are_all_stalled = true;
        for request in self.requests.iter().filter(|request| request.slot == slot) {
            let health = (self.select_health)(&request.disk.observed);
            let duration = health.get_time_since_success(now).min(now - request.started_at);
            if duration >= min_duration.max(MIN_STALL_DURATION) {
                health.record_failure(now);
            } else {
                are_all_stalled = false;
            }
        }
        are_all_stalled
    }

    /// Cancels the newest request whose slot has an older one, if there is any.
    pub fn cancel_newest_duplicate(&mut self) -> bool {
        let is_duplicate = |index: &usize| {
            self.requests[..*index].iter().any(|older| older.slot == self.requests[*index].slot)
        };
        let index = (0..self.requests.len()).rfind(is_duplicate);
        index.map(|index| self.cancel_request(index)).is_some()
    }
}
