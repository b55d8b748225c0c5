//! Why an operation failed, independent of the S3 protocol.

use groupstore_blob::BlobError;
use groupstore_consensus::ExecuteError;
use groupstore_controller::ControllerError;
use groupstore_index::protocol::Rejection;
use groupstore_runtime::{TraceId, warn_rate_limited};

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error("the cluster is overloaded; retry with backoff")]
    Overloaded,
    #[error("the object was overwritten or deleted during the download")]
    ObjectReplaced,
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Blob(#[from] BlobError),
    #[error("index: {0}")]
    Index(#[from] ExecuteError),
    #[error(transparent)]
    Controller(#[from] ControllerError),
}

impl GatewayError {
    pub fn log_failure(&self, trace_id: Option<TraceId>) {
        let request_id = trace_id.map(tracing::field::display);
        warn_rate_limited!(request_id, error = %self, "request failed");
    }
}
