//! A recovery forgets the relocations since its recovery point, and must lose no object to them.

use std::collections::BTreeSet;

use groupstore_controller::catalog::{self, DataKeyEntry, DataKeyPurpose, generate_data_key};
use groupstore_controller::{DiskState, MapChange, protocol};
use groupstore_maintenance::MaintenanceIndex;
use groupstore_maintenance::removal::remove_unreadable_entries;
use groupstore_storage::ScanMode;
use groupstore_storage::protocol::{AppendFragment, FragmentHeader, ReadFragment};
use groupstore_types::{Chunk, ChunkOwner, Location, ObjectKey};

use crate::harness::{Body, Cluster, MAX_STORAGE_NODE_COUNT, create_options, start_deadline};
use crate::rollback::{RecoveryPoint, Rollback};

/// A chunk needs this many failure domains.
const MIN_NODE_COUNT: usize = 3;

/// `RECOVERY_SEED_COUNT=N cargo test` runs more.
fn read_seed_count() -> u64 {
    let text = std::env::var("RECOVERY_SEED_COUNT");
    text.map_or(24, |text| text.parse().expect("RECOVERY_SEED_COUNT is a number"))
}

#[derive(Debug, Clone, Copy)]
enum Event {
    Drain,
    /// The drained node is also stopped for good.
    Removal,
    NodeLoss,
    Join,
    /// Re-encodes the chunks that could have more data fragments.
    Scrub,
    /// Writes every chunk again under a new seal, as `encrypt-objects` does.
    Encryption,
}

/// A cluster, and what the operator knows about its storage nodes.
struct Site {
    cluster: Cluster,
    active_nodes: Vec<usize>,
    running_nodes: BTreeSet<usize>,
    next_node: usize,
}

impl Site {
    fn start(seed: u64, rollback: Rollback, node_count: usize, max_data_count: u8) -> Self {
        let index_node_count = if rollback == Rollback::StaleSurvivor { 3 } else { 1 };
        let options = create_options();
        let cluster = Cluster::start_with_index_nodes(
            seed,
            index_node_count,
            node_count,
            max_data_count,
            options,
        );
        let active_nodes = Vec::from_iter(0..node_count);
        Self {
            cluster,
            active_nodes,
            running_nodes: (0..node_count).collect(),
            next_node: node_count,
        }
    }

    fn apply_event(&mut self, event: Event, bodies: &[Body]) {
        let cluster = &self.cluster;
        match event {
            Event::Drain | Event::Removal | Event::NodeLoss => self.evacuate_node(event),
            Event::Join => {
                cluster.hosts.start_node(self.next_node);
                self.active_nodes.push(self.next_node);
                self.running_nodes.insert(self.next_node);
                self.next_node += 1;
                cluster.hosts.advance_time(1500);
            }
            Event::Scrub => {
                cluster.request_pass(ScanMode::Payloads);
                cluster.wait_until(|| cluster.fetch_status().verifying_shard_count == 0);
            }
            Event::Encryption => bodies.iter().for_each(|body| reseal_body(cluster, body)),
        }
    }

    fn evacuate_node(&mut self, event: Event) {
        let cluster = &self.cluster;
        let position = cluster.hosts.get_random().draw_number(0..self.active_nodes.len());
        let node_index = self.active_nodes.remove(position);
        let disk_id = cluster.find_disk_id(node_index);
        if let Event::NodeLoss = event {
            cluster.hosts.cut_power(node_index);
            cluster.change_map(&[MapChange::MarkDiskLost(disk_id)]);
        } else {
            cluster.change_map(&[MapChange::DrainDisk(disk_id)]);
        }
        cluster.wait_until(|| cluster.fetch_map().disks[&disk_id].state == DiskState::Evacuated);
        if !matches!(event, Event::Drain) {
            cluster.hosts.cut_power(node_index);
            self.running_nodes.remove(&node_index);
            cluster.wait_until(|| {
                let map = cluster.fetch_map();
                !map.is_disk_available(&map.disks[&disk_id])
            });
        }
    }

