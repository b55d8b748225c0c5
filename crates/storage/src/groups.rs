//! What maintenance does to the group files of a volume: list, seal, scan, erase, pack and delete.
//!
//! Invariant: only a sealed group is scanned, erased, packed or deleted.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use groupstore_commit_log::{
    Disk, DiskFile, ReadError, ScanMode, ScannedRecord, SparseEntry, SparseScanner, erase_records,
    list_file_ids,
};
use groupstore_types::{DiskId, GroupId, Location, codec};

use crate::packed::{open_any_format, write_packed_file};
use crate::protocol::FragmentHeader;
use crate::unreadable::{FileUse, MaskedFile};
use crate::volume::format_group_name;
use crate::{GROUP_FILE_EXTENSION, Volume};

#[derive(Debug, Clone, Copy)]
pub struct GroupStatus {
    pub group_id: GroupId,
    pub length: u64,
    pub allocated_bytes: u64,
}

#[derive(Debug, Clone)]
pub struct ScannedFragment {
    pub location: Location,
    /// The bytes of the file that the record occupies.
    pub extent: Range<u64>,
    pub header: FragmentHeader,
    pub payload_crc: u32,
    /// Present with [`ScanMode::Payloads`] unless it is corrupt. Shares a large buffer.
    pub payload: Option<Bytes>,
    pub is_corrupt: bool,
}

#[derive(Debug, Clone)]
pub enum GroupEntry {
    Fragment(ScannedFragment),
    /// Corruption or a torn write. No readable record starts in this range.
    Damage(Range<u64>),
}

pub struct GroupScanner {
    /// Packing shortens the file, but does not change this.
    pub group_length: u64,
    disk_id: DiskId,
    group_id: GroupId,
    records: SparseScanner,
}

impl GroupScanner {
    pub async fn read_next(&mut self) -> io::Result<Option<GroupEntry>> {
        Ok(self.records.read_next().await?.map(|entry| match entry {
            SparseEntry::Record(record) => self.decode_record(record),
            SparseEntry::Damage(range) => GroupEntry::Damage(range),
        }))
    }

    /// Returns the record at `offset`, unless it is erased or its head is damaged.
    pub async fn read_at(&mut self, offset: u64) -> io::Result<Option<GroupEntry>> {
        match self.records.read_at(offset).await {
            Ok(record) => Ok(Some(self.decode_record(record))),
            Err(ReadError::Io(error)) => Err(error),
            Err(_) => Ok(None),
        }
    }

    fn decode_record(&self, record: ScannedRecord) -> GroupEntry {
        let ScannedRecord { extent, header, payload_crc, payload, is_corrupt, .. } = record;
        let Ok(header) = codec::decode(&header) else { return GroupEntry::Damage(extent) };
        let location =
            Location { disk_id: self.disk_id, group_id: self.group_id, offset: extent.start };
        let fragment =
            ScannedFragment { location, extent, header, payload_crc, payload, is_corrupt };
        GroupEntry::Fragment(fragment)
    }
}

fn format_copy_name(group_id: GroupId) -> String {
    format_group_name(group_id) + ".tmp"
}

impl Volume {
    /// Every group with a lower ID is sealed. Never decreases.
    pub fn get_min_open_group_id(&self) -> GroupId {
        self.writer.get_min_open_file_id().into()
    }

    /// Returns once the group that was open is sealed. An empty group stays open.
    pub async fn seal_open_group(&self) {
        self.writer.seal_file().await;
    }

    /// Returns open and sealed groups, in ascending order.
    pub async fn list_group_ids(&self) -> io::Result<Vec<GroupId>> {
        let file_ids = list_file_ids(&*self.disk, GROUP_FILE_EXTENSION).await?;
        Ok(file_ids.into_iter().map(GroupId::from).collect())
    }

    pub async fn get_group_status(&self, group_id: GroupId) -> io::Result<GroupStatus> {
        let file = self.disk.open_file(&format_group_name(group_id)).await?;
        let (length, allocated_bytes) =
            (file.get_length().await?, file.get_allocated_bytes().await?);
        Ok(GroupStatus { group_id, length, allocated_bytes })
    }

