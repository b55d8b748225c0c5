//! Requests erasures, and prints their receipts as JSON.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use groupstore_controller::catalog::{Bucket, Deletion, Query};
use groupstore_controller::erasures::{Blockers, DEFAULT_DEADLINE, MAX_DEADLINE, Removal, Request};
use groupstore_controller::{Role, protocol};
use groupstore_erasure::receipt::Receipt;
use groupstore_erasure::{DEFAULT_DELIVERY_TIMEOUT, ErasureClient};
use groupstore_index::erasure::{ErasureId, PrefixSet};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::access::{AccessOptions, GatewayClient};
use super::buckets::Scope;
use super::maintenance::{FailureTimer, POLL_INTERVAL};

const MAX_POLL_INTERVAL: Duration = Duration::from_secs(30);
/// Outlasts a restart of all index nodes.
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Irreversibly remove every version under some prefixes, and erase them from all nodes
    ///
    /// Prints a receipt once no node holds the bytes, names or metadata. The cluster finishes the
    /// erasure if this command exits.
    Erase(EraseOptions),
    /// Print the state of an erasure, which is its receipt once that is "erased"
    GetErasure {
        id: ErasureId,
        /// Wait for the receipt
        #[arg(long)]
        wait: bool,
        #[command(flatten)]
        access: AccessOptions,
    },
}

#[derive(clap::Args)]
pub struct EraseOptions {
    /// Up to 1,000 prefixes of one bucket
    #[arg(value_name = "BUCKET/PREFIX", required = true)]
    scopes: Vec<Scope>,
    /// A file with more prefixes, one on each line and without the bucket
    #[arg(long, value_name = "FILE")]
    prefix_file: Option<PathBuf>,
    /// Permit an empty prefix, which erases every object of the bucket
    #[arg(long, conflicts_with = "prefix_file")]
    whole_bucket: bool,
    /// Print the erasure's ID as soon as the request is durable
    #[arg(long)]
    no_wait: bool,
    /// When the receipt is due. Erasures share their work until then, and 0s rewrites the index now [default: 0s; 7d with --no-wait; a gateway's --erasure-deadline]
    #[arg(long, value_name = "DURATION", value_parser = parse_deadline)]
    deadline: Option<Duration>,
    /// How long the bucket's targets get to receive the deletions, before their names are erased
    #[arg(long, value_name = "DURATION", default_value_t = DEFAULT_DELIVERY_TIMEOUT.into())]
    #[arg(conflicts_with = "s3_endpoint")]
    delivery_timeout: humantime::Duration,
    #[command(flatten)]
    access: AccessOptions,
}

pub fn parse_deadline(text: &str) -> Result<Duration, String> {
    let deadline = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    let is_valid = deadline <= MAX_DEADLINE && deadline.subsec_nanos() == 0;
    is_valid.then_some(deadline).ok_or_else(|| "expected whole seconds, from 0s to 365d".into())
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        let receipt = match self {
            Self::Erase(options) => options.erase_objects().await?,
            Self::GetErasure { id, wait, access } => {
                let mut client = Client::connect(&access).await?;
                let receipt = client.fetch_receipt(id).await?;
                if wait { client.wait_for_receipt(receipt).await? } else { receipt }
            }
        };
        println!("{receipt:#}");
        Ok(())
    }
}

impl EraseOptions {
    fn get_bucket_name(&self) -> &str {
        &self.scopes[0].bucket_name
    }

    fn read_prefixes(&self) -> anyhow::Result<PrefixSet> {
        let bucket_name = self.get_bucket_name();
        ensure!(
            self.scopes.iter().all(|scope| scope.bucket_name == bucket_name),
            "every prefix must be in bucket={bucket_name:?}; erase each bucket separately"
        );
        let mut prefixes = Vec::from_iter(self.scopes.iter().map(|scope| scope.prefix.clone()));
        if let Some(path) = &self.prefix_file {
            let text = std::fs::read_to_string(path)
                .with_context(|| format!("cannot read {}", path.display()))?;
            prefixes.extend(text.trim_start_matches('\u{feff}').lines().map(String::from));
            prefixes.retain(|prefix| !prefix.is_empty());
        }
        ensure!(
            prefixes.iter().all(|prefix| prefix.is_empty() == self.whole_bucket),
            "give either a prefix, or --whole-bucket to erase all of bucket={bucket_name:?}"
        );
        Ok(PrefixSet::new(prefixes)?)
    }

    async fn erase_objects(self) -> anyhow::Result<Value> {
        let prefixes = self.read_prefixes()?;
        let mut client = Client::connect(&self.access).await?;
        let mut receipt = client.request_erasure(&self, &prefixes).await?;
        if !self.no_wait {
            receipt = client.wait_for_receipt(receipt).await?;
        }
        // The cluster no longer knows the prefixes.
        let results = receipt.get_mut("prefixes").and_then(Value::as_array_mut);
        for (result, prefix) in results.into_iter().flatten().zip(prefixes.as_slice()) {
            result["prefix"] = json!(prefix);
            if result["outcome"] == "no_match" {
                eprintln!("No version or upload had prefix={prefix:?}.");
            }
        }
        if let [prefix] = prefixes.as_slice() {
            receipt["prefix"] = json!(prefix);
        }
        Ok(receipt)
    }
}

