//! Why an operation failed, independent of the S3 protocol.

use groupstore_blob::BlobError;
use groupstore_consensus::ExecuteError;
use groupstore_controller::ControllerError;
use groupstore_index::protocol::Rejection;

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error("the gateway's memory budget for request bodies is exhausted")]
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
