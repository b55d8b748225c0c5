//! Changes the injected faults of a running node.

use std::num::{NonZeroU32, NonZeroU64};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use groupstore_commit_log::SyncLatency;
use groupstore_consensus::ReplicaThrottle;
use groupstore_types::ShardId;
use tokio::time::Instant;

use super::target::OptionSources;
use crate::node::faults::InjectFault;
use crate::security::SecretOptions;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Change the sync latency of a node that was started with fault injection
    SetSyncLatency {
        #[command(flatten)]
        target: NodeTarget,
        /// Milliseconds, as N or MIN..MAX; 0 removes the latency
        latency_ms: SyncLatency,
    },
    /// Cap each disk's reads plus writes on a node that was started with fault injection
    SetDiskBandwidth {
        #[command(flatten)]
        target: NodeTarget,
        /// Such as 50MB; 0 removes the cap
        size_per_second: ByteSize,
    },
    /// Slow the replicas of an index node that was started with fault injection
    ///
    /// Without a latency or a rate, this removes the throttle.
    Throttle {
        #[command(flatten)]
        target: NodeTarget,
        /// Throttle only this shard's replica
        #[arg(long, value_parser = clap::value_parser!(u16).range(..1024))]
        shard: Option<u16>,
        #[arg(long, default_value_t = 0)]
        added_latency_ms: u32,
        #[arg(long)]
        entries_per_second: Option<NonZeroU32>,
    },
}

#[derive(clap::Args)]
pub struct NodeTarget {
    // Must be first: parsing each other field removes its argument from the matches.
    #[command(flatten)]
    sources: OptionSources,
    /// A local cluster's directory or its cluster.json; replaces --secret-file
    #[arg(long, value_name = "PATH", env = "GROUPSTORE_CLUSTER")]
    cluster: Option<PathBuf>,
    /// The cluster's secret
    #[arg(long, value_name = "FILE", env = "GROUPSTORE_SECRET_FILE")]
    #[arg(required_unless_present = "cluster")]
    secret_file: Option<PathBuf>,
    /// The node's RPC address, or with --cluster its name [default with --cluster: every node that
    /// the fault applies to]
    #[arg(long, value_name = "NODE", required_unless_present = "cluster")]
    node: Option<String>,
}

impl NodeTarget {
    async fn inject_fault(self, fault: InjectFault) -> anyhow::Result<()> {
        let manifest = self.sources.read_manifest(self.cluster.as_deref())?;
        anyhow::ensure!(manifest.is_some() || self.node.is_some(), "--secret-file needs --node");
        let nodes = manifest.iter().flat_map(|manifest| &manifest.nodes);
        let addresses: Vec<_> = match &self.node {
            Some(name) => {
                let named = nodes.into_iter().find(|node| node.name == *name);
                vec![named.map_or(name, |node| &node.rpc_address)]
            }
            None => nodes
                .filter(|node| fault.applies_to(node.role))
                .map(|node| &node.rpc_address)
                .collect(),
        };
        let secret_file = manifest.as_ref().map(|manifest| manifest.secret_file.clone());
        let secret_file = secret_file.or(self.secret_file.clone()).context("set --secret-file")?;
        let client = SecretOptions::from(secret_file).create_client()?;
        for address in addresses {
            let response = client.call(address, &fault, Instant::now() + REQUEST_TIMEOUT).await?;
            response.map_err(|reason| anyhow::anyhow!("node {address}: {reason}"))?;
        }
        Ok(())
    }
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        let (target, fault) = match self {
            Self::SetSyncLatency { target, latency_ms } => {
                (target, InjectFault::SyncLatency(latency_ms))
            }
            Self::SetDiskBandwidth { target, size_per_second } => {
                (target, InjectFault::DiskBandwidth(NonZeroU64::new(size_per_second.0)))
            }
            Self::Throttle { target, shard, added_latency_ms, entries_per_second } => (
                target,
                InjectFault::Throttle(
                    shard.map(ShardId),
                    ReplicaThrottle { added_latency_ms, entries_per_second },
                ),
            ),
        };
        target.inject_fault(fault).await
    }
}
