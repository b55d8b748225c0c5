//! The chunks that wait for repair because `fsck` found a defect, or because the scan after a
//! recovery found fragments that the index does not reference.
//!
//! Invariant: the counts row equals the number of damage rows with each `spare_count`.

use std::collections::BTreeMap;
use std::io;

use groupstore_consensus::Transaction;
use groupstore_types::{ChunkOwner, ChunkSeal, Layout, Location};
use serde::{Deserialize, Serialize};

use super::{DAMAGE_COUNTS_KEY, DAMAGE_TAG, encode_owner_key};

/// Bounds a row. Each move of a chunk leaves at most one record per fragment.
const MAX_FOUND_FRAGMENTS: usize = 1024;

/// The number of damage rows with each [`ChunkDamage::spare_count`].
pub type DamageCounts = BTreeMap<Option<i8>, u64>;

/// How a chunk's bytes were turned into fragments. Only fragments of one encoding decode together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkEncoding {
    pub layout: Layout,
    pub seal: Option<ChunkSeal>,
}

/// A record that holds a fragment of a chunk, although the chunk's row does not reference it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundFragment {
    pub location: Location,
    pub fragment_index: u8,
    pub encoding: ChunkEncoding,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ChunkDamage {
    pub owner: ChunkOwner,
    /// How many more fragments the chunk can lose, or -1 if it is unreadable. `None` until the
    /// shard's worker has examined the chunk with all of `found`.
    pub spare_count: Option<i8>,
    /// Only grows.
    pub found: Vec<FoundFragment>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum DamageChange {
    /// Takes effect only if the chunk has no row.
    Add {
        spare_count: i8,
    },
    AddFound(FoundFragment),
    /// Takes effect only if the row still has `found_count` found fragments.
    Update {
        found_count: usize,
        spare_count: i8,
    },
    /// Takes effect only if the row still has `found_count` found fragments.
    Remove {
        found_count: usize,
    },
}

impl DamageChange {
    /// Returns the row after the change.
    fn apply(self, owner: ChunkOwner, row: Option<ChunkDamage>) -> Option<ChunkDamage> {
        let create_row = |spare_count| ChunkDamage { owner, spare_count, found: Vec::new() };
        match self {
            Self::Add { spare_count } => row.or_else(|| Some(create_row(Some(spare_count)))),
            Self::AddFound(fragment) => {
                let mut row = row.unwrap_or_else(|| create_row(None));
                if !row.found.contains(&fragment) && row.found.len() < MAX_FOUND_FRAGMENTS {
                    row.found.push(fragment);
                }
                Some(ChunkDamage { spare_count: None, ..row })
            }
            Self::Update { found_count, spare_count } => row.map(|row| match row.found.len() {
                count if count == found_count => {
                    ChunkDamage { spare_count: Some(spare_count), ..row }
                }
                _ => row,
            }),
            Self::Remove { found_count } => row.filter(|row| row.found.len() != found_count),
        }
    }
}

pub fn apply_changes(
    transaction: &mut Transaction,
    changes: Vec<(ChunkOwner, DamageChange)>,
) -> io::Result<()> {
    let mut counts: DamageCounts = transaction.get(DAMAGE_COUNTS_KEY)?.unwrap_or_default();
    for (owner, change) in changes {
        let key = encode_owner_key(DAMAGE_TAG, &owner);
        let previous: Option<ChunkDamage> = transaction.get(&key)?;
        if let Some(row) = &previous {
            let count = counts.entry(row.spare_count).or_default();
            *count = count.checked_sub(1).expect("every damage row is counted");
        }
        match change.apply(owner, previous) {
            Some(row) => {
                *counts.entry(row.spare_count).or_default() += 1;
                transaction.put(key, &row);
            }
            None => transaction.delete(key),
        }
    }
    counts.retain(|_, count| *count > 0);
    transaction.put(DAMAGE_COUNTS_KEY.to_vec(), &counts);
    Ok(())
}
