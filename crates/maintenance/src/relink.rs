//! Points a chunk at the fragments that a recovery's scan found, in place of those that are gone.
//!
//! The change is an ordinary relocation, so it obeys the fences. Whatever the lost part of a shard's
//! log referenced is above the fences of the recovered shard, and is linked where it is. A fragment
//! that has been fenced since, or that shares a failure domain with another, is copied instead.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use groupstore_controller::catalog::{self, DataKeyEntry};
use groupstore_controller::{ClusterMap, DiskEntry, protocol};
use groupstore_index::maintenance::{ChunkEncoding, FoundFragment, Query, References};
use groupstore_index::protocol::Command;
use groupstore_index::queries::GetDataKey;
use groupstore_runtime::metrics::get_event_counter;
use groupstore_storage::ScanMode;
use groupstore_storage::protocol::ReadFragment;
use groupstore_types::{Chunk, ChunkOwner, DataKeyId, DiskId, GroupId, Location};

use crate::context::{Context, start_deadline};
use crate::error::Result;
use crate::rebuild::{Exclusion, MIN_OPERATION_BYTES};
use crate::verify::{Defect, Readability};

/// Stands for a fragment that was not found. No disk has this ID, and it is never committed.
const ABSENT_LOCATION: Location =
    Location { disk_id: DiskId(0), group_id: GroupId { incarnation: 0, sequence: 0 }, offset: 0 };

/// A chunk, and the defects of all its fragments.
pub struct ExaminedChunk {
    pub chunk: Chunk,
    pub defects: BTreeMap<Location, Defect>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RelinkOutcome {
    Relinked,
    /// The found fragments cannot improve the chunk.
    Unchanged,
    /// Those that answered cannot, but others are on disks that are unreachable and not lost.
    Unknown,
}

/// A found fragment whose payload passed its CRC.
#[derive(Clone, Copy)]
struct Candidate {
    fragment: FoundFragment,
    /// Whether the shard accepts a reference to it, and its disk counts as redundancy.
    is_linkable: bool,
}

/// The best fragments of one encoding.
struct Assembly {
    chunk: Chunk,
    intact_count: usize,
    /// The fragments that must be written again before `chunk` can be committed.
    rewritten_indexes: Vec<u8>,
}

impl Assembly {
    fn new(
        current: &ExaminedChunk,
        encoding: ChunkEncoding,
        candidates: &[Candidate],
        map: &ClusterMap,
    ) -> Self {
        let ChunkEncoding { layout, seal } = encoding;
        let mut chunk = current.chunk.clone();
        if encoding != get_encoding(&chunk) {
            let locations = vec![ABSENT_LOCATION; layout.fragment_count()].into();
            chunk = Chunk { layout, seal, locations, ..chunk };
        }
        let is_intact = |location: &Location| {
            *location != ABSENT_LOCATION && !current.defects.contains_key(location)
        };
        let find_domain = |location: &Location| {
            map.disks.get(&location.disk_id).map(|disk| map.get_failure_domain(disk))
        };
        let intact_locations = chunk.locations.iter().filter(|location| is_intact(location));
        let mut used_domains = BTreeSet::from_iter(intact_locations.filter_map(find_domain));
        let mut rewritten_indexes = Vec::new();
        for (index, location) in (0..).zip(&mut chunk.locations) {
            let can_link = |candidate: &Candidate| {
                let domain = find_domain(&candidate.fragment.location);
                candidate.is_linkable && domain.is_some_and(|name| !used_domains.contains(name))
            };
            let matching = candidates.iter().filter(|Candidate { fragment, .. }| {
                fragment.encoding == encoding && fragment.fragment_index == index
            });
            if !is_intact(location)
                && let Some(best) = matching.max_by_key(|candidate| can_link(candidate))
            {
                *location = best.fragment.location;
                match can_link(best) {
                    true => used_domains.extend(find_domain(location)),
                    false => rewritten_indexes.push(index),
                }
            }
        }
        // Any other defective fragment keeps its location, and is left to repair.
        for (index, location) in (0..).zip(&chunk.locations) {
            let shares_domain =
                find_domain(location).is_some_and(|name| used_domains.contains(name));
            if *location == ABSENT_LOCATION || (!is_intact(location) && shares_domain) {
                rewritten_indexes.push(index);
            }
        }
        let intact_count = chunk.locations.iter().filter(|location| is_intact(location)).count();
        Self { chunk, intact_count, rewritten_indexes }
    }

    /// Returns `None` if the fragments are too few to decode.
    fn count_spare_fragments(&self) -> Option<usize> {
        self.intact_count.checked_sub(self.chunk.layout.data_count.into())
    }
}

fn get_encoding(chunk: &Chunk) -> ChunkEncoding {
    ChunkEncoding { layout: chunk.layout, seal: chunk.seal }
}

impl Context {
    /// Verifies the payload of every fragment. Returns `None` if the chunk was deleted.
    pub async fn examine_chunk(&self, owner: &ChunkOwner) -> Result<Option<ExaminedChunk>> {
        let Some(chunk) = self.index.find_chunk(owner).await? else { return Ok(None) };
        self.verify_pacer.consume_units(chunk.length.max(MIN_OPERATION_BYTES).into()).await;
        let chunks = [(owner.clone(), chunk)];
        let mut defects = self.find_defects(&chunks, ScanMode::Payloads, |_| true).await?;
        self.add_wrong_fragments(&chunks, &mut defects, None).await?;
        let [(_, chunk)] = chunks;
        Ok(Some(ExaminedChunk { chunk, defects }))
    }

