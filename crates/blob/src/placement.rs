//! Chooses a chunk's layout, and its disks by the power of two choices (`journal/placement.md`).

use std::sync::atomic::Ordering::Relaxed;

use groupstore_runtime::Environment;
use groupstore_types::Layout;
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::topology::{DiskTarget, PlacementSet, Topology, count_domains};

/// Added to a disk's in-flight bytes, so that latency and free space also rank idle disks.
const BASE_LOAD_BYTES: u64 = 64 << 10;
/// Free space favors one disk over another by at most this factor, so an empty one is not flooded.
const MAX_FREE_SPACE_RATIO: f64 = 2.0;
/// A disk with less could fill up before another's latency is measured again. Uploads would then be
/// refused, and the other's space would be unusable, because a chunk needs several disks.
const LOW_FREE_BYTES: u64 = 256 << 20;

impl Topology {
    /// Never lowers `parity_count`. One active domain is left out of the layout, so that a hedge,
    /// a repair or a drain has a target.
    pub fn choose_layout(&self, chunk_length: usize) -> Layout {
        let parity_count = self.settings.parity_count;
        if parity_count == 0 || chunk_length < self.settings.min_erasure_coded_bytes as usize {
            return Layout { data_count: 1, parity_count };
        }
        let max_width = (usize::from(self.settings.max_data_count) + usize::from(parity_count))
            .min(self.active_domain_count.saturating_sub(1));
        let now = Instant::now();
        let usable_disks = self.iter_active_disks().filter(|disk| disk.accepts_appends(now));
        let data_count = count_domains(usable_disks, max_width).saturating_sub(parity_count.into());
        Layout { data_count: data_count.max(1) as u8, parity_count }
    }
}

/// Chooses the disks of one chunk.
pub struct DiskChooser<'a> {
    topology: &'a Topology,
    environment: &'a Environment,
    pub set: PlacementSet,
    /// Assumed for a disk without a recent request.
    default_latency_us: u64,
}

impl<'a> DiskChooser<'a> {
    /// Draws a placement set. For a relocation, it is one that has the most of `kept_disks`.
    pub fn new(
        topology: &'a Topology,
        environment: &'a Environment,
        default_latency_us: u64,
        kept_disks: &[&DiskTarget],
    ) -> Self {
        let sets = &topology.placement_sets;
        let start = u64::from_le_bytes(environment.generate_bytes()) as usize % sets.len().max(1);
        let mut rotated_sets = sets[start..].iter().chain(&sets[..start]).cloned();
        let set = match kept_disks {
            [] => rotated_sets.next(),
            _ => rotated_sets.max_by_key(|set| topology.count_members(set, kept_disks)),
        };
        Self { topology, environment, set: set.unwrap_or_default(), default_latency_us }
    }

    /// Returns an eligible active disk. A disk that seems unhealthy is the last resort.
    pub fn choose_disk(
        &self,
        now: Instant,
        is_eligible: impl Fn(&DiskTarget) -> bool,
    ) -> Option<&'a DiskTarget> {
        let is_usable = |disk: &DiskTarget| is_eligible(disk) && disk.accepts_appends(now);
        let has_window =
            |disk: &DiskTarget| is_usable(disk) && disk.observed.appends.has_open_window();
        self.choose_from_set(self.set.clone(), now, has_window)
            .or_else(|| self.choose_from_set(self.set.clone(), now, is_usable))
            .or_else(|| self.choose_from_set(self.topology.get_full_set(), now, is_usable))
            .or_else(|| self.choose_from_set(self.topology.get_full_set(), now, &is_eligible))
    }

    /// Returns the cheaper of two distinct random candidates, or the emptier if one is nearly full.
    fn choose_from_set(
        &self,
        set: PlacementSet,
        now: Instant,
        is_candidate: impl Fn(&DiskTarget) -> bool,
    ) -> Option<&'a DiskTarget> {
        let mut candidates: SmallVec<[_; 32]> =
            self.topology.iter_disks(set).filter(|disk| is_candidate(disk)).collect();
        if candidates.len() < 2 {
            return candidates.pop();
        }
        let random = u64::from_le_bytes(self.environment.generate_bytes());
        let pair = [random >> 40, random >> 16 & 0xff_ffff]
            .map(|draw| candidates.swap_remove(draw as usize % candidates.len()));
        let free_bytes = pair.map(|disk| disk.observed.free_bytes.load(Relaxed));
        // 0 is unknown.
        if (1..LOW_FREE_BYTES).contains(&free_bytes[0].min(free_bytes[1])) {
            return Some(pair[usize::from(free_bytes[0] < free_bytes[1])]);
        }
        let costs = pair.map(|disk| {
            let appends = &disk.observed.appends;
            let latency_us = appends.get_latency_us(now).unwrap_or(self.default_latency_us);
            (appends.get_in_flight_bytes() + BASE_LOAD_BYTES) as f64 * (1 + latency_us) as f64
        });
        let free_space_ratio = match free_bytes {
            [0, _] | [_, 0] => 1.0,
            [first, second] => (first as f64 / second as f64)
                .clamp(1.0 / MAX_FREE_SPACE_RATIO, MAX_FREE_SPACE_RATIO),
        };
        // Without jitter, an idle cluster would never use its slightly slowest or fullest disk.
        let jitter = 0.75 + f64::from(random as u16) / 131_072.0;
        Some(pair[usize::from(costs[0] > costs[1] * free_space_ratio * jitter)])
    }
}
