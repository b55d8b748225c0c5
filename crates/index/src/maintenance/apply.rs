//! Enforces fences, records released fragments and applies maintenance commands.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use groupstore_consensus::{LogTime, Transaction};
use groupstore_types::{Chunk, ChunkOwner, DiskId, GroupId, Location, codec};

use super::query::{ChunkRow, find_chunk_row};
use super::{
    Acknowledgement, Command, INDEX_ID_KEY, IndexId, MISSED_RELEASES_KEY, MissedReleases,
    RELEASE_ROW_VERSION, RELEASE_TAG, REPAIR_STATE_KEY, ReleasedChunk, Relocation, RepairState,
    SCRUB_REQUEST_KEY, UNREADABLE_COUNT_KEY, UNREADABLE_TAG, damage, encode_owner_key,
    find_index_id, locate_fence,
};
use crate::keys::SETTINGS_KEY;
use crate::outcome::{ApplyError, ApplyResult, Rejection};
use crate::rows::Content;

/// Sees every location that one log entry introduces or releases.
#[derive(Default)]
pub struct LocationTracker {
    fence_pages: BTreeMap<[u8; 5], Vec<GroupId>>,
    released: Vec<ReleasedChunk>,
}

impl LocationTracker {
    /// Must precede every new reference to `locations`.
    pub fn check_fences<'a>(
        &mut self,
        transaction: &Transaction,
        locations: impl IntoIterator<Item = &'a Location>,
    ) -> ApplyResult {
        for location in locations {
            if location.group_id < *self.load_fence(transaction, location.disk_id)? {
                return Err(Rejection::LocationFenced.into());
            }
        }
        Ok(())
    }

    /// Must be called exactly when the only reference to `chunk` is dropped. The disks may free the
    /// fragments without asking again.
    pub fn release_chunk(
        &mut self,
        transaction: &Transaction,
        chunk: &Chunk,
        get_owner: impl FnOnce() -> ChunkOwner,
    ) -> io::Result<()> {
        self.release_locations(transaction, chunk, chunk.locations.to_vec(), get_owner)
    }

    fn release_locations(
        &mut self,
        transaction: &Transaction,
        chunk: &Chunk,
        locations: Vec<Location>,
        get_owner: impl FnOnce() -> ChunkOwner,
    ) -> io::Result<()> {
        let mut is_fenced = true;
        for location in &locations {
            is_fenced &= location.group_id < *self.load_fence(transaction, location.disk_id)?;
        }
        let unproven_owner = (!is_fenced).then(get_owner);
        let fragment_length = chunk.get_fragment_length();
        self.released.push(ReleasedChunk { fragment_length, locations, unproven_owner });
        Ok(())
    }

    /// Writes one row for all the fragments that the entry released.
    pub fn store_releases(self, transaction: &mut Transaction, time: LogTime) {
        if let Some(location) = self.released.iter().flat_map(|chunk| &chunk.locations).next() {
            let prefix = [&[RELEASE_TAG][..], &time.elapsed_ms.to_be_bytes()].concat();
            let key = codec::encode_after(prefix, location);
            transaction.put(key, &(RELEASE_ROW_VERSION, &self.released));
        }
    }

    pub fn apply_command(
        &mut self,
        transaction: &mut Transaction,
        command: Command,
    ) -> ApplyResult {
        match command {
            Command::RaiseFence { disk_id, min_group_id } => {
                self.raise_fences(transaction, [(disk_id, min_group_id)].into())?;
            }
            Command::Relocate(relocations) => {
                let mut result = Ok(());
                for relocation in relocations {
                    match self.relocate_chunk(transaction, relocation) {
                        Err(error @ ApplyError::Io(_)) => return Err(error),
                        outcome => result = result.and(outcome),
                    }
                }
                return result;
            }
            Command::RemoveReleases(row_ids) => remove_releases(transaction, &row_ids),
            Command::AcknowledgeReleases(acknowledgement) => {
                let Acknowledgement { row_ids, fences, missed_disks, notified } = acknowledgement;
                self.raise_fences(transaction, fences)?;
                remove_releases(transaction, &row_ids);
                update_missed_releases(transaction, &missed_disks, &notified)?;
            }
            Command::AddSuspects(suspects) => {
                let mut state: RepairState = transaction.get(REPAIR_STATE_KEY)?.unwrap_or_default();
                state.suspects.merge_ranges(suspects);
                transaction.put(REPAIR_STATE_KEY.to_vec(), &state);
            }
            Command::SaveCheckpoint { expected_version, checkpoint, taken_suspects } => {
                let RepairState { version, mut suspects, .. } =
                    transaction.get(REPAIR_STATE_KEY)?.unwrap_or_default();
                if version != expected_version {
                    return Err(Rejection::Conflict.into());
                }
                suspects.0.retain(|disk_id, range| taken_suspects.0.get(disk_id) != Some(range));
                let state = RepairState { version: version + 1, checkpoint, suspects };
                transaction.put(REPAIR_STATE_KEY.to_vec(), &state);
            }
            Command::SetIndexId(index_id) => {
                if load_index_id(transaction)?.is_none() {
                    transaction.put(INDEX_ID_KEY.to_vec(), &index_id);
                }
            }
            Command::ForIndex { index_id, command } => {
                if load_index_id(transaction)? != Some(index_id) {
                    return Err(Rejection::Conflict.into());
                }
                return self.apply_command(transaction, *command);
            }
            Command::SetScrubRequest(true) => transaction.put(SCRUB_REQUEST_KEY.to_vec(), &()),
            Command::SetScrubRequest(false) => transaction.delete(SCRUB_REQUEST_KEY.to_vec()),
            Command::SetUnreadable { owners, is_unreadable } => {
                set_unreadable(transaction, &owners, is_unreadable)?;
            }
            Command::ChangeDamage(changes) => damage::apply_changes(transaction, changes)?,
        }
        Ok(())
    }

    fn raise_fences(
        &mut self,
        transaction: &mut Transaction,
        fences: BTreeMap<DiskId, GroupId>,
    ) -> io::Result<()> {
        let mut page_keys = BTreeSet::new();
        for (disk_id, min_group_id) in fences {
            let fence = self.load_fence(transaction, disk_id)?;
            *fence = min_group_id.max(*fence);
            page_keys.insert(locate_fence(disk_id).0);
        }
        page_keys.iter().for_each(|key| transaction.put(key.to_vec(), &self.fence_pages[key]));
        Ok(())
    }

    fn load_fence(
        &mut self,
        transaction: &Transaction,
        disk_id: DiskId,
    ) -> io::Result<&mut GroupId> {
        let (key, index) = locate_fence(disk_id);
        let page = match self.fence_pages.entry(key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(transaction.get_cached(&key)?.unwrap_or_default()),
        };
        page.resize(page.len().max(index + 1), GroupId::default());
        Ok(&mut page[index])
    }

    /// Success means that the chunk references none of the replaced locations, or is deleted.
    fn relocate_chunk(
        &mut self,
        transaction: &mut Transaction,
        Relocation { owner, expected, mut relocated }: Relocation,
    ) -> ApplyResult {
        let row = find_chunk_row(&owner, |key| transaction.get(key), |key| transaction.get(key))?;
        let Some(ChunkRow { key, chunk: current, object }) = row else { return Ok(()) };
        let is_new = |location: &&Location| !expected.locations.contains(location);
        self.check_fences(transaction, relocated.locations.iter().filter(is_new))?;
        if !rebase_relocation(&current, &expected, &mut relocated) {
            return Err(Rejection::Conflict.into());
        }
        let mut replaced = current.locations.to_vec();
        replaced.retain(|location| !relocated.locations.contains(location));
        self.release_locations(transaction, &current, replaced, || owner.clone())?;
        match object {
            Some(mut object) => {
                object.value.content = Content::Inline { blob_id: owner.blob_id, chunk: relocated };
                transaction.put(key, &object);
            }
            None => transaction.put(key, &relocated),
        }
        Ok(())
    }
}

