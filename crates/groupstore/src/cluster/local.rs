//! `groupstore cluster up` and `groupstore cluster add`: every node as its own process on loopback.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use groupstore_commit_log::{Disk, LocalDisk};
use groupstore_controller::catalog::Credential;
use groupstore_controller::{ClusterSettings, Role};
use groupstore_runtime::Environment;
use tokio::time::Instant;

use super::SettingsOptions;
use super::launcher::{AddNode, Launcher, LauncherState, START_TIMEOUT, STATE_FILE_NAME};
use super::manifest::{MANIFEST_FILE_NAME, Manifest};
use super::plan::{CommandOptions, Topology};
use crate::node::lifecycle::listen_for_shutdown;
use crate::secret_file::read_secret_file;
use crate::security::SecretOptions;

const DEFAULT_BASE_PORT: u16 = 9000;

#[derive(clap::Args)]
pub struct UpOptions {
    /// The directory of all nodes; an existing cluster is reopened with its nodes and ports
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// [default: 8]
    #[arg(long)]
    storage_nodes: Option<u16>,
    /// [default: 3]
    #[arg(long)]
    index_nodes: Option<u16>,
    /// [default: 2]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    gateways: Option<u16>,
    /// Data directories of each new storage node
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    disks_per_node: u8,
    /// The first gateway's S3 port; the other ports follow it [default: 9000]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    #[command(flatten)]
    settings: SettingsOptions,
    #[command(flatten)]
    commands: CommandOptions,
}

impl UpOptions {
    pub async fn run(self) -> anyhow::Result<()> {
        let directory = std::path::absolute(&self.data_directory)?;
        let lock = LocalDisk::open(&directory)
            .with_context(|| format!("cannot open {}", directory.display()))?;
        let state = self.load_state(&directory.join(STATE_FILE_NAME))?;
        let manifest_file = directory.join(MANIFEST_FILE_NAME);
        if manifest_file.try_exists()? {
            lock.remove_file(MANIFEST_FILE_NAME).await?;
        }
        let shutdown = listen_for_shutdown();
        let mut launcher = Launcher::open(directory, state, self.commands).await?;
        let supervise = async {
            launcher.start_cluster().await.context("the cluster did not start")?;
            print_instructions(&launcher.manifest, &manifest_file)?;
            launcher.supervise_nodes().await
        };
        let result = tokio::select! {
            biased;
            () = shutdown => Ok(()),
            result = supervise => result,
        };
        launcher.supervisor.stop_nodes().await;
        result
    }

    fn load_state(&self, path: &Path) -> anyhow::Result<LauncherState> {
        let previous: Option<LauncherState> =
            path.try_exists()?.then(|| read_secret_file(path)).transpose()?;
        let is_new = previous.is_none();
        let mut state = previous.unwrap_or_else(|| LauncherState {
            topology: Topology::default(),
            settings: self.settings.to_settings(),
            credential: Credential::generate(&Environment::new_production()),
            is_initialized: false,
        });
        self.settings.check_unchanged(&state.settings)?;
        let topology = &mut state.topology;
        let default_port = if is_new { DEFAULT_BASE_PORT } else { topology.base_port };
        topology.base_port = self.base_port.unwrap_or(default_port);
        for (role, requested_count, default_count) in [
            (Role::Gateway, self.gateways, 2),
            (Role::Index, self.index_nodes, 3),
            (Role::Storage, self.storage_nodes, 8),
        ] {
            let Some(count) = requested_count.or(is_new.then_some(default_count)) else { continue };
            let existing_count = topology.count_nodes(role) as u16;
            ensure!(
                count >= existing_count || role == Role::Gateway || !state.is_initialized,
                "the existing cluster has data on {existing_count} {} nodes; start at least as many",
                role.as_str()
            );
            let mut kept = 0..count;
            topology.nodes.retain(|node| node.role != role || kept.next().is_some());
            topology.add_nodes(
                role,
                count.saturating_sub(existing_count),
                self.disks_per_node,
                &[],
            );
        }
        let ClusterSettings { index_replica_count, parity_count, .. } = state.settings;
        let [storage_count, index_count] =
            [Role::Storage, Role::Index].map(|role| topology.count_nodes(role));
        ensure!(
            storage_count > parity_count.into(),
            "--storage-nodes={storage_count} must exceed --parity={parity_count}"
        );
        ensure!(
            index_count >= index_replica_count.into(),
            "--index-nodes={index_count} must be at least --index-replicas={index_replica_count}"
        );
        Ok(state)
    }
}

fn print_instructions(manifest: &Manifest, manifest_file: &Path) -> anyhow::Result<()> {
    let Manifest { endpoints, region, access_key, secret_key, nodes, .. } = manifest;
    let first_endpoint = &endpoints[0];
    let last_endpoint = &endpoints[endpoints.len() - 1];
    let path = shlex::try_quote(&manifest_file.to_string_lossy())?.into_owned();
    // Redirected output usually ends in a log file, which must not hold the secret key.
    let secret_key = if std::io::stdout().is_terminal() {
        secret_key.clone()
    } else {
        format!(r#"$(awk -F'"' '$2 == "secret_key" {{print $4}}' {path})"#)
    };
    println!(
        "groupstore is ready: {} nodes, described in {path}. Stop it with Ctrl-C.
Status page: http://{}/

Paste this into another terminal:

export AWS_ACCESS_KEY_ID={access_key} AWS_DEFAULT_REGION={region}
export AWS_SECRET_ACCESS_KEY={secret_key}
export GROUPSTORE_CLUSTER={path}
aws --endpoint-url {first_endpoint} s3 mb s3://photos
echo hello | aws --endpoint-url {first_endpoint} s3 cp - s3://photos/hello.txt
aws --endpoint-url {last_endpoint} s3 cp s3://photos/hello.txt -
",
        nodes.len(),
        nodes[0].metrics_address,
    );
    Ok(())
}

#[derive(clap::Args)]
pub struct AddOptions {
    /// The local cluster's directory or its cluster.json
    #[arg(long, value_name = "PATH", env = "GROUPSTORE_CLUSTER")]
    cluster: PathBuf,
    #[command(flatten)]
    node: AddNode,
}

impl AddOptions {
    pub async fn run(self) -> anyhow::Result<()> {
        let Manifest { secret_file, launcher_address, .. } = Manifest::read(&self.cluster)?;
        let client = SecretOptions::from(secret_file).create_client()?;
        let name = (client.call(&launcher_address, &self.node, Instant::now() + 2 * START_TIMEOUT))
            .await
            .context("`groupstore cluster up` is not running")?
            .map_err(anyhow::Error::msg)?;
        println!("{name} joined the cluster.");
        Ok(())
    }
}
