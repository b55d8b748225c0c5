//! The client side of one connection. It is never reopened: the client replaces it.
//!
//! Invariant: every call is resolved by its response, its deadline or the connection's failure.
//! One timer serves the deadlines of all calls.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use groupstore_runtime::{Environment, RunningMedian, Stream, TraceId, warn_rate_limited};
use groupstore_types::{Payload, codec};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::Serialize;
use tokio::sync::{Notify, Semaphore, SetOnce};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::batch::FramePayload;
use crate::frame::{CODE_OK, CODE_PING, Envelope, ONE_WAY_CALL_ID};
use crate::handshake::{HANDSHAKE_TIMEOUT, Side, perform_handshake};
use crate::outbox::{Outbox, OutgoingFrame};
use crate::socket::{ConnectionTasks, SocketReader, SplitStream, split_stream};
use crate::tls::TlsSession;
use crate::{ClusterSecret, Method, RpcError, Transport};

const PING_INTERVAL: Duration = Duration::from_secs(1);
const MAX_UNANSWERED_PINGS: u32 = 3;
/// Of the calls that wait for their responses, and of those that wait for the handshake.
const MAX_CALL_COUNT: usize = 1 << 16;
/// For this long after a failure, calls fail at once instead of reconnecting.
pub const RECONNECT_DELAY: Duration = Duration::from_millis(50);

/// What all connections of a client share.
pub struct ClientContext {
    pub environment: Environment,
    pub secret: ClusterSecret,
    /// Each answered ping adds the shortest round trip of its connection so far.
    pub round_trip_time: RunningMedian,
}

pub struct Connection {
    context: Arc<ClientContext>,
    address: String,
    outbox: Arc<Outbox>,
    /// Set when the handshake has succeeded or the connection has failed.
    settled: SetOnce<()>,
    handshake_waiters: Semaphore,
    state: Mutex<State>,
    /// Signals that `State::next_expiry` has decreased.
    expiry_advanced: Notify,
}

struct Frame {
    code: u16,
    header: Bytes,
    payload: Bytes,
}

/// Takes the connection's address and the outcome. Never called under a lock.
type Completion = Box<dyn FnOnce(&str, Result<Frame, RpcError>) + Send>;

/// The response and its payload.
pub type CallResult<M> = Result<(<M as Method>::Response, Bytes), RpcError>;

struct Waiter {
    completion: Completion,
    deadline: Instant,
}

struct SentPing {
    call_id: u64,
    sent_at: Instant,
}

struct Failure {
    failed_at: Instant,
    reason: String,
}

struct State {
    last_call_id: u64,
    waiters: FxHashMap<u64, Waiter>,
    /// No later than the deadline of any waiter.
    next_expiry: Instant,
    failure: Option<Failure>,
    /// The server's clock read at least `server_time_us` at the local time `received_at`.
    server_time_us: u64,
    received_at: Instant,
    unanswered_ping_count: u32,
    last_ping: Option<SentPing>,
    min_round_trip_time: Duration,
    /// Set once the connection is established, if it has TLS.
    session: Option<Arc<TlsSession>>,
}

fn decode_response<M: Method>(address: &str, frame: Frame) -> CallResult<M> {
    let reason = if frame.code == CODE_OK {
        match codec::decode(&frame.header) {
            Ok(response) => return Ok((response, frame.payload)),
            Err(error) => error.to_string(),
        }
    } else {
        codec::decode(&frame.header).unwrap_or_else(|error| error.to_string())
    };
    Err(RpcError::Failed { address: address.into(), reason })
}

impl Connection {
    pub fn open(context: Arc<ClientContext>, address: &str) -> Arc<Self> {
        let now = Instant::now();
        let connection = Arc::new(Self {
            context,
            address: address.to_owned(),
            outbox: Arc::default(),
            settled: SetOnce::new(),
            handshake_waiters: Semaphore::new(MAX_CALL_COUNT),
            expiry_advanced: Notify::new(),
            state: Mutex::new(State {
                last_call_id: ONE_WAY_CALL_ID,
                waiters: FxHashMap::default(),
                next_expiry: now,
                failure: None,
                server_time_us: 0,
                received_at: now,
                unanswered_ping_count: 0,
                last_ping: None,
                min_round_trip_time: Duration::MAX,
                session: None,
            }),
        });
        let owner = connection.clone();
        tokio::spawn(async move {
            if let Err(error) = owner.run().await {
                if error.kind() == io::ErrorKind::InvalidData {
                    warn_rate_limited!(address = owner.address, %error, "closed an RPC connection");
                }
                owner.close(error.to_string());
            }
        });
        connection
    }

