//! The prefixes of one erasure.

use serde::{Deserialize, Serialize};

const MAX_PREFIX_COUNT: usize = 1000;
/// The length of the longest key.
pub const MAX_PREFIX_LENGTH: usize = 1024;
/// Every query that scans for the prefixes carries all of them.
const MAX_TOTAL_LENGTH: usize = 256 << 10;

/// Names prefixes by their indexes in the request, so that no log gets their text.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PrefixSetError {
    #[error("expected 1 to {MAX_PREFIX_COUNT} prefixes, but prefix_count={0}")]
    WrongCount(usize),
    #[error("the prefix at index={0} exceeds {MAX_PREFIX_LENGTH} bytes")]
    TooLong(usize),
    #[error("the prefixes together exceed {MAX_TOTAL_LENGTH} bytes")]
    TooLarge,
    #[error("the prefix at index={0} is matched literally; omit the final *")]
    Wildcard(usize),
    #[error("the prefix at index={outer_index} also covers the one at index={inner_index}")]
    Overlap { outer_index: usize, inner_index: usize },
}

/// No prefix starts with another, so a key has at most one of them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PrefixSet {
    prefixes: Vec<String>,
    /// The indexes of `prefixes`, in the order of their text.
    sorted_indexes: Vec<usize>,
}

impl PrefixSet {
    pub fn new(prefixes: Vec<String>) -> Result<Self, PrefixSetError> {
        if !(1..=MAX_PREFIX_COUNT).contains(&prefixes.len()) {
            return Err(PrefixSetError::WrongCount(prefixes.len()));
        }
        for (index, prefix) in prefixes.iter().enumerate() {
            if prefix.len() > MAX_PREFIX_LENGTH {
                return Err(PrefixSetError::TooLong(index));
            } else if prefix.ends_with('*') {
                return Err(PrefixSetError::Wildcard(index));
            }
        }
        if prefixes.iter().map(String::len).sum::<usize>() > MAX_TOTAL_LENGTH {
            return Err(PrefixSetError::TooLarge);
        }
        let mut sorted_indexes = Vec::from_iter(0..prefixes.len());
        sorted_indexes.sort_by_key(|index| &prefixes[*index]);
        for (&outer_index, &inner_index) in sorted_indexes.iter().zip(&sorted_indexes[1..]) {
            if prefixes[inner_index].starts_with(&prefixes[outer_index]) {
                return Err(PrefixSetError::Overlap { outer_index, inner_index });
            }
        }
        Ok(Self { prefixes, sorted_indexes })
    }

    /// In the order of the request.
    pub fn as_slice(&self) -> &[String] {
        &self.prefixes
    }

    /// Returns the index in [`Self::as_slice`] of the prefix of `key`.
    pub fn find_prefix(&self, key: &str) -> Option<usize> {
        // A decoded set was not validated, so an index may be out of bounds.
        let get_prefix = |index: &usize| self.prefixes.get(*index).map(String::as_str);
        let end = self.sorted_indexes.partition_point(|index| get_prefix(index) <= Some(key));
        let index = self.sorted_indexes[..end].last()?;
        key.starts_with(get_prefix(index)?).then_some(*index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_set(prefixes: &[&str]) -> Result<PrefixSet, PrefixSetError> {
        PrefixSet::new(prefixes.iter().map(|prefix| prefix.to_string()).collect())
    }

    #[test]
    fn key_matches_only_its_own_prefix() {
        let set = create_set(&["u/42/", "a", "u/4/"]).unwrap();
        let indexes = ["", "a", "ab", "b", "u/4", "u/4/x", "u/41/", "u/42/", "u/43/"]
            .map(|key| set.find_prefix(key));
        assert_eq!(indexes, [None, Some(1), Some(1), None, None, Some(2), None, Some(0), None]);
    }

    #[test]
    fn overlapping_prefixes_are_refused() {
        let expected = PrefixSetError::Overlap { outer_index: 2, inner_index: 0 };
        assert_eq!(create_set(&["u/42", "v", "u/4"]).unwrap_err(), expected);
        assert!(create_set(&["a", "a"]).is_err());
        assert!(create_set(&["a", ""]).is_err());
    }
}
