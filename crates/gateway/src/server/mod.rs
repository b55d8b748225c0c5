//! The S3 endpoint: accepts a bounded number of connections, and drains them at shutdown.

mod access_log;
mod body_error;
mod capacity;
mod client;
mod handler;
mod limits;
mod metrics;
mod overhead;
mod proxy;
mod record;
mod scaler;
mod workers;

use std::io;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use access_log::AccessLog;
pub(crate) use body_error::{BodyError, DocumentError};
pub use capacity::{Capacity, MIN_DESCRIPTOR_LIMIT};
use client::Arrival;
use futures::FutureExt;
use groupstore_http1::{ClientListener, ConfigurationSelector};
use groupstore_object_store::ObjectStore;
use groupstore_runtime::{Prefetched, warn_rate_limited};
use handler::Handler;
use limits::ConnectionLimits;
pub use proxy::ProxySettings;
pub use record::{Origin, RequestRecord};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};
use workers::Workers;

use crate::Service;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct ServerOptions {
    pub listener: TcpListener,
    /// `None` serves plain HTTP.
    pub tls: Option<ConfigurationSelector>,
    pub worker_count: NonZeroUsize,
    pub capacity: Capacity,
    /// A client that sends and acknowledges no byte of a transfer for this long is disconnected.
    pub stall_timeout: Duration,
    /// How long transfers may continue after the shutdown has begun.
    pub shutdown_timeout: Duration,
    pub proxies: ProxySettings,
    /// A file, or `-` for standard output.
    pub access_log: Option<PathBuf>,
}

struct Server {
    handler: Handler,
    limits: ConnectionLimits,
    workers: Arc<Workers>,
    tls: Option<ConfigurationSelector>,
    proxies: ProxySettings,
}

/// Serves the S3 API until `shutdown` resolves, and then finishes the requests in progress.
pub async fn serve_s3(
    options: ServerOptions,
    objects: Arc<ObjectStore>,
    service: Service,
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    let listener = ClientListener::new(options.listener)?;
    let access_log = options.access_log.map(AccessLog::start).transpose()?;
    let server = Arc::new(Server {
        handler: Handler::new(objects, service, access_log.clone()),
        limits: ConnectionLimits::new(options.capacity, options.stall_timeout),
        workers: Arc::new(Workers::start(options.worker_count)?),
        tls: options.tls,
        proxies: options.proxies,
    });
    let serve = async {
        tokio::select! {
            biased;
            () = server.limits.announce_shutdown(shutdown) => {}
            () = server.accept_connections(listener) => {}
        }
        if timeout(options.shutdown_timeout, server.limits.drain_connections()).await.is_err() {
            tracing::warn!(
                connection_count = server.limits.count_connections(),
                "aborting the transfers that outlasted shutdown_timeout={:?}",
                options.shutdown_timeout
            );
        }
    };
    tokio::select! {
        biased;
        () = server.limits.apply_timeouts() => {}
        () = server.limits.evict_connections() => {}
        () = server.workers.scale_periodically() => {}
        () = server.handler.metrics.remove_idle_labels_periodically() => {}
        () = serve => {}
    }
    if let Some(access_log) = access_log {
        access_log.flush_lines().await;
    }
    Ok(())
}

impl Server {
    async fn accept_connections(self: &Arc<Self>, listener: ClientListener) {
        for number in 0.. {
            let arrival = match listener.accept_socket().await {
                Ok((socket, address)) => Arrival { socket, address },
                Err(error) => {
                    warn_rate_limited!(%error, "cannot accept an HTTP connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let connection = match self.limits.try_acquire_slot() {
                Some(slot) => {
                    Prefetched::new(self.clone().serve_client(arrival, slot, Duration::ZERO))
                        .boxed()
                }
                None => {
                    let permit = self.limits.acquire_overflow_permit().await;
                    self.clone().admit_or_refuse(arrival, permit).boxed()
                }
            };
            self.workers.clone().spawn_connection(number, connection);
        }
    }
}
