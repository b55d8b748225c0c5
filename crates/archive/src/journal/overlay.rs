//! Reads the archive's files on a disk that cannot take a checkpoint, because it is full, read-only
//! or failing. The journal's entries are instead applied in memory, to each read.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use groupstore_commit_log::Disk;

use super::{Entry, parse_segment_name, read_entries};
use crate::file::{ArchiveFile, FileName, read_file_lengths};

pub struct JournalOverlay {
    entries: BTreeMap<ArchiveFile, Vec<Entry>>,
    /// The length that each file would have after a checkpoint.
    pub lengths: BTreeMap<FileName, u64>,
}

impl JournalOverlay {
    /// Writes nothing to `disk`.
    pub async fn load(disk: &dyn Disk) -> io::Result<Self> {
        let file_names = disk.list_files().await?;
        let mut entries = BTreeMap::<_, Vec<_>>::new();
        for name in file_names.iter().filter(|name| parse_segment_name(name).is_some()) {
            for entry in read_entries(&*disk.open_file(name).await?, name).await? {
                entries.entry(entry.file.clone()).or_default().push(entry);
            }
        }
        let mut lengths = read_file_lengths(disk, &file_names).await?;
        for (name, length) in &mut lengths {
            for Entry { offset, bytes, .. } in entries.get(&name.file).into_iter().flatten() {
                *length = (*length).max(offset + bytes.len() as u64);
            }
        }
        Ok(Self { entries, lengths })
    }

    /// Applies the entries to `file_bytes`, the result of reading `length` bytes at `offset` from the file.
    pub fn apply_entries(
        &self,
        name: &FileName,
        offset: u64,
        length: u32,
        file_bytes: Bytes,
    ) -> Bytes {
        let Some((entries, &file_length)) =
            self.entries.get(&name.file).zip(self.lengths.get(name))
        else {
            return file_bytes;
        };
        let mut buffer = Vec::from(file_bytes);
        buffer.resize(file_length.saturating_sub(offset).min(length.into()) as usize, 0);
        for entry in entries {
            let source = entry.bytes.get(offset.saturating_sub(entry.offset) as usize..);
            let destination = buffer.get_mut(entry.offset.saturating_sub(offset) as usize..);
            if let Some((source, destination)) = source.zip(destination) {
                let byte_count = source.len().min(destination.len());
                destination[..byte_count].copy_from_slice(&source[..byte_count]);
            }
        }
        buffer.into()
    }
}
