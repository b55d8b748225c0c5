//! TLS for the S3 API.
//!
//! Invariant: the served certificate matches its key, and its chain is well-formed. A reload that
//! finds anything else, such as a renewal that has replaced only one of the two files, keeps the
//! previous pair.

use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::ArcSwap;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{CipherSuite, ServerConfig};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::create_provider;
use crate::tickets::TicketSealer;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Chooses the configuration for a client's handshake.
pub type ConfigurationSelector = Box<dyn Fn(&ClientHello) -> Arc<ServerConfig> + Send + Sync>;

#[derive(Clone, clap::Args)]
pub struct S3TlsOptions {
    /// Serve HTTPS with this PEM certificate chain, which is reloaded when it changes
    #[arg(long, value_name = "FILE", requires = "tls_key_file")]
    #[arg(env = "GROUPSTORE_TLS_CERTIFICATE_FILE")]
    tls_certificate_file: Option<PathBuf>,
    /// The certificate's unencrypted PEM private key
    #[arg(long, value_name = "FILE", requires = "tls_certificate_file")]
    #[arg(env = "GROUPSTORE_TLS_KEY_FILE")]
    tls_key_file: Option<PathBuf>,
}

#[derive(Debug, Clone, PartialEq, thiserror::Error)]
pub enum CertificateError {
    #[error("cannot read a PEM certificate chain from tls_certificate_file={0:?}: {1}")]
    Chain(PathBuf, String),
    #[error("cannot read an unencrypted PEM private key from tls_key_file={0:?}: {1}")]
    Key(PathBuf, String),
    #[error("tls_certificate_file={0:?} and tls_key_file={1:?} are not a usable pair: {2}")]
    Pair(PathBuf, PathBuf, String),
}

impl S3TlsOptions {
    pub fn is_enabled(&self) -> bool {
        self.tls_certificate_file.is_some()
    }

    /// Returns `None` if no certificate is configured. A TLS 1.3 session can resume on any gateway that has
    /// the same `ticket_seed`.
    pub fn create_selector(
        &self,
        ticket_seed: &[u8; 32],
    ) -> Result<Option<ConfigurationSelector>, CertificateError> {
        let Some((chain, key)) = self.tls_certificate_file.clone().zip(self.tls_key_file.clone())
        else {
            return Ok(None);
        };
        let certificate = watch_certificate(chain, key)?;
        let mut configuration = ServerConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()
            .expect("the provider supports TLS 1.2 and 1.3")
            .with_no_client_auth()
            .with_cert_resolver(certificate);
        configuration.alpn_protocols = vec![b"http/1.1".into(), b"http/1.0".into()];
        configuration.ignore_client_order = true;
        // The sealer refuses every TLS 1.2 session, and the client then gets an empty ticket. One
        // that cannot use TLS 1.3 is not promised any. Such sessions resume only from this
        // process's memory.
        let without_tickets = Arc::new(configuration.clone());
        configuration.ticketer = Arc::new(TicketSealer::new(ticket_seed));
        let with_tickets = Arc::new(configuration);
        Ok(Some(Box::new(move |hello| {
            let offers_tls_13 =
                hello.cipher_suites().contains(&CipherSuite::TLS13_AES_128_GCM_SHA256);
            if offers_tls_13 { with_tickets.clone() } else { without_tickets.clone() }
        })))
    }
}

/// Loads a certificate and its key, and reloads them while the result is in use.
pub(crate) fn watch_certificate(
    chain: PathBuf,
    key: PathBuf,
) -> Result<Arc<dyn ResolvesServerCert>, CertificateError> {
    let paths = CertificatePaths { chain, key };
    let certificate = Arc::new(CurrentCertificate(ArcSwap::from_pointee(paths.load_pair()?)));
    tokio::spawn(paths.reload_periodically(Arc::downgrade(&certificate)));
    Ok(certificate)
}

#[derive(Clone)]
struct CertificatePaths {
    chain: PathBuf,
    key: PathBuf,
}

/// Omits the details of syntax errors, which quote the file and could therefore quote a key.
fn describe_pem_error(error: pem::Error) -> String {
    match error {
        pem::Error::Io(error) => error.to_string(),
        pem::Error::NoItemsFound => "the file contains none".into(),
        _ => "the file is truncated or malformed".into(),
    }
}

impl CertificatePaths {
    fn load_pair(&self) -> Result<CertifiedKey, CertificateError> {
        let chain = CertificateDer::pem_file_iter(&self.chain)
            .and_then(Iterator::collect::<Result<Vec<_>, _>>)
            .and_then(
                |chain| if chain.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(chain) },
            )
            .map_err(|error| {
                CertificateError::Chain(self.chain.clone(), describe_pem_error(error))
            })?;
        // A chain may end with a root that has an old version or an unknown extension.
        let is_malformed = |certificate| {
            let encoding_error = rustls::CertificateError::BadEncoding.into();
            ParsedCertificate::try_from(certificate).is_err_and(|error| error == encoding_error)
        };
        if let Some(index) = chain.iter().position(is_malformed) {
            let problem = format!("certificate {} of the file is malformed", index + 1);
            return Err(CertificateError::Chain(self.chain.clone(), problem));
        }
        let key = PrivateKeyDer::from_pem_file(&self.key)
            .map_err(|error| CertificateError::Key(self.key.clone(), describe_pem_error(error)))?;
        CertifiedKey::from_der(chain, key, &create_provider()).map_err(|error| {
            CertificateError::Pair(self.chain.clone(), self.key.clone(), error.to_string())
        })
    }

    async fn reload_periodically(self, current: Weak<CurrentCertificate>) {
        let mut previous_error = None;
        loop {
            sleep(RELOAD_INTERVAL).await;
            let paths = self.clone();
            let result = spawn_blocking(move || paths.load_pair()).await;
            let (Ok(result), Some(current)) = (result, current.upgrade()) else { return };
            match &result {
                Ok(pair) if pair.cert != current.0.load().cert => {
                    current.0.store(Arc::new(pair.clone()));
                    tracing::info!(path = ?self.chain, "reloaded the TLS certificate");
                }
                Err(error) if Some(error) != previous_error.as_ref() => {
                    tracing::warn!(%error, "keeping the previous TLS certificate");
                }
                _ => {}
            }
            previous_error = result.err();
        }
    }
}

#[derive(Debug)]
struct CurrentCertificate(ArcSwap<CertifiedKey>);

impl ResolvesServerCert for CurrentCertificate {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.load_full())
    }
}
