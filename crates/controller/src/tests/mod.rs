mod liveness;
mod membership;
mod placement;

use std::num::NonZeroU64;

use groupstore_index::rows::ShardSettings;
use groupstore_types::NodeId;

use crate::membership::Counters;
use crate::protocol::Rejection;
use crate::{
    ClusterMap, ClusterSettings, DiskState, MapChange, NodeDescriptor, Registration, Role,
};

struct TestState {
    map: ClusterMap,
    counters: Counters,
    registration_count: u64,
}

impl TestState {
    /// Storage node `n` has directory `n` and disk `n`, counted from 1.
    fn new(storage_count: u64) -> Self {
        let map = ClusterMap::new(ClusterSettings {
            region: "test".into(),
            shard_count: 32,
            index_replica_count: 3,
            parity_count: 2,
            max_data_count: 4,
            min_erasure_coded_bytes: 0,
            shard: ShardSettings { request_retention_ms: NonZeroU64::MIN },
        });
        let mut state = Self { map, counters: Counters::default(), registration_count: 0 };
        (1..=storage_count).for_each(|id| state.register_node(id, &[id]));
        state
    }

    fn create_registration(&mut self, id: u64, directory_ids: &[u64]) -> Registration {
        self.registration_count += 1;
        Registration {
            node_id: NodeId(id),
            descriptor: NodeDescriptor::new(Role::Storage, &format!("n{id}"), &format!("n{id}:1")),
            directory_ids: directory_ids.to_vec(),
            registration_id: self.registration_count,
            known_version: self.map.version,
        }
    }

    fn apply_registration(&mut self, registration: Registration) -> Result<(), Rejection> {
        registration.apply(&mut self.map, &mut self.counters).map(|()| self.map.version += 1)
    }

    fn register_node(&mut self, id: u64, directory_ids: &[u64]) {
        let registration = self.create_registration(id, directory_ids);
        self.apply_registration(registration).unwrap();
    }

    fn apply_change(&mut self, change: MapChange) -> Result<(), Rejection> {
        change.apply(&mut self.map, &mut self.counters)
    }

    /// Returns each disk's ID, incarnation and state.
    fn list_disks(&self) -> Vec<(u32, u32, DiskState)> {
        self.map.disks.iter().map(|(id, disk)| (id.0, disk.incarnation, disk.state)).collect()
    }
}