    /// Returns an event that leaves enough nodes.
    fn draw_event(&self) -> Event {
        let mut events = vec![Event::Scrub, Event::Encryption];
        if self.active_nodes.len() > MIN_NODE_COUNT {
            events.extend([Event::Drain, Event::Drain, Event::Removal, Event::NodeLoss].repeat(2));
        }
        if self.next_node < MAX_STORAGE_NODE_COUNT {
            events.extend([Event::Join; 3]);
        }
        self.cluster.hosts.get_random().choose_value(&events)
    }

    fn recover_index(self, point: RecoveryPoint) -> Self {
        Self { cluster: point.recover_index(self.cluster), ..self }
    }

    /// Restarts the nodes at random times, and some of them again during their scans.
    fn restart_nodes(&self) {
        let hosts = &self.cluster.hosts;
        let random = hosts.get_random();
        let crashed = self.running_nodes.iter().filter(|_| random.draw_bool(0.2));
        for &node_index in self.running_nodes.iter().chain(Vec::from_iter(crashed)) {
            hosts.advance_time(random.choose_value(&[0, 0, 20, 100, 700]));
            hosts.cut_power(node_index);
            hosts.start_node(node_index);
        }
    }

    /// Waits as `admin fsck` does, and declares the nodes lost that did not return.
    fn wait_until_relinked(&self) {
        let cluster = &self.cluster;
        cluster.wait_until(|| {
            let status = cluster.fetch_status();
            status.disks.len() == self.running_nodes.len()
                && status.silent_disks.is_empty()
                && status.unreachable_shard_count == 0
                && !status.is_relinking()
        });
        let map = cluster.fetch_map();
        let disks = map.disks.iter().filter(|(_, disk)| !map.is_disk_available(disk));
        cluster.change_map(&Vec::from_iter(disks.map(|(id, _)| MapChange::MarkDiskLost(*id))));
    }

    /// Asserts that the status claims full redundancy only once the chunks have it, and that the
    /// release of the hold then frees nothing that `bodies` need.
    fn assert_recovered(&self, bodies: &[Body]) {
        let cluster = &self.cluster;
        cluster.wait_until(|| {
            cluster.fetch_status().count_tolerated_failures(&cluster.fetch_map()) == 2
        });
        cluster.assert_intact(bodies);
        cluster.change_map(&[MapChange::SetReclamationHold(None)]);
        cluster.collect_all_groups();
        cluster.assert_intact(bodies);
        for body in bodies {
            let chunk = cluster.hosts.run(cluster.find_chunk(&body.owner));
            let disks =
                BTreeSet::from_iter(chunk.locations.iter().map(|location| location.disk_id));
            assert_eq!(disks.len(), chunk.layout.fragment_count(), "{chunk:?}");
        }
    }
}

/// Replaces the body's chunk with the one that `write` syncs, and retries if it is fenced.
fn rewrite_body(
    cluster: &Cluster,
    body: &Body,
    write: impl AsyncFn(&ChunkOwner, &Chunk) -> Option<Chunk>,
) {
    let index = MaintenanceIndex::for_operator(cluster.index.clone());
    cluster.wait_until(|| {
        cluster.hosts.run(async {
            let chunk = cluster.find_chunk(&body.owner).await;
            let Some(relocated) = write(&body.owner, &chunk).await else { return false };
            index.relocate_chunk(&body.owner, &chunk, relocated).await.is_ok()
        })
    });
}

fn reseal_body(cluster: &Cluster, body: &Body) {
    rewrite_body(cluster, body, async |owner, chunk| {
        cluster.blobs.reseal_chunk(owner, chunk, start_deadline()).await.ok()
    });
}

fn remove_unreadable(cluster: &Cluster) -> BTreeSet<ObjectKey> {
    cluster.run_fsck();
    let mut objects = BTreeSet::new();
    let removal =
        remove_unreadable_entries(&cluster.controller, cluster.fetch_map(), false, |entry| {
            assert!(objects.insert(entry.object.clone()), "{entry:?} is reported twice");
        });
    cluster.hosts.run(removal).unwrap();
    objects
}

