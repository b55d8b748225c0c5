//! Starts, watches and stops the processes of a local cluster.

use std::fs::File;
use std::process::Stdio;
use std::time::Duration;

use anyhow::Context;
use groupstore_controller::Role;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::manifest::NodePlan;
use crate::node::lifecycle::REMOVED_EXIT_CODE;

const STOP_TIMEOUT: Duration = Duration::from_secs(8);

pub struct NodeExit {
    pub name: String,
    pub description: String,
    /// Whether the node exited because it is no longer a member of the cluster.
    pub is_removed: bool,
}

#[derive(Default)]
pub struct Supervisor {
    gateways: ProcessGroup,
    others: ProcessGroup,
}

/// Processes that are stopped together.
#[derive(Default)]
struct ProcessGroup {
    stop: watch::Sender<bool>,
    /// Each task yields `None` if it stopped its node.
    tasks: JoinSet<Option<NodeExit>>,
}

impl Supervisor {
    pub fn start_node(&mut self, node: &mut NodePlan) -> anyhow::Result<()> {
        let log = File::options().create(true).append(true).open(&node.log_file)?;
        let mut child = Command::new(&node.command[0])
            .args(&node.command[1..])
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot start {}", node.name))?;
        node.pid = child.id();
        let group = if node.role == Role::Gateway { &mut self.gateways } else { &mut self.others };
        let mut stop = group.stop.subscribe();
        let NodePlan { name, log_file, .. } = node.clone();
        group.tasks.spawn(async move {
            let status = tokio::select! {
                biased;
                _ = stop.changed() => {
                    if let Err(error) = stop_process(&mut child).await {
                        tracing::warn!(name, %error, "cannot stop a node");
                    }
                    return None;
                }
                status = child.wait() => status,
            };
            let is_removed =
                matches!(status, Ok(status) if status.code() == Some(REMOVED_EXIT_CODE));
            let status = status.map_or_else(|error| error.to_string(), |status| status.to_string());
            let description = if is_removed {
                format!("{name} was removed from the cluster")
            } else {
                format!("{name} ended with {status}; see {}", log_file.display())
            };
            Some(NodeExit { name, description, is_removed })
        });
        Ok(())
    }

    /// Waits for the next node that exits by itself.
    pub async fn wait_for_exit(&mut self) -> NodeExit {
        tokio::select! {
            biased;
            Some(Ok(Some(exit))) = self.gateways.tasks.join_next() => exit,
            Some(Ok(Some(exit))) = self.others.tasks.join_next() => exit,
            else => std::future::pending().await,
        }
    }

    /// Gateways stop first, because their last requests need the other nodes.
    pub async fn stop_nodes(self) {
        for group in [self.gateways, self.others] {
            group.stop.send_replace(true);
            group.tasks.join_all().await;
        }
    }
}

async fn stop_process(child: &mut Child) -> std::io::Result<()> {
    if let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid as i32)) {
        kill_process(pid, Signal::TERM)?;
    }
    match tokio::time::timeout(STOP_TIMEOUT, child.wait()).await {
        Ok(status) => status.map(drop),
        Err(_) => child.kill().await,
    }
}
