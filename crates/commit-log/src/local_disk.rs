//! [`Disk`] on the local filesystem.

use std::fs::{self, File, TryLockError};
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use rustix::buffer::spare_capacity;
use rustix::fs::{FallocateFlags, fallocate};

use crate::direct_io::DirectWriter;
use crate::{Disk, DiskFile, DiskSpace};

pub struct LocalDisk {
    path: PathBuf,
    /// Holds the exclusive lock on the directory.
    directory: Arc<File>,
}

struct LocalFile {
    file: Arc<File>,
    direct_writer: Option<Arc<DirectWriter>>,
}

async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

impl LocalDisk {
    /// Creates the directory durably if it is missing, and locks it against other processes.
    pub fn open(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        for parent in path.ancestors().skip(1).take(missing_count) {
            File::open(parent)?.sync_all()?;
        }
        let directory = File::open(&path)?;
        directory.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another process has this directory open"),
            TryLockError::Error(error) => error,
        })?;
        Ok(Self { path, directory: Arc::new(directory) })
    }

    async fn open_with(&self, name: &str, create: bool) -> io::Result<LocalFile> {
        let path = self.path.join(name);
        let open = move || File::options().read(true).write(true).create_new(create).open(path);
        Ok(LocalFile { file: Arc::new(run_blocking(open).await?), direct_writer: None })
    }
}

#[async_trait]
impl Disk for LocalDisk {
    async fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(self.open_with(name, true).await?))
    }

    async fn create_direct_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = self.open_with(name, true).await?.file;
        Ok(Arc::new(LocalFile { direct_writer: DirectWriter::enable(&file)?.map(Arc::new), file }))
    }

    async fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(self.open_with(name, false).await?))
    }

    async fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let (old_path, new_path) = (self.path.join(old_name), self.path.join(new_name));
        run_blocking(move || fs::rename(old_path, new_path)).await
    }

    async fn remove_file(&self, name: &str) -> io::Result<()> {
        let path = self.path.join(name);
        run_blocking(move || fs::remove_file(path)).await
    }

    async fn list_files(&self) -> io::Result<Vec<String>> {
        let path = self.path.clone();
        run_blocking(move || {
            fs::read_dir(path)?
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect()
        })
        .await
    }

    async fn sync_directory(&self) -> io::Result<()> {
        let directory = self.directory.clone();
        run_blocking(move || directory.sync_all()).await
    }

    async fn get_space(&self) -> io::Result<DiskSpace> {
        let directory = self.directory.clone();
        let status = run_blocking(move || Ok(rustix::fs::fstatvfs(&directory)?)).await?;
        Ok(DiskSpace {
            total_bytes: status.f_blocks * status.f_frsize,
            available_bytes: status.f_bavail * status.f_frsize,
        })
    }
}

#[async_trait]
impl DiskFile for LocalFile {
    async fn write_at(&self, mut offset: u64, segments: Vec<Bytes>) -> io::Result<()> {
        let file = self.file.clone();
        if let Some(writer) = self.direct_writer.clone() {
            return run_blocking(move || writer.write_at(&file, offset, &segments)).await;
        }
        run_blocking(move || {
            let mut slices: Vec<_> = segments.iter().map(|segment| IoSlice::new(segment)).collect();
            let mut remaining = &mut slices[..];
            while !remaining.is_empty() {
                let written_length = rustix::io::pwritev(&file, remaining, offset)?;
                IoSlice::advance_slices(&mut remaining, written_length);
                offset += written_length as u64;
            }
            Ok(())
        })
        .await
    }

    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let file = self.file.clone();
        run_blocking(move || {
            let mut buffer = Vec::with_capacity(length);
            while buffer.len() < length {
                let position = offset + buffer.len() as u64;
                if rustix::io::pread(&file, spare_capacity(&mut buffer), position)? == 0 {
                    break;
                }
            }
            Ok(buffer.into())
        })
        .await
    }

    async fn sync_data(&self) -> io::Result<()> {
        let file = self.file.clone();
        run_blocking(move || file.sync_data()).await
    }

    async fn get_length(&self) -> io::Result<u64> {
        let file = self.file.clone();
        run_blocking(move || Ok(file.metadata()?.len())).await
    }

    async fn set_length(&self, length: u64) -> io::Result<()> {
        let file = self.file.clone();
        run_blocking(move || file.set_len(length)).await
    }

    async fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        let file = self.file.clone();
        let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        run_blocking(move || Ok(fallocate(file, mode, range.start, range.end - range.start)?)).await
    }

    async fn get_allocated_bytes(&self) -> io::Result<u64> {
        let file = self.file.clone();
        run_blocking(move || Ok(file.metadata()?.blocks() * 512)).await
    }

    fn get_write_alignment(&self) -> usize {
        self.direct_writer.as_ref().map_or(1, |writer| writer.alignment)
    }
}
