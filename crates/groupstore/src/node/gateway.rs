//! `groupstore gateway`.

use std::time::Duration;

use bytesize::ByteSize;
use groupstore_controller::Role;
use groupstore_gateway::{ServerOptions, s3, serve_s3};
use groupstore_object_store::objects::{ObjectStore, StoreOptions};
use groupstore_object_store::{Catalog, Housekeeper};
use groupstore_rpc::Router;
use groupstore_runtime::TcpNetwork;
use groupstore_tls::S3TlsOptions;

use super::NodeOptions;
use super::identity::generate_node_id;

const HOUSEKEEPING_INTERVAL: Duration = Duration::from_secs(5);
const MIN_MEMORY_BUDGET: ByteSize = ByteSize::mib(128);

#[derive(clap::Args)]
pub struct Options {
    /// Where to serve the S3 API
    #[arg(long, value_name = "HOST:PORT")]
    s3_address: String,
    /// The domains under which BUCKET.DOMAIN names a bucket; other hosts use the path style
    #[arg(long, value_name = "DOMAIN", value_delimiter = ',', default_value = "localhost")]
    s3_domain: Vec<String>,
    /// How long a multipart upload may go without a new part before it is aborted
    #[arg(long, value_name = "DURATION", default_value = "7d", env = "GROUPSTORE_UPLOAD_TIMEOUT")]
    upload_timeout: humantime::Duration,
    /// How long a running download can outlast the deletion of its large object
    #[arg(long, value_name = "DURATION", default_value = "10m", env = "GROUPSTORE_DOWNLOAD_GRACE")]
    download_grace: humantime::Duration,
    /// Accept ACLs such as public-read, and serve the anonymous requests that they permit
    #[arg(long, env = "GROUPSTORE_ALLOW_PUBLIC_ACLS")]
    allow_public_acls: bool,
    /// The memory for bodies (one half) and connections (about 5,900 per GiB of the budget)
    #[arg(long, value_name = "SIZE", default_value = "2GiB")]
    memory_budget: ByteSize,
    /// With over 1,024 concurrent uploaders, refuse PUTs while most take longer; keep it above twice the idle latency
    #[arg(long, value_name = "DURATION", default_value_t = StoreOptions::default().target_latency.into())]
    target_latency: humantime::Duration,
    #[command(flatten)]
    tls: S3TlsOptions,
    #[command(flatten)]
    pub node: NodeOptions,
}

impl Options {
    pub async fn run(self) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.memory_budget >= MIN_MEMORY_BUDGET,
            "--memory-budget is {}; the minimum is {MIN_MEMORY_BUDGET}",
            self.memory_budget
        );
        let half_budget = self.memory_budget.as_u64() as usize / 2;
        let options = StoreOptions {
            body_memory_bytes: half_budget,
            target_latency: *self.target_latency,
            ..Default::default()
        };
        let worker_count = self.node.threads.map_or_else(std::thread::available_parallelism, Ok)?;
        let (node, rpc_listener) = self.node.bind_node(Role::Gateway).await?;
        let node_id = generate_node_id(node.client().environment());
        let map =
            node.controller.register_node(node_id, node.descriptor.clone(), Vec::new()).await?;
        let region = map.settings.region.clone();
        let maps = node.controller.start_heartbeats(node_id, map, Vec::new);
        let objects = ObjectStore::start(&node.controller, maps.clone(), options);
        let housekeeper = Housekeeper {
            objects: objects.clone(),
            catalog: Catalog::new(node.controller.clone()),
            interval: HOUSEKEEPING_INTERVAL,
            upload_timeout: *self.upload_timeout,
            download_grace: *self.download_grace,
        };
        tokio::spawn(housekeeper.run_when_first(node_id, maps));
        let catalog = Catalog::new(node.controller.clone());
        let settings = s3::Settings {
            region,
            domains: self.s3_domain,
            allows_public_acls: self.allow_public_acls,
        };
        let service = s3::Service::new(objects.clone(), catalog, settings);
        let options = ServerOptions {
            listener: TcpNetwork.bind_listener(&self.s3_address).await?,
            wrap_stream: self.tls.create_wrapper()?,
            worker_count,
            connection_memory_bytes: half_budget,
        };
        tokio::spawn(node.serve_rpc(Router::default(), rpc_listener));
        let server = serve_s3(options, objects, service, node.wait_for_shutdown());
        Ok(tokio::spawn(server).await??)
    }
}
