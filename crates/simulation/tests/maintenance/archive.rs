//! The index is destroyed, and rebuilt from the archive on the storage nodes.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use groupstore_archive::{ArchiveError, ArchiveGoal, wait_for_archive};
use groupstore_commit_log::Disk;
use groupstore_consensus::store::passes::{PassKind, PassTrigger, RunStorePass};
use groupstore_controller::catalog::{self, DataKeyEntry, DataKeyPurpose, generate_data_key};
use groupstore_controller::{DiskState, MapChange, protocol};
use groupstore_maintenance::{MaintenanceIndex, run_store_passes};
use groupstore_recovery::{ArchiveCopy, Error, QuorumRecovery, Survivors};
use groupstore_rpc::Client;
use groupstore_simulation::disk::{DiskCondition, SimulatedDisk};
use groupstore_storage::ScanMode;
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{
    Body, Cluster, FIRST_INDEX_HOST_INDEX, Hosts, MAX_STORAGE_NODE_COUNT, create_options,
    start_deadline,
};

const MAX_LOSS: Duration = Duration::from_secs(5);

/// `ARCHIVE_SEED_COUNT=N cargo test` runs more.
fn read_seed_count() -> u64 {
    let text = std::env::var("ARCHIVE_SEED_COUNT");
    text.map_or(24, |text| text.parse().expect("ARCHIVE_SEED_COUNT is a number"))
}

/// The machines after the loss of every index directory.
pub struct LostIndex {
    hosts: Hosts,
    client: Client,
}

impl LostIndex {
    /// Cuts the power of all nodes, and starts the storage nodes in `node_indexes` again.
    pub fn create(cluster: Cluster, node_indexes: Range<usize>) -> Self {
        let Cluster { hosts, blobs, .. } = cluster;
        // It would return its data key to the restored controller.
        drop(blobs);
        (0..MAX_STORAGE_NODE_COUNT).for_each(|index| hosts.cut_power(index));
        hosts.start_empty_index(0);
        let client = hosts.prepare_restore();
        hosts.start_empty_index(3);
        node_indexes.for_each(|index| hosts.start_node(index));
        hosts.advance_time(300);
        Self { hosts, client }
    }

    async fn copy_archive(&self) -> Result<ArchiveCopy, Error> {
        let addresses =
            Vec::from_iter((0..MAX_STORAGE_NODE_COUNT).map(|index| format!("storage-{index}")));
        let disk = Arc::new(SimulatedDisk::new(self.hosts.get_random().clone()));
        ArchiveCopy::create(&self.client, &addresses, None, disk, &|_| {}).await
    }

    async fn restore_index(&self) -> Result<(), Error> {
        let addresses =
            Vec::from_iter(self.hosts.list_index_peers().into_iter().map(|peer| peer.address));
        self.copy_archive().await?.backup.restore_cluster(&self.client, &addresses, &|_| {}).await
    }

    /// Restores the index, and waits until `node_count` disks have linked their fragments.
    pub fn restore_cluster(self, node_count: usize) -> Cluster {
        self.hosts.run(self.restore_index()).unwrap();
        let cluster = Cluster::connect(self.hosts);
        cluster.wait_until(|| {
            let status = cluster.fetch_status();
            status.disks.len() == node_count
                && status.unreachable_shard_count == 0
                && !status.is_relinking()
        });
        cluster
    }

    fn get_archive_error(&self) -> ArchiveError {
        match self.hosts.run(self.restore_index()) {
            Err(Error::Archive(error)) => error,
            result => panic!("expected an error of the archive: {result:?}"),
        }
    }
}

fn get_time(cluster: &Cluster) -> Instant {
    cluster.hosts.run(async { Instant::now() })
}

pub fn wait_for_goal(cluster: &Cluster, goal: ArchiveGoal) {
    cluster.wait_until(|| {
        let map = cluster.fetch_map();
        let groups = cluster.controller.raft_group_client();
        cluster
            .hosts
            .run(async { wait_for_archive(groups, &map, goal, start_deadline()).await })
            .is_ok()
    });
}

fn list_archive_files(hosts: &Hosts, node_index: usize, name_prefix: &str) -> Vec<String> {
    let mut names = hosts.run(hosts.disks[node_index].list_files()).unwrap();
    names.retain(|name| {
        name.starts_with(&format!("index-{name_prefix}")) && name.ends_with("archive")
    });
    names
}

