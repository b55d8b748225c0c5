//! Fetches fragments of one chunk. A failed or late read is replaced by that of another fragment.

use std::cmp::Reverse;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use groupstore_rpc::Transport;
use groupstore_storage::Priority;
use groupstore_storage::protocol::{ReadFragment, StorageError};
use groupstore_types::{Chunk, ChunkOwner, Location, Payload, compute_crc};
use tokio::time::{Instant, sleep, sleep_until};

use crate::decode::{DecodedChunk, decode_chunk};
use crate::requests::{RequestSet, Response, select_transport};
use crate::topology::{DiskTarget, Topology};
use crate::{BlobClient, BlobError, DamageReport, FragmentError, PerFragment};

/// Separates passes over the fragments. A new disk may be absent from this process's map at first.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A disk that completes no read for this many hedge delays is stalled.
const STALL_DELAY_MULTIPLE: u32 = 8;

/// When a fetch has enough fragments.
#[derive(Clone, Copy)]
pub enum Goal<'a> {
    /// It has these fragments, or `data_count` others.
    Indexes(&'a [u8]),
    /// It has this many fragments, or all that are not damaged.
    Count(usize),
    /// Like `Count`, but fragments that are unavailable or late are left out.
    CountIfAvailable(usize),
}

/// Whether `error` shows that a lost disk was wiped or taken out of its node, so that no retry can
/// read it. A lost disk whose node does not answer may still return.
fn is_disk_removed(topology: &Topology, error: &FragmentError) -> bool {
    let FragmentError::Storage(StorageError::UnknownDisk(disk_id)) = error else { return false };
    topology.find_disk(*disk_id).is_some_and(|disk| disk.is_lost)
}

/// A fragment that can be requested.
struct Candidate<'a> {
    index: usize,
    disk: &'a DiskTarget,
    rank: CandidateRank,
}

/// Greater is better, and an earlier field outweighs the later ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct CandidateRank {
    is_usable: bool,
    is_preferred: bool,
    in_flight_bytes: Reverse<u64>,
}

pub struct FragmentFetch<'a> {
    client: &'a BlobClient,
    owner: &'a ChunkOwner,
    chunk: &'a Chunk,
    priority: Priority,
    deadline: Instant,
    transport: Transport,
    /// The bytes of each fragment to fetch, if not all.
    columns: Option<Range<u32>>,
    pub fragments: PerFragment<Option<Bytes>>,
    /// Which fragments were found missing, corrupt or unreadable.
    pub is_damaged: PerFragment<bool>,
    /// The damaged fragments that a client's retry may find intact. Empty in the background, where
    /// they count as lost, so that bad sectors in too many fragments are reported.
    unreadable_locations: Vec<Location>,
}

impl<'a> FragmentFetch<'a> {
    /// Every fragment that it returns matches the CRC that its writer computed.
    pub fn new(
        client: &'a BlobClient,
        owner: &'a ChunkOwner,
        chunk: &'a Chunk,
        priority: Priority,
        deadline: Instant,
    ) -> Self {
        Self {
            client,
            owner,
            chunk,
            priority,
            deadline,
            transport: select_transport(chunk),
            columns: None,
            fragments: smallvec::smallvec![None; chunk.locations.len()],
            is_damaged: smallvec::smallvec![false; chunk.locations.len()],
            unreadable_locations: Vec::new(),
        }
    }

    /// Skips CRCs and MACs, for a caller that opens the sealed bytes and thereby authenticates them.
    pub fn skip_verification(self, columns: Option<Range<u32>>) -> Self {
        assert!(self.chunk.seal.is_some(), "plaintext must stay inside TLS: {:?}", self.chunk);
        Self { transport: Transport::Unauthenticated, columns, ..self }
    }

    pub async fn fetch_fragments(&mut self, goal: Goal<'_>) -> Result<(), BlobError> {
        loop {
            match self.run_pass(goal).await {
                Err(BlobError::ReadFailed(error))
                    if !error.is_overload() && Instant::now() + RETRY_DELAY < self.deadline =>
                {
                    sleep(RETRY_DELAY).await
                }
                result => return result,
            }
        }
    }

