//! Appends the fragments of a chunk. A failed append moves to another disk; a late one is hedged.
//!
//! Invariant: at every moment, the kept, synced and in-flight fragments of a chunk are all in
//! distinct failure domains, so whichever appends win, the result has full fault tolerance.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use groupstore_rpc::{RECONNECT_DELAY, RpcError};
use groupstore_runtime::polling;
use groupstore_storage::Priority;
use groupstore_storage::protocol::{
    AppendFragment, AppendReceipt, ChunkDescription, FragmentHeader, StorageError,
};
use groupstore_types::{Chunk, ChunkOwner, ChunkSeal, DiskId, Location, Payload};
use tokio::time::{Instant, sleep, sleep_until};

use crate::erasure::{Fragment, PaddedBytes, encode_chunk};
use crate::placement::DiskChooser;
use crate::requests::{RequestSet, Response, select_transport};
use crate::runs::can_join_run;
use crate::topology::{DiskTarget, Topology};
use crate::{BlobClient, BlobError, FragmentError, PerFragment, SealedChunk};

/// While no fragment is synced, the cause is rarely one disk, so hedging waits this much longer.
const UNIFORM_STALL_DELAY_MULTIPLE: u32 = 8;

#[derive(Default)]
pub struct ExcludedDisks {
    pub disk_ids: Vec<DiskId>,
    pub has_connection_failure: bool,
    pub has_full_disk: bool,
}

impl ExcludedDisks {
    pub fn new(disk_ids: &[DiskId]) -> Self {
        Self { disk_ids: disk_ids.to_vec(), ..Self::default() }
    }

    /// Names a lack of space as the cause of a lack of failure domains, where it is one.
    pub fn explain_error(&self, error: BlobError) -> BlobError {
        match error {
            BlobError::TooFewDomains { fragment_count } if self.has_full_disk => {
                BlobError::DisksFull { fragment_count }
            }
            error => error,
        }
    }
}

/// A chunk before it is divided into fragments.
pub struct StoredBytes {
    pub bytes: PaddedBytes,
    /// Of the plaintext.
    pub chunk_length: u32,
    pub seal: Option<ChunkSeal>,
}

/// The append that was the last to be confirmed.
#[derive(Debug, Clone, Copy)]
pub struct SlowestAppend {
    pub disk_id: DiskId,
    pub sync_latency_us: u64,
}

#[derive(Debug)]
pub struct WrittenChunk {
    pub chunk: Chunk,
    pub slowest_append: SlowestAppend,
}

pub struct AppendedFragments {
    /// In the order of [`ChunkWrite::fragments`].
    pub locations: PerFragment<Location>,
    pub slowest_append: SlowestAppend,
}

/// The appends of some fragments of one chunk.
pub struct ChunkWrite<'a> {
    pub client: &'a BlobClient,
    pub topology: &'a Topology,
    pub owner: &'a ChunkOwner,
    /// Its locations are ignored.
    pub chunk: &'a Chunk,
    pub fragments: &'a [Fragment],
    pub priority: Priority,
    pub deadline: Instant,
    /// Whether the chunk may take the disks of the one before it.
    pub joins_run: bool,
    /// The disks of the chunk's other fragments.
    pub kept_disks: &'a [&'a DiskTarget],
    /// Disks that fail are added.
    pub excluded_disks: &'a mut ExcludedDisks,
    /// Whether the caller answers [`BlobError::TooFewDomains`] with a narrower layout.
    pub can_narrow: bool,
}

impl BlobClient {
    /// Returns once every fragment is synced, each in its own failure domain.
    pub async fn write_sealed_chunk(
        &self,
        owner: &ChunkOwner,
        sealed: SealedChunk,
        deadline: Instant,
    ) -> Result<WrittenChunk, BlobError> {
        self.store_bytes(owner, sealed.0, Priority::Foreground, &[], deadline).await
    }

    /// Stores plaintext, as formats 1 and 2 did, for tests of the chunks that they left.
    pub async fn write_unsealed_chunk(
        &self,
        owner: &ChunkOwner,
        data: Payload,
        deadline: Instant,
    ) -> Result<Chunk, BlobError> {
        let bytes = PaddedBytes::copy_payload(&data);
        let stored = StoredBytes { bytes, chunk_length: data.len() as u32, seal: None };
        Ok(self.store_bytes(owner, stored, Priority::Foreground, &[], deadline).await?.chunk)
    }

