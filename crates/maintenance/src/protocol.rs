//! The maintenance requests that a storage node serves, besides [`groupstore_blob::ReportDamage`].

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use groupstore_rpc::{Lane, Method};
use groupstore_storage::ScanMode;
use groupstore_types::{DiskId, GroupId};
use serde::{Deserialize, Serialize};

/// Passes on the releases of some shards. It may be repeated. Returns, for each disk that is on the
/// node, the lowest group that must not be fenced yet.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ReportReleases(pub BTreeMap<DiskId, DiskReleases>);

impl Method for ReportReleases {
    const ID: u16 = 0x0501;
    const LANE: Lane = Lane::Background;
    type Response = BTreeMap<DiskId, GroupId>;
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DiskReleases {
    /// The disk's incarnation in the sender's map, before the shard was asked. A recovery raises
    /// it, so a proof from before the recovery is never accepted after it.
    pub incarnation: u32,
    /// Whether some earlier releases never reached the disk.
    pub has_gap: bool,
    pub groups: BTreeMap<GroupId, GroupReleases>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct GroupReleases {
    /// The records that are proven dead.
    pub dead_records: Vec<DeadRecord>,
    /// The length of the other released records.
    pub unproven_bytes: u64,
    /// The part of `dead_records` that this or an earlier report counted as unproven.
    pub confirmed_bytes: u64,
}

impl GroupReleases {
    pub fn append(&mut self, mut other: Self) {
        self.dead_records.append(&mut other.dead_records);
        self.unproven_bytes += other.unproven_bytes;
        self.confirmed_bytes += other.confirmed_bytes;
    }

    /// Keeps only the byte count.
    pub fn discard_proofs(&mut self) {
        let lengths =
            take(&mut self.dead_records).into_iter().map(|record| u64::from(record.length));
        self.unproven_bytes += lengths.sum::<u64>().saturating_sub(take(&mut self.confirmed_bytes));
    }
}

/// The record prefix and a header with a short key. A release states this plus the payload's length.
pub const TYPICAL_HEAD_LENGTH: u32 = 96;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct DeadRecord {
    pub offset: u64,
    /// An estimate.
    pub length: u32,
}

/// Schedules every current group for reclamation. [`ScanMode::Payloads`] also scrubs it.
#[derive(Debug, Serialize, Deserialize)]
pub struct RequestPass(pub ScanMode);

impl Method for RequestPass {
    const ID: u16 = 0x0503;
    const LANE: Lane = Lane::Control;
    type Response = BTreeMap<DiskId, AcceptedPass>;
}

/// A disk saves the request only later, so another incarnation may not know it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct AcceptedPass {
    pub incarnation: u32,
    /// Counts from 1 in each incarnation.
    pub request_number: u64,
}

/// Erases the records whose releases arrived before the first request with `request_id`, and those
/// of failed PUTs. It is repeated until the disks have finished. A restarted node begins again.
#[derive(Debug, Serialize, Deserialize)]
pub struct EraseDeadRecords {
    pub request_id: u64,
    /// The disks that have missed releases, and so must look up all their records.
    pub gap_disks: BTreeSet<DiskId>,
}

impl Method for EraseDeadRecords {
    const ID: u16 = 0x0520;
    const LANE: Lane = Lane::Control;
    type Response = ErasureProgress;
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ErasureProgress {
    pub finished_disks: Vec<DiskId>,
    pub unfinished_disks: Vec<DiskId>,
    /// Why disks cannot finish.
    pub errors: Vec<String>,
}

/// Returns a number for each copy of fragments that the node is making.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListRunningCopies;

impl Method for ListRunningCopies {
    const ID: u16 = 0x0521;
    const LANE: Lane = Lane::Control;
    type Response = BTreeSet<u64>;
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
    /// Those of `unreported_disks` that have joined the failure domain of another disk.
    pub relabeled_disks: Vec<DiskId>,
    /// The disks whose I/O fails or does not return.
    pub failed_disks: Vec<DiskId>,
    /// The incarnation with which each disk runs.
    pub incarnations: BTreeMap<DiskId, u32>,
    /// The disks whose [`RecoveryPhase`] is not `Finished`.
    pub recovering_disks: BTreeMap<DiskId, RecoveryPhase>,
    /// The last failure to verify or repair a chunk, and one failing collection of each disk.
    pub errors: Vec<String>,
    /// Whether the node knows of a reclamation hold, and has ended every operation that frees bytes.
    pub is_reclamation_held: bool,
    /// Whether a recent rebuild found no disk with space above its compaction reserve.
    pub is_repair_out_of_space: bool,
}

/// How far a disk is with the latest restore or quorum recovery.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryPhase {
    /// It searches its records for fragments that the index should reference.
    Scanning,
    /// The scan has failed with this message, and is retried.
    Failing(String),
    /// It waits for the other disks' scans, and for the shards to link what they found.
    Scanned,
    Finished,
}

#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
pub struct DiskProgress {
    pub allocated_bytes: u64,
    /// An estimate.
    pub dead_bytes: u64,
    /// Whether deletions have been outrunning reclamation.
    pub has_backlog: bool,
    pub group_count: u64,
    /// The groups that a [`RequestPass`] has yet to finish.
    pub requested_group_count: u64,
    /// The number of the oldest unfinished [`RequestPass`]. It is 0 if that preceded the start.
    pub open_request_number: Option<u64>,
    /// The requested groups whose collection keeps failing.
    pub failing_group_count: u64,
}
