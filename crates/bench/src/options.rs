//! Command-line options.

use std::num::{NonZeroU32, NonZeroU64, NonZeroUsize};
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;

use crate::client::{ConnectionSettings, Target};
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
    /// Report each period of this length; --find-goodput needs all to meet the latency limit
    #[arg(long, default_value = "30")]
    pub window_seconds: NonZeroU32,
    /// The rate during the middle of the run
    #[arg(long, requires = "rate", conflicts_with = "find_goodput")]
    pub spike_rate: Option<NonZeroU32>,
    /// The length of the spike [default: a third of the run]
    #[arg(long, requires = "spike_rate")]
    pub spike_seconds: Option<NonZeroU32>,
    /// Search, starting at --rate, for the highest rate whose p99 is within --latency-limit-ms
    #[arg(long, requires = "rate")]
    pub find_goodput: bool,
    /// Run once for each line `RATE CONNECTIONS` of standard input, on the same live objects
    #[arg(long, conflicts_with_all = ["rate", "spike_rate"])]
    pub steps_from_stdin: bool,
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
    /// The number of distinct keys for Zipf PUTs, and for operations on existing objects
    #[arg(long, default_value = "100000")]
    pub key_count: NonZeroU64,
    /// The number of keys that a LIST asks for
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..=1000))]
    pub list_size: u64,
    /// Upload with a signed browser form instead of a PUT
    #[arg(long, conflicts_with_all = ["sign_payloads", "expect_continue"])]
    pub form: bool,
    /// Include the body's SHA-256 in the signature
    #[arg(long)]
    pub sign_payloads: bool,
    /// Send a body only after `100 Continue`, as boto3 does
    #[arg(long)]
    pub expect_continue: bool,
    /// Read each object back through the next endpoint, and compare its bytes
    #[arg(long)]
    pub read_back: bool,
    /// Wait for a uniformly random time of up to this long before each read-back
    #[arg(long, default_value_t = 0, requires = "read_back")]
    pub read_back_delay_ms: u64,
    /// Read back and delete through these endpoints instead
    #[arg(long, value_name = "URL", value_delimiter = ',', requires = "read_back")]
    pub read_back_endpoints: Vec<String>,
    /// Delete one object after each PUT, once --live-objects exist; in a versioned bucket, its version
    #[arg(long, value_enum, value_name = "ORDER")]
    pub delete: Option<DeleteOrder>,
    #[arg(long, default_value_t = 100_000)]
    pub live_objects: usize,
    /// Before the run, write --live-objects with --delete, and otherwise --key-count objects
    #[arg(long)]
    pub preload: bool,
    /// How often a refused or failed request is retried, with exponential backoff, and not before
    /// the server's x-amz-retry-after
    #[arg(long, default_value_t = 0)]
    pub retries: u32,
    /// Omit the header amz-sdk-request, by which SDKs number their attempts
    #[arg(long)]
    pub unmarked_retries: bool,
    /// Send each body at this many bytes per second; latencies exclude the time that this takes
    #[arg(long, value_name = "SIZE", value_parser = parse_byte_rate)]
    pub upload_rate: Option<NonZeroU64>,
    /// Read each body at this many bytes per second; latencies exclude the time that this takes
    #[arg(long, value_name = "SIZE", value_parser = parse_byte_rate)]
    pub download_rate: Option<NonZeroU64>,
    /// Open a new connection for each request except read-backs and DELETEs
    #[arg(long)]
    pub connection_per_request: bool,
    /// Run a full TLS handshake for each connection, instead of resuming a session
    #[arg(long)]
    pub full_handshakes: bool,
    /// A request that has waited this long for a free connection fails without being sent, unless
    /// it is a read-back or a DELETE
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

fn parse_byte_rate(text: &str) -> Result<NonZeroU64, String> {
    NonZeroU64::new(text.parse::<ByteSize>()?.0).ok_or_else(|| "the rate must not be 0".into())
}

impl BenchOptions {
    pub(crate) fn get_spike_seconds(&self) -> Range<usize> {
        let second_count = self.duration_seconds.get();
        let length =
            self.spike_seconds.map_or(second_count.div_ceil(3), u32::from).min(second_count);
        let start = (second_count - length) / 2;
        start as usize..(start + length) as usize
    }

    pub(crate) fn get_connection_settings(&self) -> ConnectionSettings {
        ConnectionSettings {
            upload_rate: self.upload_rate,
            download_rate: self.download_rate,
            is_single_use: self.connection_per_request,
            needs_full_handshake: self.full_handshakes,
        }
    }

    /// Returns how long a client takes to send or read a body of `byte_count` at its own pace.
    pub(crate) fn compute_paced_duration(
        &self,
        operation: Operation,
        byte_count: usize,
    ) -> Duration {
        let is_upload = matches!(operation, Operation::Put | Operation::Multipart);
        let rate = if is_upload { self.upload_rate } else { self.download_rate };
        crate::client::compute_transfer_duration(byte_count, rate)
    }
}
