//! What maintenance does to the group files of a volume: list, seal, scan, erase, pack and delete.
//!
//! Invariant: only a sealed group is scanned, erased, packed or deleted. The caller runs at most
//! one change of a group at a time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use groupstore_commit_log::{
    Disk, DiskFile, ReadError, ScanMode, SparseScanner, free_records, is_block_aligned,
    list_file_ids,
};
use groupstore_types::GroupId;

use crate::list_store::remove_if_present;
use crate::packed::{is_packed, open_any_format};
use crate::packing::write_packed_file;
use crate::record_list::{RecordList, SmallRecordSizes};
use crate::scanner::is_covered;
use crate::unreadable::{FileUse, MaskedFile};
use crate::volume::format_group_name;
use crate::{GROUP_FILE_EXTENSION, GroupScanner, Volume};

#[derive(Debug, Clone, Copy)]
pub struct GroupStatus {
    pub group_id: GroupId,
    pub length: u64,
    pub allocated_bytes: u64,
}

fn format_copy_name(group_id: GroupId) -> String {
    format_group_name(group_id) + ".tmp"
}

/// Lasts as long as one change of a group. A second one could undo it: a packed copy, for example,
/// would bring back the records that were erased while it was written.
struct GroupChange<'a> {
    volume: &'a Volume,
    group_id: GroupId,
}

impl<'a> GroupChange<'a> {
    fn start(volume: &'a Volume, group_id: GroupId) -> Self {
        let is_only_change = volume.changing_groups.lock().insert(group_id);
        assert!(is_only_change, "group_id={group_id:?} is already being changed");
        Self { volume, group_id }
    }
}

