//! The group-commit writer: one task per disk turns a queue into one write and one sync.
//!
//! Invariant: an append succeeds only after a successful sync that started after its write
//! finished, in a file whose directory entry is synced. A failed write or sync fails its whole
//! batch and retires the file; neither is retried. The next batch forms while a sync runs, so
//! there is no batch timer, and no lock is held across I/O.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use groupstore_runtime::metrics::{self, Histogram, IntCounter};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::format::{MARKER_LENGTH, Marker};
use crate::{Disk, DiskFile, Record, format_file_name};

#[derive(Debug, Clone)]
pub struct WriterOptions {
    /// The file name extension, and the prefix of this writer's metric labels.
    pub extension: &'static str,
    /// Files are numbered upward from this ID, which must be above every existing file's.
    pub first_file_id: u64,
    /// A file is sealed by the first batch that ends at or beyond this length.
    pub max_file_bytes: u64,
    pub max_queued_bytes: usize,
    /// A batch takes no further record once it has this length.
    pub max_batch_bytes: usize,
    /// Whether a failed batch also fails every later one, for a log that must have no gap.
    pub stop_after_failure: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub file_id: u64,
    pub offset: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum AppendError {
    #[error("the append queue reached max_queued_bytes={max_queued_bytes}; record not written")]
    QueueFull { max_queued_bytes: usize },
    #[error("the deadline passed in the append queue; record not written")]
    Expired,
    #[error("write or sync failed: {0}; record not durable")]
    Io(String),
}

type Completion = Box<dyn FnOnce(Result<Position, AppendError>) + Send>;

struct QueuedAppend {
    record: Record,
    queued_at: Instant,
    deadline: Option<Instant>,
    completion: Completion,
}

#[derive(Default)]
struct Queue {
    appends: VecDeque<QueuedAppend>,
    byte_count: usize,
}

struct Shared {
    options: WriterOptions,
    queue: Mutex<Queue>,
    filled: Notify,
}

#[derive(Clone)]
pub struct LogWriter(Arc<Shared>);

impl LogWriter {
    /// Creates the first file and starts the writer's task.
    pub async fn start(disk: Arc<dyn Disk>, options: WriterOptions) -> io::Result<Self> {
        let file = create_log_file(disk.clone(), options.first_file_id, options.extension).await?;
        let shared = Arc::new(Shared { options, queue: Mutex::default(), filled: Notify::new() });
        let task = WriterTask {
            disk,
            metrics: WriterMetrics::new(shared.options.extension),
            shared: shared.clone(),
            last_file_id: file.file_id,
            file: Some(file),
            next_file: None,
        };
        tokio::spawn(task.run());
        Ok(Self(shared))
    }

    /// Queues `record`. `completion` is called exactly once and must not block; successful
    /// completions run in append order. A record still queued at `deadline` is not written.
    pub fn append(
        &self,
        record: Record,
        deadline: Option<Instant>,
        completion: impl FnOnce(Result<Position, AppendError>) + Send + 'static,
    ) {
        let append = QueuedAppend {
            record,
            queued_at: Instant::now(),
            deadline,
            completion: Box::new(completion),
        };
        let max_queued_bytes = self.0.options.max_queued_bytes;
        let mut queue = self.0.queue.lock();
        if queue.byte_count >= max_queued_bytes {
            drop(queue);
            return (append.completion)(Err(AppendError::QueueFull { max_queued_bytes }));
        }
        queue.byte_count += append.record.encoded_length();
        queue.appends.push_back(append);
        drop(queue);
        self.0.filled.notify_one();
    }

    /// Queues `record` at once, and returns a future for its completion.
    pub fn append_and_wait(
        &self,
        record: Record,
    ) -> impl Future<Output = Result<Position, AppendError>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.append(record, None, move |result| drop(sender.send(result)));
        async {
            receiver.await.unwrap_or_else(|_| Err(AppendError::Io("the writer stopped".into())))
        }
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.0.queue.lock().byte_count
    }
}

struct OpenFile {
    file: Arc<dyn DiskFile>,
    file_id: u64,
    synced_length: u64,
}

async fn create_log_file(
    disk: Arc<dyn Disk>,
    file_id: u64,
    extension: &str,
) -> io::Result<OpenFile> {
    let file = disk.create_file(&format_file_name(file_id, extension)).await?;
    disk.sync_directory().await?;
    Ok(OpenFile { file, file_id, synced_length: 0 })
}

struct WriterMetrics {
    queue_delay: Histogram,
    write_latency: Histogram,
    sync_latency: Histogram,
    records_per_sync: Histogram,
    sync_count: IntCounter,
    written_bytes: IntCounter,
}