/// Inverts one byte in each of the node's files that `name_prefix` selects.
fn corrupt_files(hosts: &Hosts, node_index: usize, name_prefix: &str, offset: u64) {
    let names = list_archive_files(hosts, node_index, name_prefix);
    assert!(!names.is_empty(), "no file starts with {name_prefix}");
    hosts.run(join_all(names.iter().map(async |name| {
        let file = hosts.disks[node_index].open_file(name).await.unwrap();
        let byte = file.read_at(offset, 1).await.unwrap()[0];
        file.write_at(offset, vec![vec![!byte].into()]).await.unwrap();
        file.sync_data().await.unwrap();
    })));
}

fn rotate_data_key(cluster: &Cluster) {
    let key = generate_data_key(cluster.controller.rpc_client().environment());
    let command = catalog::Command::AddDataKey { key, purpose: DataKeyPurpose::Rotation };
    let command = protocol::Command::Catalog(command);
    let rotate = async { cluster.controller.run_command(&command, start_deadline()).await };
    let _: Vec<DataKeyEntry> = cluster.hosts.run(rotate).unwrap();
}

pub fn is_indexed(cluster: &Cluster, body: &Body) -> bool {
    let index = MaintenanceIndex::for_operator(cluster.index.clone());
    cluster.hosts.run(index.find_chunk(&body.owner)).unwrap().is_some()
}

/// When the client's requests for one object were acknowledged.
struct ObjectHistory {
    body: Body,
    put_at: Instant,
    deleted_at: Option<Instant>,
}

/// Writes and deletes objects while nodes fail. Leaves `node_count` storage nodes running.
fn run_load(cluster: &Cluster, node_count: usize) -> Vec<ObjectHistory> {
    let hosts = &cluster.hosts;
    let random = hosts.get_random();
    let mut objects = Vec::<ObjectHistory>::new();
    for _ in 0..random.draw_number(25..50) {
        let bodies = cluster.put_objects(8, random.choose_value(&[40, 3000, 30_000]));
        let put_at = get_time(cluster);
        objects.extend(bodies.into_iter().map(|body| ObjectHistory {
            body,
            put_at,
            deleted_at: None,
        }));
        let live = objects.iter_mut().filter(|object| object.deleted_at.is_none());
        let deleted = Vec::from_iter(live.filter(|_| random.draw_bool(0.15)));
        cluster.delete_objects(deleted.iter().map(|object| &object.body));
        let deleted_at = Some(get_time(cluster));
        deleted.into_iter().for_each(|object| object.deleted_at = deleted_at);
        match random.draw_number(0..14) {
            0 => rotate_data_key(cluster),
            1 => {
                let node_index = random.draw_number(0..node_count);
                hosts.cut_power(node_index);
                hosts.advance_time(random.choose_value(&[0, 300, 1500]));
                hosts.start_node(node_index);
                cluster.wait_until(|| cluster.fetch_status().disks.len() == node_count);
                hosts.advance_time(600);
            }
            2 => {
                let node_index = random.draw_number(0..3);
                hosts.stop_index_node(node_index);
                hosts.advance_time(random.choose_value(&[0, 600]));
                hosts.start_index_node(node_index);
                hosts.advance_time(600);
            }
            3..6 => cluster.request_pass(ScanMode::Headers),
            _ => {}
        }
        hosts.advance_time(random.draw_number(0..500));
    }
    objects
}

/// Interrupts a restore with the failure of a storage node or an index node, and undoes both.
fn interrupt_restore(site: &LostIndex, node_count: usize) {
    let hosts = &site.hosts;
    let random = hosts.get_random();
    let node_index = random.draw_number(0..node_count);
    let stops_index_node = random.draw_bool(0.5);
    let mut restore = Box::pin(site.restore_index());
    let delay = Duration::from_millis(random.draw_number(0..30));
    if hosts.run(async { timeout(delay, &mut restore).await }).is_err() {
        if stops_index_node {
            hosts.stop_index_node(random.draw_number(0..3));
        } else {
            hosts.cut_power(node_index);
        }
        drop(hosts.run(async { timeout(Duration::from_secs(1), restore).await }));
    }
    (0..node_count).for_each(|index| hosts.cut_power(index));
    hosts.start_empty_index(3);
    (0..node_count).for_each(|index| hosts.start_node(index));
    hosts.advance_time(1500);
}

