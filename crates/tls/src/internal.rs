//! Mutual TLS between the processes of one cluster.
//!
//! Invariant: a connection is plaintext only if both ends permit that. Each end decides from its
//! own configuration, so no message can downgrade it, and nodes with different modes interoperate.
//!
//! A client that requires TLS starts with its ClientHello. Any other client sends [`PLAINTEXT`],
//! and the server answers with the same byte or with [`TLS_HANDSHAKE`].

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use async_trait::async_trait;
use groupstore_runtime::{AddressChange, Listener, Network, Stream, StreamResult, defer_handshake};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::identity::{NODE_NAME, create_configurations};

const PLAINTEXT: u8 = 0;
/// The content type that starts a TLS handshake record.
const TLS_HANDSHAKE: u8 = 22;
/// Holds the first byte of a connection for inspection. Later reads bypass the buffer.
const PEEK_LENGTH: usize = 1;

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum InternalTlsMode {
    /// Require mutual TLS
    #[default]
    Auto,
    /// The same as `auto`
    Always,
    // Saves the CPU time of encryption (`journal/tls.md`). Not the default, because anyone on the
    // network path can then read and alter objects and credentials.
    /// Permit plaintext; only for a network that is trusted or already encrypted
    Off,
}

/// Whether the host of `host:port` is a loopback IP address.
pub fn is_loopback_address(address: &str) -> bool {
    address.parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback())
}

pub struct InternalNetwork {
    inner: Arc<dyn Network>,
    requires_tls: bool,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl InternalNetwork {
    /// Trusts exactly the processes that have the same `authority_seed`.
    pub fn new(
        inner: Arc<dyn Network>,
        mode: InternalTlsMode,
        authority_seed: &[u8; 32],
    ) -> io::Result<Self> {
        let (client, server) = create_configurations(authority_seed).map_err(io::Error::other)?;
        Ok(Self {
            inner,
            requires_tls: mode != InternalTlsMode::Off,
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
        })
    }
}

#[async_trait]
impl Network for InternalNetwork {
    async fn resolve_address(&self, address: &str) -> io::Result<()> {
        self.inner.resolve_address(address).await
    }

    fn watch_address(&self, address: &str) -> Option<AddressChange> {
        self.inner.watch_address(address)
    }

    async fn connect(&self, address: &str) -> StreamResult {
        let mut stream = self.inner.connect(address).await?;
        if !self.requires_tls {
            stream.write_u8(PLAINTEXT).await?;
            if stream.read_u8().await? == PLAINTEXT {
                return Ok(stream);
            }
        }
        let name = NODE_NAME.try_into().expect("NODE_NAME is a DNS name");
        let stream = BufReader::with_capacity(PEEK_LENGTH, stream);
        finish_handshake(self.connector.connect(name, stream).await.map(TlsStream::from))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let inner = self.inner.listen(address).await?;
        let requires_tls = self.requires_tls;
        tracing::info!(address, requires_tls, "listening for internal RPC");
        Ok(Box::new(InternalListener { inner, requires_tls, acceptor: self.acceptor.clone() }))
    }
}

struct InternalListener {
    inner: Box<dyn Listener>,
    requires_tls: bool,
    acceptor: TlsAcceptor,
}

#[async_trait]
impl Listener for InternalListener {
    async fn accept(&self) -> StreamResult {
        let mut stream = BufReader::with_capacity(PEEK_LENGTH, self.inner.accept().await?);
        let requires_tls = self.requires_tls;
        let acceptor = self.acceptor.clone();
        Ok(defer_handshake(async move {
            let first_byte =
                *stream.fill_buf().await?.first().ok_or(io::ErrorKind::UnexpectedEof)?;
            if first_byte == PLAINTEXT {
                stream.consume(1);
                stream.write_u8(if requires_tls { TLS_HANDSHAKE } else { PLAINTEXT }).await?;
                if !requires_tls {
                    return Ok(stream.into_inner());
                }
            }
            // Another protocol, which the RPC handshake refuses with a clearer error than TLS.
            if !requires_tls && first_byte != TLS_HANDSHAKE {
                return Ok(Box::new(stream) as _);
            }
            finish_handshake(acceptor.accept(stream).await.map(TlsStream::from))
        }))
    }

    fn get_local_address(&self) -> io::Result<String> {
        self.inner.get_local_address()
    }
}

/// The RPC layer recognizes this exact type, and takes over its session and socket.
fn finish_handshake(result: io::Result<TlsStream<BufReader<Box<dyn Stream>>>>) -> StreamResult {
    let stream = result.map_err(|error| match error.kind() {
        io::ErrorKind::InvalidData => io::Error::new(
            io::ErrorKind::PermissionDenied,
            format!("mutual TLS failed ({error}); both processes need the same --secret-file"),
        ),
        _ => error,
    })?;
    Ok(Box::new(stream))
}
