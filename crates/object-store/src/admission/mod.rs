//! Admission control: which requests start, which wait, and which are refused.
//!
//! Each class of requests has a `gate` with a number of slots. `limit` adapts that number, so that the
//! cluster's latency stays at a `target`. Requests beyond it wait, which absorbs a burst, a failover or
//! a fixed number of clients. Once some must be refused, the newest go first and retries last. The
//! `pressure` of unserved demand shortens the target and the wait. A request holds a slot from its
//! head to its response, except while it waits for its client (`scope`).

mod gate;
mod keys;
mod limit;
mod policy;
mod pressure;
mod target;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use gate::{BacklogSize, Entry, Gate, Slot, SlotOutcome, WorkKind};
use groupstore_types::ShardId;
pub(crate) use keys::KeyLimiter;
pub use keys::{KeyLimit, KeyLimitSyntaxError};
pub(crate) use policy::Claim;

use crate::context::Ticket;
use crate::thresholds::{BYTES_PER_SLOT, KEYS_PER_SLOT, ROUND_TRIP_COUNT, SYNC_LATENCY_FACTOR};
use crate::{RefusalReason, RequestContext};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RequestClass {
    /// GET, HEAD, LIST and every other query.
    Read,
    /// A write that stores bytes: PUT, a part, a form or a copy.
    Upload,
    /// DELETE and every other write.
    Mutation,
    /// A read for a download whose response has begun.
    Download,
}

#[derive(Debug, Clone, Copy)]
pub struct AdmissionRequest<'a> {
    pub class: RequestClass,
    /// Authenticated, or empty for an anonymous request.
    pub access_key: &'a str,
    pub object_key: Option<&'a str>,
    /// Whether the client says that it has sent this request before.
    pub is_retry: bool,
    pub size: RequestSize,
}

/// The work that a request gives the cluster at once, as far as its head shows.
#[derive(Debug, Clone, Copy)]
pub enum RequestSize {
    /// One query or command, or an upload of unknown size.
    Unit,
    /// The bytes of an upload, of which only the first chunk counts.
    Bytes(usize),
    /// The mutations of a batch.
    Keys(usize),
}

impl RequestSize {
    pub(crate) fn is_batch(self) -> bool {
        matches!(self, Self::Keys(count) if count > KEYS_PER_SLOT)
    }

    pub(crate) fn count_slots(self) -> usize {
        match self {
            Self::Unit => 1,
            Self::Bytes(length) => length.div_ceil(BYTES_PER_SLOT).max(1),
            Self::Keys(count) => count.div_ceil(KEYS_PER_SLOT).max(1),
        }
    }
}

/// The medians of what a request waits for even on an idle cluster.
#[derive(Clone, Copy)]
pub(crate) struct ClusterLatencies {
    pub storage_sync: Duration,
    pub index_sync: Duration,
    pub round_trip: Duration,
}

impl ClusterLatencies {
    fn compute_base_latency(self, class: RequestClass) -> Duration {
        let sync_latency = match class {
            RequestClass::Read | RequestClass::Download => Duration::ZERO,
            RequestClass::Upload => self.storage_sync + self.index_sync,
            RequestClass::Mutation => self.index_sync,
        };
        sync_latency.mul_f64(SYNC_LATENCY_FACTOR) + self.round_trip * ROUND_TRIP_COUNT
    }
}

pub(crate) type LatencySource = Arc<dyn Fn() -> ClusterLatencies + Send + Sync>;

pub(crate) struct Admission {
    reads: Arc<Gate>,
    uploads: Arc<Gate>,
    mutations: Arc<Gate>,
    pub downloads: Arc<Gate>,
    key_limiters: BTreeMap<String, Arc<KeyLimiter>>,
}

impl Admission {
    pub fn new(
        shard_count: usize,
        key_limits: &[KeyLimit],
        get_cluster_latencies: LatencySource,
    ) -> Self {
        let create_gate = |class| Gate::new(class, shard_count, get_cluster_latencies.clone());
        let create_limiter =
            |limit: &KeyLimit| (limit.access_key.clone(), Arc::new(KeyLimiter::new(limit)));
        Self {
            reads: create_gate(RequestClass::Read),
            uploads: create_gate(RequestClass::Upload),
            mutations: create_gate(RequestClass::Mutation),
            downloads: create_gate(RequestClass::Download),
            key_limiters: key_limits.iter().map(create_limiter).collect(),
        }
    }

    /// Gives `context` a slot.
    pub async fn admit_request(
        &self,
        context: &RequestContext,
        request: AdmissionRequest<'_>,
        shard_id: Option<ShardId>,
    ) -> Result<(), RefusalReason> {
        let key_limiter = self.key_limiters.get(request.access_key);
        key_limiter.map_or(Ok(()), |limiter| limiter.admit_request())?;
        let gate = match request.class {
            RequestClass::Read => &self.reads,
            RequestClass::Upload => &self.uploads,
            RequestClass::Mutation => &self.mutations,
            RequestClass::Download => &self.downloads,
        };
        let entry = gate.enter_request(&request, shard_id)?;
        let slot =
            gate.wait_for_slot(context, entry, context.get_deadline(), request.object_key).await?;
        context.set_ticket(Ticket {
            class: request.class,
            gate: gate.clone(),
            claim: Claim { slot_count: request.size.count_slots(), ..slot.claim },
            slot: Some(slot),
            key_limiter: key_limiter.cloned(),
            client_wait: Duration::ZERO,
            has_chunk: false,
        });
        Ok(())
    }
}
