//! Drains and removes nodes and disks.
//!
//! The cluster does the work, so interrupting a command loses nothing, and repeating it resumes.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use groupstore_controller::protocol::Rejection;
use groupstore_controller::{
    ClusterMap, ControllerClient, ControllerError, DiskEntry, DiskState, MapChange, Role,
};
use groupstore_maintenance::fetch_status;
use groupstore_types::{DiskId, NodeId};
use indicatif::{ProgressBar, ProgressStyle};
use tokio::time::{Instant, sleep};

use super::ClusterOptions;
use crate::status::collect_report;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(300);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Move all fragments and index replicas off a node; if it is down, rebuild them now
    Drain {
        /// Return once the drain has started
        #[arg(long)]
        no_wait: bool,
        #[command(flatten)]
        target: NodeSelection,
    },
    /// Put a draining or drained node, and its disks, back into use
    CancelDrain(NodeSelection),
    /// Drain a node, then delete it from the cluster; its process exits
    Remove(NodeSelection),
    /// Drain one disk, so that it can be taken out; if it is unavailable, rebuild it now
    ReplaceDisk {
        /// The disk's number, from `groupstore status --all`
        disk_id: u32,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Stop freeing the bytes of deleted and overwritten objects
    HoldReclamation {
        /// Shown by `groupstore status`
        #[arg(default_value = "an operator set the hold")]
        reason: String,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Print the cluster map as JSON
    ShowMap(ClusterOptions),
}

#[derive(clap::Args)]
pub struct NodeSelection {
    /// The node's name or ID, from `groupstore status`
    node: String,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Drain { target, no_wait } => {
                let (controller, node_id) = target.connect().await?;
                let scope = DrainScope::Node(node_id);
                change_map(&controller, |map| scope.plan_drain(map)).await?;
                if !no_wait {
                    scope.wait_until_empty(&controller).await?;
                }
                println!("{} is {}.", target.node, if no_wait { "draining" } else { "drained" });
            }
            Self::CancelDrain(target) => {
                let (controller, node_id) = target.connect().await?;
                apply_change(&controller, MapChange::SetDraining { node_id, is_draining: false })
                    .await?;
                println!("{} returns to service.", target.node);
            }
            Self::Remove(target) => {
                let (controller, node_id) = target.connect().await?;
                let scope = DrainScope::Node(node_id);
                change_map(&controller, |map| scope.plan_drain(map)).await?;
                scope.wait_until_empty(&controller).await?;
                apply_change(&controller, MapChange::RemoveNode(node_id)).await?;
                println!("{} is removed.", target.node);
            }
            Self::ReplaceDisk { disk_id, cluster } => {
                let (controller, _) = cluster.connect().await?;
                let scope = DrainScope::Disk(DiskId(disk_id));
                change_map(&controller, |map| scope.plan_drain(map)).await?;
                let disk = collect_report(&controller).await?.describe_disk(DiskId(disk_id));
                scope.wait_until_empty(&controller).await?;
                println!(
                    "Disk {disk} is empty. Stop its node, swap the disk, and start the node again."
                );
            }
            Self::HoldReclamation { reason, cluster } => {
                apply_change(
                    &cluster.connect().await?.0,
                    MapChange::SetReclamationHold(Some(reason)),
                )
                .await?;
                println!("Reclamation is on hold.");
            }
            Self::ShowMap(cluster) => {
                println!("{}", serde_json::to_string_pretty(&cluster.connect().await?.1)?)
            }
        }
        Ok(())
    }
}

impl NodeSelection {
    async fn connect(&self) -> anyhow::Result<(ControllerClient, NodeId)> {
        let (controller, map) = self.cluster.connect().await?;
        let name = &self.node;
        let matches =
            map.nodes.iter().filter(|(id, node)| node.name == *name || id.to_string() == *name);
        match Vec::from_iter(matches.map(|(node_id, _)| node_id.0))[..] {
            [node_id] => Ok((controller, NodeId(node_id))),
            [] => bail!("no node has the name or ID {name:?}; `groupstore status` lists them"),
            ref node_ids => {
                bail!("several nodes have the name {name:?}; pass one of their IDs, {node_ids:?}")
            }
        }
    }
}