    pub fn is_replaceable(&self) -> bool {
        self.has_failed_for(RECONNECT_DELAY)
    }

    pub fn has_failed_for(&self, duration: Duration) -> bool {
        let state = self.state.lock();
        state.failure.as_ref().is_some_and(|failure| failure.failed_at.elapsed() >= duration)
    }

    pub fn is_settled(&self) -> bool {
        self.settled.initialized()
    }

    pub async fn wait_until_settled(&self, deadline: Instant) -> Result<(), RpcError> {
        let Ok(_permit) = self.handshake_waiters.try_acquire() else {
            return Err(RpcError::QueueFull { address: self.address.clone() });
        };
        timeout_at(deadline, self.settled.wait()).await.copied().map_err(|error| {
            RpcError::Unreachable { address: self.address.clone(), reason: error.to_string() }
        })
    }

    /// Queues a request on a settled connection. Its deadline is translated to the server's
    /// clock so that it passes there no later than `deadline` passes here.
    pub fn start_call<M: Method>(
        &self,
        header: &M,
        payload: Payload,
        transport: Transport,
        deadline: Instant,
        completion: impl FnOnce(CallResult<M>) + Send + 'static,
    ) {
        let mut state = self.state.lock();
        if let Err(error) = self.check_writable(&state) {
            drop(state);
            return completion(Err(error));
        }
        let completion: Completion = Box::new(move |address, result| {
            completion(result.and_then(|frame| decode_response::<M>(address, frame)))
        });
        state.last_call_id += 1;
        let call_id = state.last_call_id;
        state.waiters.insert(call_id, Waiter { completion, deadline });
        if deadline < state.next_expiry {
            state.next_expiry = deadline;
            self.expiry_advanced.notify_one();
        }
        let server_time_us =
            state.server_time_us + deadline.duration_since(state.received_at).as_micros() as u64;
        let trace_id = TraceId::get_current();
        let envelope = Envelope { code: M::ID, call_id, server_time_us, trace_id, transport };
        let payload = FramePayload::Bytes(payload);
        let frame = OutgoingFrame { envelope, header, payload, session: state.session.as_deref() };
        self.outbox.send_frame(frame);
    }

    pub fn send_one_way(
        &self,
        code: u16,
        header: &impl Serialize,
        max_queued_bytes: usize,
    ) -> Result<(), RpcError> {
        self.check_writable(&self.state.lock())?;
        if self.outbox.get_queued_bytes() > max_queued_bytes {
            return Err(RpcError::QueueFull { address: self.address.clone() });
        }
        let envelope = Envelope::new(code, ONE_WAY_CALL_ID, 0);
        let payload = FramePayload::default();
        self.outbox.send_frame(OutgoingFrame { envelope, header, payload, session: None });
        Ok(())
    }

    fn check_writable(&self, state: &State) -> Result<(), RpcError> {
        if let Some(Failure { reason, .. }) = &state.failure {
            Err(RpcError::Unreachable { address: self.address.clone(), reason: reason.clone() })
        } else if self.outbox.is_full() || state.waiters.len() >= MAX_CALL_COUNT {
            Err(RpcError::QueueFull { address: self.address.clone() })
        } else {
            Ok(())
        }
    }

    async fn open_stream(&self) -> io::Result<Box<dyn Stream>> {
        let ClientContext { environment, secret, .. } = &*self.context;
        let connect = async {
            let mut stream = environment.network.connect(&self.address).await?;
            perform_handshake(&mut stream, Side::Client, secret, environment).await?;
            Ok(stream)
        };
        timeout(HANDSHAKE_TIMEOUT, connect).await?
    }

    async fn run(self: &Arc<Self>) -> io::Result<()> {
        let network = &self.context.environment.network;
        // The lookup has the resolver's own timeouts, which pass over a name server that is down.
        network.resolve_address(&self.address).await?;
        let address_change = network.watch_address(&self.address);
        let SplitStream { reader, writer, link } = split_stream(self.open_stream().await?)?;
        {
            let mut state = self.state.lock();
            state.received_at = Instant::now();
            state.session = link.session;
        }
        // Before any call, so that the first round trip includes no queue.
        self.send_ping()?;
        self.settled.set(()).expect("a connection is established once");
        let mut tasks = ConnectionTasks::default();
        let outbox = self.outbox.clone();
        tasks.spawn(async move { outbox.write_frames(writer).await });
        tasks.spawn(self.clone().read_responses(reader));
        tasks.spawn(self.clone().send_pings());
        tasks.spawn(self.clone().expire_calls());
        // After an outdated lookup, another node of the cluster may be answering the pings.
        if let Some(address_change) = address_change {
            tasks.spawn(async {
                address_change.await;
                Err(io::Error::other("the host name has other IP addresses now"))
            });
        }
        tasks.wait_for_first().await
    }

