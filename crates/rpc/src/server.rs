//! Accepts connections and dispatches requests to handlers.

use std::fmt::Display;
use std::io;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use groupstore_runtime::{Environment, FileRange, Listener, Stream, TraceId, warn_rate_limited};
use groupstore_types::{Payload, codec};
use rustc_hash::FxHashMap;
use serde::Serialize;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::batch::FramePayload;
use crate::frame::{CODE_FAILED, CODE_OK, CODE_PING, Envelope, ONE_WAY_CALL_ID};
use crate::handshake::{HANDSHAKE_TIMEOUT, Side, perform_handshake};
use crate::outbox::{Outbox, OutgoingFrame};
use crate::reader::Head;
use crate::socket::{ConnectionTasks, Link, SocketReader, SplitStream, split_stream};
use crate::{ClusterSecret, Method, Transport};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);
const MIN_ALLOCATED_LENGTH: usize = 4 << 10;
const MAX_TASKS_PER_METHOD: usize = 4096;

pub struct Request<M> {
    pub message: M,
    pub payload: Bytes,
    /// On this process's clock, and no later than the moment at which the caller stops waiting.
    /// Meaningless for a one-way message.
    pub deadline: Instant,
}

struct Session {
    outbox: Outbox,
    accepted_at: Instant,
    link: Link,
    /// Whether a request arrived since the last check for silence.
    has_received: AtomicBool,
}

/// The obligation to answer one call. Dropping it sends an error, so no caller is left waiting.
struct Reply {
    session: Arc<Session>,
    call_id: u64,
    trace_id: Option<TraceId>,
    transport: Transport,
}

impl Reply {
    fn send(&mut self, code: u16, header: &impl Serialize, payload: FramePayload) {
        let call_id = std::mem::replace(&mut self.call_id, ONE_WAY_CALL_ID);
        if call_id != ONE_WAY_CALL_ID {
            let server_time_us = self.session.accepted_at.elapsed().as_micros() as u64;
            let transport = self.transport;
            let envelope = Envelope { transport, ..Envelope::new(code, call_id, server_time_us) };
            let Session { outbox, link, .. } = &*self.session;
            let session = link.session.as_deref();
            outbox.send_frame(OutgoingFrame { envelope, header, payload, session });
        }
    }

    fn send_failure(&mut self, reason: &str) {
        if self.call_id != ONE_WAY_CALL_ID {
            self.log_failure(&reason);
            self.send(CODE_FAILED, &reason, FramePayload::default());
        }
    }

    fn log_failure(&self, error: &dyn Display) {
        if let Some(request_id) = self.trace_id {
            warn_rate_limited!(%request_id, %error, "an RPC of an S3 request failed");
        }
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        self.send_failure("the request was dropped");
    }
}

/// Answers one request, from any task or thread. If dropped, the caller gets
/// [`RpcError::Failed`](crate::RpcError::Failed).
pub struct Responder<M>(Reply, PhantomData<M>);

impl<M: Method> Responder<M> {
    pub fn respond(self, response: &M::Response) {
        self.respond_with_payload(response, Payload::default());
    }

    pub fn respond_with_payload(mut self, response: &M::Response, payload: Payload) {
        if let Some(error) = M::find_failure(response) {
            self.0.log_failure(error);
        }
        self.0.send(CODE_OK, response, FramePayload::Bytes(payload));
    }

    /// Whether [`Self::respond_with_file`] is possible, and cheaper than a copy of `length` bytes.
    pub fn prefers_file(&self, length: usize) -> bool {
        self.0.session.link.prefers_file(self.0.transport, length)
    }

    /// The payload is whatever `range` holds when it is transmitted, so the caller must verify it.
    /// If the range cannot be read, the connection closes.
    pub fn respond_with_file(mut self, response: &M::Response, range: FileRange) {
        self.0.send(CODE_OK, response, FramePayload::File(range));
    }
}

/// Takes the encoded header and the payload's length.
type Allocator = Box<dyn Fn(&[u8], usize) -> Option<BytesMut> + Send + Sync>;
/// Takes a payload in either a buffer of its own or the one from its [`Allocator`].
type Handler = Box<dyn Fn(Head, Bytes, Option<BytesMut>, Reply) + Send + Sync>;

struct Route {
    allocator: Option<Allocator>,
    handler: Handler,
}

#[derive(Default)]
pub struct Router {
    routes: FxHashMap<u16, Route>,
}

impl Router {
    /// `handler` runs on the connection's task, in arrival order, and must not block.
    pub fn add_handler<M: Method>(
        &mut self,
        handler: impl Fn(Request<M>, Responder<M>) + Send + Sync + 'static,
    ) {
        self.add_route(None, move |request, _, responder| handler(request, responder));
    }

    /// Like [`Self::add_handler`], and lets `allocate(message, payload_length)` supply the buffer for
    /// a payload of at least 4 KiB. The payload is appended to that buffer, whose remaining capacity
    /// may be overwritten, and `handler` gets it instead of [`Request::payload`].
    pub fn add_handler_with_buffer<M: Method>(
        &mut self,
        allocate: impl Fn(&M, usize) -> Option<BytesMut> + Send + Sync + 'static,
        handler: impl Fn(Request<M>, Option<BytesMut>, Responder<M>) + Send + Sync + 'static,
    ) {
        let allocator = move |header: &[u8], length| allocate(&codec::decode(header).ok()?, length);
        self.add_route(Some(Box::new(allocator)), handler);
    }

