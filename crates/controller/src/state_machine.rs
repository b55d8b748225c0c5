//! Applies controller commands and answers controller queries.
//!
//! | Key | Row |
//! |---|---|
//! | `a` to `l` | the [`catalog`] |
//! | `m` | [`ClusterMap`] |
//! | `n` | [`Counters`] |
//! | `o`, node ID | empty; marks a removed node |
//! | `p` | empty; exists from a restore until one of the map's directories registers |
//! | `q`, node ID | [`crate::DiskLocations`] |
//! | `r` | the ID of the latest recovery, which is the map version that it produced |
//! | `s` | [`BackupRecord`] |
//! | `t` to `w` | the [`erasures`] |
//! | `x` | [`IndexId`] |
//! | `y`, group ID | [`archive_removals::CopyRemoval`] |

use std::io;

use groupstore_consensus::protocol::Peer;
use groupstore_consensus::store::Store;
use groupstore_consensus::{LogTime, RaftGroupMeta, Reader, StateMachine, Transaction};
use groupstore_index::maintenance::IndexId;
use groupstore_types::{NodeId, codec};

use crate::catalog::{self, Credential};
use crate::disk_locations::{encode_locations_key, read_locations, record_locations};
use crate::membership::{Counters, mark_evacuated, raise_identifier};
use crate::placement::{describe_peer, set_index_nodes};
use crate::protocol::{BackupRecord, Command, DirectoryRegistration, Query, Rejection};
use crate::rejection::{encode_rejection, encode_success};
use crate::{
    CONTROLLER_RAFT_GROUP_ID, ClusterMap, Registration, Role, archive_links, archive_removals,
    erasures,
};

const MAP_KEY: &[u8] = b"m";
const COUNTERS_KEY: &[u8] = b"n";
/// Only a storage directory can show that the restore's ID range was used before.
const UNCHECKED_RESTORE_KEY: &[u8] = b"p";
const RECOVERY_ID_KEY: &[u8] = b"r";
const LATEST_BACKUP_KEY: &[u8] = b"s";
const INDEX_ID_KEY: &[u8] = b"x";
pub const RECOVERY_HOLD_REASON: &str = "the index was recovered, and may lack recent objects";

fn encode_removed_node_key(node_id: NodeId) -> Vec<u8> {
    codec::encode_after(b"o".to_vec(), &node_id)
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
            Query::Erasure(query) => erasures::run_query(reader, query)?,
            Query::GetDiskLocations { node_ids } => read_locations(reader, node_ids)?,
            Query::GetLatestBackup => {
                encode_success(reader.get::<BackupRecord>(LATEST_BACKUP_KEY)?)
            }
            Query::FindCopyRemoval(snapshot_id) => {
                let map = require_map(reader.get(MAP_KEY)?)?;
                encode_success(archive_removals::find_removal(reader, &map, snapshot_id)?)
            }
            Query::GetIncarnationFloor => encode_success(counters.incarnation_floor),
            Query::FindDirectory { directory_id } => {
                let map = require_map(reader.get(MAP_KEY)?)?;
                // A recovery by an earlier release stored no ID, and only its hold shows it.
                let is_held = map.has_recovery_hold();
                encode_success(DirectoryRegistration {
                    recovery_id: reader.get(RECOVERY_ID_KEY)?.or(is_held.then_some(0)),
                    index_id: reader.get(INDEX_ID_KEY)?.unwrap_or(IndexId::LEGACY),
                    map_version: map.version,
                    disk: map.find_disk(directory_id).map(|(id, disk)| (id, disk.clone())),
                    reclamation_hold: map.reclamation_hold,
                })
            }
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
        None if matches!(command, Command::Initialize { .. } | Command::InitializeIndex { .. }) => {
            Counters::default()
        }
        None => return Ok(encode_rejection(Rejection::NotInitialized)),
    };
    let response = match command {
        Command::Initialize { map, root_credential } => {
            initialize_state(transaction, &mut counters, IndexId::LEGACY, map, root_credential)?
        }
        Command::InitializeIndex { index_id, map, root_credential } => {
            initialize_state(transaction, &mut counters, index_id, map, root_credential)?
        }
        Command::RegisterNode(registration) => {
            codec::encode(&register_node(transaction, &mut counters, registration)?)
        }
        Command::UpdateMap { expected_version, .. } if expected_version != counters.map_version => {
            encode_rejection(Rejection::StaleMap)
        }
        Command::UpdateMap { changes, .. } => {
            codec::encode(&edit_map(transaction, &mut counters, |map, counters| {
                changes.into_iter().try_for_each(|change| change.apply(map, counters))
            })?)
        }
        Command::Recover { id_floor: id_floor @ 1.., index_nodes: None }
        | Command::RecoverWithoutId { id_floor: id_floor @ 1.., index_nodes: None }
            if id_floor <= counters.incarnation_floor =>
        {
            encode_success(load_map(transaction)?)
        }
        Command::RecoverWithoutId { id_floor, index_nodes } => {
            recover_state(transaction, &mut counters, id_floor, index_nodes)?
        }
        Command::Recover { id_floor, index_nodes } => {
            let response = recover_state(transaction, &mut counters, id_floor, index_nodes)?;
            transaction.put(RECOVERY_ID_KEY.to_vec(), &counters.map_version);
            response
        }
        Command::RecordDiskLocations { node_id, locations } => {
            let map = load_map(transaction)?;
            record_locations(transaction, &map, node_id, locations)?
        }
        Command::RecordArchiveLink(link) => {
            if let Some(recovery_id) = transaction.get(RECOVERY_ID_KEY)? {
                archive_links::record_link(transaction, recovery_id, link)?;
            }
            encode_success(())
        }
        Command::RecordCopyRemoval(removal) => {
            let map = load_map(transaction)?;
            encode_success(archive_removals::record_removal(transaction, &map, removal)?)
        }
        Command::RecordBackup(record) => {
            transaction.put(LATEST_BACKUP_KEY.to_vec(), &record);
            encode_success(())
        }
        Command::ReportEvacuated { disk_id, incarnation } => {
            let result = edit_map(transaction, &mut counters, |map, _| {
                mark_evacuated(map, disk_id, incarnation);
                Ok(())
            })?;
            codec::encode(&result.map(drop))
        }
        Command::Catalog(
            catalog::Command::CreateBucket { .. }
            | catalog::Command::CreateBucketWithoutBlock { .. }
            | catalog::Command::CreateBucketOnce(_),
        ) if transaction.get::<()>(UNCHECKED_RESTORE_KEY)?.is_some()
            && load_map(transaction)?.reclamation_hold.is_some() =>
        {
            encode_rejection(Rejection::StorageNotStarted)
        }
        Command::Erasure(command) => erasures::apply_command(transaction, time, command)?,
        Command::Catalog(command) => catalog::apply_command(transaction, time, command)?,
    };
    transaction.put(COUNTERS_KEY.to_vec(), &counters);
    Ok(response)
}

