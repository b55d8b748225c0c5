//! Byte streams between processes. Addresses are `host:port`.

use std::any::Any;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

const LISTEN_BACKLOG: u32 = 16_384;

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
    /// Returns the addresses that `address` names, for which [`Self::connect`] needs no lookup.
    async fn resolve_address(&self, address: &str) -> io::Result<Vec<String>> {
        Ok(vec![address.into()])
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
    async fn resolve_address(&self, address: &str) -> io::Result<Vec<String>> {
        Ok(lookup_host(address).await?.map(|address| address.to_string()).collect())
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let mut last_error = io::ErrorKind::AddrNotAvailable.into();
        for address in lookup_host(address).await? {
            match async { self.create_socket(address)?.connect(address).await }.await {
                Ok(stream) => return configure_stream(stream),
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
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