#[test]
fn restore_under_load_loses_at_most_five_seconds_and_references_no_freed_bytes() {
    let mut lossy_seed_count = 0;
    for seed in 0..read_seed_count() {
        println!("seed={seed}");
        let node_count = [3, 4, 6][seed as usize % 3];
        let cluster = Cluster::start_with_index_nodes(seed, 3, node_count, 4, create_options());
        let objects = run_load(&cluster, node_count);
        let recovery_point = get_time(&cluster) - MAX_LOSS;
        let site = LostIndex::create(cluster, 0..node_count);
        if seed % 2 == 1 {
            interrupt_restore(&site, node_count);
        }
        let cluster = site.restore_cluster(node_count);

        let mut restored = Vec::new();
        let mut has_lost_request = false;
        for ObjectHistory { body, put_at, deleted_at } in objects {
            let is_present = is_indexed(&cluster, &body);
            if is_present != deleted_at.is_none() {
                let lost_at = deleted_at.unwrap_or(put_at);
                assert!(lost_at > recovery_point, "{:?} has is_present={is_present}", body.owner);
                has_lost_request = true;
            }
            restored.extend(is_present.then_some(body));
        }
        lossy_seed_count += u64::from(has_lost_request);
        cluster.assert_readable(&restored);
        cluster.change_map(&[MapChange::SetReclamationHold(None)]);
        cluster.collect_all_groups();
        cluster.wait_until(|| cluster.run_fsck().is_clean());
        cluster.assert_intact(&restored);
    }
    assert!(lossy_seed_count > 0, "no run ended within the archive's lag");
}

#[test]
fn bytes_are_freed_only_once_the_archive_has_their_deletion() {
    for seed in 0..8 {
        let cluster = Cluster::start_replicated(seed, 3);
        let bodies = cluster.put_objects(20, 20_000);
        cluster.collect_all_groups();
        wait_for_goal(&cluster, ArchiveGoal::Redundant);
        cluster.delete_objects(&bodies);
        cluster.request_pass(ScanMode::Headers);
        let count_bytes = || cluster.count_group_bytes(0);
        let old_bytes = count_bytes();
        while count_bytes() + 20_000 > old_bytes {
            cluster.hosts.advance_time(1);
        }
        LostIndex::create(cluster, 0..3).restore_cluster(3).assert_intact(&[]);
    }
}

#[test]
fn disks_without_space_for_a_deletion_keep_its_bytes_until_it_is_archived() {
    let cluster = Cluster::start_replicated(0, 3);
    let bodies = cluster.put_objects(20, 20_000);
    cluster.collect_all_groups();
    wait_for_goal(&cluster, ArchiveGoal::Redundant);
    let set_full = |is_full| {
        let condition = DiskCondition { is_full, ..Default::default() };
        cluster.hosts.disks[..3].iter().for_each(|disk| disk.set_condition(condition));
    };
    let old_bytes = cluster.count_group_bytes(0);
    set_full(true);
    cluster.delete_objects(&bodies);
    cluster.hosts.advance_time(20_000);
    assert_eq!(cluster.count_group_bytes(0), old_bytes);
    set_full(false);
    cluster.wait_until(|| cluster.count_group_bytes(0) < old_bytes / 2);
    LostIndex::create(cluster, 0..3).restore_cluster(3).assert_intact(&[]);
}

/// Includes the journal.
fn count_archive_bytes(cluster: &Cluster) -> u64 {
    let disk = &cluster.hosts.disks[0];
    cluster.hosts.run(async {
        let mut byte_count = 0;
        for name in disk.list_files().await.unwrap() {
            if name.ends_with("archive")
                && let Ok(file) = disk.open_file(&name).await
            {
                byte_count += file.get_length().await.unwrap();
            }
        }
        byte_count
    })
}

#[test]
fn space_of_the_archive_does_not_grow_with_the_number_of_changes() {
    // Each of the two shards has about 1 MiB of changes, which the journal holds up to twice.
    const MAX_BYTES: u64 = 7 << 20;
    let cluster = Cluster::start_replicated(0, 3);
    let mut total_growth = 0;
    let mut previous_bytes = 0;
    while total_growth < 2 * MAX_BYTES {
        cluster.delete_objects(&cluster.put_objects(500, 10));
        wait_for_goal(&cluster, ArchiveGoal::Durable);
        let byte_count = count_archive_bytes(&cluster);
        assert!(byte_count < MAX_BYTES, "byte_count={byte_count}");
        total_growth += byte_count.saturating_sub(previous_bytes);
        previous_bytes = byte_count;
    }
}

