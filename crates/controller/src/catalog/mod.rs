//! Buckets and credentials.
//!
//! | Key | Row |
//! |---|---|
//! | `b`, name | [`Bucket`] |
//! | `c` | `Counters` |
//! | `k`, access key | [`Credential`] |

use std::io;

use groupstore_consensus::store::ScanStep;
use groupstore_consensus::{LogTime, Reader, Transaction};
use groupstore_runtime::Environment;
use groupstore_types::{BucketId, codec};
use serde::{Deserialize, Serialize};

use crate::state_machine::{encode_rejection, encode_success};

const COUNTERS_KEY: &[u8] = b"c";
const MAX_BUCKET_COUNT: u32 = 10_000;

#[derive(Serialize, Deserialize)]
pub enum Command {
    /// Returns the [`Bucket`], which may have existed before.
    CreateBucket { name: String },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Query {
    /// Returns `Option<Bucket>`.
    GetBucket { name: String },
    /// Returns `Vec<Bucket>`, ordered by name.
    ListBuckets,
    /// Returns `Option<Credential>`.
    GetCredential { access_key: String },
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Rejection {
    #[error("the cluster has reached max_bucket_count={max_bucket_count}")]
    TooManyBuckets { max_bucket_count: u32 },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bucket {
    pub id: BucketId,
    pub name: String,
    pub created_unix_ms: u64,
}

/// Deliberately not `Debug`, which keeps the secret out of logs.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    pub access_key: String,
    pub secret_key: String,
}

impl Credential {
    pub fn generate(environment: &Environment) -> Self {
        Self {
            access_key: format!("GS{}", hex::encode_upper(environment.generate_bytes::<9>())),
            secret_key: hex::encode(environment.generate_bytes::<20>()),
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Counters {
    last_bucket_id: u32,
    bucket_count: u32,
}

fn encode_bucket_key(name: &str) -> Vec<u8> {
    [b"b", name.as_bytes()].concat()
}

pub(crate) fn encode_credential_key(access_key: &str) -> Vec<u8> {
    [b"k", access_key.as_bytes()].concat()
}

pub fn store_root_key(transaction: &mut Transaction, credential: Credential) {
    transaction.put(encode_credential_key(&credential.access_key), &credential);
}

pub fn has_credential(transaction: &Transaction, credential: &Credential) -> io::Result<bool> {
    Ok(transaction.get(&encode_credential_key(&credential.access_key))?.as_ref()
        == Some(credential))
}

/// Raises the counters whose values must never be reused.
pub fn raise_counters(transaction: &mut Transaction, raise: impl Fn(u32) -> u32) -> io::Result<()> {
    let mut counters: Counters = transaction.get(COUNTERS_KEY)?.unwrap_or_default();
    counters.last_bucket_id = raise(counters.last_bucket_id);
    transaction.put(COUNTERS_KEY.to_vec(), &counters);
    Ok(())
}

pub(crate) fn run_query(reader: &Reader, query: Query) -> io::Result<Vec<u8>> {
    Ok(match query {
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

pub(crate) fn apply_command(
    transaction: &mut Transaction,
    time: LogTime,
    command: Command,
) -> io::Result<Vec<u8>> {
    let Command::CreateBucket { name } = command;
    let key = encode_bucket_key(&name);
    if let Some(bucket) = transaction.get::<Bucket>(&key)? {
        return Ok(encode_success(bucket));
    }
    let mut counters: Counters = transaction.get(COUNTERS_KEY)?.unwrap_or_default();
    if counters.bucket_count == MAX_BUCKET_COUNT {
        return Ok(encode_rejection(
            Rejection::TooManyBuckets { max_bucket_count: MAX_BUCKET_COUNT }.into(),
        ));
    }
    counters.bucket_count += 1;
    counters.last_bucket_id += 1;
    let bucket =
        Bucket { id: BucketId(counters.last_bucket_id), name, created_unix_ms: time.unix_time_ms };
    transaction.put(key, &bucket);
    transaction.put(COUNTERS_KEY.to_vec(), &counters);
    Ok(encode_success(bucket))
}
