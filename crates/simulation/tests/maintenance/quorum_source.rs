//! `recover-quorum` compares the archive with a survivor whose last entries are not known as committed.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use groupstore_archive::ArchiveGoal;
use groupstore_consensus::RaftGroupId;
use groupstore_consensus::protocol::GetStatus;
use groupstore_index::protocol::Mutation;
use groupstore_recovery::{QuorumRecovery, Survivors};
use groupstore_simulation::disk::SimulatedDisk;
use tokio::time::{sleep, timeout};

use crate::archive::{is_indexed, wait_for_goal};
use crate::harness::{Body, Cluster, FIRST_INDEX_HOST_INDEX, start_deadline};

const GROUP_ID: RaftGroupId = RaftGroupId(1);
const BATCH_COUNT: u64 = 12;
const BATCH_INTERVAL: Duration = Duration::from_millis(5);

struct Fixture {
    cluster: Cluster,
    /// Not committed yet.
    bodies: Vec<Body>,
    /// The shard's first leader.
    survivor_index: usize,
    survivor_address: String,
}

impl Fixture {
    fn start() -> Self {
        let cluster = Cluster::start_sharded(0, 3, 3, 1);
        cluster.put_objects(1, 100);
        let bodies = cluster.write_bodies(1, 100);
        wait_for_goal(&cluster, ArchiveGoal::Redundant);
        let groups = cluster.controller.raft_group_client();
        let leader =
            cluster.hosts.run(async { groups.confirm_leader(GROUP_ID, start_deadline()).await });
        let survivor_address = leader.unwrap().address;
        let peers = cluster.hosts.list_index_peers();
        let survivor_index =
            peers.iter().position(|peer| peer.address == survivor_address).unwrap();
        Self { cluster, bodies, survivor_index, survivor_address }
    }

    fn list_follower_indexes(&self) -> impl Iterator<Item = usize> {
        (0..3).filter(|index| *index != self.survivor_index)
    }

    /// The leader appends [`BATCH_COUNT`] batches of about 200 kB, and then `last_body`. It crashes
    /// before it learns of any commit. The followers get those entries if `is_replicated`.
    fn crash_leader(&self, is_replicated: bool, last_body: Option<&Body>) {
        let Self { cluster, bodies, survivor_index, .. } = self;
        let links = self.list_follower_indexes().map(|index| {
            let [leader, follower] = [*survivor_index, index].map(|i| FIRST_INDEX_HOST_INDEX + i);
            if is_replicated { (follower, leader) } else { (leader, follower) }
        });
        cluster.hosts.fabric.lock().blocked_links.extend(links);
        let row_puts = (0..BATCH_COUNT * 200).map(|number| async move {
            sleep(BATCH_INTERVAL * (number / 200) as u32).await;
            let mut body = bodies[0].clone();
            body.owner.object.key = format!("{number:x<1000}");
            cluster.mutate_object(&body, Mutation::Put(Box::default())).await
        });
        let last_put = async {
            sleep(BATCH_INTERVAL * BATCH_COUNT as u32).await;
            join_all(last_body.map(|body| cluster.commit_body(body))).await
        };
        let puts = futures::future::join(join_all(row_puts), last_put);
        let result = cluster.hosts.run(async { timeout(Duration::from_millis(100), puts).await });
        assert!(result.is_err(), "the leader has committed its entries");
        cluster.hosts.stop_index_node(*survivor_index);
        cluster.hosts.fabric.lock().blocked_links.clear();
        cluster.hosts.advance_time(3000);
    }

    fn count_archive_bytes(&self) -> u64 {
        let mut files = self.cluster.hosts.disks[0].list_allocated_bytes();
        files.retain(|name, _| name.starts_with("index-0001"));
        files.values().sum()
    }

    /// Loses the other index nodes. Returns whether the shard continues from the archive.
    fn recover_quorum(&self) -> bool {
        let hosts = &self.cluster.hosts;
        self.list_follower_indexes().for_each(|index| hosts.stop_index_node(index));
        hosts.start_index_node(self.survivor_index);
        hosts.advance_time(3000);
        let client = self.cluster.controller.rpc_client();
        let disk = Arc::new(SimulatedDisk::new(hosts.get_random().clone()));
        hosts.run(async {
            let status = client.call(&self.survivor_address, &GetStatus, start_deadline()).await;
            let replicas = status.unwrap().replicas;
            let replica = replicas.iter().find(|replica| replica.group_id == GROUP_ID).unwrap();
            assert!(replica.last_index >= replica.commit_index + BATCH_COUNT / 2, "{replica:?}");
            let addresses = [self.survivor_address.clone()];
            let survivors = Survivors::fetch(client, &addresses).await.unwrap();
            let mut recovery = QuorumRecovery::new(survivors, disk);
            recovery.compare_archive(None, &|_| {}).await.unwrap();
            recovery.recover_quorums(&|_| {}).await.unwrap();
            recovery.copies.contains_key(&GROUP_ID)
        })
    }
}

#[test]
fn survivor_is_preferred_to_a_backlog_that_ends_among_its_last_entries() {
    let fixture = Fixture::start();
    let Fixture { cluster, bodies, .. } = &fixture;
    (0..3).for_each(|index| cluster.hosts.stop_node(index));
    fixture.crash_leader(true, Some(&bodies[0]));
    assert!(is_indexed(cluster, &bodies[0]), "the new leader lacks the last entry");
    let initial_bytes = fixture.count_archive_bytes();
    (0..3).for_each(|index| cluster.hosts.start_node(index));
    while fixture.count_archive_bytes() < initial_bytes + (1 << 20) {
        cluster.hosts.advance_time(1);
    }
    let is_from_archive = fixture.recover_quorum();
    assert!(is_indexed(cluster, &bodies[0]), "the survivor's last entry is lost");
    assert!(!is_from_archive);
}

#[test]
fn archive_is_preferred_to_a_longer_log_whose_last_entries_were_replaced() {
    let fixture = Fixture::start();
    let Fixture { cluster, bodies, .. } = &fixture;
    fixture.crash_leader(false, None);
    cluster.hosts.run(cluster.commit_body(&bodies[0])).unwrap();
    wait_for_goal(cluster, ArchiveGoal::Stored);
    assert!(fixture.recover_quorum());
    assert!(is_indexed(cluster, &bodies[0]));
}
