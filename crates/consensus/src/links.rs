//! Measures a node's network from the frames of its peers. Performs no I/O.
//!
//! This affects only which node leads, and never what is committed or read.

use std::collections::BTreeMap;
use std::time::Duration;

use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::TICK_INTERVAL;
use crate::peers::Peers;

/// An echo waits for the peer's next frame, and then for this node's next tick.
const NORMAL_ECHO_TICKS: u64 = 6;
/// Bounds the reading that follows a partition.
const MAX_DELAY_TICKS: u64 = 20;
/// Covers two of a client's reports.
const REPORT_LIFETIME_TICKS: u64 = 90;

/// What a frame says about its recipient.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct LinkReport {
    sender_tick: u64,
    /// The last `sender_tick` that arrived from the recipient.
    echoed_tick: Option<u64>,
    is_unreachable_by_clients: bool,
}

#[derive(Default)]
pub struct Links {
    pub tick_count: u64,
    received: BTreeMap<NodeId, LinkReport>,
    /// The tick at which a client's report of each node expires.
    unreachable_until: BTreeMap<NodeId, u64>,
}

impl Links {
    pub fn create_report(&self, recipient_id: NodeId) -> LinkReport {
        LinkReport {
            sender_tick: self.tick_count,
            echoed_tick: self.received.get(&recipient_id).map(|report| report.sender_tick),
            is_unreachable_by_clients: self.unreachable_until.get(&recipient_id)
                > Some(&self.tick_count),
        }
    }

    pub fn record_report(&mut self, sender_id: NodeId, report: LinkReport) {
        self.received.insert(sender_id, report);
    }

    pub fn record_unreachable(&mut self, node_ids: Vec<NodeId>) {
        let expiry_tick = self.tick_count + REPORT_LIFETIME_TICKS;
        self.unreachable_until.extend(node_ids.into_iter().map(|node_id| (node_id, expiry_tick)));
    }

    fn list_current_reports(&self, peers: &Peers) -> impl Iterator<Item = &LinkReport> {
        let timely_peers = peers.0.iter().filter(|(_, peer)| peer.is_timely());
        timely_peers.filter_map(|(node_id, _)| self.received.get(node_id))
    }

    /// The excess round-trip time to the nearest peer, which is due to this node's own link.
    pub fn measure_delay(&self, peers: &Peers) -> Duration {
        let echoes = self
            .list_current_reports(peers)
            .map(|report| report.echoed_tick.unwrap_or(self.tick_count));
        let age_ticks = echoes.max().map_or(0, |tick| self.tick_count.saturating_sub(tick));
        TICK_INTERVAL * age_ticks.saturating_sub(NORMAL_ECHO_TICKS).min(MAX_DELAY_TICKS) as u32
    }

    pub fn is_unreachable_by_clients(&self, peers: &Peers) -> bool {
        self.list_current_reports(peers).any(|report| report.is_unreachable_by_clients)
    }
}
