//! Internal connections through a relay that records what the client sends.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use groupstore_runtime::{Listener, Network, Stream, TcpNetwork};
use groupstore_tls::InternalNetwork;
use groupstore_tls::InternalTlsMode::{self, Always, Auto, Off};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::sync::Mutex;

const MESSAGE: &[u8; 20] = b"confidential payload";
const LOOPBACK: &str = "127.0.0.1:7000";
const REMOTE: &str = "192.0.2.1:7000";
const WILDCARD: &str = "0.0.0.0:7000";

/// One end of one in-memory connection, at any address.
#[derive(Clone)]
struct MockEndpoint(Arc<Mutex<Option<DuplexStream>>>, &'static str);

#[async_trait]
impl Network for MockEndpoint {
    async fn resolve_address(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    async fn connect(&self, _: &str) -> io::Result<Box<dyn Stream>> {
        self.accept().await
    }

    async fn listen(&self, _: &str) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(self.clone()))
    }
}

#[async_trait]
impl Listener for MockEndpoint {
    async fn accept(&self) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(self.0.lock().await.take().unwrap()))
    }

    fn get_local_address(&self) -> io::Result<String> {
        Ok(self.1.into())
    }
}

/// A mode, the address to connect to or listen on, and the byte that fills the authority seed.
type Peer = (InternalTlsMode, &'static str, u8);

fn create_network((mode, address, seed): Peer) -> (InternalNetwork, DuplexStream) {
    let (local, remote) = duplex(1 << 16);
    let endpoint = MockEndpoint(Arc::new(Mutex::new(Some(local))), address);
    (InternalNetwork::new(Arc::new(endpoint), mode, &[seed; 32]).unwrap(), remote)
}

async fn receive_message(network: InternalNetwork) -> io::Result<()> {
    let mut received = [0; MESSAGE.len()];
    network.listen("").await?.accept().await?.read_exact(&mut received).await?;
    assert_eq!(&received, MESSAGE);
    Ok(())
}

/// Returns whether the relay saw `MESSAGE` in plaintext.
async fn transfer_message(client: Peer, server: Peer) -> io::Result<bool> {
    let (client_network, client_stream) = create_network(client);
    let (server_network, server_stream) = create_network(server);
    let (mut client_reader, mut client_writer) = split(client_stream);
    let (mut server_reader, mut server_writer) = split(server_stream);
    tokio::spawn(async move { tokio::io::copy(&mut server_reader, &mut client_writer).await });
    let relay = tokio::spawn(async move {
        let mut recorded = Vec::new();
        while let Ok(byte) = client_reader.read_u8().await
            && server_writer.write_u8(byte).await.is_ok()
        {
            recorded.push(byte);
        }
        recorded
    });
    let send = async {
        let mut stream = client_network.connect(client.1).await?;
        stream.write_all(MESSAGE).await?;
        stream.flush().await
    };
    tokio::try_join!(send, receive_message(server_network))?;
    Ok(relay.await?.windows(MESSAGE.len()).any(|window| window == MESSAGE))
}

#[tokio::test]
async fn traffic_is_plaintext_only_if_both_ends_permit_it() {
    let peers = [
        ((Auto, LOOPBACK, 1), false),
        ((Auto, "[::1]:7000", 1), false),
        ((Off, LOOPBACK, 1), true),
        ((Off, REMOTE, 1), true),
        ((Auto, REMOTE, 1), false),
        ((Auto, WILDCARD, 1), false),
        ((Auto, "index-1.example:7000", 1), false),
        ((Always, LOOPBACK, 1), false),
    ];
    for (client, client_permits) in peers {
        for (server, server_permits) in peers {
            let is_plaintext = transfer_message(client, server).await.unwrap();
            assert_eq!(is_plaintext, client_permits && server_permits, "{client:?} {server:?}");
        }
    }
}

#[tokio::test]
async fn peer_with_another_secret_is_refused() {
    let error = transfer_message((Auto, REMOTE, 1), (Auto, REMOTE, 2)).await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::PermissionDenied);
    assert!(error.to_string().contains("--secret-file"), "{error}");
}

#[tokio::test]
async fn client_that_ignores_the_tls_requirement_is_refused() {
    for prefix in [&[][..], &[0]] {
        let (network, mut client) = create_network((Auto, WILDCARD, 1));
        client.write_all(&[prefix, MESSAGE].concat()).await.unwrap();
        let error = receive_message(network).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::PermissionDenied);
    }
}

#[tokio::test]
async fn accept_returns_before_the_client_sends_anything() {
    let network = InternalNetwork::new(Arc::new(TcpNetwork), Always, &[1; 32]).unwrap();
    let listener = network.listen("127.0.0.1:0").await.unwrap();
    let _idle_client = TcpNetwork.connect(&listener.get_local_address().unwrap()).await.unwrap();
    assert!(listener.accept().await.is_ok());
}
