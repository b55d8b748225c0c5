//! What a scan found in one group, and so how to free its dead bytes. Performs no I/O.

use std::ops::Range;

use groupstore_commit_log::is_block_aligned;
use groupstore_storage::GRANULE_LENGTH;

use crate::MaintenanceError;

/// The unit in which a hole frees space, and what a read of one head counts toward the scrub rate.
pub const BLOCK_LENGTH: u64 = 4096;
/// A group whose live bytes are below this fraction of its length is not worth a file. Each record
/// that is then relocated costs three lookups and a row on every replica.
pub const MIN_REMAINDER_DIVISOR: u64 = 64;
/// A remainder of up to this size is cheap to relocate, and so already is below a sixteenth.
const MAX_SMALL_REMAINDER_BYTES: u64 = 4 << 20;
/// Punching a record that shares its blocks takes several reads and partial writes, and about as
/// long as copying this many bytes.
const UNALIGNED_PUNCH_COST_BYTES: u64 = 256 << 10;
/// The fixed cost of a copy, in unaligned punches.
const COPY_COST_IN_PUNCHES: u64 = 16;

pub type Extent = Range<u64>;

/// Returns ascending, disjoint extents with the same bytes.
pub fn merge_overlapping(mut extents: Vec<Extent>) -> Vec<Extent> {
    extents.sort_by_key(|extent| extent.start);
    extents.dedup_by(|next, merged| {
        let overlaps = next.start < merged.end;
        merged.end = if overlaps { merged.end.max(next.end) } else { merged.end };
        overlaps
    });
    extents
}

/// Whether punching `dead_extents` takes less time than copying the `live_bytes` of their group.
pub fn is_punching_faster(dead_extents: &[Extent], live_bytes: u64) -> bool {
    let unaligned_count = dead_extents.iter().filter(|extent| !is_block_aligned(extent)).count();
    unaligned_count as u64 <= COPY_COST_IN_PUNCHES + live_bytes / UNALIGNED_PUNCH_COST_BYTES
}

/// In order of cost. See `journal/reclamation-method.md`.
#[derive(PartialEq, Eq)]
pub enum ReclaimMethod {
    /// Writes nothing, but frees nothing between small live records.
    Punch,
    /// Copies the live bytes, and leaves the index as it is.
    Pack,
    /// Also rewrites an index row for each live record, and removes the file.
    Relocate,
}

/// The size of the aligned units that hold a live byte.
#[derive(Default)]
struct Footprint<const UNIT_LENGTH: u64> {
    byte_count: u64,
    end_offset: u64,
}

impl<const UNIT_LENGTH: u64> Footprint<UNIT_LENGTH> {
    fn add_extent(&mut self, extent: &Extent) {
        let start_offset = (extent.start - extent.start % UNIT_LENGTH).max(self.end_offset);
        self.end_offset = extent.end.next_multiple_of(UNIT_LENGTH);
        self.byte_count += self.end_offset - start_offset;
    }
}

#[derive(Default)]
pub struct GroupScanResult {
    /// Ascending.
    pub dead_extents: Vec<Extent>,
    /// Whether `dead_extents` includes bytes that are not records.
    pub has_dead_damage: bool,
    /// Present if the index may reference bytes that cannot be read.
    pub damage_error: Option<MaintenanceError>,
    group_length: u64,
    blocks: Footprint<BLOCK_LENGTH>,
    granules: Footprint<GRANULE_LENGTH>,
}

impl GroupScanResult {
    pub fn new(group_length: u64) -> Self {
        Self { group_length, ..Self::default() }
    }

    /// Extents must be added in ascending order.
    pub fn add_live_extent(&mut self, extent: &Extent) {
        self.blocks.add_extent(extent);
        self.granules.add_extent(extent);
    }

    pub fn get_live_bytes(&self) -> u64 {
        self.granules.byte_count
    }

    /// `usable_bytes` is the free space that a copy may take.
    pub fn choose_method(&self, allocated_bytes: u64, usable_bytes: u64) -> ReclaimMethod {
        let live_bytes = self.get_live_bytes();
        // A file that is packed already has fewer blocks than its offsets suggest.
        let pinned_bytes = self.blocks.byte_count.min(allocated_bytes);
        // A file that was copied without its holes has zeros that no dead extent covers.
        let max_hole_lengths =
            self.dead_extents.iter().map(|extent| extent.end - extent.start + 2 * BLOCK_LENGTH);
        let punched_bytes =
            pinned_bytes.max(allocated_bytes.saturating_sub(max_hole_lengths.sum()));
        let is_small_remainder = live_bytes < MAX_SMALL_REMAINDER_BYTES.min(self.group_length / 16);
        if is_small_remainder || live_bytes < self.group_length / MIN_REMAINDER_DIVISOR {
            ReclaimMethod::Relocate
        } else if punched_bytes > live_bytes + live_bytes / 8 + 2 * BLOCK_LENGTH
            || (usable_bytes >= live_bytes && !is_punching_faster(&self.dead_extents, live_bytes))
            // A hole cannot remove damage to the map of a packed file.
            || self.has_dead_damage
        {
            ReclaimMethod::Pack
        } else {
            ReclaimMethod::Punch
        }
    }
}
