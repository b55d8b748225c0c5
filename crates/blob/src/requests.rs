//! The concurrent requests of one chunk. Their outcomes update the disks' health.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use groupstore_rpc::{Client, Method, RpcError};
use groupstore_storage::Priority;
use groupstore_storage::protocol::{Background, StorageError};
use groupstore_types::Payload;
use tokio::time::Instant;

use crate::FragmentError;
use crate::health::{DiskHealth, InFlightGuard};
use crate::topology::{DiskObservations, DiskTarget, Topology};

const MIN_STALL_DURATION: Duration = Duration::from_millis(100);

struct PendingRequest<'a, M: Method> {
    /// The caller's name for the fragment.
    slot: usize,
    disk: &'a DiskTarget,
    started_at: Instant,
    response: BoxFuture<'a, Result<(M::Response, Bytes), RpcError>>,
    _in_flight: InFlightGuard<'a>,
}

pub struct RequestSet<'a, M: Method> {
    client: &'a Client,
    priority: Priority,
    deadline: Instant,
    select_health: fn(&DiskObservations) -> &DiskHealth,
    /// Oldest first.
    requests: Vec<PendingRequest<'a, M>>,
    /// The latest start time of a request that succeeded.
    latest_successful_start: Option<Instant>,
}

impl<'a, T, M: Method<Response = Result<T, StorageError>>> RequestSet<'a, M> {
    pub fn new(
        client: &'a Client,
        priority: Priority,
        deadline: Instant,
        select_health: fn(&DiskObservations) -> &DiskHealth,
    ) -> Self {
        let requests = Vec::with_capacity(6);
        Self { client, priority, deadline, select_health, requests, latest_successful_start: None }
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &'a DiskTarget)> {
        self.requests.iter().map(|request| (request.slot, request.disk))
    }

    /// `byte_count` is the length of the fragment, which travels in either direction.
    pub fn start_request(
        &mut self,
        slot: usize,
        disk: &'a DiskTarget,
        message: M,
        byte_count: usize,
        payload: Payload,
        started_at: Instant,
    ) {
        let (client, address, deadline) = (self.client, &disk.address, self.deadline);
        let response: BoxFuture<_> = match self.priority {
            Priority::Foreground => Box::pin(async move {
                client.call_with_payload(address, &message, payload, deadline).await
            }),
            Priority::Background => Box::pin(async move {
                client.call_with_payload(address, &Background(message), payload, deadline).await
            }),
        };
        let _in_flight = (self.select_health)(&disk.observed).track_request(byte_count);
        self.requests.push(PendingRequest { slot, disk, started_at, response, _in_flight });
    }

    /// Returns the slot, disk and outcome of the next request to end. Cancellation-safe.
    pub async fn wait_for_response(
        &mut self,
    ) -> (usize, &'a DiskTarget, Result<(T, Bytes), FragmentError>) {
        let (index, response) = poll_fn(|context| {
            let requests = self.requests.iter_mut().enumerate();
            let mut polls = requests.map(|(index, request)| {
                request.response.as_mut().poll(context).map(|response| (index, response))
            });
            polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await;
        let PendingRequest { slot, disk, started_at, .. } = self.requests.remove(index);
        let result = response
            .map_err(FragmentError::Rpc)
            .and_then(|(response, payload)| Ok((response?, payload)));
        let (health, now) = ((self.select_health)(&disk.observed), Instant::now());
        match &result {
            Ok(_) => {
                health.record_success(now - started_at, now);
                self.latest_successful_start = self.latest_successful_start.max(Some(started_at));
            }
            Err(error) => {
                tracing::debug!(disk_id = disk.disk_id.0, %error, "fragment request failed");
                if error.is_disk_failure() {
                    health.record_failure(now);
                }
            }
        }
        (slot, disk, result)
    }

    /// Cancels the requests whose slot matches. One that a later request overtook counts as slow.
    pub fn cancel_requests(&mut self, topology: &Topology, is_match: impl Fn(usize) -> bool) {
        for request in self.requests.extract_if(.., |request| is_match(request.slot)) {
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
        index.map(|index| self.requests.remove(index)).is_some()
    }
}
