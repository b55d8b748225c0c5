//! Applies controller commands and answers controller queries.
//!
//! | Key | Row |
//! |---|---|
//! | `b`, name | [`Bucket`] |
//! | `k`, access key | [`Credential`] |
//! | `m` | [`ClusterMap`] |
//! | `n` | [`Counters`] |

use std::io;

use groupstore_consensus::store::ScanStep;
use groupstore_consensus::{LogTime, Reader, StateMachine, Transaction};
use groupstore_types::{BucketId, DiskId, NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::protocol::{Bucket, Command, Credential, Query, Rejection};
use crate::{ClusterMap, DiskEntry, NodeDescriptor, Role};

const MAP_KEY: &[u8] = b"m";
const COUNTERS_KEY: &[u8] = b"n";
const MAX_BUCKET_COUNT: u32 = 10_000;

/// Exists once the cluster is initialized.
#[derive(Default, Serialize, Deserialize)]
struct Counters {
    map_version: u64,
    last_disk_id: u32,
    last_bucket_id: u32,
    bucket_count: u32,
}

fn encode_bucket_key(name: &str) -> Vec<u8> {
    [b"b", name.as_bytes()].concat()
}

fn encode_credential_key(access_key: &str) -> Vec<u8> {
    [b"k", access_key.as_bytes()].concat()
}

fn encode_success(value: impl Serialize) -> Vec<u8> {
    codec::encode(&Ok::<_, Rejection>(value))
}

fn encode_rejection(rejection: Rejection) -> Vec<u8> {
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
            Query::GetBucket { name } => {
                encode_success(reader.get::<Bucket>(&encode_bucket_key(&name))?)
            }
            Query::GetCredential { access_key } => {
                encode_success(reader.get::<Credential>(&encode_credential_key(&access_key))?)
            }
            Query::ListBuckets => {
                let mut buckets = Vec::<Bucket>::new();
                reader.scan(b"b", b"c", &mut |_, value| {
                    buckets.push(codec::decode(value)?);
                    Ok(ScanStep::Next)
                })?;
                encode_success(buckets)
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
        Command::CreateBucket { name } => create_bucket(transaction, &mut counters, name, time)?,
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
    map.nodes.insert(node_id, descriptor);
    for &directory_id in directory_ids {
        let (disk_id, incarnation) = match map.find_disk(directory_id) {
            Some((disk_id, disk)) => (disk_id, disk.incarnation + 1),
            None => {
                counters.last_disk_id += 1;
                (DiskId(counters.last_disk_id), 1)
            }
        };
        map.disks.insert(disk_id, DiskEntry { directory_id, node_id, incarnation });
    }
}

fn create_bucket(
    transaction: &mut Transaction,
    counters: &mut Counters,
    name: String,
    time: LogTime,
) -> io::Result<Vec<u8>> {
    let key = encode_bucket_key(&name);
    if let Some(bucket) = transaction.get::<Bucket>(&key)? {
        return Ok(encode_success(bucket));
    }
    if counters.bucket_count == MAX_BUCKET_COUNT {
        return Ok(encode_rejection(Rejection::TooManyBuckets {
            max_bucket_count: MAX_BUCKET_COUNT,
        }));
    }
    counters.bucket_count += 1;
    counters.last_bucket_id += 1;
    let bucket =
        Bucket { id: BucketId(counters.last_bucket_id), name, created_unix_ms: time.unix_time_ms };
    transaction.put(key, &bucket);
    Ok(encode_success(bucket))
}
