//! Reads the fragments that a range covers, or else any `data_count` fragments and decodes them.
//!
//! Invariant: every fragment that is used matches the CRC that its writer computed.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use groupstore_storage::Priority;
use groupstore_storage::protocol::{ReadFragment, StorageError};
use groupstore_types::{Chunk, ChunkOwner, Payload, compute_crc};
use tokio::time::{Instant, sleep, sleep_until};

use crate::cache::MAX_CACHED_CHUNK_LENGTH;
use crate::erasure::reconstruct_fragments;
use crate::requests::{RequestSet, Response};
use crate::topology::{DiskTarget, Topology};
use crate::{BlobClient, BlobError, DamageReport, FragmentError, PerFragment};

/// Separates passes over the fragments. A new disk may be absent from this process's map at first.
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// A disk that completes no read for this many hedge delays is stalled.
const STALL_DELAY_MULTIPLE: u32 = 8;

/// A read of some fragments of one chunk.
pub struct ChunkRead<'a> {
    pub client: &'a BlobClient,
    pub owner: &'a ChunkOwner,
    pub chunk: &'a Chunk,
    pub required_indexes: &'a [u8],
    pub priority: Priority,
    pub deadline: Instant,
}

impl BlobClient {
    /// Returns `range` of the chunk, as slices of its fragments.
    pub async fn read_range(
        &self,
        owner: &ChunkOwner,
        chunk: &Chunk,
        range: Range<usize>,
        deadline: Instant,
    ) -> Result<Payload, BlobError> {
        assert!(range.end <= chunk.length as usize, "range={range:?} exceeds {chunk:?}");
        let mut data = Payload::default();
        if range.is_empty() {
            return Ok(data);
        }
        let is_cacheable =
            range.len() == chunk.length as usize && range.len() <= MAX_CACHED_CHUNK_LENGTH;
        let cache = self.cache.as_ref().filter(|_| is_cacheable);
        if let Some(bytes) = cache.and_then(|cache| cache.find_chunk(owner)) {
            return Ok(bytes.into());
        }
        let length = chunk.get_fragment_length() as usize;
        let indexes: PerFragment<_> =
            ((range.start / length) as u8..range.end.div_ceil(length) as u8).collect();
        let (required_indexes, priority) = (&indexes, Priority::Foreground);
        let read = ChunkRead { client: self, owner, chunk, required_indexes, priority, deadline };
        for (index, bytes) in indexes.iter().zip(read.read_fragments().await?) {
            let offset = usize::from(*index) * length;
            data.push(
                bytes.slice(range.start.saturating_sub(offset)..length.min(range.end - offset)),
            );
        }
        if let Some(cache) = cache {
            cache.record_read(owner, &data);
        }
        Ok(data)
    }
}

