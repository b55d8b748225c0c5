//! A node's read-only HTTP endpoints.
//!
//! They have their own thread, runtime and connections, so no queue of data requests delays them.
//! The status page describes the whole cluster, so off loopback it needs a password. The other
//! endpoints show only this node's counters.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::map_request_with_state;
use axum::response::IntoResponse;
use axum::routing::get;
use bytes::Bytes;
use groupstore_controller::ControllerClient;
use groupstore_runtime::metrics::render_metrics;
use groupstore_tls::is_loopback_address;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use serde_json::json;
use subtle::ConstantTimeEq;
use tokio::net::TcpListener;
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::activity::ActivityTracker;
use super::report::collect_report;
use crate::node::lifecycle::is_ready;

/// Any number of viewers cause at most one round of requests to the other nodes in this period.
const CACHE_PERIOD: Duration = Duration::from_millis(800);
const MAX_CONNECTIONS: usize = 256;
const MAX_HEADER_BYTES: usize = 64 << 10;
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:";

struct StatusSource {
    controller: ControllerClient,
    tracker: ActivityTracker,
    cached: Option<(Instant, Bytes)>,
}

/// `controller` must not share its connections with another runtime.
pub fn start_http_thread(address: &str, controller: ControllerClient) -> anyhow::Result<()> {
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
    let credentials =
        format!("status:{}", controller.rpc_client().secret().derive_status_password());
    let authorization = (!is_loopback_address(address))
        .then(|| format!("Basic {}", base64_simd::STANDARD.encode_to_string(credentials)));
    let source = StatusSource { controller, tracker: ActivityTracker::default(), cached: None };
    let router = axum::Router::new()
        .route("/", serve_asset("text/html; charset=utf-8", include_str!("page.html")))
        .route("/page.css", serve_asset("text/css", include_str!("page.css")))
        .route("/page.js", serve_asset("text/javascript; charset=utf-8", include_str!("page.js")))
        .route(
            "/status.json",
            get(async |source| {
                ([(header::CONTENT_TYPE, "application/json")], render_status(source).await)
            }),
        )
        .route_layer(map_request_with_state(authorization, check_authorization))
        .route(
            "/metrics",
            get(async || ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], render_metrics())),
        )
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
        .with_state(Arc::new(Mutex::new(source)));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let context = runtime.enter();
    let serve = serve_connections(TcpListener::from_std(listener)?, router);
    drop(context);
    std::thread::Builder::new().name("status".into()).spawn(move || runtime.block_on(serve))?;
    Ok(())
}

/// Closes the oldest connection at the limit, so idle clients can neither use up the node's file
/// descriptors nor keep a health check waiting.
async fn serve_connections(mut listener: TcpListener, router: axum::Router) {
    let mut connections = VecDeque::<JoinHandle<_>>::new();
    loop {
        let (stream, _) = axum::serve::Listener::accept(&mut listener).await;
        connections.retain(|connection| !connection.is_finished());
        if connections.len() == MAX_CONNECTIONS {
            connections.pop_front().inspect(JoinHandle::abort);
        }
        let service = TowerToHyperService::new(router.clone());
        let connection = http1::Builder::new()
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        connections.push_back(tokio::spawn(connection));
    }
}

async fn check_authorization(
    State(expected): State<Option<String>>,
    request: Request,
) -> Result<Request, impl IntoResponse> {
    let actual =
        request.headers().get(header::AUTHORIZATION).map_or(&[][..], |value| value.as_bytes());
    if expected.is_none_or(|expected| expected.as_bytes().ct_eq(actual).into()) {
        return Ok(request);
    }
    Err((
        StatusCode::UNAUTHORIZED,
        [(header::WWW_AUTHENTICATE, "Basic realm=\"groupstore\"")],
        "log in as the user status; `groupstore cluster show-status-password` prints the password\n",
    ))
}

async fn render_status(State(source): State<Arc<Mutex<StatusSource>>>) -> Bytes {
    let StatusSource { controller, tracker, cached } = &mut *source.lock().await;
    if let Some((_, body)) = cached.as_ref().filter(|(time, _)| time.elapsed() < CACHE_PERIOD) {
        return body.clone();
    }
    let measure = async {
        Some(
            tracker.measure_activity(controller.rpc_client(), &*controller.get_cached_map()?).await,
        )
    };
    let document = match tokio::join!(collect_report(controller), measure) {
        (Ok(report), activity) => json!({ "cluster": report, "activity": activity }),
        (Err(error), _) => json!({ "error": error.to_string() }),
    };
    cached.insert((Instant::now(), document.to_string().into())).1.clone()
}
