//! Refuses the commands and queries of groups whose rows may be outdated. Elections, read indexes,
//! membership changes and exports continue.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use groupstore_types::codec;
use parking_lot::Mutex;

use crate::RaftGroupId;
use crate::protocol::{MergedQuery, Operation, RaftGroupError};

pub struct CallFilter {
    /// Receives a call's operation and input.
    pub is_refused: fn(Operation, &[u8]) -> bool,
    pub error: RaftGroupError,
}

#[derive(Default)]
pub(super) struct CallFilters {
    filters: Mutex<BTreeMap<RaftGroupId, CallFilter>>,
    /// Lets calls skip the lock while `filters` is empty.
    has_filters: AtomicBool,
}

impl CallFilters {
    pub fn set_filter(&self, group_id: RaftGroupId, filter: Option<CallFilter>) {
        let mut filters = self.filters.lock();
        match filter {
            Some(filter) => filters.insert(group_id, filter),
            None => filters.remove(&group_id),
        };
        self.has_filters.store(!filters.is_empty(), Ordering::Release);
    }

    pub fn find_refusal(
        &self,
        group_id: RaftGroupId,
        operation: Operation,
        input: &[u8],
    ) -> Option<RaftGroupError> {
        if !self.has_filters.load(Ordering::Acquire) {
            return None;
        }
        let other_group_ids = match operation {
            Operation::ReadIndex | Operation::ChangeMembership => return None,
            Operation::Command | Operation::Query => Vec::new(),
            Operation::MergedQuery => codec::decode::<MergedQuery>(input).ok()?.other_group_ids,
        };
        let filters = self.filters.lock();
        let group_ids = other_group_ids.iter().chain([&group_id]);
        let mut filters = group_ids.filter_map(|group_id| filters.get(group_id));
        filters
            .find(|filter| (filter.is_refused)(operation, input))
            .map(|filter| filter.error.clone())
    }
}