    async fn read_responses(self: Arc<Self>, mut reader: SocketReader) -> io::Result<()> {
        loop {
            let head = reader.read_head().await?;
            let payload = reader.read_payload(&head).await?;
            let Envelope { code, call_id, server_time_us, .. } = head.envelope;
            let now = Instant::now();
            let mut state = self.state.lock();
            // A delayed response gives a loose bound, so keep the previous bound where it is
            // tighter. Aging it by 99.9% of the local interval tolerates that much clock drift.
            let elapsed_us = now.duration_since(state.received_at).as_micros() as u64;
            if server_time_us >= state.server_time_us + elapsed_us * 999 / 1000 {
                state.server_time_us = server_time_us;
                state.received_at = now;
            }
            state.unanswered_ping_count = 0;
            if let Some(ping) = state.last_ping.take_if(|ping| ping.call_id == call_id) {
                state.min_round_trip_time = state.min_round_trip_time.min(now - ping.sent_at);
                self.context.round_trip_time.record_sample(state.min_round_trip_time);
            }
            let waiter = state.waiters.remove(&call_id);
            drop(state);
            if let Some(waiter) = waiter {
                (waiter.completion)(
                    &self.address,
                    Ok(Frame { code, header: head.header, payload }),
                );
            }
        }
    }

    async fn expire_calls(self: Arc<Self>) -> io::Result<()> {
        loop {
            let next_expiry = self.remove_expired_waiters();
            let _ = timeout_at(next_expiry, self.expiry_advanced.notified()).await;
        }
    }

    /// Returns the time at which to call it again.
    fn remove_expired_waiters(&self) -> Instant {
        let now = Instant::now();
        let mut state = self.state.lock();
        let mut expired_waiters = Vec::new();
        if state.next_expiry <= now {
            expired_waiters.extend(state.waiters.extract_if(|_, waiter| waiter.deadline <= now));
            let deadlines = state.waiters.values().map(|waiter| waiter.deadline);
            state.next_expiry = deadlines.fold(now + PING_INTERVAL, Instant::min);
        }
        let next_expiry = state.next_expiry;
        drop(state);
        self.fail_waiters(expired_waiters, |address| RpcError::Timeout { address });
        next_expiry
    }

    fn fail_waiters(
        &self,
        waiters: impl IntoIterator<Item = (u64, Waiter)>,
        create_error: fn(String) -> RpcError,
    ) {
        for (_, waiter) in waiters {
            (waiter.completion)(&self.address, Err(create_error(self.address.clone())));
        }
    }

    /// Detects a peer that vanished without closing the connection, and lets the peer detect that too.
    async fn send_pings(self: Arc<Self>) -> io::Result<()> {
        loop {
            sleep(PING_INTERVAL).await;
            self.send_ping()?;
        }
    }

    fn send_ping(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.unanswered_ping_count == MAX_UNANSWERED_PINGS {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "no response to pings"));
        }
        state.unanswered_ping_count += 1;
        state.last_call_id += 1;
        state.last_ping = Some(SentPing { call_id: state.last_call_id, sent_at: Instant::now() });
        let envelope = Envelope::new(CODE_PING, state.last_call_id, 0);
        let payload = FramePayload::default();
        self.outbox.send_frame(OutgoingFrame { envelope, header: &(), payload, session: None });
        Ok(())
    }

    fn close(&self, reason: String) {
        tracing::debug!(address = self.address, reason, "connection closed");
        let mut state = self.state.lock();
        state.failure = Some(Failure { failed_at: Instant::now(), reason });
        let waiters = std::mem::take(&mut state.waiters);
        drop(state);
        self.fail_waiters(waiters, |address| RpcError::Disconnected { address });
        self.outbox.discard_frames();
        if !self.settled.initialized() {
            self.settled.set(()).expect("only the connection's task sets it");
        }
    }
}
