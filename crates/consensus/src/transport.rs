//! Delivers Raft messages, coalesced across groups into one frame per peer and lane.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use groupstore_rpc::{Client, Lane, Method};
use groupstore_runtime::metrics::{IntCounter, get_event_counter};
use groupstore_types::NodeId;
use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::RaftGroupId;
use crate::clock::ClusterClock;
use crate::links::{LinkReport, Links};
use crate::messages::{RaftGroupMessage, WireMessage};
use crate::peers::{Epoch, NodeHeartbeat, Peers};
use crate::processes::{FencedProcess, ProcessId, ProcessTable};
use crate::protocol::{AddressBook, Peer};
use crate::write_set::WriteSet;

const MAX_FRAME_ENTRY_BYTES: usize = 4 << 20;
/// A read probe does not wait behind more entries than this.
const MAX_SHARED_FRAME_BYTES: usize = 128 << 10;
const ADDRESS_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);

/// Log replication travels with `IS_DATA`; heartbeats and votes have their own connection.
#[derive(Serialize, Deserialize)]
pub struct Deliver<const IS_DATA: bool>(pub MessageBatch);

impl<const IS_DATA: bool> Method for Deliver<IS_DATA> {
    const ID: u16 = 0x0210 + IS_DATA as u16;
    const LANE: Lane = if IS_DATA { Lane::Data } else { Lane::Control };
    type Response = ();
}

#[derive(Serialize, Deserialize)]
pub struct MessageBatch {
    pub sender: Peer,
    pub process_id: ProcessId,
    /// Sent with `known_peers`, and in every frame while a peer of the sender is rejoining.
    pub fenced_processes: Vec<FencedProcess>,
    pub recipient_id: NodeId,
    pub heartbeat: NodeHeartbeat,
    pub link: LinkReport,
    /// The sender's own wall clock.
    pub unix_time_ms: u64,
    /// The sender's readings of its peers' clocks. Sent with `fenced_processes`.
    pub clock_readings: Vec<(NodeId, u64)>,
    /// Periodically the sender's address book, through which new members become known.
    pub known_peers: Vec<KnownPeer>,
    pub messages: Vec<(RaftGroupId, RaftGroupMessage)>,
}

#[derive(Serialize, Deserialize)]
pub struct KnownPeer {
    pub peer: Peer,
    /// The sender currently receives frames that state this address.
    pub is_timely: bool,
}

/// One of the two connections to a peer.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Destination {
    recipient_id: NodeId,
    is_data: bool,
}

#[derive(Default)]
struct PendingFrame {
    messages: Vec<(RaftGroupId, RaftGroupMessage)>,
    entry_bytes: usize,
}

/// A read probe or its response, which shares a frame with appends if there are any.
pub struct ReadProbeMessage {
    pub group_id: RaftGroupId,
    pub recipient_id: NodeId,
    pub message: RaftGroupMessage,
    /// Otherwise it is sent only in such a frame.
    pub is_required: bool,
}

pub struct Transport {
    pub client: Client,
    local: Peer,
    pub process_id: ProcessId,
    pub links: Links,
    pub processes: ProcessTable,
    pub clock: ClusterClock,
    pub has_rejoining_peer: bool,
    timely_peer_ids: BTreeSet<NodeId>,
    /// Bounds the unsent entries of all peers together.
    max_queued_bytes: usize,
    /// The nodes that share a group with this one. `addresses` also keeps all former ones.
    pub peer_count: usize,
    pub addresses: AddressBook,
    /// What every frame says about this node.
    pub heartbeat: NodeHeartbeat,
    next_announcements: BTreeMap<NodeId, Instant>,
    frames: BTreeMap<Destination, PendingFrame>,
    read_probes: Vec<ReadProbeMessage>,
    frame_counter: IntCounter,
    /// `MsgSnapshot` messages, which the driver turns into transfers.
    pub snapshot_requests: Vec<(RaftGroupId, Message)>,
}

impl Transport {
    pub fn new(
        client: Client,
        local: Peer,
        addresses: AddressBook,
        mut processes: ProcessTable,
        max_queued_bytes: usize,
    ) -> Self {
        let epoch = Epoch(u64::from_le_bytes(client.environment().generate_bytes()));
        let process_id = ProcessId(epoch.0.to_le_bytes());
        // Fences the directory's previous process, which the peers may have been unable to save.
        processes.admit_process(local.node_id, process_id).expect("process_id is new and random");
        Self {
            heartbeat: NodeHeartbeat { epoch, is_rejoining: true },
            process_id,
            links: Links::default(),
            processes,
            clock: ClusterClock::default(),
            has_rejoining_peer: false,
            timely_peer_ids: BTreeSet::new(),
            read_probes: Vec::new(),
            frame_counter: get_event_counter("raft_frame"),
            client,
            local,
            max_queued_bytes,
            peer_count: 0,
            addresses,
            next_announcements: BTreeMap::new(),
            frames: BTreeMap::new(),
            snapshot_requests: Vec::new(),
        }
    }

    pub fn is_known_node(&self, node_id: NodeId) -> bool {
        node_id == self.local.node_id || self.addresses.contains_key(&node_id)
    }

    pub fn observe_peers(&mut self, peers: &Peers) {
        self.has_rejoining_peer = peers.0.values().any(|peer| peer.is_rejoining());
        let timely_peers = peers.0.iter().filter(|(_, peer)| peer.is_timely());
        self.timely_peer_ids = timely_peers.map(|(node_id, _)| *node_id).collect();
    }

