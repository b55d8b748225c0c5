//! Moves the files of a corrupt index directory aside, so that the node rejoins with a new identity.
//!
//! The pending directory is the durable record of the decision. A node that crashes partway
//! finishes the move at its next start, and never runs its old identity on a part of its files.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use groupstore_commit_log::LocalDisk;
use groupstore_consensus::protocol::GetStatus;
use groupstore_consensus::{ConsensusNode, RaftGroupId};
use groupstore_controller::{ControllerClient, Role};
use groupstore_types::NodeId;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

const PREFIX: &str = "damaged-";
const PENDING_NAME: &str = "damaged-pending";
const INDEX_ENTRY_NAMES: [&str; 6] =
    ["identity", "index-addresses", "processes", "store", "sync-probe", "disk-probe"];
const REMOVAL_INTERVAL: Duration = Duration::from_secs(600);
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Whether a directory that holds only entries like `name` counts as empty.
pub fn is_foreign_entry(name: &str) -> bool {
    name == "lost+found" || is_quarantine_entry(name)
}

pub fn is_quarantine_entry(name: &str) -> bool {
    name == PENDING_NAME
        || name.strip_prefix(PREFIX).is_some_and(|time| humantime::parse_rfc3339(time).is_ok())
}

/// Whether an index node creates an entry with `name`. Any other belongs to the operator.
pub fn is_index_entry(name: &str) -> bool {
    let name = name.strip_suffix(".tmp").unwrap_or(name);
    let log_file_id = name.strip_suffix(".raft");
    INDEX_ENTRY_NAMES.contains(&name)
        || log_file_id.is_some_and(|id| u64::from_str_radix(id, 16).is_ok())
}

fn list_index_entries(directory: &Path) -> io::Result<Vec<fs::DirEntry>> {
    let mut entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
    entries.retain(|entry| is_index_entry(&entry.file_name().to_string_lossy()));
    Ok(entries)
}

/// Keeps `directory` if an earlier release has moved the operator's files into it.
fn remove_index_entries(directory: &Path) -> io::Result<()> {
    for entry in list_index_entries(directory)? {
        match entry.file_type()?.is_dir() {
            true => fs::remove_dir_all(entry.path())?,
            false => fs::remove_file(entry.path())?,
        }
    }
    match fs::remove_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => Ok(()),
        result => result,
    }
}

pub fn begin_quarantine(directory: &Path) -> io::Result<()> {
    fs::create_dir(directory.join(PENDING_NAME))?;
    File::open(directory)?.sync_all()
}

pub fn finish_quarantine(directory: &Path) -> io::Result<()> {
    let pending = directory.join(PENDING_NAME);
    if !pending.try_exists()? {
        return Ok(());
    }
    let _lock = LocalDisk::open(directory)?;
    for entry in list_index_entries(directory)? {
        fs::rename(entry.path(), pending.join(entry.file_name()))?;
    }
    File::open(&pending)?.sync_all()?;
    File::open(directory)?.sync_all()?;
    let destination =
        directory.join(format!("{PREFIX}{}", humantime::format_rfc3339_millis(SystemTime::now())));
    fs::rename(pending, &destination)?;
    tracing::warn!(?destination, "moved the damaged files aside; rejoining as a new node");
    File::open(directory)?.sync_all()
}

#[derive(Clone, Copy)]
pub enum RequiredVoters {
    All,
    MajorityWithout(NodeId),
}

/// Fails unless the `required` voters of every group are running with their data and vote.
pub async fn check_voters(
    controller: &ControllerClient,
    required: RequiredVoters,
) -> anyhow::Result<()> {
    let map = controller.get_cached_map().context("the cluster map is unknown")?;
    let mut voting_replicas = BTreeSet::new();
    for (_, node) in map.list_nodes(Role::Index).filter(|(_, node)| node.is_up) {
        let deadline = Instant::now() + CALL_TIMEOUT;
        let status = match controller.rpc_client().call(&node.address, &GetStatus, deadline).await {
            Err(_) if matches!(required, RequiredVoters::MajorityWithout(_)) => continue,
            result => result?,
        };
        let voting = status.replicas.iter().filter(|replica| replica.waiting_for.is_none());
        voting_replicas.extend(voting.map(|replica| (replica.group_id, status.node_id)));
    }
    for (group_id, voters) in (0..).map(RaftGroupId).zip(&map.groups) {
        let voting = voters.iter().filter(|voter| voting_replicas.contains(&(group_id, **voter)));
        let is_complete = match required {
            RequiredVoters::All => voting.count() == voters.len(),
            RequiredVoters::MajorityWithout(node_id) => {
                voting.filter(|voter| **voter != node_id).count() > voters.len() / 2
            }
        };
        ensure!(is_complete, "a replica of {group_id:?} is missing");
    }
    Ok(())
}

/// Deletes the quarantined files, which hold the names of deleted objects. Fails while they may be
/// needed, because one of the `required` voters is missing.
pub async fn remove_quarantined_files(
    directory: &Path,
    controller: &ControllerClient,
    required: RequiredVoters,
) -> anyhow::Result<()> {
    let mut entries = tokio::fs::read_dir(directory).await?;
    while let Some(entry) = entries.next_entry().await? {
        let name = entry.file_name();
        let path = entry.path();
        if name != PENDING_NAME && is_quarantine_entry(&name.to_string_lossy()) {
            (check_voters(controller, required).await)
                .with_context(|| format!("keeping {}", path.display()))?;
            tracing::info!(?path, "deleting the damaged files");
            spawn_blocking(move || remove_index_entries(&path)).await??;
        }
    }
    Ok(())
}

/// On a full disk the rebuild needs the files' space, so a majority of the other voters suffices.
pub async fn expire_quarantined_files(
    directory: PathBuf,
    controller: ControllerClient,
    consensus: Arc<ConsensusNode>,
) {
    let mut checked_at = Instant::now();
    loop {
        sleep(SPACE_CHECK_INTERVAL).await;
        let status = consensus.get_status().await;
        let required = match status.is_disk_full {
            true => RequiredVoters::MajorityWithout(status.node_id),
            false if checked_at.elapsed() >= REMOVAL_INTERVAL => RequiredVoters::All,
            false => continue,
        };
        checked_at = Instant::now();
        if let Err(error) = remove_quarantined_files(&directory, &controller, required).await {
            tracing::warn!("{error:#}");
        }
    }
}
