//! The S3 endpoint: accepts a bounded number of connections, and drains them at shutdown.

mod handler;
mod limits;
mod workers;

use std::io;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use groupstore_runtime::{StreamWrapper, warn_rate_limited};
use handler::Handler;
use http::StatusCode;
use limits::{Admission, ConnectionLimits};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};
use workers::Workers;

use crate::s3;
use groupstore_http1::{ClientListener, ClientSocket, Connection, Slot, Transport};
use groupstore_object_store::objects::ObjectStore;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A refusal still costs two system calls, and a client may retry at once. Answering no sooner than
/// this bounds the CPU time that each connection can take from admitted requests.
const MIN_REFUSAL_LATENCY: Duration = Duration::from_millis(50);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);

pub struct ServerOptions {
    pub listener: TcpListener,
    pub wrap_stream: Option<StreamWrapper>,
    pub worker_count: NonZeroUsize,
    pub connection_memory_bytes: usize,
}

struct Server {
    handler: Handler,
    limits: ConnectionLimits,
    workers: Workers,
    wrap_stream: Option<StreamWrapper>,
}

struct Client {
    connection: Connection,
    /// The connection's position in the order of arrival.
    number: usize,
    /// How long the next request has already waited for the gateway.
    queue_delay: Duration,
}

/// Serves the S3 API until `shutdown` resolves, and then finishes the requests in progress.
pub async fn serve_s3(
    options: ServerOptions,
    objects: Arc<ObjectStore>,
    service: s3::Service,
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    let listener = ClientListener::new(options.listener)?;
    let server = Arc::new(Server {
        handler: Handler::new(objects, service),
        limits: ConnectionLimits::new(options.connection_memory_bytes),
        workers: Workers::start(options.worker_count)?,
        wrap_stream: options.wrap_stream,
    });
    let serve = async {
        tokio::select! {
            biased;
            () = server.limits.announce_shutdown(shutdown) => {}
            () = server.accept_connections(listener) => {}
        }
        if timeout(DRAIN_TIMEOUT, server.limits.drain_connections()).await.is_err() {
            tracing::warn!("aborting the requests that are still running after {DRAIN_TIMEOUT:?}");
        }
    };
    tokio::select! {
        biased;
        () = server.limits.sweep_periodically(&server.handler.objects) => {}
        () = server.workers.scale_periodically() => {}
        () = serve => {}
    }
    Ok(())
}

impl Server {
    async fn accept_connections(self: &Arc<Self>, listener: ClientListener) {
        for number in 0.. {
            match listener.accept_socket().await {
                Ok(socket) => match self.limits.try_admit_connection() {
                    Some(slot) => self.start_client(socket, slot, number, Duration::ZERO),
                    None => drop(tokio::spawn(self.clone().admit_connection(socket, number))),
                },
                Err(error) => {
                    warn_rate_limited!(%error, "cannot accept an HTTP connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn admit_connection(self: Arc<Self>, socket: ClientSocket, number: usize) {
        let start = Instant::now();
        match self.limits.admit_connection().await {
            Admission::Admitted(slot) => self.start_client(socket, slot, number, start.elapsed()),
            Admission::Refused { timeout: refusal_timeout, _permit } => {
                let mut connection = self.open_connection(socket, None);
                let refuse = async {
                    // A client treats a response that precedes its request as a protocol error.
                    connection.wait_for_request().await;
                    connection.send_response(self.handler.refuse_connection(), true).await?;
                    connection.close().await
                };
                drop(timeout(refusal_timeout, Box::pin(refuse)).await);
            }
        }
    }

    fn open_connection(&self, socket: ClientSocket, slot: Option<Slot>) -> Connection {
        let transport = match &self.wrap_stream {
            Some(wrap_stream) => Transport::Wrapped(wrap_stream(Box::new(socket))),
            None => Transport::Plain(socket),
        };
        Connection::new(transport, slot)
    }

    fn start_client(
        self: &Arc<Self>,
        socket: ClientSocket,
        slot: Slot,
        number: usize,
        queue_delay: Duration,
    ) {
        let connection = self.open_connection(socket, Some(slot));
        let worker = self.workers.find_other_worker(number).expect("no worker accepts");
        self.spawn_client(worker, Client { connection, number, queue_delay });
    }

    fn spawn_client(self: &Arc<Self>, worker: &Handle, client: Client) {
        worker.spawn(self.clone().serve_client(client));
    }

    /// Moves the connection to another worker only between requests.
    async fn serve_client(self: Arc<Self>, mut client: Client) {
        while client.connection.wait_for_request().await {
            if let Some(worker) = self.workers.find_other_worker(client.number) {
                return self.spawn_client(worker, client);
            }
            match self.serve_request(&mut client).await {
                Ok(true) => {}
                Ok(false) => break,
                Err(error) => return tracing::debug!(%error, "HTTP connection failed"),
            }
        }
        drop(client.connection.close().await);
    }

    /// Returns whether the connection can take another request.
    async fn serve_request(&self, client: &mut Client) -> io::Result<bool> {
        let Client { connection, queue_delay, .. } = client;
        let start = Instant::now();
        let response = match connection.read_head().await {
            Ok(Some(ref mut head)) => {
                let (body, queue_delay) = (connection.open_body(), std::mem::take(queue_delay));
                let handler = pin!(self.handler.handle_request(head, body, queue_delay));
                let response = connection.cancel_on_disconnect(handler).await;
                response.ok_or(io::ErrorKind::ConnectionAborted)?
            }
            Ok(None) => return Ok(false),
            Err(error) => self.handler.refuse_head(error),
        };
        if response.status() == StatusCode::SERVICE_UNAVAILABLE {
            let hold = self.handler.objects.hold_refusal(start + MIN_REFUSAL_LATENCY);
            connection.discard_body_during(hold).await;
        }
        connection.send_response(response, self.limits.should_close_connections()).await
    }
}
