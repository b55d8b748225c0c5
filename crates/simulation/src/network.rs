//! In-memory TCP between simulated hosts. An address is a host's name.
//!
//! Invariant: bytes move only in [`Fabric::deliver_packets`], between two steps of the processes.
//! A connection keeps its order, and a partition holds its packets until it heals. Messages are
//! reordered across connections, and lost when a connection is reset or abandoned. A write blocks
//! while the receiver has not read [`Fabric::socket_buffer_bytes`] of the earlier ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::Hash;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::task::AtomicWaker;
use groupstore_runtime::{Listener, Network, Stream};
use parking_lot::Mutex;
use rustc_hash::FxHasher;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::random::Random;

/// The indexes of a sending and a receiving host.
pub type Link = (usize, usize);

#[derive(Debug, Default, Clone, Copy)]
pub struct NetworkCondition {
    pub delay_probability: f64,
    /// The chance that a request is delivered again later, which real TCP never does.
    pub duplicate_probability: f64,
}

enum Packet {
    /// Carries the server's end of a new connection.
    Connect(SimulatedStream),
    /// Empty for the acceptance of a connection.
    Data(Bytes),
    Close,
}

/// One direction of a connection. The other one has this one's ID with the lowest bit inverted.
struct Pipe {
    link: Link,
    receiver: UnboundedSender<Bytes>,
    /// Each with its earliest arrival time.
    packets: VecDeque<(Duration, Packet)>,
}

/// The state that all hosts share.
#[derive(Default)]
pub struct Fabric {
    pub now: Duration,
    pub host_names: Vec<String>,
    pub blocked_links: BTreeSet<Link>,
    /// Hosts without power, which neither close nor refuse connections.
    pub silent_hosts: BTreeSet<usize>,
    pub condition: NetworkCondition,
    pub discards_writes: bool,
    /// The capacity of each direction of a connection. `None` is unlimited.
    pub socket_buffer_bytes: Option<usize>,
    /// Covers every delivered byte and its arrival time.
    pub traffic_hash: FxHasher,
    listeners: BTreeMap<usize, UnboundedSender<SimulatedStream>>,
    pipes: BTreeMap<u64, Pipe>,
    busy_pipe_ids: BTreeSet<u64>,
    next_pipe_id: u64,
}

impl Fabric {
    pub fn deliver_packets(fabric: &Mutex<Self>, now: Duration) {
        let mut state = fabric.lock();
        state.now = now;
        let mut connections = Vec::new();
        for pipe_id in std::mem::take(&mut state.busy_pipe_ids) {
            state.drain_pipe(pipe_id, &mut connections);
        }
        // Dropping a stream takes the lock.
        drop(state);
        for (listener, stream) in connections {
            if let Some(listener) = listener.filter(|listener| !listener.is_closed()) {
                stream.send_packet(Packet::Data(Bytes::new()));
                drop(listener.send(stream));
            }
        }
    }

    fn drain_pipe(
        &mut self,
        pipe_id: u64,
        connections: &mut Vec<(Option<UnboundedSender<SimulatedStream>>, SimulatedStream)>,
    ) {
        let pipe = self.pipes.get_mut(&pipe_id).expect("a busy pipe exists");
        let (source, destination) = pipe.link;
        let is_open = !self.blocked_links.contains(&pipe.link)
            && !self.silent_hosts.contains(&source)
            && !self.silent_hosts.contains(&destination);
        while let Some((_, packet)) =
            pipe.packets.pop_front_if(|(arrival, _)| is_open && *arrival <= self.now)
        {
            match packet {
                Packet::Connect(stream) => {
                    connections.push((self.listeners.get(&destination).cloned(), stream))
                }
                Packet::Data(bytes) => {
                    (self.now, pipe_id, &bytes).hash(&mut self.traffic_hash);
                    drop(pipe.receiver.send(bytes));
                }
                Packet::Close => return drop(self.pipes.remove(&pipe_id)),
            }
        }
        if !pipe.packets.is_empty() {
            self.busy_pipe_ids.insert(pipe_id);
        }
    }

    /// Delays the packets in flight on `link`, which those of other connections then overtake.
    pub fn delay_packets(&mut self, link: Link, delay: Duration) {
        for pipe in self.pipes.values_mut().filter(|pipe| pipe.link == link) {
            pipe.packets.iter_mut().for_each(|(arrival, _)| *arrival = self.now + delay);
        }
    }

    /// Ends every stream that `host_index` reads. What it has already sent still arrives.
    pub fn reset_connections(&mut self, host_index: usize) {
        for pipe in self.pipes.values_mut().filter(|pipe| pipe.link.1 == host_index) {
            pipe.receiver = unbounded_channel().0;
        }
    }
}

#[derive(Clone)]
pub struct SimulatedNetwork {
    pub fabric: Arc<Mutex<Fabric>>,
    pub host_index: usize,
    pub random: Random,
}

impl SimulatedNetwork {
    /// Returns the client's and the server's end.
    fn create_streams(&self, address: &str) -> io::Result<[SimulatedStream; 2]> {
        let mut fabric = self.fabric.lock();
        let server_index = (fabric.host_names.iter().position(|name| name == address))
            .ok_or(io::ErrorKind::HostUnreachable)?;
        Ok([(server_index, self.host_index), (self.host_index, server_index)].map(|link| {
            let (receiver, incoming) = unbounded_channel();
            let pipe_id = fabric.next_pipe_id;
            fabric.next_pipe_id += 1;
            fabric.pipes.insert(pipe_id, Pipe { link, receiver, packets: VecDeque::new() });
            SimulatedStream {
                network: self.clone(),
                outgoing_pipe_id: pipe_id ^ 1,
                is_client: link.1 == self.host_index,
                incoming,
                unread: Bytes::new(),
                duplicate: None,
                socket_buffer: Arc::default(),
            }
        }))
    }
}

