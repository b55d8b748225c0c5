//! A storage node's part of the archive: append-only files whose contents it does not interpret.

mod space;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use groupstore_commit_log::{Disk, DiskFile};
use groupstore_consensus::RaftGroupId;
use groupstore_controller::{ControllerClient, GetArchiveSpace, retry_until_available};
use groupstore_rpc::{Request, Router};
use groupstore_runtime::Listener;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

use self::space::{ArchiveUsage, HeadroomError, SpaceMeasurement};
use crate::file::{ArchiveFile, FileName, read_file_lengths};
use crate::floor::read_floor;
use crate::journal::{Change, Entry, Journal, JournalOverlay, MAX_ENTRY_BYTES, MAX_QUEUED_CHANGES};
use crate::protocol::{
    ChangeFile, FailureCause, FileError, FileOperation, ListFiles, ListFloors, ReadFile,
    add_read_handler,
};

/// A partial snapshot is synced only this often, which bounds the duration of each sync.
const SNAPSHOT_SYNC_BYTES: u64 = 4 << 20;
/// A starting node serves its archive files once the controller has not answered for this long.
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(2);

pub struct ArchiveDisk {
    pub directory_id: u64,
    pub disk: Arc<dyn Disk>,
    /// The free space that uploads and repair leave for compaction.
    pub reserve_bytes: u64,
    /// Receives the free space that they must leave besides that, for a new snapshot.
    pub headroom_bytes: Arc<AtomicU64>,
}

struct Directory {
    disk: Arc<dyn Disk>,
    reserve_bytes: u64,
    headroom_bytes: Arc<AtomicU64>,
    usage: Mutex<ArchiveUsage>,
    contents: OnceCell<Contents>,
    /// Whether the journal is only applied in memory, because another store can open `disk` at any time.
    is_read_only: bool,
    /// Serves a restore while `contents` cannot be loaded, which needs a writable disk.
    overlay: Mutex<Option<Arc<JournalOverlay>>>,
    /// The files whose first append has failed. No file is created until they are removed, so a
    /// disk that cannot be written does not collect one for each retry.
    failed_files: Mutex<BTreeSet<FileName>>,
    /// Bounds the changes that a slow disk collects.
    change_permits: Semaphore,
    /// The files that are being changed.
    changing_files: Mutex<BTreeSet<ArchiveFile>>,
    /// Syncs outside the journal wait here, so that the journal's own queues behind at most one.
    file_sync_lock: tokio::sync::Mutex<()>,
    /// The partial snapshots that this process has written without an error. Only they can be
    /// continued, because any other may have lost unsynced bytes.
    snapshot_files: Mutex<BTreeMap<FileName, Arc<dyn DiskFile>>>,
}

struct Contents {
    journal: Journal,
    /// The acknowledged length of each file.
    lengths: Mutex<BTreeMap<FileName, u64>>,
}

impl From<io::Error> for FileError {
    fn from(error: io::Error) -> Self {
        let cause = match error.get_ref() {
            Some(inner) if inner.is::<HeadroomError>() => FailureCause::Headroom,
            _ if Self::is_lack_of_space(&error) => FailureCause::OutOfSpace,
            _ => FailureCause::Other,
        };
        Self { reason: error.to_string(), cause }
    }
}

impl Directory {
    fn new(disk: Arc<dyn Disk>, reserve_bytes: u64) -> Self {
        Self {
            disk,
            reserve_bytes,
            headroom_bytes: Arc::default(),
            usage: Mutex::default(),
            contents: OnceCell::new(),
            is_read_only: false,
            overlay: Mutex::default(),
            failed_files: Mutex::default(),
            change_permits: Semaphore::new(MAX_QUEUED_CHANGES),
            changing_files: Mutex::default(),
            file_sync_lock: Default::default(),
            snapshot_files: Mutex::default(),
        }
    }

    async fn load_contents(&self) -> io::Result<&Contents> {
        if self.is_read_only {
            return Err(ErrorKind::ReadOnlyFilesystem.into());
        }
        let load = async || {
            let file_names = self.disk.list_files().await?;
            let journal = Journal::open(self.disk.clone(), &file_names).await?;
            let lengths = read_file_lengths(&*self.disk, &file_names).await?;
            self.overlay.lock().take();
            self.update_usage(&lengths);
            Ok(Contents { journal, lengths: Mutex::new(lengths) })
        };
        self.contents.get_or_try_init(load).await
    }

