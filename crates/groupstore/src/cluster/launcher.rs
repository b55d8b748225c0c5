//! Starts the nodes of a local cluster, and keeps `cluster.json` current as nodes come and go.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures::future::try_join_all;
use groupstore_controller::catalog::Credential;
use groupstore_controller::{
    ClusterSettings, ControllerClient, Role, announce_index_addresses, initialize_cluster,
};
use groupstore_index::feed::ListFeeds;
use groupstore_rpc::{Client, ClusterSecret, Lane, Method, Ping, Request, Responder, Router};
use groupstore_runtime::{Environment, Network, TcpNetwork};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::manifest::{MANIFEST_FILE_NAME, Manifest, NodePlan};
use super::plan::{CommandOptions, SECRET_FILE_NAME, Topology};
use super::supervisor::{NodeExit, Supervisor};
use crate::secret_file::{read_or_create_secret_file, write_secret_file};
use crate::security::SecretOptions;

pub const STATE_FILE_NAME: &str = "launcher.json";
pub const START_TIMEOUT: Duration = Duration::from_secs(120);
const HINT_INTERVAL: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Exceeds the time for which a restarted shard waits for the listing of its archive.
const SHARD_TIMEOUT: Duration = Duration::from_secs(8);
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_QUEUED_REQUESTS: usize = 256;

/// What the launcher remembers between runs.
#[derive(Serialize, Deserialize)]
pub struct LauncherState {
    pub topology: Topology,
    pub settings: ClusterSettings,
    pub credential: Credential,
    pub is_initialized: bool,
}

#[derive(clap::Args, Serialize, Deserialize)]
pub struct AddNode {
    #[arg(value_parser = PossibleValuesParser::new(["storage", "index", "gateway"])
        .try_map(|name| serde_json::from_value::<Role>(name.into())))]
    role: Role,
    /// Data directories of a storage node
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    disks: u8,
    /// Extra flags for the node, such as --rack=a
    #[arg(last = true)]
    arguments: Vec<String>,
}

impl Method for AddNode {
    const ID: u16 = 0x0410;
    const LANE: Lane = Lane::Control;
    /// The node's name.
    type Response = Result<String, String>;
}

pub struct Launcher {
    directory: PathBuf,
    state: LauncherState,
    commands: CommandOptions,
    client: Client,
    _cluster_lock: UnixDatagram,
    requests: mpsc::Receiver<(AddNode, Responder<AddNode>)>,
    /// Lists the nodes that have been started.
    pub manifest: Manifest,
    pub supervisor: Supervisor,
}

/// A copy of the directory holds its original's addresses, so the two would join each other. An
/// abstract socket's name has the scope of the loopback addresses, and ends with its process.
fn lock_cluster_id(secret: &ClusterSecret) -> anyhow::Result<UnixDatagram> {
    let cluster_id = hex::encode(secret.cluster_id);
    match UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!(
        "groupstore-{cluster_id}"
    ))?) {
        Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
            bail!(
                "cluster_id={cluster_id} is already running from a copy of this directory; stop that one first"
            )
        }
        result => Ok(result?),
    }
}

impl Launcher {
    pub async fn open(
        directory: PathBuf,
        state: LauncherState,
        commands: CommandOptions,
    ) -> anyhow::Result<Self> {
        let secret_file = directory.join(SECRET_FILE_NAME);
        read_or_create_secret_file(&secret_file, || {
            ClusterSecret::generate(&Environment::new_production())
        })?;
        let client = SecretOptions::from(secret_file.clone()).create_client()?;
        let _cluster_lock = lock_cluster_id(client.secret())?;
        let listener = client.environment().network.listen("127.0.0.1:0").await?;
        let manifest = Manifest {
            endpoints: Vec::new(),
            region: state.settings.region.clone(),
            access_key: state.credential.access_key.clone(),
            secret_key: state.credential.secret_key.clone(),
            secret_file,
            launcher_address: listener.get_local_address()?,
            nodes: Vec::new(),
        };
        let (sender, requests) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let mut router = Router::default();
        router.add_handler(move |request: Request<AddNode>, responder| {
            drop(sender.try_send((request.message, responder)))
        });
        tokio::spawn(router.serve(listener, client.environment().clone(), client.secret().clone()));
        let supervisor = Supervisor::default();
        Ok(Self {
            directory,
            state,
            commands,
            client,
            _cluster_lock,
            requests,
            manifest,
            supervisor,
        })
    }

    pub async fn start_cluster(&mut self) -> anyhow::Result<()> {
        let nodes = self.plan_new_nodes().await?;
        let select_nodes = |role| nodes.iter().filter(|node| node.role == role).cloned().collect();
        self.save_state()?;
        self.start_nodes(select_nodes(Role::Index)).await?;
        let index_addresses = self.manifest.list_index_addresses();
        if self.state.is_initialized {
            announce_index_addresses(&self.client, &index_addresses).await?;
        } else {
            let LauncherState { settings, credential, .. } = &self.state;
            initialize_cluster(
                &self.client,
                &index_addresses,
                settings.clone(),
                credential.clone(),
            )
            .await?;
            self.state.is_initialized = true;
            self.save_state()?;
        }
        self.wait_for_controller().await;
        // Gateways start last, so that their first map already lists every disk.
        self.start_nodes(select_nodes(Role::Storage)).await?;
        self.start_nodes(select_nodes(Role::Gateway)).await?;
        self.wait_for_shards().await;
        self.publish_manifest()
    }

