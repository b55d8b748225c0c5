//! The certificates of internal traffic.
//!
//! Every process derives the same certificate authority from the cluster secret, and issues itself
//! a certificate for a key that exists only in its memory. The certificates are valid from 1975 to
//! 4096, so neither expiry nor clock skew can partition a cluster.

use std::error::Error;
use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::client::Resumption;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::create_provider;

/// The name in every node's certificate: it proves cluster membership, not an address.
pub const NODE_NAME: &str = "node.groupstore.internal";
/// The PKCS #8 encoding of an Ed25519 private key, up to its 32-byte seed (RFC 8410).
const ED25519_PKCS8_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub fn create_configurations(
    authority_seed: &[u8; 32],
) -> Result<(ClientConfig, ServerConfig), Box<dyn Error + Send + Sync>> {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.distinguished_name.push(DnType::CommonName, "groupstore cluster authority");
    let authority_key = KeyPair::try_from([ED25519_PKCS8_PREFIX, authority_seed].concat())?;
    let authority = CertifiedIssuer::self_signed(parameters, authority_key)?;
    let mut roots = RootCertStore::empty();
    roots.add(authority.der().clone())?;
    let roots = Arc::new(roots);

    let key = KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
    let certificate = CertificateParams::new([NODE_NAME.into()])?.signed_by(&key, &authority)?;
    let chain = vec![certificate.into()];
    let key = PrivatePkcs8KeyDer::from(key.serialize_der());

    let provider = create_provider();
    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(chain.clone(), key.clone_key().into())?;
    client.resumption = Resumption::disabled();
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, key.into())?;
    server.send_tls13_tickets = 0;
    Ok((client, server))
}