#[async_trait]
impl Network for SimulatedNetwork {
    async fn resolve_address(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let [mut client, server] = self.create_streams(address)?;
        client.send_packet(Packet::Connect(server));
        client.incoming.recv().await.ok_or(io::ErrorKind::ConnectionRefused)?;
        Ok(Box::new(client))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let (sender, receiver) = unbounded_channel();
        self.fabric.lock().listeners.insert(self.host_index, sender);
        Ok(Box::new(SimulatedListener { address: address.into(), streams: receiver.into() }))
    }
}

struct SimulatedListener {
    address: String,
    streams: tokio::sync::Mutex<UnboundedReceiver<SimulatedStream>>,
}

#[async_trait]
impl Listener for SimulatedListener {
    async fn accept(&self) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(self.streams.lock().await.recv().await.ok_or(io::ErrorKind::AddrInUse)?))
    }

    fn get_local_address(&self) -> io::Result<String> {
        Ok(self.address.clone())
    }
}

/// Counts the bytes that one end has written and the other end has not read.
#[derive(Default)]
struct SocketBuffer {
    byte_count: AtomicUsize,
    writer: AtomicWaker,
}

/// Occupies its [`SocketBuffer`] until it is read or discarded.
struct BufferedBytes {
    bytes: Bytes,
    socket_buffer: Arc<SocketBuffer>,
}

impl SocketBuffer {
    fn track_bytes(self: &Arc<Self>, bytes: Bytes) -> Bytes {
        self.byte_count.fetch_add(bytes.len(), Relaxed);
        Bytes::from_owner(BufferedBytes { bytes, socket_buffer: self.clone() })
    }
}

impl AsRef<[u8]> for BufferedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for BufferedBytes {
    fn drop(&mut self) {
        self.socket_buffer.byte_count.fetch_sub(self.bytes.len(), Relaxed);
        self.socket_buffer.writer.wake();
    }
}

struct SimulatedStream {
    network: SimulatedNetwork,
    outgoing_pipe_id: u64,
    is_client: bool,
    incoming: UnboundedReceiver<Bytes>,
    unread: Bytes,
    /// Earlier requests that will be sent again after a later one.
    duplicate: Option<Bytes>,
    socket_buffer: Arc<SocketBuffer>,
}

impl SimulatedStream {
    fn send_packet(&self, packet: Packet) {
        let SimulatedNetwork { fabric, random, .. } = &self.network;
        let mut fabric = fabric.lock();
        if fabric.discards_writes && matches!(packet, Packet::Data(_)) {
            return;
        }
        let mut arrival = fabric.now + Duration::from_millis(random.draw_number(0..=3));
        if random.draw_bool(fabric.condition.delay_probability) {
            arrival += random.draw_duration(4..2000);
        }
        let pipe = fabric.pipes.get_mut(&self.outgoing_pipe_id).expect("the stream is open");
        pipe.packets.push_back((arrival, packet));
        fabric.busy_pipe_ids.insert(self.outgoing_pipe_id);
    }

    /// Accepts all of `bytes` or none, so the last write can exceed the buffer's capacity.
    fn send_bytes(&mut self, context: &Context<'_>, bytes: Bytes) -> Poll<io::Result<usize>> {
        let capacity = self.network.fabric.lock().socket_buffer_bytes;
        if capacity.is_some_and(|capacity| self.socket_buffer.byte_count.load(Relaxed) >= capacity)
        {
            self.socket_buffer.writer.register(context.waker());
            return Poll::Pending;
        }
        let length = bytes.len();
        self.send_packet(Packet::Data(self.socket_buffer.track_bytes(bytes.clone())));
        let probability = self.network.fabric.lock().condition.duplicate_probability;
        if self.is_client && probability > 0.0 && holds_whole_frames(&bytes) {
            let random = &self.network.random;
            if let Some(duplicate) = self.duplicate.take_if(|_| random.draw_bool(0.15)) {
                self.send_packet(Packet::Data(duplicate));
            } else if random.draw_bool(probability) {
                self.duplicate.get_or_insert(bytes);
            }
        }
        Poll::Ready(Ok(length))
    }
}

fn holds_whole_frames(mut bytes: &[u8]) -> bool {
    while let Some(rest) =
        groupstore_rpc::find_frame_length(bytes).and_then(|length| bytes.get(length..))
    {
        bytes = rest;
    }
    bytes.is_empty()
}

impl Drop for SimulatedStream {
    fn drop(&mut self) {
        self.send_packet(Packet::Close);
    }
}

impl AsyncRead for SimulatedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.unread.is_empty()
            && let Some(bytes) = ready!(self.incoming.poll_recv(context))
        {
            self.unread = bytes;
        }
        let length = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread.split_to(length));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for SimulatedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.send_bytes(context, Bytes::copy_from_slice(bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let bytes = slices.iter().map(|slice| &**slice).collect::<Vec<_>>().concat();
        self.send_bytes(context, bytes.into())
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
