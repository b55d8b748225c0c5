//! Command-line options.

use std::num::{NonZeroU32, NonZeroU64, NonZeroUsize};
use std::path::PathBuf;

use anyhow::Context;
use bytesize::ByteSize;

use crate::client::Target;
use crate::keys::{DeleteOrder, KeyDistribution};
use crate::recorder::Operation;

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Target")]
pub struct TargetOptions {
    /// The cluster.json of a local cluster, which supplies endpoints and credentials
    #[arg(long, value_name = "FILE", conflicts_with = "endpoints")]
    pub cluster: Option<PathBuf>,
    /// Endpoint URLs, used with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY
    #[arg(long, value_name = "URL", value_delimiter = ',', required_unless_present = "cluster")]
    pub endpoints: Vec<String>,
    #[arg(long, default_value = "us-east-1")]
    pub region: String,
    /// Created if it does not exist
    #[arg(long, default_value = "bench")]
    pub bucket: String,
}

impl TargetOptions {
    pub fn load_target(&self) -> anyhow::Result<Target> {
        if let Some(path) = &self.cluster {
            let load = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
            return load().with_context(|| format!("cannot read {}", path.display()));
        }
        let get_variable = |name| {
            std::env::var(name).with_context(|| format!("{name} is required with --endpoints"))
        };
        Ok(Target {
            endpoints: self.endpoints.clone(),
            region: self.region.clone(),
            access_key: get_variable("AWS_ACCESS_KEY_ID")?,
            secret_key: get_variable("AWS_SECRET_ACCESS_KEY")?,
        })
    }
}

#[derive(Debug, Clone, clap::Args)]
pub struct BenchOptions {
    #[arg(long, value_enum, default_value_t = Operation::Put)]
    pub operation: Operation,
    /// Open loop: requests per second. Without it, each connection sends back to back
    #[arg(long)]
    pub rate: Option<NonZeroU32>,
    /// The number of clients, each with its own connection
    #[arg(long, default_value = "1000")]
    pub connections: NonZeroUsize,
    #[arg(long, default_value = "10")]
    pub duration_seconds: NonZeroU32,
    /// Load before the measurement starts
    #[arg(long, default_value_t = 2)]
    pub warmup_seconds: u32,
    /// The rate during the middle third of the run
    #[arg(long, requires = "rate", conflicts_with = "find_goodput")]
    pub spike_rate: Option<NonZeroU32>,
    /// Search, starting at --rate, for the highest rate whose p99 is within --latency-limit-ms
    #[arg(long, requires = "rate")]
    pub find_goodput: bool,
    #[arg(long, default_value_t = 100)]
    pub latency_limit_ms: u32,
    /// The object size, or the median size with --size-sigma
    #[arg(long, default_value = "200KiB")]
    pub size: ByteSize,
    /// The sigma of a log-normal size distribution
    #[arg(long, default_value_t = 0.0)]
    pub size_sigma: f64,
    #[arg(long, value_enum, default_value_t = KeyDistribution::Random)]
    pub keys: KeyDistribution,
    /// The start of every key; repeat it to add to an earlier run's key range [default: random]
    #[arg(long)]
    pub key_prefix: Option<String>,
    /// The number of distinct keys for Zipf PUTs, GET and LIST
    #[arg(long, default_value = "100000")]
    pub key_count: NonZeroU64,
    /// Include the body's SHA-256 in the signature
    #[arg(long)]
    pub sign_payloads: bool,
    /// Send a body only after `100 Continue`, as boto3 does
    #[arg(long)]
    pub expect_continue: bool,
    /// Read each object back through the next endpoint, and compare its bytes
    #[arg(long)]
    pub read_back: bool,
    /// Read back through these endpoints instead
    #[arg(long, value_name = "URL", value_delimiter = ',', requires = "read_back")]
    pub read_back_endpoints: Vec<String>,
    /// Delete one object after each PUT, once --live-objects exist
    #[arg(long, value_enum, value_name = "ORDER")]
    pub delete: Option<DeleteOrder>,
    #[arg(long, default_value_t = 100_000)]
    pub live_objects: usize,
    /// How often a refused or failed request is retried, with exponential backoff, and not before
    /// the server's x-amz-retry-after
    #[arg(long, default_value_t = 0)]
    pub retries: u32,
    /// A request that has waited this long for a free connection fails without being sent
    /// [default: it waits]
    #[arg(long)]
    pub max_send_delay_ms: Option<u64>,
    /// Load generator threads [default: the available cores, at most 8]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    /// Print JSON instead of a table
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub target: TargetOptions,
}
