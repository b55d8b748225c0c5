//! The readiness, shutdown and restart of this process.

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use groupstore_controller::protocol::Rejection;
use groupstore_controller::{ControllerError, MapChange};
use groupstore_maintenance::MaintenanceError;
use groupstore_types::NodeId;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;

use super::Node;

/// The exit code of a node that is no longer a member, and so should not be restarted.
pub const REMOVED_EXIT_CODE: i32 = 78;
const DEREGISTRATION_TIMEOUT: Duration = Duration::from_secs(2);

static IS_SERVING: AtomicBool = AtomicBool::new(false);
static IS_STOPPING: AtomicBool = AtomicBool::new(false);
static IS_RESTARTING: AtomicBool = AtomicBool::new(false);

pub fn set_serving(is_serving: bool) {
    IS_SERVING.store(is_serving, Relaxed);
}

pub fn is_ready() -> bool {
    IS_SERVING.load(Relaxed) && !IS_STOPPING.load(Relaxed) && !IS_RESTARTING.load(Relaxed)
}

/// Whether a signal has asked the process to stop.
pub fn is_stopping() -> bool {
    IS_STOPPING.load(Relaxed)
}

/// Makes [`finish_process`] start the program again, unless a signal has asked it to stop.
pub fn schedule_restart() {
    IS_RESTARTING.store(true, Relaxed);
}

/// The returned future resolves on the first SIGTERM or SIGINT after this call.
pub fn listen_for_shutdown() -> impl Future<Output = ()> + Send {
    let listen = |kind| signal(kind).expect("SIGTERM and SIGINT can be handled");
    let mut terminate = listen(SignalKind::terminate());
    let mut interrupt = listen(SignalKind::interrupt());
    let task = tokio::spawn(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        IS_STOPPING.store(true, Relaxed);
    });
    async { drop(task.await) }
}

impl Node {
    /// Removes a gateway from the cluster map after SIGTERM or SIGINT, and then `delay`. It holds no
    /// data, so a gateway that was stopped on purpose is no failure.
    pub(super) fn deregister_at_shutdown<F: Future<Output = ()> + Send>(
        &self,
        node_id: NodeId,
        delay: F,
    ) -> impl Future<Output = ()> + Send + use<F> {
        let signal = listen_for_shutdown();
        let controller = self.controller.clone();
        async move {
            signal.await;
            delay.await;
            let deadline = Instant::now() + DEREGISTRATION_TIMEOUT;
            let deregister = async || {
                let map = controller.refresh_map(deadline).await?;
                controller.update_map(&map, vec![MapChange::RemoveNode(node_id)], deadline).await
            };
            loop {
                match deregister().await {
                    Ok(_) => return,
                    Err(ControllerError::Rejected(Rejection::StaleMap))
                        if Instant::now() < deadline => {}
                    Err(error) => {
                        return tracing::warn!(%error, "cannot leave the cluster; this gateway will appear as down");
                    }
                }
            }
        }
    }

    /// Resolves on SIGTERM or SIGINT, or when the node must register again. The role then finishes
    /// its requests and returns.
    pub(super) fn wait_for_shutdown(&self) -> impl Future<Output = ()> + Send + use<> {
        let signal = listen_for_shutdown();
        let controller = self.controller.clone();
        async move {
            tokio::select! {
                biased;
                () = signal => tracing::info!("shutting down"),
                () = controller.wait_for_restart_request() => {
                    tracing::warn!("restarting, because the cluster has ended this node's registration");
                    schedule_restart();
                }
            }
        }
    }
}

/// Returns a path of the running program, also after a package has replaced its file.
fn find_running_program() -> PathBuf {
    // Only the file's own path keeps the process's name. That of a replaced file does not exist.
    let path = std::env::current_exe().ok().filter(|path| path.exists());
    path.unwrap_or_else(|| "/proc/self/exe".into())
}

/// Acts on the `result` of a command. A restart runs this program under the same process ID.
pub fn finish_process(result: anyhow::Result<()>) -> anyhow::Result<()> {
    match result {
        Ok(()) if IS_RESTARTING.load(Relaxed) && !IS_STOPPING.load(Relaxed) => {
            let mut arguments = std::env::args_os();
            let mut command = std::process::Command::new(find_running_program());
            Err(command.arg0(arguments.next().unwrap_or_default()).args(arguments).exec().into())
        }
        Err(error) if matches!(find_rejection(&error), Some(Rejection::NodeRemoved(_))) => {
            tracing::error!("{error}");
            crate::logging::flush_log();
            std::process::exit(REMOVED_EXIT_CODE)
        }
        Err(error) => {
            // RocksDB's static destructors would wait for a hung disk, or abort its threads.
            let _ = std::io::stdout().flush();
            let _ = writeln!(std::io::stderr(), "Error: {error:?}");
            signal_hook::low_level::exit(1)
        }
        Ok(()) => Ok(()),
    }
}

fn find_rejection(error: &anyhow::Error) -> Option<&Rejection> {
    match error.downcast_ref() {
        Some(MaintenanceError::Controller(ControllerError::Rejected(rejection))) => Some(rejection),
        _ => error.downcast_ref(),
    }
}
