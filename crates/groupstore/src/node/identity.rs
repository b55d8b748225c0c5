//! The identity that ties a data directory to its node and cluster.

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use groupstore_commit_log::{Disk, FORMAT_VERSION, LocalDisk, read_state_file, write_state_file};
use groupstore_controller::Role;
use groupstore_runtime::Environment;
use groupstore_types::NodeId;
use rustix::fs::{Access, access};
use serde::{Deserialize, Serialize};

use super::Node;
use super::mounts::{NotMounted, is_unmounted};
use super::quarantine::{is_foreign_entry, is_quarantine_entry};
use super::seeds::{SEEDS_FILE_NAME, track_index_addresses};

const FILE_NAME: &str = "identity";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Identity {
    cluster_id: [u8; 16],
    role: Role,
    pub node_id: NodeId,
    pub directory_id: u64,
}

pub fn generate_node_id(environment: &Environment) -> NodeId {
    // 48 bits are exact in JSON, and `raft` reserves 0.
    NodeId(environment.generate_in_range(1..1 << 48))
}

fn is_disk_failure(error: &anyhow::Error) -> bool {
    error.is::<NotMounted>() || error.downcast_ref().and_then(io::Error::raw_os_error).is_some()
}

impl Node {
    fn check_new_directory(&self, path: &Path, names: &[String]) -> anyhow::Result<()> {
        let is_ignorable = |name: &String| {
            is_foreign_entry(name)
                || name.starts_with(FILE_NAME)
                || name.starts_with(SEEDS_FILE_NAME)
        };
        ensure!(names.iter().all(is_ignorable), "it is not empty and has no {FILE_NAME} file");
        let was_in_use = names.iter().any(|name| is_quarantine_entry(name));
        ensure!(self.allows_root_filesystem || was_in_use || !is_unmounted(path)?, NotMounted);
        Ok(())
    }

    /// Locks the directories. An empty one gets a new identity, under the others' node ID.
    ///
    /// A directory that fails with an OS error, or is not mounted, is omitted if another one
    /// identifies the node. The controller then treats it as a failed disk.
    pub(super) async fn open_directories(
        &self,
        paths: &[impl AsRef<Path>],
    ) -> anyhow::Result<Vec<(Arc<dyn Disk>, Identity)>> {
        let environment = self.client().environment();
        let (cluster_id, role) = (self.client().secret().cluster_id, self.descriptor.role);
        let mut node_id = None;
        let (mut opened, mut disk_errors) = (Vec::new(), Vec::new());
        for path in paths.iter().map(AsRef::as_ref) {
            let open = async {
                let disk: Arc<dyn Disk> = Arc::new(LocalDisk::open(path)?);
                // Detects a filesystem that was remounted read-only after an error.
                access(path, Access::WRITE_OK).map_err(io::Error::from)?;
                let identity: Option<Identity> = read_state_file(&*disk, FILE_NAME).await?;
                if let Some(found) = identity {
                    ensure!(
                        found.cluster_id == cluster_id,
                        "it belongs to another cluster, cluster_id={}",
                        hex::encode(found.cluster_id)
                    );
                    ensure!(
                        found.role == role,
                        "it belongs to a node with role={}",
                        found.role.as_str()
                    );
                    ensure!(
                        *node_id.get_or_insert(found.node_id) == found.node_id,
                        "it belongs to another node, node_id={}",
                        found.node_id
                    );
                    // An earlier release must refuse the directory before it has newer files.
                    if std::fs::read(path.join(FILE_NAME))?.first() != Some(&FORMAT_VERSION) {
                        write_state_file(&*disk, FILE_NAME, &found).await?;
                    }
                } else {
                    self.check_new_directory(path, &disk.list_files().await?)?;
                }
                Ok((disk, identity))
            };
            let describe_failure = || format!("cannot open data directory {}", path.display());
            match open.await.with_context(describe_failure) {
                Ok(directory) => opened.push(directory),
                Err(error) if is_disk_failure(&error) => disk_errors.push(error),
                Err(error) => return Err(error),
            }
        }
        for error in disk_errors {
            ensure!(opened.iter().any(|(_, identity)| identity.is_some()), error);
            tracing::error!("{error:#}; starting without this disk");
        }

        let node_id = node_id.unwrap_or_else(|| generate_node_id(environment));
        let mut directories = Vec::new();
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
            directories.push((disk, identity));
        }
        Ok(directories)
    }
}
