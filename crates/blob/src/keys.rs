//! The data keys that a process seals and opens chunks with.
//!
//! The controller decides which key is current. Invariant: a shard stores a key before any chunk of
//! that shard is sealed with it. So whatever prefix of a shard's log survives a recovery or is in a
//! backup, it holds the keys of its own rows, and reads and writes never wait for the controller.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use groupstore_controller::catalog::{self, DataKeyEntry, DataKeyPurpose, generate_data_key};
use groupstore_controller::{ControllerClient, ControllerError, protocol};
use groupstore_index::IndexClient;
use groupstore_index::protocol::Command;
use groupstore_index::queries::GetDataKey;
use groupstore_runtime::warn_rate_limited;
use groupstore_types::{DataKey, DataKeyId, ObjectKey};
use parking_lot::RwLock;
use tokio::sync::{OnceCell, SetOnce};
use tokio::time::{Instant, sleep, timeout_at};

use crate::BlobError;

/// How often a process asks the controller for the current key.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

#[async_trait]
pub trait KeySource: Send + Sync {
    /// Returns the key for a new chunk of `object`. It is at least as durable as that chunk's row.
    async fn get_write_key(
        &self,
        object: &ObjectKey,
        deadline: Instant,
    ) -> Result<DataKey, BlobError>;

    async fn find_key(
        &self,
        object: &ObjectKey,
        key_id: DataKeyId,
        deadline: Instant,
    ) -> Result<DataKey, BlobError>;
}

pub struct ClusterKeys {
    controller: ControllerClient,
    index: IndexClient,
    known_keys: RwLock<BTreeMap<DataKeyId, DataKey>>,
    current_key: RwLock<Option<Arc<CurrentKey>>>,
    has_current_key: SetOnce<()>,
}

struct CurrentKey {
    key: DataKey,
    /// Indexed by shard. Set once the shard has stored `key`.
    is_stored: Vec<OnceCell<()>>,
}

fn create_unavailable_error(error: impl Display) -> BlobError {
    BlobError::KeyUnavailable(error.to_string())
}

impl ClusterKeys {
    /// Follows the controller's keys in a background task, and creates the cluster's first one.
    pub fn start(controller: ControllerClient, index: IndexClient) -> Arc<Self> {
        let keys = Arc::new(Self {
            controller,
            index,
            known_keys: RwLock::default(),
            current_key: RwLock::default(),
            has_current_key: SetOnce::new(),
        });
        tokio::spawn(Self::refresh_periodically(Arc::downgrade(&keys)));
        keys
    }

    async fn refresh_periodically(keys: Weak<Self>) {
        while let Some(keys) = keys.upgrade() {
            if let Err(error) = keys.refresh_keys(Instant::now() + REFRESH_TIMEOUT).await {
                warn_rate_limited!(%error, "cannot refresh the data keys");
            }
            drop(keys);
            sleep(REFRESH_INTERVAL).await;
        }
    }

    async fn fetch_keys(&self, deadline: Instant) -> Result<Vec<DataKeyEntry>, ControllerError> {
        let query = protocol::Query::Catalog(catalog::Query::ListDataKeys);
        self.controller.run_query(&query, deadline).await
    }

    async fn refresh_keys(&self, deadline: Instant) -> Result<(), ControllerError> {
        let mut entries = self.fetch_keys(deadline).await?;
        let previous = self.current_key.read().as_ref().map(|current| current.key.clone());
        let addition = match &previous {
            // A recovery can lose a key in the controller and in shards, while it is still in use.
            Some(key) if entries.iter().all(|entry| entry.key != *key) => {
                Some((key.clone(), DataKeyPurpose::Recovery))
            }
            None if entries.is_empty() => {
                let key = generate_data_key(self.controller.rpc_client().environment());
                Some((key, DataKeyPurpose::First))
            }
            _ => None,
        };
        if let Some((key, purpose)) = addition {
            let command = protocol::Command::Catalog(catalog::Command::AddDataKey { key, purpose });
            entries = self.controller.run_command(&command, deadline).await?;
        }
        self.known_keys
            .write()
            .extend(entries.iter().map(|entry| (entry.key.id, entry.key.clone())));
        if let Some(DataKeyEntry { key, .. }) = entries.pop()
            && previous.as_ref() != Some(&key)
        {
            let is_stored = self.index.list_shards().map(|_| OnceCell::new()).collect();
            *self.current_key.write() = Some(Arc::new(CurrentKey { key, is_stored }));
            self.has_current_key.set(()).ok();
        }
        Ok(())
    }
}

#[async_trait]
impl KeySource for ClusterKeys {
    async fn get_write_key(
        &self,
        object: &ObjectKey,
        deadline: Instant,
    ) -> Result<DataKey, BlobError> {
        let shard_id = self.index.find_shard(object);
        if let Some(current) = &*self.current_key.read()
            && current.is_stored[usize::from(shard_id.0)].initialized()
        {
            return Ok(current.key.clone());
        }
        let store_key = Box::pin(async {
            self.has_current_key.wait().await;
            let current = self.current_key.read().clone().expect("has_current_key is set");
            let command = Command::StoreDataKey(current.key.clone());
            let run_command = async || {
                let outcome = self.index.run_command(shard_id, &command, deadline).await;
                outcome
                    .map_err(create_unavailable_error)?
                    .map(drop)
                    .map_err(create_unavailable_error)
            };
            current.is_stored[usize::from(shard_id.0)].get_or_try_init(run_command).await?;
            Ok(current.key.clone())
        });
        timeout_at(deadline, store_key).await.map_err(create_unavailable_error)?
    }

    async fn find_key(
        &self,
        object: &ObjectKey,
        key_id: DataKeyId,
        deadline: Instant,
    ) -> Result<DataKey, BlobError> {
        if let Some(key) = self.known_keys.read().get(&key_id) {
            return Ok(key.clone());
        }
        let fetch_key = Box::pin(async {
            let query =
                self.index.query(self.index.find_shard(object), GetDataKey(key_id), deadline);
            if let Some(key) = query.await.map_err(create_unavailable_error)? {
                return Ok(key);
            }
            let entries = self.fetch_keys(deadline).await.map_err(create_unavailable_error)?;
            let mut keys = entries.into_iter().map(|entry| entry.key);
            keys.find(|key| key.id == key_id).ok_or(BlobError::KeyMissing(key_id))
        });
        let key = fetch_key.await?;
        self.known_keys.write().insert(key_id, key.clone());
        Ok(key)
    }
}
