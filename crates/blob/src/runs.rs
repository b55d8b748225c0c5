//! Sends consecutive short chunks of a worker to the same disks (`journal/placement.md`).
//!
//! A short replica costs less to send than the system calls and wakeups that carry it, and chunks on
//! the same disks share those. Each run starts with an ordinary choice, so runs create no new
//! combination of disks, and they are short enough to even out within seconds.

use std::time::Duration;

use groupstore_runtime::{MAX_WORKER_COUNT, get_worker_index};
use groupstore_types::{Chunk, DiskId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::PerFragment;
use crate::topology::{DiskTarget, PlacementSet, Topology};

const MAX_RUN_CHUNK_LENGTH: u32 = 24 << 10;
/// A run ends when it has this many chunks and has lasted [`MIN_RUN_DURATION`].
const MIN_RUN_CHUNK_COUNT: u32 = 32;
/// About one sync, whose responses then share one write.
const MIN_RUN_DURATION: Duration = Duration::from_millis(8);
/// Chunks that are further apart share no write, and would only be spread less evenly.
const MAX_RUN_GAP: Duration = Duration::from_millis(16);

struct Run {
    started_at: Instant,
    last_chunk_at: Instant,
    chunk_count: u32,
    set: PlacementSet,
    disk_ids: PerFragment<DiskId>,
}

/// Aligned so that two workers share no cache line.
#[derive(Default)]
#[repr(align(128))]
struct WorkerRun(Mutex<Option<Run>>);

/// The current run of each worker, within one version of the topology.
pub struct PlacementRuns(Vec<WorkerRun>);

impl Default for PlacementRuns {
    fn default() -> Self {
        Self((0..MAX_WORKER_COUNT).map(|_| WorkerRun::default()).collect())
    }
}

pub fn can_join_run(chunk: &Chunk) -> bool {
    chunk.layout.data_count == 1 && chunk.length <= MAX_RUN_CHUNK_LENGTH
}

impl Topology {
    /// Adds a chunk to this worker's run, unless that has ended or one of its disks is not usable.
    pub fn continue_run(&self, now: Instant) -> Option<(PlacementSet, PerFragment<&DiskTarget>)> {
        let mut run = self.runs.0[get_worker_index()].0.lock();
        let run = run.as_mut().filter(|run| {
            let is_complete =
                run.chunk_count >= MIN_RUN_CHUNK_COUNT && now >= run.started_at + MIN_RUN_DURATION;
            !is_complete && now < run.last_chunk_at + MAX_RUN_GAP
        })?;
        let find_usable_disk = |disk_id: &DiskId| {
            let disk = self.find_disk(*disk_id)?;
            (disk.accepts_appends(now) && disk.observed.appends.has_open_window()).then_some(disk)
        };
        let disks = run.disk_ids.iter().map(find_usable_disk).collect::<Option<_>>()?;
        run.chunk_count += 1;
        run.last_chunk_at = now;
        Some((run.set.clone(), disks))
    }

    pub fn start_run(&self, set: PlacementSet, disk_ids: PerFragment<DiskId>, now: Instant) {
        let run = Run { started_at: now, last_chunk_at: now, chunk_count: 1, set, disk_ids };
        *self.runs.0[get_worker_index()].0.lock() = Some(run);
    }
}
