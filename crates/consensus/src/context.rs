//! The node's resources, through which replicas start their effects.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use groupstore_runtime::Environment;
use groupstore_types::NodeId;
use raft::SnapshotStatus;
use raft::eraftpb::Message;

use crate::RaftGroupId;
use crate::apply::ApplyPool;
use crate::events::{Event, EventSender, RaftGroupEvent};
use crate::keyspace::encode_peer;
use crate::memory::MemoryPool;
use crate::peers::Peers;
use crate::protocol::Peer;
use crate::queries::QueryRunner;
use crate::replica_log::FetchRequest;
use crate::shared_log::SharedLog;
use crate::snapshot::SnapshotSender;
use crate::space::SpaceBudget;
use crate::store::Store;
use crate::transport::Transport;

pub struct Context {
    pub environment: Environment,
    pub node_id: NodeId,
    pub events: EventSender,
    pub store: Arc<dyn Store>,
    pub shared_log: SharedLog,
    pub transport: Transport,
    pub peers: Peers,
    /// The epoch must change before the next frame is sent.
    pub is_epoch_outdated: bool,
    pub tick_count: u64,
    pub apply_pool: ApplyPool,
    pub queries: QueryRunner,
    /// Holds the cached log entries of all replicas.
    pub log_memory: Arc<MemoryPool>,
    /// How many bytes of entries a replica may cache only for lagging followers.
    pub max_released_bytes: usize,
    pub snapshot_sender: Arc<SnapshotSender>,
    /// The age of the node's oldest unsynced log write or overdue query at the last tick.
    pub disk_delay: Duration,
    /// The excess round-trip time of the node's own link at the last tick.
    pub link_delay: Duration,
    pub budget: SpaceBudget,
    /// What is added to the local wall clock in new entries.
    pub clock_correction_ms: i64,
    /// The node gives up every leadership that another node takes, and leads only as a last resort.
    pub is_degraded: bool,
    /// The number of groups that the node leads.
    pub leader_count: usize,
    /// The groups that the node has agreed to lead and does not lead yet, with the tick of that.
    pub accepted_offers: BTreeMap<RaftGroupId, u64>,
    /// The node gives up every leadership and accepts none.
    pub is_stopping: bool,
}

impl Context {
    pub fn get_unix_time_ms(&self) -> u64 {
        self.environment.system.get_unix_time_ms().saturating_add_signed(self.clock_correction_ms)
    }

    pub fn start_fetch(&self, group_id: RaftGroupId, request: FetchRequest) {
        let shared_log = self.shared_log.clone();
        self.events.spawn_critical(async move {
            let result = shared_log.fetch_entries(request.first_index, &request.positions).await;
            Ok(Some(Event::Group(
                group_id,
                RaftGroupEvent::EntriesFetched(Box::new(request), result),
            )))
        });
    }

    pub fn start_snapshot_transfer(&self, group_id: RaftGroupId, request: Message) {
        let sender = self.snapshot_sender.clone();
        let events = self.events.clone();
        let address =
            self.transport.addresses.get(&NodeId(request.to)).cloned().unwrap_or_default();
        self.events.spawn_critical(async move {
            let status = match sender.send_snapshot(group_id, &request, &address).await {
                Ok(()) => SnapshotStatus::Finish,
                Err(error) => {
                    events.report_if_corrupt(&error);
                    tracing::warn!(group_id = group_id.0, address, %error, "snapshot transfer failed");
                    SnapshotStatus::Failure
                }
            };
            Ok(Some(Event::Group(group_id, RaftGroupEvent::SnapshotSent(request.to, status))))
        });
    }

    /// Records the address durably, because a restarted cluster has no other source for it.
    pub fn update_peer(&mut self, peer: Peer) {
        if self.transport.addresses.get(&peer.node_id) == Some(&peer.address) {
            return;
        }
        self.transport.addresses.insert(peer.node_id, peer.address.clone());
        self.is_epoch_outdated = true;
        // All addresses go through one group's queue, which keeps them in order.
        self.apply_pool.submit_task(RaftGroupId(0), move |store| {
            store.write(vec![encode_peer(&peer)])?;
            Ok(Some(Event::Wake))
        });
    }
}
