//! Decides what one key needs, from its state at both sites. Performs no I/O.
//!
//! Between changes at different sites the later one wins. One site's changes are ordered by its feed.
//! A deleted key keeps no time, so a write can arrive where a later deletion was already applied.
//! [`KeyState::is_row_outdated`] and [`KeyState::plan_echo`] then complete that deletion.

use groupstore_index::rows::ObjectRow;
use groupstore_types::object::ReplicaOrigin;

use super::cause::Cause;
use crate::{RemoteObject, ReplicationRule, Subscription};

const CUSTOMER_KEY_REASON: &str = "it is encrypted with a customer's key (SSE-C)";

/// Each time is the one that the write carries to the target.
#[derive(Debug, PartialEq, Eq)]
pub enum Plan {
    /// The target is as it should be.
    Nothing,
    /// The cause gives no right to change the target, which may differ.
    Ignore,
    /// The target has a later write of its own.
    Superseded,
    /// The key stays different at the target, for this reason.
    Skip(&'static str),
    PutObject {
        unix_ms: u64,
    },
    /// Writes the tags if they differ.
    CompareTags {
        unix_ms: u64,
    },
    /// With `skip_reason`, the key has an object here that cannot replace the deleted one.
    Delete {
        unix_ms: u64,
        skip_reason: Option<&'static str>,
    },
}

pub struct KeyState<'a> {
    pub subscription: &'a Subscription,
    pub rule: &'a ReplicationRule,
    /// `None` unless the target is a groupstore.
    pub target_site_id: Option<u64>,
    pub cause: Cause,
    pub row: Option<&'a ObjectRow>,
    pub remote: Option<&'a RemoteObject>,
}

/// Whether every change of `cause` came from the target.
pub fn is_echo(cause: Cause, target_site_id: Option<u64>) -> bool {
    target_site_id.is_some() && cause.origin_site_id == target_site_id
}

impl KeyState<'_> {
    pub fn plan_write(&self) -> Plan {
        if is_echo(self.cause, self.target_site_id) {
            return self.plan_echo();
        }
        let Some(row) = self.row.filter(|row| !self.is_row_outdated(row)) else {
            return self.plan_deletion();
        };
        let origin = row.request.source.get_origin();
        let written_unix_ms = origin.map_or(row.modified_unix_ms, |x| x.modified_unix_ms);
        let unix_ms = self.cause.content_unix_ms.max(written_unix_ms);
        if row.value.customer_key_check.is_some() {
            // The target must not keep serving what the client has replaced or encrypted.
            let is_stale = self.remote.is_some_and(|remote| {
                (self.cause.has_change || self.is_own_copy(remote)) && !self.is_superseded(unix_ms)
            });
            return match is_stale && self.rule.replicates_deletions {
                true => Plan::Delete { unix_ms, skip_reason: Some(CUSTOMER_KEY_REASON) },
                false => Plan::Skip(CUSTOMER_KEY_REASON),
            };
        }
        let remote_origin = self.remote.and_then(|remote| remote.origin);
        // A new write of the same bytes restarts the lifetime that the target's rules count.
        let is_rewritten = self.cause.content_unix_ms > 0
            && remote_origin.is_some_and(|remote| remote.modified_unix_ms < written_unix_ms);
        if is_rewritten || !self.remote.is_some_and(|remote| remote.matches_value(&row.value)) {
            return if self.is_superseded(unix_ms) {
                Plan::Superseded
            } else {
                Plan::PutObject { unix_ms }
            };
        }
        // The times are equal if the object came from the target, whose tags may have changed since.
        let unix_ms = unix_ms.max(self.cause.tags_unix_ms);
        match self.find_foreign_origin() {
            Some(remote) if remote.modified_unix_ms >= unix_ms => Plan::Nothing,
            _ => Plan::CompareTags { unix_ms },
        }
    }

    /// Whether `row` is the target's write that arrived after a later deletion here.
    fn is_row_outdated(&self, row: &ObjectRow) -> bool {
        let deleted_unix_ms = self.cause.deleted_unix_ms;
        row.request.source.get_origin().is_some_and(|origin| {
            Some(origin.site_id) == self.target_site_id
                && origin.modified_unix_ms < deleted_unix_ms
                && deleted_unix_ms <= row.modified_unix_ms
        })
    }

    /// The target has its own changes. But if one of them deleted an object here, the copy of that
    /// object may have reached the target after the deletion there.
    fn plan_echo(&self) -> Plan {
        let is_crossed = |origin: ReplicaOrigin| {
            origin.site_id == self.subscription.site_id
                && origin.modified_unix_ms <= self.cause.received_deletion_unix_ms
        };
        match self.remote.and_then(|remote| remote.origin) {
            Some(origin)
                if self.row.is_none() && self.rule.replicates_deletions && is_crossed(origin) =>
            {
                Plan::Delete { unix_ms: self.cause.content_unix_ms, skip_reason: None }
            }
            _ if self.row.is_none() && self.remote.is_none() => Plan::Nothing,
            _ => Plan::Ignore,
        }
    }

    fn plan_deletion(&self) -> Plan {
        let Some(remote) = self.remote.filter(|_| self.rule.replicates_deletions) else {
            return Plan::Nothing;
        };
        let Cause { has_change, content_unix_ms: unix_ms, expired_etag, .. } = self.cause;
        let created_unix_ms = self.subscription.created_unix_ms;
        let deletion = Plan::Delete { unix_ms, skip_reason: None };
        if self.is_own_copy(remote) {
            return deletion;
        }
        if !has_change {
            // A key that only the target has is a lost deletion, or another writer's only copy.
            return Plan::Skip(
                "only the target has it; `replicate --resync --prune` deletes such keys",
            );
        }
        let Some(origin) = remote.origin else { return deletion };
        if remote.headers.iter().any(|(name, value)| !is_signable(name, value)) {
            return Plan::Skip("the target's object has metadata that cannot be replicated");
        }
        match expired_etag.is_some_and(|etag| etag.to_string() == remote.etag) {
            // It is the original of the expired object, or a copy from before the replication.
            true if origin.modified_unix_ms <= unix_ms.max(created_unix_ms) => deletion,
            true => Plan::Skip("it expired here, but was written again at the target"),
            false if self.is_superseded(unix_ms) => Plan::Superseded,
            false => deletion,
        }
    }

    fn is_own_copy(&self, remote: &RemoteObject) -> bool {
        remote.origin.is_some_and(|origin| origin.site_id == self.subscription.site_id)
    }

    fn find_foreign_origin(&self) -> Option<ReplicaOrigin> {
        self.remote.filter(|remote| !self.is_own_copy(remote))?.origin
    }

    /// Whether another site wrote the target's object after a change at `unix_ms` here.
    fn is_superseded(&self, unix_ms: u64) -> bool {
        self.find_foreign_origin().is_some_and(|origin| {
            (origin.modified_unix_ms, origin.site_id) > (unix_ms, self.subscription.site_id)
        })
    }
}

/// An object with another header never reached this site, so the target has its only copy.
fn is_signable(name: &str, value: &[u8]) -> bool {
    !name.starts_with("x-amz-") || str::from_utf8(value).is_ok()
}
