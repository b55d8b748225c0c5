//! The keys for encryption at rest.
//!
//! Invariant: a key is never changed or removed. The last one is current.

use std::io;

use groupstore_consensus::{LogTime, Transaction};
use groupstore_runtime::Environment;
use groupstore_types::{DataKey, DataKeyId};
use serde::{Deserialize, Serialize};

pub(super) const ROW_KEY: &[u8] = b"d";

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DataKeyEntry {
    pub key: DataKey,
    pub added_unix_ms: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum DataKeyPurpose {
    /// Ignored if the cluster already has a key.
    First,
    /// Becomes the current key.
    Rotation,
    /// A key that a recovery lost. It does not replace the current key.
    Recovery,
}

pub fn generate_data_key(environment: &Environment) -> DataKey {
    DataKey { id: DataKeyId(environment.generate_bytes()), secret: environment.generate_bytes() }
}

/// Ignores a key whose ID exists, so a delayed command cannot make an old key current again.
pub(super) fn add_data_key(
    transaction: &mut Transaction,
    time: LogTime,
    key: DataKey,
    purpose: DataKeyPurpose,
) -> io::Result<Vec<DataKeyEntry>> {
    let mut entries: Vec<DataKeyEntry> = transaction.get(ROW_KEY)?.unwrap_or_default();
    let index = match purpose {
        _ if entries.iter().any(|entry| entry.key.id == key.id) => return Ok(entries),
        DataKeyPurpose::First if !entries.is_empty() => return Ok(entries),
        DataKeyPurpose::First | DataKeyPurpose::Recovery => 0,
        DataKeyPurpose::Rotation => entries.len(),
    };
    entries.insert(index, DataKeyEntry { key, added_unix_ms: time.unix_time_ms });
    transaction.put(ROW_KEY.to_vec(), &entries);
    Ok(entries)
}
