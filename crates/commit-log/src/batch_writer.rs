//! Writes queued appends to the open file of a log, and collects them for its next sync.
//!
//! Invariant: every append between `synced_length` and `written_length` is in `batch`, or in the
//! batch of the running sync. Nothing is written after a failed write or sync.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use groupstore_runtime::warn_rate_limited;
use rustix::io::Errno;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::format::{MARKER_LENGTH, Marker};
use crate::metrics::Metrics;
use crate::queue::{Completion, QueuedAppend};
use crate::writer::{LogKind, Shared};
use crate::{AppendError, BLOCK_LENGTH, DiskFile, Position, Priority, WrittenRecord};

/// Bounds how long one write delays the next sync, on a disk whose bandwidth is the bottleneck.
const MAX_FOREGROUND_BYTES_PER_WRITE: usize = 4 << 20;

/// An append that waits for its sync.
pub struct WrittenAppend {
    pub record: WrittenRecord,
    pub completion: Completion,
}

pub struct BatchWriter {
    pub shared: Arc<Shared>,
    pub metrics: Arc<Metrics>,
    pub file: Arc<dyn DiskFile>,
    file_id: u64,
    pub written_length: u64,
    pub synced_length: u64,
    /// The written appends that the next sync will cover.
    batch: Vec<WrittenAppend>,
    /// How many more bytes `batch` may take.
    batch_budget_bytes: usize,
    /// Answered when the file has been closed.
    pub seal_requests: Vec<oneshot::Sender<()>>,
    /// From a write that was undone. Nothing more is written until after a backoff.
    pub space_error: Option<io::Error>,
    /// From the write or sync that retires the file.
    pub fatal_error: Option<io::Error>,
}