    /// Returns `None` if the files have all the journal's entries.
    async fn load_overlay(&self) -> io::Result<Option<Arc<JournalOverlay>>> {
        let cached = self.overlay.lock().clone().filter(|_| !self.contents.initialized());
        if cached.is_some() {
            return Ok(cached);
        }
        let Err(error) = self.load_contents().await else { return Ok(None) };
        if !self.is_read_only {
            tracing::warn!(%error, "cannot checkpoint the archive's journal; applying it in memory");
        }
        let overlay = Arc::new(JournalOverlay::load(&*self.disk).await?);
        *self.overlay.lock() = Some(overlay.clone());
        Ok(Some(overlay))
    }

    /// Only a restore, which has no `group_id`, gets the overlay's lengths. They may not be durable.
    async fn list_files(
        &self,
        group_id: Option<RaftGroupId>,
    ) -> io::Result<BTreeMap<FileName, u64>> {
        if group_id.is_none()
            && let Some(overlay) = self.load_overlay().await?
        {
            return Ok(overlay.lengths.clone());
        }
        let lengths = self.load_contents().await?.lengths.lock();
        let selected =
            lengths.iter().filter(|(name, _)| group_id.is_none_or(|id| id == name.file.group_id));
        Ok(selected.map(|(name, length)| (name.clone(), *length)).collect())
    }

    /// A change can outlast its caller's timeout. A removal that overtook it would leave its bytes in
    /// the journal, so each file has one change at a time.
    async fn change_file(
        &self,
        name: FileName,
        operation: FileOperation,
        payload: Bytes,
        deadline: Instant,
    ) -> io::Result<()> {
        let _permit = timeout_at(deadline, self.change_permits.acquire()).await?;
        let file = name.file.clone();
        if !self.changing_files.lock().insert(file.clone()) {
            return Err(io::Error::other("an earlier change of the file is still running"));
        }
        let result = match operation {
            FileOperation::Append { offset } => {
                let result = self.append_bytes(name.clone(), offset, payload, deadline).await;
                if result.is_err()
                    && let Some(contents) = self.contents.get()
                    && contents.lengths.lock().get(&name) == Some(&0)
                {
                    self.failed_files.lock().insert(name);
                }
                result
            }
            FileOperation::CheckSpace { byte_count } => self.check_space(&name, byte_count).await,
            FileOperation::Commit => self.commit_snapshot(name, deadline).await,
            FileOperation::Remove => self.remove_file(name).await,
        };
        self.changing_files.lock().remove(&file);
        if let Some(contents) = self.contents.get() {
            self.update_usage(&contents.lengths.lock());
        }
        result
    }

    async fn sync_file(&self, file: &dyn DiskFile, deadline: Instant) -> io::Result<()> {
        let _guard = timeout_at(deadline, self.file_sync_lock.lock()).await?;
        self.load_contents().await?.journal.sync_file(file).await
    }

    async fn measure_space(&self) -> io::Result<SpaceMeasurement> {
        let space = self.disk.get_space().await?;
        Ok(SpaceMeasurement::new(space, self.reserve_bytes, *self.usage.lock()))
    }

    fn update_usage(&self, lengths: &BTreeMap<FileName, u64>) {
        let usage = ArchiveUsage::from_lengths(lengths);
        *self.usage.lock() = usage;
        self.headroom_bytes.store(usage.headroom_bytes, Relaxed);
    }

    /// A refusal starts a checkpoint, which frees the journal's copies of the appends.
    async fn check_space(&self, name: &FileName, byte_count: u64) -> io::Result<()> {
        let Contents { journal, lengths } = self.load_contents().await?;
        let space = self.measure_space().await?;
        space
            .check_append(&lengths.lock(), name, byte_count)
            .inspect_err(|_| journal.request_checkpoint())
    }

