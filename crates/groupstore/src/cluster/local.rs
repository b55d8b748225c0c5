//! `groupstore cluster up`: every node as its own process on loopback.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use groupstore_commit_log::{Disk, LocalDisk};
use groupstore_controller::catalog::Credential;
use groupstore_controller::{ClusterSettings, Role, announce_index_addresses, initialize_cluster};
use groupstore_rpc::{Client, ClusterSecret, Ping};
use groupstore_runtime::Environment;
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep, timeout};

use super::SettingsOptions;
use super::plan::{NodePlan, SECRET_FILE_NAME, Topology, list_index_addresses};
use super::supervisor::Supervisor;
use crate::node::faults::FaultOptions;
use crate::secret_file::{read_or_create_secret_file, read_secret_file, write_secret_file};

const MANIFEST_FILE_NAME: &str = "cluster.json";
const STATE_FILE_NAME: &str = "launcher.json";
const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const DEFAULT_TOPOLOGY: Topology =
    Topology { base_port: 9000, gateway_count: 2, index_count: 3, storage_count: 8 };

#[derive(clap::Args)]
pub struct Options {
    /// The directory of all nodes; an existing cluster is reopened with its node counts and ports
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
    /// The first gateway's S3 port; the other ports follow it [default: 9000]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    #[command(flatten)]
    settings: SettingsOptions,
    #[command(flatten)]
    faults: FaultOptions,
}

/// What the launcher remembers between runs.
#[derive(Serialize, Deserialize)]
struct LauncherState {
    topology: Topology,
    settings: ClusterSettings,
    credential: Credential,
    is_initialized: bool,
}

/// The contents of `cluster.json`.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    endpoints: Vec<String>,
    region: String,
    #[serde(flatten)]
    credential: Credential,
    pub secret_file: PathBuf,
    nodes: Vec<NodePlan>,
}

impl Manifest {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        read_secret_file(&if path.is_dir() { path.join(MANIFEST_FILE_NAME) } else { path.into() })
    }

    pub fn list_index_addresses(&self) -> Vec<String> {
        list_index_addresses(&self.nodes)
    }
}

impl Options {
    pub async fn run(self) -> anyhow::Result<()> {
        let directory = std::path::absolute(&self.data_directory)?;
        let lock = LocalDisk::open(&directory)
            .with_context(|| format!("cannot open {}", directory.display()))?;
        if directory.join(MANIFEST_FILE_NAME).try_exists()? {
            lock.remove_file(MANIFEST_FILE_NAME).await?;
        }
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let (supervisor, mut exits) = Supervisor::new();
        let supervise = async {
            tokio::select! {
                result = timeout(START_TIMEOUT, self.start_cluster(&directory, &supervisor)) => {
                    result.with_context(|| format!("the cluster did not start within {START_TIMEOUT:?}"))??;
                }
                Some(exit) = exits.recv() => bail!("the cluster did not start: {exit}"),
            }
            while let Some(exit) = exits.recv().await {
                eprintln!("{exit}");
            }
            Ok(())
        };
        let result = tokio::select! {
            biased;
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
            result = supervise => result,
        };
        supervisor.stop_nodes().await;
        result
    }

    fn load_state(&self, path: &Path, environment: &Environment) -> anyhow::Result<LauncherState> {
        let mut state = if path.try_exists()? {
            read_secret_file(path)?
        } else {
            LauncherState {
                topology: DEFAULT_TOPOLOGY,
                settings: self.settings.to_settings(),
                credential: Credential::generate(environment),
                is_initialized: false,
            }
        };
        let previous = state.topology;
        state.topology = Topology {
            base_port: self.base_port.unwrap_or(previous.base_port),
            gateway_count: self.gateways.unwrap_or(previous.gateway_count),
            index_count: self.index_nodes.unwrap_or(previous.index_count),
            storage_count: self.storage_nodes.unwrap_or(previous.storage_count),
        };
        let Topology { index_count, storage_count, .. } = state.topology;
        let ClusterSettings { index_replica_count, parity_count, .. } = state.settings;
        ensure!(
            storage_count > parity_count.into(),
            "--storage-nodes={storage_count} must exceed --parity={parity_count}"
        );
        ensure!(
            index_count >= index_replica_count.into(),
            "--index-nodes={index_count} must be at least --index-replicas={index_replica_count}"
        );
        ensure!(
            !state.is_initialized
                || (storage_count >= previous.storage_count && index_count >= previous.index_count),
            "the existing cluster has data on {} storage nodes and {} index nodes; start at least as many",
            previous.storage_count,
            previous.index_count
        );
        Ok(state)
    }

