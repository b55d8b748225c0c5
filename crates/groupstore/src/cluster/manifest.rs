//! `cluster.json`, which describes a running local cluster to scripts and operator commands.

use std::path::{Path, PathBuf};

use clap::{CommandFactory, Parser};
use groupstore_controller::Role;
use serde::{Deserialize, Serialize};

use crate::Command;
use crate::config_file::expand_arguments;
use crate::secret_file::read_secret_file;

pub const MANIFEST_FILE_NAME: &str = "cluster.json";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub endpoints: Vec<String>,
    pub region: String,
    pub access_key: String,
    pub secret_key: String,
    pub secret_file: PathBuf,
    /// The RPC address of `groupstore cluster up`.
    pub launcher_address: String,
    pub nodes: Vec<NodePlan>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct NodePlan {
    pub name: String,
    pub role: Role,
    pub pid: Option<u32>,
    pub data_directory: PathBuf,
    pub log_file: PathBuf,
    pub rpc_address: String,
    pub metrics_address: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub s3_address: Option<String>,
    pub command: Vec<String>,
}

impl NodePlan {
    /// Returns a gateway's URL. Its flags, its configuration file or the environment that it
    /// inherits from this process can each enable HTTPS.
    pub fn format_endpoint(&self) -> anyhow::Result<Option<String>> {
        let Some(address) = &self.s3_address else { return Ok(None) };
        let arguments = self.command.iter().map(Into::into).collect();
        let command = Command::try_parse_from(expand_arguments(Command::command(), arguments)?)?;
        let is_https = matches!(command, Command::Gateway(options) if options.tls.is_enabled());
        Ok(Some(format!("{}://{address}", if is_https { "https" } else { "http" })))
    }
}

impl Manifest {
    /// `path` is the file or its directory.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        read_secret_file(&if path.is_dir() { path.join(MANIFEST_FILE_NAME) } else { path.into() })
    }

    pub fn list_index_addresses(&self) -> Vec<String> {
        let nodes = self.nodes.iter().filter(|node| node.role == Role::Index);
        nodes.map(|node| node.rpc_address.clone()).collect()
    }
}
