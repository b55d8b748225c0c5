//! Replaces records of a sealed file with holes.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::{BLOCK_LENGTH, DiskFile, ReadError, ScanMode, SparseScanner, is_media_error};

pub fn is_block_aligned(extent: &Range<u64>) -> bool {
    extent.start.is_multiple_of(BLOCK_LENGTH) && extent.end.is_multiple_of(BLOCK_LENGTH)
}

fn merge_neighbours(extents: &[Range<u64>]) -> Vec<Range<u64>> {
    let runs = extents.chunk_by(|left, right| left.end == right.start);
    runs.map(|run| run[0].start..run[run.len() - 1].end).collect()
}

/// Replaces the records at the ascending `extents` with holes, which are durable after a sync.
///
/// Each run of extents that consist of whole blocks costs one punch and no read. Any other extent
/// makes the filesystem rewrite the blocks that it shares, and the call syncs twice.
pub async fn free_records(file: Arc<dyn DiskFile>, extents: &[Range<u64>]) -> io::Result<()> {
    assert!(extents.is_sorted_by_key(|extent| extent.start), "the extents do not ascend");
    let (aligned, unaligned): (Vec<_>, Vec<_>) =
        extents.iter().cloned().partition(is_block_aligned);
    if !aligned.is_empty() {
        file.punch_holes(merge_neighbours(&aligned)).await?;
    }
    if !unaligned.is_empty() {
        erase_unaligned_records(file, &unaligned).await?;
    }
    Ok(())
}

/// Durably replaces the records at `extents`, in ascending order, with holes.
///
/// Payloads are erased and synced before heads. After a crash, any remaining payload byte
/// therefore belongs to a record that a scan still reports.
async fn erase_unaligned_records(
    file: Arc<dyn DiskFile>,
    extents: &[Range<u64>],
) -> io::Result<()> {
    let mut scanner = SparseScanner::open(file.clone(), ScanMode::Headers).await?;
    let mut holes = Vec::new();
    for extent in extents {
        match scanner.read_at(extent.start).await {
            Ok(record) if record.extent != *extent => {
                let message = format!("extent={extent:?} differs from {:?}", record.extent);
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
            }
            Ok(record) if record.payload_length > 0 => {
                holes.push(extent.start + record.head_length as u64..extent.end);
            }
            Err(ReadError::Io(error)) if !is_media_error(&error) => return Err(error),
            _ => {}
        }
    }
    // A hole that ends within an unreadable block cannot be punched, but a whole run may cover it.
    match file.punch_holes(std::mem::take(&mut holes)).await {
        Err(error) if !is_media_error(&error) => return Err(error),
        _ => {}
    }
    file.sync_data().await?;
    let runs = merge_neighbours(extents);
    file.punch_holes(runs.clone()).await?;
    // A block that several holes share is freed only if one call covers all of it.
    for run in runs {
        let block_start = run.start - run.start % BLOCK_LENGTH;
        let block_end =
            run.end.next_multiple_of(BLOCK_LENGTH).min(scanner.file_length().max(run.end));
        let start = extend_over_zeros(&*file, run.start, block_start).await?;
        let hole = start..extend_over_zeros(&*file, run.end, block_end).await?;
        if hole != run {
            holes.push(hole);
        }
    }
    file.punch_holes(holes).await?;
    file.sync_data().await
}

/// Returns `limit` if there are only zeros between it and `offset`, and otherwise `offset`.
async fn extend_over_zeros(file: &dyn DiskFile, offset: u64, limit: u64) -> io::Result<u64> {
    match file.read_at(offset.min(limit), offset.abs_diff(limit) as usize).await {
        Ok(bytes) if bytes.iter().all(|byte| *byte == 0) => Ok(limit),
        Err(error) if !is_media_error(&error) => Err(error),
        _ => Ok(offset),
    }
}
