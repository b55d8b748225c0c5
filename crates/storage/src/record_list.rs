//! The list of a group's records, with which a collection need not read their heads.
//!
//! Invariant: below its `end_offset`, a list names every record that has not been durably erased.
//! It may also name erased ones. Records from `end_offset` on are found by a scan, so a list that is
//! short, damaged or absent only costs time. Integers are little-endian.
//!
//! The file is a header, a table of extents and the records' heads. Each of the last two has its own
//! CRC, so that extents can be found without reading the heads.

use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use groupstore_commit_log::{BLOCK_LENGTH, DiskFile, MIN_ALIGNED_LENGTH, find_head_length};
use groupstore_types::{GroupId, compute_crc};

const TAG: &[u8; 4] = b"GRL\x01";
/// The tag, the group ID (8), `end_offset` (8), and the lengths of the table (4) and the heads (4).
const HEADER_LENGTH: usize = 28;
/// A record's offset (8) and the length of its extent (4).
const TABLE_ENTRY_LENGTH: usize = 12;
const CRC_LENGTH: usize = 4;

/// The sums over a group's listed records that are shorter than [`MIN_ALIGNED_LENGTH`].
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct SmallRecordSizes {
    pub record_count: u64,
    /// Assumes that their heads have the mean length of the group's heads.
    pub payload_bytes: u64,
    pub extent_bytes: u64,
    /// The zeros that follow them within their blocks. A packed group has none.
    pub padding_bytes: u64,
}

fn sum_small_records(entries: &[u8], heads_length: usize) -> SmallRecordSizes {
    let (entries, _) = entries.as_chunks::<TABLE_ENTRY_LENGTH>();
    let mut extents = entries.iter().map(|entry| decode_extent(entry)).peekable();
    let mut sizes = SmallRecordSizes::default();
    while let Some(Range { start, end }) = extents.next() {
        if end - start < MIN_ALIGNED_LENGTH as u64 {
            let next_start = extents.peek().map_or(end, |next| next.start);
            sizes.record_count += 1;
            sizes.extent_bytes += end - start;
            sizes.padding_bytes += next_start.clamp(end, end.next_multiple_of(BLOCK_LENGTH)) - end;
        }
    }
    let head_bytes = heads_length as u64 * sizes.record_count / entries.len().max(1) as u64;
    SmallRecordSizes { payload_bytes: sizes.extent_bytes.saturating_sub(head_bytes), ..sizes }
}

/// A list that is being built, in ascending order of offsets.
#[derive(Default)]
pub struct ListBuilder {
    pub end_offset: u64,
    table: Vec<u8>,
    heads: Vec<u8>,
}

impl ListBuilder {
    pub fn add_record(&mut self, extent: Range<u64>, head: &[u8]) {
        self.table.put_u64_le(extent.start);
        self.table.put_u32_le((extent.end - extent.start) as u32);
        self.heads.extend_from_slice(head);
        self.end_offset = extent.end;
    }

    pub fn count_bytes(&self) -> usize {
        self.table.len() + self.heads.len()
    }

    pub fn sum_small_records(&self) -> SmallRecordSizes {
        sum_small_records(&self.table, self.heads.len())
    }

    pub fn encode(self, group_id: GroupId) -> Vec<Bytes> {
        let mut start = Vec::with_capacity(HEADER_LENGTH + self.table.len() + CRC_LENGTH);
        start.put_slice(TAG);
        start.put_u64_le(group_id.into());
        start.put_u64_le(self.end_offset);
        start.put_u32_le(self.table.len() as u32);
        start.put_u32_le(self.heads.len() as u32);
        start.put_slice(&self.table);
        start.put_u32_le(compute_crc(&start));
        let heads_crc = compute_crc(&self.heads).to_le_bytes();
        vec![start.into(), self.heads.into(), heads_crc.to_vec().into()]
    }
}

