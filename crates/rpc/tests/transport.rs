//! Connections through a relay, which records, alters or withholds what the two ends send.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use groupstore_rpc::{
    CallResult, Client, ClusterSecret, Lane, Method, Request, Router, RpcError, Transport,
};
use groupstore_runtime::Environment;
use groupstore_tls::{InternalNetwork, InternalTlsMode};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

const TRANSPORTS: [Transport; 3] =
    [Transport::Encrypted, Transport::Authenticated, Transport::Unauthenticated];
const BUFFER_PREFIX: &[u8] = b"prefix";

/// Answers with its own text and payload.
#[derive(Serialize, Deserialize)]
struct Echo(String);

impl Method for Echo {
    const ID: u16 = 1;
    const LANE: Lane = Lane::Data;
    type Response = String;
}

/// One direction of the relay.
#[derive(Default)]
struct Wire {
    bytes: Vec<u8>,
    /// The offset in `bytes` at which one bit is inverted.
    altered_offset: Option<usize>,
    drops_bytes: bool,
}

struct Setup {
    client: Client,
    relay_address: String,
    requests: Arc<Mutex<Wire>>,
    responses: Arc<Mutex<Wire>>,
    handled_count: Arc<AtomicUsize>,
    /// Resolves when the server closes the first connection.
    server_close: oneshot::Receiver<()>,
}

async fn relay_bytes(mut reader: OwnedReadHalf, mut writer: OwnedWriteHalf, wire: &Mutex<Wire>) {
    let mut buffer = vec![0; 1 << 16];
    while let Ok(length @ 1..) = reader.read(&mut buffer).await {
        let bytes = &mut buffer[..length];
        {
            let mut wire = wire.lock();
            if wire.drops_bytes {
                continue;
            }
            let index = wire.altered_offset.and_then(|offset| offset.checked_sub(wire.bytes.len()));
            if let Some(byte) = index.and_then(|index| bytes.get_mut(index)) {
                *byte ^= 1;
            }
            wire.bytes.extend_from_slice(bytes);
        }
        // A failed write means that the peer is gone; the test observes only what was sent.
        drop(writer.write_all(bytes).await);
    }
    if wire.lock().drops_bytes {
        writer.forget();
    }
}

impl Setup {
    async fn start(mode: InternalTlsMode) -> Self {
        let mut environment = Environment::new_production();
        let secret = ClusterSecret::generate(&environment);
        let network = InternalNetwork::new(environment.network, mode, &[1; 32]);
        environment.network = Arc::new(network.unwrap());
        let listener = environment.network.listen("127.0.0.1:0").await.unwrap();
        let server_address = listener.get_local_address().unwrap();
        let mut router = Router::default();
        let handled_count = Arc::new(AtomicUsize::new(0));
        let counter = handled_count.clone();
        let allocate = |_: &Echo, length: usize| {
            let mut buffer = BytesMut::with_capacity(BUFFER_PREFIX.len() + length + length % 2000);
            buffer.extend_from_slice(BUFFER_PREFIX);
            length.is_multiple_of(2).then_some(buffer)
        };
        router.add_handler_with_buffer(
            allocate,
            move |request: Request<Echo>, buffer, responder| {
                counter.fetch_add(1, Ordering::Relaxed);
                let payload = buffer.map_or(request.payload, |buffer| {
                    assert!(buffer.starts_with(BUFFER_PREFIX));
                    buffer.freeze().slice(BUFFER_PREFIX.len()..)
                });
                responder.respond_with_payload(&request.message.0, payload.into());
            },
        );
        tokio::spawn(router.serve(listener, environment.clone(), secret.clone()));

        let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let relay_address = relay.local_addr().unwrap().to_string();
        let requests = Arc::<Mutex<Wire>>::default();
        let responses = Arc::<Mutex<Wire>>::default();
        let request_wire = requests.clone();
        let response_wire = responses.clone();
        let (close_sender, server_close) = oneshot::channel();
        tokio::spawn(async move {
            let client = relay.accept().await.unwrap().0;
            let server = TcpStream::connect(server_address).await.unwrap();
            [&client, &server].iter().for_each(|stream| stream.set_nodelay(true).unwrap());
            let (client_reader, client_writer) = client.into_split();
            let (server_reader, server_writer) = server.into_split();
            tokio::join!(relay_bytes(client_reader, server_writer, &request_wire), async {
                relay_bytes(server_reader, client_writer, &response_wire).await;
                close_sender.send(()).ok()
            });
        });
        let client = Client::new(environment, secret);
        let setup =
            Self { client, relay_address, requests, responses, handled_count, server_close };
        setup.call_echo("", Bytes::new(), Transport::Encrypted).await.unwrap();
        setup
    }

