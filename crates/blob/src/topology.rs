//! The disks of one version of the cluster map, and their placement sets.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use groupstore_controller::{ClusterMap, ClusterSettings, DiskState};
use groupstore_types::{DiskId, NodeId};
use tokio::time::Instant;

use crate::health::DiskHealth;
use crate::runs::PlacementRuns;

const MIN_NODES_PER_SET: usize = 16;
/// A placement set has this many more failure domains than the widest layout needs, if they exist.
const SPARE_DOMAINS_PER_SET: usize = 2;
/// A disk is nearly full below this fraction of its capacity, or below the byte count if that is less.
const NEARLY_FULL_DIVISOR: u64 = 20;
const MAX_NEARLY_FULL_BYTES: u64 = 8 << 30;

/// Kept across versions of the map.
#[derive(Default)]
pub struct DiskObservations {
    pub appends: Arc<DiskHealth>,
    pub reads: Arc<DiskHealth>,
    /// From the disk's last append receipt or report. 0 if unknown.
    pub free_bytes: AtomicU64,
}

pub type HealthSelector = fn(&DiskObservations) -> &Arc<DiskHealth>;

pub struct DiskTarget {
    pub disk_id: DiskId,
    pub address: String,
    /// Equal for disks in the same failure domain.
    pub domain_index: usize,
    /// Whether the controller considers the disk reachable.
    pub is_up: bool,
    /// Whether the controller no longer counts the disk as redundancy.
    pub is_lost: bool,
    pub observed: Arc<DiskObservations>,
    /// `None` unless the disk is active.
    ring_position: Option<usize>,
    node_id: NodeId,
    reported_free_bytes: u64,
    capacity_bytes: u64,
}

impl DiskTarget {
    pub fn is_active(&self) -> bool {
        self.ring_position.is_some()
    }

    pub fn is_nearly_full(&self) -> bool {
        let min_free_bytes = (self.capacity_bytes / NEARLY_FULL_DIVISOR).min(MAX_NEARLY_FULL_BYTES);
        self.observed.free_bytes.load(Relaxed) < min_free_bytes
    }

    pub fn accepts_appends(&self, now: Instant) -> bool {
        self.is_up && self.observed.appends.is_usable(now)
    }

    pub fn accepts_reads(&self, now: Instant) -> bool {
        self.is_up && self.observed.reads.is_usable(now)
    }
}

/// Positions on the ring of active disks. They wrap around.
pub type PlacementSet = Range<usize>;

pub struct Topology {
    pub settings: ClusterSettings,
    /// The failure domains that have an active disk.
    pub active_domain_count: usize,
    /// One set starts at each node. A chunk stays in one set, so that in a large cluster most
    /// combinations of failed nodes share no chunk.
    pub placement_sets: Vec<PlacementSet>,
    pub runs: PlacementRuns,
    /// Ordered by ID.
    disks: Vec<DiskTarget>,
    /// The indexes of the active disks, ordered by their nodes' IDs, which are random.
    ring: Vec<usize>,
}

impl Topology {
    pub fn new(map: &ClusterMap, previous: Option<&Self>) -> Self {
        let mut domain_indexes = std::collections::BTreeMap::new();
        let mut disks = Vec::new();
        let mut ring = Vec::new();
        for (&disk_id, disk) in &map.disks {
            let node = &map.nodes[&disk.node_id];
            let next_index = domain_indexes.len();
            let known = previous.and_then(|previous| previous.find_disk(disk_id));
            let observed = known.map(|known| known.observed.clone()).unwrap_or_default();
            if known.is_none_or(|known| known.reported_free_bytes != disk.space.free_bytes) {
                observed.free_bytes.store(disk.space.free_bytes, Relaxed);
            }
            if disk.state == DiskState::Active {
                ring.push(disks.len());
            }
            disks.push(DiskTarget {
                disk_id,
                address: node.address.clone(),
                domain_index: *domain_indexes
                    .entry(map.get_failure_domain(disk))
                    .or_insert(next_index),
                is_up: node.is_up && disk.provides_redundancy(),
                is_lost: !disk.provides_redundancy(),
                observed,
                ring_position: None,
                node_id: disk.node_id,
                reported_free_bytes: disk.space.free_bytes,
                capacity_bytes: disk.space.capacity_bytes,
            });
        }
        ring.sort_by_key(|index| disks[*index].node_id);
        for (position, index) in ring.iter().enumerate() {
            disks[*index].ring_position = Some(position);
        }
        let settings = map.settings.clone();
        let mut topology = Self {
            settings,
            active_domain_count: 0,
            placement_sets: Vec::new(),
            runs: PlacementRuns::default(),
            disks,
            ring,
        };
        topology.active_domain_count = count_domains(topology.iter_active_disks(), usize::MAX);
        topology.placement_sets = topology.compute_placement_sets();
        topology
    }