    async fn start_cluster(&self, directory: &Path, supervisor: &Supervisor) -> anyhow::Result<()> {
        let environment = Environment::new_production();
        let (state_file, secret_file) =
            (directory.join(STATE_FILE_NAME), directory.join(SECRET_FILE_NAME));
        let mut state = self.load_state(&state_file, &environment)?;
        let mut nodes = state.topology.plan_nodes(directory, self.faults)?;
        for node in &nodes {
            std::fs::create_dir_all(&node.data_directory)?;
            for address in
                [&node.rpc_address, &node.metrics_address].into_iter().chain(&node.s3_address)
            {
                environment.network.listen(address).await.context("choose another --base-port")?;
            }
        }
        let secret =
            read_or_create_secret_file(&secret_file, || ClusterSecret::generate(&environment))?;
        let client = Client::new(environment, secret);
        write_secret_file(&state_file, &state)?;

        start_role(Role::Index, &mut nodes, supervisor, &client).await?;
        if state.is_initialized {
            announce_index_addresses(&client, &list_index_addresses(&nodes)).await?;
        } else {
            initialize_cluster(
                &client,
                &list_index_addresses(&nodes),
                state.settings.clone(),
                state.credential.clone(),
            )
            .await?;
            state.is_initialized = true;
            write_secret_file(&state_file, &state)?;
        }
        // Gateways start last, so that their first map already lists every disk.
        start_role(Role::Storage, &mut nodes, supervisor, &client).await?;
        start_role(Role::Gateway, &mut nodes, supervisor, &client).await?;

        let endpoints = nodes
            .iter()
            .filter_map(|node| Some(format!("http://{}", node.s3_address.as_ref()?)))
            .collect();
        let manifest = Manifest {
            endpoints,
            region: state.settings.region,
            credential: state.credential,
            secret_file,
            nodes,
        };
        let manifest_file = directory.join(MANIFEST_FILE_NAME);
        write_secret_file(&manifest_file, &manifest)?;
        print_instructions(&manifest, &manifest_file);
        Ok(())
    }
}

/// Returns once every node of `role` serves requests.
async fn start_role(
    role: Role,
    nodes: &mut [NodePlan],
    supervisor: &Supervisor,
    client: &Client,
) -> anyhow::Result<()> {
    nodes
        .iter_mut()
        .filter(|node| node.role == role)
        .try_for_each(|node| supervisor.start_node(node))?;
    for node in nodes.iter().filter(|node| node.role == role) {
        while client.call(&node.rpc_address, &Ping, Instant::now() + START_TIMEOUT).await.is_err() {
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

fn print_instructions(manifest: &Manifest, manifest_file: &Path) {
    let Manifest {
        endpoints,
        region,
        credential: Credential { access_key, secret_key },
        nodes,
        ..
    } = manifest;
    let (first_endpoint, last_endpoint) = (&endpoints[0], &endpoints[endpoints.len() - 1]);
    println!(
        "groupstore is ready: {} nodes, described in {}. Stop it with Ctrl-C.

Paste this into another terminal:

export AWS_ACCESS_KEY_ID={access_key} AWS_DEFAULT_REGION={region}
export AWS_SECRET_ACCESS_KEY={secret_key}
aws --endpoint-url {first_endpoint} s3 mb s3://photos
echo hello | aws --endpoint-url {first_endpoint} s3 cp - s3://photos/hello.txt
aws --endpoint-url {last_endpoint} s3 cp s3://photos/hello.txt -
",
        nodes.len(),
        manifest_file.display()
    );
}
