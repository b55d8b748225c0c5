//! Confirms that every fragment that the index references exists.
//!
//! It repairs nothing, and records the unreadable chunks in their shards, where `status` finds them.

use futures::future::try_join_all;
use groupstore_controller::{ClusterMap, ControllerClient};
use groupstore_storage::ScanMode;
use groupstore_types::{Chunk, ObjectKey, ShardId};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Semaphore;

use crate::MaintenanceOptions;
use crate::context::Context;
use crate::error::Result;
use crate::verify::{Defect, Readability};

const MAX_CONCURRENT_SHARDS: usize = 8;
const MAX_LISTED_OBJECTS: usize = 1000;

#[derive(Debug, Default, Clone, Serialize)]
pub struct FsckReport {
    pub finished_shard_count: u64,
    pub chunk_count: u64,
    pub fragment_count: u64,
    /// The payload bytes of all referenced fragments.
    pub fragment_bytes: u64,
    pub missing_fragment_count: u64,
    pub corrupt_fragment_count: u64,
    /// The fragments on nodes that are down or did not answer.
    pub unreachable_fragment_count: u64,
    /// The chunks that have a defect and can still be read.
    pub degraded_chunk_count: u64,
    /// The chunks with too few intact fragments, and the objects that lack chunk rows.
    pub unreadable_chunk_count: u64,
    /// The first 1,000 objects with an unreadable chunk.
    pub unreadable_objects: Vec<ObjectKey>,
}

impl FsckReport {
    pub fn is_clean(&self) -> bool {
        self.degraded_chunk_count == 0 && self.unreadable_chunk_count == 0
    }

    fn add_chunk(&mut self, object: &ObjectKey, chunk: &Chunk, defects: &[Defect]) {
        let count_defects = |kind| defects.iter().filter(|defect| **defect == kind).count() as u64;
        self.chunk_count += 1;
        self.fragment_count += chunk.locations.len() as u64;
        self.fragment_bytes +=
            chunk.locations.len() as u64 * u64::from(chunk.get_fragment_length());
        self.missing_fragment_count += count_defects(Defect::Missing);
        self.corrupt_fragment_count += count_defects(Defect::Corrupt);
        self.unreachable_fragment_count += count_defects(Defect::Unreachable);
        if defects.len() > chunk.layout.parity_count.into() {
            self.add_unreadable(object);
        } else if !defects.is_empty() {
            self.degraded_chunk_count += 1;
        }
    }

    fn add_unreadable(&mut self, object: &ObjectKey) {
        self.unreadable_chunk_count += 1;
        if self.unreadable_objects.len() < MAX_LISTED_OBJECTS
            && !self.unreadable_objects.contains(object)
        {
            self.unreadable_objects.push(object.clone());
        }
    }
}

/// [`ScanMode::Payloads`] also verifies every CRC. Fails if a shard does not answer.
pub async fn run_fsck(
    controller: &ControllerClient,
    map: ClusterMap,
    mode: ScanMode,
    report_progress: impl Fn(&FsckReport),
) -> Result<FsckReport> {
    let context =
        &Context::new(controller, controller.watch_map(map), None, MaintenanceOptions::default());
    let (report, permits) =
        (&Mutex::new(FsckReport::default()), &Semaphore::new(MAX_CONCURRENT_SHARDS));
    let report_progress = &report_progress;
    let check_shard = |shard_id: ShardId| async move {
        let _permit = permits.acquire().await;
        let mut next_cursor = Some(Vec::new());
        while let Some(cursor) = next_cursor {
            let page = context.index.scan_page(shard_id, cursor, None).await?;
            let mut defects = context.find_defects(&page.chunks, mode, |_| true).await?;
            if mode == ScanMode::Payloads {
                context.add_wrong_fragments(&page.chunks, &mut defects, None).await?;
            }
            let map = context.get_map();
            let unreadable = page.chunks.iter().filter(|(_, chunk)| {
                Readability::from_defects(chunk, &defects, &map) == Readability::Unreadable
            });
            let owners = unreadable.map(|(owner, _)| owner.clone()).collect();
            context.index.set_unreadable(owners, true).await?;
            next_cursor = page.next_cursor;
            let mut report = report.lock();
            for (owner, chunk) in &page.chunks {
                let defects = chunk.locations.iter().filter_map(|location| defects.get(location));
                report.add_chunk(&owner.object, chunk, &defects.copied().collect::<Vec<_>>());
            }
            page.incomplete_objects.iter().for_each(|object| report.add_unreadable(object));
            report.finished_shard_count += u64::from(next_cursor.is_none());
            report_progress(&report);
        }
        Result::<()>::Ok(())
    };
    try_join_all(context.index.client.list_shards().map(check_shard)).await?;
    Ok(report.lock().clone())
}