    fn compute_placement_sets(&self) -> Vec<PlacementSet> {
        let is_same_node =
            |left: &usize, right: &usize| self.disks[*left].node_id == self.disks[*right].node_id;
        let disk_counts: Vec<_> = self.ring.chunk_by(is_same_node).map(<[_]>::len).collect();
        let width =
            usize::from(self.settings.max_data_count) + usize::from(self.settings.parity_count);
        let domain_count = self.active_domain_count.min(width + SPARE_DOMAINS_PER_SET);
        let mut sets = Vec::new();
        let mut start = 0;
        for node_index in 0..disk_counts.len() {
            let (before, after) = disk_counts.split_at(node_index);
            let mut set = start..start;
            for (node_count, disk_count) in (1..).zip(after.iter().chain(before)) {
                set.end += disk_count;
                if node_count >= MIN_NODES_PER_SET
                    && count_domains(self.iter_disks(set.clone()), domain_count) == domain_count
                {
                    break;
                }
            }
            sets.push(set);
            start += after[0];
        }
        sets
    }

    pub fn iter_disks(&self, set: PlacementSet) -> impl Iterator<Item = &DiskTarget> {
        let indexes = self.ring[set.start..].iter().chain(&self.ring).take(set.len());
        indexes.map(|index| &self.disks[*index])
    }

    pub fn count_members(&self, set: &PlacementSet, disks: &[&DiskTarget]) -> usize {
        let is_member = |position: &usize| {
            set.contains(position) || set.contains(&(position + self.ring.len()))
        };
        disks.iter().filter_map(|disk| disk.ring_position).filter(is_member).count()
    }

    pub fn get_full_set(&self) -> PlacementSet {
        0..self.ring.len()
    }

    pub fn iter_active_disks(&self) -> impl Iterator<Item = &DiskTarget> {
        self.iter_disks(self.get_full_set())
    }

    pub fn find_disk(&self, disk_id: DiskId) -> Option<&DiskTarget> {
        let index = self.disks.binary_search_by_key(&disk_id, |disk| disk.disk_id).ok()?;
        Some(&self.disks[index])
    }

    /// Whether under a quarter of the disks are suspect. Beyond that, lateness is probably caused
    /// by load, and avoiding more disks would concentrate it.
    pub fn can_avoid_another_disk(&self, select: HealthSelector) -> bool {
        let is_suspect = |disk: &&DiskTarget| disk.is_up && select(&disk.observed).is_suspect();
        self.iter_active_disks().filter(is_suspect).count() < self.ring.len().div_ceil(4)
    }
}

/// Counts the distinct failure domains of `disks`, up to `max_count`.
pub fn count_domains<'a>(disks: impl Iterator<Item = &'a DiskTarget>, max_count: usize) -> usize {
    let mut domain_indexes = crate::PerFragment::new();
    for disk in disks {
        if domain_indexes.len() == max_count {
            break;
        }
        if !domain_indexes.contains(&disk.domain_index) {
            domain_indexes.push(disk.domain_index);
        }
    }
    domain_indexes.len()
}