    /// Fetches more fragments until they decode, and reports those that turn out to be wrong.
    /// `md5` is that of the whole chunk, if the caller knows it.
    pub async fn decode_chunk(&mut self, md5: Option<[u8; 16]>) -> Result<DecodedChunk, BlobError> {
        let data_count = usize::from(self.chunk.layout.data_count);
        self.fetch_fragments(Goal::Count(data_count)).await?;
        if self.chunk.seal.is_none() && md5.is_none() {
            let count = match self.priority {
                Priority::Foreground => data_count + 1,
                Priority::Background => self.fragments.len(),
            };
            self.fetch_fragments(Goal::CountIfAvailable(count)).await?;
        }
        loop {
            if let Some(decoded) = decode_chunk(self.chunk, &self.fragments, md5) {
                for index in decoded.list_wrong_indexes(&self.fragments) {
                    self.fragments[index] = None;
                    self.record_damage(index);
                }
                return Ok(decoded);
            }
            let present_count = self.fragments.iter().flatten().count();
            if present_count + self.count_damaged() == self.fragments.len() {
                return Err(self
                    .find_unreadable_error()
                    .unwrap_or(BlobError::FragmentsInconsistent));
            }
            self.fetch_fragments(Goal::Count(present_count + 1)).await?;
        }
    }

    fn find_unreadable_error(&self) -> Option<BlobError> {
        let location = *self.unreadable_locations.first()?;
        Some(BlobError::FragmentsUnavailable(StorageError::Unreadable(location).into()))
    }

    /// Fails if the fragments that are neither damaged nor on removed disks cannot be decoded.
    fn check_decodable(&self, removed_count: usize) -> Result<(), BlobError> {
        let parity_count = usize::from(self.chunk.layout.parity_count);
        let absent_count = self.count_damaged() + removed_count;
        if absent_count - self.unreadable_locations.len() > parity_count {
            return Err(BlobError::FragmentsMissing);
        }
        self.find_unreadable_error().filter(|_| absent_count > parity_count).map_or(Ok(()), Err)
    }

    fn count_damaged(&self) -> usize {
        self.is_damaged.iter().filter(|is_damaged| **is_damaged).count()
    }

    /// Whether the fragments for which `is_present` holds reach `goal`.
    fn is_reached(&self, goal: Goal, is_present: impl Fn(usize) -> bool) -> bool {
        let present_count = (0..self.fragments.len()).filter(|index| is_present(*index)).count();
        let can_decode = present_count >= self.chunk.layout.data_count.into();
        match goal {
            Goal::Indexes(indexes) => {
                can_decode || indexes.iter().all(|index| is_present(usize::from(*index)))
            }
            Goal::Count(count) | Goal::CountIfAvailable(count) => {
                can_decode
                    && present_count >= count.min(self.fragments.len() - self.count_damaged())
            }
        }
    }