    /// Has no timeout, because a controller that lost a replica may wait for an operator.
    async fn wait_for_controller(&self) {
        let addresses = self.manifest.list_index_addresses();
        let controller = ControllerClient::new(self.client.clone(), &addresses);
        while let Err(error) = controller.refresh_map(Instant::now() + HINT_INTERVAL).await {
            eprintln!(
                "{error}\nTo see what it waits for: groupstore status --join {} --secret-file {}",
                addresses.join(","),
                self.manifest.secret_file.display()
            );
            sleep(POLL_INTERVAL).await;
        }
    }

    /// A restarted shard refuses requests until it has been compared with its archive. One that stays
    /// unavailable must not keep the others from being used.
    async fn wait_for_shards(&self) {
        let controller =
            ControllerClient::new(self.client.clone(), &self.manifest.list_index_addresses());
        let query_shards = async || {
            let deadline = Instant::now() + QUERY_TIMEOUT;
            let index = controller.create_index_client(&*controller.refresh_map(deadline).await?);
            let queries =
                index.list_shards().map(|shard_id| index.query(shard_id, ListFeeds, deadline));
            anyhow::Ok(try_join_all(queries).await?)
        };
        let deadline = Instant::now() + SHARD_TIMEOUT;
        while let Err(error) = query_shards().await {
            if Instant::now() >= deadline {
                return eprintln!("{error}");
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn supervise_nodes(&mut self) -> anyhow::Result<()> {
        loop {
            tokio::select! {
                exit = self.supervisor.wait_for_exit() => {
                    eprintln!("{}", exit.description);
                    if self.forget_removed_node(&exit) {
                        self.publish_manifest()?;
                    }
                }
                Some((request, responder)) = self.requests.recv() => {
                    responder.respond(&self.add_node(request).await.map_err(|error| format!("{error:#}")));
                }
            }
        }
    }

    async fn add_node(&mut self, request: AddNode) -> anyhow::Result<String> {
        let topology = &mut self.state.topology;
        topology.add_nodes(request.role, 1, request.disks, &request.arguments);
        let name = topology.nodes[topology.nodes.len() - 1].name.clone();
        let start = async {
            let nodes = self.plan_new_nodes().await?;
            self.save_state()?;
            self.start_nodes(nodes).await
        };
        let result = start.await;
        if result.is_err() {
            self.forget_node(&name);
        }
        self.publish_manifest()?;
        result.map(|()| name)
    }

    /// Plans the nodes that have not been started, and checks that their ports are free.
    async fn plan_new_nodes(&self) -> anyhow::Result<Vec<NodePlan>> {
        let topology = &self.state.topology;
        let mut plans = Vec::new();
        for node in topology.nodes.iter().filter(|node| !self.is_listed(&node.name)) {
            let plan = topology.plan_node(node, &self.directory, &self.commands)?;
            std::fs::create_dir_all(&plan.data_directory)?;
            for address in
                [&plan.rpc_address, &plan.metrics_address].into_iter().chain(&plan.s3_address)
            {
                TcpNetwork.listen(address).await.context("choose another --base-port")?;
            }
            plans.push(plan);
        }
        Ok(plans)
    }

    /// Returns once each node serves requests, or has found that it was removed from the cluster.
    async fn start_nodes(&mut self, mut nodes: Vec<NodePlan>) -> anyhow::Result<()> {
        nodes.iter_mut().try_for_each(|node| self.supervisor.start_node(node))?;
        self.manifest.nodes.extend_from_slice(&nodes);
        let deadline = Instant::now() + START_TIMEOUT;
        for NodePlan { name, rpc_address, log_file, .. } in &nodes {
            while self.is_listed(name) {
                tokio::select! {
                    biased;
                    exit = self.supervisor.wait_for_exit() => {
                        let is_starting = nodes.iter().any(|node| node.name == exit.name);
                        if !self.forget_removed_node(&exit) && is_starting {
                            bail!(exit.description);
                        }
                        eprintln!("{}", exit.description);
                    }
                    result = self.client.call(rpc_address, &Ping, deadline) => match result {
                        Ok(()) => break,
                        Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                        Err(_) => bail!("{name} is not ready after {START_TIMEOUT:?}; see {}", log_file.display()),
                    }
                }
            }
        }
        Ok(())
    }

    fn is_listed(&self, name: &str) -> bool {
        self.manifest.nodes.iter().any(|node| node.name == name)
    }

    /// Returns whether the node exited because it is no longer a member.
    fn forget_removed_node(&mut self, exit: &NodeExit) -> bool {
        if exit.is_removed {
            self.forget_node(&exit.name);
        }
        exit.is_removed
    }

    fn forget_node(&mut self, name: &str) {
        self.state.topology.nodes.retain(|node| node.name != name);
        self.manifest.nodes.retain(|node| node.name != name);
    }

    fn save_state(&self) -> anyhow::Result<()> {
        write_secret_file(&self.directory.join(STATE_FILE_NAME), &self.state)
    }

    fn publish_manifest(&mut self) -> anyhow::Result<()> {
        self.save_state()?;
        let endpoints = self.manifest.nodes.iter().map(|node| node.format_endpoint().transpose());
        self.manifest.endpoints = endpoints.flatten().collect::<Result<_, _>>()?;
        write_secret_file(&self.directory.join(MANIFEST_FILE_NAME), &self.manifest)
    }
}
