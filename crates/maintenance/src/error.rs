//! Why a step of maintenance did not finish.

use std::io;

use groupstore_archive::ArchiveError;
use groupstore_blob::BlobError;
use groupstore_consensus::ExecuteError;
use groupstore_controller::ControllerError;
use groupstore_index::maintenance::IndexId;
use groupstore_index::protocol::Rejection;
use groupstore_rpc::RpcError;
use groupstore_storage::protocol::StorageError;
use groupstore_types::{DiskId, Location, ShardId};

use crate::disk::DeferredRecords;

/// After any of these the work is incomplete, nothing referenced was freed, and a retry is safe.
#[derive(Debug, thiserror::Error)]
pub enum MaintenanceError {
    #[error(transparent)]
    Index(#[from] ExecuteError),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Controller(#[from] ControllerError),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Blob(#[from] BlobError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("reclamation is on hold ({0}); end it with `groupstore admin release-reclamation`")]
    ReclamationHeld(String),
    #[error("fewer than data_count={data_count} fragments are on nodes that are up")]
    TooFewFragments { data_count: u8 },
    #[error("the group has damaged bytes that the index may still reference")]
    DamageNotVerified,
    #[error("the group has damaged bytes, and the repair of the references to its disk fails")]
    DamageNotRepaired,
    #[error("the corrupt record at {0:?} cannot be rebuilt: {1}")]
    CorruptRecord(Location, Box<MaintenanceError>),
    #[error("some of its records cannot be freed yet: {reason}")]
    Deferred { records: DeferredRecords, reason: String },
    #[error("a record is still referenced after its relocation")]
    StillReferenced,
    #[error(
        "a data directory holds objects of index_id={}, but the index nodes have index_id={}: \
         `groupstore cluster init` was repeated. Nothing was freed. Start the index nodes with \
         their earlier directories or restore a backup; to discard the objects, empty the directory",
        directory_index_id.0,
        index_id.0
    )]
    ForeignDirectory { directory_index_id: IndexId, index_id: IndexId },
    #[error("cannot check shard_id={shard_id}: {reason}")]
    CheckFailed { shard_id: ShardId, reason: String },
    #[error("shard_id={0} is not initialized, or belongs to another index than this node")]
    ForeignShard(ShardId),
    #[error(
        "the controller that answers did not issue incarnation={incarnation} of disk_id={disk_id}"
    )]
    UnknownIncarnation { disk_id: DiskId, incarnation: u32 },
}

pub type Result<T = (), E = MaintenanceError> = std::result::Result<T, E>;
