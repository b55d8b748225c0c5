//! Starts, watches and stops the processes of a local cluster.

use std::fs::File;
use std::process::Stdio;
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::sync::{mpsc, watch};

use super::plan::NodePlan;

const STOP_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Supervisor {
    stop: watch::Sender<bool>,
    exits: mpsc::UnboundedSender<String>,
}

impl Supervisor {
    /// The receiver yields a description of each node that exits by itself.
    pub fn new() -> (Self, mpsc::UnboundedReceiver<String>) {
        let (exits, receiver) = mpsc::unbounded_channel();
        (Self { stop: watch::Sender::new(false), exits }, receiver)
    }

    pub fn start_node(&self, node: &mut NodePlan) -> anyhow::Result<()> {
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
        let (mut stop, exits, node) = (self.stop.subscribe(), self.exits.clone(), node.clone());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = stop.changed() => {
                    if let Err(error) = stop_process(&mut child).await {
                        tracing::warn!(name = node.name, %error, "cannot stop a node");
                    }
                }
                status = child.wait() => {
                    let status = status.map_or_else(|error| error.to_string(), |status| status.to_string());
                    drop(exits.send(format!("{} ended with {status}; see {}", node.name, node.log_file.display())));
                }
            }
        });
        Ok(())
    }

    pub async fn stop_nodes(self) {
        self.stop.send_replace(true);
        self.stop.closed().await;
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
