//! A RocksDB store on the real file system, with simulated crashes.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::sync::Arc;
use std::{fs, io};

use groupstore_consensus::store::RocksStore;
use tempfile::TempDir;

pub struct RocksDirectory {
    pub store: Arc<RocksStore>,
    directory: TempDir,
}

type Files = BTreeMap<OsString, Vec<u8>>;

impl RocksDirectory {
    pub fn create_empty() -> Self {
        Self::from_files(Files::new())
    }

    fn from_files(files: Files) -> Self {
        let directory = tempfile::tempdir().unwrap();
        for (name, contents) in files {
            fs::write(directory.path().join(name), contents).unwrap();
        }
        Self { store: RocksStore::open(directory.path(), 64 << 20).unwrap().into(), directory }
    }

    fn read_files(&self) -> io::Result<Files> {
        let read_file = |entry: fs::DirEntry| Ok((entry.file_name(), fs::read(entry.path())?));
        fs::read_dir(&self.directory)?.map(|entry| entry.and_then(read_file)).collect()
    }

    /// Copies the files of the open store, because closing it would flush its memtables.
    pub fn clone_flushed(&self) -> Self {
        loop {
            // A background compaction may change the files.
            match self.read_files().and_then(|files| Ok((files, self.read_files()?))) {
                Ok((first, second)) if first == second => return Self::from_files(first),
                Ok(_) => {}
                Err(error) => assert_eq!(error.kind(), io::ErrorKind::NotFound, "{error}"),
            }
        }
    }
}
