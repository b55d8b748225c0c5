//! Which clients can resume a session on another gateway.

use std::sync::Arc;

use clap::Parser;
use groupstore_tls::S3TlsOptions;
use rustls::pki_types::CertificateDer;
use rustls::version::{TLS12, TLS13};
use rustls::{CipherSuite, ClientConfig, HandshakeKind, RootCertStore, SupportedProtocolVersion};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    tls: S3TlsOptions,
}

fn create_certificate(directory: &TempDir) -> (S3TlsOptions, CertificateDer<'static>) {
    let pair = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let write_option = |name: &str, label: &str, der: &[u8]| {
        let base64 = base64_simd::STANDARD.encode_to_string(der);
        let text = format!("-----BEGIN {label}-----\n{base64}\n-----END {label}-----\n");
        let path = directory.path().join(name);
        std::fs::write(&path, text).unwrap();
        format!("--{name}={}", path.display())
    };
    let arguments = Arguments::parse_from([
        "gateway".into(),
        write_option("tls-certificate-file", "CERTIFICATE", pair.cert.der()),
        write_option("tls-key-file", "PRIVATE KEY", &pair.signing_key.serialize_der()),
    ]);
    (arguments.tls, pair.cert.der().clone())
}

/// Connects to a new gateway, which shares only the ticket seed with earlier ones.
async fn connect_to_new_gateway(options: &S3TlsOptions, client: &TlsConnector) -> HandshakeKind {
    let select_configuration = options.create_selector(&[1; 32]).unwrap().unwrap();
    let (client_socket, server_socket) = duplex(1 << 16);
    let serve = async {
        let start = LazyConfigAcceptor::new(Default::default(), server_socket).await.unwrap();
        let hello = start.client_hello();
        assert!(hello.cipher_suites().contains(&CipherSuite::TLS13_AES_128_GCM_SHA256));
        let configuration = select_configuration(&hello);
        let mut stream = start.into_stream(configuration).await.unwrap();
        stream.write_u8(0).await.unwrap();
        stream
    };
    let connect = async {
        let name = "localhost".try_into().unwrap();
        let mut stream = client.connect(name, client_socket).await.unwrap();
        // TLS 1.3 sends its tickets after the handshake.
        stream.read_u8().await.unwrap();
        stream
    };
    tokio::join!(connect, serve).0.get_ref().1.handshake_kind().unwrap()
}

async fn run_second_handshake(version: &'static SupportedProtocolVersion) -> HandshakeKind {
    let directory = TempDir::new().unwrap();
    let (options, certificate) = create_certificate(&directory);
    let mut roots = RootCertStore::empty();
    roots.add(certificate).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_provider(provider).with_protocol_versions(&[version]);
    let configuration = builder.unwrap().with_root_certificates(roots).with_no_client_auth();
    let client = TlsConnector::from(Arc::new(configuration));
    assert_eq!(connect_to_new_gateway(&options, &client).await, HandshakeKind::Full);
    connect_to_new_gateway(&options, &client).await
}

#[tokio::test]
async fn tls_13_session_resumes_on_another_gateway() {
    assert_eq!(run_second_handshake(&TLS13).await, HandshakeKind::Resumed);
}

#[tokio::test]
async fn tls_12_client_that_lists_tls_13_suites_gets_no_ticket() {
    assert_eq!(run_second_handshake(&TLS12).await, HandshakeKind::Full);
}
