//! Object versions, as both the S3 protocol and the index know them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A bucket never returns to `Unversioned`.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Versioning {
    #[default]
    Unversioned,
    Enabled,
    /// A write replaces the null version, and keeps the others.
    Suspended,
}

/// Names one version or delete marker of a key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum VersionId {
    /// Written while versioning was not enabled. A key has at most one.
    Null,
    Unique {
        /// Orders the versions of one key.
        sequence: u64,
        /// Distinguishes versions with equal sequences: those of different shards, and those that
        /// are written after a restore.
        nonce: u64,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a version ID is \"null\" or 32 lowercase hexadecimal digits")]
pub struct VersionIdSyntaxError;

impl fmt::Display for VersionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => formatter.write_str("null"),
            Self::Unique { sequence, nonce } => write!(formatter, "{nonce:016x}{sequence:016x}"),
        }
    }
}

impl FromStr for VersionId {
    type Err = VersionIdSyntaxError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let version_id = u128::from_str_radix(text, 16).map_or(Self::Null, |number| Self::Unique {
            sequence: number as u64,
            nonce: (number >> 64) as u64,
        });
        // Accepts only the canonical spelling.
        (version_id.to_string() == text).then_some(version_id).ok_or(VersionIdSyntaxError)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_displayed_form_of_a_version_id_parses() {
        for version_id in [VersionId::Null, VersionId::Unique { sequence: 7, nonce: u64::MAX }] {
            assert_eq!(version_id.to_string().parse(), Ok(version_id));
        }
        for text in ["", "7", "NULL", &"F".repeat(32), &format!("+{}", "0".repeat(31))] {
            assert_eq!(text.parse::<VersionId>(), Err(VersionIdSyntaxError), "text={text:?}");
        }
    }
}
