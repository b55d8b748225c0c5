//! Returns groups to service from the replicas that survive.
//!
//! Invariant: a group that has a leader, or a majority of its voters among the survivors, is never
//! reconfigured. Neither is a shard whose survivors were all replaced and are older than its archive.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join_all;
use groupstore_archive::{Archive, ArchiveError};
use groupstore_consensus::RaftGroupId;
use groupstore_consensus::protocol::{DeclareIntact, GetStatus, Peer, ReplicaStatus, WaitReason};
use groupstore_consensus::recovery::force_membership;
use groupstore_controller::protocol::Command;
use groupstore_controller::{
    BootstrapError, CONTROLLER_RAFT_GROUP_ID, ClusterMap, ControllerClient, Role,
};
use groupstore_rpc::Client;
use tokio::time::Instant;

use crate::restore::read_archived_map;
use crate::{Error, compute_deadline};

/// Short, because the controller may have lost its quorum too.
const MAP_PROBE_TIMEOUT: Duration = Duration::from_secs(3);

fn list_storage_addresses(map: &ClusterMap) -> Vec<String> {
    map.list_nodes(Role::Storage).map(|(_, node)| node.address.clone()).collect()
}

/// Also returns the names of the storage nodes that did not answer.
pub(crate) async fn discover_archive(
    client: &Client,
    map: &ClusterMap,
    mirror_address: Option<&str>,
) -> Result<(Archive, Vec<String>), Error> {
    let archive = Archive::discover(client, &list_storage_addresses(map), mirror_address).await?;
    let missing_node_names = archive.list_missing_nodes(map)?;
    Ok((archive, missing_node_names))
}

/// The index nodes that the operator listed, and their replicas.
pub struct Survivors {
    pub(crate) controller: ControllerClient,
    pub(crate) nodes: Vec<(Peer, Vec<ReplicaStatus>)>,
}

pub struct LostQuorum {
    pub group_id: RaftGroupId,
    pub voter_count: usize,
    pub surviving_voters: Vec<Peer>,
}

impl Survivors {
    /// Fails unless every listed node answers.
    pub async fn fetch(client: &Client, addresses: &[String]) -> Result<Self, Error> {
        let nodes = try_join_all(addresses.iter().map(async |address| {
            let status = client.call(address, &GetStatus, compute_deadline()).await?;
            Ok::<_, Error>((
                Peer { node_id: status.node_id, address: address.clone() },
                status.replicas,
            ))
        }))
        .await?;
        if BTreeSet::from_iter(nodes.iter().map(|(peer, _)| peer.node_id)).len() < nodes.len() {
            return Err(BootstrapError::DuplicateNode.into());
        }
        Ok(Self { controller: ControllerClient::new(client.clone(), addresses), nodes })
    }

    fn list_replicas(&self) -> impl Iterator<Item = (&Peer, &ReplicaStatus)> {
        self.nodes
            .iter()
            .flat_map(|(peer, replicas)| replicas.iter().map(move |replica| (peer, replica)))
    }

    /// Lists the restarted replicas that wait for a peer to confirm that their disk is current.
    pub fn list_blocked_replicas(&self) -> Vec<(&Peer, RaftGroupId)> {
        self.list_replicas()
            .filter(|(_, replica)| {
                matches!(replica.waiting_for, Some(WaitReason::PeerAnswers { .. }))
            })
            .map(|(peer, replica)| (peer, replica.group_id))
            .collect()
    }

    pub async fn declare_intact(&self) -> Result<(), Error> {
        for (peer, group_id) in self.list_blocked_replicas() {
            let request = DeclareIntact { group_id: Some(group_id) };
            self.controller.rpc_client().call(&peer.address, &request, compute_deadline()).await?;
        }
        Ok(())
    }

