//! Drains and removes nodes and disks.
//!
//! The cluster does the work, so interrupting a command loses nothing, and repeating it resumes.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use groupstore_controller::protocol::Rejection;
use groupstore_controller::{
    ClusterMap, ControllerClient, ControllerError, DiskEntry, DiskState, MapChange,
    RECOVERY_HOLD_REASON, Role,
};
use groupstore_maintenance::{DrainSpace, fetch_status};
use groupstore_types::{DiskId, NodeId};
use indicatif::{ProgressBar, ProgressStyle};
use tokio::time::{Instant, sleep};

use super::ClusterOptions;
use super::drain_stall::{DrainSample, StallDetector};
use super::maintenance::sum_allocated_bytes;
use crate::status::collect_report;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const STATUS_TIMEOUT: Duration = Duration::from_secs(6);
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
                scope.start_drain(&controller).await?;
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
                scope.start_drain(&controller).await?;
                scope.wait_until_empty(&controller).await?;
                apply_change(&controller, MapChange::RemoveNode(node_id)).await?;
                println!("{} is removed.", target.node);
            }
            Self::ReplaceDisk { disk_id, cluster } => {
                let (controller, _) = cluster.connect().await?;
                let scope = DrainScope::Disk(DiskId(disk_id));
                scope.start_drain(&controller).await?;
                let disk = collect_report(&controller).await?.describe_disk(DiskId(disk_id));
                scope.wait_until_empty(&controller).await?;
                println!(
                    "Disk {disk} is empty. Stop its node, swap the disk, and start the node again."
                );
            }
            Self::HoldReclamation { reason, cluster } => {
                let (controller, _) = cluster.connect().await?;
                change_map(&controller, |map| {
                    let reason = match map.has_recovery_hold() {
                        true => format!("{RECOVERY_HOLD_REASON}; {reason}"),
                        false => reason.clone(),
                    };
                    Ok(vec![MapChange::SetReclamationHold(Some(reason))])
                })
                .await?;
                wait_until_held(&controller).await?;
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

/// Waits until no storage node that is up frees bytes. One that is down gets no confirmation.
async fn wait_until_held(controller: &ControllerClient) -> anyhow::Result<()> {
    let silence_deadline = Instant::now() + REQUEST_TIMEOUT;
    loop {
        let map = controller.refresh_map(Instant::now() + REQUEST_TIMEOUT).await?;
        ensure!(map.reclamation_hold.is_some(), "another command has released the hold");
        let status = fetch_status(controller, &map, Instant::now() + STATUS_TIMEOUT).await;
        if status.reclaiming_node_count == 0 && status.silent_disks.is_empty() {
            return Ok(());
        }
        ensure!(
            status.silent_disks.is_empty() || Instant::now() < silence_deadline,
            "the hold is set, but {} disks do not confirm it; see `groupstore status`",
            status.silent_disks.len()
        );
        sleep(POLL_INTERVAL).await;
    }
}

async fn apply_change(controller: &ControllerClient, change: MapChange) -> anyhow::Result<()> {
    change_map(controller, |_| Ok(vec![change.clone()])).await
}

fn is_writable(map: &ClusterMap, disk: &DiskEntry) -> bool {
    disk.state == DiskState::Active && map.is_disk_available(disk)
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

    async fn start_drain(self, controller: &ControllerClient) -> anyhow::Result<()> {
        let map = controller.refresh_map(Instant::now() + REQUEST_TIMEOUT).await?;
        self.plan_drain(&map)?;
        if map
            .disks
            .iter()
            .any(|(disk_id, disk)| self.contains_disk(*disk_id, disk) && is_writable(&map, disk))
        {
            self.check_space(controller).await?;
        }
        change_map(controller, |map| self.plan_drain(map)).await
    }

    async fn check_space(self, controller: &ControllerClient) -> anyhow::Result<()> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let mut map = controller.refresh_map(deadline).await?;
        // A disk that has just joined reports its space in its first heartbeat.
        while map
            .disks
            .values()
            .any(|disk| is_writable(&map, disk) && disk.space.capacity_bytes == 0)
        {
            sleep(POLL_INTERVAL).await;
            map = controller.refresh_map(deadline).await?;
        }
        let status = fetch_status(controller, &map, Instant::now() + STATUS_TIMEOUT).await;
        // Without the usage, the estimate omits the growth of chunks that are encoded again.
        let usage =
            controller.create_index_client(&map).fetch_usage(Instant::now() + STATUS_TIMEOUT).await;
        let object_bytes =
            usage.iter().flatten().flatten().map(|(_, usage)| usage.byte_count).sum();
        let DrainSpace { required_bytes, available_bytes } =
            DrainSpace::estimate(&map, &status, object_bytes, |disk_id, disk| {
                self.contains_disk(disk_id, disk)
            });
        ensure!(
            required_bytes <= available_bytes,
            "the drain would move {}, but the other disks have space for {}; add disks or delete \
             objects first",
            ByteSize(required_bytes),
            ByteSize(available_bytes)
        );
        Ok(())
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
                let writable = others.iter().filter(|(_, disk)| is_writable(map, disk));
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
        let mut detector = StallDetector::default();
        loop {
            let deadline = Instant::now() + REQUEST_TIMEOUT;
            let map = controller.refresh_map(deadline).await?;
            let pending_disk = map.disks.iter().find(|(id, disk)| {
                self.contains_disk(**id, disk) && disk.state != DiskState::Evacuated
            });
            let (is_draining, remaining_count, unit) = match (self, pending_disk) {
                (_, Some((_, disk))) => {
                    let status = fetch_status(controller, &map, deadline).await;
                    let is_stalled = detector.add_sample(DrainSample {
                        time: Instant::now(),
                        done_count: status.repair.unwrap_or_default().done_count,
                        allocated_bytes: sum_allocated_bytes(&status).as_u64(),
                        is_out_of_space: status.is_repair_out_of_space,
                    });
                    ensure!(
                        !is_stalled,
                        "the drain waits for free space, and continues once there is some; add \
                         disks, delete objects, or run `groupstore admin cancel-drain`"
                    );
                    (disk.is_draining, status.repair.unwrap_or_default().remaining_count, "chunks")
                }
                (Self::Node(node_id), _) => {
                    let membership_count = controller.count_memberships(&map, node_id).await;
                    let replica_count = membership_count.max(map.count_replicas(node_id));
                    if replica_count == 0 {
                        break;
                    }
                    let is_draining = map.nodes.get(&node_id).is_none_or(|node| node.is_draining);
                    (is_draining, replica_count as u64, "replicas")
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