    async fn append_bytes(
        &self,
        name: FileName,
        offset: u64,
        bytes: Bytes,
        deadline: Instant,
    ) -> io::Result<()> {
        let Contents { journal, lengths } = self.load_contents().await?;
        let length = lengths.lock().get(&name).copied().unwrap_or(0);
        if offset != length {
            return Err(io::Error::other(format!("offset={offset} differs from length={length}")));
        }
        self.check_space(&name, bytes.len() as u64).await?;
        let file = if offset == 0 {
            self.remove_failed_files().await?;
            // An audit that follows the writer's timeout must list every file that can still appear.
            if Instant::now() >= deadline {
                return Err(ErrorKind::TimedOut.into());
            }
            lengths.lock().insert(name.clone(), 0);
            self.disk.create_file(&name.to_string()).await?
        } else if name.is_partial {
            self.take_snapshot_file(&name)?
        } else {
            self.disk.open_file(&name.to_string()).await?
        };
        let end_offset = offset + bytes.len() as u64;
        if name.is_partial {
            file.write_at(offset, vec![bytes]).await?;
            if offset / SNAPSHOT_SYNC_BYTES != end_offset / SNAPSHOT_SYNC_BYTES {
                self.sync_file(&*file, deadline).await?;
            }
            self.snapshot_files.lock().insert(name.clone(), file);
        } else if bytes.len() <= MAX_ENTRY_BYTES {
            // In this order, a restarted node finds only durable bytes in the file.
            let entry = Entry { file: name.file.clone(), offset, bytes: bytes.clone() };
            journal.commit_change(Change::Append(entry)).await?;
            file.write_at(offset, vec![bytes]).await?;
        } else {
            file.write_at(offset, vec![bytes]).await?;
            self.sync_file(&*file, deadline).await?;
            if offset == 0 {
                journal.commit_change(Change::Link).await?;
            }
        }
        lengths.lock().entry(name).and_modify(|length| *length = end_offset);
        Ok(())
    }

    async fn remove_failed_files(&self) -> io::Result<()> {
        let names = self.failed_files.lock().clone();
        try_join_all(names.iter().map(|name| self.remove_file(name.clone()))).await?;
        self.failed_files.lock().retain(|name| !names.contains(name));
        Ok(())
    }

    fn take_snapshot_file(&self, name: &FileName) -> io::Result<Arc<dyn DiskFile>> {
        let describe = || io::Error::other("a restart or an error has interrupted the snapshot");
        self.snapshot_files.lock().remove(name).ok_or_else(describe)
    }

    async fn commit_snapshot(&self, name: FileName, deadline: Instant) -> io::Result<()> {
        let Contents { journal, lengths } = self.load_contents().await?;
        let file = self.take_snapshot_file(&name)?;
        let length = file.get_length().await? as usize;
        if length <= MAX_ENTRY_BYTES {
            let bytes = file.read_at(0, length).await?;
            let entry = Entry { file: name.file.clone(), offset: 0, bytes };
            journal.commit_change(Change::Append(entry)).await?;
        } else {
            self.sync_file(&*file, deadline).await?;
        }
        let committed = FileName { is_partial: false, ..name.clone() };
        self.disk.rename_file(&name.to_string(), &committed.to_string()).await?;
        let length = lengths.lock().remove(&name).unwrap_or(0);
        lengths.lock().insert(committed, length);
        journal.commit_change(Change::Link).await
    }

    async fn remove_file(&self, name: FileName) -> io::Result<()> {
        let Contents { journal, lengths } = self.load_contents().await?;
        if name.is_partial
            && lengths.lock().contains_key(&FileName { is_partial: false, ..name.clone() })
        {
            return Err(io::Error::other("the snapshot was committed after it was listed"));
        }
        self.snapshot_files.lock().remove(&name);
        match self.disk.remove_file(&name.to_string()).await {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => journal.commit_change(Change::Remove(name.file.clone())).await?,
        }
        lengths.lock().remove(&name);
        Ok(())
    }

    async fn read_file(
        &self,
        name: &FileName,
        offset: u64,
        length: u32,
        is_direct: bool,
    ) -> io::Result<Bytes> {
        let overlay = self.load_overlay().await?;
        let file = match is_direct {
            true => self.disk.open_direct_file(&name.to_string()).await?,
            false => self.disk.open_file(&name.to_string()).await?,
        };
        let available_length = file.get_length().await?.saturating_sub(offset);
        let bytes = file.read_at(offset, available_length.min(length.into()) as usize).await?;
        Ok(match overlay {
            Some(overlay) => overlay.apply_entries(name, offset, length, bytes),
            None => bytes,
        })
    }
}

pub struct ArchiveStore {
    directories: BTreeMap<u64, Directory>,
}

