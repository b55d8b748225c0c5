//! How every operator command names its cluster.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::ArgMatches;
use clap::parser::ValueSource;
use groupstore_controller::{ClusterMap, ControllerClient};
use tokio::time::Instant;

use crate::cluster::Manifest;
use crate::security::SecretOptions;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// Whether a flag or an environment variable set each option that selects the cluster.
pub(super) struct OptionSources {
    cluster: Option<ValueSource>,
    join: Option<ValueSource>,
    secret_file: Option<ValueSource>,
}

impl OptionSources {
    /// Returns `None` if `cluster_path` is absent, or is from the environment and a flag overrides it.
    pub fn read_manifest(&self, cluster_path: Option<&Path>) -> anyhow::Result<Option<Manifest>> {
        let is_overridden = self.join.max(self.secret_file) > self.cluster;
        let Some(path) = cluster_path.filter(|_| !is_overridden) else { return Ok(None) };
        let names = match self.cluster {
            Some(ValueSource::CommandLine) => "--cluster and --join",
            _ => "GROUPSTORE_CLUSTER and GROUPSTORE_JOIN",
        };
        ensure!(self.join != self.cluster, "{names} both select a cluster; set only one");
        Manifest::read(path).map(Some)
    }
}

impl clap::FromArgMatches for OptionSources {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let [cluster, join, secret_file] = ["cluster", "join", "secret_file"].map(|name| {
            matches.ids().find(|id| *id == name).and_then(|_| matches.value_source(name))
        });
        Ok(Self { cluster, join, secret_file })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|sources| *self = sources)
    }
}

impl clap::Args for OptionSources {
    fn augment_args(command: clap::Command) -> clap::Command {
        command
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        command
    }
}

#[derive(clap::Args)]
pub struct ClusterOptions {
    // Must be first: parsing each other field removes its argument from the matches.
    #[command(flatten)]
    sources: OptionSources,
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
        let (seeds, secret_file) = match self.sources.read_manifest(self.cluster.as_deref())? {
            Some(manifest) => (manifest.list_index_addresses(), manifest.secret_file),
            None => {
                ensure!(!self.join.is_empty(), "--secret-file needs --join");
                (self.join.clone(), self.secret_file.clone().context("set --secret-file")?)
            }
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
