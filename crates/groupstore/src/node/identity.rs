//! The identity that ties a data directory to its node and cluster.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use groupstore_commit_log::{Disk, LocalDisk, read_state_file, write_state_file};
use groupstore_controller::Role;
use groupstore_runtime::Environment;
use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};

use super::Node;
use super::quarantine::is_foreign_entry;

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

impl Node {
    /// Locks the directories. An empty one gets a new identity, under the others' node ID.
    pub(super) async fn open_directories(
        &self,
        paths: &[impl AsRef<Path>],
    ) -> anyhow::Result<Vec<(Arc<dyn Disk>, Identity)>> {
        let environment = self.client().environment();
        let (cluster_id, role) = (self.client().secret().cluster_id, self.descriptor.role);
        let mut node_id = None;
        let mut opened = Vec::new();
        for path in paths.iter().map(AsRef::as_ref) {
            let open = async {
                let disk: Arc<dyn Disk> = Arc::new(LocalDisk::open(path)?);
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
                } else {
                    let is_ignorable =
                        |name: &String| is_foreign_entry(name) || name.starts_with(FILE_NAME);
                    ensure!(
                        disk.list_files().await?.iter().all(is_ignorable),
                        "it is not empty and has no {FILE_NAME} file"
                    );
                }
                Ok((disk, identity))
            };
            opened.push(
                open.await
                    .with_context(|| format!("cannot open data directory {}", path.display()))?,
            );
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
            directories.push((disk, identity));
        }
        Ok(directories)
    }
}