    pub(crate) async fn store_bytes(
        &self,
        owner: &ChunkOwner,
        StoredBytes { bytes, chunk_length: length, seal }: StoredBytes,
        priority: Priority,
        excluded_disk_ids: &[DiskId],
        deadline: Instant,
    ) -> Result<WrittenChunk, BlobError> {
        let topology = self.topology.load_full();
        let mut layout = topology.choose_layout(length as usize);
        let mut excluded_disks = ExcludedDisks::new(excluded_disk_ids);
        let mut has_reconnected = false;
        loop {
            let chunk = Chunk { length, layout, locations: PerFragment::new(), seal };
            let write = ChunkWrite {
                client: self,
                topology: &topology,
                owner,
                chunk: &chunk,
                fragments: &encode_chunk(&bytes, layout),
                priority,
                deadline,
                joins_run: can_join_run(&chunk) && excluded_disks.disk_ids.is_empty(),
                kept_disks: &[],
                excluded_disks: &mut excluded_disks,
                can_narrow: layout.data_count > 1,
            };
            match write.append_fragments().await {
                Err(BlobError::TooFewDomains { .. }) if layout.data_count > 1 => {
                    layout.data_count -= 1
                }
                // In a rolling restart, the previous node may be back before its connection is.
                Err(BlobError::TooFewDomains { .. })
                    if excluded_disks.has_connection_failure
                        && !has_reconnected
                        && Instant::now() + RECONNECT_DELAY < deadline =>
                {
                    sleep(RECONNECT_DELAY).await;
                    excluded_disks = ExcludedDisks::new(excluded_disk_ids);
                    has_reconnected = true;
                }
                Err(error) => return Err(excluded_disks.explain_error(error)),
                Ok(AppendedFragments { locations, slowest_append }) => {
                    return Ok(WrittenChunk {
                        chunk: Chunk { locations, ..chunk },
                        slowest_append,
                    });
                }
            }
        }
    }
}

#[derive(Clone)]
struct SyncedFragment<'a> {
    location: Location,
    disk: &'a DiskTarget,
}

/// The progress of a [`ChunkWrite`]. A slot is an index into its `fragments`.
struct Appends<'a> {
    write: ChunkWrite<'a>,
    description: ChunkDescription,
    chooser: DiskChooser<'a>,
    in_flight: RequestSet<'a, AppendReceipt>,
    synced: PerFragment<Option<SyncedFragment<'a>>>,
}

impl ChunkWrite<'_> {
    /// `fragments` must not be empty.
    pub async fn append_fragments(self) -> Result<AppendedFragments, BlobError> {
        let client = self.client;
        let policy = &client.append_hedging;
        let fragment_count = self.fragments.len();
        let is_foreground = self.priority == Priority::Foreground;
        let hedge_delay = policy.compute_delay(self.fragments[0].bytes.len());
        let start = Instant::now();
        let unix_time_ms = client.client.environment().system.get_unix_time_ms();
        let mut appends = Appends {
            description: ChunkDescription::new(self.chunk, unix_time_ms),
            chooser: DiskChooser::new(
                self.topology,
                client.client.environment(),
                policy.get_median_us(),
                self.kept_disks,
            ),
            in_flight: RequestSet::new(
                &client.client,
                self.priority,
                select_transport(self.chunk),
                self.deadline,
                |disk| &disk.appends,
            ),
            synced: smallvec::smallvec![None; fragment_count],
            write: self,
        };
        appends.start_first_appends(start)?;
        let mut hedge_timer = pin!(sleep_until(start + hedge_delay));
        let mut synced_count = 0;
        // The time after which more than half of the fragments were synced.
        let mut majority_latency = None::<Duration>;
        let slowest_append = loop {
            tokio::select! {
                biased;
                Response { slot, disk, received_at, result } = appends.in_flight.wait_for_response() => match result {
                    Ok((receipt, _)) => {
                        disk.observed.free_bytes.store(receipt.writable_bytes.max(1), Relaxed);
                        appends.complete_slot(slot, receipt.location, disk);
                        synced_count += 1;
                        if is_foreground && synced_count == fragment_count / 2 + 1 {
                            policy.record_chunk(fragment_count, *majority_latency.insert(received_at - start));
                        }
                        if is_foreground && slot == 0 {
                            client.sync_latency.record_sample(Duration::from_micros(receipt.sync_latency_us));
                        }
                        if synced_count == fragment_count {
                            break SlowestAppend { disk_id: disk.disk_id, sync_latency_us: receipt.sync_latency_us };
                        }
                    }
                    Err(error) => appends.handle_failure(slot, disk, error)?,
                },
                () = &mut hedge_timer, if is_foreground => {
                    let elapsed = start.elapsed();
                    if synced_count > 0 || elapsed >= hedge_delay * UNIFORM_STALL_DELAY_MULTIPLE {
                        let stall_duration = majority_latency.map_or(Duration::MAX, |latency| 2 * latency + hedge_delay);
                        appends.hedge_late_appends(stall_duration)?;
                    }
                    hedge_timer.as_mut().reset(Instant::now() + hedge_delay);
                }
            }
        };
        if is_foreground {
            polling::record_commit(start.elapsed());
        }
        let locations = appends.synced.iter().flatten().map(|synced| synced.location).collect();
        Ok(AppendedFragments { locations, slowest_append })
    }
}