fn list_locations(cluster: &Cluster, bodies: &[Body]) -> Vec<Location> {
    let find_locations = |body: &Body| cluster.hosts.run(cluster.find_chunk(&body.owner)).locations;
    bodies.iter().flat_map(find_locations).collect()
}

fn list_objects(bodies: &[Body]) -> BTreeSet<ObjectKey> {
    bodies.iter().map(|body| body.owner.object.clone()).collect()
}

fn run_random_relocations(rollback: Rollback) {
    let mut moved_seed_count = 0;
    for seed in 0..read_seed_count() {
        let node_count = [3, 4, 6, 7][seed as usize % 4];
        let max_data_count = [4, 4, 1][seed as usize % 3];
        let mut site = Site::start(seed, rollback, node_count, max_data_count);
        let cluster = &site.cluster;
        let random = cluster.hosts.get_random().clone();
        let lengths = [40, 700, 3000, 70_000];
        let bodies = lengths.map(|length| cluster.put_objects(12, length)).concat();
        let point = RecoveryPoint::create(cluster, rollback);

        // The deletions leave groups so empty that they are compacted.
        let (live, deleted) = cluster.keep_every_nth(&bodies, random.choose_value(&[1, 2, 12]));
        let old_locations = list_locations(cluster, &live);
        let mut events = Vec::new();
        for _ in 0..random.draw_number(1..=4) {
            events.push(site.draw_event());
            println!("seed={seed} events={events:?}");
            site.apply_event(events[events.len() - 1], &live);
        }
        site.cluster.collect_all_groups();
        moved_seed_count += u64::from(list_locations(&site.cluster, &live) != old_locations);

        let site = site.recover_index(point);
        site.restart_nodes();
        site.wait_until_relinked();
        let expected = match rollback {
            Rollback::StaleController => BTreeSet::new(),
            _ => list_objects(&deleted),
        };
        assert_eq!(remove_unreadable(&site.cluster), expected);
        site.assert_recovered(&live);
    }
    assert!(moved_seed_count > read_seed_count() / 2, "moved_seed_count={moved_seed_count}");
}

#[test]
fn restore_keeps_every_relocated_object() {
    run_random_relocations(Rollback::Restore);
}

#[test]
fn quorum_recovery_from_a_stale_survivor_keeps_every_relocated_object() {
    run_random_relocations(Rollback::StaleSurvivor);
}

#[test]
fn stale_controller_keeps_the_objects_on_disks_that_it_forgot() {
    run_random_relocations(Rollback::StaleController);
}

/// Moves every object from three nodes to three new ones.
fn replace_all_nodes(site: &mut Site) {
    let old_nodes = std::mem::take(&mut site.active_nodes);
    (0..3).for_each(|_| site.apply_event(Event::Join, &[]));
    site.active_nodes = old_nodes;
    (0..3).for_each(|_| site.apply_event(Event::Drain, &[]));
    site.cluster.collect_all_groups();
}

#[test]
fn moved_fragments_are_linked_without_free_space() {
    for seed in 0..4 {
        let mut site = Site::start(seed, Rollback::Restore, 3, 1);
        let bodies = site.cluster.put_objects(30, 2000);
        let point = RecoveryPoint::create(&site.cluster, Rollback::Restore);
        replace_all_nodes(&mut site);
        let site = site.recover_index(point);
        let hosts = &site.cluster.hosts;
        for index in 0..6 {
            hosts.set_capacity(index, hosts.disks[index].count_allocated_bytes() + (16 << 10));
            hosts.start_node(index);
        }
        site.wait_until_relinked();
        site.cluster.assert_intact(&bodies);
    }
}

#[test]
fn directories_that_start_after_the_release_are_linked_and_not_freed() {
    for rollback in [Rollback::Restore, Rollback::StaleController] {
        let mut site = Site::start(1, rollback, 3, 1);
        let bodies = site.cluster.put_objects(30, 2000);
        let point = RecoveryPoint::create(&site.cluster, rollback);
        replace_all_nodes(&mut site);
        let mut site = site.recover_index(point);
        site.running_nodes = (0..3).collect();
        site.restart_nodes();
        site.wait_until_relinked();
        assert_eq!(site.cluster.run_fsck().unreadable_chunk_count, 30);
        site.cluster.change_map(&[MapChange::SetReclamationHold(None)]);

        (3..6).for_each(|index| site.cluster.hosts.start_node(index));
        site.running_nodes.extend(3..6);
        site.cluster.wait_until(|| site.cluster.fetch_status().disks.len() == 6);
        site.cluster.collect_all_groups();
        site.assert_recovered(&bodies);
    }
}