#[test]
fn second_restore_uses_the_archive_of_the_first_one() {
    let cluster = Cluster::start_with_index_nodes(0, 3, 3, 1, create_options());
    let bodies = cluster.put_objects(40, 100);
    wait_for_goal(&cluster, ArchiveGoal::Redundant);
    let cluster = LostIndex::create(cluster, 0..3).restore_cluster(3);
    let (mut live, _) = cluster.keep_every_nth(&bodies, 2);
    live.extend(cluster.put_objects(10, 100));
    wait_for_goal(&cluster, ArchiveGoal::Redundant);
    LostIndex::create(cluster, 0..3).restore_cluster(3).assert_intact(&live);
}

/// With this latency, the snapshots of 128 shards take over 12 s.
const SLOW_DISK_LATENCY: Duration = Duration::from_millis(50);

fn set_latency(disks: &[SimulatedDisk], extra_latency: Duration) {
    disks
        .iter()
        .for_each(|disk| disk.set_condition(DiskCondition { extra_latency, ..Default::default() }));
}

/// Deletes `bodies`, and loses the index while most shards have only `old_snapshots`.
fn delete_and_lose_index(cluster: Cluster, bodies: &[Body], old_snapshots: &[String]) -> LostIndex {
    cluster.delete_objects(bodies);
    cluster.hosts.advance_time(MAX_LOSS.as_millis() as u64);
    let names = list_archive_files(&cluster.hosts, 0, "");
    let old_count = old_snapshots.iter().filter(|name| names.contains(name)).count();
    assert!(old_count > 32, "old_count={old_count}");
    set_latency(&cluster.hosts.disks, Duration::ZERO);
    let site = LostIndex::create(cluster, 0..3);
    site.hosts.advance_time(2000);
    assert_eq!(site.hosts.run(site.copy_archive()).unwrap().incomplete_group_ids, []);
    site
}

/// Returns 600 objects, and the names of the snapshots.
fn start_sharded_cluster(index_node_count: usize) -> (Cluster, Vec<Body>, Vec<String>) {
    let cluster = Cluster::start_sharded(0, index_node_count, 3, 128);
    let bodies = cluster.put_objects(600, 100);
    wait_for_goal(&cluster, ArchiveGoal::Redundant);
    let mut names = list_archive_files(&cluster.hosts, 0, "");
    names.retain(|name| name.contains("snapshot"));
    (cluster, bodies, names)
}

fn assert_only_indexed(site: LostIndex, bodies: &[Body], kept: Range<usize>) {
    site.hosts.run(site.restore_index()).unwrap();
    let cluster = Cluster::connect(site.hosts);
    let indexes = (0..bodies.len()).filter(|index| is_indexed(&cluster, &bodies[*index]));
    assert_eq!(Vec::from_iter(indexes), Vec::from_iter(kept));
}

#[test]
fn changes_after_repeated_restores_are_restorable_before_their_snapshots() {
    let (cluster, bodies, snapshots) = start_sharded_cluster(1);
    let mut site = delete_and_lose_index(cluster, &bodies[..150], &snapshots);
    for deleted in bodies[150..450].chunks(150) {
        let hosts = &site.hosts;
        let old_names = [0, 1, 2].map(|index| list_archive_files(hosts, index, ""));
        hosts.run(site.restore_index()).unwrap();
        // A slow disk would take long to open its files.
        while (0..3).any(|index| list_archive_files(hosts, index, "") == old_names[index]) {
            hosts.advance_time(1);
        }
        set_latency(&hosts.disks, SLOW_DISK_LATENCY);
        site = delete_and_lose_index(Cluster::connect(site.hosts), deleted, &snapshots);
    }
    assert_only_indexed(site, &bodies, 450..600);
}

