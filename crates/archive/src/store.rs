//! A storage node's part of the archive: append-only files whose contents it does not interpret.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use groupstore_commit_log::Disk;
use groupstore_consensus::RaftGroupId;
use groupstore_controller::{ControllerClient, retry_until_available};
use groupstore_rpc::{Method, Request, Responder, Router};
use groupstore_runtime::Listener;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

use crate::file::FileName;
use crate::protocol::{ChangeFile, FileError, FileOperation, ListFiles, ReadFile};

/// Per disk. It bounds the syncs that a PUT's sync can queue behind, and those that a slow disk collects.
const MAX_CONCURRENT_CHANGES: usize = 2;

/// The synced length of each file.
type FileLengths = Mutex<BTreeMap<FileName, u64>>;

pub struct ArchiveDisk {
    pub directory_id: u64,
    pub disk: Arc<dyn Disk>,
    /// The free space that the archive must leave, so that reclamation can always copy records.
    pub reserve_bytes: u64,
}

struct Directory {
    disk: Arc<dyn Disk>,
    reserve_bytes: u64,
    lengths: OnceCell<FileLengths>,
    change_permits: Semaphore,
}

impl From<io::Error> for FileError {
    fn from(error: io::Error) -> Self {
        let is_out_of_space =
            matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        Self { reason: error.to_string(), is_out_of_space }
    }
}

impl Directory {
    async fn load_lengths(&self) -> io::Result<&FileLengths> {
        let load = async || {
            let mut lengths = BTreeMap::new();
            for text in self.disk.list_files().await? {
                if let Some(name) = FileName::parse(&text) {
                    lengths.insert(name, self.disk.open_file(&text).await?.get_length().await?);
                }
            }
            Ok(Mutex::new(lengths))
        };
        self.lengths.get_or_try_init(load).await
    }

    async fn append_bytes(&self, name: FileName, offset: u64, bytes: Bytes) -> io::Result<()> {
        let lengths = self.load_lengths().await?;
        let length = lengths.lock().get(&name).copied().unwrap_or(0);
        if offset != length {
            return Err(io::Error::other(format!("offset={offset} differs from length={length}")));
        }
        if self.disk.get_space().await?.available_bytes < self.reserve_bytes + bytes.len() as u64 {
            return Err(io::Error::new(ErrorKind::StorageFull, "its disk is full"));
        }
        let file = if offset == 0 {
            let file = self.disk.create_file(&name.to_string()).await?;
            lengths.lock().insert(name.clone(), 0);
            file
        } else {
            self.disk.open_file(&name.to_string()).await?
        };
        let end_offset = offset + bytes.len() as u64;
        file.write_at(offset, vec![bytes]).await?;
        file.sync_data().await?;
        if offset == 0 && !name.is_partial {
            self.disk.sync_directory().await?;
        }
        lengths.lock().entry(name).and_modify(|length| *length = end_offset);
        Ok(())
    }

    async fn commit_snapshot(&self, name: FileName) -> io::Result<()> {
        let lengths = self.load_lengths().await?;
        let committed = FileName { is_partial: false, ..name.clone() };
        self.disk.rename_file(&name.to_string(), &committed.to_string()).await?;
        let length = lengths.lock().remove(&name).unwrap_or(0);
        lengths.lock().insert(committed, length);
        self.disk.sync_directory().await
    }

    async fn remove_file(&self, name: FileName) -> io::Result<()> {
        let lengths = self.load_lengths().await?;
        match self.disk.remove_file(&name.to_string()).await {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => self.disk.sync_directory().await?,
        }
        lengths.lock().remove(&name);
        Ok(())
    }
}

pub struct ArchiveStore {
    directories: BTreeMap<u64, Directory>,
}

impl ArchiveStore {
    pub fn open(disks: impl IntoIterator<Item = ArchiveDisk>) -> Arc<Self> {
        let create_entry = |ArchiveDisk { directory_id, disk, reserve_bytes }| {
            (
                directory_id,
                Directory {
                    disk,
                    reserve_bytes,
                    lengths: OnceCell::new(),
                    change_permits: Semaphore::new(MAX_CONCURRENT_CHANGES),
                },
            )
        };
        Arc::new(Self { directories: disks.into_iter().map(create_entry).collect() })
    }

    pub fn add_handlers(self: &Arc<Self>, router: &mut Router) {
        self.add_read_handlers(router, true);
        router.add_async_handler(self, |store, request: Request<ChangeFile>| async move {
            let ChangeFile { directory_id, name, operation } = request.message;
            let directory = store.find_directory(directory_id)?;
            let permit = timeout_at(request.deadline, directory.change_permits.acquire()).await;
            let _permit = permit.map_err(io::Error::from)?;
            Ok(match operation {
                FileOperation::Append { offset } => {
                    directory.append_bytes(name, offset, request.payload).await
                }
                FileOperation::Commit => directory.commit_snapshot(name).await,
                FileOperation::Remove => directory.remove_file(name).await,
            }?)
        });
    }

    /// A node that has not registered shows a leader no files: its directories may still move the
    /// controller to another lineage.
    fn add_read_handlers(self: &Arc<Self>, router: &mut Router, is_registered: bool) {
        for &directory_id in self.directories.keys() {
            let store = self.clone();
            // Unlike a request, this has no deadline. After a failure, each request tries again.
            tokio::spawn(
                async move { drop(store.directories[&directory_id].load_lengths().await) },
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
            let lengths = timeout(disk_timeout, directory.load_lengths()).await.ok()?.ok()?.lock();
            let selected = lengths
                .iter()
                .filter(|(name, _)| group_id.is_none_or(|id| id == name.file.group_id));
            Some((directory_id, selected.map(|(name, length)| (name.clone(), *length)).collect()))
        });
        join_all(listings).await.into_iter().flatten().collect()
    }

    async fn read_file(&self, request: ReadFile) -> io::Result<Bytes> {
        let disk = &self.find_directory(request.directory_id)?.disk;
        let file = disk.open_file(&request.name.to_string()).await?;
        let available_length = file.get_length().await?.saturating_sub(request.offset);
        file.read_at(request.offset, available_length.min(request.length.into()) as usize).await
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
