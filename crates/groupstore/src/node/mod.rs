//! Runs one role on the real network and disks.

mod checks;
mod discovery;
pub mod faults;
mod feed;
pub mod gateway;
mod identity;
pub mod index;
pub mod lifecycle;
mod mounts;
mod quarantine;
mod seeds;
pub mod storage;

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use groupstore_consensus::protocol::Peer;
use groupstore_controller::catalog::start_witness;
use groupstore_controller::{ControllerClient, NodeDescriptor, Role};
use groupstore_rpc::{Client, Router};
use groupstore_runtime::Listener;
use groupstore_tls::{StatusTlsOptions, is_loopback_address};
use groupstore_types::NodeId;

use crate::logging::LogFormat;
use crate::security::SecretOptions;
use crate::status;

const MAX_LABEL_LENGTH: usize = 255;

/// The options of every role.
#[derive(clap::Args)]
pub struct NodeOptions {
    /// A TOML file whose keys are these flags' names; the command line overrides it
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    secret: SecretOptions,
    /// The RPC addresses of one or more index nodes
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    join: Vec<String>,
    /// Where to listen for internal RPC
    #[arg(long, value_name = "HOST:PORT")]
    rpc_address: String,
    /// The RPC address that other nodes use [default: --rpc-address]
    #[arg(long, value_name = "HOST:PORT")]
    advertise_address: Option<String>,
    /// Where to serve /metrics, /livez, /readyz and the status page, which needs HTTPS and a password off loopback
    #[arg(long, value_name = "HOST:PORT")]
    metrics_address: Option<String>,
    #[command(flatten)]
    status_tls: StatusTlsOptions,
    /// The node's name in reports [default: the advertised address]
    #[arg(long, value_parser = parse_label)]
    name: Option<String>,
    /// The machine that the node runs on [default: the advertised host]
    #[arg(long, value_parser = parse_label)]
    host: Option<String>,
    /// The machine's rack; if set, the rack is the node's failure domain instead of the host
    #[arg(long, value_parser = parse_label)]
    rack: Option<String>,
    /// Accept an empty --data-dir on the root file system [default: only below /var/lib/groupstore, or on loopback]
    #[arg(long)]
    allow_root_filesystem: bool,
    /// Network and protocol threads [default: gateway one per core, storage one per disk, index one per two cores, at most 3]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    /// The format of the log on standard error; GROUPSTORE_LOG sets its level
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,
}

fn parse_label(text: &str) -> Result<String, String> {
    if text.is_empty() || text.len() > MAX_LABEL_LENGTH || text.contains(char::is_control) {
        return Err(format!("expected 1 to {MAX_LABEL_LENGTH} bytes without control characters"));
    }
    Ok(text.into())
}

/// A process that serves its metrics.
struct Node {
    /// Where to listen for internal RPC.
    rpc_address: String,
    descriptor: NodeDescriptor,
    controller: ControllerClient,
    allows_root_filesystem: bool,
    /// Where other machines reach this node's metrics.
    metrics_address: Option<String>,
}

impl NodeOptions {
    /// Returns the node and its RPC listener, and starts serving metrics.
    async fn bind_node(self, role: Role) -> anyhow::Result<(Node, Box<dyn Listener>)> {
        let node = self.create_node(role)?;
        let listener = node.bind_rpc_port().await?;
        Ok((node, listener))
    }

    /// Starts serving metrics.
    fn create_node(self, role: Role) -> anyhow::Result<Node> {
        let address = self.advertise_address.unwrap_or_else(|| self.rpc_address.clone());
        let client = self.secret.create_client()?;
        let mut seeds = self.join;
        seeds.extend((role == Role::Index).then(|| address.clone()));
        let controller = ControllerClient::new(client, &seeds);
        let host = address.rsplit_once(':').map_or(&*address, |(host, _)| host);
        if let Some(address) = &self.metrics_address {
            let tls = self.status_tls.create_acceptor(host.trim_matches(['[', ']']));
            status::start_http_thread(
                address,
                role,
                tls.map_err(anyhow::Error::from_boxed)?,
                controller.with_rpc_client(self.secret.create_client()?),
            )?;
        }
        let allows_root_filesystem = self.allow_root_filesystem || is_loopback_address(&address);
        let metrics_address = self.metrics_address.map(|bound| match bound.parse::<SocketAddr>() {
            Ok(bound) if bound.ip().is_unspecified() => format!("{host}:{}", bound.port()),
            _ => bound,
        });
        let descriptor = NodeDescriptor {
            role,
            name: self.name.unwrap_or_else(|| address.clone()),
            host: self.host.unwrap_or_else(|| host.into()),
            rack: self.rack,
            address,
        };
        let rpc_address = self.rpc_address;
        Ok(Node { rpc_address, descriptor, controller, allows_root_filesystem, metrics_address })
    }
}

impl Node {
    fn client(&self) -> &Client {
        self.controller.rpc_client()
    }

    async fn bind_rpc_port(&self) -> std::io::Result<Box<dyn Listener>> {
        self.client().environment().network.listen(&self.rpc_address).await
    }

    /// Returns a router that answers the start-up checks of other processes.
    fn create_router(&self, node_id: NodeId) -> Router {
        let mut router = Router::default();
        let local = Peer { node_id, address: self.descriptor.address.clone() };
        discovery::add_discovery_handler(&mut router, self.controller.clone(), local);
        router
    }

    fn serve_rpc(
        &self,
        mut router: Router,
        listener: Box<dyn Listener>,
    ) -> impl Future<Output = ()> + use<> {
        tracing::info!(name = self.descriptor.name, address = self.descriptor.address, "serving");
        status::add_health_handler(
            &mut router,
            self.client().environment().clone(),
            self.metrics_address.clone(),
        );
        if self.descriptor.role == Role::Index {
            tokio::spawn(start_witness(self.controller.clone(), &mut router));
        }
        // An index node is ready only once its replicas vote.
        lifecycle::set_serving(self.descriptor.role != Role::Index);
        router.serve(listener, self.client().environment().clone(), self.client().secret().clone())
    }
}