impl Drop for GroupChange<'_> {
    fn drop(&mut self) {
        self.volume.changing_groups.lock().remove(&self.group_id);
    }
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

    /// Returns the groups that had a record list but no file at this start, or at an unreported one.
    /// [`Self::delete_group`] removes the list first, so these files were probably lost.
    pub fn get_missing_group_ids(&self) -> &[GroupId] {
        &self.lists.orphaned_ids
    }

    /// Keeps the next start from reporting [`Self::get_missing_group_ids`] again.
    pub async fn forget_missing_groups(&self) -> io::Result<()> {
        self.lists.remove_markers().await
    }

    pub async fn get_group_status(&self, group_id: GroupId) -> io::Result<GroupStatus> {
        let file = self.disk.open_file(&format_group_name(group_id)).await?;
        let length = file.get_length().await?;
        let allocated_bytes = file.get_allocated_bytes().await?;
        Ok(GroupStatus { group_id, length, allocated_bytes })
    }

    /// Reads no record.
    pub async fn sum_small_records(&self, group_id: GroupId) -> io::Result<SmallRecordSizes> {
        let mut sizes = self.lists.sum_small_records(group_id).await?;
        if group_id < self.get_min_open_group_id()
            && is_packed(&*self.disk.open_file(&format_group_name(group_id)).await?).await?
        {
            sizes.padding_bytes = 0;
        }
        Ok(sizes)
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

    /// Returns once the record lists of all sealed groups are written, or have failed to be.
    pub async fn write_record_lists(&self) {
        self.lists.write_sealed_lists(self.get_min_open_group_id()).await;
    }

    /// Whether the group's file exists without the record list that its sealing writes.
    pub async fn lacks_record_list(&self, group_id: GroupId) -> io::Result<bool> {
        match self.get_group_status(group_id).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            result => {
                result.and(self.lists.read_table(group_id).await).map(|table| table.is_none())
            }
        }
    }

    /// Reads the group's file, apart from its holes.
    pub async fn scan_group(&self, group_id: GroupId, mode: ScanMode) -> io::Result<GroupScanner> {
        let file = self.open_sealed_group(group_id, FileUse::Scan).await?;
        let records = SparseScanner::open(file, mode).await?;
        Ok(GroupScanner::new(self.disk_id(), group_id, RecordList::default(), records))
    }

    /// Like a scan of heads, but takes them from the group's record list. So it finds no damage
    /// among the listed records, and may yield one that was erased since the last
    /// [`Self::erase_records`] or [`Self::pack_group`].
    pub async fn list_records(&self, group_id: GroupId) -> io::Result<GroupScanner> {
        let file = self.open_sealed_group(group_id, FileUse::Scan).await?;
        let records = SparseScanner::open(file, ScanMode::Headers).await?;
        // The repair of unreadable bytes starts with a scan that reports them.
        let list = match self.unreadable.find_overlap(group_id, &(0..u64::MAX)) {
            Some(_) => {
                // A list that is not read could keep the name of a record that is already a hole.
                self.lists.remove_list(group_id).await?;
                self.disk.sync_directory().await?;
                None
            }
            None => self.lists.read_list(group_id).await?,
        };
        Ok(GroupScanner::new(self.disk_id(), group_id, list.unwrap_or_default(), records))
    }

    /// Returns the extents of the records that start at the ascending `offsets`. Like
    /// [`Self::list_records`], it may include one that was already freed.
    pub async fn find_extents(
        &self,
        group_id: GroupId,
        offsets: &[u64],
    ) -> io::Result<Vec<Range<u64>>> {
        assert!(offsets.is_sorted(), "the offsets in group_id={group_id:?} do not ascend");
        self.prepare_sealed_group(group_id).await?;
        let table = self.lists.read_table(group_id).await?.unwrap_or_default();
        let (listed, unlisted) =
            offsets.split_at(offsets.partition_point(|offset| *offset < table.end_offset));
        let mut extents: Vec<_> =
            listed.iter().filter_map(|offset| table.find_extent(*offset)).collect();
        if !unlisted.is_empty() {
            let file = self.open_masked_group(group_id, FileUse::Scan).await?;
            let mut scanner = SparseScanner::open(file, ScanMode::Headers).await?;
            for offset in unlisted {
                match scanner.read_at(*offset).await {
                    Ok(record) => extents.push(record.extent),
                    Err(ReadError::Io(error)) => return Err(error),
                    Err(ReadError::Missing { .. } | ReadError::Corrupt { .. }) => {}
                }
            }
        }
        Ok(extents)
    }

    /// Frees the space of the records at the ascending `extents`, which come from this volume. An
    /// aligned record of a plain file costs no read and no sync, so a power loss may bring it back.
    pub async fn free_records(&self, group_id: GroupId, extents: &[Range<u64>]) -> io::Result<()> {
        let file = self.open_sealed_group(group_id, FileUse::Change).await?;
        let is_packed =
            is_packed(&*self.disk.open_file(&format_group_name(group_id)).await?).await?;
        // A later erasure drops from the list only the records that have become holes. Unaligned
        // records and those of a packed file leave no hole, so they must leave the list now.
        if (is_packed || !extents.iter().all(is_block_aligned))
            && self.lists.read_table(group_id).await?.is_some()
        {
            return self.erase_records(group_id, extents).await;
        }
        let _change = GroupChange::start(self, group_id);
        free_records(file, extents).await
    }

    /// Like [`Self::free_records`], and then no trace remains of these records, or of any that
    /// [`Self::list_records`] omits, even after a power loss.
    pub async fn erase_records(&self, group_id: GroupId, extents: &[Range<u64>]) -> io::Result<()> {
        let _change = GroupChange::start(self, group_id);
        let file = self.open_sealed_group(group_id, FileUse::Change).await?;
        free_records(file.clone(), extents).await?;
        let holes = file.list_holes().await?;
        file.sync_data().await?;
        let is_erased = |extent: &_| is_covered(extents, extent) || is_covered(&holes, extent);
        self.lists.erase_entries(group_id, is_erased).await
    }

    /// Like [`Self::erase_records`], by replacing the group's file with a packed one.
    pub async fn pack_group(&self, group_id: GroupId, extents: &[Range<u64>]) -> io::Result<()> {
        let _change = GroupChange::start(self, group_id);
        let holes = self.open_sealed_group(group_id, FileUse::Change).await?.list_holes().await?;
        let source = self.disk.open_direct_file(&format_group_name(group_id)).await?;
        let copy_name = format_copy_name(group_id);
        let replace = async {
            let target = self.disk.create_direct_file(&copy_name).await?;
            write_packed_file(&source, [extents, &holes].concat(), &*target).await?;
            self.disk.rename_file(&copy_name, &format_group_name(group_id)).await
        };
        if let Err(error) = replace.await {
            return self.remove_partial_copy(group_id).await.and(Err(error));
        }
        self.open_files.lock().evict_group(group_id);
        self.unreadable.remove_group(group_id);
        self.disk.sync_directory().await?;
        let is_erased = |extent: &_| is_covered(extents, extent) || is_covered(&holes, extent);
        self.lists.erase_entries(group_id, is_erased).await
    }

    /// Durably removes what an interrupted [`Self::pack_group`] left, if anything.
    pub async fn remove_partial_copy(&self, group_id: GroupId) -> io::Result<()> {
        if remove_if_present(&*self.disk, &format_copy_name(group_id)).await? {
            self.disk.sync_directory().await?;
        }
        Ok(())
    }

    /// Durably removes the group's files.
    pub async fn delete_group(&self, group_id: GroupId) -> io::Result<()> {
        let _change = GroupChange::start(self, group_id);
        self.prepare_sealed_group(group_id).await?;
        self.lists.remove_list(group_id).await?;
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
        self.prepare_sealed_group(group_id).await?;
        self.open_masked_group(group_id, file_use).await
    }

    /// Bypasses the descriptor cache, which belongs to foreground reads. A scan or verification also
    /// bypasses the page cache, which may hold bytes that the device has lost.
    pub(crate) async fn open_masked_group(
        &self,
        group_id: GroupId,
        file_use: FileUse,
    ) -> io::Result<Arc<dyn DiskFile>> {
        let name = format_group_name(group_id);
        let file = match file_use {
            FileUse::Scan | FileUse::Verify => self.disk.open_direct_file(&name).await?,
            FileUse::Change => self.disk.open_file(&name).await?,
        };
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

    /// Fails unless the group is sealed, and otherwise waits until its record list is written.
    async fn prepare_sealed_group(&self, group_id: GroupId) -> io::Result<()> {
        if group_id < self.get_min_open_group_id() {
            self.write_record_lists().await;
            return Ok(());
        }
        Err(io::Error::new(io::ErrorKind::InvalidInput, format!("{group_id:?} is not sealed")))
    }
}
