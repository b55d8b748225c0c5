//! Sends one query to many groups, with one call for the groups that a node leads.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use groupstore_types::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use super::{ExecuteError, RaftGroupClient};
use crate::RaftGroupId;
use crate::protocol::{Execute, MergedQuery, Operation};

/// One thread reads a call's groups in turn, so this bounds the disk reads that cannot overlap.
const MAX_GROUPS_PER_CALL: usize = 16;

impl RaftGroupClient {
    /// Runs [`StateMachine::query_groups`](crate::StateMachine::query_groups) on each part of some
    /// partition of `group_ids`, and returns the responses. Fails if any group does not answer.
    pub async fn query_groups<R: DeserializeOwned>(
        &self,
        group_ids: &[RaftGroupId],
        query: &impl Serialize,
        deadline: Instant,
    ) -> Result<Vec<R>, ExecuteError> {
        let query = codec::encode(query);
        let leaders: Vec<_> =
            group_ids.iter().map(|id| self.get_group(*id).route.get_leader()).collect();
        let mut ids_by_address = BTreeMap::<_, Vec<_>>::new();
        for (group_id, leader) in group_ids.iter().zip(&leaders) {
            let address = leader.as_ref().map(|leader| leader.address.as_str());
            ids_by_address.entry(address).or_default().push(*group_id);
        }
        let mut calls = Vec::new();
        for (address, group_ids) in &ids_by_address {
            for group_ids in group_ids.chunks(MAX_GROUPS_PER_CALL) {
                calls.push(self.query_node(*address, group_ids, &query, deadline));
            }
        }
        Ok(try_join_all(calls).await?.into_iter().flatten().collect())
    }

    /// Makes one attempt at `address`, the last known leader of `group_ids`. After that, each group
    /// finds its leader and retries by itself.
    async fn query_node<R: DeserializeOwned>(
        &self,
        address: Option<&str>,
        group_ids: &[RaftGroupId],
        query: &[u8],
        deadline: Instant,
    ) -> Result<Vec<R>, ExecuteError> {
        if let Some(address) = address {
            let group_id = group_ids[0];
            let message = Execute { group_id, operation: Operation::MergedQuery };
            let input = MergedQuery { other_group_ids: group_ids[1..].into(), query };
            let input = codec::encode(&input).into();
            match self.send_attempt(address, group_ids, &message, &input, deadline).await {
                Ok(output) => return Ok(vec![codec::decode(&output)?]),
                Err(error) if error.is_overload() || deadline <= Instant::now() => {
                    let names: Vec<_> = group_ids.iter().map(|id| id.describe()).collect();
                    let reason = format!("{error}, in a query of {}", names.join(", "));
                    return Err(ExecuteError::Unavailable { group_id, reason });
                }
                Err(_) => {}
            }
        }
        let input = MergedQuery { other_group_ids: Vec::new(), query };
        let mut calls = Vec::new();
        for group_id in group_ids {
            calls.push(self.execute(*group_id, Operation::MergedQuery, &input, deadline));
        }
        try_join_all(calls).await
    }
}
