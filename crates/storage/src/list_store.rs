//! Builds the record list of each group in memory, and keeps it in a file once the group is sealed.
//!
//! A list holds object keys, so it is erased like the records that it names. A new list is not
//! synced: losing it only costs a scan.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use groupstore_commit_log::{Disk, DiskFile, format_file_name, is_media_error, list_file_ids};
use groupstore_runtime::warn_rate_limited;
use groupstore_types::GroupId;
use parking_lot::Mutex;

use crate::GROUP_FILE_EXTENSION;
use crate::record_list::{ExtentTable, ListBuilder, RecordList, SmallRecordSizes};

const LIST_FILE_EXTENSION: &str = "list";
/// An empty file that replaces the list of a missing group until that is reported.
const MARKER_FILE_EXTENSION: &str = "missing";

fn format_list_name(group_id: GroupId) -> String {
    format_file_name(group_id.into(), LIST_FILE_EXTENSION)
}

fn format_copy_name(group_id: GroupId) -> String {
    format_list_name(group_id) + ".tmp"
}

/// Returns whether the file existed.
pub async fn remove_if_present(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    match disk.remove_file(name).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result.map(|()| true),
    }
}

/// An absent or unreadable list counts as `None`, like a damaged one.
fn ignore_lost_list<T>(result: io::Result<Option<T>>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound || is_media_error(&error) => Ok(None),
        result => result,
    }
}

struct UnwrittenList {
    group_id: GroupId,
    builder: ListBuilder,
    /// It has skipped a record for lack of memory, and so must take no later one.
    is_truncated: bool,
}

#[derive(Default)]
struct UnwrittenLists {
    /// Ascending.
    lists: VecDeque<UnwrittenList>,
    byte_count: usize,
}

pub struct ListStore {
    disk: Arc<dyn Disk>,
    max_unwritten_bytes: usize,
    unwritten: Mutex<UnwrittenLists>,
    /// Held while new lists are written, so that none appears after its group was erased.
    write_lock: tokio::sync::Mutex<()>,
    /// The groups that had a list or a marker, but no file, at the start.
    pub orphaned_ids: Vec<GroupId>,
}

impl ListStore {
    /// Removes the lists that a crash left without their group.
    pub async fn open(disk: Arc<dyn Disk>, max_unwritten_bytes: usize) -> io::Result<Self> {
        let mut store = Self {
            disk,
            max_unwritten_bytes,
            unwritten: Mutex::default(),
            write_lock: Default::default(),
            orphaned_ids: Vec::new(),
        };
        let group_ids = list_file_ids(&*store.disk, GROUP_FILE_EXTENSION).await?;
        let mut orphaned_ids = list_file_ids(&*store.disk, MARKER_FILE_EXTENSION).await?;
        for file_id in list_file_ids(&*store.disk, LIST_FILE_EXTENSION).await? {
            if group_ids.binary_search(&file_id).is_err() {
                let marker_name = format_file_name(file_id, MARKER_FILE_EXTENSION);
                // A full disk must still start.
                if let Err(error) = store.disk.create_file(&marker_name).await {
                    tracing::warn!(marker_name, %error, "cannot record a missing group");
                }
                store.remove_list(file_id.into()).await?;
                orphaned_ids.push(file_id);
            }
        }
        store.orphaned_ids = orphaned_ids.into_iter().map(GroupId::from).collect();
        Ok(store)
    }

    pub async fn remove_markers(&self) -> io::Result<()> {
        for group_id in &self.orphaned_ids {
            let name = format_file_name((*group_id).into(), MARKER_FILE_EXTENSION);
            remove_if_present(&*self.disk, &name).await?;
        }
        Ok(())
    }

    /// Must be called for every synced record, in the order of their locations.
    pub fn add_record(&self, group_id: GroupId, extent: Range<u64>, head: &[u8]) {
        let UnwrittenLists { lists, byte_count } = &mut *self.unwritten.lock();
        let previous_end = lists.back().map(|list| (list.group_id, list.builder.end_offset));
        assert!(
            previous_end <= Some((group_id, extent.start)),
            "extent={extent:?} of group_id={group_id:?} precedes previous_end={previous_end:?}"
        );
        if lists.back().is_none_or(|list| list.group_id != group_id) {
            let builder = ListBuilder::default();
            lists.push_back(UnwrittenList { group_id, builder, is_truncated: false });
        }
        let list = lists.back_mut().expect("the group has a list");
        list.is_truncated |= *byte_count >= self.max_unwritten_bytes;
        if !list.is_truncated {
            let previous_bytes = list.builder.count_bytes();
            list.builder.add_record(extent, head);
            *byte_count += list.builder.count_bytes() - previous_bytes;
        }
    }

