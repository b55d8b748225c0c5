//! What a node knows about the nodes with which it shares a group. Performs no I/O.
//!
//! Each node sends every peer one frame per tick, however many groups they share. A frame carries
//! the node's [`Epoch`]. While a peer's frames arrive with the same epoch, everything that its
//! replicas said about their roles still holds, so their groups need no heartbeats of their own.
//! This affects only when elections start, and never what is committed or read.

use std::collections::{BTreeMap, BTreeSet};

use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};

/// After more ticks without a frame, a peer is late, and its groups send their own heartbeats.
const MAX_TIMELY_TICKS: u32 = 3;
/// Longer than an election. A peer that still sends after that is alive, though unreachable.
const LATE_FRAME_TICKS: u64 = 8;
/// The groups of a peer that has been silent for this long have elected other leaders.
const FAILOVER_TICKS: u32 = 40;

/// Changes whenever a replica of the node changes its term, leader, membership or ability to lead.
/// Starts at a random value, so it also changes with a restart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch(pub u64);

/// The state of a frame's sender.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct NodeHeartbeat {
    pub epoch: Epoch,
    /// Some replica has not caught up since the node started.
    pub is_rejoining: bool,
}

#[derive(Default)]
pub struct PeerState {
    pub heartbeat: Option<NodeHeartbeat>,
    /// The number of ticks since the peer's last frame.
    pub silent_ticks: u32,
    /// The last connection to the peer was refused or closed.
    pub is_disconnected: bool,
    /// The tick at which `is_disconnected` last became true.
    pub disconnection_tick: u64,
}

impl PeerState {
    pub fn is_timely(&self) -> bool {
        self.silent_ticks <= MAX_TIMELY_TICKS && !self.is_disconnected
    }

    pub fn is_absent(&self) -> bool {
        self.silent_ticks > FAILOVER_TICKS
    }

    pub fn is_rejoining(&self) -> bool {
        self.heartbeat.is_some_and(|heartbeat| heartbeat.is_rejoining)
    }

    /// Frames that arrive meanwhile were probably sent by a process that has since died.
    pub fn has_just_disconnected(&self, tick_count: u64) -> bool {
        self.is_disconnected && tick_count <= self.disconnection_tick + LATE_FRAME_TICKS
    }

    pub fn has_epoch(&self, epoch: Epoch) -> bool {
        self.heartbeat.is_some_and(|heartbeat| heartbeat.epoch == epoch)
    }
}

#[derive(Default)]
pub struct Peers(pub BTreeMap<NodeId, PeerState>);

impl Peers {
    pub fn get(&self, node_id: NodeId) -> Option<&PeerState> {
        self.0.get(&node_id)
    }

    pub fn set_members(&mut self, node_ids: &BTreeSet<NodeId>) {
        self.0.retain(|node_id, _| node_ids.contains(node_id));
        for node_id in node_ids {
            self.0.entry(*node_id).or_default();
        }
    }

    /// Returns whether a peer has just become late.
    pub fn tick(&mut self) -> bool {
        self.0
            .values_mut()
            .for_each(|peer| peer.silent_ticks = peer.silent_ticks.saturating_add(1));
        self.0.values().any(|peer| peer.silent_ticks == MAX_TIMELY_TICKS + 1)
    }

    /// Whether some peer has failed so recently that its groups may still be electing.
    pub fn has_recent_failure(&self) -> bool {
        self.0.values().any(|peer| !peer.is_timely() && !peer.is_absent())
    }

    /// Whether some peer is catching up, or has been absent for at most `max_absent_ticks`.
    pub fn expects_catch_up(&self, max_absent_ticks: u32) -> bool {
        self.0.values().any(|peer| {
            peer.silent_ticks <= max_absent_ticks && (peer.is_rejoining() || !peer.is_timely())
        })
    }
}
