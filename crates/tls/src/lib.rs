//! TLS for the S3 API, and mutual TLS between nodes.

mod identity;
mod internal;
mod s3;
mod status;
mod tickets;

use std::sync::Arc;

pub use internal::{InternalNetwork, InternalTlsMode, is_loopback_address};
use rustls::CipherSuite;
use rustls::crypto::CryptoProvider;
pub use s3::{CertificateError, ConfigurationSelector, S3TlsOptions};
pub use status::StatusTlsOptions;

/// AES-128-GCM is the fastest cipher on servers with AES instructions.
const PREFERRED_SUITES: [CipherSuite; 3] = [
    CipherSuite::TLS13_AES_128_GCM_SHA256,
    CipherSuite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
    CipherSuite::TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
];

fn create_provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider.cipher_suites.sort_by_key(|suite| !PREFERRED_SUITES.contains(&suite.suite()));
    Arc::new(provider)
}