    /// Returns once no list of a group below `min_open_group_id` remains to be written.
    pub async fn write_sealed_lists(&self, min_open_group_id: GroupId) {
        let take_list = || {
            let mut unwritten = self.unwritten.lock();
            let list = unwritten.lists.pop_front_if(|list| list.group_id < min_open_group_id)?;
            unwritten.byte_count -= list.builder.count_bytes();
            Some(list)
        };
        let _guard = self.write_lock.lock().await;
        while let Some(UnwrittenList { group_id, builder, .. }) = take_list() {
            let name = format_list_name(group_id);
            if let Err(error) = self.write_file(&name, builder.encode(group_id)).await {
                warn_rate_limited!(?group_id, %error, "cannot write a record list; the group will be scanned");
            }
        }
    }

    /// Fails without writing unless `segments` fit. A list is optional, and a part of one would take
    /// the last space from compaction.
    async fn write_file(&self, name: &str, segments: Vec<Bytes>) -> io::Result<Arc<dyn DiskFile>> {
        let length: usize = segments.iter().map(Bytes::len).sum();
        if self.disk.get_space().await?.available_bytes < length as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let file = self.disk.create_file(name).await?;
        file.write_at(0, segments).await?;
        Ok(file)
    }

    pub async fn read_table(&self, group_id: GroupId) -> io::Result<Option<ExtentTable>> {
        let name = format_list_name(group_id);
        let read = async { ExtentTable::read(&*self.disk.open_file(&name).await?, group_id).await };
        ignore_lost_list(read.await)
    }

    /// Also covers the open group. A group without a list has no listed record.
    pub async fn sum_small_records(&self, group_id: GroupId) -> io::Result<SmallRecordSizes> {
        let unwritten_sizes = {
            // A list that is being written is neither in memory nor in its file.
            let _guard = self.write_lock.lock().await;
            let unwritten = self.unwritten.lock();
            let list = unwritten.lists.iter().find(|list| list.group_id == group_id);
            list.map(|list| list.builder.sum_small_records())
        };
        match unwritten_sizes {
            Some(sizes) => Ok(sizes),
            None => Ok(self.read_table(group_id).await?.unwrap_or_default().sum_small_records()),
        }
    }

    pub async fn read_list(&self, group_id: GroupId) -> io::Result<Option<RecordList>> {
        let name = format_list_name(group_id);
        let read = async { RecordList::read(&*self.disk.open_file(&name).await?, group_id).await };
        ignore_lost_list(read.await)
    }

    /// Durably removes from the list each record whose extent `is_erased`, durably too.
    pub async fn erase_entries(
        &self,
        group_id: GroupId,
        is_erased: impl Fn(&Range<u64>) -> bool,
    ) -> io::Result<()> {
        let copy_name = format_copy_name(group_id);
        remove_if_present(&*self.disk, &copy_name).await?;
        let Some(list) = self.read_list(group_id).await? else {
            self.remove_list(group_id).await?;
            return self.disk.sync_directory().await;
        };
        let mut builder = ListBuilder::default();
        let end_offset = list.end_offset;
        let mut is_changed = false;
        for record in list {
            match is_erased(&record.extent) {
                true => is_changed = true,
                false => builder.add_record(record.extent, &record.head),
            }
        }
        builder.end_offset = end_offset;
        let replace = async {
            let copy = self.write_file(&copy_name, builder.encode(group_id)).await?;
            copy.sync_data().await?;
            self.disk.rename_file(&copy_name, &format_list_name(group_id)).await
        };
        // Erasure must also work on a full disk.
        if is_changed && replace.await.is_err() {
            self.remove_list(group_id).await?;
        }
        // Also without a change: an earlier call may have failed after its rename.
        self.disk.sync_directory().await
    }

    /// Durable after the next directory sync.
    pub async fn remove_list(&self, group_id: GroupId) -> io::Result<()> {
        remove_if_present(&*self.disk, &format_copy_name(group_id)).await?;
        remove_if_present(&*self.disk, &format_list_name(group_id)).await.map(drop)
    }
}
