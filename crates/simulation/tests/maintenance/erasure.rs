//! Requested erasures, whose receipts must be true whenever they appear.

use std::time::Duration;

use futures::future::join_all;
use groupstore_controller::erasures::{
    Command, Erasure, MAX_REMOVING_COUNT, PassOutcome, Removal, Request,
};
use groupstore_controller::protocol;
use groupstore_erasure::ErasureClient;
use groupstore_index::erasure::{ErasureId, PrefixSet};
use groupstore_types::BucketId;

use crate::harness::{Body, Cluster, create_options, start_deadline};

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

/// A restored shard is in the same state: the controller has the removal, and the shard has not.
#[test]
fn removal_that_a_shard_lacks_gets_no_receipt() {
    let cluster = Cluster::start_replicated(1, NODE_COUNT);
    let bodies = cluster.put_objects(1, 1000);
    cluster.hosts.pause_node(0, || {
        request_erasure(&cluster, &bodies);
        let command = protocol::Command::Erasure(Command::FinishRemoval {
            id: ERASURE_ID,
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