    /// All other frames for `peer.node_id` go to the address of the process that replaced it.
    pub fn notify_fenced_process(&self, peer: &Peer, process: FencedProcess) {
        let batch =
            MessageBatch { fenced_processes: vec![process], ..self.create_batch(peer.node_id) };
        drop(self.client.send(&peer.address, &Deliver::<false>(batch), usize::MAX));
    }

    fn create_batch(&self, recipient_id: NodeId) -> MessageBatch {
        MessageBatch {
            sender: self.local.clone(),
            process_id: self.process_id,
            fenced_processes: Vec::new(),
            clock_readings: Vec::new(),
            recipient_id,
            unix_time_ms: self.client.environment().system.get_unix_time_ms(),
            heartbeat: self.heartbeat,
            link: self.links.create_report(recipient_id),
            known_peers: Vec::new(),
            messages: Vec::new(),
        }
    }

    pub fn queue_message(
        &mut self,
        group_id: RaftGroupId,
        recipient_id: NodeId,
        message: RaftGroupMessage,
    ) {
        self.frames
            .entry(Destination { recipient_id, is_data: false })
            .or_default()
            .messages
            .push((group_id, message));
    }

    pub fn queue_heartbeat(&mut self, recipient_id: NodeId) {
        self.frames.entry(Destination { recipient_id, is_data: false }).or_default();
    }

    pub fn queue_read_probe(&mut self, probe: ReadProbeMessage) {
        self.read_probes.push(probe);
    }

    /// It follows the appends of its entries on their connection.
    pub fn queue_write_set(
        &mut self,
        group_id: RaftGroupId,
        recipient_id: NodeId,
        write_set: WriteSet,
    ) {
        let byte_count = write_set.count_bytes();
        let frame = self.frames.entry(Destination { recipient_id, is_data: true }).or_default();
        frame.messages.push((group_id, RaftGroupMessage::WriteSet(write_set)));
        frame.entry_bytes += byte_count;
        if frame.entry_bytes >= MAX_FRAME_ENTRY_BYTES {
            self.send_frames();
        }
    }

    pub fn queue_raft_message(&mut self, group_id: RaftGroupId, message: Message) {
        if message.msg_type == MessageType::MsgSnapshot {
            return self.snapshot_requests.push((group_id, message));
        }
        let is_data =
            matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgAppendResponse);
        let frame = self
            .frames
            .entry(Destination { recipient_id: NodeId(message.to), is_data })
            .or_default();
        frame.entry_bytes += message.entries.iter().map(|entry| entry.data.len()).sum::<usize>();
        let Some(message) = WireMessage::from_message(message).map(RaftGroupMessage::Raft) else {
            return;
        };
        frame.messages.pop_if(|(id, earlier)| *id == group_id && message.supersedes(earlier));
        frame.messages.push((group_id, message));
        if frame.entry_bytes >= MAX_FRAME_ENTRY_BYTES {
            self.send_frames();
        }
    }

    /// Returns the number of frames for the connections of appends. Raft retransmits what is lost here.
    pub fn send_frames(&mut self) -> u32 {
        let mut data_frame_count = 0;
        for probe in self.read_probes.drain(..) {
            let ReadProbeMessage { group_id, recipient_id, message, is_required } = probe;
            let data_frame = self.frames.get(&Destination { recipient_id, is_data: true });
            let is_data =
                data_frame.is_some_and(|frame| frame.entry_bytes <= MAX_SHARED_FRAME_BYTES);
            if is_data || is_required {
                let frame = self.frames.entry(Destination { recipient_id, is_data }).or_default();
                frame.messages.push((group_id, message));
            }
        }
        while let Some((Destination { recipient_id, is_data }, frame)) = self.frames.pop_first() {
            let Some(address) = self.addresses.get(&recipient_id) else { continue };
            let max_peer_bytes = self.max_queued_bytes / self.peer_count.max(1);
            let mut known_peers = Vec::new();
            if !is_data {
                let now = Instant::now();
                let next_announcement = self.next_announcements.entry(recipient_id).or_insert(now);
                if *next_announcement <= now {
                    *next_announcement = now + ADDRESS_ANNOUNCEMENT_INTERVAL;
                    let addresses = self.addresses.clone().into_iter();
                    known_peers.extend(addresses.map(|(node_id, address)| KnownPeer {
                        peer: Peer { node_id, address },
                        is_timely: self.timely_peer_ids.contains(&node_id),
                    }));
                }
            }
            data_frame_count += u32::from(is_data);
            self.frame_counter.inc();
            let mut batch = self.create_batch(recipient_id);
            if self.heartbeat.is_rejoining || self.has_rejoining_peer || !known_peers.is_empty() {
                let is_known = |node_id| self.is_known_node(node_id);
                batch.fenced_processes = self.processes.list_fenced_processes(is_known);
                batch.clock_readings = self.clock.list_readings().collect();
            }
            batch.known_peers = known_peers;
            batch.messages = frame.messages;
            let result = if is_data {
                self.client.send(address, &Deliver::<true>(batch), max_peer_bytes)
            } else {
                self.client.send(address, &Deliver::<false>(batch), usize::MAX)
            };
            if let Err(error) = result {
                tracing::trace!(%error, "dropped Raft messages");
            }
        }
        data_frame_count
    }
}
