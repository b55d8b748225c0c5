//! Admitted calls on their way from the connections' tasks to the driver.

use parking_lot::Mutex;

use crate::RaftGroupId;
use crate::proposals::Call;

pub struct AddressedCall {
    pub group_id: RaftGroupId,
    pub call: Call,
}

/// The driver empties it once per round, so only a round's first call has to wake the driver.
/// Each call holds a memory reservation, which bounds the queue.
#[derive(Default)]
pub struct CallInbox(Mutex<Vec<AddressedCall>>);

impl CallInbox {
    /// Returns whether the inbox was empty.
    pub fn push_call(&self, group_id: RaftGroupId, call: Call) -> bool {
        let mut calls = self.0.lock();
        calls.push(AddressedCall { group_id, call });
        calls.len() == 1
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// `calls` must be empty.
    pub fn take_calls(&self, calls: &mut Vec<AddressedCall>) {
        std::mem::swap(&mut *self.0.lock(), calls);
    }
}
