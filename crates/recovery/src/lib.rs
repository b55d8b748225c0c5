//! Recovery from failures that exceed the index's replication.
//!
//! Every procedure here can move the index back in time. Each therefore holds reclamation before
//! the older index answers a query, and moves the controller's counters past every ID that the
//! lost state may have issued.

mod archive;
mod backup;
mod controller_rows;
mod id_ranges;
mod links;
mod lost_shards;
mod orphans;
mod quorum;
mod quorum_recovery;
mod restore;

use std::time::Duration;

pub use archive::{ArchiveCopy, GroupCopy};
pub use backup::{Backup, Manifest, check_key_backed_up};
use groupstore_controller::protocol::Rejection;
use groupstore_controller::{BootstrapError, ControllerError};
use groupstore_rpc::RpcError;
pub use id_ranges::skip_used_ids;
pub use lost_shards::LostShards;
pub use orphans::{count_orphans, remove_orphans};
pub use quorum::{LostQuorum, Survivors};
pub use quorum_recovery::QuorumRecovery;
pub use restore::BackupCatalog;
use tokio::time::Instant;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CONCURRENT_GROUPS: usize = 4;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the directory has no manifest file; it is not a backup, or the backup did not finish")]
    MissingManifest,
    #[error("cannot read backup file {file_name} at offset={offset}: {reason}")]
    Damaged { file_name: String, offset: u64, reason: String },
    #[error("the backup belongs to cluster_id={0}; use that cluster's --secret-file")]
    ForeignCluster(String),
    #[error(
        "the secret is not prepared for a restore; run `groupstore admin prepare-restore`, \
         and start the empty index nodes with the new secret"
    )]
    SecretNotPrepared,
    #[error("the secret has restore_count={0}, and at most 255 restores are supported")]
    TooManyRestores(u32),
    #[error("the index node at address={0} holds replicas; restart it with an empty --data-dir")]
    NodeNotEmpty(String),
    #[error("no surviving node is a voter of {0}; list its nodes, or run `admin restore-shards`")]
    NoSurvivor(String),
    #[error(
        "the latest backup lacks the current data key, so a restore could not read the rewritten \
         objects; run `groupstore admin backup` first"
    )]
    KeyNotBackedUp,
    #[error(
        "no backup is recorded, and one from before an upgrade or a recovery may lack the current \
         data key; run `groupstore admin backup` first, or add --no-backup if you keep none"
    )]
    BackupNotRecorded,
    #[error(transparent)]
    Shard(#[from] groupstore_index::protocol::Rejection),
    #[error(transparent)]
    Execute(#[from] groupstore_consensus::ExecuteError),
    #[error(
        "the index node at address={0} was removed from the cluster; omit it from --index-nodes, or \
         stop every node and run `groupstore admin restore`"
    )]
    RemovedSurvivor(String),
    #[error(
        "the controller has a majority, which waits for a node that is not in --index-nodes; run \
         `groupstore admin declare-intact`, and then repeat this command"
    )]
    ControllerBlocked,
    #[error("every shard has a voter on --index-nodes")]
    NoLostShard,
    #[error(
        "index node {0} is up, but not in --index-nodes; list it, or wait until `groupstore \
         status` shows it as down"
    )]
    NodeNotListed(String),
    #[error("every index node refused {0}, as a former holder does; add an empty index node")]
    NoImportTarget(String),
    #[error(transparent)]
    Archive(#[from] groupstore_archive::ArchiveError),
    #[error(transparent)]
    Group(#[from] groupstore_consensus::recovery::RecoveryError),
    #[error(transparent)]
    Bootstrap(#[from] BootstrapError),
    #[error(transparent)]
    Controller(#[from] ControllerError),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

fn compute_deadline() -> Instant {
    Instant::now() + REQUEST_TIMEOUT
}
