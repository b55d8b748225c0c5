//! A mirror in a directory. Several machines write to it, so it is not locked as a data directory is.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use groupstore_commit_log::ThreadLimit;
use rustix::fs::{Advice, fadvise};
use tokio::time::timeout;

use super::MirrorTarget;

/// The operator creates this subdirectory. A mount point without its filesystem lacks it, so writes
/// fail there, instead of letting reclamation run ahead of the real mirror.
const ROOT_NAME: &str = "index-archive";
/// Bounds the threads that a hung mount can block.
const MAX_CONCURRENT_OPERATIONS: usize = 16;
const OPERATION_TIMEOUT: Duration = Duration::from_secs(30);

pub struct DirectoryTarget {
    root: PathBuf,
    threads: ThreadLimit,
}

fn get_parent(path: &Path) -> &Path {
    path.parent().expect("the path is below the mirror's root")
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(get_parent(path))?.sync_all()
}

impl DirectoryTarget {
    pub fn new(directory: &Path) -> Self {
        let root = directory.join(ROOT_NAME);
        Self { root, threads: ThreadLimit::new(MAX_CONCURRENT_OPERATIONS) }
    }

    async fn run_operation<T: Send + 'static>(
        &self,
        key: &str,
        operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let root = self.root.clone();
        let path = root.join(key);
        let run = self.threads.run(move || {
            operation(&path).map_err(|error| match root.try_exists() {
                Ok(false) => {
                    io::Error::other(format!("{error}; mount or create {}", root.display()))
                }
                _ => error,
            })
        });
        timeout(OPERATION_TIMEOUT, run).await?
    }
}

#[async_trait]
impl MirrorTarget for DirectoryTarget {
    async fn list_objects(&self, prefix: &str) -> io::Result<Vec<String>> {
        let list = |path: &Path| match fs::read_dir(path) {
            Err(error) if error.kind() == ErrorKind::NotFound && get_parent(path).is_dir() => {
                Ok(Vec::new())
            }
            entries => {
                entries?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
            }
        };
        self.run_operation(prefix, list).await
    }

    async fn read_object(&self, key: &str, range: Range<u64>) -> io::Result<Bytes> {
        let read = move |path: &Path| {
            let mut file = File::open(path)?;
            // A scrub must read the device. The file is synced, so every page can be dropped.
            fadvise(&file, 0, None, Advice::DontNeed)?;
            file.seek(SeekFrom::Start(range.start))?;
            let mut buffer = Vec::new();
            file.take(range.end - range.start).read_to_end(&mut buffer)?;
            Ok(buffer.into())
        };
        self.run_operation(key, read).await
    }

    async fn write_object(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        let temporary_path = self.root.join(format!("{key}.tmp"));
        let write = move |path: &Path| {
            match fs::create_dir(get_parent(path)) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                result => result.and_then(|()| sync_parent(get_parent(path)))?,
            }
            // Another leader may be writing the same bytes to this file.
            let mut file =
                File::options().write(true).create(true).truncate(false).open(&temporary_path)?;
            file.write_all(&bytes)?;
            file.sync_all()?;
            fs::rename(temporary_path, path)?;
            sync_parent(path)
        };
        self.run_operation(key, write).await
    }

    async fn remove_object(&self, key: &str) -> io::Result<()> {
        let remove = |path: &Path| match fs::remove_file(path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => sync_parent(path),
        };
        self.run_operation(key, remove).await
    }
}
