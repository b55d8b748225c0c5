//! A node's read-only HTTP endpoints.
//!
//! They have their own thread, runtime and connections, so no queue of data requests delays them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::routing::get;
use bytes::Bytes;
use groupstore_controller::ControllerClient;
use groupstore_runtime::metrics::render_metrics;
use serde_json::json;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::activity::ActivityTracker;
use super::report::collect_report;
use crate::node::lifecycle::is_ready;

/// Any number of viewers cause at most one round of requests to the other nodes in this period.
const CACHE_PERIOD: Duration = Duration::from_millis(800);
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
    std::thread::Builder::new().name("status".into()).spawn(move || {
        let serve =
            async { axum::serve(tokio::net::TcpListener::from_std(listener)?, router).await };
        if let Err(error) = runtime.block_on(serve) {
            tracing::error!(%error, "the status server stopped");
        }
    })?;
    Ok(())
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
