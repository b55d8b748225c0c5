//! Runs one role on the real network and disks.

pub mod faults;
pub mod gateway;
mod identity;
pub mod index;
pub mod storage;

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use bytes::Bytes;
use groupstore_controller::{ControllerClient, NodeDescriptor, Role};
use groupstore_rpc::{Client, Router};
use groupstore_runtime::metrics::render_metrics;
use groupstore_runtime::{Listener, Network, TcpNetwork};
use http::{Response, StatusCode, header};
use http_body_util::Full;
use tokio::signal::unix::{SignalKind, signal};

use crate::security::SecretOptions;

/// The exit code of a node that is no longer a member, and so should not be restarted.
pub const REMOVED_EXIT_CODE: i32 = 78;

/// The returned future resolves on the first SIGTERM or SIGINT after this call.
pub fn listen_for_shutdown() -> impl Future<Output = ()> + Send {
    let listen = |kind| signal(kind).expect("SIGTERM and SIGINT can be handled");
    let (mut terminate, mut interrupt) =
        (listen(SignalKind::terminate()), listen(SignalKind::interrupt()));
    async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    }
}

/// The options of every role.
#[derive(clap::Args)]
pub struct NodeOptions {
    /// A TOML file whose keys are these flags' names; the command line overrides it
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    secret: SecretOptions,
    /// The RPC addresses of the index nodes that host the controller
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    join: Vec<String>,
    /// Where to listen for internal RPC
    #[arg(long, value_name = "HOST:PORT")]
    rpc_address: String,
    /// The RPC address that other nodes use [default: --rpc-address]
    #[arg(long, value_name = "HOST:PORT")]
    advertise_address: Option<String>,
    /// Where to serve Prometheus metrics, at /metrics
    #[arg(long, value_name = "HOST:PORT")]
    metrics_address: Option<String>,
    /// The node's name in reports [default: the advertised address]
    #[arg(long)]
    name: Option<String>,
    /// The machine that the node runs on [default: the advertised host]
    #[arg(long)]
    host: Option<String>,
    /// The machine's rack; if set, the rack is the node's failure domain instead of the host
    #[arg(long)]
    rack: Option<String>,
    /// Network and protocol threads [default: one per core for a gateway, otherwise 2]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
}

/// A process whose ports are bound.
struct Node {
    descriptor: NodeDescriptor,
    controller: ControllerClient,
}

impl NodeOptions {
    /// Returns the node and its RPC listener, and starts serving metrics.
    async fn bind_node(self, role: Role) -> anyhow::Result<(Node, Box<dyn Listener>)> {
        let address = self.advertise_address.unwrap_or_else(|| self.rpc_address.clone());
        anyhow::ensure!(
            !address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified()),
            "other nodes cannot connect to {address}; set --advertise-address"
        );
        let client = self.secret.create_client()?;
        let network = &client.environment().network;
        let listener = network.listen(&self.rpc_address).await?;
        if let Some(address) = &self.metrics_address {
            tokio::spawn(serve_metrics(TcpNetwork.listen(address).await?));
        }
        let host = address.rsplit_once(':').map_or(&*address, |(host, _)| host);
        let descriptor = NodeDescriptor {
            role,
            name: self.name.unwrap_or_else(|| address.clone()),
            failure_domain: self.host.clone().unwrap_or_else(|| host.into()),
            host: self.host.unwrap_or_else(|| host.into()),
            rack: self.rack,
            address,
        };
        Ok((Node { descriptor, controller: ControllerClient::new(client, &self.join) }, listener))
    }
}

impl Node {
    /// Resolves on SIGTERM or SIGINT. The role then finishes its requests and returns.
    fn wait_for_shutdown(&self) -> impl Future<Output = ()> + Send + use<> {
        listen_for_shutdown()
    }

    fn client(&self) -> &Client {
        self.controller.rpc_client()
    }

    fn serve_rpc(
        &self,
        router: Router,
        listener: Box<dyn Listener>,
    ) -> impl Future<Output = ()> + use<> {
        tracing::info!(name = self.descriptor.name, address = self.descriptor.address, "serving");
        router.serve(listener, self.client().environment().clone(), self.client().secret().clone())
    }
}

async fn serve_metrics(listener: Box<dyn Listener>) {
    groupstore_gateway::serve_http(listener, |request| {
        let (status, body) = match request.uri().path() {
            "/metrics" => (StatusCode::OK, render_metrics()),
            _ => (StatusCode::NOT_FOUND, "not found\n".into()),
        };
        let response = Response::builder()
            .status(status)
            .header(header::CONTENT_TYPE, "text/plain; version=0.0.4");
        std::future::ready(response.body(Full::new(Bytes::from(body))).map_err(Into::into))
    })
    .await;
}
