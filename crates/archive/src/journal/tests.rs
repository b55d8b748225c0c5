use std::path::{Path, PathBuf};

use futures::future::try_join_all;
use groupstore_commit_log::LocalDisk;
use tempfile::TempDir;

use super::*;
use crate::file::FileKind;

struct Fixture {
    directory: TempDir,
    disk: Arc<dyn Disk>,
    journal: Journal,
}

fn create_name(group_number: u16) -> FileName {
    FileName::create_example(group_number, FileKind::Changes { previous: None })
}

fn contains_bytes(path: &Path, bytes: &[u8]) -> bool {
    memchr::memmem::find(&std::fs::read(path).unwrap(), bytes).is_some()
}

impl Fixture {
    async fn create() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let disk: Arc<dyn Disk> = Arc::new(LocalDisk::open(directory.path()).unwrap());
        let journal = Journal::open(disk.clone(), &[]).await.unwrap();
        Self { directory, disk, journal }
    }

    fn get_path(&self, name: &FileName) -> PathBuf {
        self.directory.path().join(name.to_string())
    }

    fn read_file(&self, name: &FileName) -> Vec<u8> {
        std::fs::read(self.get_path(name)).unwrap()
    }

    fn list_segments(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.directory.path()).unwrap().map(Result::unwrap);
        let is_segment = |name: &str| parse_segment_name(name).is_some();
        let segments = entries.filter(|entry| is_segment(entry.file_name().to_str().unwrap()));
        segments.map(|entry| entry.path()).collect()
    }

    /// Leaves the file empty, as a power loss may.
    async fn append_bytes(&self, name: &FileName, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if offset == 0 {
            std::fs::write(self.get_path(name), b"").unwrap();
        }
        let entry = Entry { file: name.file.clone(), offset, bytes: bytes.to_vec().into() };
        self.journal.commit_change(Change::Append(entry)).await
    }

    async fn remove_file(&self, name: &FileName) {
        std::fs::remove_file(self.get_path(name)).unwrap();
        self.journal.commit_change(Change::Remove(name.file.clone())).await.unwrap();
    }

    async fn reopen_journal(&mut self) {
        let file_names = self.disk.list_files().await.unwrap();
        self.journal = Journal::open(self.disk.clone(), &file_names).await.unwrap();
    }
}

#[tokio::test]
async fn reopening_restores_the_appends_that_the_files_lost() {
    let mut fixture = Fixture::create().await;
    let names = [create_name(1), create_name(2)];
    for (offset, bytes) in [(0, b"first "), (6, b"second")] {
        for name in &names {
            fixture.append_bytes(name, offset, bytes).await.unwrap();
        }
    }
    fixture.reopen_journal().await;
    assert_eq!(names.map(|name| fixture.read_file(&name)), [b"first second"; 2]);
    assert!(fixture.list_segments().is_empty());
}

#[tokio::test]
async fn overlay_yields_each_range_as_a_checkpoint_would() {
    let fixture = Fixture::create().await;
    let name = create_name(1);
    std::fs::write(fixture.get_path(&name), b"abc").unwrap();
    fixture.append_bytes(&name, 3, b"def").await.unwrap();
    fixture.append_bytes(&name, 6, b"gh").await.unwrap();
    let overlay = JournalOverlay::load(&*fixture.disk).await.unwrap();
    assert_eq!(overlay.lengths[&name], 8);
    for offset in 0..10 {
        for length in 0..10 {
            let select_range =
                |bytes: &[u8]| Bytes::from_iter(bytes.iter().copied().skip(offset).take(length));
            let file_bytes = select_range(&fixture.read_file(&name));
            let bytes = overlay.apply_entries(&name, offset as u64, length as u32, file_bytes);
            assert_eq!(bytes, select_range(b"abcdefgh"), "offset={offset} length={length}");
        }
    }
    assert_eq!(fixture.read_file(&name), b"abc");
}

#[tokio::test]
async fn checkpoint_writes_a_snapshot_that_is_not_renamed_yet() {
    let mut fixture = Fixture::create().await;
    let name = FileName::create_example(1, FileKind::Snapshot);
    fixture.append_bytes(&name, 0, b"rows").await.unwrap();
    fixture.reopen_journal().await;
    assert_eq!(fixture.read_file(&name), b"rows");
}

#[tokio::test]
async fn damaged_entry_and_torn_end_lose_no_other_entry() {
    let mut fixture = Fixture::create().await;
    for (group_number, bytes) in [(1, &b"damaged"[..]), (2, b"intact"), (3, b"torn")] {
        fixture.append_bytes(&create_name(group_number), 0, bytes).await.unwrap();
    }
    let path = fixture.list_segments().remove(0);
    let mut contents = std::fs::read(&path).unwrap();
    let offset = memchr::memmem::find(&contents, b"damaged").unwrap();
    contents[offset] ^= 1;
    contents.pop();
    std::fs::write(path, contents).unwrap();
    fixture.reopen_journal().await;
    let files = [1, 2, 3].map(|group_number| fixture.read_file(&create_name(group_number)));
    assert_eq!(files, [&b""[..], b"intact", b""]);
}

#[tokio::test]
async fn removal_erases_only_the_entries_of_its_file() {
    let mut fixture = Fixture::create().await;
    let (removed, kept) = (create_name(1), create_name(2));
    fixture.append_bytes(&removed, 0, b"secret").await.unwrap();
    fixture.append_bytes(&kept, 0, &[7; 1000]).await.unwrap();
    let path = fixture.list_segments().remove(0);
    assert!(contains_bytes(&path, b"secret"));
    fixture.remove_file(&removed).await;
    assert!(!contains_bytes(&path, b"secret"));
    fixture.reopen_journal().await;
    assert_eq!(fixture.read_file(&kept), [7; 1000]);
    assert!(!fixture.get_path(&removed).exists());
}

