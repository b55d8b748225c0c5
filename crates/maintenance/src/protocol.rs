//! The maintenance requests that a storage node serves.

use std::collections::BTreeMap;

use groupstore_rpc::{Lane, Method};
use groupstore_storage::ScanMode;
use groupstore_types::{ChunkOwner, DiskId, GroupId, Location};
use serde::{Deserialize, Serialize};

/// Hints at which groups are worth reclaiming. They may be lost or repeated.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ReportDeadBytes(pub BTreeMap<(DiskId, GroupId), DeadRecords>);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DeadRecords {
    pub byte_count: u64,
    /// The offset and approximate length of those that are large enough for a hole of their own.
    pub large_records: Vec<(u64, u64)>,
}

impl Method for ReportDeadBytes {
    const ID: u16 = 0x0501;
    const LANE: Lane = Lane::Background;
    type Response = ();
}

/// A read found this fragment missing or corrupt. The node verifies it and repairs it.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReportDamage {
    pub owner: ChunkOwner,
    pub location: Location,
}

impl Method for ReportDamage {
    const ID: u16 = 0x0502;
    const LANE: Lane = Lane::Background;
    type Response = ();
}

/// Schedules every current group for reclamation. [`ScanMode::Payloads`] also scrubs it.
#[derive(Debug, Serialize, Deserialize)]
pub struct RequestPass(pub ScanMode);

impl Method for RequestPass {
    const ID: u16 = 0x0503;
    const LANE: Lane = Lane::Control;
    type Response = ();
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GetProgress;

impl Method for GetProgress {
    const ID: u16 = 0x0504;
    const LANE: Lane = Lane::Control;
    type Response = NodeProgress;
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct NodeProgress {
    pub disks: BTreeMap<DiskId, DiskProgress>,
    /// The disks that may have been rolled back, and that the shards do not know as suspects yet.
    pub unreported_disks: Vec<DiskId>,
    /// The last failure to verify or repair a chunk, and one failing collection of each disk.
    pub errors: Vec<String>,
    /// Whether a recent rebuild found no disk with space above its compaction reserve.
    pub is_repair_out_of_space: bool,
}

#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
pub struct DiskProgress {
    pub allocated_bytes: u64,
    /// An estimate.
    pub dead_bytes: u64,
    pub group_count: u64,
    /// The groups that a [`RequestPass`] has yet to finish.
    pub requested_group_count: u64,
    /// The requested groups whose collection keeps failing.
    pub failing_group_count: u64,
}
