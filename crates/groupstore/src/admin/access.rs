//! How a command reaches the cluster if an access key can replace the cluster secret.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use groupstore_bench::client::{Connection, Target};
use groupstore_controller::catalog::Credential;
use groupstore_runtime::Environment;
use http::{Method, StatusCode};
use serde_json::Value;
use sha2::{Digest, Sha256};
use tokio::time::{Instant, sleep};

use super::ClusterOptions;
use crate::secret_file::read_secret_file;

const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(mut_arg("join", |arg| arg.required_unless_present("s3_endpoint")))]
#[command(mut_arg("secret_file", |arg| arg.required_unless_present("s3_endpoint")))]
pub struct AccessOptions {
    #[command(flatten)]
    pub cluster: ClusterOptions,
    /// Send the request to this gateway with an access key; replaces the cluster's options
    #[arg(long, value_name = "URL", help_heading = "Gateway")]
    s3_endpoint: Option<String>,
    /// A JSON file with access_key and secret_key [default: AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY]
    #[arg(long, value_name = "FILE", requires = "s3_endpoint", help_heading = "Gateway")]
    credential_file: Option<PathBuf>,
}

impl AccessOptions {
    /// Returns `None` if the command uses the cluster secret.
    pub fn create_gateway_client(&self) -> anyhow::Result<Option<GatewayClient>> {
        let Some(endpoint) = self.s3_endpoint.clone() else { return Ok(None) };
        let get_variable =
            |name| std::env::var(name).with_context(|| format!("set --credential-file or {name}"));
        let Credential { access_key, secret_key } = match &self.credential_file {
            Some(path) => read_secret_file(path)?,
            None => Credential {
                access_key: get_variable("AWS_ACCESS_KEY_ID")?,
                secret_key: get_variable("AWS_SECRET_ACCESS_KEY")?,
            },
        };
        // A gateway accepts a signature for any region.
        let region = "us-east-1".into();
        let target = Target { endpoints: vec![endpoint], region, access_key, secret_key };
        Ok(Some(GatewayClient(Connection::new(Arc::new(target), 0)?)))
    }
}

pub struct GatewayClient(Connection);

impl GatewayClient {
    /// Posts `document`, or without one gets `path`. Retries refusals and lost responses.
    pub async fn send_request(
        &mut self,
        path: &str,
        document: Option<Value>,
    ) -> anyhow::Result<Value> {
        let method = if document.is_some() { Method::POST } else { Method::GET };
        let body = document.map(|document| document.to_string()).unwrap_or_default();
        let payload_hash = hex::encode(Sha256::digest(&body));
        let segments = [body.into()];
        let request_id = hex::encode(Environment::new_production().generate_bytes::<16>());
        let deadline = Instant::now() + RETRY_TIMEOUT;
        let response = loop {
            let head = http::Request::builder().method(&method).uri(path);
            let head = head.header("idempotency-key", &request_id);
            match self.0.send_request(head, &segments, &payload_hash).await {
                Ok(response) if response.status != StatusCode::SERVICE_UNAVAILABLE => {
                    break response;
                }
                result if Instant::now() >= deadline => {
                    break result.context("the gateway does not answer")?;
                }
                _ => sleep(RETRY_INTERVAL).await,
            }
        };
        ensure!(response.status.is_success(), "the gateway answered {}", response.describe_error());
        let document: Value = serde_json::from_str(&response.get_text())
            .context("the answer is not JSON; is --s3-endpoint a gateway of this release?")?;
        ensure!(document.get("error").is_none(), "the gateway answered {document}");
        Ok(document)
    }
}
