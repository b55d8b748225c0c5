//! Accepts connections and dispatches requests to handlers.

use std::fmt::Display;
use std::io;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use groupstore_runtime::{Environment, FileRange, Listener, Stream, TraceId, warn_rate_limited};
use groupstore_types::{Payload, codec};
use rustc_hash::FxHashMap;
use serde::Serialize;
use tokio::io::AsyncRead;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::batch::{FramePayload, MIN_ZERO_COPY_LENGTH};
use crate::frame::{
    CODE_FAILED, CODE_OK, CODE_PING, Envelope, Frame, FrameReader, ONE_WAY_CALL_ID,
};
use crate::handshake::{HANDSHAKE_TIMEOUT, Side, perform_handshake};
use crate::outbox::{Delivery, Outbox};
use crate::socket::split_stream;
use crate::{ClusterSecret, Method};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const READ_AHEAD_LENGTH: usize = 256 << 10;
const MAX_TASKS_PER_METHOD: usize = 4096;

pub struct Request<M> {
    pub message: M,
    /// Shares the connection's read buffer: copy it before keeping it for long.
    pub payload: Bytes,
    /// On this process's clock, and no later than the moment at which the caller stops waiting.
    /// Meaningless for a one-way message.
    pub deadline: Instant,
}

struct Session {
    outbox: Outbox,
    accepted_at: Instant,
    is_plain_tcp: bool,
}

/// The obligation to answer one call. Dropping it sends an error, so no caller is left waiting.
struct Reply {
    session: Arc<Session>,
    call_id: u64,
    trace_id: Option<TraceId>,
}

impl Reply {
    fn send(&mut self, code: u16, header: &impl Serialize, payload: FramePayload) {
        let call_id = std::mem::replace(&mut self.call_id, ONE_WAY_CALL_ID);
        if call_id != ONE_WAY_CALL_ID {
            let server_time_us = self.session.accepted_at.elapsed().as_micros() as u64;
            self.session.outbox.push_frame(
                Envelope::new(code, call_id, server_time_us),
                header,
                payload,
                Delivery::Immediate,
            );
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
        self.0.send(CODE_OK, response, FramePayload::Copied(payload));
    }

    /// Whether [`Self::respond_with_file`] is possible, and cheaper than a copy of `length` bytes.
    pub fn prefers_file(&self, length: usize) -> bool {
        self.0.session.is_plain_tcp && length >= MIN_ZERO_COPY_LENGTH
    }

    /// The payload is whatever `range` holds when it is transmitted, so the caller must verify it.
    /// If the range cannot be read, the connection closes.
    pub fn respond_with_file(mut self, response: &M::Response, range: FileRange) {
        self.0.send(CODE_OK, response, FramePayload::File(range));
    }
}

type Handler = Box<dyn Fn(Frame, Reply) + Send + Sync>;

#[derive(Default)]
pub struct Router {
    handlers: FxHashMap<u16, Handler>,
}

impl Router {
    /// `handler` runs on the connection's task, in arrival order, and must not block.
    pub fn add_handler<M: Method>(
        &mut self,
        handler: impl Fn(Request<M>, Responder<M>) + Send + Sync + 'static,
    ) {
        let decode_and_handle =
            move |frame: Frame, mut reply: Reply| match codec::decode(&frame.header) {
                Ok(message) => {
                    let deadline = reply.session.accepted_at
                        + Duration::from_micros(frame.envelope.server_time_us);
                    let request = Request { message, payload: frame.payload, deadline };
                    handler(request, Responder(reply, PhantomData));
                }
                Err(error) => reply.send_failure(&error.to_string()),
            };
        let previous = self.handlers.insert(M::ID, Box::new(decode_and_handle));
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
        let permits = Arc::new(Semaphore::new(MAX_TASKS_PER_METHOD));
        self.add_handler(move |request, mut responder: Responder<M>| {
            let Ok(permit) = permits.clone().try_acquire_owned() else {
                return responder.0.send_failure("too many concurrent requests");
            };
            let response =
                TraceId::enter_scope(responder.0.trace_id, handler(state.clone(), request));
            tokio::spawn(async move {
                responder.respond(&response.await);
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
        let router = Arc::new(self);
        loop {
            let stream = match listener.accept().await {
                Ok(stream) => stream,
                Err(error) => {
                    warn_rate_limited!(%error, "cannot accept an RPC connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let (router, environment, secret) =
                (router.clone(), environment.clone(), secret.clone());
            tokio::spawn(async move {
                match router.serve_connection(stream, &environment, &secret).await {
                    Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                        warn_rate_limited!(%error, "refused an RPC connection");
                    }
                    result => tracing::debug!(?result, "RPC connection ended"),
                }
            });
        }
    }

    async fn serve_connection(
        &self,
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
        let (reader, writer) = split_stream(stream);
        let is_plain_tcp = writer.is_plain_tcp();
        let session = Arc::new(Session { outbox: Outbox::default(), accepted_at, is_plain_tcp });
        tokio::select! {
            biased;
            result = session.outbox.write_frames(writer) => result,
            result = self.read_requests(reader, &session) => result,
        }
    }

    async fn read_requests(
        &self,
        reader: impl AsyncRead + Unpin,
        session: &Arc<Session>,
    ) -> io::Result<()> {
        let mut reader = FrameReader::new(reader, READ_AHEAD_LENGTH);
        loop {
            session.outbox.wait_for_capacity().await;
            let frame = reader.read_frame().await?;
            let Envelope { code, call_id, trace_id, .. } = frame.envelope;
            let mut reply = Reply { session: session.clone(), call_id, trace_id };
            match self.handlers.get(&code) {
                Some(handler) => handler(frame, reply),
                None if code == CODE_PING => reply.send(CODE_OK, &(), FramePayload::default()),
                None => {
                    reply.send_failure(&format!("this node does not serve method_id={code:#x}"))
                }
            }
        }
    }
}
