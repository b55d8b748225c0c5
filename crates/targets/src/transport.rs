//! Connections to a target.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use aws_sdk_s3::primitives::SdkBody;
use groupstore_feed::{Target, TargetError, TargetProtocol, TargetResult};
use http::{HeaderValue, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Shorter than the idle timeouts of common servers, so that few requests meet a closing connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// An object's 2 KiB of user metadata fit in fewer entries.
const MAX_RESPONSE_HEADER_COUNT: usize = 1200;
const MAX_ERROR_LENGTH: usize = 300;

pub type HttpClient = Client<HttpsConnector<HttpConnector>, SdkBody>;

/// All the clients of `target` share one pool, so that its connections follow its concurrent
/// requests and not the number of its buckets.
pub fn create_http_client(target: &Target) -> HttpClient {
    struct Pool {
        url: String,
        ca_certificates: Option<String>,
        client: HttpClient,
    }
    /// By the target's name.
    static POOLS: Mutex<BTreeMap<String, Pool>> = Mutex::new(BTreeMap::new());
    let mut pools = POOLS.lock();
    let Target { name, url, ca_certificates, .. } = target.clone();
    match pools.get(&name) {
        Some(pool) if pool.url == url && pool.ca_certificates == ca_certificates => {
            pool.client.clone()
        }
        _ => {
            let client = create_pool(target);
            pools.insert(name, Pool { url, ca_certificates, client: client.clone() });
            client
        }
    }
}

fn create_pool(target: &Target) -> HttpClient {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(match &target.ca_certificates {
        Some(pem) => CertificateDer::pem_slice_iter(pem.as_bytes()).flatten().collect(),
        None => rustls_native_certs::load_native_certs().certs,
    });
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let tls = (ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions())
        .expect("the default provider supports the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    let mut tcp = HttpConnector::new();
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
    let builder = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http().enable_http1();
    Client::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE_TIMEOUT)
        .http1_max_headers(MAX_RESPONSE_HEADER_COUNT)
        .build(builder.wrap_connector(tcp))
}

/// Returns what is wrong with `target`. The text quotes no secret.
pub fn check_target(target: &Target) -> Result<(), &'static str> {
    let url = target.url.parse::<Uri>().ok().filter(|url| {
        matches!(url.scheme_str(), Some("http" | "https"))
            && url.host().is_some_and(|x| !x.is_empty())
    });
    let url = url.ok_or("expected a URL that starts with http:// or https:// and a host")?;
    let authority = url.authority().map_or("", |authority| authority.as_str());
    if authority.contains('@') {
        return Err("the URL must not hold a user or a password; put them in a file");
    }
    if url.port().is_none() && Some(authority) != url.host() {
        return Err("the URL's port must be a number up to 65535");
    }
    if let Some(pem) = &target.ca_certificates {
        let certificates = CertificateDer::pem_slice_iter(pem.as_bytes()).flatten();
        if RootCertStore::empty().add_parsable_certificates(certificates).0 == 0 {
            return Err("the CA file holds no PEM certificate");
        }
    }
    match &target.protocol {
        TargetProtocol::Webhook { authorization: Some(value) }
            if value.is_empty() || HeaderValue::from_str(value).is_err() =>
        {
            Err("the authorization file must hold one line of text, such as `Bearer TOKEN`")
        }
        TargetProtocol::S3 { .. } if url.query().is_some() || url.path() != "/" => {
            Err("an S3 endpoint has no path; name the bucket with `replicate --target-bucket`")
        }
        TargetProtocol::S3 { credential, .. }
            if credential.secret_key.is_empty()
                || credential.access_key.is_empty()
                || !credential.access_key.bytes().all(|byte| byte.is_ascii_graphic()) =>
        {
            Err("access_key and secret_key must not be empty, and access_key must be visible ASCII")
        }
        _ => Ok(()),
    }
}

/// The scheme, host and port. A path or a query can be a secret, so it is only hinted at.
pub fn describe_url(url: &str) -> String {
    let url = url.parse::<Uri>().unwrap_or_default();
    let authority = url.authority().map_or("", |authority| authority.as_str());
    let hint = if url.path() == "/" && url.query().is_none() { "" } else { "/..." };
    format!("{}://{authority}{hint}", url.scheme_str().unwrap_or_default())
}

/// Text from a target is bounded, and cannot control a terminal.
pub fn sanitize_text(text: &str) -> String {
    text.chars().filter(|character| !character.is_control()).take(MAX_ERROR_LENGTH).collect()
}

/// Joins the messages of `error` and of its causes.
pub fn describe_error(error: &(dyn Error + 'static)) -> TargetError {
    let causes = std::iter::successors(Some(error), |&error| error.source());
    TargetError::Unavailable(sanitize_text(
        &Vec::from_iter(causes.map(|x| x.to_string())).join(": "),
    ))
}

pub async fn limit_duration<T>(
    timeout: Duration,
    request: impl Future<Output = TargetResult<T>>,
) -> TargetResult<T> {
    let create_error =
        |_| TargetError::Unavailable(format!("no answer within {} s", timeout.as_secs()));
    tokio::time::timeout(timeout, request).await.map_err(create_error)?
}
