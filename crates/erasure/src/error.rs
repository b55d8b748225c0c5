//! Why a step of an erasure did not finish.

use groupstore_consensus::ExecuteError;
use groupstore_controller::ControllerError;
use groupstore_feed::SubscriptionError;
use groupstore_index::protocol::Rejection;
use groupstore_maintenance::MaintenanceError;

/// The worker retries after any of these. No message names a key or a prefix.
#[derive(Debug, thiserror::Error)]
pub enum ErasureError {
    #[error(transparent)]
    Index(#[from] ExecuteError),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Controller(#[from] ControllerError),
    #[error(transparent)]
    Feed(#[from] SubscriptionError),
    #[error(transparent)]
    Maintenance(#[from] MaintenanceError),
}

pub type Result<T = ()> = std::result::Result<T, ErasureError>;
