//! A node's read-only HTTP endpoints.
//!
//! They have their own thread, runtime and connections, so no queue of data requests delays them.
//! The status page describes the whole cluster, so off loopback it needs HTTPS and a password. Without
//! those, the metrics have pseudonyms instead of names.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::map_request_with_state;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use bytes::Bytes;
use groupstore_controller::{ControllerClient, Role};
use groupstore_runtime::metrics::render_metrics;
use groupstore_tls::is_loopback_address;
use groupstore_types::NodeId;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use serde_json::json;
use subtle::ConstantTimeEq;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_rustls::TlsAcceptor;

use super::collect::collect_report_for_reader;
use super::gauges::publish_health;
use super::pseudonyms::render_pseudonymous_metrics;
use super::report::ClusterReport;
use crate::node::lifecycle::is_ready;

/// Any number of viewers cause at most one round of requests to the other nodes in this period.
const CACHE_PERIOD: Duration = Duration::from_millis(800);
/// How often an index node derives the health gauges that alerts use.
const HEALTH_INTERVAL: Duration = Duration::from_secs(15);
/// The first byte of a TLS handshake, which starts no HTTP request.
const TLS_HANDSHAKE_BYTE: u8 = 22;
const MAX_CONNECTIONS: usize = 256;
const MAX_HEADER_BYTES: usize = 64 << 10;
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:";

struct StatusSource {
    role: Role,
    controller: ControllerClient,
    requires_password: bool,
    cached: Option<CachedStatus>,
    /// The last known metrics address of each member, so that a node that is down is still scraped.
    metrics_addresses: BTreeMap<NodeId, String>,
}

struct CachedStatus {
    time: Instant,
    document: Bytes,
    targets: Bytes,
}

type SharedSource = Arc<Mutex<StatusSource>>;

/// `controller` must not share its connections with another runtime.
pub fn start_http_thread(
    address: &str,
    role: Role,
    tls: TlsAcceptor,
    controller: ControllerClient,
) -> anyhow::Result<()> {
    let listener = std::net::TcpListener::bind(address)
        .with_context(|| format!("cannot listen on --metrics-address={address}"))?;
    listener.set_nonblocking(true)?;
    let serve_asset = |content_type, contents: &'static str| {
        get((
            [
                (header::CONTENT_TYPE, content_type),
                (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            ],
            contents,
        ))
    };
    let serve_json = |select: fn(&CachedStatus) -> &Bytes| {
        get(async move |State(source): State<SharedSource>| {
            let body = select(source.lock().await.refresh_status().await).clone();
            ([(header::CONTENT_TYPE, "application/json")], body)
        })
    };
    let password = controller.rpc_client().secret().derive_status_password();
    let credentials = base64_simd::STANDARD.encode_to_string(format!("status:{password}"));
    let authorization = (!is_loopback_address(address)).then(|| format!("Basic {credentials}"));
    let metrics_authorization = authorization.clone();
    let serve_metrics = get(async move |request: Request| {
        let text = match check_authorization(State(metrics_authorization), request).await {
            Ok(_) => render_metrics(),
            Err(_) => render_pseudonymous_metrics(&password),
        };
        ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text)
    });
    let source = StatusSource {
        role,
        controller,
        requires_password: authorization.is_some(),
        cached: None,
        metrics_addresses: BTreeMap::new(),
    };
    let source = Arc::new(Mutex::new(source));
    let router = axum::Router::new()
        .route("/", serve_asset("text/html; charset=utf-8", include_str!("page.html")))
        .route("/page.css", serve_asset("text/css", include_str!("page.css")))
        .route("/page.js", serve_asset("text/javascript; charset=utf-8", include_str!("page.js")))
        .route("/status.json", serve_json(|status| &status.document))
        .route("/targets.json", serve_json(|status| &status.targets))
        .route_layer(map_request_with_state(authorization, check_authorization))
        .route("/metrics", serve_metrics)
        .route("/livez", get("ok\n"))
        .route(
            "/readyz",
            get(async || {
                if is_ready() {
                    Ok("ok\n")
                } else {
                    Err((StatusCode::SERVICE_UNAVAILABLE, "not ready\n"))
                }
            }),
        )
        .with_state(source.clone());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let context = runtime.enter();
    let serve = serve_connections(TcpListener::from_std(listener)?, tls, router);
    if role == Role::Index {
        publish_health(None);
        runtime.spawn(async move {
            loop {
                tokio::time::sleep(HEALTH_INTERVAL).await;
                source.lock().await.refresh_status().await;
            }
        });
    }
    drop(context);
    std::thread::Builder::new().name("status".into()).spawn(move || runtime.block_on(serve))?;
    Ok(())
}

