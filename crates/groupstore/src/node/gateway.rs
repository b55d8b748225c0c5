//! `groupstore gateway`.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use groupstore_blob::create_damage_handler;
use groupstore_controller::Role;
use groupstore_gateway::{
    Capacity, MIN_DESCRIPTOR_LIMIT, ProxySettings, ServerOptions, Service, Settings, serve_s3,
};
use groupstore_object_store::{Catalog, CleanupWorker, KeyLimit, ObjectStore, StoreOptions};
use groupstore_runtime::TcpNetwork;
use groupstore_tls::S3TlsOptions;
use ipnet::IpNet;
use rustix::process::{Resource, getrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::sync::oneshot;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::NodeOptions;
use super::feed::FeedOptions;
use super::identity::generate_node_id;
use super::lifecycle::{is_stopping, set_serving};

/// Covers the closing of the listener, and the time from a GET's lookup to its first read.
const SHUTDOWN_MARGIN: Duration = Duration::from_secs(5);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(5);
const MIN_MEMORY_BUDGET: ByteSize = ByteSize::mib(128);
const MAX_DEFAULT_MEMORY_BUDGET: ByteSize = ByteSize::gib(16);
/// For code, stacks, metrics and connections to the cluster, if an eighth of the budget is less.
const MIN_UNASSIGNED_MEMORY: ByteSize = ByteSize::mib(32);
/// The allocator normally keeps freed memory for a second, and uses huge pages, which saves page faults.
/// A smaller budget has no room for that beside a full upload pool (`journal/slow-clients.md`).
const MIN_BUDGET_FOR_DELAYED_PURGES: ByteSize = ByteSize::mib(512);

#[derive(clap::Args)]
pub struct Options {
    /// Where to serve the S3 API
    #[arg(long, value_name = "HOST:PORT")]
    s3_address: String,
    /// The domains under which BUCKET.DOMAIN names a bucket; other hosts use the path style
    #[arg(long, value_name = "DOMAIN", value_delimiter = ',', default_value = "localhost", value_parser = parse_domain)]
    #[arg(num_args = 0..=1)]
    s3_domain: Vec<String>,
    /// How long a multipart upload may go without a new part before it is aborted
    #[arg(long, value_name = "DURATION", default_value = "7d", env = "GROUPSTORE_UPLOAD_TIMEOUT")]
    upload_timeout: humantime::Duration,
    /// How long the chunks of a deleted large object are kept. A running download extends it
    #[arg(long, value_name = "DURATION", default_value = "10m", env = "GROUPSTORE_DOWNLOAD_GRACE")]
    download_grace: humantime::Duration,
    /// When the receipt of an erasure is due; only an admin key may ask for an earlier one
    #[arg(long, value_name = "DURATION", default_value = "7d", env = "GROUPSTORE_ERASURE_DEADLINE", value_parser = crate::admin::parse_deadline)]
    erasure_deadline: Duration,
    /// Accept ACLs such as public-read, and serve the anonymous requests that they permit
    #[arg(long, env = "GROUPSTORE_ALLOW_PUBLIC_ACLS", action = clap::ArgAction::Set)]
    #[arg(value_name = "BOOLEAN", num_args = 0..=1, require_equals = true)]
    #[arg(default_value_t = false, default_missing_value = "true")]
    allow_public_acls: bool,
    /// The memory for bodies and for connections, of which each GiB allows about 5,900 [default: a quarter of the machine's or three quarters of the control group's, at most 16GiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_memory_budget)]
    memory_budget: Option<ByteSize>,
    /// Disconnect a client that sends and acknowledges no byte of a transfer for this long
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_stall_timeout)]
    stall_timeout: Duration,
    /// How long running transfers may continue after SIGTERM
    #[arg(long, value_name = "DURATION", default_value = "5m")]
    shutdown_timeout: humantime::Duration,
    // Off by default, because Fablewood's load writes terabytes per day. Turn it on to audit or to
    // debug clients. See `journal/connections.md` for its cost.
    /// Append one line of JSON per request to this file, or to standard output if it is "-"
    #[arg(long, value_name = "FILE")]
    access_log: Option<PathBuf>,
    /// The addresses or networks of the load balancers whose X-Forwarded-For and X-Forwarded-Proto are believed
    #[arg(long, value_name = "NETWORK", value_delimiter = ',', value_parser = parse_network)]
    trusted_proxy: Vec<IpNet>,
    /// Require a PROXY protocol header, of version 1 or 2, on each connection from a trusted proxy
    #[arg(long, requires = "trusted_proxy")]
    proxy_protocol: bool,
    /// The most requests and bytes per second that this gateway serves to an access key, as in KEY:requests=100,bytes=10MB
    #[arg(long, value_name = "LIMIT")]
    key_limit: Vec<KeyLimit>,
    #[command(flatten)]
    feed: FeedOptions,
    #[command(flatten)]
    pub tls: S3TlsOptions,
    #[command(flatten)]
    pub node: NodeOptions,
}

