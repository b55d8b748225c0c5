//! TLS for the status port, which asks for a password off loopback.

use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;

use rustls::ServerConfig;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::server::ResolvesServerCert;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio_rustls::TlsAcceptor;

use crate::create_provider;
use crate::s3::watch_certificate;

#[derive(Clone, clap::Args)]
pub struct StatusTlsOptions {
    /// The status page's PEM certificate chain, which is reloaded when it changes [default: self-signed]
    #[arg(long, value_name = "FILE", requires = "status_key_file")]
    status_certificate_file: Option<PathBuf>,
    /// That certificate's unencrypted PEM private key
    #[arg(long, value_name = "FILE", requires = "status_certificate_file")]
    status_key_file: Option<PathBuf>,
}

impl StatusTlsOptions {
    /// Without a configured certificate, this signs one for `host_name` with a key of its own.
    pub fn create_acceptor(
        self,
        host_name: &str,
    ) -> Result<TlsAcceptor, Box<dyn Error + Send + Sync>> {
        let provider = create_provider();
        let certificate: Arc<dyn ResolvesServerCert> =
            match self.status_certificate_file.zip(self.status_key_file) {
                Some((chain, key)) => watch_certificate(chain, key)?,
                None => {
                    let generated = rcgen::generate_simple_self_signed([host_name.into()])?;
                    let key = PrivatePkcs8KeyDer::from(generated.signing_key.serialize_der());
                    let pair =
                        CertifiedKey::from_der(vec![generated.cert.into()], key.into(), &provider)?;
                    Arc::new(SingleCertAndKey::from(pair))
                }
            };
        let configuration = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(certificate);
        Ok(Arc::new(configuration).into())
    }
}
