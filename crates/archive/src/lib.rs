//! The index archive: a current, encrypted copy of every Raft group's rows on the storage nodes.
//!
//! A group's leader writes a *snapshot file* with all its rows, and appends the rows that change
//! to *change files*, once per second. Each file has copies in `parity_count + 1` failure domains,
//! and its name describes it, so the archive is found without the index. An optional [`Mirror`]
//! holds one more copy, outside the cluster.
//!
//! Invariants:
//!
//! 1. A change file holds only committed changes, as whole rows. Replaying a change twice is harmless,
//!    so two leaders may write at once, and a snapshot need not be read at one instant.
//! 2. A snapshot is committed only after the changes that were made while it was read are archived.
//! 3. A file that a committed snapshot can need is removed only after a later snapshot is committed.
//!    Full disks can cost it one of several copies before that.
//! 4. Storage nodes free a shard's bytes only after an [`ArchiveBarrier`] has confirmed that shard.
//! 5. An archive that is ahead of its group's log is never replaced within its lineage.
//! 6. After a recovery, the change files start with the oldest unarchived change that any replica has,
//!    so that a restore can link them to an earlier lineage until their own snapshot is committed.
//!
//! A new snapshot is the only maintenance: it bounds the change files, repairs, drains, erases and
//! changes the key. `journal/index-archive.md` has the alternatives.

mod barrier;
mod file;
mod floor;
mod frame;
mod journal;
mod leader_changes;
mod mirror;
mod peer_changes;
mod placement;
mod protocol;
mod reader;
mod restore;
mod rollback_gate;
mod service;
mod store;
mod writer;

pub use barrier::ArchiveBarrier;
pub use floor::{Confirmation, FloorRecorder};
use groupstore_consensus::{ExecuteError, RaftGroupId};
use groupstore_controller::ControllerError;
use groupstore_rpc::RpcError;
pub use mirror::{DirectoryTarget, Mirror, MirrorTarget};
pub use protocol::{ArchiveGoal, wait_for_archive};
pub use restore::{Archive, ArchivedGroup};
pub use rollback_gate::report_rollback;
pub use service::{Archiver, LAG_GAUGE_NAME};
pub use store::{ArchiveDisk, ArchiveStore, serve_until_restored};

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("the storage nodes that answer hold no complete archive of {}", .0.describe())]
    Missing(RaftGroupId),
    #[error(
        "the archive of {} is incomplete: it lacks the changes after index={last_index}",
        group_id.describe()
    )]
    Incomplete { group_id: RaftGroupId, last_index: u64 },
    #[error(
        "the archive of {} is damaged: no copy of {file_name} is valid at offset={offset}",
        group_id.describe()
    )]
    Damaged { group_id: RaftGroupId, file_name: String, offset: u64 },
    #[error(
        "the archive was written under a newer secret; use the cluster's current --secret-file"
    )]
    UnknownKey,
    #[error("the storage nodes hold archives of several indexes; list only one cluster's nodes")]
    SeveralIndexes,
    #[error(
        "the archive may be incomplete: more than parity_count={parity_count} failure domains do \
         not answer; start and list the storage nodes {node_names:?}"
    )]
    TooManyMissingNodes { parity_count: u8, node_names: Vec<String> },
    #[error("the index archive of {} is behind: {reason}", group_id.describe())]
    Behind { group_id: RaftGroupId, reason: String },
    #[error("the index archive of {} is still being written", .0.describe())]
    InProgress(RaftGroupId),
    #[error("no storage disk takes the archive")]
    NoDisk,
    #[error("another leader, or a recovered index, writes the archive")]
    Superseded,
    #[error("address={address} cannot access an archive file: {reason}")]
    Storage { address: String, reason: String },
    #[error("archive_mirror={location}: {reason}")]
    Mirror { location: String, reason: String },
    #[error("the mirror holds no complete archive of {}", .0.describe())]
    NotMirrored(RaftGroupId),
    #[error(
        "the mirror holds the archive of another index; each cluster needs its own directory or prefix"
    )]
    ForeignMirror,
    #[error(
        "the index was rolled back, and lacks changes that its archive has, so it refuses requests, \
         and the archive and the object bytes are kept; run `groupstore admin restore`, from the \
         archive or, to discard those changes, from a new backup"
    )]
    RolledBack,
    #[error("more than parity_count={0} failure domains do not list their archive files")]
    IncompleteListing(u8),
    #[error(
        "it waits for the storage nodes that are starting, to rule out a rollback of the index"
    )]
    AwaitingDisks,
    #[error(transparent)]
    Controller(#[from] ControllerError),
    #[error(transparent)]
    Execute(#[from] ExecuteError),
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

type Result<T = ()> = std::result::Result<T, ArchiveError>;