/// Copies each fragment within its disk, under a head without a description of the chunk.
async fn copy_with_format_2_heads(
    cluster: &Cluster,
    owner: &ChunkOwner,
    mut chunk: Chunk,
) -> Chunk {
    let map = cluster.controller.fetch_map(start_deadline()).await.unwrap();
    let client = cluster.controller.rpc_client();
    for fragment_index in 0..chunk.locations.len() as u8 {
        let read = ReadFragment::new(owner, &chunk, fragment_index);
        let disk_id = read.location.disk_id;
        let address = &map.nodes[&map.disks[&disk_id].node_id].address;
        let call = client.call_with_payload(address, &read, Default::default(), start_deadline());
        let (payload_crc, payload) = call.await.unwrap();
        let header = FragmentHeader { owner: owner.clone(), fragment_index, chunk: None };
        let append = AppendFragment { disk_id, header, payload_crc: payload_crc.unwrap() };
        let call = client.call_with_payload(address, &append, payload.into(), start_deadline());
        chunk.locations[usize::from(fragment_index)] = call.await.unwrap().0.unwrap().location;
    }
    chunk
}

#[test]
fn fragments_with_heads_of_format_2_are_linked_in_the_same_or_another_layout() {
    for added_node_count in [0, 2, 4] {
        let mut site = Site::start(2, Rollback::Restore, 3, 4);
        let bodies = site.cluster.put_objects(30, 2001);
        let point = RecoveryPoint::create(&site.cluster, Rollback::Restore);
        (0..added_node_count).for_each(|_| site.apply_event(Event::Join, &[]));
        let cluster = &site.cluster;
        let unsealed = Vec::from_iter(bodies.iter().filter(|body| body.chunk.seal.is_none()));
        assert!(!unsealed.is_empty());
        for body in unsealed {
            rewrite_body(cluster, body, async |owner, chunk| {
                let chunk =
                    cluster.blobs.reencode_chunk(owner, chunk, &[], start_deadline()).await.ok()?;
                assert_eq!(chunk.layout == body.chunk.layout, added_node_count == 0);
                Some(copy_with_format_2_heads(cluster, owner, chunk).await)
            });
        }
        cluster.collect_all_groups();
        let site = site.recover_index(point);
        site.restart_nodes();
        site.wait_until_relinked();
        site.assert_recovered(&bodies);
    }
}

/// Linking such fragments would hide the loss from `fsck`, which needs no key.
#[test]
fn fragments_under_a_data_key_that_the_restore_lost_are_not_linked() {
    let site = Site::start(3, Rollback::Restore, 3, 1);
    let cluster = &site.cluster;
    let bodies = cluster.put_objects(10, 2000);
    let (rekeyed, untouched) = bodies.split_at(4);
    let point = RecoveryPoint::create(cluster, Rollback::Restore);
    let key = generate_data_key(cluster.controller.rpc_client().environment());
    let command = catalog::Command::AddDataKey { key, purpose: DataKeyPurpose::Rotation };
    let command = protocol::Command::Catalog(command);
    let rotate = async { cluster.controller.run_command(&command, start_deadline()).await };
    let _: Vec<DataKeyEntry> = cluster.hosts.run(rotate).unwrap();
    cluster.hosts.advance_time(1500);
    rekeyed.iter().for_each(|body| reseal_body(cluster, body));
    cluster.collect_all_groups();

    let site = site.recover_index(point);
    site.restart_nodes();
    site.wait_until_relinked();
    assert_eq!(remove_unreadable(&site.cluster), list_objects(rekeyed));
    site.assert_recovered(untouched);
}