#[test]
fn changes_after_a_quorum_recovery_are_restorable_before_their_snapshots() {
    for is_survivor_stale in [false, true] {
        let (cluster, bodies, snapshots) = start_sharded_cluster(3);
        let hosts = &cluster.hosts;
        if is_survivor_stale {
            hosts.stop_index_node(0);
            hosts.advance_time(2000);
        }
        cluster.delete_objects(&bodies[..200]);
        // Only the archive, or only the survivor, has those deletions.
        hosts.advance_time(if is_survivor_stale { 4000 } else { 100 });
        (1..3).for_each(|index| hosts.stop_index_node(index));
        if is_survivor_stale {
            hosts.start_index_node(0);
        }
        // Longer than a replica with a leader keeps its changes.
        hosts.advance_time(if is_survivor_stale { 2000 } else { 62_000 });
        let addresses = [hosts.list_index_peers().swap_remove(0).address];
        let disk = Arc::new(SimulatedDisk::new(hosts.get_random().clone()));
        let recover = async {
            let survivors = Survivors::fetch(cluster.controller.rpc_client(), &addresses).await?;
            let mut recovery = QuorumRecovery::new(survivors, disk);
            recovery.compare_archive(None, &|_| {}).await?;
            recovery.recover_quorums(&|_| {}).await
        };
        set_latency(&hosts.disks, SLOW_DISK_LATENCY);
        hosts.run(recover).unwrap();
        let site = delete_and_lose_index(cluster, &bodies[200..400], &snapshots);
        assert_only_indexed(site, &bodies, 400..600);
    }
}

#[test]
fn last_frame_that_is_damaged_in_every_copy_is_reported() {
    let (cluster, _) = start_archived_cluster();
    let site = LostIndex::create(cluster, 0..3);
    let hosts = &site.hosts;
    let name = list_archive_files(hosts, 0, "0001-changes").pop().unwrap();
    let read_length = async { hosts.disks[0].open_file(&name).await?.get_length().await };
    let offset = hosts.run(read_length).unwrap() - 1;
    for node_index in 0..3 {
        assert_eq!(hosts.run(site.copy_archive()).unwrap().truncated_group_ids, []);
        corrupt_files(hosts, node_index, name.strip_prefix("index-").unwrap(), offset);
    }
    let group_ids = hosts.run(site.copy_archive()).unwrap().truncated_group_ids;
    assert_eq!(group_ids, [groupstore_consensus::RaftGroupId(1)]);
}

#[test]
fn changes_get_their_copies_before_the_new_snapshots_are_written() {
    let cluster = Cluster::start_with_shards(0, 128);
    let bodies = cluster.put_objects(500, 100);
    wait_for_goal(&cluster, ArchiveGoal::Redundant);
    let hosts = &cluster.hosts;
    (0..2).for_each(|index| hosts.cut_power(index));
    cluster.delete_objects(&bodies);
    wait_for_goal(&cluster, ArchiveGoal::Durable);
    set_latency(&hosts.disks[2..], SLOW_DISK_LATENCY);
    (0..2).for_each(|index| hosts.start_node(index));
    hosts.advance_time(6000);
    let cluster = LostIndex::create(cluster, 0..2).restore_cluster(2);
    assert!(bodies.iter().all(|body| !is_indexed(&cluster, body)));
}

#[test]
fn drain_and_repair_move_the_archive() {
    let cluster = Cluster::start_replicated(0, 3);
    let bodies = cluster.put_objects(20, 100);
    (3..6).for_each(|index| cluster.hosts.start_node(index));
    cluster.hosts.advance_time(1500);
    for node_index in 0..3 {
        let disk_id = cluster.find_disk_id(node_index);
        if node_index == 0 {
            cluster.hosts.cut_power(node_index);
            cluster.change_map(&[MapChange::MarkDiskLost(disk_id)]);
        } else {
            cluster.change_map(&[MapChange::DrainDisk(disk_id)]);
        }
        cluster.wait_until(|| cluster.fetch_map().disks[&disk_id].state == DiskState::Evacuated);
    }
    wait_for_goal(&cluster, ArchiveGoal::Durable);
    // One of the three copies is enough.
    let site = LostIndex::create(cluster, 5..6);
    let copy = site.hosts.run(site.copy_archive()).unwrap();
    assert_eq!(copy.missing_node_names, ["storage-3", "storage-4"]);
    site.restore_cluster(1).assert_readable(&bodies);
}

