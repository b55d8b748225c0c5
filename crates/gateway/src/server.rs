//! The HTTP/1.1 server.

use std::sync::Arc;
use std::time::Duration;

use groupstore_runtime::{Listener, metrics, observe_stage};
use http::{Request, Response, StatusCode};
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use s3s::StdError;
use tokio::time::{Instant, sleep};

use crate::s3;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Also closes idle connections.
const HEADER_READ_TIMEOUT: Duration = Duration::from_secs(120);

/// Serves the S3 API until the future is dropped.
pub async fn serve_s3(listener: Box<dyn Listener>, service: Arc<s3::Service>) {
    let slow_down_count = metrics::get_event_counter("slow_down");
    serve_http(listener, move |request| {
        let (service, slow_down_count) = (service.clone(), slow_down_count.clone());
        async move {
            let start = Instant::now();
            let response = service.call(request.map(Into::into)).await?;
            if response.status() == StatusCode::SERVICE_UNAVAILABLE {
                slow_down_count.inc();
            }
            observe_stage!("gateway_request", start);
            Ok(response)
        }
    })
    .await;
}

/// Answers each request on `listener` with `handler`, until the future is dropped.
pub async fn serve_http<F, B>(
    listener: Box<dyn Listener>,
    handler: impl Fn(Request<Incoming>) -> F + Clone + Send + 'static,
) where
    F: Future<Output = Result<Response<B>, StdError>> + Send + 'static,
    B: Body<Data: Send, Error: Into<StdError>> + Send + 'static,
{
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_READ_TIMEOUT);
    loop {
        match listener.accept().await {
            Ok(stream) => {
                let connection =
                    builder.serve_connection(TokioIo::new(stream), service_fn(handler.clone()));
                tokio::spawn(futures::TryFutureExt::map_err(connection, |error| {
                    tracing::debug!(%error, "HTTP connection failed");
                }));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}