    async fn call_echo(
        &self,
        text: &str,
        payload: Bytes,
        transport: Transport,
    ) -> CallResult<Echo> {
        let (sender, receiver) = oneshot::channel();
        self.client.start_transfer(
            &self.relay_address,
            Echo(text.into()),
            payload.into(),
            transport,
            Instant::now() + Duration::from_secs(30),
            |result| drop(sender.send(result)),
        );
        receiver.await.unwrap()
    }
}

fn generate_payload(random: &mut StdRng, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    random.fill(&mut bytes[..]);
    bytes.into()
}

fn has_seen(wire: &Mutex<Wire>, expected: &[u8]) -> bool {
    wire.lock().bytes.windows(expected.len()).any(|window| window == expected)
}

#[tokio::test]
async fn any_mix_of_lengths_and_transports_arrives_intact() {
    for mode in [InternalTlsMode::Always, InternalTlsMode::Off] {
        let setup = &Setup::start(mode).await;
        let random = &mut StdRng::seed_from_u64(1);
        for _ in 0..20 {
            let calls = (0..40).map(|_| {
                let [text_length, length] = [19, 20].map(|max_bit_count| {
                    let bit_count = random.random_range(0..max_bit_count);
                    random.random_range(0..1usize << bit_count)
                });
                let text = "x".repeat(text_length);
                let payload = generate_payload(random, length);
                let transport = TRANSPORTS[random.random_range(0..TRANSPORTS.len())];
                async move {
                    let response =
                        setup.call_echo(&text, payload.clone(), transport).await.unwrap();
                    assert!(response == (text, payload), "{mode:?} {transport:?} length={length}");
                }
            });
            futures::future::join_all(calls).await;
        }
    }
}

#[tokio::test]
async fn only_a_detached_payload_leaves_tls() {
    for transport in TRANSPORTS {
        let setup = Setup::start(InternalTlsMode::Always).await;
        let payload = generate_payload(&mut StdRng::seed_from_u64(1), 50_000);
        setup.call_echo("confidential header", payload.clone(), transport).await.unwrap();
        for wire in [&setup.requests, &setup.responses] {
            assert!(!has_seen(wire, b"confidential header"));
            assert_eq!(has_seen(wire, &payload[..32]), transport != Transport::Encrypted);
        }
    }
}

#[tokio::test]
async fn altered_byte_of_an_authenticated_call_is_never_delivered() {
    // The section's TLS record, and the start and end of the detached payload.
    for (offset, alters_request) in
        [20, 200, 50_000].into_iter().flat_map(|n| [(n, true), (n, false)])
    {
        let setup = Setup::start(InternalTlsMode::Always).await;
        let wire = if alters_request { &setup.requests } else { &setup.responses };
        let start = wire.lock().bytes.len();
        wire.lock().altered_offset = Some(start + offset);
        let payload = generate_payload(&mut StdRng::seed_from_u64(1), 50_000);
        let result = setup.call_echo("", payload, Transport::Authenticated).await;
        assert!(matches!(result, Err(RpcError::Disconnected { .. })), "offset={offset}");
        let expected_count = if alters_request { 1 } else { 2 };
        assert_eq!(setup.handled_count.load(Ordering::Relaxed), expected_count);
    }
}

#[tokio::test]
async fn server_closes_the_connection_of_a_client_that_vanished() {
    let setup = Setup::start(InternalTlsMode::Off).await;
    setup.requests.lock().drops_bytes = true;
    tokio::time::pause();
    tokio::time::sleep(Duration::from_secs(31)).await;
    tokio::time::resume();
    timeout(Duration::from_secs(10), setup.server_close).await.unwrap().unwrap();
}
