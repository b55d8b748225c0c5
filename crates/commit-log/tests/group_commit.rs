//! Drives the writer with a disk whose syncs end only when the test says so.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use groupstore_commit_log::{
    AppendError, Disk, DiskFile, DiskSpace, LogKind, LogWriter, Position, Priority, Record,
    WriterOptions,
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Long enough to be written while a sync runs.
const LARGE_LENGTH: usize = 2 << 20;

#[derive(Default)]
struct DiskState {
    written_bytes: usize,
    max_write_length: usize,
    fails_writes: bool,
    running_sync: Option<oneshot::Sender<io::Result<()>>>,
}

#[derive(Clone, Default)]
struct ScriptedDisk(Arc<Mutex<DiskState>>);

fn refuse_operation<T>() -> io::Result<T> {
    Err(io::ErrorKind::Unsupported.into())
}

#[async_trait]
impl Disk for ScriptedDisk {
    async fn create_file(&self, _: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(self.clone()))
    }
    async fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }
    async fn open_file(&self, _: &str) -> io::Result<Arc<dyn DiskFile>> {
        refuse_operation()
    }
    async fn rename_file(&self, _: &str, _: &str) -> io::Result<()> {
        refuse_operation()
    }
    async fn remove_file(&self, _: &str) -> io::Result<()> {
        refuse_operation()
    }
    async fn list_files(&self) -> io::Result<Vec<String>> {
        refuse_operation()
    }
    async fn get_space(&self) -> io::Result<DiskSpace> {
        refuse_operation()
    }
}

#[async_trait]
impl DiskFile for ScriptedDisk {
    async fn write_at(&self, _: u64, segments: Vec<Bytes>) -> io::Result<()> {
        let mut state = self.0.lock();
        let length: usize = segments.iter().map(Bytes::len).sum();
        state.written_bytes += length;
        state.max_write_length = state.max_write_length.max(length);
        if state.fails_writes { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
    async fn sync_data(&self) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        assert!(self.0.lock().running_sync.replace(sender).is_none(), "two syncs run at once");
        receiver.await.unwrap()
    }
    async fn read_at(&self, _: u64, _: usize) -> io::Result<Bytes> {
        refuse_operation()
    }
    async fn get_length(&self) -> io::Result<u64> {
        refuse_operation()
    }
    async fn set_length(&self, _: u64) -> io::Result<()> {
        refuse_operation()
    }
    async fn punch_holes(&self, _: Vec<Range<u64>>) -> io::Result<()> {
        refuse_operation()
    }
    async fn get_allocated_bytes(&self) -> io::Result<u64> {
        refuse_operation()
    }
}

struct TestLog {
    disk: ScriptedDisk,
    writer: LogWriter,
}

type PendingAppend = oneshot::Receiver<Result<Position, AppendError>>;

/// With paused time, a sleep ends only when every task is idle.
async fn wait_until_idle() {
    tokio::time::sleep(Duration::from_millis(1)).await;
}

impl TestLog {
    async fn start(kind: LogKind) -> Self {
        let options = WriterOptions {
            extension: "log",
            first_file_id: 0,
            max_file_bytes: 1 << 30,
            max_queued_bytes: 64 << 20,
            max_batch_bytes: 32 << 20,
            kind,
        };
        let disk = ScriptedDisk::default();
        Self { writer: LogWriter::start(Arc::new(disk.clone()), options).await.unwrap(), disk }
    }

    async fn queue_append(&self, length: usize, priority: Priority) -> PendingAppend {
        let (sender, receiver) = oneshot::channel();
        let record = Record::new(&(), vec![0; length].into(), 0);
        self.writer.append_with_priority(record, priority, None, |result| {
            drop(sender.send(result.map(|written| written.position)));
        });
        wait_until_idle().await;
        receiver
    }

