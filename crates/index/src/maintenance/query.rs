//! Answers maintenance queries from one snapshot. Each visits a bounded number of rows.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use groupstore_types::{Chunk, ChunkOwner, DiskId, GroupId, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::blob_users::list_blob_users;
use super::chunk_scan::{MAX_CHUNKS_PER_PAGE, refresh_cursor, scan_chunks};
use super::{
    Answer, ChunkDamage, ChunkPresence, DAMAGE_COUNTS_KEY, DAMAGE_TAG, INDEX_ID_KEY,
    MISSED_RELEASES_KEY, MaintenanceState, Query, RELEASE_ROW_VERSION, RELEASE_TAG,
    REPAIR_STATE_KEY, References, ReleasePage, ReleasedChunk, SCRUB_REQUEST_KEY,
    UNREADABLE_COUNT_KEY, UNREADABLE_TAG, encode_owner_key, find_index_id, locate_fence,
};
use crate::keys::{SETTINGS_KEY, encode_chunk_key, encode_object_key, read_array};
use crate::rows::{Content, ObjectRow};

const MAX_RELEASES_PER_PAGE: usize = 4096;

pub fn run_query(reader: &Reader, query: Query) -> io::Result<Vec<u8>> {
    match query {
        Query::FindReferences { disk_id, owners } => {
            let fence = read_fence(reader, disk_id)?;
            encode_answer(reader, References { fence, chunks: find_chunks(reader, &owners)? })
        }
        Query::FindChunks(owners) => encode_answer(reader, find_chunks(reader, &owners)?),
        Query::FindPresence(owners) => {
            let presences = owners.iter().map(|owner| find_presence(reader, owner));
            encode_answer(reader, presences.collect::<io::Result<Vec<_>>>()?)
        }
        Query::ScanChunks { cursor, filter } => {
            encode_answer(reader, scan_chunks(reader, &cursor, filter.as_ref())?)
        }
        Query::RefreshCursor(cursor) => encode_answer(reader, refresh_cursor(reader, cursor)?),
        Query::ListReleases { min_elapsed_ms } => {
            encode_answer(reader, list_releases(reader, min_elapsed_ms)?)
        }
        Query::ConfirmReleases(chunks) => encode_answer(reader, confirm_releases(reader, chunks)?),
        Query::GetState => {
            let state = MaintenanceState {
                repair: reader.get(REPAIR_STATE_KEY)?.unwrap_or_default(),
                is_scrub_requested: reader.get::<()>(SCRUB_REQUEST_KEY)?.is_some(),
                unreadable_chunk_count: reader.get(UNREADABLE_COUNT_KEY)?.unwrap_or_default(),
                damage_counts: reader.get(DAMAGE_COUNTS_KEY)?.unwrap_or_default(),
            };
            encode_answer(reader, state)
        }
        Query::ListUnreadable { after } => {
            encode_answer(reader, list_owner_rows::<ChunkOwner>(reader, UNREADABLE_TAG, after)?)
        }
        Query::ListDamage { after } => {
            encode_answer(reader, list_owner_rows::<ChunkDamage>(reader, DAMAGE_TAG, after)?)
        }
        Query::FindDamage(owner) => {
            encode_answer(reader, reader.get::<ChunkDamage>(&encode_owner_key(DAMAGE_TAG, &owner))?)
        }
        Query::ListBlobUsers { owner, cursor } => {
            encode_answer(reader, list_blob_users(reader, &owner, &cursor)?)
        }
    }
}

fn encode_answer(reader: &Reader, value: impl Serialize) -> io::Result<Vec<u8>> {
    let index_id = find_index_id(reader.get(INDEX_ID_KEY)?, || reader.get(SETTINGS_KEY))?;
    Ok(codec::encode(&Answer { index_id, value }))
}

fn read_fence(reader: &Reader, disk_id: DiskId) -> io::Result<GroupId> {
    let (key, index) = locate_fence(disk_id);
    let page: Vec<GroupId> = reader.get(&key)?.unwrap_or_default();
    Ok(page.get(index).copied().unwrap_or_default())
}

