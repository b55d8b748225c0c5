//! A minimal S3 client: one HTTP/1.1 connection, no retries.

use std::convert::Infallible;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use groupstore_runtime::Stream;
use http::{HeaderMap, Request, StatusCode, Uri, header};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use serde::Deserialize;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::signer::Signer;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
pub const UNSIGNED_PAYLOAD: &str = "UNSIGNED-PAYLOAD";

/// Trusts the system's certificates, or those in `SSL_CERT_FILE`.
static TLS_CONNECTOR: LazyLock<TlsConnector> = LazyLock::new(|| {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let builder = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default versions");
    Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into()
});

type RequestBody = StreamBody<BoxStream<'static, Result<Frame<Bytes>, Infallible>>>;

#[derive(Clone, Deserialize)]
pub struct Target {
    pub endpoints: Vec<String>,
    pub region: String,
    pub access_key: String,
    pub secret_key: String,
}

pub struct Response {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Vec<Bytes>,
}

impl Response {
    pub fn get_etag(&self) -> Option<&str> {
        Some(self.headers.get(header::ETAG)?.to_str().ok()?.trim_matches('"'))
    }

    pub fn get_retry_delay(&self) -> Option<Duration> {
        self.headers
            .get("x-amz-retry-after")?
            .to_str()
            .ok()?
            .parse()
            .ok()
            .map(Duration::from_millis)
    }

    pub fn describe_error(&self) -> String {
        format!("{}: {:.300}", self.status, String::from_utf8_lossy(&self.body.concat()))
    }
}

pub struct Connection {
    target: Arc<Target>,
    authority: http::uri::Authority,
    is_https: bool,
    signer: Signer,
    sender: Option<SendRequest<RequestBody>>,
}

impl Connection {
    /// Uses the endpoint at `endpoint_index` modulo their count. Connects on first use.
    pub fn new(target: Arc<Target>, endpoint_index: usize) -> anyhow::Result<Self> {
        let endpoint = target
            .endpoints
            .iter()
            .cycle()
            .nth(endpoint_index)
            .context("there are no endpoints")?;
        let describe_error = || format!("endpoint={endpoint:?} must be an http:// or https:// URL");
        let uri = endpoint.parse::<Uri>().with_context(describe_error)?;
        let is_https = match uri.scheme_str() {
            Some("http") => false,
            Some("https") => true,
            _ => anyhow::bail!(describe_error()),
        };
        let authority = uri.into_parts().authority.with_context(describe_error)?;
        Ok(Self { target, authority, is_https, signer: Signer::default(), sender: None })
    }

    pub async fn connect(&mut self) -> anyhow::Result<&mut SendRequest<RequestBody>> {
        if let Some(mut sender) = self.sender.take()
            && sender.ready().await.is_ok()
        {
            return Ok(self.sender.insert(sender));
        }
        let address = format!(
            "{}:{}",
            self.authority.host(),
            self.authority.port_u16().unwrap_or(if self.is_https { 443 } else { 80 })
        );
        let stream = TcpStream::connect(&address)
            .await
            .with_context(|| format!("cannot connect to {address}"))?;
        stream.set_nodelay(true)?;
        let stream: Box<dyn Stream> = if self.is_https {
            Box::new(
                TLS_CONNECTOR.connect(self.authority.host().to_owned().try_into()?, stream).await?,
            )
        } else {
            Box::new(stream)
        };
        let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok(self.sender.insert(sender))
    }

    /// Signs and sends a request whose body is the concatenation of `segments`.
    pub async fn send_request(
        &mut self,
        head: http::request::Builder,
        segments: &[Bytes],
        payload_hash: &str,
    ) -> anyhow::Result<Response> {
        let frames: Vec<_> =
            segments.iter().map(|segment| Ok(Frame::data(segment.clone()))).collect();
        let frames = futures::stream::iter(frames);
        let mut request = head.header(header::HOST, self.authority.as_str()).body(())?;
        let expects_continue = request.headers().contains_key(header::EXPECT);
        let frames = if expects_continue {
            let continued = Arc::new(Notify::new());
            let frames = continued.clone().notified_owned().map(|()| frames).flatten_stream();
            hyper::ext::on_informational(&mut request, move |_| continued.notify_one());
            frames.boxed()
        } else {
            frames.boxed()
        };
        let mut request = request.map(|()| StreamBody::new(frames));
        self.signer.sign_request(&self.target, &mut request, payload_hash)?;
        request
            .headers_mut()
            .insert(header::CONTENT_LENGTH, segments.iter().map(Bytes::len).sum::<usize>().into());
        let exchange = async {
            let (head, body) = self.connect().await?.send_request(request).await?.into_parts();
            let body = body.into_data_stream().try_collect().await?;
            Ok(Response { status: head.status, headers: head.headers, body })
        };
        let result = tokio::time::timeout(REQUEST_TIMEOUT, exchange)
            .await
            .unwrap_or_else(|error| Err(anyhow::Error::from(error)));
        // A connection cannot be reused while a request's body is unsent.
        if !result.as_ref().is_ok_and(|response| response.status.is_success() || !expects_continue)
        {
            self.sender = None;
        }
        result
    }

    pub async fn ensure_bucket(&mut self, bucket: &str) -> anyhow::Result<()> {
        let path = format!("/{bucket}");
        if !self
            .send_request(Request::head(&path), &[], UNSIGNED_PAYLOAD)
            .await?
            .status
            .is_success()
        {
            let response = self.send_request(Request::put(&path), &[], UNSIGNED_PAYLOAD).await?;
            anyhow::ensure!(
                response.status.is_success(),
                "cannot create bucket={bucket}: {}",
                response.describe_error()
            );
        }
        Ok(())
    }
}