/// Leaves each shard with a snapshot, and with a change file of several frames.
fn start_archived_cluster() -> (Cluster, Vec<Body>) {
    let cluster = Cluster::start_replicated(0, 3);
    wait_for_goal(&cluster, ArchiveGoal::Redundant);
    let mut bodies = Vec::new();
    for _ in 0..3 {
        bodies.extend(cluster.put_objects(20, 100));
        wait_for_goal(&cluster, ArchiveGoal::Redundant);
    }
    (cluster, bodies)
}

#[test]
fn damage_is_an_error_only_if_every_copy_has_it() {
    for name_prefix in ["0001-snapshot", "0001-changes", "0000-snapshot"] {
        for offset in [0, 5, 30] {
            let (cluster, bodies) = start_archived_cluster();
            let site = LostIndex::create(cluster, 0..3);
            (0..3).for_each(|index| corrupt_files(&site.hosts, index, name_prefix, offset));
            let error = site.get_archive_error();
            assert!(matches!(error, ArchiveError::Damaged { offset: 0, .. }), "{error}");
            // This undoes the damage of one copy. The index nodes must still be empty.
            corrupt_files(&site.hosts, 1, name_prefix, offset);
            site.restore_cluster(3).assert_intact(&bodies);
        }
    }
}

#[test]
fn bad_sector_in_a_journaled_file_blocks_no_erasure_after_a_restart() {
    let (cluster, bodies) = start_archived_cluster();
    let hosts = &cluster.hosts;
    let names = list_archive_files(hosts, 0, "0001-changes");
    hosts.disks[0].break_sector(&names[0], 600);
    hosts.stop_node(0);
    hosts.start_node(0);
    hosts.advance_time(1500);
    cluster.delete_objects(&bodies);
    wait_for_goal(&cluster, ArchiveGoal::Erased);
    assert_eq!(hosts.disks[0].count_broken_sectors(), 0);
}

#[test]
fn missing_file_is_an_error() {
    let (cluster, _) = start_archived_cluster();
    let hosts = &cluster.hosts;
    let old_names = list_archive_files(hosts, 0, "0001-changes");
    // A new leader continues in a new file.
    hosts.stop_index_node(0);
    hosts.start_index_node(0);
    hosts.advance_time(1000);
    wait_for_goal(&cluster, ArchiveGoal::Redundant);
    let snapshot_names = list_archive_files(hosts, 0, "0000-snapshot");
    let site = LostIndex::create(cluster, 0..0);
    let remove_files = |names: &[String]| {
        for (index, disk) in site.hosts.disks[..3].iter().enumerate() {
            site.hosts.stop_node(index);
            names.iter().for_each(|name| site.hosts.run(disk.remove_file(name)).unwrap());
            site.hosts.start_node(index);
        }
        site.hosts.advance_time(1500);
    };
    remove_files(&old_names);
    let error = site.get_archive_error();
    assert!(matches!(error, ArchiveError::Incomplete { .. }), "{error}");
    remove_files(&snapshot_names);
    let error = site.get_archive_error();
    assert!(matches!(error, ArchiveError::Missing(_)), "{error}");
}

#[test]
fn restore_refuses_while_the_missing_nodes_could_hold_a_newer_archive() {
    let cluster = Cluster::start_replicated(0, 6);
    wait_for_goal(&cluster, ArchiveGoal::Redundant);
    let has_controller =
        |index: &usize| !list_archive_files(&cluster.hosts, *index, "0000").is_empty();
    let node_index = (0..6).find(has_controller).unwrap();
    let error = LostIndex::create(cluster, node_index..node_index + 1).get_archive_error();
    assert!(matches!(error, ArchiveError::TooManyMissingNodes { .. }), "{error}");
}

#[test]
fn requests_succeed_while_the_archive_cannot_be_written() {
    let cluster = Cluster::start_replicated(0, 3);
    wait_for_goal(&cluster, ArchiveGoal::Redundant);
    let bodies = cluster.write_bodies(20, 100);
    let disks = &cluster.hosts.disks[..3];
    let set_hanging = |hangs_io| {
        disks
            .iter()
            .for_each(|disk| disk.set_condition(DiskCondition { hangs_io, ..Default::default() }));
    };
    set_hanging(true);
    let commits = join_all(bodies.iter().map(|body| cluster.commit_body(body)));
    let (outcomes, ()) = cluster.hosts.run(async { join(commits, sleep(MAX_LOSS)).await });
    assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    let map = cluster.fetch_map();
    let groups = cluster.controller.raft_group_client();
    let wait =
        async { wait_for_archive(groups, &map, ArchiveGoal::Durable, start_deadline()).await };
    assert!(matches!(cluster.hosts.run(wait), Err(ArchiveError::Behind { .. })));
    set_hanging(false);
    wait_for_goal(&cluster, ArchiveGoal::Durable);
    LostIndex::create(cluster, 0..3).restore_cluster(3).assert_readable(&bodies);
}

