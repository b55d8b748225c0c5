//! Requested erasures, whose receipts must be true whenever they appear.

use std::time::Duration;

use futures::future::join_all;
use groupstore_consensus::RaftGroupId;
use groupstore_consensus::protocol::{GetStatus, MembershipChange};
use groupstore_consensus::store::passes::{PassKind, PassTrigger, RunStorePass};
use groupstore_controller::erasures::{
    Command, Erasure, MAX_REMOVING_COUNT, PassOutcome, RECEIPT_RETENTION, Removal, Request,
};
use groupstore_controller::protocol;
use groupstore_erasure::ErasureClient;
use groupstore_index::erasure::{ErasureId, PrefixSet};
use groupstore_maintenance::fsck::{FsckState, resume_fsck};
use groupstore_maintenance::{MaintenanceOptions, StorePassProgress, run_store_passes};
use groupstore_simulation::disk::DiskCondition;
use groupstore_storage::ScanMode;
use groupstore_types::BucketId;

use crate::harness::{Body, Cluster, create_options, start_deadline};
use crate::status::truncate_groups;

const ERASURE_ID: ErasureId = ErasureId([0; 16]);
const NODE_COUNT: usize = 4;

fn create_client(cluster: &Cluster) -> ErasureClient {
    ErasureClient { controller: cluster.controller.clone(), get_deadline: start_deadline }
}

fn create_request(id: ErasureId, prefixes: Vec<String>) -> Request {
    let prefixes = PrefixSet::new(prefixes).unwrap();
    let removal = Removal { bucket_id: BucketId(1), prefixes, delivery_timeout: Duration::ZERO };
    Request { id, bucket_name: "photos".into(), key_name: None, deadline: Duration::ZERO, removal }
}

fn request_erasure(cluster: &Cluster, bodies: &[Body]) {
    let keys = bodies.iter().map(|body| body.owner.object.key.clone()).collect();
    let request = create_request(ERASURE_ID, keys);
    cluster.hosts.run(create_client(cluster).request_erasure(request)).unwrap().unwrap();
}

fn fetch_erasure(cluster: &Cluster) -> Erasure {
    cluster.hosts.run(create_client(cluster).fetch_erasure(ERASURE_ID)).unwrap().unwrap()
}

fn wait_for_outcome(cluster: &Cluster) -> PassOutcome {
    cluster.wait_until(|| fetch_erasure(cluster).completion.is_some());
    fetch_erasure(cluster).completion.unwrap().outcome
}

/// The groups are audited first, so that only the releases tell the disks what to erase.
#[test]
fn receipt_is_true_after_a_fault_at_any_moment() {
    for (run_index, delay_ms) in (0..2400).step_by(100).enumerate() {
        let cluster = Cluster::start_with_index_nodes(delay_ms, 3, NODE_COUNT, 1, create_options());
        let hosts = &cluster.hosts;
        let mut live = [cluster.put_objects(20, 20_000), cluster.put_objects(40, 1000)].concat();
        cluster.collect_all_groups();
        hosts.advance_time(500);
        cluster.collect_all_groups();
        let mut erased = Vec::from_iter(live.drain(17..23));
        // A failed PUT has no row, and so no release.
        erased.extend(cluster.write_bodies(1, 1000));
        assert!(cluster.has_remains(&erased) && cluster.has_keys(&erased));
        request_erasure(&cluster, &erased);
        hosts.advance_time(delay_ms);
        let check_receipt = || {
            let has_receipt = fetch_erasure(&cluster).completion.is_some();
            let has_remains = cluster.has_remains(&erased) || cluster.has_keys(&erased);
            assert!(!(has_receipt && has_remains), "delay_ms={delay_ms}");
        };
        // Node 0 runs the worker, and nodes 0 and 1 forward releases.
        let node_index = run_index % NODE_COUNT;
        match run_index % 3 {
            0 => {
                hosts.cut_power(node_index);
                hosts.start_node(node_index);
            }
            1 => hosts.pause_node(node_index, || {
                hosts.advance_time(5000);
                check_receipt();
            }),
            _ => {
                hosts.stop_index_node(node_index % 3);
                hosts.advance_time(1000);
                hosts.start_index_node(node_index % 3);
            }
        }
        let expected = PassOutcome::Erased { unreachable_node_names: [].into() };
        assert_eq!(wait_for_outcome(&cluster), expected, "delay_ms={delay_ms}");
        check_receipt();
        let results = fetch_erasure(&cluster).removal.unwrap().prefixes;
        let counts = Vec::from_iter(results.iter().map(|result| result.removed.version_count));
        assert_eq!(counts, [1, 1, 1, 1, 1, 1, 0], "delay_ms={delay_ms}");
        cluster.assert_readable(&live);
    }
}

