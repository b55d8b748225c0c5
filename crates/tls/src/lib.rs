//! TLS as wrappers around the runtime's `Network` and `Listener`.
//!
//! A server handshake runs in the connection's first read or write, so a peer that stalls in it
//! never delays `accept`.

mod identity;
mod internal;
mod s3;

use std::sync::Arc;

pub use internal::{InternalNetwork, InternalTlsMode, is_loopback_address};
use rustls::CipherSuite;
use rustls::crypto::CryptoProvider;
pub use s3::{CERTIFICATE_FILE_VARIABLE, CertificateError, S3TlsOptions};

/// Prefers AES-128-GCM, the fastest suite on servers with AES instructions.
fn create_provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}
