//! Lists a shard's chunks in pages, for repair, scrubs and `fsck`.

use std::io;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use groupstore_types::{BlobId, Chunk, ChunkOwner, ObjectKey, codec};

use super::{ChunkPage, GroupRanges};
use crate::keys::{
    CHUNK_TAG, OBJECT_TAG, Table, VERSION_TAG, decode_bucket_id, decode_chunk_index,
    encode_blob_key, read_array,
};
use crate::rows::{BlobRow, Content, ObjectRow, VersionRow};

/// Starts a cursor among the chunk rows. Formats 1 and 2 visited those rows first, and their cursors
/// start with [`CHUNK_TAG`], so such a scan restarts.
const CHUNK_CURSOR_TAG: u8 = 0xff;
/// The GETs in the same ReadIndex round wait for a page, so it takes about a millisecond.
const MAX_ROWS_PER_PAGE: u64 = 2048;
pub const MAX_CHUNKS_PER_PAGE: usize = 256;
/// A scrub reads the chunks of a page before its worker looks for more urgent work.
const MAX_CHUNK_BYTES_PER_PAGE: u64 = 32 << 20;

/// Visits the object rows, the version rows, and then the chunk rows. A reference only moves from an
/// object row to a chunk row, so a scan of many pages cannot miss it.
pub fn scan_chunks(
    reader: &Reader,
    cursor: &[u8],
    filter: Option<&GroupRanges>,
) -> io::Result<ChunkPage> {
    let mut scan = ChunkScan { reader, filter, page: ChunkPage::default(), chunk_bytes: 0 };
    let chunk_start = match cursor {
        [CHUNK_CURSOR_TAG, row_key @ ..] => row_key,
        _ => {
            // A version row holds no chunk, and matters only to the search for incomplete objects.
            let tags = [OBJECT_TAG, VERSION_TAG].into_iter();
            for tag in tags.filter(|tag| *tag == OBJECT_TAG || filter.is_none()) {
                if let Some(row_key) = scan.visit_rows(tag, cursor)? {
                    return Ok(ChunkPage { next_cursor: Some(row_key), ..scan.page });
                }
            }
            &[]
        }
    };
    let next_row_key = scan.visit_rows(CHUNK_TAG, chunk_start)?;
    let next_cursor = next_row_key.map(|row_key| [&[CHUNK_CURSOR_TAG], &row_key[..]].concat());
    Ok(ChunkPage { next_cursor, ..scan.page })
}

/// See [`super::Query::RefreshCursor`].
pub fn refresh_cursor(reader: &Reader, cursor: Vec<u8>) -> io::Result<Vec<u8>> {
    let [tag @ (OBJECT_TAG | VERSION_TAG), ..] = cursor[..] else { return Ok(cursor) };
    let mut next_row_key = vec![tag + 1];
    reader.scan(&cursor, &[tag + 1], &mut |row_key, _| {
        next_row_key = row_key.to_vec();
        Ok(ScanStep::Stop)
    })?;
    Ok(next_row_key)
}

struct ChunkScan<'a> {
    reader: &'a Reader<'a>,
    filter: Option<&'a GroupRanges>,
    page: ChunkPage,
    chunk_bytes: u64,
}

impl ChunkScan<'_> {
    /// Visits the rows with `tag` from `start` on. Returns the key at which the page became full.
    fn visit_rows(&mut self, tag: u8, start: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let mut next_row_key = None;
        if start >= &[tag + 1][..] {
            return Ok(None);
        }
        self.reader.scan(start.max(&[tag]), &[tag + 1], &mut |row_key, value| {
            if self.page.visited_row_count >= MAX_ROWS_PER_PAGE
                || self.page.chunks.len() == MAX_CHUNKS_PER_PAGE
                || self.chunk_bytes >= MAX_CHUNK_BYTES_PER_PAGE
            {
                next_row_key = Some(row_key.to_vec());
                return Ok(ScanStep::Stop);
            }
            self.page.visited_row_count += 1;
            match tag {
                CHUNK_TAG => self.visit_chunk(row_key, codec::decode(value)?)?,
                OBJECT_TAG => self.visit_object(Table::Objects, row_key, codec::decode(value)?)?,
                _ => {
                    if let VersionRow::Object(row) = codec::decode(value)? {
                        self.visit_object(Table::Versions, row_key, row)?;
                    }
                }
            }
            Ok(ScanStep::Next)
        })?;
        Ok(next_row_key)
    }

    fn is_selected(&self, chunk: &Chunk) -> bool {
        let mut locations = chunk.locations.iter();
        self.filter.is_none_or(|ranges| locations.any(|location| ranges.contains(location)))
    }

    fn add_chunk(&mut self, owner: ChunkOwner, chunk: Chunk) {
        self.chunk_bytes += u64::from(chunk.length);
        self.page.chunks.push((owner, chunk));
    }

    fn find_blob(&self, blob_id: BlobId) -> io::Result<Option<BlobRow>> {
        self.reader.get(&encode_blob_key(blob_id))
    }

    fn visit_chunk(&mut self, row_key: &[u8], chunk: Chunk) -> io::Result<()> {
        if self.is_selected(&chunk) {
            let blob_id = BlobId(read_array(row_key, 1)?);
            let BlobRow { object, .. } = (self.find_blob(blob_id)?)
                .ok_or_else(|| io::Error::other(format!("{blob_id:?} has no blob row")))?;
            let chunk_index = decode_chunk_index(row_key)?;
            self.add_chunk(ChunkOwner { object, blob_id, chunk_index }, chunk);
        }
        Ok(())
    }

    fn visit_object(&mut self, table: Table, row_key: &[u8], row: ObjectRow) -> io::Result<()> {
        let decode_object_key = || {
            let key = table.decode_key(row_key)?.into();
            io::Result::Ok(ObjectKey { bucket_id: decode_bucket_id(row_key)?, key })
        };
        match row.value.content {
            Content::Inline { blob_id, chunk } if self.is_selected(&chunk) => {
                let object = decode_object_key()?;
                self.add_chunk(ChunkOwner { object, blob_id, chunk_index: 0 }, chunk);
            }
            Content::Blobs(extents) if self.filter.is_none() => {
                self.page.visited_row_count += extents.len() as u64;
                for extent in extents {
                    let blob = self.find_blob(extent.blob_id)?;
                    if blob.map_or(0, |blob| blob.chunk_count) < extent.chunk_count() {
                        self.page.incomplete_objects.push(decode_object_key()?);
                        break;
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }
}