/// At this rate, the shards' workers hold a page of the rows for longer than the erasure takes.
#[test]
fn slow_check_of_unreadable_chunks_logs_no_erased_key() {
    for starts_repairs in [true, false] {
        let options = MaintenanceOptions { repair_bytes_per_second: 512 << 10, ..create_options() };
        let cluster = Cluster::start_with_index_nodes(1, 3, 3, 1, options);
        let bodies = cluster.put_objects(200, 1000);
        cluster.collect_all_groups();
        truncate_groups(&cluster, &cluster.hosts.disks);
        let map = cluster.fetch_map();
        let state = FsckState { starts_repairs, ..FsckState::new(&map, ScanMode::Headers) };
        cluster.hosts.run(resume_fsck(&cluster.controller, map, state, |_| {})).unwrap();
        let erased = Vec::from_iter(bodies.into_iter().step_by(10));
        assert!(cluster.has_logged_keys(&erased));
        request_erasure(&cluster, &erased);
        let expected = PassOutcome::Erased { unreachable_node_names: [].into() };
        assert_eq!(wait_for_outcome(&cluster), expected);
        cluster.hosts.advance_time(40_000);
        assert!(!cluster.has_logged_keys(&erased), "starts_repairs={starts_repairs}");
        assert_eq!(cluster.fetch_status().unreadable_chunk_count, 180);
    }
}

/// A restored shard is in the same state: the controller has the removal, and the shard has not.
#[test]
fn removal_that_a_shard_lacks_gets_no_receipt() {
    let cluster = Cluster::start_replicated(1, NODE_COUNT);
    let bodies = cluster.put_objects(1, 1000);
    cluster.hosts.pause_node(0, || {
        request_erasure(&cluster, &bodies);
        let command = protocol::Command::Erasure(Command::FinishRemoval {
            key: fetch_erasure(&cluster).key,
            result: Default::default(),
        });
        let finish =
            async { cluster.controller.run_command::<()>(&command, start_deadline()).await };
        cluster.hosts.run(finish).unwrap();
    });
    assert_eq!(wait_for_outcome(&cluster), PassOutcome::RolledBack);
}

#[test]
fn full_queue_refuses_a_new_erasure_but_answers_a_retry() {
    let cluster = Cluster::start_replicated(1, 0);
    let client = create_client(&cluster);
    let is_accepted = async |number: u64| {
        let request = create_request(ErasureId(u128::from(number).to_be_bytes()), vec!["a".into()]);
        client.request_erasure(request).await.unwrap().is_some()
    };
    let results = cluster.hosts.run(join_all((0..MAX_REMOVING_COUNT).map(&is_accepted)));
    assert!(!results.contains(&false));
    assert!(!cluster.hosts.run(is_accepted(MAX_REMOVING_COUNT)));
    assert!(cluster.hosts.run(is_accepted(0)));
    (0..NODE_COUNT).for_each(|index| cluster.hosts.start_node(index));
    cluster.wait_until(|| cluster.hosts.run(client.fetch_summary()).unwrap().pending_count == 0);
    assert!(cluster.hosts.run(is_accepted(MAX_REMOVING_COUNT)));
}

