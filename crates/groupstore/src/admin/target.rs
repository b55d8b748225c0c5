//! How every operator command names its cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use groupstore_controller::{ClusterMap, ControllerClient};
use tokio::time::Instant;

use crate::cluster::Manifest;
use crate::security::SecretOptions;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct ClusterOptions {
    /// A local cluster's directory or its cluster.json; replaces --join and --secret-file
    #[arg(long, value_name = "PATH", env = "GROUPSTORE_CLUSTER", help_heading = "Cluster")]
    cluster: Option<PathBuf>,
    /// The RPC addresses of one or more index nodes
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', env = "GROUPSTORE_JOIN")]
    #[arg(required_unless_present = "cluster", help_heading = "Cluster")]
    join: Vec<String>,
    /// The cluster's secret
    #[arg(long, value_name = "FILE", env = "GROUPSTORE_SECRET_FILE")]
    #[arg(required_unless_present = "cluster", help_heading = "Cluster")]
    secret_file: Option<PathBuf>,
}

impl ClusterOptions {
    /// Sends nothing, so it also works while the controller has no quorum.
    pub fn create_controller_client(&self) -> anyhow::Result<ControllerClient> {
        let (seeds, secret_file) = match &self.cluster {
            Some(path) => {
                let manifest = Manifest::read(path)?;
                (manifest.list_index_addresses(), manifest.secret_file)
            }
            None => (self.join.clone(), self.secret_file.clone().context("set --secret-file")?),
        };
        Ok(ControllerClient::new(SecretOptions::from(secret_file).create_client()?, &seeds))
    }

    /// Returns a client and the current map.
    pub async fn connect(&self) -> anyhow::Result<(ControllerClient, ClusterMap)> {
        let controller = self.create_controller_client()?;
        let map = controller.fetch_map(Instant::now() + CONNECT_TIMEOUT).await?;
        Ok((controller, map))
    }
}
