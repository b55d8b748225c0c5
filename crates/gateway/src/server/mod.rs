//! The HTTP/1.1 server: accepts a bounded number of connections, and drains them at shutdown.

mod body;
mod handler;
mod pacing;
mod repoll;
mod stall;
mod stream;

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use groupstore_runtime::{Listener, Stream, warn_rate_limited};
use handler::{CLOSE_CONNECTION, Handler, get_content_length};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use repoll::repoll_when_woken;
use stall::STALL_TIMEOUT;
use stream::ClientStream;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

use crate::objects::ObjectStore;
use crate::s3;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Also closes idle connections.
const HEADER_READ_TIMEOUT: Duration = Duration::from_secs(120);
/// Bounds a connection's read buffer, and so a request's headers.
const MAX_BUFFER_LENGTH: usize = 32 << 10;
/// A request holds one read buffer for its headers, and another for its body.
const MEMORY_BYTES_PER_CONNECTION: usize = 2 * MAX_BUFFER_LENGTH + (24 << 10);
/// At shutdown, busy clients get this long to see `Connection: close` before idle connections are
/// closed, which could race with their next request.
const CLOSE_NOTICE_DURATION: Duration = Duration::from_millis(500);
/// Near the connection limit, a connection is closed after this many sweeps without a transfer,
/// which together take longer than a request's timeout.
const MAX_INACTIVE_SWEEP_COUNT: u32 = 4;
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);

struct Server {
    handler: Handler,
    max_connection_count: usize,
    connection_permits: Arc<Semaphore>,
    is_draining: AtomicBool,
    sweeps: watch::Sender<()>,
}

/// Serves the S3 API until `shutdown` resolves, and then finishes the requests in progress.
pub async fn serve_s3(
    listener: Box<dyn Listener>,
    objects: Arc<ObjectStore>,
    service: Arc<s3::Service>,
    connection_memory_bytes: usize,
    shutdown: impl Future<Output = ()>,
) {
    let max_connection_count = connection_memory_bytes / MEMORY_BYTES_PER_CONNECTION;
    let server = Arc::new(Server {
        handler: Handler::new(objects, service),
        max_connection_count,
        connection_permits: Arc::new(Semaphore::new(max_connection_count)),
        is_draining: false.into(),
        sweeps: watch::Sender::new(()),
    });
    // Each connection holds a receiver, and closes when it is signaled.
    let connections = watch::Sender::new(());
    let announce_shutdown = async {
        shutdown.await;
        server.is_draining.store(true, Relaxed);
        if connections.receiver_count() > 0 {
            sleep(CLOSE_NOTICE_DURATION).await;
        }
    };
    tokio::select! {
        biased;
        () = announce_shutdown => {}
        () = server.signal_sweeps() => {}
        () = server.accept_connections(listener, &connections) => {}
    }
    connections.send_replace(());
    if timeout(DRAIN_TIMEOUT, connections.closed()).await.is_err() {
        tracing::warn!("aborting the requests that are still running after {DRAIN_TIMEOUT:?}");
    }
}

impl Server {
    async fn accept_connections(
        self: &Arc<Self>,
        listener: Box<dyn Listener>,
        connections: &watch::Sender<()>,
    ) {
        while let Ok(permit) = self.connection_permits.clone().acquire_owned().await {
            match listener.accept().await {
                Ok(stream) => {
                    let (server, shutdown) = (self.clone(), connections.subscribe());
                    tokio::spawn(async move {
                        let is_active = AtomicBool::new(true);
                        tokio::select! {
                            biased;
                            () = server.serve_connection(stream, shutdown, &is_active) => {}
                            () = server.wait_for_eviction(&is_active) => {}
                        }
                        drop(permit);
                    });
                }
                Err(error) => {
                    warn_rate_limited!(%error, "cannot accept an HTTP connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    fn is_near_limit(&self) -> bool {
        self.connection_permits.available_permits() < self.max_connection_count / 10
    }

    async fn signal_sweeps(&self) {
        loop {
            sleep(SWEEP_INTERVAL).await;
            self.sweeps.send_if_modified(|()| self.is_near_limit());
        }
    }

    async fn wait_for_eviction(&self, is_active: &AtomicBool) {
        let (mut sweeps, mut inactive_count) = (self.sweeps.subscribe(), 0);
        while inactive_count < MAX_INACTIVE_SWEEP_COUNT && sweeps.changed().await.is_ok() {
            inactive_count = if is_active.swap(false, Relaxed) { 0 } else { inactive_count + 1 };
        }
    }

    /// Near the connection limit, connections are not kept alive, so that new clients get in.
    fn should_close_connections(&self) -> bool {
        let is_near_limit = self.is_near_limit();
        if is_near_limit {
            warn_rate_limited!(
                max_connection_count = self.max_connection_count,
                "near the connection limit; raise --memory-budget"
            );
        }
        is_near_limit || self.is_draining.load(Relaxed)
    }

    async fn serve_connection(
        &self,
        stream: Box<dyn Stream>,
        mut shutdown: watch::Receiver<()>,
        is_active: &AtomicBool,
    ) {
        let response_size = &AtomicU64::new(0);
        let should_evict =
            || self.handler.objects.should_evict_download(response_size.load(Relaxed));
        let mut stream = ClientStream::new(stream, should_evict, is_active);
        let service = service_fn(move |request| async move {
            let mut response =
                self.handler.handle_request(request).await.map_err(io::Error::other)?;
            response_size.store(get_content_length(response.headers()), Relaxed);
            if self.should_close_connections() {
                response.headers_mut().insert(http::header::CONNECTION, CLOSE_CONNECTION);
            }
            io::Result::Ok(response)
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_READ_TIMEOUT)
            .max_buf_size(MAX_BUFFER_LENGTH)
            .serve_connection(TokioIo::new(&mut stream), service);
        let serve_requests = async move {
            let mut connection = pin!(connection);
            tokio::select! {
                biased;
                result = repoll_when_woken(&mut connection) => return result,
                _ = shutdown.changed() => connection.as_mut().graceful_shutdown(),
            }
            connection.await
        };
        match serve_requests.await {
            Err(error) if !error.is_parse() => tracing::debug!(%error, "HTTP connection failed"),
            // Unread bytes would turn the close into a reset, so read until the client closes.
            _ => drop(
                timeout(STALL_TIMEOUT, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await,
            ),
        }
    }
}
