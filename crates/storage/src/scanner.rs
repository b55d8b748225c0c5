//! Yields the fragments of a sealed group: from its record list as far as that goes, then by a scan.

use std::io;
use std::iter::Peekable;
use std::ops::Range;

use bytes::Bytes;
use groupstore_commit_log::{ReadError, ScannedRecord, SparseEntry, SparseScanner};
use groupstore_types::{DiskId, GroupId, Location};

use crate::protocol::FragmentHeader;
use crate::record_list::{ListedRecord, RecordList};

#[derive(Debug, Clone)]
pub struct ScannedFragment {
    pub location: Location,
    /// The bytes of the file that the record occupies, with the padding of an aligned one.
    pub extent: Range<u64>,
    pub header: FragmentHeader,
    pub payload_length: usize,
    pub payload_crc: u32,
    /// Present with [`ScanMode::Payloads`](crate::ScanMode) unless it is corrupt. Shares a large
    /// buffer.
    pub payload: Option<Bytes>,
    pub is_corrupt: bool,
}

#[derive(Debug, Clone)]
pub enum GroupEntry {
    Fragment(ScannedFragment),
    /// Corruption or a torn write. No readable record starts in this range.
    Damage(Range<u64>),
}

/// Whether one of the ascending, disjoint `ranges` contains all of `extent`.
pub fn is_covered(ranges: &[Range<u64>], extent: &Range<u64>) -> bool {
    let index = ranges.partition_point(|range| range.end < extent.end);
    ranges.get(index).is_some_and(|range| range.start <= extent.start)
}

pub struct GroupScanner {
    /// Packing shortens the file, but does not change this.
    pub group_length: u64,
    disk_id: DiskId,
    group_id: GroupId,
    list: Peekable<RecordList>,
    list_end_offset: u64,
    records: SparseScanner,
}

impl GroupScanner {
    pub(crate) fn new(
        disk_id: DiskId,
        group_id: GroupId,
        list: RecordList,
        mut records: SparseScanner,
    ) -> Self {
        let group_length = records.file_length();
        let list_end_offset = list.end_offset;
        records.seek(list_end_offset);
        Self { group_length, disk_id, group_id, list: list.peekable(), list_end_offset, records }
    }

    pub async fn read_next(&mut self) -> io::Result<Option<GroupEntry>> {
        while let Some(listed) = self.list.next() {
            if let Some(entry) = self.decode_listed(listed).await? {
                return Ok(Some(entry));
            }
        }
        Ok(self.records.read_next().await?.map(|entry| match entry {
            SparseEntry::Record(record) => self.decode_record(record),
            SparseEntry::Damage(range) => GroupEntry::Damage(range),
        }))
    }

    /// Returns the record at `offset`, unless it is erased or its head is damaged. The offsets of
    /// successive calls must ascend.
    pub async fn read_at(&mut self, offset: u64) -> io::Result<Option<GroupEntry>> {
        while self.list.next_if(|listed| listed.extent.start < offset).is_some() {}
        if offset < self.list_end_offset {
            return match self.list.next_if(|listed| listed.extent.start == offset) {
                Some(listed) => self.decode_listed(listed).await,
                None => Ok(None),
            };
        }
        match self.records.read_at(offset).await {
            Ok(record) => Ok(Some(self.decode_record(record))),
            Err(ReadError::Io(error)) => Err(error),
            Err(_) => Ok(None),
        }
    }

    /// Returns `None` if the record has become a hole.
    async fn decode_listed(&mut self, listed: ListedRecord) -> io::Result<Option<GroupEntry>> {
        if is_covered(self.records.list_holes().await?, &listed.extent) {
            return Ok(None);
        }
        let record = ScannedRecord::from_head(&listed.head, listed.extent.start, self.group_length);
        Ok(Some(
            record.map_or(GroupEntry::Damage(listed.extent), |record| self.decode_record(record)),
        ))
    }

    fn decode_record(&self, record: ScannedRecord) -> GroupEntry {
        let ScannedRecord {
            extent, header, payload_length, payload_crc, payload, is_corrupt, ..
        } = record;
        let Some(header) = FragmentHeader::decode(&header) else {
            return GroupEntry::Damage(extent);
        };
        let location =
            Location { disk_id: self.disk_id, group_id: self.group_id, offset: extent.start };
        let fragment = ScannedFragment {
            location,
            extent,
            header,
            payload_length,
            payload_crc,
            payload,
            is_corrupt,
        };
        GroupEntry::Fragment(fragment)
    }
}