/// Reads `length` bytes and the CRC that follows them. Returns `None` if they do not match.
async fn read_section(
    file: &dyn DiskFile,
    offset: usize,
    length: usize,
) -> io::Result<Option<Bytes>> {
    let bytes = file.read_at(offset as u64, length + CRC_LENGTH).await?;
    let is_intact = bytes.len() == length + CRC_LENGTH
        && compute_crc(&bytes[..length]).to_le_bytes() == bytes[length..];
    Ok(is_intact.then(|| bytes.slice(..length)))
}

/// The first part of a list. The default lists nothing.
#[derive(Default)]
pub struct ExtentTable {
    pub end_offset: u64,
    entries: Bytes,
    heads_length: usize,
}

fn decode_extent(mut entry: &[u8]) -> Range<u64> {
    let offset = entry.get_u64_le();
    offset..offset + u64::from(entry.get_u32_le())
}

impl ExtentTable {
    /// Returns `None` if `file` is not an intact list of this group.
    pub async fn read(file: &dyn DiskFile, group_id: GroupId) -> io::Result<Option<Self>> {
        let header = file.read_at(0, HEADER_LENGTH).await?;
        let Some(mut fields) = header.get(..HEADER_LENGTH).and_then(|all| all.strip_prefix(TAG))
        else {
            return Ok(None);
        };
        let stored_id = GroupId::from(fields.get_u64_le());
        let end_offset = fields.get_u64_le();
        let table_length = fields.get_u32_le() as usize;
        let heads_length = fields.get_u32_le() as usize;
        let file_length = HEADER_LENGTH + table_length + heads_length + 2 * CRC_LENGTH;
        if stored_id != group_id || file.get_length().await? != file_length as u64 {
            return Ok(None);
        }
        let section = read_section(file, 0, HEADER_LENGTH + table_length).await?;
        let entries = section.map(|section| section.slice(HEADER_LENGTH..));
        Ok(entries.map(|entries| Self { end_offset, entries, heads_length }))
    }

    pub fn sum_small_records(&self) -> SmallRecordSizes {
        sum_small_records(&self.entries, self.heads_length)
    }

    pub fn find_extent(&self, offset: u64) -> Option<Range<u64>> {
        let (entries, _) = self.entries.as_chunks::<TABLE_ENTRY_LENGTH>();
        let index = entries.binary_search_by_key(&offset, |entry| decode_extent(entry).start);
        Some(decode_extent(&entries[index.ok()?]))
    }
}

/// A whole list, which yields each record's extent and head. The default lists nothing.
#[derive(Default)]
pub struct RecordList {
    pub end_offset: u64,
    entries: Bytes,
    heads: Bytes,
}

pub struct ListedRecord {
    pub extent: Range<u64>,
    pub head: Bytes,
}

/// Whether `bytes` consists of exactly `head_count` heads.
fn has_heads(bytes: &[u8], head_count: usize) -> bool {
    let rest = (0..head_count).try_fold(bytes, |rest, _| rest.get(find_head_length(rest)?..));
    rest.is_some_and(<[u8]>::is_empty)
}

impl RecordList {
    /// Returns `None` if `file` is not an intact list of this group.
    pub async fn read(file: &dyn DiskFile, group_id: GroupId) -> io::Result<Option<Self>> {
        let Some(table) = ExtentTable::read(file, group_id).await? else { return Ok(None) };
        let ExtentTable { end_offset, entries, heads_length } = table;
        let heads = read_section(file, HEADER_LENGTH + entries.len() + CRC_LENGTH, heads_length);
        let heads =
            heads.await?.filter(|heads| has_heads(heads, entries.len() / TABLE_ENTRY_LENGTH));
        Ok(heads.map(|heads| Self { end_offset, entries, heads }))
    }
}

impl Iterator for RecordList {
    type Item = ListedRecord;

    fn next(&mut self) -> Option<ListedRecord> {
        let extent = decode_extent(self.entries.get(..TABLE_ENTRY_LENGTH)?);
        self.entries.advance(TABLE_ENTRY_LENGTH);
        let head_length =
            find_head_length(&self.heads).expect("`read` has found a head for each extent");
        Some(ListedRecord { extent, head: self.heads.split_to(head_length) })
    }
}