    fn add_route<M: Method>(
        &mut self,
        allocator: Option<Allocator>,
        handler: impl Fn(Request<M>, Option<BytesMut>, Responder<M>) + Send + Sync + 'static,
    ) {
        let decode_and_handle = move |head: Head, payload, buffer, mut reply: Reply| {
            match codec::decode(&head.header) {
                Ok(message) => {
                    let deadline = reply.session.accepted_at
                        + Duration::from_micros(head.envelope.server_time_us);
                    let request = Request { message, payload, deadline };
                    handler(request, buffer, Responder(reply, PhantomData));
                }
                Err(error) => reply.send_failure(&error.to_string()),
            }
        };
        let route = Route { allocator, handler: Box::new(decode_and_handle) };
        let previous = self.routes.insert(M::ID, route);
        assert!(previous.is_none(), "method_id={:#x} has two handlers", M::ID);
    }

    /// Runs `handler(state, request)` in a new task for each request.
    pub fn add_async_handler<M: Method, S: Clone + Send + Sync + 'static, F>(
        &mut self,
        state: &S,
        handler: impl Fn(S, Request<M>) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = M::Response> + Send + 'static,
    {
        let state = state.clone();
        self.add_task_handler(move |request, responder: Responder<M>| {
            let response = handler(state.clone(), request);
            let response = TraceId::enter_scope(responder.0.trace_id, response);
            async move { responder.respond(&response.await) }
        });
    }

    /// Like [`Self::add_async_handler`], but the task responds itself, so it can send a payload.
    pub fn add_task_handler<M: Method, F: Future<Output = ()> + Send + 'static>(
        &mut self,
        handler: impl Fn(Request<M>, Responder<M>) -> F + Send + Sync + 'static,
    ) {
        let permits = Arc::new(Semaphore::new(MAX_TASKS_PER_METHOD));
        self.add_handler(move |request, mut responder: Responder<M>| {
            let Ok(permit) = permits.clone().try_acquire_owned() else {
                return responder.0.send_failure("too many concurrent requests");
            };
            let task = handler(request, responder);
            tokio::spawn(async move {
                task.await;
                drop(permit);
            });
        });
    }

    /// Serves connections until the future is dropped.
    pub async fn serve(
        self,
        listener: Box<dyn Listener>,
        environment: Environment,
        secret: ClusterSecret,
    ) {
        self.serve_listener(&*listener, &environment, &secret).await
    }

    /// Like [`Self::serve`]. Dropping the future closes its connections, and leaves `listener` to
    /// another router.
    pub async fn serve_listener(
        self,
        listener: &dyn Listener,
        environment: &Environment,
        secret: &ClusterSecret,
    ) {
        let router = Arc::new(self);
        let mut connections = JoinSet::new();
        loop {
            while connections.try_join_next().is_some() {}
            let stream = match listener.accept().await {
                Ok(stream) => stream,
                Err(error) => {
                    warn_rate_limited!(%error, "cannot accept an RPC connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let router = router.clone();
            let environment = environment.clone();
            let secret = secret.clone();
            connections.spawn(async move {
                match router.serve_connection(stream, &environment, &secret).await {
                    Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                        warn_rate_limited!(%error, "refused an RPC connection");
                    }
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                        warn_rate_limited!(%error, "closed an RPC connection");
                    }
                    result => tracing::debug!(?result, "RPC connection ended"),
                }
            });
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        mut stream: Box<dyn Stream>,
        environment: &Environment,
        secret: &ClusterSecret,
    ) -> io::Result<()> {
        let accepted_at = Instant::now();
        timeout(
            HANDSHAKE_TIMEOUT,
            perform_handshake(&mut stream, Side::Server, secret, environment),
        )
        .await??;
        let SplitStream { reader, writer, link } = split_stream(stream)?;
        let outbox = Outbox::default();
        let has_received = AtomicBool::new(false);
        let session = Arc::new(Session { outbox, accepted_at, link, has_received });
        let mut tasks = ConnectionTasks::default();
        tasks.spawn(self.read_requests(reader, session.clone()));
        tasks.spawn(detect_silence(session.clone()));
        tasks.spawn(async move { session.outbox.write_frames(writer).await });
        tasks.wait_for_first().await
    }

    async fn read_requests(
        self: Arc<Self>,
        mut reader: SocketReader,
        session: Arc<Session>,
    ) -> io::Result<()> {
        loop {
            session.outbox.wait_for_capacity().await;
            let head = reader.read_head().await?;
            session.has_received.store(true, Relaxed);
            let Envelope { code, call_id, trace_id, transport, .. } = head.envelope;
            let route = self.routes.get(&code);
            let mut buffer = route
                .and_then(|route| route.allocator.as_ref())
                .filter(|_| head.payload_length >= MIN_ALLOCATED_LENGTH)
                .and_then(|allocate| allocate(&head.header, head.payload_length));
            let payload = match &mut buffer {
                Some(buffer) => {
                    reader.append_payload(&head, buffer).await.map(|()| Bytes::new())?
                }
                None => reader.read_payload(&head).await?,
            };
            let mut reply = Reply { session: session.clone(), call_id, trace_id, transport };
            match route {
                Some(route) => (route.handler)(head, payload, buffer, reply),
                None if code == CODE_PING => reply.send(CODE_OK, &(), FramePayload::default()),
                None => {
                    reply.send_failure(&format!("this node does not serve method_id={code:#x}"))
                }
            }
        }
    }
}

/// Fails when no request arrived for [`SILENCE_TIMEOUT`]. A live client pings every second, so
/// this one has vanished, or reads no responses.
async fn detect_silence(session: Arc<Session>) -> io::Result<()> {
    loop {
        sleep(SILENCE_TIMEOUT).await;
        if !session.has_received.swap(false, Relaxed) {
            let message = format!("the client sent nothing for {SILENCE_TIMEOUT:?}");
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
    }
}
