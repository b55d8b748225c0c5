//! The ways in which a recovery moves the index back to an earlier point.

use std::sync::Arc;

use groupstore_consensus::RaftGroupId;
use groupstore_consensus::recovery::{RaftGroupExport, RaftGroupImport, Rows};
use groupstore_controller::protocol::Command;
use groupstore_controller::{CONTROLLER_RAFT_GROUP_ID, ClusterMap, ControllerClient};
use groupstore_recovery::{Backup, QuorumRecovery, Survivors};
use groupstore_rpc::Client;
use groupstore_simulation::disk::SimulatedDisk;

use crate::harness::{Cluster, Hosts, MAX_STORAGE_NODE_COUNT, start_deadline};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rollback {
    Restore,
    /// Needs three index nodes, of which the first stops at the recovery point and alone survives.
    StaleSurvivor,
    /// As after a quorum recovery of the controller alone: the shards keep their latest rows.
    StaleController,
}

pub struct ExportedGroup {
    group_id: RaftGroupId,
    elapsed_ms: u64,
    pages: Vec<Rows>,
}

pub enum RecoveryPoint {
    Backup(Backup),
    StoppedIndexNode,
    Controller(ExportedGroup),
}

fn export_group(
    hosts: &Hosts,
    controller: &ControllerClient,
    group_id: RaftGroupId,
) -> ExportedGroup {
    hosts.run(async {
        let client = controller.raft_group_client();
        let mut export = RaftGroupExport::start(client, group_id, start_deadline()).await.unwrap();
        let mut pages = Vec::new();
        while let Some(rows) = export.read_rows().await.unwrap() {
            pages.push(rows);
        }
        ExportedGroup { group_id, elapsed_ms: export.elapsed_ms, pages }
    })
}

/// Stops every storage node, and starts one empty index node.
fn discard_index(hosts: &Hosts) {
    (0..MAX_STORAGE_NODE_COUNT).for_each(|index| hosts.cut_power(index));
    hosts.start_empty_index(1);
    hosts.advance_time(200);
}

impl RecoveryPoint {
    pub fn create(cluster: &Cluster, rollback: Rollback) -> Self {
        let hosts = &cluster.hosts;
        match rollback {
            Rollback::Restore => {
                let disk = Arc::new(SimulatedDisk::new(hosts.get_random().clone()));
                Self::Backup(hosts.run(Backup::create(&cluster.controller, disk, &|_| {})).unwrap())
            }
            Rollback::StaleSurvivor => {
                // The node receives what was acknowledged, and the others then elect new leaders.
                hosts.advance_time(500);
                hosts.stop_index_node(0);
                hosts.advance_time(1000);
                Self::StoppedIndexNode
            }
            Rollback::StaleController => {
                Self::Controller(export_group(hosts, &cluster.controller, CONTROLLER_RAFT_GROUP_ID))
            }
        }
    }

    /// The caller then starts or restarts the storage nodes.
    pub fn recover_index(self, cluster: Cluster) -> Cluster {
        let group_count = cluster.fetch_map().groups.len() as u16;
        let Cluster { hosts, controller, blobs, .. } = cluster;
        // It would return its data key to the recovered controller.
        drop(blobs);
        let client = controller.rpc_client();
        let addresses = [hosts.list_index_peers().swap_remove(0).address];
        match self {
            Self::Backup(backup) => {
                discard_index(&hosts);
                let mut secret = client.secret().clone();
                secret.restore_count += 1;
                secret.is_restore_pending = true;
                let restore = async {
                    let client = Client::new(client.environment().clone(), secret);
                    backup.restore_cluster(&client, &addresses, &|_| {}).await
                };
                hosts.run(restore).unwrap();
            }
            Self::StoppedIndexNode => {
                (1..3).for_each(|index| hosts.stop_index_node(index));
                hosts.advance_time(200);
                hosts.start_index_node(0);
                hosts.advance_time(1000);
                let disk = Arc::new(SimulatedDisk::new(hosts.get_random().clone()));
                let recover = async {
                    let survivors = Survivors::fetch(client, &addresses).await?;
                    QuorumRecovery::new(survivors, disk).recover_quorums(&|_| {}).await
                };
                hosts.run(recover).unwrap();
            }
            Self::Controller(controller_group) => {
                let group_ids = (1..group_count).map(RaftGroupId);
                let shards =
                    Vec::from_iter(group_ids.map(|id| export_group(&hosts, &controller, id)));
                discard_index(&hosts);
                let peers = hosts.list_index_peers();
                hosts.run(async {
                    for group in shards.into_iter().chain([controller_group]) {
                        let mut import =
                            RaftGroupImport::new(client.clone(), group.group_id, peers.clone());
                        for rows in group.pages {
                            import.write_rows(rows).await.unwrap();
                        }
                        import.finish(group.elapsed_ms).await.unwrap();
                    }
                    let command = Command::Recover { id_floor: 0, index_nodes: Some(peers) };
                    let recover = controller.run_command(&command, start_deadline());
                    let _: ClusterMap = recover.await.unwrap();
                });
            }
        }
        Cluster::connect(hosts)
    }
}
