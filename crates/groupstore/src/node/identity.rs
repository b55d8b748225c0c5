//! The identity that ties a data directory to its node and cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use groupstore_commit_log::{
    CorruptFileError, DEFAULT_IO_TIMEOUT, Disk, LocalDisk, raise_state_file_version,
    read_state_file, write_state_file,
};
use groupstore_controller::{DiskLocations, Role};
use groupstore_runtime::Environment;
use groupstore_runtime::problems::raise_problem;
use groupstore_types::NodeId;
use rustix::fs::{Access, access};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::error::Elapsed;
use tokio::time::{sleep, timeout};

use super::Node;
use super::discovery::check_unique_process;
use super::mounts::{NotMounted, is_unmounted};
use super::quarantine::{is_foreign_entry, is_index_entry, is_quarantine_entry};
use super::seeds::{SEEDS_FILE_NAME, read_addresses, track_index_addresses};
use crate::status::{find_disk_location, record_disk_locations};

const FILE_NAME: &str = "identity";
const REOPEN_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Identity {
    cluster_id: [u8; 16],
    role: Role,
    pub node_id: NodeId,
    pub directory_id: u64,
}

pub struct OpenedDirectories {
    pub directories: Vec<(Arc<dyn Disk>, Identity)>,
    pub omitted_paths: Vec<PathBuf>,
}

pub fn generate_node_id(environment: &Environment) -> NodeId {
    // 48 bits are exact in JSON, and `raft` reserves 0.
    NodeId(environment.generate_in_range(1..1 << 48))
}

fn is_disk_failure(error: &anyhow::Error) -> bool {
    error.is::<NotMounted>()
        || error.is::<Elapsed>()
        || error.downcast_ref().is_some_and(CorruptFileError::is_cause_of)
        || error.downcast_ref().and_then(io::Error::raw_os_error).is_some()
}

impl Node {
    async fn check_new_directory(&self, path: &Path, names: &[String]) -> anyhow::Result<()> {
        let is_rebuild = self.descriptor.role == Role::Index
            && names.iter().any(|name| is_quarantine_entry(name));
        let is_ignorable = |name: &String| {
            is_foreign_entry(name)
                || (is_rebuild && !is_index_entry(name))
                || name.starts_with(FILE_NAME)
                || name.starts_with(SEEDS_FILE_NAME)
        };
        ensure!(names.iter().all(is_ignorable), "it is not empty and has no {FILE_NAME} file");
        if !self.allows_root_filesystem && !names.iter().any(|name| is_quarantine_entry(name)) {
            let path = path.to_owned();
            ensure!(!spawn_blocking(move || is_unmounted(&path)).await??, NotMounted);
        }
        Ok(())
    }

    /// Does no I/O on this thread, so that the caller can abandon a disk that hangs.
    async fn open_directory(
        &self,
        path: &Path,
    ) -> anyhow::Result<(Arc<dyn Disk>, Option<Identity>)> {
        let owned_path = path.to_owned();
        let serves_restore =
            self.descriptor.role == Role::Storage && self.client().secret().is_restore_pending;
        let open = spawn_blocking(move || {
            let disk = LocalDisk::open(&owned_path)?;
            // Detects a filesystem that was remounted read-only after an error. A restore needs its
            // archive files all the same, and the disk then fails at its first write.
            if !serves_restore {
                access(&owned_path, Access::WRITE_OK)?;
            }
            io::Result::Ok(disk)
        });
        let disk: Arc<dyn Disk> = Arc::new(open.await??);
        let Some(identity) = read_state_file::<Identity>(&*disk, FILE_NAME).await? else {
            self.check_new_directory(path, &disk.list_files().await?).await?;
            return Ok((disk, None));
        };
        ensure!(
            identity.cluster_id == self.client().secret().cluster_id,
            "it belongs to another cluster, cluster_id={}",
            hex::encode(identity.cluster_id)
        );
        ensure!(
            identity.role == self.descriptor.role,
            "it belongs to a node with role={}",
            identity.role.as_str()
        );
        // An earlier release must refuse the directory before it has newer files.
        raise_state_file_version(&*disk, FILE_NAME, &identity).await?;
        Ok((disk, Some(identity)))
    }

