//! Moves or rebuilds fragments on other disks: write, sync, then compare-and-swap.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use groupstore_blob::{BlobError, DamageReport};
use groupstore_controller::{ClusterMap, DiskState, MapWatch};
use groupstore_index::maintenance::{Command, Relocation};
use groupstore_rpc::Client;
use groupstore_runtime::metrics::get_event_counter;
use groupstore_storage::ScanMode;
use groupstore_types::{Chunk, ChunkOwner, DiskId};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::MaintenanceError;
use crate::context::{
    Context, MAX_REBUILD_BYTES_IN_PROGRESS, Result, find_up_address, start_deadline,
};
use crate::protocol::ReportDamage;

/// What a small operation counts toward the repair rate, which thereby also limits CPU use.
pub const MIN_OPERATION_BYTES: u32 = 64 << 10;
/// A rebuild takes the path of a PUT, so when it is slower than this, PUTs are too, and repair yields.
const TARGET_LATENCY: Duration = Duration::from_millis(50);
const TARGET_LATENCY_PER_BYTE: Duration = Duration::from_nanos(20);
const MAX_DAMAGE_REPORTS_IN_PROGRESS: usize = 32;

impl Context {
    /// Success means that the index no longer references the old locations of `fragment_indexes`.
    pub async fn rebuild_fragments(
        &self,
        owner: &ChunkOwner,
        chunk: &Chunk,
        fragment_indexes: &[u8],
        excluded_disks: &[DiskId],
    ) -> Result {
        let (map, data_count) = (self.get_map(), chunk.layout.data_count);
        let sources =
            chunk.locations.iter().filter_map(|source| find_up_address(&map, source.disk_id));
        if sources.count() < data_count.into() {
            return Err(MaintenanceError::TooFewFragments { data_count });
        }
        let domain_count = count_active_domains(&map);
        let min_fragment_count = usize::from(chunk.layout.parity_count) + 1;
        if domain_count < min_fragment_count {
            return Err(BlobError::TooFewDomains { fragment_count: min_fragment_count }.into());
        }
        let cost = chunk.length.clamp(MIN_OPERATION_BYTES, MAX_REBUILD_BYTES_IN_PROGRESS);
        let _memory = self.rebuild_memory.acquire_many(cost).await;
        self.repair_pacer.consume_units(cost.into()).await;

        let (blobs, start, deadline) = (&self.blobs, Instant::now(), start_deadline());
        let relocated = if domain_count < chunk.locations.len() {
            // The cluster has shrunk. A narrower layout keeps the fault tolerance.
            let data = blobs.read_range(owner, chunk, 0..chunk.length as usize, deadline).await?;
            blobs.write_chunk(owner, data, deadline).await?
        } else {
            blobs
                .relocate_fragments(owner, chunk, fragment_indexes, excluded_disks, deadline)
                .await?
        };
        let relocation = Relocation { owner: owner.clone(), expected: chunk.clone(), relocated };
        let shard_id = self.index.0.find_shard(&owner.object);
        self.index.run_command(shard_id, Command::Relocate(vec![relocation])).await?;
        let target_latency = TARGET_LATENCY + TARGET_LATENCY_PER_BYTE * chunk.length;
        self.repair_pacer.record_operation(start.elapsed() > target_latency);
        let fragment_count = fragment_indexes.len() as u64;
        get_event_counter("rebuilt_fragments").inc_by(fragment_count);
        get_event_counter("rebuilt_bytes")
            .inc_by(fragment_count * u64::from(chunk.get_fragment_length()));
        Ok(())
    }

    /// Does nothing unless the fragment is still referenced and is really damaged.
    pub async fn repair_damage(&self, ReportDamage { owner, location }: ReportDamage) -> Result {
        let Some(chunk) = self.index.find_chunk(&owner).await? else { return Ok(()) };
        let Some(index) = chunk.locations.iter().position(|other| *other == location) else {
            return Ok(());
        };
        let chunks = [(owner, chunk)];
        if self
            .find_defects(&chunks, ScanMode::Payloads, |other| *other == location)
            .await
            .is_empty()
        {
            return Ok(());
        }
        groupstore_runtime::warn_rate_limited!(
            ?location,
            "repairing a fragment that a read found damaged"
        );
        self.rebuild_fragments(&chunks[0].0, &chunks[0].1, &[index as u8], &[]).await
    }
}

fn count_active_domains(map: &ClusterMap) -> usize {
    let disks = map.disks.values().filter(|disk| disk.state == DiskState::Active);
    disks.map(|disk| map.get_failure_domain(disk)).collect::<BTreeSet<_>>().len()
}

/// Returns a handler for `BlobClient::with_damage_handler` that has the fragment's node repair it.
/// It drops the reports beyond a limit: a later read or scrub finds the damage again.
pub fn create_damage_handler(
    client: Client,
    maps: MapWatch,
) -> impl Fn(DamageReport) + Send + Sync {
    let permits = Arc::new(Semaphore::new(MAX_DAMAGE_REPORTS_IN_PROGRESS));
    move |DamageReport { owner, chunk, fragment_index }| {
        let Ok(permit) = permits.clone().try_acquire_owned() else { return };
        let (client, map) = (client.clone(), maps.borrow().clone());
        let location = chunk.locations[usize::from(fragment_index)];
        tokio::spawn(async move {
            if let Some(address) = find_up_address(&map, location.disk_id)
                && let Err(error) =
                    client.call(address, &ReportDamage { owner, location }, start_deadline()).await
            {
                tracing::debug!(?location, %error, "cannot report a damaged fragment");
            }
            drop(permit);
        });
    }
}
