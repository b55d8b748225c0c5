//! Decides what one key needs, from its state at both sites. Performs no I/O.
//!
//! Of two states, the one with the higher timestamp wins. The index gives each change a timestamp
//! above those of the state that it replaces, and a scan only uses the timestamps of the row.
//!
//! A deleted key keeps no timestamp, so a write can arrive where a later deletion was already
//! applied. [`KeyState::is_row_outdated`] and [`KeyState::plan_echo`] then complete that deletion.

use std::cmp::Ordering;

use groupstore_index::feed::{KeyRecord, RowOrigins};
use groupstore_index::rows::ObjectRow;
use groupstore_types::object::{ReplicaOrigin, Timestamps};

use super::cause::Cause;
use crate::{RemoteKey, RemoteObject, ReplicationRule, Subscription};

/// S3 refuses a request whose time differs by more.
pub const MAX_CLOCK_SKEW_MS: u64 = 15 * 60_000;
const CUSTOMER_KEY_REASON: &str = "it is encrypted with a customer's key (SSE-C)";
pub const UNREPLICABLE_REASON: &str =
    "the target's object cannot be replicated, because of SSE-C, its metadata or its tags";
const UNREADABLE_REASON: &str =
    "it was removed here as unreadable, so the target has the last copy";
pub const ONLY_AT_TARGET_REASON: &str =
    "only the target has it; `replicate --resync --prune` deletes such keys";