/// Plans again if the map changes in between, so the checks in `plan` hold when its changes apply.
pub(super) async fn change_map(
    controller: &ControllerClient,
    plan: impl Fn(&ClusterMap) -> anyhow::Result<Vec<MapChange>>,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    loop {
        let map = controller.refresh_map(deadline).await?;
        match controller.update_map(&map, plan(&map)?, deadline).await {
            Err(ControllerError::Rejected(Rejection::StaleMap)) => {}
            result => return Ok(result.map(drop)?),
        }
    }
}

async fn apply_change(controller: &ControllerClient, change: MapChange) -> anyhow::Result<()> {
    change_map(controller, |_| Ok(vec![change.clone()])).await
}

#[derive(Clone, Copy, PartialEq)]
enum DrainScope {
    Node(NodeId),
    Disk(DiskId),
}

impl DrainScope {
    fn contains_disk(self, disk_id: DiskId, disk: &DiskEntry) -> bool {
        self == Self::Disk(disk_id) || self == Self::Node(disk.node_id)
    }

    /// Refuses a drain that the remaining nodes could not complete.
    fn plan_drain(self, map: &ClusterMap) -> anyhow::Result<Vec<MapChange>> {
        let (node_id, change) = match self {
            Self::Node(node_id) => (node_id, MapChange::SetDraining { node_id, is_draining: true }),
            Self::Disk(disk_id) => {
                let disk = map.disks.get(&disk_id).with_context(|| {
                    format!("there is no disk {disk_id}; `groupstore status --all` lists them")
                })?;
                (disk.node_id, MapChange::DrainDisk(disk_id))
            }
        };
        let node = map.nodes.get(&node_id).context("the node has been removed")?;
        let (drained, others): (Vec<_>, Vec<_>) =
            map.disks.iter().partition(|(id, disk)| self.contains_disk(**id, disk));
        match node.role {
            Role::Gateway => ensure!(
                !node.is_up,
                "a gateway holds no data; stop it with SIGTERM, which drains its requests"
            ),
            Role::Index => {
                let others = map
                    .list_nodes(Role::Index)
                    .filter(|(id, other)| *id != node_id && other.is_up && !other.is_draining);
                let count = others.count();
                let required = map.settings.index_replica_count;
                ensure!(
                    count >= required.into(),
                    "{count} working index nodes would remain, but each shard needs {required}; add one first"
                );
            }
            Role::Storage => {
                let writable = others.iter().filter(|(_, disk)| {
                    disk.state == DiskState::Active && map.is_disk_available(disk)
                });
                let count =
                    BTreeSet::from_iter(writable.map(|(_, disk)| map.get_failure_domain(disk)))
                        .len();
                let required = map.settings.parity_count + 1;
                ensure!(
                    count >= required.into(),
                    "{count} writable failure domains would remain, but each object needs {required}; add a storage node first"
                );
            }
        }
        let unavailable = drained.iter().filter(|(_, disk)| !map.is_disk_available(disk));
        Ok(unavailable
            .map(|(disk_id, _)| MapChange::MarkDiskLost(**disk_id))
            .chain([change])
            .collect())
    }

    async fn wait_until_empty(self, controller: &ControllerClient) -> anyhow::Result<()> {
        let style = ProgressStyle::with_template(
            "Draining {wide_bar} {human_pos}/{human_len} {msg}, {elapsed}",
        )?;
        let progress = ProgressBar::new(0).with_style(style);
        loop {
            let deadline = Instant::now() + REQUEST_TIMEOUT;
            let map = controller.refresh_map(deadline).await?;
            let pending_disk = map.disks.iter().find(|(id, disk)| {
                self.contains_disk(**id, disk) && disk.state != DiskState::Evacuated
            });
            let (is_draining, remaining_count, unit) = match (self, pending_disk) {
                (_, Some((_, disk))) => {
                    let repair = fetch_status(controller, &map, deadline).await.repair;
                    (disk.is_draining, repair.unwrap_or_default().remaining_count, "chunks")
                }
                (Self::Node(node_id), _) if !map.is_node_empty(node_id) => {
                    let is_draining = map.nodes.get(&node_id).is_none_or(|node| node.is_draining);
                    (is_draining, map.count_replicas(node_id) as u64, "replicas")
                }
                _ => break,
            };
            ensure!(is_draining, "the drain was cancelled");
            let total_count = progress.length().unwrap_or(0).max(remaining_count);
            progress.set_length(total_count);
            progress.set_position(total_count - remaining_count);
            progress.set_message(unit);
            sleep(POLL_INTERVAL).await;
        }
        progress.finish_and_clear();
        Ok(())
    }
}
