//! Lists the owners of a disk's recent records, so that an operator learns what a restore has lost.

use std::io;

use groupstore_rpc::{Lane, Method};
use groupstore_types::{ChunkOwner, Location};
use serde::{Deserialize, Serialize};

use crate::{GroupEntry, Volume};

const MAX_RECORDS_PER_PAGE: usize = 8192;

/// Reads at most one sealed group: a recovery seals all that precede it. Records of formats 1 and 2
/// have no time, and are omitted.
#[derive(Serialize, Deserialize)]
pub struct ListRecentRecords {
    /// Selects the disk, and excludes its records before this location.
    pub start: Location,
    pub min_unix_ms: u64,
}

impl Method for ListRecentRecords {
    const ID: u16 = 0x0610;
    const LANE: Lane = Lane::Background;
    type Response = Result<RecordPage, String>;
}

#[derive(Serialize, Deserialize)]
pub struct RecentRecord {
    pub owner: ChunkOwner,
    pub written_unix_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct RecordPage {
    pub records: Vec<RecentRecord>,
    /// `None` after the disk's last group.
    pub next_start: Option<Location>,
}

impl Volume {
    pub(crate) async fn list_recent_records(
        &self,
        ListRecentRecords { start, min_unix_ms }: ListRecentRecords,
    ) -> io::Result<RecordPage> {
        let group_ids = self.list_group_ids().await?;
        let sealed_ids = start.group_id..self.get_min_open_group_id();
        let mut group_ids = group_ids.into_iter().filter(|group_id| sealed_ids.contains(group_id));
        let Some(group_id) = group_ids.next() else { return Ok(RecordPage::default()) };
        let next_start = group_ids.next().map(|group_id| Location { group_id, offset: 0, ..start });
        let mut page = RecordPage { records: Vec::new(), next_start };
        let mut scanner = match self.list_records(group_id).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(page),
            result => result?,
        };
        while let Some(entry) = scanner.read_next().await? {
            if let GroupEntry::Fragment(record) = entry
                && record.location >= start
                && let Some(chunk) = record.header.chunk
                && chunk.written_unix_ms >= min_unix_ms
            {
                if page.records.len() == MAX_RECORDS_PER_PAGE {
                    page.next_start = Some(record.location);
                    break;
                }
                let written_unix_ms = chunk.written_unix_ms;
                page.records.push(RecentRecord { owner: record.header.owner, written_unix_ms });
            }
        }
        Ok(page)
    }
}
