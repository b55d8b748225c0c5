//! Writes all fragments of a chunk. A failed append moves to another disk.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use groupstore_storage::protocol::{AppendFragment, FragmentHeader};
use groupstore_types::{Chunk, ChunkOwner, Layout, Location, Payload};
use smallvec::{SmallVec, smallvec};
use tokio::time::Instant;

use crate::placement::DiskTarget;
use crate::{BlobClient, BlobError, FragmentError};

const APPEND_TIMEOUT: Duration = Duration::from_millis(700);

impl BlobClient {
    /// Returns once every fragment is synced, each in its own failure domain.
    pub async fn write_chunk(
        &self,
        owner: &ChunkOwner,
        data: Payload,
        deadline: Instant,
    ) -> Result<Chunk, BlobError> {
        let topology = self.topology.load_full();
        let layout = Layout { data_count: 1, parity_count: topology.parity_count };
        let fragment_count = layout.fragment_count();
        let payload_crc = data.compute_crc();

        let mut unplaced_fragments: SmallVec<[u8; 6]> = (0..fragment_count as u8).collect();
        let mut locations: SmallVec<[Option<Location>; 6]> = smallvec![None; fragment_count];
        let mut occupied_domains = SmallVec::<[usize; 6]>::new();
        let mut failed_disks = Vec::new();
        let mut appends = FuturesUnordered::new();
        loop {
            for fragment_index in unplaced_fragments.drain(..) {
                let is_eligible = |disk: &DiskTarget| {
                    !occupied_domains.contains(&disk.domain_index)
                        && !failed_disks.contains(&disk.disk_id)
                };
                let disk = topology
                    .choose_disk(self.client.environment(), is_eligible)
                    .ok_or(BlobError::TooFewDomains { fragment_count })?;
                occupied_domains.push(disk.domain_index);
                let header = FragmentHeader { owner: owner.clone(), fragment_index };
                let request = AppendFragment { disk_id: disk.disk_id, header, payload_crc };
                let append = self.append_fragment(disk, request, data.clone(), deadline);
                appends.push(async move { (fragment_index, disk, append.await) });
            }
            match appends.next().await {
                Some((fragment_index, _, Ok(location))) => {
                    locations[usize::from(fragment_index)] = Some(location)
                }
                Some((fragment_index, disk, Err(error))) => {
                    tracing::debug!(disk_id = disk.disk_id.0, %error, "append failed");
                    disk.load.record_failure();
                    if Instant::now() >= deadline {
                        return Err(BlobError::WriteFailed(error));
                    }
                    occupied_domains.retain(|domain_index| *domain_index != disk.domain_index);
                    failed_disks.push(disk.disk_id);
                    unplaced_fragments.push(fragment_index);
                }
                None => break,
            }
        }
        let locations =
            locations.into_iter().collect::<Option<_>>().expect("every fragment was appended");
        Ok(Chunk { length: data.len() as u32, layout, locations })
    }

    async fn append_fragment(
        &self,
        disk: &DiskTarget,
        request: AppendFragment,
        payload: Payload,
        deadline: Instant,
    ) -> Result<Location, FragmentError> {
        let _in_flight = disk.load.track_request(payload.len());
        let deadline = deadline.min(Instant::now() + APPEND_TIMEOUT);
        Ok(self
            .client
            .call_with_payload(&disk.address, &request, payload, deadline)
            .await?
            .0?
            .location)
    }
}