fn recover_state(
    transaction: &mut Transaction,
    counters: &mut Counters,
    id_floor: u32,
    index_nodes: Option<Vec<Peer>>,
) -> io::Result<Vec<u8>> {
    if index_nodes.is_some() && !load_map(transaction)?.disks.is_empty() {
        transaction.put(UNCHECKED_RESTORE_KEY.to_vec(), &());
    }
    catalog::raise_counters(transaction, |id| raise_identifier(id, id_floor))?;
    Ok(codec::encode(&edit_map(transaction, counters, |map, counters| {
        counters.raise_identifiers(map, id_floor);
        map.reclamation_hold = Some(RECOVERY_HOLD_REASON.into());
        if let Some(peers) = index_nodes {
            // Only a restore names index nodes. It applies this command outside any log.
            counters.offset_disk_ids(peers.iter().map(|peer| peer.node_id));
            set_index_nodes(
                map,
                peers.iter().map(|peer| (peer.node_id, describe_peer(peer))).collect(),
            );
        }
        Ok(())
    })?))
}

fn register_node(
    transaction: &mut Transaction,
    counters: &mut Counters,
    registration: Registration,
) -> io::Result<Result<ClusterMap, Rejection>> {
    if transaction.get::<()>(&encode_removed_node_key(registration.node_id))?.is_some() {
        return Ok(Err(Rejection::NodeRemoved(registration.node_id)));
    }
    let mut has_known_directory = false;
    let result = edit_map(transaction, counters, |map, counters| {
        has_known_directory =
            registration.directory_ids.iter().any(|id| map.find_disk(*id).is_some());
        registration.apply(map, counters)
    })?;
    if has_known_directory {
        transaction.delete(UNCHECKED_RESTORE_KEY.to_vec());
    }
    Ok(result)
}

/// The map in a stopped replica's `store`, which may be outdated.
pub fn read_stored_map(store: &dyn Store) -> io::Result<Option<ClusterMap>> {
    let Some(meta) = RaftGroupMeta::find(store, CONTROLLER_RAFT_GROUP_ID)? else { return Ok(None) };
    Reader::new(store, CONTROLLER_RAFT_GROUP_ID, meta.generation).get(MAP_KEY)
}

pub(crate) fn load_map(transaction: &Transaction) -> io::Result<ClusterMap> {
    require_map(transaction.get(MAP_KEY)?)
}

fn require_map(row: Option<ClusterMap>) -> io::Result<ClusterMap> {
    row.ok_or_else(|| io::Error::other("the cluster map is missing"))
}

/// Stores the edited map, unless `edit` fails or changes nothing.
fn edit_map(
    transaction: &mut Transaction,
    counters: &mut Counters,
    edit: impl FnOnce(&mut ClusterMap, &mut Counters) -> Result<(), Rejection>,
) -> io::Result<Result<ClusterMap, Rejection>> {
    let previous = load_map(transaction)?;
    let mut map = previous.clone();
    let result = edit(&mut map, counters);
    if result.is_ok() && (map != previous || counters.map_version != map.version) {
        for (node_id, node) in &previous.nodes {
            if node.role != Role::Gateway && !map.nodes.contains_key(node_id) {
                transaction.put(encode_removed_node_key(*node_id), &());
                transaction.delete(encode_locations_key(*node_id));
            }
        }
        store_map(transaction, counters, &mut map);
    }
    Ok(result.map(|()| map))
}

fn store_map(transaction: &mut Transaction, counters: &mut Counters, map: &mut ClusterMap) {
    counters.map_version += 1;
    map.version = counters.map_version;
    transaction.put(MAP_KEY.to_vec(), map);
}

fn initialize_state(
    transaction: &mut Transaction,
    counters: &mut Counters,
    index_id: IndexId,
    mut map: ClusterMap,
    root_credential: Credential,
) -> io::Result<Vec<u8>> {
    if counters.map_version == 0 {
        store_map(transaction, counters, &mut map);
        transaction.put(INDEX_ID_KEY.to_vec(), &index_id);
        catalog::store_root_key(transaction, root_credential);
    } else if !catalog::has_credential(transaction, &root_credential)? {
        return Ok(encode_rejection(Rejection::AlreadyInitialized));
    }
    Ok(encode_success(()))
}