const ERASED_REASON: &str = "the target has erased its key after it was written";
const REMOVED_AT_ORIGIN_REASON: &str = "it was written at the target, which no longer has it; \
    `replicate --resync --prune` copies such objects back";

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
    PutObject(Timestamps),
    /// Like `PutObject`, if the target's object is still a version of the key here.
    ReplaceStoredVersion(Timestamps),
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
    pub local: &'a KeyRecord,
    pub remote: &'a RemoteKey,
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
        match self.local.row.as_ref().filter(|row| !self.is_row_outdated(row)) {
            Some(row) => self.plan_copy(row),
            None => self.plan_deletion(),
        }
    }

    /// The row's origins. A cause raises them only for `--prune`, or for an entry of format 4.
    fn compute_origins(&self, row: &ObjectRow) -> RowOrigins {
        let mut origins = row.get_origins();
        let RowOrigins { content, tags, .. } = &mut origins;
        if self.cause.content_unix_ms > content.modified_unix_ms {
            *content = ReplicaOrigin::create_local(self.cause.content_unix_ms);
            *tags =
                ReplicaOrigin::create_local(tags.modified_unix_ms.max(content.modified_unix_ms));
        }
        if row.origins.is_none()
            && self.cause.tags_unix_ms > tags.modified_unix_ms.max(row.modified_unix_ms)
        {
            *tags = ReplicaOrigin::create_local(self.cause.tags_unix_ms);
        }
        origins
    }

    fn plan_copy(&self, row: &ObjectRow) -> Plan {
        let origins = self.compute_origins(row);
        let timestamps = origins.get_timestamps();
        let has_customer_key = row.value.customer_key_check.is_some();
        let Some(remote) = &self.remote.object else {
            let is_changed_here = self.cause.has_change() && !self.is_target(origins.tags);
            // Any other write may have followed the erasure, and have a lower timestamp all the same.
            let was_at_target = self.is_target(origins.content)
                || self.cause.tags_unix_ms > 0 && self.cause.content_unix_ms == 0;
            let content_unix_ms = Some(timestamps.content_unix_ms);
            let is_erased = was_at_target && self.remote.erased_unix_ms > content_unix_ms
                || self.remote.erased_copy_unix_ms == content_unix_ms;
            return if has_customer_key {
                Plan::Skip(CUSTOMER_KEY_REASON)
            } else if is_erased {
                // The erasure's deletion would follow the copy, but leave it as a noncurrent version.
                Plan::Skip(ERASED_REASON)
            } else if self.is_target(origins.content)
                && !is_changed_here
                && !self.remote.may_be_lost
            {
                // The target's write has replaced the change, and its deletion is on its way.
                match self.cause.has_change() {
                    true => Plan::Superseded,
                    false => Plan::Skip(REMOVED_AT_ORIGIN_REASON),
                }
            } else {
                Plan::PutObject(timestamps)
            };
        };
        let is_seeded = remote.matches_body(&row.value)
            && !self.is_target(origins.content)
            && self.predates_replication(remote);
        if !has_customer_key && remote.matches_value(&row.value) && !self.is_rewritten(row, remote)
        {
            return match is_seeded || self.is_later(origins.tags, remote.get_tags_origin()) {
                true => Plan::CompareTags { unix_ms: timestamps.tags_unix_ms },
                false => Plan::Nothing,
            };
        }
        if self.local.lost_unix_ms >= Some(timestamps.content_unix_ms) {
            return Plan::Skip(UNREADABLE_REASON);
        }
        if remote.is_unreplicable() && !self.is_later(row.get_origins().content, remote.origin) {
            return Plan::Skip(UNREPLICABLE_REASON);
        }
        if !is_seeded && !self.is_later(origins.content, remote.origin) {
            return Plan::Superseded;
        }
        if has_customer_key {
            // The target must not keep serving what the client has replaced or encrypted.
            let is_stale = self.cause.has_change() || self.is_own_copy(remote);
            let unix_ms = timestamps.content_unix_ms;
            return match is_stale && self.rule.replicates_deletions && !remote.is_unreplicable() {
                true => Plan::Delete { unix_ms, skip_reason: Some(CUSTOMER_KEY_REASON) },
                false => Plan::Skip(CUSTOMER_KEY_REASON),
            };
        }
        // The target may have the deleted version, which `--keep-deleted` leaves there.
        if origins.is_promoted && !self.rule.replicates_deletions && !is_written_after(row, remote)
        {
            return Plan::ReplaceStoredVersion(timestamps);
        }
        Plan::PutObject(timestamps)
    }

    /// A new write of the same bytes restarts the lifetime that the target's rules count.
    fn is_rewritten(&self, row: &ObjectRow, remote: &RemoteObject) -> bool {
        if remote.origin.is_none() {
            let copied_unix_ms = remote.modified_unix_ms + MAX_CLOCK_SKEW_MS;
            return row.modified_unix_ms > copied_unix_ms.max(self.subscription.created_unix_ms);
        }
        (self.cause.content_unix_ms > 0 || self.is_own_copy(remote))
            && !self.is_target(row.get_written_origin())
            && is_written_after(row, remote)
    }

    /// Whether `row` is the target's write that arrived after a later deletion here.
    fn is_row_outdated(&self, row: &ObjectRow) -> bool {
        let Cause { content_unix_ms, deleted_unix_ms, .. } = self.cause;
        let origin = row.get_origins().content;
        self.is_target(origin)
            && origin.modified_unix_ms < deleted_unix_ms
            && content_unix_ms <= deleted_unix_ms
    }

    /// The target has its own changes, unless a write of this site has crossed one of them.
    fn plan_echo(&self) -> Plan {
        let unix_ms = self.cause.content_unix_ms;
        let deletion_unix_ms = self.cause.received_deletion_unix_ms;
        match (&self.local.row, &self.remote.object) {
            (None, None) => Plan::Nothing,
            (None, Some(remote))
                if self.rule.replicates_deletions
                    && self.is_own_copy(remote)
                    && remote.get_timestamps().content_unix_ms <= deletion_unix_ms =>
            {
                Plan::Delete { unix_ms, skip_reason: None }
            }
            (Some(row), Some(remote))
                if remote.tags_origin.is_some() && remote.matches_body(&row.value) =>
            {
                match (KeyState { cause: Cause::SCAN, ..*self }).plan_copy(row) {
                    plan @ (Plan::PutObject(_) | Plan::CompareTags { .. }) => plan,
                    _ => Plan::Ignore,
                }
            }
            _ => Plan::Ignore,
        }
    }

    fn plan_deletion(&self) -> Plan {
        let Some(remote) = self.remote.object.as_ref().filter(|_| self.rule.replicates_deletions)
        else {
            return Plan::Nothing;
        };
        let Cause { content_unix_ms: unix_ms, deleted_unix_ms, expired_etag, .. } = self.cause;
        let deletion = Plan::Delete { unix_ms, skip_reason: None };
        let remote_timestamps = remote.get_timestamps();
        if self.local.lost_unix_ms >= Some(unix_ms.max(remote_timestamps.content_unix_ms)) {
            return Plan::Skip(UNREADABLE_REASON);
        }
        if remote.is_unreplicable() {
            return Plan::Skip(UNREPLICABLE_REASON);
        }
        let has_own_tags = remote.get_tags_origin().is_some_and(|origin| self.is_own(origin));
        if !self.cause.has_change() {
            // A key that only the target has is a lost deletion, or another writer's only copy.
            return match self.is_own_copy(remote) && has_own_tags {
                true => deletion,
                false => Plan::Skip(ONLY_AT_TARGET_REASON),
            };
        }
        if remote.origin.is_none() || remote_timestamps.content_unix_ms < deleted_unix_ms {
            return deletion;
        }
        if expired_etag.is_some_and(|etag| etag.to_string() == remote.etag) {
            // A rule judged the object and its tags here, and not what the target has changed since.
            let unix_ms = unix_ms.max(self.subscription.created_unix_ms);
            return if !self.is_own_copy(remote) && remote_timestamps.content_unix_ms > unix_ms {
                Plan::Skip("it expired here, but was written again at the target")
            } else if !has_own_tags
                && remote_timestamps.tags_unix_ms > unix_ms.max(self.cause.tags_unix_ms)
            {
                Plan::Skip("it expired here, but its tags were changed at the target")
            } else {
                deletion
            };
        }
        match self.is_own_copy(remote) || remote_timestamps.content_unix_ms < unix_ms {
            true => deletion,
            false => Plan::Superseded,
        }
    }

    /// Whether a groupstore has an object of another site, which no client's change here has followed.
    /// Only `--prune` replaces it.
    pub fn has_later_original(&self) -> bool {
        let Some(remote) = &self.remote.object else { return false };
        let is_followed = match self.local.row.as_ref().filter(|row| !self.is_row_outdated(row)) {
            Some(row) => self.is_later(row.get_origins().content, remote.origin),
            None => {
                self.cause.expired_etag.is_some()
                    || remote.get_timestamps().content_unix_ms < self.cause.deleted_unix_ms
            }
        };
        remote.origin.is_some() && !self.is_own_copy(remote) && !is_followed
    }

    /// Whether a scan compares equal bytes that the target had before this replication started.
    pub fn compares_seeded_object(&self) -> bool {
        let (Some(row), Some(remote)) = (&self.local.row, &self.remote.object) else {
            return false;
        };
        !self.cause.has_change()
            && remote.matches_body(&row.value)
            && self.predates_replication(remote)
    }

    /// Whether such an object keeps its attributes, because the target began to replicate earlier, at
    /// `start_unix_ms`. The row is then its seeded copy, or has not received its latest change yet.
    pub fn yields_to_target(&self, start_unix_ms: u64) -> bool {
        let (Some(row), Some(remote)) = (&self.local.row, &self.remote.object) else {
            return false;
        };
        let local_unix_ms = row.get_origins().get_timestamps().get_max();
        start_unix_ms < self.subscription.created_unix_ms
            && local_unix_ms <= start_unix_ms.max(remote.get_timestamps().get_max())
    }

    fn is_own(&self, origin: ReplicaOrigin) -> bool {
        origin.site_id == self.subscription.site_id
    }

    fn is_own_copy(&self, remote: &RemoteObject) -> bool {
        remote.origin.is_some_and(|origin| self.is_own(origin))
    }

    fn is_target(&self, origin: ReplicaOrigin) -> bool {
        Some(origin.site_id) == self.target_site_id
    }

    /// Whether a client wrote `remote` before this replication started. With the same bytes as the
    /// object here, it counts as a copy.
    fn predates_replication(&self, remote: &RemoteObject) -> bool {
        remote.origin.is_some_and(|origin| self.is_target(origin))
            && remote.get_timestamps().get_max() <= self.subscription.created_unix_ms
    }

    /// Whether the state with the origin `local` replaces that with the origin `remote`. Of equal
    /// timestamps, a copy yields to its original, and otherwise the site with the lower ID yields.
    ///
    /// This site's log orders its own states, so they need no timestamps. Those can fall if a key is
    /// deleted and written again after a clock was set back.
    fn is_later(&self, local: ReplicaOrigin, remote: Option<ReplicaOrigin>) -> bool {
        let Some(remote) = remote else { return true };
        if self.is_own(remote) && !self.is_target(local) {
            return true;
        }
        let order = (local.modified_unix_ms.cmp(&remote.modified_unix_ms))
            .then(self.is_own(remote).cmp(&self.is_target(local)))
            .then(Some(self.subscription.site_id).cmp(&self.target_site_id));
        order == Ordering::Greater
    }
}

fn is_written_after(row: &ObjectRow, remote: &RemoteObject) -> bool {
    let written_unix_ms = row.get_written_origin().modified_unix_ms;
    remote.origin.is_some_and(|origin| origin.modified_unix_ms < written_unix_ms)
}