impl ArchiveStore {
    pub fn open(disks: impl IntoIterator<Item = ArchiveDisk>) -> Arc<Self> {
        let create_entry = |ArchiveDisk { directory_id, disk, reserve_bytes, headroom_bytes }| {
            (directory_id, Directory { headroom_bytes, ..Directory::new(disk, reserve_bytes) })
        };
        Arc::new(Self { directories: disks.into_iter().map(create_entry).collect() })
    }

    pub fn add_handlers(self: &Arc<Self>, router: &mut Router) {
        self.add_read_handlers(router, true);
        router.add_async_handler(self, |store, request: Request<GetArchiveSpace>| async move {
            let spaces = store.read_directories(request.deadline, Directory::measure_space).await;
            spaces.into_iter().map(|(id, space)| (id, space.create_report())).collect()
        });
        router.add_async_handler(self, |store, request: Request<ChangeFile>| async move {
            let ChangeFile { directory_id, name, operation } = request.message;
            let directory = store.find_directory(directory_id)?;
            Ok(directory.change_file(name, operation, request.payload, request.deadline).await?)
        });
    }

    /// A node that has not registered shows a leader no files: its directories may still move the
    /// controller to another lineage.
    fn add_read_handlers(self: &Arc<Self>, router: &mut Router, is_registered: bool) {
        for &directory_id in self.directories.keys() {
            let store = self.clone();
            // Unlike a request, this has no deadline. After a failure, each request tries again.
            tokio::spawn(
                async move { drop(store.directories[&directory_id].load_contents().await) },
            );
        }
        router.add_async_handler(self, move |store, request: Request<ListFiles>| async move {
            match request.message.group_id {
                Some(_) if !is_registered => BTreeMap::new(),
                group_id => {
                    let list = |directory| Directory::list_files(directory, group_id);
                    store.read_directories(request.deadline, list).await
                }
            }
        });
        router.add_async_handler(self, |store, request: Request<ListFloors>| async move {
            store.read_directories(request.deadline, |directory| read_floor(&*directory.disk)).await
        });
        add_read_handler(router, self.clone(), |store, request| async move {
            store.read_file(request).await
        });
    }

    fn find_directory(&self, directory_id: u64) -> io::Result<&Directory> {
        let describe = || io::Error::other(format!("directory_id={directory_id} is not open"));
        self.directories.get(&directory_id).ok_or_else(describe)
    }

    /// Returns the successful results by directory ID.
    async fn read_directories<'a, T, F: Future<Output = io::Result<T>>>(
        &'a self,
        deadline: Instant,
        read: impl Fn(&'a Directory) -> F,
    ) -> BTreeMap<u64, T> {
        // A hung disk must leave the time to answer for the others.
        let disk_timeout = deadline.saturating_duration_since(Instant::now()) / 2;
        let reads =
            self.directories.values().map(|directory| timeout(disk_timeout, read(directory)));
        let reads = Vec::from_iter(reads);
        let results = join_all(reads).await;
        let results = self.directories.keys().zip(results);
        results
            .filter_map(|(directory_id, result)| Some((*directory_id, result.ok()?.ok()?)))
            .collect()
    }

    async fn read_file(&self, request: ReadFile) -> io::Result<Bytes> {
        let ReadFile { directory_id, name, offset, length, is_direct } = request;
        self.find_directory(directory_id)?.read_file(&name, offset, length, is_direct).await
    }
}

/// Lets a restore or a quorum recovery read `disks` until a controller answers.
pub async fn serve_until_restored(
    controller: &ControllerClient,
    disks: &[(u64, Arc<dyn Disk>)],
    listener: &dyn Listener,
) {
    let client = controller.rpc_client();
    let deadline = Instant::now() + CONTROLLER_TIMEOUT;
    if !client.secret().is_restore_pending && controller.fetch_map(deadline).await.is_ok() {
        return;
    }
    let mut router = Router::default();
    let is_read_only = !client.secret().is_restore_pending;
    let directories = disks.iter().map(|(directory_id, disk)| {
        (*directory_id, Directory { is_read_only, ..Directory::new(disk.clone(), 0) })
    });
    tracing::info!("waiting for a restore, or for the controller");
    let store = Arc::new(ArchiveStore { directories: directories.collect() });
    store.add_read_handlers(&mut router, false);
    let server = router.serve_listener(listener, client.environment(), client.secret());
    tokio::select! {
        biased;
        _ = retry_until_available(|deadline| controller.fetch_map(deadline)) => {}
        () = server => {}
    }
}

#[cfg(test)]
mod tests;
