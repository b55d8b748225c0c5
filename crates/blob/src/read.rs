//! Reads a chunk from any intact copy.

use std::time::Duration;

use bytes::Bytes;
use groupstore_storage::protocol::{ReadFragment, StorageError};
use groupstore_types::{BlobId, Chunk, Payload, compute_crc};
use smallvec::SmallVec;
use tokio::time::{Instant, sleep};

use crate::{BlobClient, BlobError, FragmentError};

const READ_TIMEOUT: Duration = Duration::from_millis(500);
/// Separates passes over all copies. A new disk may be absent from this process's map at first.
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl BlobClient {
    /// Returns the chunk's bytes, verified against the CRC that their writer computed.
    pub async fn read_chunk(
        &self,
        blob_id: BlobId,
        chunk_index: u32,
        chunk: &Chunk,
        deadline: Instant,
    ) -> Result<Bytes, BlobError> {
        loop {
            let order = self.rank_fragments(chunk);
            for &fragment_index in &order {
                let location = chunk.locations[usize::from(fragment_index)];
                let request = ReadFragment {
                    location,
                    blob_id,
                    chunk_index,
                    fragment_index,
                    length: chunk.length,
                };
                match self.read_fragment(&request, deadline).await {
                    Ok(bytes) => return Ok(bytes),
                    Err(error)
                        if order.last() == Some(&fragment_index)
                            && Instant::now() + RETRY_DELAY >= deadline =>
                    {
                        return Err(BlobError::ReadFailed(error));
                    }
                    Err(error) => tracing::debug!(?location, %error, "fragment read failed"),
                }
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Orders fragment indexes from the most to the least promising disk.
    fn rank_fragments(&self, chunk: &Chunk) -> SmallVec<[u8; 6]> {
        let (topology, now) = (self.topology.load(), Instant::now());
        let mut order: SmallVec<_> = (0..chunk.locations.len() as u8).collect();
        order.sort_by_cached_key(|index: &u8| {
            let disk = topology.find_disk(chunk.locations[usize::from(*index)].disk_id);
            disk.map_or((true, u64::MAX), |disk| {
                (disk.load.is_avoided(now), disk.load.get_in_flight_bytes())
            })
        });
        order
    }

    async fn read_fragment(
        &self,
        request: &ReadFragment,
        deadline: Instant,
    ) -> Result<Bytes, FragmentError> {
        let topology = self.topology.load_full();
        let disk_id = request.location.disk_id;
        let disk = topology.find_disk(disk_id).ok_or(StorageError::UnknownDisk(disk_id))?;
        let _in_flight = disk.load.track_request(request.length as usize);
        let deadline = deadline.min(Instant::now() + READ_TIMEOUT);
        let (expected_crc, bytes) = self
            .client
            .call_with_payload(&disk.address, request, Payload::default(), deadline)
            .await
            .inspect_err(|_| disk.load.record_failure())?;
        if expected_crc? != compute_crc(&bytes) {
            return Err(StorageError::PayloadCrcMismatch.into());
        }
        Ok(bytes)
    }
}
