//! A follower that was down catches up from the leader's log files, or from a snapshot.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use groupstore_commit_log::LocalDisk;
use groupstore_consensus::protocol::{CreateReplicas, Operation, Peer};
use groupstore_consensus::store::RocksStore;
use groupstore_consensus::{
    ConsensusNode, GroupClient, LogTime, NodeOptions, NodeResources, RaftGroupId, Reader,
    StateMachine, Transaction,
};
use groupstore_rpc::{Client, ClusterSecret, Router};
use groupstore_runtime::Environment;
use groupstore_types::{NodeId, codec};
use tokio::runtime::Runtime;
use tokio::time::Instant;

const GROUP_ID: RaftGroupId = RaftGroupId(0);
const ROW_COUNT: u8 = 100;
const VALUE_LENGTH: usize = 32 << 10;

struct Table;

impl StateMachine for Table {
    fn apply(
        &self,
        transaction: &mut Transaction,
        _: LogTime,
        commands: &[&[u8]],
    ) -> io::Result<Vec<Vec<u8>>> {
        for command in commands {
            let value: Vec<u8> = codec::decode(command)?;
            transaction.put(vec![value[0]], &value);
        }
        Ok(vec![Vec::new(); commands.len()])
    }

    fn query(&self, reader: &Reader, query: &[u8]) -> io::Result<Vec<u8>> {
        Ok(codec::encode(&reader.get::<Vec<u8>>(query)?))
    }
}

struct TestNode {
    peer: Peer,
    consensus: Arc<ConsensusNode>,
    runtime: Runtime,
}

fn start_node(
    directory: &Path,
    secret: &ClusterSecret,
    id: u64,
    retained_log_file_count: u64,
) -> TestNode {
    let (runtime, environment) = (Runtime::new().unwrap(), Environment::new_production());
    let listener = runtime.block_on(environment.network.listen("127.0.0.1:0")).unwrap();
    let peer = Peer { node_id: NodeId(id), address: listener.get_local_address().unwrap() };
    let path = directory.join(id.to_string());
    let resources = NodeResources {
        client: Client::new(environment.clone(), secret.clone()),
        local: peer.clone(),
        log_disk: Arc::new(LocalDisk::open(&path).unwrap()),
        store: Arc::new(RocksStore::open(&path.join("store"), 8 << 20).unwrap()),
        select_state_machine: |_| &Table,
    };
    let options = NodeOptions {
        max_log_file_bytes: 256 << 10,
        retained_log_file_count,
        ..NodeOptions::default()
    };
    let (consensus, _) = runtime.block_on(ConsensusNode::start(resources, options)).unwrap();
    let mut router = Router::default();
    consensus.add_handlers(&mut router);
    runtime.spawn(router.serve(listener, environment, secret.clone()));
    TestNode { peer, consensus, runtime }
}

fn connect_nodes(client: &GroupClient, nodes: &[&TestNode]) {
    let peers: Vec<_> = nodes.iter().map(|node| node.peer.clone()).collect();
    for node in nodes {
        let groups = vec![(GROUP_ID, (1..=3).map(NodeId).collect())];
        node.runtime.block_on(
            node.consensus.create_replicas(CreateReplicas { groups, peers: peers.clone() }),
        );
    }
    client.set_replicas(GROUP_ID, peers);
}

/// Returns the first log index of the follower after it caught up.
fn verify_catch_up(retained_log_file_count: u64) -> u64 {
    let (directory, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
    let environment = Environment::new_production();
    let secret = ClusterSecret::generate(&environment);
    let client = GroupClient::new(Client::new(environment, secret.clone()));
    let deadline = Instant::now() + Duration::from_secs(120);
    let start = |id| start_node(directory.path(), &secret, id, retained_log_file_count);
    let write_row = |key: u8| {
        runtime
            .block_on(client.execute::<()>(
                GROUP_ID,
                Operation::Command,
                &vec![key; VALUE_LENGTH],
                deadline,
            ))
            .unwrap();
    };

    let (first, second) = (start(1), start(2));
    connect_nodes(&client, &[&first, &second]);
    (0..ROW_COUNT).for_each(write_row);
    let third = start(3);
    connect_nodes(&client, &[&first, &second, &third]);
    let get_status = || runtime.block_on(third.consensus.get_status()).replicas.remove(0);
    while get_status().applied_index < ROW_COUNT.into() {
        assert!(Instant::now() < deadline, "the follower did not catch up");
        std::thread::sleep(Duration::from_millis(10));
    }
    let first_index = get_status().first_index;

    // After this write, the third node has a longer log than the second, so only it can lead.
    drop(second);
    write_row(ROW_COUNT);
    drop((first, third));
    let (second, third) = (start(2), start(3));
    connect_nodes(&client, &[&second, &third]);
    for key in 0..=ROW_COUNT {
        let value: Option<Vec<u8>> =
            runtime.block_on(client.execute(GROUP_ID, Operation::Query, &key, deadline)).unwrap();
        assert!(value == Some(vec![key; VALUE_LENGTH]), "key={key}");
    }
    first_index
}

#[test]
fn follower_catches_up_from_log_files() {
    assert_eq!(verify_catch_up(1000), 2);
}

#[test]
fn follower_catches_up_from_a_snapshot_after_truncation() {
    assert!(verify_catch_up(1) > ROW_COUNT.into());
}
