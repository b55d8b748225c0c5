//! `groupstore cluster`.

mod launcher;
mod local;
mod manifest;
mod plan;
mod supervisor;

use std::fmt::Display;
use std::num::{NonZeroU32, NonZeroU64};
use std::path::{Path, PathBuf};

use groupstore_consensus::MAX_RAFT_GROUP_COUNT;
use groupstore_controller::catalog::Credential;
use groupstore_controller::{BootstrapError, ClusterSettings, initialize_cluster};
use groupstore_index::rows::ShardSettings;
use groupstore_runtime::Environment;

pub use self::manifest::Manifest;
use crate::secret_file::{read_or_create_secret_file, read_secret_file, write_secret_file};
use crate::security::{CreateSecretOptions, SecretOptions};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a whole cluster on this machine, in the foreground
    Up(Box<local::UpOptions>),
    /// Add one node to a running local cluster
    Add(local::AddOptions),
    /// Create the secret that the nodes of a new cluster share
    CreateSecret(CreateSecretOptions),
    /// Print the password of the status page's user `status`
    ShowStatusPassword(SecretOptions),
    /// Create a cluster from running, empty index nodes
    Init {
        #[command(flatten)]
        secret: SecretOptions,
        /// The RPC addresses of all initial index nodes
        #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
        index_nodes: Vec<String>,
        /// Where to write the generated root access key and secret key
        #[arg(long, value_name = "FILE")]
        credential_file: PathBuf,
        #[command(flatten)]
        settings: SettingsOptions,
    },
}

#[derive(clap::Args)]
#[command(next_help_heading = "Settings that are fixed at creation")]
pub struct SettingsOptions {
    /// [default: us-east-1]
    #[arg(long)]
    region: Option<String>,
    /// The number of index shards [default: 32]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..MAX_RAFT_GROUP_COUNT as i64))]
    shards: Option<u16>,
    /// Replicas of each index shard [default: 3]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=7))]
    index_replicas: Option<u8>,
    /// How many storage failure domains each object survives losing [default: 2]
    #[arg(long, value_parser = clap::value_parser!(u8).range(..=4))]
    parity: Option<u8>,
    /// Data fragments per erasure-coded chunk, lowered while failure domains are few; 1 stores copies [default: 4]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=16))]
    data_fragments: Option<u8>,
    /// Smaller objects are stored as copies [default: 65536]
    #[arg(long)]
    min_erasure_coded_bytes: Option<u32>,
    /// How long a retry with the same request ID is recognized [default: 24]
    #[arg(long)]
    request_retention_hours: Option<NonZeroU32>,
}

const HOUR_MS: NonZeroU64 = NonZeroU64::new(3_600_000).unwrap();

fn check_setting<T: PartialEq + Display>(
    flag: &str,
    requested: Option<T>,
    existing: T,
) -> anyhow::Result<()> {
    match requested.filter(|requested| *requested != existing) {
        Some(requested) => anyhow::bail!(
            "the existing cluster has --{flag}={existing}, which is fixed at creation; omit \
             --{flag}={requested}, or use another --data-dir"
        ),
        None => Ok(()),
    }
}

impl SettingsOptions {
    fn to_settings(&self) -> ClusterSettings {
        let hours = self.request_retention_hours.unwrap_or(const { NonZeroU32::new(24).unwrap() });
        ClusterSettings {
            region: self.region.as_deref().unwrap_or("us-east-1").into(),
            shard_count: self.shards.unwrap_or(32),
            index_replica_count: self.index_replicas.unwrap_or(3),
            parity_count: self.parity.unwrap_or(2),
            max_data_count: self.data_fragments.unwrap_or(4),
            min_erasure_coded_bytes: self.min_erasure_coded_bytes.unwrap_or(64 << 10),
            shard: ShardSettings { request_retention_ms: HOUR_MS.saturating_mul(hours.into()) },
        }
    }

    /// Refuses a flag whose value differs from that in `existing`.
    fn check_unchanged(&self, existing: &ClusterSettings) -> anyhow::Result<()> {
        check_setting("region", self.region.as_ref(), &existing.region)?;
        check_setting("shards", self.shards, existing.shard_count)?;
        check_setting("index-replicas", self.index_replicas, existing.index_replica_count)?;
        check_setting("parity", self.parity, existing.parity_count)?;
        check_setting("data-fragments", self.data_fragments, existing.max_data_count)?;
        let min_bytes = existing.min_erasure_coded_bytes;
        check_setting("min-erasure-coded-bytes", self.min_erasure_coded_bytes, min_bytes)?;
        let hours = self.request_retention_hours.map(|hours| hours.get().into());
        let existing_hours = existing.shard.request_retention_ms.get() / HOUR_MS;
        check_setting("request-retention-hours", hours, existing_hours)
    }
}

/// Passes the credential in `path` to `initialize`, or else a new one, which appears in `path` only
/// once the cluster accepts it. Until then it is in `PATH.pending`, where a repeated command finds
/// it after an interruption.
async fn install_root_credential(
    path: &Path,
    initialize: impl AsyncFnOnce(Credential) -> Result<(), BootstrapError>,
) -> anyhow::Result<()> {
    if path.try_exists()? {
        return Ok(initialize(read_secret_file(path)?).await?);
    }
    let pending_path = path.with_added_extension("pending");
    let was_interrupted = pending_path.try_exists()?;
    let generate = || Credential::generate(&Environment::new_production());
    let credential = read_or_create_secret_file(&pending_path, generate)?;
    let result = initialize(credential.clone()).await;
    if result.is_ok() {
        write_secret_file(path, &credential)?;
    }
    // An interrupted command may have installed the credential, whatever has failed now.
    if result.is_ok() || !was_interrupted {
        std::fs::remove_file(&pending_path)?;
    }
    Ok(result?)
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Up(options) => options.run().await,
            Self::Add(options) => options.run().await,
            Self::CreateSecret(options) => options.run(),
            Self::ShowStatusPassword(secret) => {
                println!("{}", secret.create_client()?.secret().derive_status_password());
                Ok(())
            }
            Self::Init { secret, index_nodes, credential_file, settings } => {
                let client = secret.create_client()?;
                let initialize = async |credential| {
                    initialize_cluster(&client, &index_nodes, settings.to_settings(), credential)
                        .await
                };
                install_root_credential(&credential_file, initialize).await?;
                println!(
                    "The cluster is initialized. Its root credential is in {}.",
                    credential_file.display()
                );
                Ok(())
            }
        }
    }
}
