//! Access keys and what they permit.
//!
//! Invariant: a key is never removed and its expiry only moves earlier, so a delayed command cannot
//! restore a revoked key.

use std::io;

use groupstore_consensus::Transaction;
use groupstore_runtime::Environment;
use serde::{Deserialize, Serialize};

use super::Rejection;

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

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Permission {
    /// Get and list objects.
    Read,
    /// Create, tag and delete objects.
    Write,
    /// Both of the above, and writing on behalf of another site. Such a write is not replicated
    /// back to that site.
    Replicate,
    /// Erase and undelete all versions under a prefix. No other permission includes it.
    Erase,
}

impl Permission {
    fn includes(self, other: Self) -> bool {
        self == other || (self == Self::Replicate && matches!(other, Self::Read | Self::Write))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub permission: Permission,
    /// A bucket name, or `*` for every bucket.
    pub bucket: String,
    pub prefix: String,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessKey {
    pub credential: Credential,
    pub name: String,
    /// Permits everything, including creating, configuring and deleting buckets.
    pub is_admin: bool,
    pub grants: Vec<Grant>,
    pub expires_unix_ms: Option<u64>,
}

impl AccessKey {
    pub fn is_expired(&self, environment: &Environment) -> bool {
        self.expires_unix_ms.is_some_and(|expiry| expiry <= environment.system.get_unix_time_ms())
    }

    /// Whether `permission` covers every object key that starts with `prefix`.
    pub fn is_permitted(&self, permission: Permission, bucket: &str, prefix: &str) -> bool {
        let is_covered = |grant: &Grant| {
            grant.permission.includes(permission) && prefix.starts_with(&grant.prefix)
        };
        self.is_admin || self.list_grants(bucket).any(is_covered)
    }

    /// Whether `permission` covers any prefix.
    pub fn has_permission_in_bucket(&self, permission: Permission, bucket: &str) -> bool {
        self.is_admin || self.list_grants(bucket).any(|grant| grant.permission.includes(permission))
    }

    pub fn is_bucket_visible(&self, bucket: &str) -> bool {
        self.is_admin || self.list_grants(bucket).next().is_some()
    }

    fn list_grants(&self, bucket: &str) -> impl Iterator<Item = &Grant> {
        self.grants.iter().filter(move |grant| grant.bucket == "*" || grant.bucket == bucket)
    }
}

pub(super) fn encode_row_key(access_key: &str) -> Vec<u8> {
    [b"k", access_key.as_bytes()].concat()
}

pub fn store_root_key(transaction: &mut Transaction, credential: Credential) {
    let name = "root".into();
    let grants = Vec::new();
    let key = AccessKey { credential, name, is_admin: true, grants, expires_unix_ms: None };
    transaction.put(encode_row_key(&key.credential.access_key), &key);
}

pub fn has_credential(transaction: &Transaction, credential: &Credential) -> io::Result<bool> {
    let key = transaction.get::<AccessKey>(&encode_row_key(&credential.access_key))?;
    Ok(key.is_some_and(|key| key.credential == *credential))
}

pub(super) fn create_key(transaction: &mut Transaction, key: AccessKey) -> io::Result<AccessKey> {
    let row_key = encode_row_key(&key.credential.access_key);
    let key = transaction.get(&row_key)?.unwrap_or(key);
    transaction.put(row_key, &key);
    Ok(key)
}

pub(super) fn expire_key(
    transaction: &mut Transaction,
    access_key: String,
    expires_unix_ms: u64,
) -> io::Result<Result<AccessKey, Rejection>> {
    let row_key = encode_row_key(&access_key);
    let Some(mut key) = transaction.get::<AccessKey>(&row_key)? else {
        return Ok(Err(Rejection::UnknownKey { access_key }));
    };
    key.expires_unix_ms = Some(expires_unix_ms.min(key.expires_unix_ms.unwrap_or(u64::MAX)));
    transaction.put(row_key, &key);
    Ok(Ok(key))
}
