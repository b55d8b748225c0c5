//! The object index: hash shards that map keys to fragment locations.
//!
//! Each shard is one Raft group. Apply decides everything, deterministically, and all rows that
//! belong to one key live in that key's shard.
//!
//! To read the crate, start with `protocol` (commands and queries) and `keys` (the rows). A write
//! passes `apply::deduplication`, `apply::mutations` and `apply::versions`; a read passes `query`.

mod apply;
mod bucket_fences;
mod buckets;
pub mod change;
mod client;
mod duplicates;
pub mod erasure;
pub mod expiry;
pub mod feed;
mod keys;
mod listing;
pub mod maintenance;
mod outcome;
mod prefix_set;
mod preflight;
pub mod protocol;
pub mod queries;
mod query;
pub mod reconciliation;
mod request_row;
mod requests;
pub mod rows;
pub mod scan;
mod upload_listing;
mod versions;

use std::io;

pub use apply::check_conditions;
pub use client::IndexClient;
use groupstore_consensus::{LogTime, RaftGroupId, Reader, StateMachine, Transaction};
use groupstore_types::{ShardId, codec};
pub use listing::{Listable, encode_versions_start};
pub use upload_listing::encode_uploads_start;

/// Group 0 is the controller.
pub fn get_raft_group_id(shard_id: ShardId) -> RaftGroupId {
    RaftGroupId(shard_id.0 + 1)
}

pub struct ShardStateMachine;

impl StateMachine for ShardStateMachine {
    fn apply(
        &self,
        transaction: &mut Transaction,
        time: LogTime,
        commands: &[&[u8]],
    ) -> io::Result<Vec<Vec<u8>>> {
        let mut applier = apply::Applier::new(transaction, time)?;
        let responses = commands
            .iter()
            .map(|command| Ok(codec::encode(&applier.apply_command(codec::decode(command)?)?)))
            .collect();
        applier.finish_entry();
        responses
    }

    fn query(&self, reader: &Reader, query: &[u8]) -> io::Result<Vec<u8>> {
        query::run_query(reader, codec::decode(query)?)
    }

    fn query_groups(&self, readers: &[Reader], query: &[u8]) -> io::Result<Vec<u8>> {
        query::run_listing(readers, codec::decode(query)?)
    }
}
