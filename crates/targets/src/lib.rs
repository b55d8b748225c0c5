//! The HTTP clients of webhooks, S3 replication targets and the index archive's mirror.
//!
//! A client connects only to its target's URL: it follows no redirect, and reads no proxy setting and
//! no credential from its environment.

mod s3;
mod transport;
mod webhook;

use std::sync::Arc;

use groupstore_feed::{Connector, EventSink, Site, Target};
pub use s3::S3MirrorTarget;
pub use transport::{check_target, describe_url};

pub struct HttpConnector {
    /// The cluster's region, which events name.
    pub region: String,
}

impl Connector for HttpConnector {
    fn connect_webhook(&self, target: &Target) -> Arc<dyn EventSink> {
        Arc::new(webhook::Webhook::new(target, &self.region))
    }

    fn connect_site(&self, target: &Target, bucket_name: &str) -> Arc<dyn Site> {
        Arc::new(s3::S3Site::new(target, bucket_name))
    }
}
