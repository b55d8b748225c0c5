//! The background work of storage nodes: reclamation, repair, scrubbing and rebalancing.
//!
//! Each disk has a worker that goes from records to the index, and each shard has a worker that
//! goes from the index to records. Neither needs exclusion or a clock for safety: bytes are freed
//! only behind a fence, and a fragment moves only by compare-and-swap, after its copy is synced.

mod context;
mod defect_rows;
mod disk;
mod domains;
mod drain_space;
mod error;
pub mod fsck;
mod index;
mod index_passes;
mod options;
mod outbox;
mod pacer;
pub mod protocol;
mod rebuild;
mod registration;
mod relink;
pub mod removal;
mod requested_erasure;
mod requested_pass;
mod running_copies;
mod service;
mod shard;
mod stale_names;
mod status;
mod verify;

pub use disk::DiskWorker;
pub use domains::detect_domain_change;
pub use drain_space::DrainSpace;
pub use error::MaintenanceError;
pub use index::MaintenanceIndex;
pub use index_passes::{StorePassProgress, run_store_passes};
pub use options::MaintenanceOptions;
pub use registration::{DiskRegistration, bind_directory, fetch_recovery_id};
pub use requested_erasure::{ReleaseBarrier, erase_dead_records, list_unreached_nodes};
pub use requested_pass::{PassTracker, request_pass};
pub use running_copies::wait_for_running_copies;
pub use service::{DiskWorkers, start_maintenance};
pub use status::{MaintenanceProblem, MaintenanceStatus, Progress, fetch_status};