fn parse_domain(text: &str) -> Result<String, &'static str> {
    let is_label = |label: &str| {
        !label.is_empty()
            && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    let name = text.strip_suffix('.').unwrap_or(text);
    let domain = name.split('.').all(is_label).then(|| name.to_ascii_lowercase());
    domain.ok_or("expected a host name without a scheme or a port, such as s3.example.com")
}

fn parse_memory_budget(text: &str) -> Result<ByteSize, String> {
    let budget = Some(text.parse()?).filter(|budget| *budget >= MIN_MEMORY_BUDGET);
    budget.ok_or_else(|| format!("the minimum is {MIN_MEMORY_BUDGET}"))
}

fn parse_stall_timeout(text: &str) -> Result<Duration, String> {
    let timeout = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    let is_valid = (1..=24 * 3600).contains(&timeout.as_secs());
    is_valid.then_some(timeout).ok_or_else(|| "expected 1s to 24h".into())
}

fn parse_network(text: &str) -> Result<IpNet, &'static str> {
    let network = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
    network.map_err(|_| "expected an address or a network, such as 10.0.0.0/24")
}

/// Other roles may share the machine, but a control group with a limit is usually the gateway's own.
fn compute_default_memory_budget() -> anyhow::Result<ByteSize> {
    let mut system = System::new()?;
    let pid = sysinfo::Pid::from_u32(std::process::id());
    system.refresh_memory();
    let processes = ProcessesToUpdate::Some(&[pid]);
    system.refresh_processes_specifics(processes, false, ProcessRefreshKind::nothing());
    let process = system.process(pid).context("cannot read /proc; set --memory-budget")?;
    let group_bytes = process.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory);
    let budget = ByteSize(u64::min(system.total_memory() / 4, group_bytes / 4 * 3));
    Ok(budget.clamp(MIN_MEMORY_BUDGET, MAX_DEFAULT_MEMORY_BUDGET))
}

/// With huge pages, one used byte keeps 2 MiB resident, and the allocator frees no smaller range.
fn minimize_retained_memory() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
    mimalloc::option_set(mimalloc::sys::mi_option_allow_thp, 0);
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot disable transparent huge pages");
    }
}

/// A gateway without a lease on the catalog can authenticate no request.
async fn track_readiness(mut lease_end: watch::Receiver<Instant>) {
    loop {
        let end = *lease_end.borrow_and_update();
        let has_lease = end > Instant::now();
        set_serving(has_lease);
        tokio::select! {
            result = lease_end.changed() => if result.is_err() { return },
            () = sleep_until(end), if has_lease => {}
        }
    }
}

impl Options {
    pub fn check_options(&self) -> anyhow::Result<()> {
        self.node.check_addresses(Some(&self.s3_address))
    }