enum Client {
    Cluster(ErasureClient),
    Gateway(Box<GatewayClient>),
}

impl Client {
    async fn connect(access: &AccessOptions) -> anyhow::Result<Self> {
        if let Some(gateway) = access.create_gateway_client()? {
            return Ok(Self::Gateway(gateway.into()));
        }
        let (controller, _) = access.cluster.connect().await?;
        let get_deadline = || Instant::now() + CONTROLLER_TIMEOUT;
        Ok(Self::Cluster(ErasureClient { controller, get_deadline }))
    }

    async fn request_erasure(
        &mut self,
        options: &EraseOptions,
        prefixes: &PrefixSet,
    ) -> anyhow::Result<Value> {
        let bucket_name = options.get_bucket_name();
        let client = match self {
            Self::Cluster(client) => client,
            Self::Gateway(gateway) => {
                let document = json!({
                    "prefixes": if options.whole_bucket { &[] } else { prefixes.as_slice() },
                    "whole_bucket": options.whole_bucket,
                    "deadline_seconds": options.deadline.map(|deadline| deadline.as_secs()),
                });
                return gateway
                    .send_request(&format!("/{bucket_name}?erase="), Some(document))
                    .await;
            }
        };
        let query = protocol::Query::Catalog(Query::GetBucket(bucket_name.into()));
        let (_, bucket): (u64, Option<Bucket>) =
            client.controller.run_query(&query, (client.get_deadline)()).await?;
        let bucket = (bucket.filter(|bucket| bucket.deletion != Some(Deletion::Committed)))
            .with_context(|| format!("bucket={bucket_name:?} does not exist"))?;
        let default_deadline = if options.no_wait { DEFAULT_DEADLINE } else { Duration::ZERO };
        let id = ErasureId(client.controller.rpc_client().environment().generate_bytes());
        let request = Request {
            id,
            bucket_name: bucket_name.into(),
            key_name: None,
            deadline: options.deadline.unwrap_or(default_deadline),
            removal: Removal {
                bucket_id: bucket.id,
                prefixes: prefixes.clone(),
                delivery_timeout: *options.delivery_timeout,
            },
        };
        let erasure = client.request_erasure(request).await.with_context(|| {
            format!("the outcome is unknown; see `groupstore admin get-erasure {id}`")
        })?;
        let erasure = erasure.context("the queue of erasures is full; see `groupstore status`")?;
        Ok(json!(Receipt::from(erasure)))
    }

    async fn fetch_receipt(&mut self, id: ErasureId) -> anyhow::Result<Value> {
        match self {
            Self::Gateway(gateway) => gateway.send_request(&format!("/?erasure={id}"), None).await,
            Self::Cluster(client) => {
                let erasure = client.fetch_erasure(id).await?;
                Ok(json!(Receipt::from(erasure.with_context(|| format!(
                    "no erasure has id={id}, or its receipt has expired"
                ))?)))
            }
        }
    }

    /// Returns what keeps an erasure from its next state. A gateway does not reveal that.
    async fn find_blocker(&self, is_removed: bool) -> anyhow::Result<Option<String>> {
        let Self::Cluster(client) = self else { return Ok(None) };
        let map = client.controller.refresh_map((client.get_deadline)()).await?;
        if !map.list_nodes(Role::Storage).any(|(_, node)| node.is_up) {
            return Ok(Some("no storage node is up".into()));
        }
        let Blockers { removal, pass } = client.fetch_summary().await?.blockers;
        Ok(if is_removed { pass } else { removal })
    }

    /// `receipt` is the erasure's latest state.
    async fn wait_for_receipt(&mut self, mut receipt: Value) -> anyhow::Result<Value> {
        let id: ErasureId =
            receipt["id"].as_str().unwrap_or_default().parse().map_err(anyhow::Error::msg)?;
        let start = Instant::now();
        let mut timer = FailureTimer::default();
        let mut reported_state = Value::Null;
        loop {
            let state = &receipt["state"];
            let description = match state.as_str() {
                Some("removing") => "the removal is incomplete",
                Some("removed") => "the versions are removed but not yet erased",
                Some("erased") => return Ok(receipt),
                _ => bail!("erasure {id} ended with state={state}; request it again"),
            };
            if *state != reported_state {
                eprintln!("Erasure {id}: {description}. It is due by {}.", receipt["deadline"]);
                reported_state = state.clone();
            }
            sleep((start.elapsed() / 100).clamp(POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
            let poll = async {
                let blocker = self.find_blocker(state == "removed").await?;
                timer.check_failure(Vec::from_iter(blocker))?;
                self.fetch_receipt(id).await
            };
            receipt = poll.await.with_context(|| {
                format!(
                    "{description}; the cluster continues, and `groupstore admin get-erasure {id}` \
                     prints the receipt"
                )
            })?;
        }
    }
}
