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
//! A request without a record of its own may have one from before an upgrade, under its
//! [`crate::rows::Format3Identity`].
//!
//! Invariant: aliases are read only if the ID has a record, so a new ID costs no further lookup.

use std::io;

use groupstore_types::RequestId;

use crate::outcome::{Outcome, Receipt, Rejection};
use crate::request_row::RequestRow;
use crate::requests::RequestTable;
use crate::rows::{Attempt, IdSharing, ObjectRow, RequestIdentity, mix_into_id};

const LATEST_RETRY_ALIAS: u64 = u64::MAX;
/// A gateway accepts signatures from 15 minutes ahead to 15 minutes behind, so a client's clock can
/// go back by this much between a first attempt and its retry.
const MAX_CLOCK_STEP_SECONDS: u32 = 30 * 60;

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

impl RequestHistory {
    /// The outcome of the recorded request with the same fingerprint.
    fn get_original_outcome(&self) -> Option<&Outcome> {
        match self {
            Self::Duplicate(outcome) if *outcome != Err(Rejection::RequestIdReused) => {
                Some(outcome)
            }
            _ => None,
        }
    }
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
            Attempt::Retry { signed_unix_seconds: retry_time } => {
                let may_be_own_retry = has_same_content
                    && request.format_5.is_some()
                    && matches!(request.attempt, Attempt::First { .. });
                let margin = if may_be_own_retry { MAX_CLOCK_STEP_SECONDS } else { 0 };
                signed_unix_seconds <= retry_time.saturating_add(margin)
            }
        }
    }

    /// The outcome of the first attempt `request` if it may be this recorded request, which a proxy has
    /// signed again. `None` if it is a new request.
    fn answer_new_signature(
        &self,
        request: RequestIdentity,
        signed_unix_seconds: u32,
    ) -> Option<Outcome> {
        let (Attempt::First { signed_unix_seconds: recorded_time, .. }
        | Attempt::Retry { signed_unix_seconds: recorded_time }) = self.attempt
        else {
            return None;
        };
        // Each forked process needs an upload of its own, and an unused one holds nothing.
        let is_repeated = request.get_id_sharing() == Some(IdSharing::Possible)
            && self.fingerprint == request.fingerprint
            && !matches!(
                self.outcome,
                Ok(Receipt::UploadCreated(_)) | Err(Rejection::RequestIdReused)
            );
        // Another process that got this success would take an old modification time for a new one.
        let is_late = signed_unix_seconds > recorded_time.saturating_add(MAX_CLOCK_STEP_SECONDS);
        is_repeated.then(|| match self.outcome {
            Ok(_) if is_late => Err(Rejection::AmbiguousDuplicate),
            _ => self.outcome.clone(),
        })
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
/// `find_row` gets the ID of a record, and the identity for which it is looked up.
pub fn find_history(
    table: &RequestTable,
    current: Option<&ObjectRow>,
    request: RequestIdentity,
    find_row: impl Fn(RequestId, RequestIdentity) -> io::Result<Option<RequestRow>>,
) -> io::Result<RequestHistory> {
    let search =
        |identity| find_identity_history(table, current, identity, |id| find_row(id, identity));
    let history = search(request)?;
    let Some(old_request) = request.convert_to_format_3() else { return Ok(history) };
    let may_have_old_record = match &history {
        RequestHistory::New => {
            old_request.id != request.id
                || old_request.scope != 0 && table.may_have_unscoped_record(current)
        }
        history => history.get_original_outcome().is_none(),
    };
    if !may_have_old_record {
        return Ok(history);
    }
    let old_history = search(old_request)?;
    if old_history.get_original_outcome().is_none() {
        return Ok(history);
    }
    let wrote_with_customer_key = current.is_some_and(|row| {
        (row.request.id, row.request.fingerprint) == (old_request.id, old_request.fingerprint)
            && row.value.multipart.is_none()
            && row.value.customer_key_check.is_some()
    });
    let has_customer_key = request.format_3.is_some_and(|identity| identity.has_customer_key);
    Ok(match wrote_with_customer_key || has_customer_key {
        true => RequestHistory::Duplicate(Err(Rejection::RequestIdReused)),
        false => old_history,
    })
}

fn find_identity_history(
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
            let candidates = candidates.iter().flatten();
            let original = (candidates.clone())
                .find(|candidate| candidate.covers_first_attempt(request, signed_unix_seconds));
            if let Some(original) = original {
                return Ok(original.clone().answer_duplicate(request));
            }
            let outcome = (candidates.filter(|candidate| table.is_retained(candidate.period)))
                .find_map(|candidate| candidate.answer_new_signature(request, signed_unix_seconds));
            Ok(outcome.map_or(RequestHistory::RepeatedId(record), RequestHistory::Duplicate))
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
