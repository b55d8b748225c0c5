//! A packed file holds a sealed group without its zeros, in units far smaller than a block.
//!
//! Invariant: it reads exactly like the group file that it replaces, with the dropped extents as
//! zeros. Every record keeps its offset, so packing changes nothing in the index.
//!
//! The file is a header, the nonzero granules in order, padding, and a map. The map has one
//! fixed-length page per 256 KiB of the group, so a read finds its page by arithmetic and no part
//! of the map is kept in memory. Integers are little-endian.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::{Buf, BufMut, Bytes};
use groupstore_commit_log::{BLOCK_LENGTH, DiskFile, read_with_retries};
use groupstore_types::compute_crc;

use crate::unreadable::DAMAGE_BYTE;

pub const GRANULE_LENGTH: u64 = 64;
/// A plain group file starts with a record's tag or with zeros.
pub const TAG: &[u8; 4] = b"GSP\x01";
/// The tag, the group's length (8) and a CRC (4).
pub const HEADER_LENGTH: usize = 16;
pub const BITMAP_LENGTH: usize = 512;
/// The file offset of its first stored granule (8), a bit for each granule, and a CRC (4).
const PAGE_LENGTH: usize = 8 + BITMAP_LENGTH + 4;
/// The bytes of the group that one page describes.
pub const PAGE_SPAN: u64 = BITMAP_LENGTH as u64 * 8 * GRANULE_LENGTH;

/// `seed` ties the CRC to one position in the file.
pub fn append_crc(mut bytes: Vec<u8>, seed: u64) -> Bytes {
    bytes.put_u32_le(compute_crc(&bytes) ^ seed as u32);
    bytes.into()
}

fn strip_crc(bytes: &[u8], seed: u64) -> Option<&[u8]> {
    let (body, crc) = bytes.split_last_chunk()?;
    (compute_crc(body) ^ seed as u32 == u32::from_le_bytes(*crc)).then_some(body)
}

/// Returns the length of the group, if `file` starts with an intact header of a packed file.
async fn read_header(file: &dyn DiskFile) -> io::Result<Option<u64>> {
    let header = read_with_retries(file, 0, HEADER_LENGTH).await?;
    let length_bytes =
        strip_crc(&header, 0).and_then(|body| body.strip_prefix(TAG)?.try_into().ok());
    Ok(length_bytes.map(u64::from_le_bytes))
}

pub async fn is_packed(file: &dyn DiskFile) -> io::Result<bool> {
    Ok(read_header(file).await?.is_some())
}

/// Returns the group that `file` stores, whether or not it is packed.
pub async fn open_any_format(file: Arc<dyn DiskFile>) -> io::Result<Arc<dyn DiskFile>> {
    Ok(match PackedFile::open(&file).await? {
        Some(packed) => Arc::new(packed),
        None => file,
    })
}

/// Where a file stores the bytes of its group.
pub struct GroupLayout {
    pub group_length: u64,
    /// Ascending. The group has zeros between them.
    pub runs: Vec<Run>,
}

pub async fn read_layout(file: &Arc<dyn DiskFile>) -> io::Result<GroupLayout> {
    if let Some(packed) = PackedFile::open(file).await? {
        let runs = packed.find_runs(0..packed.length).await?;
        return Ok(GroupLayout { group_length: packed.length, runs });
    }
    let group_length = file.get_length().await?;
    Ok(GroupLayout {
        group_length,
        runs: vec![Run { range: 0..group_length, file_offset: Some(0) }],
    })
}

struct PackedFile {
    file: Arc<dyn DiskFile>,
    length: u64,
    map_offset: u64,
}

/// Bytes of the group that are contiguous in the file.
pub struct Run {
    pub range: Range<u64>,
    /// `None` if the page is corrupt.
    pub file_offset: Option<u64>,
}

