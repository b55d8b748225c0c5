//! `groupstore cluster`.

mod launcher;
mod local;
mod manifest;
mod plan;
mod supervisor;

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
    #[arg(long, default_value = "us-east-1")]
    region: String,
    /// The number of index shards
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..MAX_RAFT_GROUP_COUNT as i64))]
    shards: u16,
    /// Replicas of each index shard
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=7))]
    index_replicas: u8,
    /// How many storage failure domains each object survives losing
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=4))]
    parity: u8,
    /// Data fragments per erasure-coded chunk, lowered while failure domains are few; 1 stores copies
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..=16))]
    data_fragments: u8,
    /// Smaller objects are stored as copies
    #[arg(long, default_value_t = 64 << 10)]
    min_erasure_coded_bytes: u32,
    /// How long a retry with the same request ID is recognized
    #[arg(long, default_value = "24")]
    request_retention_hours: NonZeroU32,
}

impl SettingsOptions {
    fn to_settings(&self) -> ClusterSettings {
        let hour_ms = const { NonZeroU64::new(3_600_000).unwrap() };
        ClusterSettings {
            region: self.region.clone(),
            shard_count: self.shards,
            index_replica_count: self.index_replicas,
            parity_count: self.parity,
            max_data_count: self.data_fragments,
            min_erasure_coded_bytes: self.min_erasure_coded_bytes,
            shard: ShardSettings {
                request_retention_ms: hour_ms.saturating_mul(self.request_retention_hours.into()),
            },
        }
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