fn poll_index_pass(cluster: &Cluster) -> StorePassProgress {
    let trigger = PassTrigger::Requested { request_id: 1 };
    let request = RunStorePass { kind: PassKind::Erase, trigger };
    let map = cluster.fetch_map();
    cluster.hosts.run(run_store_passes(cluster.controller.rpc_client(), &map, request))
}

fn set_disk_latency(cluster: &Cluster, latency_ms: u64) {
    let extra_latency = Duration::from_millis(latency_ms);
    let condition = DiskCondition { extra_latency, ..Default::default() };
    cluster.hosts.disks.iter().for_each(|disk| disk.set_condition(condition));
}

#[test]
fn long_first_snapshots_do_not_block_a_pass() {
    let cluster = Cluster::start_with_shards(0, 128);
    set_disk_latency(&cluster, 100);
    let mut second_count = 0;
    loop {
        let progress = poll_index_pass(&cluster);
        assert!(progress.blockers.is_empty(), "{:?}", progress.blockers);
        if progress.unfinished_node_count == 0 {
            break;
        }
        cluster.hosts.advance_time(1000);
        second_count += 1;
        if second_count == 35 {
            set_disk_latency(&cluster, 0);
        }
    }
    assert!(second_count >= 35, "second_count={second_count}");
}

#[test]
fn leaders_that_change_before_a_snapshot_is_complete_block_a_pass() {
    let cluster = Cluster::start_with_index_nodes(0, 3, 3, 1, create_options());
    cluster.delete_objects(&cluster.put_objects(20, 100));
    set_disk_latency(&cluster, 200);
    let groups = cluster.controller.raft_group_client();
    let group_id = RaftGroupId(1);
    for peer in cluster.hosts.list_index_peers().iter().cycle() {
        if poll_index_pass(&cluster).blockers.concat().contains("its leader changes before") {
            break;
        }
        let transfer = async {
            let status = groups
                .rpc_client()
                .call(&peer.address, &GetStatus, start_deadline())
                .await
                .unwrap();
            let replica =
                status.replicas.iter().find(|replica| replica.group_id == group_id).unwrap();
            let change = MembershipChange::TransferLeadership(peer.node_id);
            groups
                .change_membership(group_id, replica.membership_index, change, start_deadline())
                .await
        };
        // The nodes may be moving the leadership themselves.
        let _result = cluster.hosts.run(transfer).unwrap();
        cluster.hosts.advance_time(900);
    }
    set_disk_latency(&cluster, 0);
    cluster.wait_until(|| poll_index_pass(&cluster).unfinished_node_count == 0);
}

#[test]
fn receipt_expires_with_its_counts_and_its_id_can_then_erase_again() {
    let cluster = Cluster::start_replicated(1, 3);
    let hosts = &cluster.hosts;
    let client = create_client(&cluster);
    let erase_bucket = |object_count| {
        let bodies = cluster.put_objects(object_count, 1000);
        hosts
            .run(client.request_erasure(create_request(ERASURE_ID, vec![String::new()])))
            .unwrap()
            .unwrap();
        wait_for_outcome(&cluster);
        assert!(!cluster.has_remains(&bodies));
        fetch_erasure(&cluster).removal.unwrap().prefixes[0].removed.version_count
    };
    let has_receipt = || hosts.run(client.fetch_erasure(ERASURE_ID)).unwrap().is_some();
    assert_eq!(erase_bucket(2), 2);
    hosts.step_clocks(RECEIPT_RETENTION - Duration::from_secs(40));
    hosts.advance_time(35_000);
    assert!(has_receipt());
    cluster.wait_until(|| !has_receipt());
    hosts.advance_time(1000);
    assert_eq!(erase_bucket(3), 3);
}