    /// Returns the fragments that can still be requested, the most promising last. Storage nodes
    /// cache data fragments and first copies, and reading those needs no decoding.
    fn rank_candidates<'t>(
        &self,
        topology: &'t Topology,
        goal: Goal,
        now: Instant,
    ) -> PerFragment<Candidate<'t>> {
        let rank_fragment = |index: usize| {
            let disk = topology.find_disk(self.chunk.locations[index].disk_id)?;
            let is_usable = disk.accepts_reads(now);
            let is_preferred = match goal {
                Goal::Indexes(indexes) => indexes.contains(&(index as u8)),
                Goal::CountIfAvailable(_) if !is_usable => return None,
                _ => index < self.chunk.layout.data_count.into(),
            };
            let in_flight_bytes = Reverse(disk.observed.reads.get_in_flight_bytes());
            Some(Candidate {
                index,
                disk,
                rank: CandidateRank { is_usable, is_preferred, in_flight_bytes },
            })
        };
        let is_absent =
            |index: &usize| self.fragments[*index].is_none() && !self.is_damaged[*index];
        let absent_indexes = (0..self.fragments.len()).filter(is_absent);
        let mut ranked: PerFragment<_> = absent_indexes.rev().filter_map(rank_fragment).collect();
        ranked.sort_by_key(|candidate| candidate.rank);
        ranked
    }

    /// Adds fragments until `goal` is reached, asking each disk at most once.
    async fn run_pass(&mut self, goal: Goal<'_>) -> Result<(), BlobError> {
        let client = self.client;
        let topology = client.topology.load_full();
        let policy = &client.read_hedging;
        let length = self.get_fetched_length();
        let start = Instant::now();
        let mut candidates = self.rank_candidates(&topology, goal, start);
        let mut in_flight =
            RequestSet::new(&client.client, self.priority, self.transport, self.deadline, |disk| {
                &disk.reads
            });
        // A fragment is expected if it is present, or requested and neither failed nor late.
        let mut is_expected: PerFragment<_> = self.fragments.iter().map(Option::is_some).collect();
        let mut hedge_timer = pin!(sleep_until(start + policy.compute_delay(length)));
        let mut now = start;
        let mut last_error = None;
        let mut received_count = 0;
        let mut removed_count = 0;
        while !self.is_reached(goal, |index| self.fragments[index].is_some()) {
            while !self.is_reached(goal, |index| is_expected[index])
                && let Some(Candidate { index, disk, .. }) = candidates.pop()
            {
                let message = ReadFragment::new(self.owner, self.chunk, index as u8);
                let message = ReadFragment { range: self.columns.clone(), ..message };
                in_flight.start_request(index, disk, message, length, Payload::default(), now);
                is_expected[index] = true;
            }
            self.check_decodable(removed_count)?;
            if matches!(goal, Goal::CountIfAvailable(_))
                && in_flight.iter().all(|(index, _)| !is_expected[index])
            {
                break;
            }
            if in_flight.iter().next().is_none() {
                let error = last_error.unwrap_or(FragmentError::DiskNotInMap);
                return Err(match self.count_damaged() {
                    0 => BlobError::ReadFailed(error),
                    _ => BlobError::FragmentsUnavailable(error),
                });
            }
            tokio::select! {
                biased;
                Response { slot: index, result, .. } = in_flight.wait_for_response() => {
                    match result.and_then(|(crc, bytes)| self.verify_payload(index, bytes, crc)) {
                        Ok(bytes) => {
                            self.fragments[index] = Some(bytes);
                            received_count += 1;
                        }
                        Err(FragmentError::Storage(StorageError::Unreadable(location))) if self.priority == Priority::Foreground => {
                            self.unreadable_locations.push(location);
                            self.record_damage(index);
                        }
                        Err(error) if error.is_damage() => self.record_damage(index),
                        Err(error) => {
                            removed_count += usize::from(is_disk_removed(&topology, &error));
                            last_error = Some(error);
                        }
                    }
                    is_expected[index] = self.fragments[index].is_some();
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
        if received_count > 0 {
            policy.record_chunk(received_count, start.elapsed());
        }
        Ok(())
    }

    fn get_fetched_length(&self) -> usize {
        self.columns.as_ref().map_or(self.chunk.get_fragment_length() as usize, Range::len)
    }

    fn verify_payload(&self, index: usize, bytes: Bytes, crc: u32) -> Result<Bytes, FragmentError> {
        let is_intact = bytes.len() == self.get_fetched_length()
            && (self.transport == Transport::Unauthenticated || compute_crc(&bytes) == crc);
        is_intact.then_some(bytes).ok_or(StorageError::Corrupt(self.chunk.locations[index]).into())
    }

    fn record_damage(&mut self, index: usize) {
        self.is_damaged[index] = true;
        if let Some(handler) = &self.client.damage_handler {
            let owner = self.owner.clone();
            let chunk = self.chunk.clone();
            handler(DamageReport { owner, chunk, fragment_index: index as u8 });
        }
    }
}
