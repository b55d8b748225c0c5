//! The handle through which records are appended to a log with group commit.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::commit_loop::CommitLoop;
use crate::queue::{AppendQueue, QueuedAppend};
use crate::{Disk, Priority, Record, WrittenRecord};

const MAX_CONSECUTIVE_FAILURES: u64 = 8;

/// Whether a log's records depend on the records before them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LogKind {
    /// A [`Scanner`](crate::Scanner) replays all records in order. A failed batch also fails every
    /// later one, and each write starts with a marker that tells a torn tail from corruption.
    Gapless,
    /// Records are independent, and a [`SparseScanner`](crate::SparseScanner) reads them. After a
    /// failed batch the log continues in a new file. Writes may be direct and padded.
    Sparse,
}

#[derive(Debug, Clone)]
pub struct WriterOptions {
    /// The file name extension, and the prefix of this writer's metric labels.
    pub extension: &'static str,
    /// Files are numbered upward from this ID, which must be above every existing file's.
    pub first_file_id: u64,
    /// A file is sealed by the first write that ends at or beyond this length.
    pub max_file_bytes: u64,
    /// The limit of the foreground queue. The background queue gets a quarter as much.
    pub max_queued_bytes: usize,
    /// A batch takes no further record once it has this length.
    pub max_batch_bytes: usize,
    pub kind: LogKind,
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

impl From<&io::Error> for AppendError {
    fn from(error: &io::Error) -> Self {
        Self::Io(error.to_string())
    }
}

pub struct Shared {
    pub options: WriterOptions,
    pub queue: AppendQueue,
    pub min_open_file_id: AtomicU64,
    /// The files retired since the last successful sync, unless for lack of space or descriptors.
    pub consecutive_failure_count: AtomicU64,
    pub is_stopped: AtomicBool,
    pub last_sync_us: AtomicU64,
}

impl Shared {
    pub fn has_failed(&self) -> bool {
        self.consecutive_failure_count.load(Ordering::Relaxed) >= MAX_CONSECUTIVE_FAILURES
    }
}

#[derive(Clone)]
pub struct LogWriter(Arc<Shared>);

impl LogWriter {
    /// Creates the first file and starts the writer's task.
    pub async fn start(disk: Arc<dyn Disk>, options: WriterOptions) -> io::Result<Self> {
        let min_open_file_id = options.first_file_id.into();
        let shared = Arc::new(Shared {
            options,
            queue: AppendQueue::default(),
            min_open_file_id,
            consecutive_failure_count: 0.into(),
            is_stopped: false.into(),
            last_sync_us: 0.into(),
        });
        CommitLoop::start(disk, shared.clone()).await?;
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
        self.append_with_priority(record, Priority::Foreground, deadline, |result| {
            completion(result.map(|written| written.position));
        });
    }

    /// Like [`Self::append`]. Order is kept among the appends of one `priority`, except that an
    /// aligned record may overtake others. Successful completions run in the order of positions.
    pub fn append_with_priority(
        &self,
        record: Record,
        priority: Priority,
        deadline: Option<Instant>,
        completion: impl FnOnce(Result<WrittenRecord, AppendError>) + Send + 'static,
    ) {
        let append = QueuedAppend {
            record,
            queued_at: Instant::now(),
            deadline,
            completion: Box::new(completion),
        };
        let max_queued_bytes = match priority {
            Priority::Foreground => self.0.options.max_queued_bytes,
            Priority::Background => self.0.options.max_queued_bytes / 4,
        };
        self.0.queue.push_append(append, priority, max_queued_bytes);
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
        self.0.queue.get_foreground_bytes()
    }

    /// Zero before the first sync. It is updated before that sync's completions run.
    pub fn get_last_sync_duration(&self) -> Duration {
        Duration::from_micros(self.0.last_sync_us.load(Ordering::Relaxed))
    }

    /// No file with a lower ID is written again, and all their appends have completed.
    pub fn get_min_open_file_id(&self) -> u64 {
        self.0.min_open_file_id.load(Ordering::Acquire)
    }

    /// Whether writes or syncs keep failing on new files, although the disk is not full.
    pub fn has_failed(&self) -> bool {
        self.0.has_failed()
    }

    pub fn clear_failures(&self) {
        self.0.consecutive_failure_count.store(0, Ordering::Relaxed);
    }

    /// Fails every append whose sync ends from now on.
    pub fn stop_acknowledgements(&self) {
        self.0.is_stopped.store(true, Ordering::SeqCst);
    }

    /// Returns once the open file is closed. An empty file stays open.
    pub async fn seal_file(&self) {
        let (request, answered) = oneshot::channel();
        self.0.queue.push_seal_request(request);
        answered.await.expect_err("the writer answers by dropping the request");
    }
}
