//! A query while it waits for the ReadIndex rounds of its groups.
//!
//! Invariant: a merged query runs only after every one of its groups has confirmed it. The first
//! group that fails answers the caller.

use std::sync::Arc;

use parking_lot::Mutex;
use smallvec::{SmallVec, smallvec};
use tokio::time::Instant;

use crate::proposals::Call;
use crate::protocol::RaftGroupError;
use crate::queries::{RunnableQuery, StoredState};

struct MergedCall {
    group_count: usize,
    /// Lists the groups that have confirmed it. `None` once it has failed or become runnable.
    query: Option<RunnableQuery>,
}

enum Caller {
    Single(Call),
    Merged(Arc<Mutex<MergedCall>>),
}

/// One group's part of a query.
pub struct PendingRead {
    pub received_at: Instant,
    pub deadline: Instant,
    caller: Caller,
}

impl PendingRead {
    pub fn new(call: Call) -> Self {
        let Call { received_at, deadline, .. } = call;
        Self { received_at, deadline, caller: Caller::Single(call) }
    }

    /// Returns one part of `call` for each of its `group_count` groups.
    pub fn split_call(call: Call, group_count: usize) -> impl Iterator<Item = Self> {
        let Call { received_at, deadline, .. } = call;
        let query = Some(RunnableQuery { groups: SmallVec::with_capacity(group_count), call });
        let call = Arc::new(Mutex::new(MergedCall { group_count, query }));
        let callers = std::iter::repeat_n(call, group_count).map(Caller::Merged);
        callers.map(move |caller| Self { received_at, deadline, caller })
    }

    /// Returns the query, unless it still waits for another group.
    pub fn confirm(self, state: StoredState) -> Option<RunnableQuery> {
        match self.caller {
            Caller::Single(call) => Some(RunnableQuery { groups: smallvec![state], call }),
            Caller::Merged(call) => {
                let MergedCall { group_count, query } = &mut *call.lock();
                query.as_mut()?.groups.push(state);
                query.take_if(|query| query.groups.len() == *group_count)
            }
        }
    }

    pub fn fail(self, error: RaftGroupError) {
        let call = match self.caller {
            Caller::Single(call) => Some(call),
            Caller::Merged(call) => call.lock().query.take().map(|query| query.call),
        };
        if let Some(call) = call {
            call.complete(Err(error));
        }
    }
}