impl ChunkRead<'_> {
    /// Returns the required fragments, in order.
    pub async fn read_fragments(&self) -> Result<PerFragment<Bytes>, BlobError> {
        let mut fragments: PerFragment<_> = smallvec::smallvec![None; self.chunk.locations.len()];
        loop {
            match self.run_pass(&mut fragments).await {
                Err(BlobError::ReadFailed(error))
                    if !error.is_overload() && Instant::now() + RETRY_DELAY < self.deadline =>
                {
                    sleep(RETRY_DELAY).await
                }
                result => break result?,
            }
        }
        reconstruct_fragments(&mut fragments, self.required_indexes, self.chunk.layout);
        let get_fragment = |index: &u8| fragments[usize::from(*index)].clone();
        Ok(self.required_indexes.iter().filter_map(get_fragment).collect())
    }

    fn is_required(&self, index: usize) -> bool {
        self.chunk.layout.data_count == 1 || self.required_indexes.contains(&(index as u8))
    }

    /// Whether the fragments for which `is_present` holds include or determine the required ones.
    fn is_sufficient(&self, is_present: impl Fn(usize) -> bool) -> bool {
        let present_count =
            (0..self.chunk.locations.len()).filter(|index| is_present(*index)).count();
        present_count >= self.chunk.layout.data_count.into()
            || self.required_indexes.iter().all(|index| is_present(usize::from(*index)))
    }

    /// Returns the absent fragments on known disks, the most promising last.
    fn rank_candidates<'a>(
        &self,
        topology: &'a Topology,
        fragments: &[Option<Bytes>],
        now: Instant,
    ) -> PerFragment<(usize, &'a DiskTarget)> {
        let rank_fragment = |index: usize| {
            let disk = topology.find_disk(self.chunk.locations[index].disk_id)?;
            let load = std::cmp::Reverse(disk.observed.reads.get_in_flight_bytes());
            Some(((disk.accepts_reads(now), self.is_required(index), load), index, disk))
        };
        let absent_indexes = (0..fragments.len()).filter(|index| fragments[*index].is_none());
        let mut ranked: PerFragment<_> = absent_indexes.rev().filter_map(rank_fragment).collect();
        ranked.sort_by_key(|(rank, ..)| *rank);
        ranked.into_iter().map(|(_, index, disk)| (index, disk)).collect()
    }

    /// Adds to `fragments` until they are sufficient, asking each disk at most once.
    async fn run_pass(&self, fragments: &mut [Option<Bytes>]) -> Result<(), BlobError> {
        let (topology, policy) = (self.client.topology.load_full(), &self.client.read_hedging);
        let (length, start) = (self.chunk.get_fragment_length() as usize, Instant::now());
        let mut candidates = self.rank_candidates(&topology, fragments, start);
        let mut in_flight =
            RequestSet::new(&self.client.client, self.priority, self.deadline, |disk| &disk.reads);
        // A fragment is expected if it is present, or requested and neither failed nor late.
        let mut is_expected: PerFragment<_> = fragments.iter().map(Option::is_some).collect();
        let mut hedge_timer = pin!(sleep_until(start + policy.compute_delay(length)));
        let (mut now, mut last_error, mut damaged_count) = (start, None, 0);
        while !self.is_sufficient(|index| fragments[index].is_some()) {
            while !self.is_sufficient(|index| is_expected[index])
                && let Some((index, disk)) = candidates.pop()
            {
                let message = ReadFragment::new(self.owner, self.chunk, index as u8);
                in_flight.start_request(index, disk, message, length, Payload::default(), now);
                is_expected[index] = true;
            }
            if in_flight.iter().next().is_none() || damaged_count > self.chunk.layout.parity_count {
                return Err(match last_error {
                    _ if damaged_count > 0 => BlobError::FragmentsMissing,
                    error => BlobError::ReadFailed(error.unwrap_or(FragmentError::DiskNotInMap)),
                });
            }
            tokio::select! {
                biased;
                Response { slot: index, result, .. } = in_flight.wait_for_response() => {
                    match result.and_then(|(crc, bytes)| self.verify_payload(index, bytes, crc)) {
                        Ok(bytes) => fragments[index] = Some(bytes),
                        Err(error) => {
                            if error.is_damage() {
                                damaged_count += 1;
                                self.report_damage(index);
                            }
                            last_error = Some(error);
                        }
                    }
                    is_expected[index] = fragments[index].is_some();
                }
                () = &mut hedge_timer => {
                    now = Instant::now();
                    let delay = policy.compute_delay(length);
                    for (index, _) in in_flight.iter() {
                        let is_stalled = in_flight.avoid_stalled_disks(index, STALL_DELAY_MULTIPLE * delay, now);
                        is_expected[index] = is_expected[index] && !policy.admit_hedge(is_stalled);
                    }
                    hedge_timer.as_mut().reset(now + delay);
                }
            }
        }
        in_flight.cancel_requests(&topology, |_| true);
        policy.record_chunk(self.required_indexes.len(), start.elapsed());
        Ok(())
    }

    fn verify_payload(&self, index: usize, bytes: Bytes, crc: u32) -> Result<Bytes, FragmentError> {
        let is_intact =
            bytes.len() == self.chunk.get_fragment_length() as usize && compute_crc(&bytes) == crc;
        is_intact.then_some(bytes).ok_or(StorageError::Corrupt(self.chunk.locations[index]).into())
    }

    fn report_damage(&self, index: usize) {
        if let Some(handler) = &self.client.damage_handler {
            let (owner, chunk) = (self.owner.clone(), self.chunk.clone());
            handler(DamageReport { owner, chunk, fragment_index: index as u8 });
        }
    }
}
