//! Applies controller commands and answers controller queries.
//!
//! | Key | Row |
//! |---|---|
//! | `a` to `l` | the [`catalog`] |
//! | `m` | [`ClusterMap`] |
//! | `n` | [`Counters`] |

use std::io;

use groupstore_consensus::{LogTime, Reader, StateMachine, Transaction};
use groupstore_types::{DiskId, NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::catalog::{self, Credential, encode_credential_key};
use crate::protocol::{Command, Query, Rejection};
use crate::{ClusterMap, DiskEntry, DiskState, NodeDescriptor, Role};

const MAP_KEY: &[u8] = b"m";
const COUNTERS_KEY: &[u8] = b"n";

/// Exists once the cluster is initialized.
#[derive(Default, Serialize, Deserialize)]
struct Counters {
    map_version: u64,
    last_disk_id: u32,
}

pub fn encode_success(value: impl Serialize) -> Vec<u8> {
    codec::encode(&Ok::<_, Rejection>(value))
}

pub fn encode_rejection(rejection: Rejection) -> Vec<u8> {
    codec::encode(&Err::<(), _>(rejection))
}

pub struct ControllerStateMachine;

impl StateMachine for ControllerStateMachine {
    fn apply(
        &self,
        transaction: &mut Transaction,
        time: LogTime,
        commands: &[&[u8]],
    ) -> io::Result<Vec<Vec<u8>>> {
        commands
            .iter()
            .map(|command| apply_command(transaction, time, codec::decode(command)?))
            .collect()
    }

    fn query(&self, reader: &Reader, query: &[u8]) -> io::Result<Vec<u8>> {
        let Some(counters) = reader.get::<Counters>(COUNTERS_KEY)? else {
            return Ok(encode_rejection(Rejection::NotInitialized));
        };
        Ok(match codec::decode(query)? {
            Query::GetMap { known_version } if known_version >= counters.map_version => {
                encode_success(None::<ClusterMap>)
            }
            Query::GetMap { .. } => encode_success(reader.get::<ClusterMap>(MAP_KEY)?),
            Query::Catalog(query) => catalog::run_query(reader, query)?,
        })
    }
}

fn apply_command(
    transaction: &mut Transaction,
    time: LogTime,
    command: Command,
) -> io::Result<Vec<u8>> {
    let mut counters: Counters = match transaction.get(COUNTERS_KEY)? {
        Some(counters) => counters,
        None if matches!(command, Command::Initialize { .. }) => Counters::default(),
        None => return Ok(encode_rejection(Rejection::NotInitialized)),
    };
    let response = match command {
        Command::Initialize { map, root_credential } => {
            initialize_state(transaction, &mut counters, map, root_credential)?
        }
        Command::RegisterNode { node_id, descriptor, directory_ids } => {
            let mut map = load_map(transaction)?;
            register_node(&mut map, &mut counters, node_id, descriptor, &directory_ids);
            store_map(transaction, &mut counters, &mut map);
            encode_success(map)
        }
        Command::ReportEvacuated { disk_id, incarnation } => {
            let mut map = load_map(transaction)?;
            if let Some(disk) = map.disks.get_mut(&disk_id)
                && disk.incarnation == incarnation
                && matches!(disk.state, DiskState::Draining | DiskState::Lost)
            {
                disk.state = DiskState::Evacuated;
                store_map(transaction, &mut counters, &mut map);
            }
            encode_success(())
        }
        Command::Catalog(command) => catalog::apply_command(transaction, time, command)?,
    };
    transaction.put(COUNTERS_KEY.to_vec(), &counters);
    Ok(response)
}

fn load_map(transaction: &Transaction) -> io::Result<ClusterMap> {
    transaction.get(MAP_KEY)?.ok_or_else(|| io::Error::other("the cluster map is missing"))
}

fn store_map(transaction: &mut Transaction, counters: &mut Counters, map: &mut ClusterMap) {
    counters.map_version += 1;
    map.version = counters.map_version;
    transaction.put(MAP_KEY.to_vec(), map);
}

fn initialize_state(
    transaction: &mut Transaction,
    counters: &mut Counters,
    mut map: ClusterMap,
    root_credential: Credential,
) -> io::Result<Vec<u8>> {
    let credential_key = encode_credential_key(&root_credential.access_key);
    if counters.map_version == 0 {
        store_map(transaction, counters, &mut map);
        transaction.put(credential_key, &root_credential);
    } else if transaction.get(&credential_key)? != Some(root_credential) {
        return Ok(encode_rejection(Rejection::AlreadyInitialized));
    }
    Ok(encode_success(()))
}

fn register_node(
    map: &mut ClusterMap,
    counters: &mut Counters,
    node_id: NodeId,
    descriptor: NodeDescriptor,
    directory_ids: &[u64],
) {
    // A gateway has no directory, so it has a new ID at every start.
    map.nodes.retain(|_, node| node.role != Role::Gateway || node.address != descriptor.address);
    map.nodes.insert(node_id, descriptor.into());
    for &directory_id in directory_ids {
        let (disk_id, incarnation) = match map.find_disk(directory_id) {
            Some((disk_id, disk)) => (disk_id, disk.incarnation + 1),
            None => {
                counters.last_disk_id += 1;
                (DiskId(counters.last_disk_id), 1)
            }
        };
        map.disks
            .insert(disk_id, DiskEntry { incarnation, ..DiskEntry::new(directory_id, node_id) });
    }
}