impl<'a> Appends<'a> {
    fn choose_disk(&self, now: Instant) -> Result<&'a DiskTarget, BlobError> {
        self.choose_disk_beside(&[], now)
    }

    fn choose_disk_beside(
        &self,
        chosen_disks: &[&'a DiskTarget],
        now: Instant,
    ) -> Result<&'a DiskTarget, BlobError> {
        let synced_disks = self.synced.iter().flatten().map(|synced| synced.disk);
        let disks = self.in_flight.iter().map(|(_, disk)| disk).chain(synced_disks);
        let occupied_domains: PerFragment<_> = disks
            .chain(self.write.kept_disks.iter().chain(chosen_disks).copied())
            .map(|disk| disk.domain_index)
            .collect();
        let is_eligible = |disk: &DiskTarget| {
            !occupied_domains.contains(&disk.domain_index)
                && !self.write.excluded_disks.disk_ids.contains(&disk.disk_id)
        };
        let fragment_count = self.synced.len() + self.write.kept_disks.len();
        self.chooser
            .choose_disk(now, is_eligible)
            .ok_or(BlobError::TooFewDomains { fragment_count })
    }

    fn start_first_appends(&mut self, now: Instant) -> Result<(), BlobError> {
        let ChunkWrite { topology, joins_run, .. } = self.write;
        if joins_run && let Some((set, disks)) = topology.continue_run(now) {
            self.chooser.set = set;
            disks
                .into_iter()
                .enumerate()
                .for_each(|(slot, disk)| self.start_append(slot, disk, now));
            return Ok(());
        }
        // Nothing releases the fragments of a chunk that then lacks a disk.
        let mut disks = PerFragment::new();
        for _ in 0..self.synced.len() {
            disks.push(self.choose_disk_beside(&disks, now)?);
        }
        disks.into_iter().enumerate().for_each(|(slot, disk)| self.start_append(slot, disk, now));
        if joins_run {
            let disk_ids = self.in_flight.iter().map(|(_, disk)| disk.disk_id).collect();
            topology.start_run(self.chooser.set.clone(), disk_ids, now);
        }
        Ok(())
    }

    fn start_append(&mut self, slot: usize, disk: &'a DiskTarget, now: Instant) {
        let Fragment { index, bytes, crc } = self.write.fragments[slot].clone();
        let owner = self.write.owner.clone();
        let header = FragmentHeader { owner, fragment_index: index, chunk: Some(self.description) };
        let message = AppendFragment { disk_id: disk.disk_id, header, payload_crc: crc };
        self.in_flight.start_request(slot, disk, message, bytes.len(), bytes.into(), now);
    }

    fn complete_slot(&mut self, slot: usize, location: Location, disk: &'a DiskTarget) {
        self.synced[slot] = Some(SyncedFragment { location, disk });
        self.in_flight.cancel_requests(self.write.topology, |other_slot| other_slot == slot);
    }

    fn handle_failure(
        &mut self,
        slot: usize,
        disk: &DiskTarget,
        error: FragmentError,
    ) -> Result<(), BlobError> {
        self.write.excluded_disks.disk_ids.push(disk.disk_id);
        self.write.excluded_disks.has_connection_failure |= matches!(
            error,
            FragmentError::Rpc(RpcError::Unreachable { .. } | RpcError::Disconnected { .. })
        );
        self.write.excluded_disks.has_full_disk |=
            matches!(error, FragmentError::Storage(StorageError::DiskFull(_)));
        if self.in_flight.iter().any(|(other_slot, _)| other_slot == slot) {
            return Ok(());
        }
        let now = Instant::now();
        let replacement = self.choose_disk(now).or_else(|error| {
            if self.in_flight.cancel_newest_duplicate() {
                self.choose_disk(now)
            } else {
                Err(error)
            }
        });
        // A narrower layout or an unbounded retry would add load to an overloaded cluster.
        let may_retry = !error.is_overload()
            || replacement.is_ok() && self.write.client.append_hedging.admit_hedge(false);
        if now >= self.write.deadline || !may_retry {
            return Err(BlobError::WriteFailed(error));
        }
        self.start_append(slot, replacement?, now);
        Ok(())
    }

    /// An append to a stalled disk is hedged outside the budget. If it has no spare domain, this
    /// fails so that the caller narrows the layout.
    fn hedge_late_appends(&mut self, stall_duration: Duration) -> Result<(), BlobError> {
        let policy = &self.write.client.append_hedging;
        let now = Instant::now();
        let fragment_count = self.synced.len();
        for slot in 0..fragment_count {
            if self.synced[slot].is_some() {
                continue;
            }
            let is_stalled = self.in_flight.avoid_stalled_disks(slot, stall_duration, now);
            match self.choose_disk(now).ok().filter(|disk| disk.accepts_appends(now)) {
                Some(disk) if policy.admit_hedge(is_stalled) => self.start_append(slot, disk, now),
                None if is_stalled && self.write.can_narrow => {
                    return Err(BlobError::TooFewDomains { fragment_count });
                }
                _ => {}
            }
        }
        Ok(())
    }
}