impl WriterMetrics {
    fn new(prefix: &str) -> Self {
        Self {
            queue_delay: metrics::get_stage_histogram(&format!("{prefix}_queue")),
            write_latency: metrics::get_stage_histogram(&format!("{prefix}_write")),
            sync_latency: metrics::get_stage_histogram(&format!("{prefix}_sync")),
            records_per_sync: metrics::get_batch_histogram(&format!("{prefix}_records_per_sync")),
            sync_count: metrics::get_event_counter(&format!("{prefix}_sync")),
            written_bytes: metrics::get_event_counter(&format!("{prefix}_written_bytes")),
        }
    }
}

struct WriterTask {
    disk: Arc<dyn Disk>,
    shared: Arc<Shared>,
    metrics: WriterMetrics,
    /// `None` after the file was sealed or retired.
    file: Option<OpenFile>,
    /// Created ahead of time, so that rotation does not wait for a directory sync.
    next_file: Option<JoinHandle<io::Result<OpenFile>>>,
    last_file_id: u64,
}

impl WriterTask {
    async fn run(mut self) {
        let mut permanent_error = None;
        loop {
            let (records, completions) = self.wait_for_batch().await;
            let result = match permanent_error.take() {
                Some(error) => Err(error),
                None => self
                    .commit_batch(records)
                    .await
                    .map_err(|error| AppendError::Io(error.to_string())),
            };
            match result {
                Ok(positions) => {
                    for (completion, position) in completions.into_iter().zip(positions) {
                        completion(Ok(position));
                    }
                }
                Err(error) => {
                    tracing::error!(%error, "batch failed; its file is retired");
                    completions.into_iter().for_each(|completion| completion(Err(error.clone())));
                    permanent_error = self.shared.options.stop_after_failure.then_some(error);
                }
            }
        }
    }

    /// Returns at least one unexpired record.
    async fn wait_for_batch(&self) -> (Vec<Record>, Vec<Completion>) {
        let (mut records, mut completions) = (Vec::new(), Vec::new());
        while records.is_empty() {
            let appends = self.dequeue_appends();
            if appends.is_empty() {
                self.shared.filled.notified().await;
            }
            let now = Instant::now();
            for append in appends {
                if append.deadline.is_some_and(|deadline| deadline <= now) {
                    (append.completion)(Err(AppendError::Expired));
                    continue;
                }
                self.metrics.queue_delay.observe((now - append.queued_at).as_secs_f64());
                records.push(append.record);
                completions.push(append.completion);
            }
        }
        (records, completions)
    }

    fn dequeue_appends(&self) -> Vec<QueuedAppend> {
        let mut queue = self.shared.queue.lock();
        let mut appends = Vec::new();
        let mut byte_count = 0;
        while byte_count < self.shared.options.max_batch_bytes
            && let Some(append) = queue.appends.pop_front()
        {
            byte_count += append.record.encoded_length();
            appends.push(append);
        }
        queue.byte_count -= byte_count;
        appends
    }

    /// Writes and syncs `records`. The file is put back only on success.
    async fn commit_batch(&mut self, records: Vec<Record>) -> io::Result<Vec<Position>> {
        let mut open = match self.file.take() {
            Some(open) => open,
            None => self.take_next_file().await??,
        };
        let start = Position { file_id: open.file_id, offset: open.synced_length };
        let mut segments = Vec::with_capacity(1 + 2 * records.len());
        segments.push(Marker { synced_offset: open.synced_length }.encode(start));
        let mut positions = Vec::with_capacity(records.len());
        let mut end_offset = start.offset + MARKER_LENGTH as u64;
        for record in records {
            positions.push(Position { offset: end_offset, ..start });
            end_offset += record.encoded_length() as u64;
            segments.push(record.head);
            segments.extend(record.payload.into_segments());
        }

        let write_start = Instant::now();
        open.file.write_at(start.offset, segments).await?;
        let sync_start = Instant::now();
        open.file.sync_data().await?;
        open.synced_length = end_offset;

        self.metrics.write_latency.observe((sync_start - write_start).as_secs_f64());
        self.metrics.sync_latency.observe(sync_start.elapsed().as_secs_f64());
        self.metrics.records_per_sync.observe(positions.len() as f64);
        self.metrics.sync_count.inc();
        self.metrics.written_bytes.inc_by(end_offset - start.offset);

        if end_offset >= self.shared.options.max_file_bytes / 2 {
            self.next_file = Some(self.take_next_file());
        }
        self.file = (end_offset < self.shared.options.max_file_bytes).then_some(open);
        Ok(positions)
    }

    fn take_next_file(&mut self) -> JoinHandle<io::Result<OpenFile>> {
        self.next_file.take().unwrap_or_else(|| {
            self.last_file_id += 1;
            let extension = self.shared.options.extension;
            tokio::spawn(create_log_file(self.disk.clone(), self.last_file_id, extension))
        })
    }
}
