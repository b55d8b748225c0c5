//! Finds the groups that have lost their quorum, from the replicas that survive.
//!
//! Invariant: a group that has a leader, or a majority of its voters among the survivors, is never
//! counted as lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join_all;
use groupstore_archive::Archive;
use groupstore_consensus::RaftGroupId;
use groupstore_consensus::protocol::{DeclareIntact, GetStatus, Peer, ReplicaStatus, WaitReason};
use groupstore_controller::{
    BootstrapError, CONTROLLER_RAFT_GROUP_ID, ClusterMap, ControllerClient, Role,
};
use groupstore_rpc::Client;
use groupstore_types::NodeId;
use tokio::time::{Instant, sleep};

use crate::{Error, compute_deadline};

/// Several election timeouts.
const LEADER_LOSS_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) fn list_storage_addresses(map: &ClusterMap) -> Vec<String> {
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

#[derive(Clone)]
pub struct LostQuorum {
    pub group_id: RaftGroupId,
    pub voter_count: usize,
    pub surviving_voters: Vec<Peer>,
    /// The holder of the most advanced log, which can be a learner.
    pub(crate) source: Peer,
    /// The term and the index of that log's last entry.
    pub(crate) last_entry: (u64, u64),
    pub(crate) commit_index: u64,
}

impl LostQuorum {
    pub(crate) fn list_new_voters(&self) -> Vec<Peer> {
        let learner = Some(&self.source).filter(|peer| !self.surviving_voters.contains(peer));
        self.surviving_voters.iter().chain(learner).cloned().collect()
    }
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

    /// Like [`Self::fetch`], but gives the replicas the time to notice that their leader is lost.
    pub async fn fetch_after_elections(
        client: &Client,
        addresses: &[String],
    ) -> Result<Self, Error> {
        let deadline = Instant::now() + LEADER_LOSS_TIMEOUT;
        loop {
            let survivors = Self::fetch(client, addresses).await?;
            if survivors.list_minorities(true).is_empty() || Instant::now() >= deadline {
                return Ok(survivors);
            }
            sleep(POLL_INTERVAL).await;
        }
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

    /// Fails if the controller has a majority that cannot elect a leader without an unlisted node.
    pub fn check_controller_majority(&self) -> Result<(), Error> {
        let replicas = self.list_replicas().map(|(_, replica)| replica);
        let replicas =
            Vec::from_iter(replicas.filter(|replica| replica.group_id == CONTROLLER_RAFT_GROUP_ID));
        let is_listed =
            |node_id: &NodeId| self.nodes.iter().any(|(peer, _)| peer.node_id == *node_id);
        let is_blocked = |replica: &&ReplicaStatus| matches!(&replica.waiting_for, Some(WaitReason::PeerAnswers { node_ids }) if !node_ids.iter().all(is_listed));
        let voter_count = replicas.iter().map(|replica| replica.voters.len()).max().unwrap_or(0);
        let blocked_count = replicas.iter().copied().filter(is_blocked).count();
        let needs_declaration = replicas.len() > voter_count / 2
            && replicas.len() - blocked_count <= voter_count / 2
            && replicas.iter().all(|replica| replica.leader_id.is_none())
            && self
                .list_lost_quorums()
                .iter()
                .all(|quorum| quorum.group_id != CONTROLLER_RAFT_GROUP_ID);
        if needs_declaration { Err(Error::ControllerBlocked) } else { Ok(()) }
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
        self.list_minorities(false)
    }

    /// Lists the groups of which only a minority survives, with a known leader or without one.
    fn list_minorities(&self, has_leader: bool) -> Vec<LostQuorum> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (peer, replica) in self.list_replicas() {
            groups.entry(replica.group_id).or_default().push((peer, replica));
        }
        groups.retain(|_, replicas| {
            replicas.iter().any(|(_, replica)| replica.leader_id.is_some()) == has_leader
        });
        let assess_group = |(group_id, replicas): (_, Vec<(&Peer, &ReplicaStatus)>)| {
            let voters =
                &replicas.iter().max_by_key(|(_, replica)| replica.membership_index)?.1.voters;
            let peers = replicas.iter().map(|(peer, _)| *peer);
            let surviving_voters: Vec<_> =
                peers.filter(|peer| voters.contains(&peer.node_id)).cloned().collect();
            let get_last_entry = |replica: &ReplicaStatus| (replica.last_term, replica.last_index);
            let (source, replica) = replicas.iter().max_by_key(|(peer, replica)| {
                (replica.applied_index > 0, get_last_entry(replica), voters.contains(&peer.node_id))
            })?;
            (1..=voters.len() / 2).contains(&surviving_voters.len()).then_some(LostQuorum {
                group_id,
                voter_count: voters.len(),
                surviving_voters,
                source: (*source).clone(),
                last_entry: get_last_entry(replica),
                commit_index: replica.commit_index,
            })
        };
        groups.into_iter().filter_map(assess_group).collect()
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
}