    pub async fn run(self) -> anyhow::Result<()> {
        let memory_budget = self.memory_budget.map_or_else(compute_default_memory_budget, Ok)?;
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
        anyhow::ensure!(
            descriptor_limit >= MIN_DESCRIPTOR_LIMIT,
            "`ulimit -n` is {descriptor_limit}; a gateway needs at least {MIN_DESCRIPTOR_LIMIT}"
        );
        if memory_budget < MIN_BUDGET_FOR_DELAYED_PURGES {
            minimize_retained_memory();
        }
        let budget_bytes = memory_budget.as_u64() as usize;
        let connection_bytes = budget_bytes / 4;
        let unassigned_bytes = (budget_bytes / 8).max(MIN_UNASSIGNED_MEMORY.as_u64() as usize);
        let feed_connection_limit = super::feed::compute_feed_connection_limit(descriptor_limit);
        let capacity = Capacity::new(connection_bytes, descriptor_limit - feed_connection_limit);
        tracing::info!(%memory_budget, descriptor_limit, capacity.connection_count, "limits");
        let options = StoreOptions {
            body_memory_bytes: budget_bytes - connection_bytes - unassigned_bytes,
            key_limits: self.key_limit,
            ..Default::default()
        };
        let default_worker_count =
            std::thread::available_parallelism()?.min(capacity.max_worker_count);
        let worker_count = self.node.threads.unwrap_or(default_worker_count);
        let (node, rpc_listener) = self.node.bind_node(Role::Gateway).await?;
        let node_id = generate_node_id(node.client().environment());
        let map =
            node.controller.register_node(node_id, node.descriptor.clone(), Vec::new()).await?;
        let region = map.settings.region.clone();
        let maps = node.controller.start_heartbeats(node_id, map, Vec::new);
        let damage_handler = create_damage_handler(node.client().clone(), maps.clone());
        let objects = ObjectStore::start(&node.controller, maps.clone(), options, damage_handler);
        self.feed.start_worker(
            &node,
            &objects,
            node_id,
            &maps,
            worker_count,
            feed_connection_limit,
        )?;
        let cleanup_worker = CleanupWorker {
            objects: objects.clone(),
            catalog: Catalog::new(node.controller.clone()),
            interval: CLEANUP_INTERVAL,
            upload_timeout: *self.upload_timeout,
            download_grace: *self.download_grace,
        };
        tokio::spawn(cleanup_worker.run_when_first(node_id, maps));
        let catalog = Catalog::new(node.controller.clone()).with_cache_limit(unassigned_bytes / 4);
        let catalog_lease_end = catalog.watch_lease_end();
        let settings = Settings {
            region,
            domains: self.s3_domain,
            allows_public_acls: self.allow_public_acls,
            erasure_deadline: self.erasure_deadline,
        };
        let service = Service::new(objects.clone(), catalog, settings);
        let options = ServerOptions {
            listener: TcpNetwork.bind_listener(&self.s3_address).await?,
            tls: self.tls.create_selector(&node.client().secret().derive_ticket_seed())?,
            worker_count,
            capacity,
            stall_timeout: self.stall_timeout,
            shutdown_timeout: *self.shutdown_timeout,
            proxies: ProxySettings {
                trusted_networks: self.trusted_proxy,
                uses_proxy_protocol: self.proxy_protocol,
            },
            access_log: self.access_log,
        };
        tokio::spawn(track_readiness(catalog_lease_end));
        tokio::spawn(node.serve_rpc(objects.create_router(), rpc_listener));
        // The cleanup asks only the gateways in the map for their downloads. The grace of one that
        // has run for less than `min_duration` outlasts the shutdown.
        let min_duration =
            self.download_grace.checked_sub(*self.shutdown_timeout + SHUTDOWN_MARGIN);
        let (server_handle, server_end) = oneshot::channel::<()>();
        let store = objects.clone();
        let downloads_end = async move {
            let Some(min_duration) = min_duration else { return drop(server_end.await) };
            tokio::select! {
                () = store.wait_for_downloads(min_duration) => {}
                _ = server_end => {}
            }
        };
        let deregistration = tokio::spawn(node.deregister_at_shutdown(node_id, downloads_end));
        let server = serve_s3(options, objects, service, node.wait_for_shutdown());
        tokio::spawn(server).await??;
        drop(server_handle);
        if is_stopping() {
            deregistration.await?;
        }
        Ok(())
    }
}
