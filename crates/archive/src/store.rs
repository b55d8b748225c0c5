//! A storage node's part of the archive: append-only files whose contents it does not interpret.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use groupstore_commit_log::{Disk, DiskFile};
use groupstore_consensus::RaftGroupId;
use groupstore_controller::{ControllerClient, retry_until_available};
use groupstore_rpc::{Method, Request, Responder, Router};
use groupstore_runtime::Listener;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

use crate::file::{ArchiveFile, FileName};
use crate::journal::{Change, Entry, Journal, MAX_ENTRY_BYTES, MAX_QUEUED_CHANGES};
use crate::protocol::{ChangeFile, FileError, FileOperation, ListFiles, ReadFile};

/// A partial snapshot is synced only this often, which bounds the duration of each sync.
const SNAPSHOT_SYNC_BYTES: u64 = 4 << 20;

pub struct ArchiveDisk {
    pub directory_id: u64,
    pub disk: Arc<dyn Disk>,
    /// The free space that the archive must leave, so that reclamation can always copy records.
    pub reserve_bytes: u64,
}

struct Directory {
    disk: Arc<dyn Disk>,
    reserve_bytes: u64,
    contents: OnceCell<Contents>,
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
        let is_out_of_space =
            matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        Self { reason: error.to_string(), is_out_of_space }
    }
}

impl Directory {
    fn new(disk: Arc<dyn Disk>, reserve_bytes: u64) -> Self {
        Self {
            disk,
            reserve_bytes,
            contents: OnceCell::new(),
            change_permits: Semaphore::new(MAX_QUEUED_CHANGES),
            changing_files: Mutex::default(),
            file_sync_lock: Default::default(),
            snapshot_files: Mutex::default(),
        }
    }

    async fn load_contents(&self) -> io::Result<&Contents> {
        let load = async || {
            let file_names = self.disk.list_files().await?;
            let journal = Journal::open(self.disk.clone(), &file_names).await?;
            let mut lengths = BTreeMap::new();
            for text in file_names {
                if let Some(name) = FileName::parse(&text) {
                    lengths.insert(name, self.disk.open_file(&text).await?.get_length().await?);
                }
            }
            Ok(Contents { journal, lengths: Mutex::new(lengths) })
        };
        self.contents.get_or_try_init(load).await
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
                self.append_bytes(name, offset, payload, deadline).await
            }
            FileOperation::Commit => self.commit_snapshot(name, deadline).await,
            FileOperation::Remove => self.remove_file(name).await,
        };
        self.changing_files.lock().remove(&file);
        result
    }

    async fn sync_file(&self, file: &dyn DiskFile, deadline: Instant) -> io::Result<()> {
        let _guard = timeout_at(deadline, self.file_sync_lock.lock()).await?;
        self.load_contents().await?.journal.sync_file(file).await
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
        if self.disk.get_space().await?.available_bytes < self.reserve_bytes + bytes.len() as u64 {
            return Err(io::Error::new(ErrorKind::StorageFull, "its disk is full"));
        }
        let file = if offset == 0 {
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

    async fn read_file(&self, name: &FileName, offset: u64, length: u32) -> io::Result<Bytes> {
        self.load_contents().await?;
        let file = self.disk.open_file(&name.to_string()).await?;
        let available_length = file.get_length().await?.saturating_sub(offset);
        file.read_at(offset, available_length.min(length.into()) as usize).await
    }
}

pub struct ArchiveStore {
    directories: BTreeMap<u64, Directory>,
}

impl ArchiveStore {
    pub fn open(disks: impl IntoIterator<Item = ArchiveDisk>) -> Arc<Self> {
        let create_entry = |ArchiveDisk { directory_id, disk, reserve_bytes }| {
            (directory_id, Directory::new(disk, reserve_bytes))
        };
        Arc::new(Self { directories: disks.into_iter().map(create_entry).collect() })
    }

    pub fn add_handlers(self: &Arc<Self>, router: &mut Router) {
        self.add_read_handlers(router, true);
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
                group_id => store.list_files(group_id, request.deadline).await,
            }
        });
        let store = self.clone();
        router.add_handler(move |request: Request<ReadFile>, responder: Responder<ReadFile>| {
            let store = store.clone();
            tokio::spawn(async move {
                match store.read_file(request.message).await {
                    Ok(bytes) => responder.respond_with_payload(&Ok(()), bytes.into()),
                    Err(error) => responder.respond(&Err(error.into())),
                }
            });
        });
    }

    fn find_directory(&self, directory_id: u64) -> io::Result<&Directory> {
        let describe = || io::Error::other(format!("directory_id={directory_id} is not open"));
        self.directories.get(&directory_id).ok_or_else(describe)
    }

    async fn list_files(
        &self,
        group_id: Option<RaftGroupId>,
        deadline: Instant,
    ) -> <ListFiles as Method>::Response {
        // A hung disk must leave the time to answer for the others.
        let disk_timeout = deadline.saturating_duration_since(Instant::now()) / 2;
        let listings = self.directories.iter().map(|(&directory_id, directory)| async move {
            let contents = timeout(disk_timeout, directory.load_contents()).await.ok()?.ok()?;
            let lengths = contents.lengths.lock();
            let selected = lengths
                .iter()
                .filter(|(name, _)| group_id.is_none_or(|id| id == name.file.group_id));
            Some((directory_id, selected.map(|(name, length)| (name.clone(), *length)).collect()))
        });
        join_all(listings).await.into_iter().flatten().collect()
    }

    async fn read_file(&self, request: ReadFile) -> io::Result<Bytes> {
        let ReadFile { directory_id, name, offset, length } = request;
        self.find_directory(directory_id)?.read_file(&name, offset, length).await
    }
}

/// If the secret is prepared for a restore, lets that restore read `disks` until a controller answers.
pub async fn serve_until_restored(
    controller: &ControllerClient,
    disks: &[(u64, Arc<dyn Disk>)],
    listener: &dyn Listener,
) {
    let client = controller.rpc_client();
    if !client.secret().is_restore_pending {
        return;
    }
    let mut router = Router::default();
    let disks = disks.iter().cloned();
    let disks =
        disks.map(|(directory_id, disk)| ArchiveDisk { directory_id, disk, reserve_bytes: 0 });
    tracing::info!("waiting for a restore, or for the controller");
    ArchiveStore::open(disks).add_read_handlers(&mut router, false);
    let server = router.serve_listener(listener, client.environment(), client.secret());
    tokio::select! {
        biased;
        _ = retry_until_available(|deadline| controller.fetch_map(deadline)) => {}
        () = server => {}
    }
}

#[cfg(test)]
mod tests {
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
        assert_eq!(Directory::new(disk, 0).read_file(&committed, 0, 100).await.unwrap(), BYTES);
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
        for operation in
            [FileOperation::Append { offset: BYTES.len() as u64 }, FileOperation::Commit]
        {
            let error = run_change(&directory, &name, operation).await.unwrap_err();
            assert!(error.to_string().contains("interrupted the snapshot"), "{error}");
        }
    }
}
