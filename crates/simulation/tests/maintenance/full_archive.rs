//! Full disks must archive deletions and then free their bytes, also while a storage node is down.

use std::ops::Range;

use futures::FutureExt;
use futures::future::join_all;
use groupstore_archive::ArchiveGoal;
use groupstore_commit_log::Disk;
use groupstore_controller::MapChange;
use groupstore_index::protocol::Mutation;
use groupstore_simulation::disk::DiskCondition;

use crate::archive::{LostIndex, wait_for_goal};
use crate::harness::{Body, Cluster};

const NODE_COUNT: usize = 6;
/// What uploads leave on a disk besides the archive's headroom.
const RESERVE_BYTES: u64 = 300_000;
/// Makes the reserve a small share of each disk.
const FOREIGN_FILE_BYTES: usize = 12 << 20;

/// Has one shard, whose snapshot of about 1.7 MB fits on no disk, because other files have taken the headroom.
struct FullCluster {
    cluster: Cluster,
    bodies: Vec<Body>,
    /// The nodes that hold the shard's archive.
    archive_nodes: Vec<usize>,
}

impl FullCluster {
    fn start() -> Self {
        let cluster = Cluster::start_sharded(0, 1, NODE_COUNT, 1);
        let bodies = cluster.put_objects(40, 20_000);
        let mut site = Self { cluster, bodies, archive_nodes: Vec::new() };
        site.put_rows(0..1500);
        let hosts = &site.cluster.hosts;
        hosts.advance_time(3000);
        for (index, disk) in hosts.disks[..NODE_COUNT].iter().enumerate() {
            hosts.run(async {
                let file = disk.create_file("foreign.log").await.unwrap();
                file.write_at(0, vec![vec![1; FOREIGN_FILE_BYTES].into()]).await.unwrap();
            });
            if site.count_archive_bytes(index) > 0 {
                site.archive_nodes.push(index);
            }
            hosts.set_capacity(index, disk.count_allocated_bytes() + RESERVE_BYTES);
        }
        assert_eq!(site.archive_nodes.len(), 3);
        wait_for_goal(&site.cluster, ArchiveGoal::Redundant);
        site
    }

    /// Writes empty objects. Each adds about 1 kB to the archive's changes.
    fn put_rows(&self, numbers: Range<u64>) {
        self.cluster.hosts.run(join_all(numbers.map(|number| async move {
            let mut body = self.bodies[0].clone();
            body.owner.object.key = format!("{number:x<1000}");
            let mutation = Mutation::Put(Box::default());
            self.cluster.mutate_object(&body, mutation).map(Result::unwrap).await
        })));
    }

    fn count_archive_bytes(&self, node_index: usize) -> u64 {
        let mut files = self.cluster.hosts.disks[node_index].list_allocated_bytes();
        files.retain(|name, _| name.starts_with("index-0001"));
        files.values().sum()
    }

    fn list_snapshot_nodes(&self) -> Vec<usize> {
        let has_snapshot = |index: &usize| {
            let mut names = self.cluster.hosts.disks[*index].list_allocated_bytes().into_keys();
            names.any(|name| name.starts_with("index-0001-snapshot") && name.ends_with(".archive"))
        };
        (0..NODE_COUNT).filter(has_snapshot).collect()
    }

    fn stop_archive_node(&self, copy_index: usize) {
        self.cluster.hosts.stop_node(self.archive_nodes[copy_index]);
        self.cluster.hosts.advance_time(3000);
    }

    /// Loses a change that is not archived, so that the archive needs a new snapshot.
    fn restart_index(&self) {
        wait_for_goal(&self.cluster, ArchiveGoal::Stored);
        self.put_rows(0..10);
        self.cluster.hosts.stop_index_node(0);
        self.cluster.hosts.start_index_node(0);
    }

    /// Deletes the bodies, and asserts that their bytes are freed and that a restore lacks them.
    fn assert_reclaimed(self) {
        let Self { cluster, bodies, .. } = self;
        let count_bytes = || (0..NODE_COUNT).map(|index| cluster.count_group_bytes(index)).sum();
        let initial_bytes: u64 = count_bytes();
        cluster.delete_objects(&bodies);
        let is_freed = (0..40).any(|_| {
            cluster.hosts.advance_time(1000);
            count_bytes() < initial_bytes / 2
        });
        let files = cluster.hosts.disks.iter().map(|disk| disk.list_allocated_bytes());
        assert!(is_freed, "initial_bytes={initial_bytes}, files={:#?}", Vec::from_iter(files));
        cluster.hosts.disks.iter().for_each(|disk| disk.set_condition(Default::default()));
        let site = LostIndex::create(cluster, 0..NODE_COUNT);
        site.restore_cluster(NODE_COUNT).assert_intact(&[]);
    }
}

#[test]
fn archive_without_headroom_gives_up_a_copy_whichever_of_its_nodes_is_down() {
    for copy_index in 0..3 {
        let site = FullCluster::start();
        site.stop_archive_node(copy_index);
        site.restart_index();
        site.assert_reclaimed();
    }
}

#[test]
fn archive_gives_up_a_second_copy_only_once_the_disk_of_the_first_is_lost() {
    let site = FullCluster::start();
    let (cluster, hosts) = (&site.cluster, &site.cluster.hosts);
    let restart_index = || {
        hosts.stop_index_node(0);
        hosts.start_index_node(0);
    };
    // Another program takes every byte that is freed.
    let condition = DiskCondition { is_full: true, ..Default::default() };
    hosts.disks.iter().for_each(|disk| disk.set_condition(condition));
    site.put_rows(0..10);
    restart_index();
    cluster.wait_until(|| site.list_snapshot_nodes().len() < 3);
    let nodes = site.list_snapshot_nodes();
    let first_node = *site.archive_nodes.iter().find(|index| !nodes.contains(index)).unwrap();
    hosts.stop_node(first_node);
    // The next leader has no memory of the removal.
    restart_index();
    hosts.advance_time(15_000);
    assert_eq!(site.list_snapshot_nodes().len(), 2);

    for (index, disk) in hosts.disks[..NODE_COUNT].iter().enumerate() {
        hosts.set_capacity(index, disk.count_allocated_bytes() + RESERVE_BYTES);
    }
    cluster.change_map(&[MapChange::MarkDiskLost(cluster.find_disk_id(first_node))]);
    site.assert_reclaimed();
}
