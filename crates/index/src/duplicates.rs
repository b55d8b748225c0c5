//! Decides whether a mutation repeats a recorded one. Performs no I/O of its own.
//!
//! A request has one record under its ID, in its object's row or in the request table. Clients
//! that fork send different first attempts with one ID, so such an ID also gets *alias* records,
//! under IDs that are derived from it:
//!
//! | Alias | Finds |
//! |---|---|
//! | by signature | the first attempt that a proxy replays |
//! | by fingerprint | the latest request with the content of a retry |
//! | latest retry | the retry that overtook a delayed first attempt |
//!
//! Invariant: aliases are read only if the ID has a record, so a new ID costs no further lookup.

use std::io;

use groupstore_types::RequestId;

use crate::outcome::{Outcome, Rejection};
use crate::request_row::RequestRow;
use crate::requests::RequestTable;
use crate::rows::{Attempt, ObjectRow, RequestIdentity, mix_into_id};

const LATEST_RETRY_ALIAS: u64 = u64::MAX;

/// A record to write to the request table.
pub struct Alias {
    pub id: RequestId,
    pub row: RequestRow,
}

pub enum RequestHistory {
    New,
    /// A first attempt whose ID belongs to this earlier request.
    RepeatedId(RequestRow),
    /// The request gets this response and changes no object.
    Duplicate(Outcome),
}

impl RequestRow {
    fn answer_duplicate(self, request: RequestIdentity) -> RequestHistory {
        RequestHistory::Duplicate(match self.fingerprint == request.fingerprint {
            true => self.outcome,
            false => Err(Rejection::RequestIdReused),
        })
    }

    /// Whether the first attempt `request` is this recorded request, or was overtaken by it.
    fn covers_first_attempt(&self, request: RequestIdentity, signed_unix_seconds: u32) -> bool {
        let has_same_content = self.fingerprint == request.fingerprint;
        match self.attempt {
            Attempt::Unmarked => has_same_content,
            Attempt::First { .. } => has_same_content && self.attempt == request.attempt,
            Attempt::Retry { signed_unix_seconds: retry_time } => signed_unix_seconds <= retry_time,
        }
    }

    /// The aliases under which this record stays reachable after another has replaced it.
    pub fn list_aliases(self, id: RequestId) -> [Alias; 2] {
        let request = RequestIdentity::new(id, self.fingerprint, false).with_scope(0, self.attempt);
        let attempt_alias_id = match self.attempt {
            Attempt::Unmarked => get_fingerprint_alias_id(request),
            Attempt::First { .. } => request.get_unique_id(),
            Attempt::Retry { .. } => get_retry_alias_id(request),
        };
        let fingerprint_alias = Alias { id: get_fingerprint_alias_id(request), row: self.clone() };
        [fingerprint_alias, Alias { id: attempt_alias_id, row: self }]
    }
}

fn get_fingerprint_alias_id(request: RequestIdentity) -> RequestId {
    let value = u64::from_le_bytes(request.fingerprint);
    mix_into_id(mix_into_id(request.id, value), LATEST_RETRY_ALIAS >> 1)
}

fn get_retry_alias_id(request: RequestIdentity) -> RequestId {
    mix_into_id(request.id, LATEST_RETRY_ALIAS)
}

/// Looks `request` up in `current`, its object's row, and through `find_row` in `table`.
pub fn find_history(
    table: &RequestTable,
    current: Option<&ObjectRow>,
    request: RequestIdentity,
    find_row: impl Fn(RequestId) -> io::Result<Option<RequestRow>>,
) -> io::Result<RequestHistory> {
    let find_record = |id| match current.filter(|row| row.request.id == id) {
        Some(row) if row.request.fingerprint == request.fingerprint => {
            Ok(Some(table.get_object_record(row)))
        }
        Some(row) => {
            let older = find_row(id)?.filter(|older| older.fingerprint == request.fingerprint);
            Ok(older.or_else(|| Some(table.get_object_record(row))))
        }
        None => find_row(id),
    };
    let Some(record) = find_record(request.id)? else {
        // Formats 1 and 2 recorded the ID without its scope.
        if request.scope != 0
            && let Some(record) = find_record(request.get_unscoped_id())?
            && record.fingerprint == request.fingerprint
        {
            return Ok(RequestHistory::Duplicate(record.outcome));
        }
        return Ok(RequestHistory::New);
    };
    match request.attempt {
        Attempt::Unmarked => Ok(record.answer_duplicate(request)),
        Attempt::Retry { .. } => {
            // A first attempt does not see the records of earlier periods, so it leaves their aliases.
            let is_current = |alias: &RequestRow| {
                alias.period >= record.period || record.fingerprint != request.fingerprint
            };
            let latest = find_row(get_fingerprint_alias_id(request))?.filter(is_current);
            Ok(latest.unwrap_or(record).answer_duplicate(request))
        }
        Attempt::First { signed_unix_seconds, .. } => {
            let candidates = [
                find_row(request.get_unique_id())?,
                Some(record.clone()),
                find_row(get_fingerprint_alias_id(request))?,
                find_row(get_retry_alias_id(request))?,
            ];
            let original = (candidates.into_iter().flatten())
                .find(|candidate| candidate.covers_first_attempt(request, signed_unix_seconds));
            Ok(match original {
                Some(original) => original.answer_duplicate(request),
                None => RequestHistory::RepeatedId(record),
            })
        }
    }
}

/// The record that a duplicate leaves, if it is the latest retry. Its own first attempt may still
/// be on its way, and must not be applied after the client has received `outcome`.
pub fn create_retry_alias(
    request: RequestIdentity,
    outcome: &Outcome,
    find_row: impl Fn(RequestId) -> io::Result<Option<RequestRow>>,
) -> io::Result<Option<Alias>> {
    let Attempt::Retry { signed_unix_seconds } = request.attempt else { return Ok(None) };
    let id = get_retry_alias_id(request);
    let is_covered =
        find_row(id)?.is_some_and(|row| row.covers_first_attempt(request, signed_unix_seconds));
    Ok((!is_covered).then(|| Alias { id, row: RequestRow::new(request, outcome.clone()) }))
}