    /// Replaces defective fragments of `current` with those of `found`, or all its fragments if
    /// `found` has more spare ones of another encoding.
    pub async fn relink_chunk(
        &self,
        owner: &ChunkOwner,
        current: &ExaminedChunk,
        found: &[FoundFragment],
    ) -> Result<RelinkOutcome> {
        if current.defects.is_empty() {
            return Ok(RelinkOutcome::Unchanged);
        }
        let checks = (found.iter())
            .filter(|fragment| !current.chunk.locations.contains(&fragment.location))
            .map(|fragment| self.check_candidate(owner, &current.chunk, *fragment));
        let checked = try_join_all(checks).await?;
        let is_unknown = checked.iter().any(|result| {
            matches!(result, Err(Defect::Unreachable | Defect::TimedOut | Defect::DeviceError))
        });
        let candidates = Vec::from_iter(checked.into_iter().flatten());
        let Assembly { chunk, rewritten_indexes, .. } =
            self.choose_assembly(owner, current, &candidates).await?;
        match chunk == current.chunk {
            true if is_unknown => return Ok(RelinkOutcome::Unknown),
            true => return Ok(RelinkOutcome::Unchanged),
            false if rewritten_indexes.is_empty() => {
                let _guard = self.running_copies.start_copy();
                if self.index.find_chunk(owner).await?.is_some() {
                    self.index.relocate_chunk(owner, &current.chunk, chunk).await?
                }
            }
            false => {
                self.rebuild_fragments(
                    owner,
                    &current.chunk,
                    &chunk,
                    &rewritten_indexes,
                    Exclusion::None,
                )
                .await?
            }
        }
        get_event_counter("relinked_chunks").inc();
        Ok(RelinkOutcome::Relinked)
    }

    /// Verifies the fragment's payload. One on a lost disk that does not answer counts as missing.
    async fn check_candidate(
        &self,
        owner: &ChunkOwner,
        chunk: &Chunk,
        fragment: FoundFragment,
    ) -> Result<Result<Candidate, Defect>> {
        let FoundFragment { location, fragment_index, encoding } = fragment;
        let ChunkEncoding { layout, seal } = encoding;
        let locations = vec![location; layout.fragment_count()].into();
        let found_chunk = Chunk { length: chunk.length, layout, seal, locations };
        let read = ReadFragment::new(owner, &found_chunk, fragment_index);
        let disk_id = location.disk_id;
        let is_redundant =
            self.get_map().disks.get(&disk_id).is_some_and(DiskEntry::provides_redundancy);
        if let Some((_, defect)) =
            self.verify_disk(disk_id, vec![read], ScanMode::Payloads).await.pop()
        {
            return Ok(Err(if is_redundant { defect } else { Defect::Missing }));
        }
        let shard_id = self.index.client.find_shard(&owner.object);
        let query = Query::FindReferences { disk_id, owners: Vec::new() };
        let References { fence, .. } = self.index.run_query(shard_id, query).await?;
        Ok(Ok(Candidate { fragment, is_linkable: is_redundant && location.group_id >= fence }))
    }

    /// Returns the decodable assembly with the most spare fragments, or else the unchanged chunk.
    async fn choose_assembly(
        &self,
        owner: &ChunkOwner,
        current: &ExaminedChunk,
        candidates: &[Candidate],
    ) -> Result<Assembly> {
        let map = self.get_map();
        let current_encoding = get_encoding(&current.chunk);
        let mut best = Assembly::new(current, current_encoding, candidates, &map);
        let is_decodable = best.count_spare_fragments().is_some();
        if !is_decodable {
            best = Assembly::new(current, current_encoding, &[], &map);
        }
        let is_lost = Readability::from_defects(&current.chunk, &current.defects, &map)
            == Readability::Unreadable;
        for Candidate { fragment: FoundFragment { encoding, .. }, is_linkable } in candidates {
            let other = Assembly::new(current, *encoding, candidates, &map);
            if other.count_spare_fragments() <= best.count_spare_fragments() {
                continue;
            }
            let can_use = match encoding.seal.filter(|seal| Some(*seal) != current.chunk.seal) {
                // A fenced record may precede `encrypt-objects --rekey`, which must not be undone
                // merely because some nodes are down.
                Some(seal) => {
                    !is_decodable
                        && (is_lost || *is_linkable)
                        && self.store_data_key(owner, seal.key_id).await?
                }
                None => true,
            };
            if can_use {
                best = other;
            }
        }
        Ok(best)
    }

    /// Returns whether the owner's shard now holds the key. The recovery may have lost it.
    async fn store_data_key(&self, owner: &ChunkOwner, key_id: DataKeyId) -> Result<bool> {
        let client = &self.index.client;
        let shard_id = client.find_shard(&owner.object);
        if client.query(shard_id, GetDataKey(key_id), start_deadline()).await?.is_some() {
            return Ok(true);
        }
        let query = protocol::Query::Catalog(catalog::Query::ListDataKeys);
        let entries: Vec<DataKeyEntry> =
            self.controller.run_query(&query, start_deadline()).await?;
        let Some(entry) = entries.into_iter().find(|entry| entry.key.id == key_id) else {
            return Ok(false);
        };
        client.run_command(shard_id, &Command::StoreDataKey(entry.key), start_deadline()).await??;
        Ok(true)
    }
}
