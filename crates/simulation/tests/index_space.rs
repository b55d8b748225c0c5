//! An index node reports its current free space, or none.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use groupstore_controller::{
    ClusterMap, ClusterSettings, ControllerClient, NodeDescriptor, Role, add_space_handler,
};
use groupstore_index::rows::ShardSettings;
use groupstore_rpc::{Client, ClusterSecret, Router};
use groupstore_runtime::Environment;
use groupstore_simulation::disk::{DiskCondition, SimulatedDisk};
use groupstore_simulation::random::Random;
use groupstore_types::NodeId;
use tokio::time::{Instant, sleep};

#[tokio::test]
async fn disk_that_fails_or_hangs_is_not_reported_with_its_last_free_space() {
    let environment = Environment::new_production();
    let disk = SimulatedDisk::new(Random::new(0));
    let secret = ClusterSecret::generate(&environment);
    let mut router = Router::default();
    let listener = environment.network.listen("127.0.0.1:0").await.unwrap();
    let address = listener.get_local_address().unwrap();
    add_space_handler(&mut router, Arc::new(disk.clone()));
    tokio::spawn(router.serve(listener, environment.clone(), secret.clone()));
    let mut map = ClusterMap::new(ClusterSettings {
        region: "test".into(),
        shard_count: 1,
        index_replica_count: 1,
        parity_count: 2,
        max_data_count: 4,
        min_erasure_coded_bytes: 0,
        shard: ShardSettings { request_retention_ms: NonZeroU64::MIN },
    });
    map.nodes.insert(NodeId(1), NodeDescriptor::new(Role::Index, "index", &address).into());
    let controller = ControllerClient::new(Client::new(environment, secret), &[address]);

    let healthy = DiskCondition::default();
    for (condition, expected_count) in [
        (healthy, 1),
        (DiskCondition { error_probability: 1.0, ..healthy }, 0),
        (healthy, 1),
        (DiskCondition { hangs_io: true, ..healthy }, 0),
    ] {
        disk.set_condition(condition);
        let deadline = Instant::now() + Duration::from_secs(30);
        while controller.fetch_index_spaces(&map, deadline).await.0.len() != expected_count {
            assert!(Instant::now() + Duration::from_secs(5) < deadline, "{condition:?}");
            sleep(Duration::from_millis(50)).await;
        }
    }
}
