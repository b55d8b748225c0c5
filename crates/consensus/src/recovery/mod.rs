//! Disaster recovery: copying a group's rows out and in, and continuing without a quorum.

mod export;
mod import;

use std::time::Duration;

pub use export::RaftGroupExport;
pub(crate) use export::{ExportService, ReadExport};
use futures::future::try_join_all;
use groupstore_rpc::{Client, RpcError};
pub use import::RaftGroupImport;
pub(crate) use import::{ImportRows, InitialState};
use tokio::time::{Instant, sleep};

use crate::protocol::{
    CreateReplicas, DeclareIntact, ForceMembership, GetStatus, Peer, ReplicaStatus,
};
pub use crate::snapshot::Rows;
use crate::{ExecuteError, RaftGroupId, TICK_INTERVAL};

const CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// A recovery adds this to a group's term, to exceed any term that the lost voters reached.
pub const TERM_MARGIN: u64 = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error("address={address} refused the request for {group_id:?}: {reason}")]
    Refused { group_id: RaftGroupId, address: String, reason: String },
    #[error("none of the given nodes holds data of {0:?}")]
    NoSurvivor(RaftGroupId),
    #[error("{0:?} has no leader")]
    NoLeader(RaftGroupId),
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error(transparent)]
    Execute(#[from] ExecuteError),
}

/// Returns `None` unless `peer` holds data of the group.
async fn fetch_replica(
    client: &Client,
    peer: &Peer,
    group_id: RaftGroupId,
    deadline: Instant,
) -> Result<Option<ReplicaStatus>, RpcError> {
    let replicas = client.call(&peer.address, &GetStatus, deadline).await?.replicas;
    Ok(replicas.into_iter().find(|status| status.group_id == group_id && status.applied_index > 0))
}

/// Makes those of `survivors` that hold data of the group its only voters, and returns the
/// status that the most advanced one had. That one's whole log is committed, and every write that
/// none of them received is lost. The other voters must be stopped.
///
/// The encoded `command` is applied before the group accepts any other request.
pub async fn force_membership(
    client: &Client,
    group_id: RaftGroupId,
    survivors: &[Peer],
    command: Option<Vec<u8>>,
) -> Result<ReplicaStatus, RecoveryError> {
    let deadline = Instant::now() + CALL_TIMEOUT;
    let get_status = async |peer: &Peer| fetch_replica(client, peer, group_id, deadline).await;
    let mut holders = Vec::new();
    for peer in survivors {
        holders.extend(get_status(peer).await?.map(|status| (peer, status)));
    }
    let (source, status) = holders
        .iter()
        .max_by_key(|(_, status)| (status.last_term, status.last_index))
        .ok_or(RecoveryError::NoSurvivor(group_id))?;

    let announce = CreateReplicas { groups: Vec::new(), peers: survivors.to_vec() };
    client.call(&source.address, &announce, deadline).await?;
    let voters = holders.iter().map(|(peer, _)| peer.node_id).collect();
    if !client
        .call(&source.address, &ForceMembership { group_id, voters, command }, deadline)
        .await?
    {
        let reason = "it is installing a snapshot or has another node ID".into();
        return Err(RecoveryError::Refused { group_id, address: source.address.clone(), reason });
    }
    // The status reports a membership once it is durable.
    while get_status(source).await?.is_none_or(|new| new.membership_index <= status.last_index) {
        sleep(TICK_INTERVAL).await;
    }
    let declare = DeclareIntact { group_id: Some(group_id) };
    let calls: Vec<_> =
        holders.iter().map(|(peer, _)| client.call(&peer.address, &declare, deadline)).collect();
    try_join_all(calls).await?;
    Ok(status.clone())
}
