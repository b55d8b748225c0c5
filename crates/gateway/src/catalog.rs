//! Buckets and credentials, cached from the controller.
//!
//! Absence is never cached: a miss is looked up linearizably.

use std::collections::HashMap;
use std::sync::Arc;

use groupstore_controller::ControllerClient;
use groupstore_controller::catalog::{Bucket, Command, Credential, Query};
use groupstore_controller::protocol;
use parking_lot::RwLock;
use serde::de::DeserializeOwned;

use crate::GatewayError;
use crate::objects::start_deadline;

type Cache<T> = RwLock<HashMap<String, Arc<T>>>;

pub struct Catalog {
    controller: ControllerClient,
    buckets: Cache<Bucket>,
    credentials: Cache<Credential>,
}

impl Catalog {
    pub fn new(controller: ControllerClient) -> Self {
        Self { controller, buckets: Cache::default(), credentials: Cache::default() }
    }

    pub async fn find_bucket(&self, name: &str) -> Result<Option<Arc<Bucket>>, GatewayError> {
        self.find_cached(&self.buckets, name, |name| Query::GetBucket { name }).await
    }

    pub async fn find_credential(
        &self,
        access_key: &str,
    ) -> Result<Option<Arc<Credential>>, GatewayError> {
        self.find_cached(&self.credentials, access_key, |access_key| Query::GetCredential {
            access_key,
        })
        .await
    }

    pub async fn create_bucket(&self, name: String) -> Result<Bucket, GatewayError> {
        Ok(self
            .controller
            .run_command(
                &protocol::Command::Catalog(Command::CreateBucket { name }),
                start_deadline(),
            )
            .await?)
    }

    pub async fn list_buckets(&self) -> Result<Vec<Bucket>, GatewayError> {
        Ok(self
            .controller
            .run_query(&protocol::Query::Catalog(Query::ListBuckets), start_deadline())
            .await?)
    }

    async fn find_cached<T: DeserializeOwned>(
        &self,
        cache: &Cache<T>,
        key: &str,
        create_query: fn(String) -> Query,
    ) -> Result<Option<Arc<T>>, GatewayError> {
        if let Some(value) = cache.read().get(key) {
            return Ok(Some(value.clone()));
        }
        let value: Option<Arc<T>> = self
            .controller
            .run_query(&protocol::Query::Catalog(create_query(key.into())), start_deadline())
            .await?;
        if let Some(value) = &value {
            cache.write().insert(key.into(), value.clone());
        }
        Ok(value)
    }
}