#[test]
fn leader_that_cannot_reach_two_storage_nodes_archives_on_the_others() {
    // Two of these are not the controller's leader, so the storage nodes stay up in the map.
    for host_index in FIRST_INDEX_HOST_INDEX..FIRST_INDEX_HOST_INDEX + 3 {
        let cluster = Cluster::start_sharded(0, 3, 5, 32);
        let bodies = cluster.put_objects(200, 100);
        wait_for_goal(&cluster, ArchiveGoal::Redundant);
        let links = (0..2).flat_map(|index| [(host_index, index), (index, host_index)]);
        cluster.hosts.fabric.lock().blocked_links.extend(links);
        cluster.delete_objects(&bodies);
        let start = get_time(&cluster);
        wait_for_goal(&cluster, ArchiveGoal::Durable);
        let duration = get_time(&cluster) - start;
        assert!(duration < Duration::from_secs(15), "duration={duration:?}");
    }
}

#[test]
fn restore_reads_disks_that_cannot_be_written() {
    for condition in [
        DiskCondition { is_full: true, ..Default::default() },
        DiskCondition { fails_syncs: true, ..Default::default() },
    ] {
        let (cluster, bodies) = start_archived_cluster();
        let site = LostIndex::create(cluster, 0..0);
        for node_index in 0..3 {
            site.hosts.disks[node_index].set_condition(condition);
            site.hosts.start_node(node_index);
        }
        site.hosts.advance_time(300);
        let row_count = site.hosts.run(site.copy_archive()).unwrap().backup.manifest.count_rows();
        for node_index in 0..3 {
            site.hosts.cut_power(node_index);
            site.hosts.disks[node_index].set_condition(DiskCondition::default());
            site.hosts.start_node(node_index);
        }
        site.hosts.advance_time(300);
        let expected = site.hosts.run(site.copy_archive()).unwrap().backup.manifest.count_rows();
        assert_eq!(row_count, expected);
        site.restore_cluster(3).assert_readable(&bodies);
    }
}

#[test]
fn erasure_pass_is_blocked_by_full_disks_but_not_by_long_snapshots() {
    let cluster = Cluster::start_with_shards(0, 128);
    // The snapshots alone take about 80 s on these disks.
    *cluster.hosts.timeout.lock() = Duration::from_secs(180);
    wait_for_goal(&cluster, ArchiveGoal::Redundant);
    cluster.delete_objects(&cluster.put_objects(500, 100));
    let set_condition = |condition: DiskCondition| {
        cluster.hosts.disks.iter().for_each(|disk| disk.set_condition(condition));
    };
    let map = cluster.fetch_map();
    let trigger = PassTrigger::Requested { request_id: 1 };
    let request = RunStorePass { kind: PassKind::Erase, trigger };
    let poll_pass =
        || cluster.hosts.run(run_store_passes(cluster.controller.rpc_client(), &map, request));

    set_condition(DiskCondition { is_full: true, ..Default::default() });
    cluster.wait_until(|| poll_pass().blockers.concat().contains("index archive"));
    for _ in 0..15 {
        cluster.hosts.advance_time(1000);
        assert!(poll_pass().blockers.concat().contains("index archive"));
    }

    set_condition(DiskCondition { extra_latency: Duration::from_millis(50), ..Default::default() });
    cluster.wait_until(|| poll_pass().blockers.is_empty());
    let start = get_time(&cluster);
    cluster.wait_until(|| {
        let progress = poll_pass();
        assert!(progress.blockers.is_empty(), "{:?}", progress.blockers);
        progress.unfinished_node_count == 0
    });
    // Otherwise the snapshots would have ended within one of the pass's waits.
    let duration = get_time(&cluster) - start;
    assert!(duration > Duration::from_secs(12), "duration={duration:?}");
}
