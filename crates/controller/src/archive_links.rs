//! Records from which state each shard continued in a recovery.
//!
//! A recovery starts a new lineage of the index archive, whose first snapshots take as long as the
//! index is large. Until then a restore follows these links, from an older snapshot to the new changes.

use std::collections::BTreeMap;
use std::io;

use groupstore_consensus::{RaftGroupId, Transaction};
use serde::{Deserialize, Serialize};

/// The row of [`ArchiveLinks`], which a restore reads from the controller's archive.
pub const ARCHIVE_LINKS_KEY: &[u8] = b"l";
const MAX_LINK_COUNT: usize = 16;

/// By the ID of their recovery. A recovery without a link continues no archive.
pub type ArchiveLinks = BTreeMap<u64, ArchiveLink>;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ArchiveLink {
    /// The recovery before this one.
    pub previous_id: Option<u64>,
    /// Omits the shards whose logs the recovery left unchanged.
    pub sources: BTreeMap<RaftGroupId, ShardSource>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum ShardSource {
    /// The rows that the archive of `recovery_id` has at `index`. The new log continues after `start_index`.
    Archive { recovery_id: Option<u64>, index: u64, start_index: u64 },
    /// A surviving log, which ended with the entry of `term` at `index`.
    Survivor { term: u64, index: u64, commit_index: u64 },
    /// Rows that the storage nodes' archive may not have had.
    Other,
}

pub(crate) fn record_link(
    transaction: &mut Transaction,
    recovery_id: u64,
    link: ArchiveLink,
) -> io::Result<()> {
    let mut links: ArchiveLinks = transaction.get(ARCHIVE_LINKS_KEY)?.unwrap_or_default();
    links.entry(recovery_id).or_insert(link);
    if links.len() > MAX_LINK_COUNT {
        links.pop_first();
    }
    transaction.put(ARCHIVE_LINKS_KEY.to_vec(), &links);
    Ok(())
}