fn remove_releases(transaction: &mut Transaction, row_ids: &[Vec<u8>]) {
    row_ids.iter().for_each(|id| transaction.delete([&[RELEASE_TAG], &id[..]].concat()));
}

fn update_missed_releases(
    transaction: &mut Transaction,
    missed_disks: &[DiskId],
    notified: &BTreeMap<DiskId, u64>,
) -> io::Result<()> {
    if missed_disks.is_empty() && notified.is_empty() {
        return Ok(());
    }
    let mut missed: MissedReleases = transaction.get(MISSED_RELEASES_KEY)?.unwrap_or_default();
    missed.disks.retain(|disk_id, miss_count| notified.get(disk_id) != Some(miss_count));
    missed.miss_count += 1;
    missed.disks.extend(missed_disks.iter().map(|disk_id| (*disk_id, missed.miss_count)));
    transaction.put(MISSED_RELEASES_KEY.to_vec(), &missed);
    Ok(())
}

fn load_index_id(transaction: &Transaction) -> io::Result<Option<IndexId>> {
    find_index_id(transaction.get_cached(INDEX_ID_KEY)?, || transaction.get_cached(SETTINGS_KEY))
}

fn set_unreadable(
    transaction: &mut Transaction,
    owners: &[ChunkOwner],
    is_unreadable: bool,
) -> io::Result<()> {
    let mut row_count: u64 = transaction.get(UNREADABLE_COUNT_KEY)?.unwrap_or_default();
    for owner in owners {
        let key = encode_owner_key(UNREADABLE_TAG, owner);
        let has_row = transaction.get::<ChunkOwner>(&key)?.is_some();
        if is_unreadable && !has_row {
            transaction.put(key, owner);
            row_count += 1;
        } else if has_row && !is_unreadable {
            transaction.delete(key);
            row_count = row_count.saturating_sub(1);
        }
    }
    transaction.put(UNREADABLE_COUNT_KEY.to_vec(), &row_count);
    Ok(())
}

/// Gives the fragments that do not move their `current` locations, and returns whether the
/// relocation is valid.
fn rebase_relocation(current: &Chunk, expected: &Chunk, relocated: &mut Chunk) -> bool {
    for (index, (now, before)) in current.locations.iter().zip(&expected.locations).enumerate() {
        match relocated.locations.get_mut(index) {
            Some(kept) if kept == before && now.disk_id == before.disk_id => *kept = *now,
            _ if now == before => {}
            _ => return false,
        }
    }
    let locations = &relocated.locations;
    let has_own_disk = |(index, location): (usize, &Location)| {
        locations[..index].iter().all(|other| other.disk_id != location.disk_id)
    };
    current.layout == expected.layout
        && current.seal == expected.seal
        && locations.iter().enumerate().all(has_own_disk)
}
