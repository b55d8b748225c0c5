//! Lifecycle rules, and the times at which they take effect.

use groupstore_types::object::ObjectFilter;
use serde::{Deserialize, Serialize};

pub const DAY_MS: u64 = 24 * 3_600_000;

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LifecycleRule {
    pub id: String,
    pub is_enabled: bool,
    pub prefix: String,
    /// Whether the client gave `prefix` inside a `Filter` element.
    pub has_filter: bool,
    /// Whether that `Filter` has an `And` element. Clients wait until they read back what they sent.
    pub has_conjunction: bool,
    /// Whether the client gave no `Prefix` element, not even an empty one.
    pub omits_prefix: bool,
    pub filter: ObjectFilter,
    /// Applies to current versions.
    pub expiration: Option<Expiration>,
    pub noncurrent_expiration: Option<NoncurrentExpiration>,
    /// Removes a delete marker that is its key's only version.
    pub removes_expired_markers: bool,
    pub abort_upload_days: Option<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoncurrentExpiration {
    /// Counted as [`Expiration::Days`], from the creation of the version's successor.
    pub days: u32,
    /// How many of a key's newest noncurrent versions are kept at any age.
    pub retained_count: u32,
}

/// A [`LifecycleRule`] as the rows and the logs of formats 1 and 2 hold it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Format2LifecycleRule {
    id: String,
    is_enabled: bool,
    prefix: String,
    has_filter: bool,
    expiration: Option<Expiration>,
    abort_upload_days: Option<u32>,
}

pub(super) fn upgrade_rules(rules: Vec<Format2LifecycleRule>) -> Vec<LifecycleRule> {
    let upgrade_rule = |rule: Format2LifecycleRule| LifecycleRule {
        id: rule.id,
        is_enabled: rule.is_enabled,
        prefix: rule.prefix,
        has_filter: rule.has_filter,
        expiration: rule.expiration,
        abort_upload_days: rule.abort_upload_days,
        ..LifecycleRule::default()
    };
    rules.into_iter().map(upgrade_rule).collect()
}

/// Takes effect at a midnight UTC.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiration {
    Days(u32),
    Date { unix_ms: u64 },
}

impl Expiration {
    pub fn compute_expiry(self, modified_unix_ms: u64) -> u64 {
        match self {
            Self::Days(days) => (modified_unix_ms / DAY_MS + 1 + u64::from(days)) * DAY_MS,
            Self::Date { unix_ms } => unix_ms,
        }
    }

    /// Whatever was last modified before the returned time has expired.
    pub fn compute_cutoff(self, now_unix_ms: u64) -> u64 {
        match self {
            Self::Days(days) => (now_unix_ms / DAY_MS).saturating_sub(days.into()) * DAY_MS,
            Self::Date { unix_ms } if unix_ms <= now_unix_ms => now_unix_ms,
            Self::Date { .. } => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn objects_expire_at_the_first_midnight_after_their_days() {
        let expiration = Expiration::Days(3);
        for modified_unix_ms in [10 * DAY_MS, 11 * DAY_MS - 1] {
            assert_eq!(expiration.compute_expiry(modified_unix_ms), 14 * DAY_MS);
            assert!(modified_unix_ms >= expiration.compute_cutoff(14 * DAY_MS - 1));
            assert!(modified_unix_ms < expiration.compute_cutoff(14 * DAY_MS));
        }
    }
}