fn confirm_releases(
    reader: &Reader,
    mut chunks: Vec<ReleasedChunk>,
) -> io::Result<Vec<ReleasedChunk>> {
    let mut fences = BTreeMap::new();
    for location in chunks.iter().flat_map(|chunk| &chunk.locations) {
        if let Entry::Vacant(entry) = fences.entry(location.disk_id) {
            entry.insert(read_fence(reader, location.disk_id)?);
        }
    }
    for chunk in &mut chunks {
        let Some(owner) = chunk.unproven_owner.take() else { continue };
        let current = find_chunks(reader, &[owner])?.pop().flatten();
        chunk.locations.retain(|location| {
            location.group_id < fences[&location.disk_id]
                && current.as_ref().is_none_or(|current| !current.locations.contains(location))
        });
    }
    Ok(chunks)
}

fn find_chunks(reader: &Reader, owners: &[ChunkOwner]) -> io::Result<Vec<Option<Chunk>>> {
    let find_chunk = |owner| {
        let row = find_chunk_row(owner, |key| reader.get(key), |key| reader.get(key))?;
        Ok(row.map(|row| row.chunk))
    };
    owners.iter().map(find_chunk).collect()
}

fn find_presence(reader: &Reader, owner: &ChunkOwner) -> io::Result<ChunkPresence> {
    Ok(if find_chunk_row(owner, |key| reader.get(key), |key| reader.get(key))?.is_some() {
        ChunkPresence::Stored
    } else if reader.get::<ChunkOwner>(&encode_owner_key(UNREADABLE_TAG, owner))?.is_some()
        || reader.get::<ChunkDamage>(&encode_owner_key(DAMAGE_TAG, owner))?.is_some()
    {
        ChunkPresence::OnlyInDefectRows
    } else {
        ChunkPresence::Absent
    })
}

/// Returns one page of the rows with `tag`, whose keys name a chunk.
fn list_owner_rows<T: DeserializeOwned>(
    reader: &Reader,
    tag: u8,
    after: Option<ChunkOwner>,
) -> io::Result<Vec<T>> {
    let mut start = after.map_or(vec![tag], |owner| encode_owner_key(tag, &owner));
    start.push(0);
    let mut rows = Vec::new();
    reader.scan(&start, &[tag + 1], &mut |_, value| {
        rows.push(codec::decode(value)?);
        Ok(if rows.len() < MAX_CHUNKS_PER_PAGE { ScanStep::Next } else { ScanStep::Stop })
    })?;
    Ok(rows)
}

/// The row that references a chunk.
pub struct ChunkRow {
    pub key: Vec<u8>,
    pub chunk: Chunk,
    /// `None` if the chunk has a row of its own.
    pub object: Option<ObjectRow>,
}

pub fn find_chunk_row(
    owner: &ChunkOwner,
    get_object: impl Fn(&[u8]) -> io::Result<Option<ObjectRow>>,
    get_chunk: impl Fn(&[u8]) -> io::Result<Option<Chunk>>,
) -> io::Result<Option<ChunkRow>> {
    let key = encode_object_key(&owner.object);
    if owner.chunk_index == 0
        && let Some(object) = get_object(&key)?
        && let Content::Inline { blob_id, chunk } = &object.value.content
        && *blob_id == owner.blob_id
    {
        return Ok(Some(ChunkRow { key, chunk: chunk.clone(), object: Some(object) }));
    }
    let key = encode_chunk_key(owner.blob_id, owner.chunk_index);
    Ok(get_chunk(&key)?.map(|chunk| ChunkRow { key, chunk, object: None }))
}

fn list_releases(reader: &Reader, min_elapsed_ms: u64) -> io::Result<ReleasePage> {
    let missed = reader.get(MISSED_RELEASES_KEY)?.unwrap_or_default();
    let mut page = ReleasePage { missed, last_elapsed_ms: min_elapsed_ms, ..Default::default() };
    let start = [&[RELEASE_TAG][..], &min_elapsed_ms.to_be_bytes()].concat();
    reader.scan(&start, &[RELEASE_TAG + 1], &mut |key, value| {
        // An older row is only removed: after its restart, each disk looks up all its records.
        if let [RELEASE_ROW_VERSION, chunks @ ..] = value {
            page.chunks.extend(codec::decode::<Vec<ReleasedChunk>>(chunks)?);
        }
        page.row_ids.push(key[1..].to_vec());
        page.last_elapsed_ms = u64::from_be_bytes(read_array(key, 1)?);
        page.is_truncated = page.chunks.len().max(page.row_ids.len()) >= MAX_RELEASES_PER_PAGE;
        Ok(if page.is_truncated { ScanStep::Stop } else { ScanStep::Next })
    })?;
    Ok(page)
}
