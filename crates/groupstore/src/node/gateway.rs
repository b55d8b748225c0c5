//! `groupstore gateway`.

use groupstore_controller::Role;
use groupstore_gateway::objects::ObjectStore;
use groupstore_gateway::{Catalog, serve_s3};
use groupstore_rpc::Router;
use groupstore_runtime::{Network, TcpNetwork};
use groupstore_tls::S3TlsOptions;

use super::NodeOptions;
use super::identity::generate_node_id;

#[derive(clap::Args)]
pub struct Options {
    /// Where to serve the S3 API
    #[arg(long, value_name = "HOST:PORT")]
    s3_address: String,
    #[command(flatten)]
    tls: S3TlsOptions,
    #[command(flatten)]
    pub node: NodeOptions,
}

impl Options {
    pub async fn run(self) -> anyhow::Result<()> {
        let (node, rpc_listener) = self.node.bind_node(Role::Gateway).await?;
        let node_id = generate_node_id(node.client().environment());
        let map =
            node.controller.register_node(node_id, node.descriptor.clone(), Vec::new()).await?;
        let region = map.settings.region.clone();
        let maps = node.controller.start_heartbeats(node_id, map, Vec::new);
        let objects = ObjectStore::start(&node.controller, maps);
        let s3_listener = self.tls.wrap_listener(TcpNetwork.listen(&self.s3_address).await?)?;
        tokio::spawn(node.serve_rpc(Router::default(), rpc_listener));
        Ok(tokio::spawn(serve_s3(s3_listener, objects, Catalog::new(node.controller), region))
            .await?)
    }
}
