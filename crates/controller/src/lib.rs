//! The cluster's own state: membership, the shard map, buckets and credentials.
//!
//! The controller is one more Raft group on the index nodes. It is never on the PUT path: nodes
//! cache what they read from it, and keep serving while it is unavailable.

pub mod archive_links;
pub mod archive_removals;
mod archive_space;
mod bootstrap;
pub mod catalog;
mod client;
mod disk_locations;
pub mod erasures;
mod heartbeat;
mod heartbeat_loop;
mod index_space;
mod map;
mod membership;
mod placement;
pub mod protocol;
mod reachability;
mod reconciler;
mod rejection;
mod service;
mod state_machine;
#[cfg(test)]
mod tests;

pub use archive_space::{ArchiveSpace, GetArchiveSpace};
pub use bootstrap::{BootstrapError, announce_index_addresses, initialize_cluster};
pub use client::{ControllerClient, ControllerError, MapWatch, retry_until_available};
pub use disk_locations::{DiskLocation, DiskLocations};
use groupstore_consensus::{RaftGroupId, StateMachine};
use groupstore_index::ShardStateMachine;
pub use heartbeat::DiskReport;
pub use index_space::{IndexSpaces, add_space_handler};
pub use map::{
    ClusterMap, ClusterSettings, DiskEntry, DiskSpace, DiskState, NodeDescriptor, NodeEntry, Role,
};
pub use membership::{IDS_PER_RESTORE, MapChange, Registration, compute_range_number};
pub use reconciler::replicas::find_leaders;
pub use service::{ControllerService, ServiceOptions};
pub use state_machine::{RECOVERY_HOLD_REASON, read_stored_map};

pub const CONTROLLER_RAFT_GROUP_ID: RaftGroupId = RaftGroupId(0);

pub fn select_state_machine(group_id: RaftGroupId) -> &'static dyn StateMachine {
    if group_id == CONTROLLER_RAFT_GROUP_ID {
        &state_machine::ControllerStateMachine
    } else {
        &ShardStateMachine
    }
}
