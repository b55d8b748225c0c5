//! Where each node's disks are mounted, so that an operator can find one that no longer answers.
//!
//! Only operators read this, so it is not in the cluster map, which every node caches.

use std::collections::BTreeMap;
use std::io;

use groupstore_consensus::{Reader, Transaction};
use groupstore_types::{NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::ClusterMap;
use crate::rejection::{Rejection, encode_rejection, encode_success};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskLocation {
    pub directory: String,
    /// The source of the mount that holds the directory.
    pub device: Option<String>,
}

/// One node's locations, by directory ID.
pub type DiskLocations = BTreeMap<u64, DiskLocation>;

pub(crate) fn encode_locations_key(node_id: NodeId) -> Vec<u8> {
    codec::encode_after(b"q".to_vec(), &node_id)
}

/// Keeps the earlier location of each disk that is in `map`, but that the node runs without.
pub(crate) fn record_locations(
    transaction: &mut Transaction,
    map: &ClusterMap,
    node_id: NodeId,
    locations: DiskLocations,
) -> io::Result<Vec<u8>> {
    if !map.nodes.contains_key(&node_id) {
        return Ok(encode_rejection(Rejection::StaleMap));
    }
    let key = encode_locations_key(node_id);
    let mut stored: DiskLocations = transaction.get(&key)?.unwrap_or_default();
    stored.retain(|directory_id, _| map.find_disk(*directory_id).is_some());
    stored.extend(locations);
    transaction.put(key, &stored);
    Ok(encode_success(()))
}

pub(crate) fn read_locations(reader: &Reader, node_ids: Vec<NodeId>) -> io::Result<Vec<u8>> {
    let mut locations = BTreeMap::<NodeId, DiskLocations>::new();
    for node_id in node_ids {
        if let Some(stored) = reader.get(&encode_locations_key(node_id))? {
            locations.insert(node_id, stored);
        }
    }
    Ok(encode_success(locations))
}
