//! Emulations of slow hardware. They only cost speed, so they are off by default; turn them on
//! for benchmarks and fault tests (`journal/group-commit.md`).

use std::num::NonZeroU64;
use std::sync::Arc;

use bytesize::ByteSize;
use groupstore_commit_log::{DelayedDisk, Disk, SyncLatency};
use groupstore_consensus::{ConsensusNode, ReplicaThrottle};
use groupstore_controller::Role;
use groupstore_index::get_raft_group_id;
use groupstore_rpc::{Lane, Method, Request, Router};
use groupstore_runtime::Environment;
use groupstore_types::ShardId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, clap::Args)]
#[command(next_help_heading = "Fault injection")]
pub struct FaultOptions {
    /// Accept the admin commands set-sync-latency, set-disk-bandwidth and throttle
    #[arg(long)]
    fault_injection: bool,
    /// Delay each sync by N or MIN..MAX milliseconds, one at a time per disk; implies --fault-injection
    #[arg(long, value_name = "RANGE")]
    sync_latency_ms: Option<SyncLatency>,
    /// Cap each disk's reads plus writes per second, such as 50MB; implies --fault-injection
    #[arg(long, value_name = "SIZE")]
    disk_bandwidth: Option<ByteSize>,
}

impl FaultOptions {
    pub fn to_arguments(self) -> impl Iterator<Item = String> {
        let latency = self.sync_latency_ms.map(|latency| format!("--sync-latency-ms={latency}"));
        let bandwidth = self.disk_bandwidth.map(|size| format!("--disk-bandwidth={}", size.0));
        self.fault_injection
            .then(|| "--fault-injection".into())
            .into_iter()
            .chain(latency)
            .chain(bandwidth)
    }

    fn is_enabled(self) -> bool {
        self.fault_injection || self.sync_latency_ms.is_some() || self.disk_bandwidth.is_some()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum InjectFault {
    SyncLatency(SyncLatency),
    /// Applies to every replica on the node if the shard is `None`.
    Throttle(Option<ShardId>, ReplicaThrottle),
    /// Bytes per second. `None` removes the cap.
    DiskBandwidth(Option<NonZeroU64>),
}

impl InjectFault {
    pub fn applies_to(&self, role: Role) -> bool {
        match self {
            Self::SyncLatency(_) | Self::DiskBandwidth(_) => role != Role::Gateway,
            Self::Throttle(..) => role == Role::Index,
        }
    }
}

impl Method for InjectFault {
    const ID: u16 = 0x0301;
    const LANE: Lane = Lane::Control;
    type Response = Result<(), String>;
}

pub struct FaultInjector {
    options: FaultOptions,
    disks: Vec<Arc<DelayedDisk>>,
    pub consensus: Option<Arc<ConsensusNode>>,
}

impl FaultInjector {
    pub fn new(options: FaultOptions) -> Self {
        Self { options, disks: Vec::new(), consensus: None }
    }

    pub fn wrap_disk(&mut self, environment: &Environment, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        if !self.options.is_enabled() {
            return disk;
        }
        let disk = Arc::new(DelayedDisk::new(
            environment.clone(),
            disk,
            self.options.sync_latency_ms.unwrap_or_default(),
        ));
        disk.set_bandwidth(self.options.disk_bandwidth.and_then(|size| NonZeroU64::new(size.0)));
        self.disks.push(disk.clone());
        disk
    }

    pub fn add_handler(self, router: &mut Router) {
        router.add_handler(move |request: Request<InjectFault>, responder| {
            responder.respond(&self.inject_fault(request.message));
        });
    }

    fn inject_fault(&self, fault: InjectFault) -> Result<(), String> {
        if !self.options.is_enabled() {
            return Err("the node was started without --fault-injection".into());
        }
        tracing::warn!(?fault, "injecting a fault");
        match fault {
            InjectFault::SyncLatency(latency) => {
                self.disks.iter().for_each(|disk| disk.set_latency(latency))
            }
            InjectFault::DiskBandwidth(bytes_per_second) => {
                self.disks.iter().for_each(|disk| disk.set_bandwidth(bytes_per_second))
            }
            InjectFault::Throttle(shard_id, throttle) => {
                let consensus = self.consensus.as_ref().ok_or("the node is not an index node")?;
                consensus.set_throttle(shard_id.map(get_raft_group_id), throttle);
            }
        }
        Ok(())
    }
}
