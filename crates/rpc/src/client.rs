//! Sends requests, with one lazily opened connection per worker, lane and address.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use groupstore_runtime::{Environment, MAX_WORKER_COUNT, RunningMedian, TraceId, get_worker_index};
use groupstore_types::Payload;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::connection::{CallResult, ClientContext, Connection};
use crate::{ClusterSecret, Lane, Method, RpcError, Transport};

/// A failed connection that no call has replaced for this long belongs to a departed node.
const UNUSED_ADDRESS_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Client(Arc<Pool>);

struct Pool {
    context: Arc<ClientContext>,
    workers: Vec<WorkerConnections>,
}

type Connections = RwLock<FxHashMap<String, Arc<Connection>>>;

/// Aligned so that two workers share no cache line.
#[derive(Default)]
#[repr(align(128))]
struct WorkerConnections {
    lanes: [Connections; Lane::COUNT],
}

impl Client {
    pub fn new(environment: Environment, secret: ClusterSecret) -> Self {
        let workers = (0..MAX_WORKER_COUNT).map(|_| WorkerConnections::default()).collect();
        let context =
            ClientContext { environment, secret, round_trip_time: RunningMedian::default() };
        Self(Arc::new(Pool { context: Arc::new(context), workers }))
    }

    pub fn environment(&self) -> &Environment {
        &self.0.context.environment
    }

    pub fn secret(&self) -> &ClusterSecret {
        &self.0.context.secret
    }

    /// The median, over all connections, of their shortest round trips, which include no queueing.
    /// Zero until a connection has measured one.
    pub fn get_round_trip_time(&self) -> Duration {
        self.0.context.round_trip_time.get()
    }

    /// Waits for the first lookup of each host name, which may take longer than a call's timeout.
    /// A call to a name that does not resolve reports that.
    pub async fn resolve_addresses(&self, addresses: impl IntoIterator<Item = &String>) {
        let network = &self.environment().network;
        join_all(addresses.into_iter().map(|address| network.resolve_address(address))).await;
    }

    pub async fn call<M: Method>(
        &self,
        address: &str,
        message: &M,
        deadline: Instant,
    ) -> Result<M::Response, RpcError> {
        Ok(self.call_with_payload(address, message, Payload::default(), deadline).await?.0)
    }

    /// Sends one request and waits for its response and response payload. Never retries.
    pub async fn call_with_payload<M: Method>(
        &self,
        address: &str,
        message: &M,
        payload: Payload,
        deadline: Instant,
    ) -> CallResult<M> {
        let connection = self.get_connection(address, M::LANE);
        if !connection.is_settled() {
            // Boxed, to keep the future of the common case small.
            Box::pin(connection.wait_until_settled(deadline)).await?;
        }
        let (sender, receiver) = oneshot::channel();
        let completion = |result| drop(sender.send(result));
        connection.start_call(message, payload, Transport::Encrypted, deadline, completion);
        receiver.await.unwrap_or_else(|_| Err(RpcError::Disconnected { address: address.into() }))
    }

    /// Like [`Self::call_with_payload`], but wakes no task. `completion` is called exactly once,
    /// possibly before this returns, and must not block.
    pub fn start_call<M: Method>(
        &self,
        address: &str,
        message: M,
        payload: Payload,
        deadline: Instant,
        completion: impl FnOnce(CallResult<M>) + Send + 'static,
    ) {
        self.start_transfer(address, message, payload, Transport::Encrypted, deadline, completion);
    }

    /// Like [`Self::start_call`], with a choice of how the payloads travel in both directions.
    pub fn start_transfer<M: Method>(
        &self,
        address: &str,
        message: M,
        payload: Payload,
        transport: Transport,
        deadline: Instant,
        completion: impl FnOnce(CallResult<M>) + Send + 'static,
    ) {
        let connection = self.get_connection(address, M::LANE);
        if connection.is_settled() {
            return connection.start_call(&message, payload, transport, deadline, completion);
        }
        tokio::spawn(TraceId::enter_scope(TraceId::get_current(), async move {
            match connection.wait_until_settled(deadline).await {
                Ok(()) => connection.start_call(&message, payload, transport, deadline, completion),
                Err(error) => completion(Err(error)),
            }
        }));
    }

    /// Queues a message that has no response and may be lost. Fails with [`RpcError::QueueFull`]
    /// while more than `max_queued_bytes` wait for the current connection.
    pub fn send<M: Method>(
        &self,
        address: &str,
        message: &M,
        max_queued_bytes: usize,
    ) -> Result<(), RpcError> {
        self.get_connection(address, M::LANE).send_one_way(M::ID, message, max_queued_bytes)
    }

    fn get_connection(&self, address: &str, lane: Lane) -> Arc<Connection> {
        let find_usable = |connections: &FxHashMap<String, Arc<Connection>>| {
            connections.get(address).filter(|connection| !connection.is_replaceable()).cloned()
        };
        let connections = &self.0.workers[get_worker_index()].lanes[lane as usize];
        if let Some(connection) = find_usable(&connections.read()) {
            return connection;
        }
        let mut connections = connections.write();
        find_usable(&connections).unwrap_or_else(|| {
            connections.retain(|_, connection| !connection.has_failed_for(UNUSED_ADDRESS_TIMEOUT));
            let connection = Connection::open(self.0.context.clone(), address);
            connections.insert(address.to_owned(), connection.clone());
            connection
        })
    }
}
