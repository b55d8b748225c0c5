//! Changes the injected faults of a running node.

use std::num::{NonZeroU32, NonZeroU64};
use std::time::Duration;

use bytesize::ByteSize;
use groupstore_commit_log::SyncLatency;
use groupstore_consensus::ReplicaThrottle;
use groupstore_types::ShardId;
use tokio::time::Instant;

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
    #[command(flatten)]
    secret: SecretOptions,
    /// The node's RPC address
    #[arg(long, value_name = "HOST:PORT")]
    node: String,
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
        let response = target
            .secret
            .create_client()?
            .call(&target.node, &fault, Instant::now() + REQUEST_TIMEOUT)
            .await?;
        response.map_err(anyhow::Error::msg)
    }
}