    /// Returns the last group with any bytes, up to `max_incarnation`. Opens no earlier group.
    pub async fn find_last_nonempty_group(
        &self,
        max_incarnation: u32,
    ) -> io::Result<Option<GroupStatus>> {
        let group_ids = self.list_group_ids().await?.into_iter().rev();
        for group_id in group_ids.filter(|group_id| group_id.incarnation <= max_incarnation) {
            match self.get_group_status(group_id).await {
                Ok(status) if status.length > 0 => return Ok(Some(status)),
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(None)
    }

    pub async fn list_groups(&self) -> io::Result<Vec<GroupStatus>> {
        let mut groups = Vec::new();
        for group_id in self.list_group_ids().await? {
            match self.get_group_status(group_id).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => groups.push(result?),
            }
        }
        Ok(groups)
    }

    pub async fn scan_group(&self, group_id: GroupId, mode: ScanMode) -> io::Result<GroupScanner> {
        let file = self.open_sealed_group(group_id, FileUse::Scan).await?;
        let (group_length, records) =
            (file.get_length().await?, SparseScanner::open(file, mode).await?);
        Ok(GroupScanner { group_length, disk_id: self.disk_id(), group_id, records })
    }

    /// Durably erases the records at `extents`, which come from a scan, in ascending order.
    pub async fn erase_records(&self, group_id: GroupId, extents: &[Range<u64>]) -> io::Result<()> {
        erase_records(self.open_sealed_group(group_id, FileUse::Change).await?, extents).await
    }

    /// Durably replaces the group's file with a packed one that lacks the ascending `extents`.
    /// Returns the old file: closing it frees its blocks, which blocks the thread.
    pub async fn pack_group(
        &self,
        group_id: GroupId,
        extents: &[Range<u64>],
    ) -> io::Result<Arc<dyn DiskFile>> {
        let (source, copy_name) =
            (self.open_sealed_group(group_id, FileUse::Change).await?, format_copy_name(group_id));
        let replace = async {
            let target = self.disk.create_direct_file(&copy_name).await?;
            write_packed_file(&*source, extents, &*target).await?;
            self.disk.rename_file(&copy_name, &format_group_name(group_id)).await
        };
        if let Err(error) = replace.await {
            return self.remove_partial_copy(group_id).await.and(Err(error));
        }
        self.open_files.lock().evict_group(group_id);
        self.unreadable.remove_group(group_id);
        self.disk.sync_directory().await.map(|()| source)
    }

    /// Durably removes what an interrupted [`Self::pack_group`] left, if anything.
    pub async fn remove_partial_copy(&self, group_id: GroupId) -> io::Result<()> {
        match self.disk.remove_file(&format_copy_name(group_id)).await {
            Ok(()) => self.disk.sync_directory().await,
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Durably removes the group's file.
    pub async fn delete_group(&self, group_id: GroupId) -> io::Result<()> {
        self.check_sealed(group_id)?;
        let result = self.disk.remove_file(&format_group_name(group_id)).await;
        // Also if the file had disappeared: its records would still read through a descriptor.
        self.open_files.lock().evict_group(group_id);
        result?;
        self.unreadable.remove_group(group_id);
        self.disk.sync_directory().await
    }

    async fn open_sealed_group(
        &self,
        group_id: GroupId,
        file_use: FileUse,
    ) -> io::Result<Arc<dyn DiskFile>> {
        self.check_sealed(group_id)?;
        self.open_masked_group(group_id, file_use).await
    }

    /// Bypasses the descriptor cache, which belongs to foreground reads.
    pub(crate) async fn open_masked_group(
        &self,
        group_id: GroupId,
        file_use: FileUse,
    ) -> io::Result<Arc<dyn DiskFile>> {
        let file = self.disk.open_file(&format_group_name(group_id)).await?;
        let file = MaskedFile { file, group_id, unreadable: self.unreadable.clone(), file_use };
        let group = open_any_format(Arc::new(file)).await?;
        // The first bytes tell a packed file from a plain one, so no record is readable without them.
        if let Some(first) = self.unreadable.find_overlap(group_id, &(0..u64::MAX))
            && first.start == 0
            && first.end < u64::MAX
        {
            self.unreadable.set_whole_file(group_id);
        }
        Ok(group)
    }

    fn check_sealed(&self, group_id: GroupId) -> io::Result<()> {
        if group_id < self.get_min_open_group_id() {
            return Ok(());
        }
        Err(io::Error::new(io::ErrorKind::InvalidInput, format!("{group_id:?} is not sealed")))
    }
}