#[tokio::test]
async fn removal_erases_a_full_segment_or_else_waits_for_its_checkpoint() {
    for can_open_segment in [true, false] {
        let fixture = Fixture::create().await;
        let (removed, kept) = (create_name(1), create_name(2));
        fixture.append_bytes(&removed, 0, b"secret").await.unwrap();
        let path = fixture.list_segments().remove(0);
        let checkpoint_guard = fixture.journal.closed.checkpoint_lock.lock().await;
        let bytes = vec![7; MAX_ENTRY_BYTES];
        for offset in (0..MAX_SEGMENT_BYTES).step_by(MAX_ENTRY_BYTES) {
            fixture.append_bytes(&kept, offset, &bytes).await.unwrap();
        }
        let mut removal = Box::pin(fixture.remove_file(&removed));
        if can_open_segment {
            removal.await;
            assert!(!contains_bytes(&path, b"secret"));
            drop(checkpoint_guard);
        } else {
            let hidden_path = path.with_extension("hidden");
            std::fs::rename(&path, &hidden_path).unwrap();
            assert!(tokio::time::timeout(2 * MAX_PAUSE, &mut removal).await.is_err());
            std::fs::rename(hidden_path, path).unwrap();
            drop(checkpoint_guard);
            removal.await;
            assert!(fixture.list_segments().is_empty());
        }
        fixture.journal.closed.run_checkpoint().await.unwrap();
        assert!(fixture.list_segments().is_empty());
        assert_eq!(fixture.read_file(&kept), vec![7; MAX_SEGMENT_BYTES as usize]);
    }
}

#[tokio::test]
async fn segment_that_is_mostly_erased_is_removed() {
    let fixture = Fixture::create().await;
    let (removed, kept) = (create_name(1), create_name(2));
    fixture.append_bytes(&removed, 0, &[7; 1000]).await.unwrap();
    fixture.append_bytes(&kept, 0, b"kept").await.unwrap();
    fixture.remove_file(&removed).await;
    fixture.journal.closed.run_checkpoint().await.unwrap();
    assert!(fixture.list_segments().is_empty());
    assert_eq!(fixture.read_file(&kept), b"kept");
}

#[tokio::test]
async fn failed_batch_fails_each_of_its_changes_and_no_later_one() {
    let mut fixture = Fixture::create().await;
    // The first segment cannot be created.
    std::fs::write(fixture.directory.path().join(format_segment_name(0)), b"").unwrap();
    let names = [create_name(1), create_name(2)];
    let appends = names.iter().map(|name| fixture.append_bytes(name, 0, b"failed"));
    for result in futures::future::join_all(appends).await {
        assert_eq!(result.unwrap_err().kind(), ErrorKind::AlreadyExists);
    }
    try_join_all(names.iter().map(|name| fixture.append_bytes(name, 0, b"stored"))).await.unwrap();
    fixture.journal.closed.run_checkpoint().await.unwrap();
    fixture.reopen_journal().await;
    assert_eq!(names.map(|name| fixture.read_file(&name)), [b"stored"; 2]);
}

/// Records the range of each write.
#[derive(Default)]
struct RecordingFile {
    written_ranges: Mutex<Vec<Range<u64>>>,
}

#[async_trait::async_trait]
impl DiskFile for RecordingFile {
    async fn write_at(&self, offset: u64, segments: Vec<Bytes>) -> io::Result<()> {
        let length = segments.iter().map(|bytes| bytes.len() as u64).sum::<u64>();
        self.written_ranges.lock().push(offset..offset + length);
        Ok(())
    }

    async fn read_at(&self, _offset: u64, _length: usize) -> io::Result<Bytes> {
        Err(ErrorKind::Unsupported.into())
    }

    async fn sync_data(&self) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    async fn get_length(&self) -> io::Result<u64> {
        Err(ErrorKind::Unsupported.into())
    }

    async fn set_length(&self, _length: u64) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    async fn punch_holes(&self, _ranges: Vec<Range<u64>>) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    async fn get_allocated_bytes(&self) -> io::Result<u64> {
        Err(ErrorKind::Unsupported.into())
    }
}

#[tokio::test]
async fn checkpoint_merges_adjacent_entries_into_bounded_writes() {
    const ENTRY_BYTES: u64 = 4096;
    const GAP_OFFSET: u64 = MERGED_WRITE_BYTES + 10 * ENTRY_BYTES;
    let offsets = (0..2 * MERGED_WRITE_BYTES).step_by(ENTRY_BYTES as usize);
    let entries = Vec::from_iter(offsets.filter(|offset| *offset != GAP_OFFSET).map(|offset| {
        Entry { file: create_name(1).file, offset, bytes: vec![7; ENTRY_BYTES as usize].into() }
    }));
    let file = RecordingFile::default();
    rewrite_entries(&file, &entries).await.unwrap();
    let expected_ranges = [
        0..MERGED_WRITE_BYTES,
        MERGED_WRITE_BYTES..GAP_OFFSET,
        GAP_OFFSET + ENTRY_BYTES..2 * MERGED_WRITE_BYTES,
    ];
    assert_eq!(*file.written_ranges.lock(), expected_ranges);
}