impl Run {
    pub fn get_file_range(&self) -> Option<Range<u64>> {
        self.file_offset.map(|offset| offset..offset + (self.range.end - self.range.start))
    }

    /// `range` must lie within this run.
    pub fn select_range(&self, range: Range<u64>) -> Self {
        let file_offset = self.file_offset.map(|offset| offset + (range.start - self.range.start));
        Self { range, file_offset }
    }
}

impl PackedFile {
    /// Returns `None` for a plain file. A packed file with a corrupt header counts as plain, and its
    /// records then count as damage.
    async fn open(file: &Arc<dyn DiskFile>) -> io::Result<Option<Self>> {
        let Some(length) = read_header(&**file).await? else { return Ok(None) };
        let map_length = length.div_ceil(PAGE_SPAN) * PAGE_LENGTH as u64;
        let map_offset = file.get_length().await?.checked_sub(map_length);
        Ok(map_offset.map(|map_offset| Self { file: file.clone(), length, map_offset }))
    }

    /// Returns the parts of `range` that are not known to be zeros, in ascending order.
    async fn find_runs(&self, range: Range<u64>) -> io::Result<Vec<Run>> {
        let start = range.start.min(self.length);
        let end = range.end.min(self.length);
        let page_indexes = start / PAGE_SPAN..end.div_ceil(PAGE_SPAN);
        let pages_offset = self.map_offset + page_indexes.start * PAGE_LENGTH as u64;
        let pages =
            self.file.read_at(pages_offset, page_indexes.clone().count() * PAGE_LENGTH).await?;
        let mut runs = Vec::<Run>::new();
        for (page_index, page) in page_indexes.zip(pages.chunks(PAGE_LENGTH)) {
            let span_start = page_index * PAGE_SPAN;
            let span = start.max(span_start)..end.min(span_start + PAGE_SPAN);
            let Some(mut page) = strip_crc(page, page_index) else {
                runs.push(Run { range: span, file_offset: None });
                continue;
            };
            let mut file_offset = page.get_u64_le();
            for word_start in (span_start..span.end).step_by(64 * GRANULE_LENGTH as usize) {
                let mut word = page.get_u64_le();
                let mut run_end = word_start;
                while word != 0 {
                    let run_start = run_end + u64::from(word.trailing_zeros()) * GRANULE_LENGTH;
                    word >>= word.trailing_zeros();
                    run_end = run_start + u64::from(word.trailing_ones()) * GRANULE_LENGTH;
                    word = word.unbounded_shr(word.trailing_ones());
                    let range = run_start.max(span.start)..run_end.min(span.end);
                    if let Some(previous) = runs.last_mut()
                        && previous.range.end == range.start
                        && previous.get_file_range().is_some_and(|stored| stored.end == file_offset)
                    {
                        previous.range.end = range.end.max(range.start);
                    } else if !range.is_empty() {
                        let file_offset = Some(file_offset + (range.start - run_start));
                        runs.push(Run { range, file_offset });
                    }
                    file_offset += run_end - run_start;
                }
            }
        }
        Ok(runs)
    }
}