/// Closes the oldest connection at the limit, so idle clients can neither use up the node's file
/// descriptors nor keep a health check waiting.
async fn serve_connections(mut listener: TcpListener, tls: TlsAcceptor, router: axum::Router) {
    let mut connections = VecDeque::<JoinHandle<_>>::new();
    loop {
        let (stream, _) = axum::serve::Listener::accept(&mut listener).await;
        connections.retain(|connection| !connection.is_finished());
        if connections.len() == MAX_CONNECTIONS {
            connections.pop_front().inspect(JoinHandle::abort);
        }
        connections.push_back(tokio::spawn(serve_connection(stream, tls.clone(), router.clone())));
    }
}

/// Marks a request that arrived over TLS.
#[derive(Clone)]
struct Encrypted;

/// One port serves HTTP and HTTPS, so health checks and scrapes need no certificate.
async fn serve_connection(
    stream: TcpStream,
    tls: TlsAcceptor,
    router: axum::Router,
) -> anyhow::Result<()> {
    let mut first_byte = [0];
    stream.peek(&mut first_byte).await?;
    if first_byte == [TLS_HANDSHAKE_BYTE] {
        serve_http(tls.accept(stream).await?, router.layer(axum::Extension(Encrypted))).await
    } else {
        serve_http(stream, router).await
    }
}

async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: axum::Router,
) -> anyhow::Result<()> {
    let connection = http1::Builder::new()
        .max_buf_size(MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    Ok(connection.await?)
}

async fn check_authorization(
    State(expected): State<Option<String>>,
    request: Request,
) -> Result<Request, Response> {
    let Some(expected) = expected else { return Ok(request) };
    let get_header = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
    // A browser must not be asked for the password before its connection is encrypted.
    if request.extensions().get::<Encrypted>().is_none() {
        let host = get_header(header::HOST).ok_or(StatusCode::BAD_REQUEST.into_response())?;
        let location = format!("https://{host}{}", request.uri().path());
        return Err(Redirect::temporary(&location).into_response());
    }
    let actual = get_header(header::AUTHORIZATION).unwrap_or_default();
    if expected.as_bytes().ct_eq(actual.as_bytes()).into() {
        return Ok(request);
    }
    let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"groupstore\"")];
    let advice = "log in as the user status; `groupstore cluster show-status-password` prints the password\n";
    Err((StatusCode::UNAUTHORIZED, challenge, advice).into_response())
}

impl StatusSource {
    async fn refresh_status(&mut self) -> &CachedStatus {
        if let Some(status) = self.cached.take_if(|status| status.time.elapsed() < CACHE_PERIOD) {
            return self.cached.insert(status);
        }
        let result = collect_report_for_reader(&self.controller, self.requires_password).await;
        if self.role == Role::Index {
            publish_health(result.as_ref().ok());
        }
        let targets = match &result {
            Ok(report) if !report.nodes.is_empty() => self.list_targets(report),
            _ => self.cached.as_ref().map_or("[]".into(), |status| status.targets.clone()),
        };
        let document = match result {
            Ok(report) => {
                json!({
                    "cluster": report,
                    "activity": report.activity,
                    "repair": report.describe_repair(),
                })
            }
            Err(error) => json!({ "error": error.to_string() }),
        };
        let document = document.to_string().into();
        self.cached.insert(CachedStatus { time: Instant::now(), document, targets })
    }

    /// Returns the members in the format of Prometheus's HTTP service discovery.
    fn list_targets(&mut self, report: &ClusterReport) -> Bytes {
        let mut earlier_addresses = std::mem::take(&mut self.metrics_addresses);
        let mut targets = Vec::new();
        for node in report.nodes.iter().filter(|node| node.state != "superseded") {
            let earlier_address = earlier_addresses.remove(&node.node_id);
            let Some(address) = node.metrics_address.clone().or(earlier_address) else { continue };
            let labels = json!({ "node": node.descriptor.name, "role": node.descriptor.role });
            targets.push(json!({ "targets": [address], "labels": labels }));
            self.metrics_addresses.insert(node.node_id, address);
        }
        json!(targets).to_string().into()
    }
}
