//! Byte streams between processes. Addresses are `host:port`.

use std::any::Any;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::time::sleep;

use crate::resolver::{AddressChange, find_known_addresses, refresh_addresses, watch_addresses};

const LISTEN_BACKLOG: u32 = 16_384;
/// A name's next address is tried after this long without an answer from the previous ones.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin + Any {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + Any> Stream for T {}

/// Bytes in the page cache, which a socket can send without a copy.
pub struct FileRange {
    pub file: Arc<dyn AsFd + Send + Sync>,
    pub offset: u64,
    pub length: usize,
}

#[async_trait]
pub trait Network: Send + Sync {
    /// Looks up the host name in `address`, so that the next [`Self::connect`] needs no lookup.
    async fn resolve_address(&self, address: &str) -> io::Result<()>;

    /// Returns a future that ends once the last lookup of `address` is outdated, if it can become so.
    fn watch_address(&self, _address: &str) -> Option<AddressChange> {
        None
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>>;

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;
}

#[async_trait]
pub trait Listener: Send + Sync {
    async fn accept(&self) -> io::Result<Box<dyn Stream>>;

    fn get_local_address(&self) -> io::Result<String>;
}

/// TCP with the system's congestion control, for traffic with clients.
pub struct TcpNetwork;

/// TCP between the nodes of a cluster. It uses Reno, which Linux permits to every process: a
/// pacing algorithm such as BBR costs a timer interrupt per burst and gains nothing on a LAN.
pub struct ClusterNetwork;

fn configure_stream(stream: TcpStream) -> io::Result<Box<dyn Stream>> {
    stream.set_nodelay(true)?;
    Ok(Box::new(stream))
}

/// Sets the options of a socket before it connects or listens.
trait SocketOptions: Send + Sync {
    fn configure_socket(&self, _socket: &TcpSocket) -> io::Result<()> {
        Ok(())
    }

    fn create_socket(&self, address: SocketAddr) -> io::Result<TcpSocket> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        self.configure_socket(&socket).map(|()| socket)
    }
}

impl SocketOptions for TcpNetwork {}

impl SocketOptions for ClusterNetwork {
    fn configure_socket(&self, socket: &TcpSocket) -> io::Result<()> {
        Ok(rustix::net::sockopt::set_tcp_congestion(socket, "reno")?)
    }
}

#[async_trait]
impl<T: SocketOptions> Network for T {
    async fn resolve_address(&self, address: &str) -> io::Result<()> {
        refresh_addresses(address).await
    }

    fn watch_address(&self, address: &str) -> Option<AddressChange> {
        watch_addresses(address)
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let addresses = match find_known_addresses(address) {
            Some(addresses) => addresses,
            None => lookup_host(address).await?.collect(),
        };
        let mut attempts = FuturesUnordered::new();
        let mut last_error = io::ErrorKind::AddrNotAvailable.into();
        let mut addresses = addresses.into_iter();
        loop {
            attempts.extend(
                addresses
                    .next()
                    .map(async |address| self.create_socket(address)?.connect(address).await),
            );
            tokio::select! {
                result = attempts.next() => match result {
                    Some(Ok(stream)) => return configure_stream(stream),
                    Some(Err(error)) => last_error = error,
                    None => return Err(last_error),
                },
                () = sleep(NEXT_ADDRESS_DELAY), if addresses.len() > 0 => {}
            }
        }
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(bind_listener(self, address).await?))
    }
}

async fn bind_listener(options: &impl SocketOptions, address: &str) -> io::Result<TcpListener> {
    let bind = async {
        let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = options.create_socket(address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind.await.map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on address={address}: {error}"))
    })
}

impl TcpNetwork {
    pub async fn bind_listener(&self, address: &str) -> io::Result<TcpListener> {
        bind_listener(self, address).await
    }
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&self) -> io::Result<Box<dyn Stream>> {
        configure_stream(TcpListener::accept(self).await?.0)
    }

    fn get_local_address(&self) -> io::Result<String> {
        Ok(self.local_addr()?.to_string())
    }
}