#[async_trait]
impl DiskFile for PackedFile {
    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let length = self.length.saturating_sub(offset).min(length as u64);
        if length == 0 {
            return Ok(Bytes::new());
        }
        let runs = self.find_runs(offset..offset + length).await?;
        let file_ranges = runs.iter().filter_map(Run::get_file_range);
        let file_range =
            file_ranges.reduce(|first, last| first.start..last.end).unwrap_or_default();
        let stored = self.file.read_at(file_range.start, file_range.clone().count()).await?;
        let mut bytes = Vec::with_capacity(length as usize);
        for run in runs {
            bytes.resize((run.range.start - offset) as usize, 0);
            let part = run.get_file_range().and_then(|range| {
                stored
                    .get(range.start.checked_sub(file_range.start)? as usize..)?
                    .get(..range.count())
            });
            bytes.extend_from_slice(part.unwrap_or_default());
            bytes.resize((run.range.end - offset) as usize, DAMAGE_BYTE);
        }
        bytes.resize(length as usize, 0);
        Ok(bytes.into())
    }

    async fn punch_holes(&self, ranges: Vec<Range<u64>>) -> io::Result<()> {
        let mut holes = Vec::<Range<u64>>::new();
        for range in ranges {
            for hole in self.find_runs(range).await?.iter().filter_map(Run::get_file_range) {
                let previous = holes.pop_if(|previous| previous.end == hole.start);
                holes.push(previous.map_or(hole.start, |previous| previous.start)..hole.end);
            }
        }
        self.file.punch_holes(holes).await
    }

    async fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data().await
    }

    async fn get_length(&self) -> io::Result<u64> {
        Ok(self.length)
    }

    async fn list_holes(&self) -> io::Result<Vec<Range<u64>>> {
        let mut holes = Vec::new();
        let mut offset = 0;
        let runs = self.find_runs(0..self.length).await?.into_iter().map(|run| run.range);
        for run in runs.chain(std::iter::once(self.length..self.length)) {
            holes.extend((run.start - offset >= BLOCK_LENGTH).then_some(offset..run.start));
            offset = run.end;
        }
        Ok(holes)
    }

    async fn get_allocated_bytes(&self) -> io::Result<u64> {
        self.file.get_allocated_bytes().await
    }

    async fn write_at(&self, _: u64, _: Vec<Bytes>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn set_length(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

#[cfg(test)]
mod tests {
    use groupstore_commit_log::{Disk, LocalDisk};

    use super::*;
    use crate::packing::write_packed_file;

    #[tokio::test]
    async fn packed_and_punched_file_reads_like_its_source_with_zeros() {
        const LENGTH: u64 = 11 * PAGE_SPAN + 1234;
        let directory = tempfile::tempdir().unwrap();
        let disk = LocalDisk::open(directory.path()).unwrap();
        let mut numbers = (0u64..).map(|index| u64::from(compute_crc(&index.to_le_bytes())));
        let mut expected: Vec<_> =
            numbers.by_ref().take(LENGTH as usize).map(|number| number as u8).collect();
        let mut draw_ranges = |count: usize| {
            let mut offsets: Vec<_> =
                numbers.by_ref().take(3 * count).map(|number| number % LENGTH).collect();
            offsets.sort();
            offsets.dedup();
            Vec::from_iter(offsets.as_chunks().0.iter().map(|[start, end, _]| *start..*end))
        };
        let mut source = disk.create_file("source").await.unwrap();
        source.write_at(0, vec![expected.clone().into()]).await.unwrap();
        for extent_count in [3000, 2, 100] {
            let dropped = draw_ranges(extent_count);
            let punched = draw_ranges(300);
            let name = extent_count.to_string();
            let target = disk.create_direct_file(&name).await.unwrap();
            write_packed_file(&source, dropped.clone(), &*target).await.unwrap();
            let nonzero_count = expected.iter().filter(|byte| **byte != 0).count();
            assert!(target.get_length().await.unwrap() < nonzero_count as u64 * 5 / 4);
            source = disk.open_direct_file(&name).await.unwrap();
            let file = open_any_format(disk.open_file(&name).await.unwrap()).await.unwrap();
            file.punch_holes(punched.clone()).await.unwrap();
            dropped
                .into_iter()
                .chain(punched)
                .flatten()
                .for_each(|offset| expected[offset as usize] = 0);
            assert!(file.read_at(0, 2 * LENGTH as usize).await.unwrap() == expected);
            assert!(file.read_at(LENGTH + 1, 10).await.unwrap().is_empty());
            for Range { start, end } in draw_ranges(200) {
                let bytes = file.read_at(start, (end - start) as usize).await.unwrap();
                assert!(bytes == expected[start as usize..end as usize], "start={start} end={end}");
            }
        }
    }
}