    /// Resolves once one of `paths`, which the start omitted, opens as a directory of `node_id`.
    pub(super) async fn wait_for_returned_directory(&self, paths: &[PathBuf], node_id: NodeId) {
        // Without a timeout, so that a hung disk occupies only one thread.
        let waits = paths.iter().map(async |path| {
            loop {
                sleep(REOPEN_INTERVAL).await;
                if let Ok((_, Some(identity))) = self.open_directory(path).await
                    && identity.node_id == node_id
                {
                    return tracing::warn!(
                        ?path,
                        "restarting, to use a data directory that has returned"
                    );
                }
            }
        });
        if FuturesUnordered::from_iter(waits).next().await.is_none() {
            std::future::pending().await
        }
    }

    /// Locks the directories. An empty one gets a new identity, under the others' node ID.
    ///
    /// A directory that fails with an OS error, hangs or is not mounted is omitted if another one
    /// identifies the node. The controller then treats it as a failed disk.
    pub(super) async fn open_directories(
        &self,
        paths: &[impl AsRef<Path>],
    ) -> anyhow::Result<OpenedDirectories> {
        let environment = self.client().environment();
        let cluster_id = self.client().secret().cluster_id;
        let role = self.descriptor.role;
        let mut node_id = None;
        let mut directory_paths = BTreeMap::new();
        let mut opened = Vec::new();
        let mut disk_errors = Vec::new();
        let mut omitted_paths = Vec::new();
        let openings = paths
            .iter()
            .map(|path| timeout(DEFAULT_IO_TIMEOUT, self.open_directory(path.as_ref())));
        for (path, result) in paths.iter().zip(join_all(openings).await) {
            let result = result.unwrap_or_else(|elapsed| Err(elapsed.into())).and_then(
                |(disk, identity)| {
                    if let Some(Identity { node_id: found_id, directory_id, .. }) = identity {
                        ensure!(
                            *node_id.get_or_insert(found_id) == found_id,
                            "it belongs to another node, node_id={found_id}"
                        );
                        // Only one of the two would be read, reclaimed and erased.
                        if let Some(other_path) =
                            directory_paths.insert(directory_id, path.as_ref())
                            && role == Role::Storage
                        {
                            bail!(
                                "it and {} are copies of one directory; keep the one that was \
                                 used last, and empty the other",
                                other_path.display()
                            );
                        }
                    }
                    Ok((disk, identity))
                },
            );
            match result
                .with_context(|| format!("cannot open data directory {}", path.as_ref().display()))
            {
                Ok(directory) => opened.push(directory),
                Err(error) if is_disk_failure(&error) => {
                    disk_errors.push(error);
                    omitted_paths.push(path.as_ref().to_owned());
                }
                Err(error) => return Err(error),
            }
        }
        for error in disk_errors {
            ensure!(opened.iter().any(|(_, identity)| identity.is_some()), error);
            raise_problem("unopened_disk", &error, format!("{error:#}; it runs without this disk"));
        }

        if let Some(node_id) = node_id {
            let mut addresses = BTreeSet::from_iter(self.controller.list_seed_addresses());
            let reads = opened.iter().map(|(disk, _)| read_addresses(&**disk, SEEDS_FILE_NAME));
            addresses.extend(join_all(reads).await.into_iter().flatten());
            check_unique_process(self.client(), node_id, &Vec::from_iter(addresses)).await?;
        }

        let node_id = node_id.unwrap_or_else(|| generate_node_id(environment));
        let mut directories = Vec::new();
        let mut locations = DiskLocations::new();
        for (disk, found) in opened {
            let identity = found.unwrap_or(Identity {
                cluster_id,
                role,
                node_id,
                directory_id: environment.generate_in_range(0..u64::MAX),
            });
            if found.is_none() {
                write_state_file(&*disk, FILE_NAME, &identity).await?;
            }
            tokio::spawn(track_index_addresses(self.controller.clone(), disk.clone()));
            locations.insert(identity.directory_id, find_disk_location(&*disk));
            directories.push((disk, identity));
        }
        tokio::spawn(record_disk_locations(self.controller.clone(), node_id, locations));
        Ok(OpenedDirectories { directories, omitted_paths })
    }
}
