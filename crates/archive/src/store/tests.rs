use std::time::Duration;

use futures::poll;
use groupstore_commit_log::LocalDisk;

use super::*;
use crate::file::FileKind;

const BYTES: &[u8] = b"rows of an erased key";

async fn run_change(
    directory: &Directory,
    name: &FileName,
    operation: FileOperation,
) -> io::Result<()> {
    let deadline = Instant::now() + Duration::from_secs(60);
    directory.change_file(name.clone(), operation, BYTES.into(), deadline).await
}

#[tokio::test]
async fn removal_never_overtakes_a_running_change_and_then_leaves_no_bytes() {
    let append = FileOperation::Append { offset: BYTES.len() as u64 };
    for (kind, operation) in [
        (FileKind::Changes { previous: None }, append),
        (FileKind::Snapshot, append),
        (FileKind::Snapshot, FileOperation::Commit),
    ] {
        let path = tempfile::tempdir().unwrap();
        let directory = Directory::new(Arc::new(LocalDisk::open(path.path()).unwrap()), 0);
        let name = FileName::create_example(1, kind);
        run_change(&directory, &name, FileOperation::Append { offset: 0 }).await.unwrap();
        let mut change = Box::pin(run_change(&directory, &name, operation));
        assert!(poll!(&mut change).is_pending());
        run_change(&directory, &name, FileOperation::Remove).await.unwrap_err();
        change.await.unwrap();

        let lengths = directory.load_contents().await.unwrap().lengths.lock().clone();
        assert_eq!(lengths.len(), 1);
        for name in lengths.keys() {
            run_change(&directory, name, FileOperation::Remove).await.unwrap();
        }
        assert!(directory.snapshot_files.lock().is_empty());
        for entry in std::fs::read_dir(path.path()).unwrap() {
            // A checkpoint may remove the segment meanwhile.
            let contents = std::fs::read(entry.unwrap().path()).unwrap_or_default();
            assert!(memchr::memmem::find(&contents, BYTES).is_none());
        }
    }
}

#[tokio::test]
async fn committed_snapshot_survives_a_power_loss_after_the_removal_of_its_partial_name() {
    let path = tempfile::tempdir().unwrap();
    let disk = Arc::new(LocalDisk::open(path.path()).unwrap());
    let name = FileName::create_example(1, FileKind::Snapshot);
    let directory = Directory::new(disk.clone(), 0);
    for operation in [FileOperation::Append { offset: 0 }, FileOperation::Commit] {
        run_change(&directory, &name, operation).await.unwrap();
    }
    // The audit must not take the snapshot for removed.
    run_change(&directory, &name, FileOperation::Remove).await.unwrap_err();
    let committed = FileName { is_partial: false, ..name };
    std::fs::write(path.path().join(committed.to_string()), b"").unwrap();
    assert_eq!(Directory::new(disk, 0).read_file(&committed, 0, 100, false).await.unwrap(), BYTES);
}

#[tokio::test]
async fn append_creates_no_file_after_its_deadline() {
    let path = tempfile::tempdir().unwrap();
    let directory = Directory::new(Arc::new(LocalDisk::open(path.path()).unwrap()), 0);
    let name = FileName::create_example(1, FileKind::Snapshot);
    let result = directory.append_bytes(name, 0, BYTES.into(), Instant::now()).await;
    assert_eq!(result.unwrap_err().kind(), ErrorKind::TimedOut);
    assert_eq!(std::fs::read_dir(path.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn snapshot_cannot_be_continued_after_a_restart() {
    let path = tempfile::tempdir().unwrap();
    let disk = Arc::new(LocalDisk::open(path.path()).unwrap());
    let name = FileName::create_example(1, FileKind::Snapshot);
    let directory = Directory::new(disk.clone(), 0);
    run_change(&directory, &name, FileOperation::Append { offset: 0 }).await.unwrap();
    let directory = Directory::new(disk, 0);
    for operation in [FileOperation::Append { offset: BYTES.len() as u64 }, FileOperation::Commit] {
        let error = run_change(&directory, &name, operation).await.unwrap_err();
        assert!(error.to_string().contains("interrupted the snapshot"), "{error}");
    }
}

#[tokio::test]
async fn retries_on_an_unwritable_journal_do_not_accumulate_empty_files() {
    const RETRY_COUNT: u16 = 10;
    let path = tempfile::tempdir().unwrap();
    let directory = Directory::new(Arc::new(LocalDisk::open(path.path()).unwrap()), 0);
    directory.load_contents().await.unwrap();
    // Each of these fails the creation of one segment.
    for number in 0..RETRY_COUNT {
        std::fs::write(path.path().join(format!("journal-{number:010}.archive")), b"").unwrap();
    }
    for attempt in 0..=RETRY_COUNT {
        let name = FileName::create_example(attempt, FileKind::Changes { previous: None });
        let result = run_change(&directory, &name, FileOperation::Append { offset: 0 }).await;
        assert_eq!(result.is_ok(), attempt == RETRY_COUNT, "{result:?}");
        let file_names = directory.disk.list_files().await.unwrap();
        let stored_files = read_file_lengths(&*directory.disk, &file_names).await.unwrap();
        assert_eq!(Vec::from_iter(stored_files.keys()), [&name]);
        assert_eq!(directory.list_files(None).await.unwrap(), stored_files);
    }
}