    async fn end_sync(&self, result: io::Result<()>) {
        self.disk.0.lock().running_sync.take().expect("a sync is running").send(result).unwrap();
        wait_until_idle().await;
    }
}

fn get_result(append: PendingAppend) -> Result<Position, AppendError> {
    append.now_or_never().expect("the append has completed").unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_write_during_a_sync_waits_for_the_next_sync() {
    let log = TestLog::start(LogKind::Sparse).await;
    let first = log.queue_append(10, Priority::Foreground).await;
    let overlapped = log.queue_append(LARGE_LENGTH, Priority::Foreground).await;
    assert!(log.disk.0.lock().written_bytes > LARGE_LENGTH);
    assert!(first.is_empty());
    log.end_sync(Ok(())).await;
    assert!(get_result(first).is_ok() && overlapped.is_empty());
    log.end_sync(Ok(())).await;
    assert!(get_result(overlapped).is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_failed_sync_fails_every_written_append_and_retires_the_file() {
    let log = TestLog::start(LogKind::Sparse).await;
    let first = log.queue_append(10, Priority::Foreground).await;
    let overlapped = log.queue_append(LARGE_LENGTH, Priority::Foreground).await;
    let queued = log.queue_append(10, Priority::Foreground).await;
    log.end_sync(Err(io::Error::other("EIO"))).await;
    assert!(get_result(first).is_err() && get_result(overlapped).is_err());
    log.end_sync(Ok(())).await;
    assert_eq!(get_result(queued), Ok(Position { file_id: 1, offset: 0 }));
    assert_eq!(log.writer.get_min_open_file_id(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_failed_write_stops_a_gapless_log_after_its_running_sync() {
    let log = TestLog::start(LogKind::Gapless).await;
    let first = log.queue_append(10, Priority::Foreground).await;
    log.disk.0.lock().fails_writes = true;
    let failed = log.queue_append(LARGE_LENGTH, Priority::Foreground).await;
    log.disk.0.lock().fails_writes = false;
    let later = log.queue_append(LARGE_LENGTH, Priority::Foreground).await;
    log.end_sync(Ok(())).await;
    assert!(get_result(first).is_ok());
    assert!(get_result(failed).is_err() && get_result(later).is_err());
}

#[tokio::test(start_paused = true)]
async fn a_foreground_append_overtakes_a_background_backlog() {
    let log = TestLog::start(LogKind::Sparse).await;
    let mut backlog = Vec::new();
    for _ in 0..4 {
        backlog.push(log.queue_append(LARGE_LENGTH, Priority::Background).await);
    }
    let foreground = log.queue_append(10, Priority::Foreground).await;
    log.end_sync(Ok(())).await;
    log.end_sync(Ok(())).await;
    assert!(get_result(foreground).is_ok());
    assert_eq!(
        Vec::from_iter(backlog.iter().map(|append| append.is_empty())),
        [false, false, true, true]
    );
}

#[tokio::test(start_paused = true)]
async fn a_file_is_sealed_only_after_its_written_appends_are_synced() {
    let log = TestLog::start(LogKind::Sparse).await;
    log.writer.seal_file().await;
    let _first = log.queue_append(10, Priority::Foreground).await;
    let overlapped = log.queue_append(LARGE_LENGTH, Priority::Foreground).await;
    let writer = log.writer.clone();
    let seal = tokio::spawn(async move { writer.seal_file().await });
    log.end_sync(Ok(())).await;
    assert_eq!((seal.is_finished(), log.writer.get_min_open_file_id()), (false, 0));
    log.end_sync(Ok(())).await;
    assert_eq!((seal.is_finished(), log.writer.get_min_open_file_id()), (true, 1));
    assert_eq!(get_result(overlapped).unwrap().file_id, 0);
}

#[tokio::test(start_paused = true)]
async fn a_backlog_is_written_in_bounded_writes_during_one_sync() {
    let log = TestLog::start(LogKind::Sparse).await;
    for _ in 0..8 {
        log.writer.append(Record::new(&(), vec![0; LARGE_LENGTH].into(), 0), None, drop);
    }
    wait_until_idle().await;
    let state = log.disk.0.lock();
    assert!(state.written_bytes > 8 * LARGE_LENGTH);
    assert!(state.max_write_length < 3 * LARGE_LENGTH);
}