/// Whether the node lacks space or descriptors, which says nothing about the disk's health.
pub fn is_resource_error(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
        || matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

/// Adds zeros from `offset` to the next multiple of `alignment`, which it returns.
fn add_padding(segments: &mut Vec<Bytes>, offset: u64, alignment: u64) -> u64 {
    let end_offset = offset.next_multiple_of(alignment);
    if end_offset > offset {
        segments.push(vec![0; (end_offset - offset) as usize].into());
    }
    end_offset
}

impl BatchWriter {
    /// `file` must be empty.
    pub fn new(
        shared: Arc<Shared>,
        metrics: Arc<Metrics>,
        file: Arc<dyn DiskFile>,
        file_id: u64,
    ) -> Self {
        Self {
            batch_budget_bytes: shared.options.max_batch_bytes,
            shared,
            metrics,
            file,
            file_id,
            written_length: 0,
            synced_length: 0,
            batch: Vec::new(),
            seal_requests: Vec::new(),
            space_error: None,
            fatal_error: None,
        }
    }

    pub fn accepts_writes(&self) -> bool {
        self.written_length < self.shared.options.max_file_bytes
            && self.seal_requests.is_empty()
            && self.space_error.is_none()
            && self.fatal_error.is_none()
    }

    pub fn is_batch_full(&self) -> bool {
        self.batch_budget_bytes == 0
    }

    /// Stops the writes if a caller waits for the seal. An empty file answers at once.
    pub fn accept_seal_requests(&mut self) {
        let seal_requests = self.shared.queue.take_seal_requests();
        self.seal_requests.extend(seal_requests.into_iter().filter(|_| self.written_length > 0));
    }

    /// Panics unless a sync that starts now is the first to cover each append of `batch`.
    pub fn assert_unsynced(&self, batch: &[WrittenAppend]) {
        let Self { file_id, synced_length, written_length, .. } = *self;
        let unsynced_range = synced_length..written_length;
        for position in batch.iter().map(|append| append.record.position) {
            assert!(
                position.file_id == file_id && unsynced_range.contains(&position.offset),
                "{position:?} is outside unsynced_range={unsynced_range:?} of file_id={file_id}"
            );
        }
    }

    pub fn take_batch(&mut self) -> Vec<WrittenAppend> {
        self.batch_budget_bytes = self.shared.options.max_batch_bytes;
        let next_batch = Vec::with_capacity(self.batch.len());
        std::mem::replace(&mut self.batch, next_batch)
    }

    /// Makes one write of queued appends. A failure sets `space_error` or `fatal_error`.
    pub async fn write_queued_appends(&mut self, max_background_bytes: usize) {
        let appends = self.take_appends(max_background_bytes);
        if let Err(error) = self.write_appends(appends).await {
            self.fatal_error = Some(error);
        }
    }

    fn take_appends(&mut self, max_background_bytes: usize) -> Vec<QueuedAppend> {
        let mut appends = Vec::new();
        let queue = &self.shared.queue;
        let foreground_bytes = self.batch_budget_bytes.min(MAX_FOREGROUND_BYTES_PER_WRITE);
        let taken_bytes = queue.take_appends(Priority::Foreground, foreground_bytes, &mut appends);
        self.batch_budget_bytes = self.batch_budget_bytes.saturating_sub(taken_bytes);
        // One background record always fits, so that repair cannot starve.
        let background_bytes = max_background_bytes.min(self.batch_budget_bytes.max(1));
        queue.take_appends(Priority::Background, background_bytes, &mut appends);
        appends
    }

    /// Writes the unexpired `appends` with one call, and adds them to the batch.
    async fn write_appends(&mut self, mut appends: Vec<QueuedAppend>) -> io::Result<()> {
        let start = Instant::now();
        let previous_count = self.batch.len();
        let mut position = Position { file_id: self.file_id, offset: self.written_length };
        let mut segments = Vec::with_capacity(2 + 2 * appends.len());
        if self.shared.options.kind == LogKind::Gapless {
            segments.push(Marker { synced_offset: self.synced_length }.encode(position));
            position.offset += MARKER_LENGTH as u64;
        }
        if let Some(oldest) = appends.first() {
            self.metrics.queue_delay.observe((start - oldest.queued_at).as_secs_f64());
        }
        // With the aligned records first, a write is padded only at its ends.
        appends.sort_by_key(|append| !append.record.is_aligned());
        for QueuedAppend { record, deadline, completion, .. } in appends {
            if deadline.is_some_and(|deadline| deadline <= start) {
                completion(Err(AppendError::Expired));
                continue;
            }
            if record.is_aligned() {
                assert_eq!(self.shared.options.kind, LogKind::Sparse, "the record needs padding");
                position.offset = add_padding(&mut segments, position.offset, BLOCK_LENGTH);
            }
            let length = record.encoded_length() as u64;
            let record = record.assign_position(position, &mut segments);
            self.batch.push(WrittenAppend { record, completion });
            position.offset += length;
        }
        if self.batch.len() == previous_count {
            return Ok(());
        }
        let alignment = self.file.get_write_alignment() as u64;
        let end_offset = add_padding(&mut segments, position.offset, alignment);
        let write_length: usize = segments.iter().map(Bytes::len).sum();
        assert_eq!(self.written_length + write_length as u64, end_offset, "a position is wrong");
        let write = self.file.write_at(self.written_length, segments);
        if let Err(error) = self.metrics.disk_meter.writes.time_operation(write).await {
            // A gapless log must not go on without these records.
            if self.shared.options.kind == LogKind::Gapless
                || !is_resource_error(&error)
                || self.file.set_length(self.written_length).await.is_err()
            {
                return Err(error);
            }
            warn_rate_limited!(%error, "the disk is full; refusing appends");
            for WrittenAppend { completion, .. } in self.batch.drain(previous_count..) {
                completion(Err((&error).into()));
            }
            self.space_error = Some(error);
            return Ok(());
        }
        self.metrics.write_latency.observe(start.elapsed().as_secs_f64());
        self.metrics.written_bytes.inc_by(end_offset - self.written_length);
        self.written_length = end_offset;
        Ok(())
    }
}
