//! The ports, directories and command lines of a local cluster.

use std::path::{Path, PathBuf};

use anyhow::Context;
use groupstore_controller::Role;
use serde::{Deserialize, Serialize};

use crate::node::faults::FaultOptions;

pub const SECRET_FILE_NAME: &str = "secret.json";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Topology {
    pub base_port: u16,
    pub gateway_count: u16,
    pub index_count: u16,
    pub storage_count: u16,
}

/// One entry of `nodes` in `cluster.json`.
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

pub fn list_index_addresses(nodes: &[NodePlan]) -> Vec<String> {
    nodes
        .iter()
        .filter(|node| node.role == Role::Index)
        .map(|node| node.rpc_address.clone())
        .collect()
}

impl Topology {
    /// S3 ports come first, followed by an RPC port and a metrics port for each node.
    pub fn plan_nodes(
        self,
        directory: &Path,
        faults: FaultOptions,
    ) -> anyhow::Result<Vec<NodePlan>> {
        let mut ports = self.base_port..=u16::MAX;
        let mut allocate_address = || {
            ports
                .next()
                .map(|port| format!("127.0.0.1:{port}"))
                .context("the ports exceed 65535; lower --base-port")
        };
        let s3_addresses: Vec<_> =
            (0..self.gateway_count).map(|_| allocate_address()).collect::<Result<_, _>>()?;
        let mut nodes = Vec::new();
        for (role, count) in [
            (Role::Index, self.index_count),
            (Role::Gateway, self.gateway_count),
            (Role::Storage, self.storage_count),
        ] {
            for index in 0..usize::from(count) {
                let name = format!("{}-{index}", role.as_str());
                nodes.push(NodePlan {
                    role,
                    pid: None,
                    data_directory: directory.join(&name),
                    log_file: directory.join(format!("{name}.log")),
                    rpc_address: allocate_address()?,
                    metrics_address: allocate_address()?,
                    s3_address: s3_addresses.get(index).filter(|_| role == Role::Gateway).cloned(),
                    command: Vec::new(),
                    name,
                });
            }
        }

        let program = std::env::current_exe()?;
        let index_addresses = list_index_addresses(&nodes).join(",");
        for node in &mut nodes {
            node.command = vec![
                program.display().to_string(),
                node.role.as_str().into(),
                format!("--name={}", node.name),
                format!("--host={}", node.name),
                format!("--secret-file={}", directory.join(SECRET_FILE_NAME).display()),
                format!("--join={index_addresses}"),
                format!("--rpc-address={}", node.rpc_address),
                format!("--metrics-address={}", node.metrics_address),
            ];
            if let Some(address) = &node.s3_address {
                node.command.push(format!("--s3-address={address}"));
            } else {
                node.command.push(format!("--data-dir={}", node.data_directory.display()));
                node.command.extend(faults.to_arguments());
            }
        }
        Ok(nodes)
    }
}