    /// Ordered by group ID, so the controller comes first.
    pub fn list_lost_quorums(&self) -> Vec<LostQuorum> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (peer, replica) in self.list_replicas() {
            groups.entry(replica.group_id).or_default().push((peer, replica));
        }
        groups
            .retain(|_, replicas| replicas.iter().all(|(_, replica)| replica.leader_id.is_none()));
        let assess_group = |(group_id, replicas): (_, Vec<(&Peer, &ReplicaStatus)>)| {
            let voters =
                &replicas.iter().max_by_key(|(_, replica)| replica.membership_index)?.1.voters;
            let peers = replicas.iter().map(|(peer, _)| *peer);
            let surviving_voters: Vec<_> =
                peers.filter(|peer| voters.contains(&peer.node_id)).cloned().collect();
            (1..=voters.len() / 2).contains(&surviving_voters.len()).then_some(LostQuorum {
                group_id,
                voter_count: voters.len(),
                surviving_voters,
            })
        };
        groups.into_iter().filter_map(assess_group).collect()
    }

    /// Omits the shards that only replaced replicas hold, so that they count as lost. Does nothing
    /// while the controller is unavailable; [`Self::recover_quorums`] checks again once it answers.
    pub async fn exclude_former_replicas(
        &mut self,
        mirror_address: Option<&str>,
    ) -> Result<(), Error> {
        let first_group_id = self.list_lost_quorums().first().map(|quorum| quorum.group_id);
        if first_group_id.is_some_and(|group_id| group_id != CONTROLLER_RAFT_GROUP_ID)
            && let Ok(map) = self.controller.fetch_map(Instant::now() + MAP_PROBE_TIMEOUT).await
        {
            self.exclude_unmapped_replicas(&map, mirror_address).await?;
        }
        Ok(())
    }

    /// A replica that was replaced while it was down still lists itself as a voter. `map` can be
    /// outdated too, so a replica that it omits remains if the archive has nothing newer.
    async fn exclude_unmapped_replicas(
        &mut self,
        map: &ClusterMap,
        mirror_address: Option<&str>,
    ) -> Result<(), Error> {
        let mut quorums = self.list_lost_quorums();
        quorums.retain(|quorum| {
            let voters = &map.groups[usize::from(quorum.group_id.0)];
            quorum.group_id != CONTROLLER_RAFT_GROUP_ID
                && !quorum.surviving_voters.iter().any(|peer| voters.contains(&peer.node_id))
        });
        if quorums.is_empty() {
            return Ok(());
        }
        let (archive, _) =
            discover_archive(self.controller.rpc_client(), map, mirror_address).await?;
        for LostQuorum { group_id, .. } in quorums {
            let archived_index = match archive.open_group(group_id).await {
                Ok(group) => group.get_last_index(),
                Err(ArchiveError::Missing(_)) => continue,
                // The archive's end is unknown. `restore-shards` reports why, or reads the mirror.
                Err(_) => u64::MAX,
            };
            let is_outdated = self.list_replicas().all(|(_, replica)| {
                replica.group_id != group_id || replica.last_index < archived_index
            });
            for (_, replicas) in self.nodes.iter_mut().filter(|_| is_outdated) {
                replicas.retain(|replica| replica.group_id != group_id);
            }
        }
        Ok(())
    }

    /// Fails if the controller continues from replicas that were replaced while they were down. Only
    /// its own `map` names the storage nodes, so this follows its reconfiguration. The archive is then
    /// ahead of the controller's log, which keeps it unchanged until a recovery.
    async fn check_controller_voters(&self, map: &ClusterMap) -> Result<(), Error> {
        let addresses = list_storage_addresses(map);
        let archive = Archive::discover(self.controller.rpc_client(), &addresses, None).await?;
        // A quorum can be recovered without the storage nodes.
        let Ok((archived_map, archived_index)) = read_archived_map(&archive).await else {
            return Ok(());
        };
        let is_archive_obsolete =
            map.version > archived_map.version && map.is_recovered_since(&archived_map);
        let replicas = self.list_replicas();
        let replicas = replicas.filter(|(_, replica)| replica.group_id == CONTROLLER_RAFT_GROUP_ID);
        let mut replicas = replicas.peekable();
        let has_only_former_replicas = replicas.peek().is_some()
            && replicas.all(|(peer, replica)| {
                !archived_map.groups[0].contains(&peer.node_id)
                    && replica.last_index < archived_index
            });
        if has_only_former_replicas && !is_archive_obsolete {
            return Err(Error::FormerController);
        }
        Ok(())
    }

    pub(crate) fn list_groups_without_voter(&self, map: &ClusterMap) -> BTreeSet<RaftGroupId> {
        let mut missing = BTreeSet::from_iter((0..).map(RaftGroupId).take(map.groups.len()));
        for (peer, replica) in self.list_replicas() {
            if replica.voters.contains(&peer.node_id) {
                missing.remove(&replica.group_id);
            }
        }
        missing
    }

    /// Makes the surviving voters of each lost quorum its only voters. Can be repeated after an
    /// interruption.
    pub async fn recover_quorums(mut self) -> Result<(), Error> {
        let client = self.controller.rpc_client().clone();
        let force = async |quorum: &LostQuorum| {
            force_membership(&client, quorum.group_id, &quorum.surviving_voters).await
        };
        let is_controller = |quorum: &&LostQuorum| quorum.group_id == CONTROLLER_RAFT_GROUP_ID;
        if let Some(quorum) = self.list_lost_quorums().iter().find(is_controller) {
            force(quorum).await?;
        }
        // Reads the archive before the next command restarts the storage nodes.
        let map = self.controller.fetch_map(compute_deadline()).await?;
        self.check_controller_voters(&map).await?;
        self.exclude_unmapped_replicas(&map, None).await?;
        // Unconditional, because an interrupted run may have forced the controller already.
        let recover = Command::Recover { id_floor: 0, index_nodes: None };
        let map: ClusterMap = self.controller.run_command(&recover, compute_deadline()).await?;
        for quorum in self.list_lost_quorums().iter().filter(|quorum| !is_controller(quorum)) {
            force(quorum).await?;
        }

        let missing = self.list_groups_without_voter(&map);
        if missing.is_empty() {
            return Ok(());
        }
        Err(Error::NoSurvivor(
            Vec::from_iter(missing.into_iter().map(RaftGroupId::describe)).join(", "),
        ))
    }
}
