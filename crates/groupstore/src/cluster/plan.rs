//! The ports, directories and command lines of a local cluster.
//!
//! A node keeps its name and its ports, relative to the base port, for as long as it exists.

use std::path::Path;

use anyhow::Context;
use groupstore_controller::Role;
use serde::{Deserialize, Serialize};

use super::manifest::NodePlan;
use crate::node::faults::FaultOptions;

pub const SECRET_FILE_NAME: &str = "secret.json";

#[derive(Clone, Serialize, Deserialize)]
pub struct NodeSpecification {
    pub name: String,
    pub role: Role,
    /// Of the RPC port, which the metrics port follows.
    port_offset: u32,
    s3_port_offset: Option<u32>,
    disk_count: u8,
    arguments: Vec<String>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Topology {
    pub base_port: u16,
    pub nodes: Vec<NodeSpecification>,
    next_port_offset: u32,
    /// Indexed by role. A removed node's name is not reused, because its directory remains.
    created_counts: [u32; 3],
}

/// Words that were split as a shell would.
#[derive(Clone, Default)]
struct Words(Vec<String>);

fn parse_words(text: &str) -> Result<Words, &'static str> {
    shlex::split(text).map(Words).ok_or("a quote is not closed")
}

#[derive(clap::Args)]
#[command(next_help_heading = "Node command lines, for this run only")]
pub struct CommandOptions {
    /// Extra flags for every gateway, as in --gateway-args="--threads 4"
    #[arg(long, value_name = "FLAGS", value_parser = parse_words, allow_hyphen_values = true)]
    gateway_args: Vec<Words>,
    /// Extra flags for every storage node
    #[arg(long, value_name = "FLAGS", value_parser = parse_words, allow_hyphen_values = true)]
    storage_args: Vec<Words>,
    /// Extra flags for every index node
    #[arg(long, value_name = "FLAGS", value_parser = parse_words, allow_hyphen_values = true)]
    index_args: Vec<Words>,
    /// A command that prefixes each storage node's; {name} and {data_dir} are substituted
    #[arg(long, value_name = "COMMAND", value_parser = parse_words)]
    storage_wrapper: Option<Words>,
    /// The same for each index node
    #[arg(long, value_name = "COMMAND", value_parser = parse_words)]
    index_wrapper: Option<Words>,
    #[command(flatten)]
    faults: FaultOptions,
}

impl Topology {
    pub fn count_nodes(&self, role: Role) -> usize {
        self.nodes.iter().filter(|node| node.role == role).count()
    }

    /// Gateways that are added together get consecutive S3 ports.
    pub fn add_nodes(&mut self, role: Role, count: u16, disk_count: u8, arguments: &[String]) {
        let s3_port_offset = (role == Role::Gateway).then(|| self.allocate_ports(count));
        for index in 0..u32::from(count) {
            let node = NodeSpecification {
                name: format!("{}-{}", role.as_str(), self.created_counts[role as usize]),
                role,
                port_offset: self.allocate_ports(2),
                s3_port_offset: s3_port_offset.map(|offset| offset + index),
                disk_count,
                arguments: arguments.to_vec(),
            };
            self.created_counts[role as usize] += 1;
            self.nodes.push(node);
        }
    }

    fn allocate_ports(&mut self, count: u16) -> u32 {
        let offset = self.next_port_offset;
        self.next_port_offset += u32::from(count);
        offset
    }

    fn format_address(&self, port_offset: u32) -> anyhow::Result<String> {
        let port = u16::try_from(u32::from(self.base_port) + port_offset).ok();
        Ok(format!("127.0.0.1:{}", port.context("the ports exceed 65535; lower --base-port")?))
    }

    pub fn plan_node(
        &self,
        node: &NodeSpecification,
        directory: &Path,
        options: &CommandOptions,
    ) -> anyhow::Result<NodePlan> {
        let NodeSpecification { name, role, .. } = node.clone();
        let data_directory = directory.join(&name);
        let data_path = data_directory.display().to_string();
        let rpc_address = self.format_address(node.port_offset)?;
        let metrics_address = self.format_address(node.port_offset + 1)?;
        let s3_address =
            node.s3_port_offset.map(|offset| self.format_address(offset)).transpose()?;
        let seeds = (self.nodes.iter().filter(|node| node.role == Role::Index))
            .map(|node| self.format_address(node.port_offset))
            .collect::<Result<Vec<_>, _>>()?;
        let (wrapper, role_arguments) = match role {
            Role::Gateway => (&None, &options.gateway_args),
            Role::Storage => (&options.storage_wrapper, &options.storage_args),
            Role::Index => (&options.index_wrapper, &options.index_args),
        };

        let mut command: Vec<_> = (wrapper.iter().flat_map(|words| &words.0))
            .map(|word| word.replace("{name}", &name).replace("{data_dir}", &data_path))
            .collect();
        command.extend([
            std::env::current_exe()?.display().to_string(),
            role.as_str().into(),
            format!("--name={name}"),
            format!("--host={name}"),
            format!("--secret-file={}", directory.join(SECRET_FILE_NAME).display()),
            format!("--join={}", seeds.join(",")),
            format!("--rpc-address={rpc_address}"),
            format!("--metrics-address={metrics_address}"),
        ]);
        if let Some(address) = &s3_address {
            command.push(format!("--s3-address={address}"));
        } else {
            if role == Role::Storage && node.disk_count > 1 {
                let format_flag = |index| format!("--data-dir={data_path}/disk-{index}");
                command.extend((0..node.disk_count).map(format_flag));
            } else {
                command.push(format!("--data-dir={data_path}"));
            }
            command.extend(options.faults.to_arguments());
        }
        command.extend(
            role_arguments.iter().flat_map(|words| &words.0).chain(&node.arguments).cloned(),
        );
        // An index node's default assumes that the machine's cores are its own.
        if role == Role::Index && !command.iter().any(|word| word.starts_with("--threads")) {
            command.push("--threads=1".into());
        }
        Ok(NodePlan {
            log_file: directory.join(format!("{name}.log")),
            name,
            role,
            pid: None,
            data_directory,
            rpc_address,
            metrics_address,
            s3_address,
            command,
        })
    }
}
