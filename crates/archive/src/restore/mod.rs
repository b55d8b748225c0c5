//! Reads each group's latest rows from the archive: its snapshot, merged with the later changes.

mod replay;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use groupstore_consensus::recovery::Rows;
use groupstore_consensus::{RaftGroupId, RowChange};
use groupstore_controller::archive_links::{ARCHIVE_LINKS_KEY, ArchiveLinks};
use groupstore_controller::{CONTROLLER_RAFT_GROUP_ID, ClusterMap};
use groupstore_rpc::Client;
use groupstore_types::codec;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use self::replay::Replay;
use crate::file::{FileKind, FileName};
use crate::floor::Floor;
use crate::frame::{Frame, Position};
use crate::protocol::{FileCopy, ListFloors, ListMirror, Listing, MirrorListing};
use crate::reader::FileReader;
use crate::{ArchiveError, Result};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
const PAGE_BYTES: usize = 512 << 10;

/// The archive as the storage nodes or the mirror hold it while no index runs.
pub struct Archive {
    client: Client,
    /// The storage nodes' files.
    listing: Listing,
    floors: Vec<Floor>,
    /// The index node through which the mirror is read instead of those files.
    mirror_address: Option<String>,
    /// From the controller's archive. Read only if a shard has changes without their snapshot.
    links: OnceCell<ArchiveLinks>,
}

impl Archive {
    /// Ignores the nodes that do not answer. [`Self::list_missing_nodes`] checks for those.
    /// With `mirror_address`, reads the mirror of that index node.
    pub async fn discover(
        client: &Client,
        storage_addresses: &[String],
        mirror_address: Option<&str>,
    ) -> Result<Self> {
        let addresses = BTreeSet::from_iter(storage_addresses.iter().cloned());
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let floor_calls =
            addresses.iter().map(|address| client.call(address, &ListFloors, deadline));
        let (mut listing, floors) =
            join(Listing::fetch(client, &addresses, None, deadline), join_all(floor_calls)).await;
        let floors = BTreeMap::from_iter(floors.into_iter().flatten().flatten());
        listing.directory_ids.retain(|directory_id| floors.contains_key(directory_id));
        let index_ids = listing.files.keys().map(|name| name.file.lineage.index_id);
        if BTreeSet::from_iter(index_ids).len() > 1 {
            return Err(ArchiveError::SeveralIndexes);
        }
        Ok(Self {
            client: client.clone(),
            listing,
            floors: floors.into_values().collect(),
            mirror_address: mirror_address.map(String::from),
            links: OnceCell::new(),
        })
    }

    async fn list_mirror(&self, address: &str, group_id: RaftGroupId) -> Result<MirrorListing> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let response = self.client.call(address, &ListMirror { group_id }, deadline).await?;
        response
            .map_err(|error| error.add_address(address))?
            .ok_or(ArchiveError::NotMirrored(group_id))
    }

    /// Returns the names of the nodes in the archived `map` with a disk that did not answer. Fails
    /// if they could hold every copy of a file, or, with a mirror, every file that shows it as outdated.
    pub fn list_missing_nodes(&self, map: &ClusterMap) -> Result<Vec<String>> {
        let disks = self.listing.list_missing_disks(map);
        let names = BTreeSet::from_iter(disks.iter().map(|disk| &map.nodes[&disk.node_id].name));
        let node_names = names.into_iter().cloned().collect();
        let parity_count = map.settings.parity_count;
        let has_other_copy =
            self.mirror_address.is_some() && !self.listing.directory_ids.is_empty();
        if self.listing.may_omit_files(map) && !has_other_copy {
            return Err(ArchiveError::TooManyMissingNodes { parity_count, node_names });
        }
        Ok(node_names)
    }

    /// Reads the group's change files into memory. They are at most as large as its snapshot.
    pub async fn open_group(&self, group_id: RaftGroupId) -> Result<ArchivedGroup> {
        let Some(address) = &self.mirror_address else {
            let mut files = self.listing.list_files(group_id).rev().peekable();
            let last_lineage = files.peek().map(|file| file.lineage);
            let snapshot = files.find(|file| file.kind == FileKind::Snapshot);
            let needs_links = group_id != CONTROLLER_RAFT_GROUP_ID
                && snapshot.is_some_and(|snapshot| Some(snapshot.lineage) < last_lineage);
            let links = match needs_links {
                true => self.links.get_or_try_init(|| self.read_links()).await?,
                false => &ArchiveLinks::new(),
            };
            return self.read_changes(&self.listing, group_id, links).await;
        };
        let MirrorListing { point, lengths } = self.list_mirror(address, group_id).await?;
        let mut has_run_without_mirror = false;
        for file in self.listing.list_files(group_id) {
            if file.lineage.index_id != point.snapshot.lineage.index_id {
                return Err(ArchiveError::ForeignMirror);
            }
            has_run_without_mirror |=
                Some(file) > lengths.keys().next_back() && file.mirror_id != Some(point.mirror_id);
        }
        let mut listing = Listing::default();
        for (file, length) in lengths {
            let copy = FileCopy { address: address.clone(), directory_id: 0, length };
            listing.files.insert(FileName { file, is_partial: false }, vec![copy]);
        }
        let mut group = self.read_changes(&listing, group_id, &ArchiveLinks::new()).await?;
        group.is_from_mirror = true;
        group.is_outdated |= has_run_without_mirror;
        if group.position.index < point.last_index { Err(group.describe_gap()) } else { Ok(group) }
    }

    /// A controller's archive that is missing or damaged links nothing. A shard can be restored without it.
    async fn read_links(&self) -> Result<ArchiveLinks> {
        let read = async {
            let links = ArchiveLinks::new();
            let mut group =
                self.read_changes(&self.listing, CONTROLLER_RAFT_GROUP_ID, &links).await?;
            while let Some(rows) = group.read_rows().await? {
                if let Some((_, value)) = rows.iter().find(|(key, _)| key == ARCHIVE_LINKS_KEY) {
                    return Ok(codec::decode(value).map_err(io::Error::from)?);
                }
            }
            Ok(links)
        };
        match read.await {
            Err(
                ArchiveError::Missing(_)
                | ArchiveError::Incomplete { .. }
                | ArchiveError::Damaged { .. },
            ) => Ok(ArchiveLinks::new()),
            result => result,
        }
    }

    async fn read_changes(
        &self,
        listing: &Listing,
        group_id: RaftGroupId,
        links: &ArchiveLinks,
    ) -> Result<ArchivedGroup> {
        let open_file =
            |file| FileReader::new(&self.client, file, listing.list_copies(file), REQUEST_TIMEOUT);
        let snapshot = listing.list_files(group_id).rfind(|file| file.kind == FileKind::Snapshot);
        let snapshot = snapshot.ok_or(ArchiveError::Missing(group_id))?;
        let mut group = ArchivedGroup {
            group_id,
            recovery_id: snapshot.lineage.recovery_id,
            is_rolled_back: false,
            term: snapshot.number.term,
            last_entry_term: None,
            is_outdated: false,
            omits_changes: false,
            has_invalid_end: false,
            is_from_mirror: false,
            max_snapshot_index: 0,
            position: Position { index: snapshot.start_index, ..Position::default() },
            changes: Changes::default(),
            snapshot: Some(open_file(snapshot)?),
            page: Rows::new().into_iter().peekable(),
        };
        let mut replay = Replay::new(&self.client, listing, snapshot);
        replay.apply_changes(&mut group, links).await?;
        group.omits_changes = replay.omits_changes();
        group.has_invalid_end = replay.has_invalid_end();
        group.is_rolled_back = listing.list_files(group_id).any(|file| {
            file.kind == FileKind::Rollback && file.lineage.recovery_id >= group.recovery_id
        });
        let end = replay.end;
        group.is_outdated = self.floors.iter().any(|floor| floor.get(&group_id) > Some(&end));
        Ok(group)
    }
}

/// The combined effect of transactions.
#[derive(Default)]
struct Changes {
    deleted_ranges: Vec<Range<Bytes>>,
    /// Newer than `deleted_ranges`. `None` is a deletion.
    rows: BTreeMap<Bytes, Option<Bytes>>,
}

impl Changes {
    fn add_transaction(&mut self, transaction: &[u8]) -> io::Result<()> {
        let copy = Bytes::copy_from_slice;
        for change in codec::decode::<Vec<RowChange>>(transaction)? {
            match change {
                RowChange::Put { key, value } => {
                    drop(self.rows.insert(copy(key), Some(copy(value))))
                }
                RowChange::Delete { key } => drop(self.rows.insert(copy(key), None)),
                RowChange::DeleteRange { start, end } if start < end => {
                    let range = copy(start)..copy(end);
                    self.rows.extract_if(range.clone(), |_, _| true).for_each(drop);
                    self.deleted_ranges.push(range);
                }
                RowChange::DeleteRange { .. } => {}
            }
        }
        Ok(())
    }
}

pub struct ArchivedGroup {
    group_id: RaftGroupId,
    recovery_id: Option<u64>,
    is_rolled_back: bool,
    term: u64,
    last_entry_term: Option<u64>,
    is_outdated: bool,
    omits_changes: bool,
    has_invalid_end: bool,
    is_from_mirror: bool,
    /// The last change of the snapshot's own lineage, which the snapshot's end must not exceed.
    max_snapshot_index: u64,
    position: Position,
    /// Those that were not returned yet.
    changes: Changes,
    /// `None` after its end.
    snapshot: Option<FileReader>,
    page: std::iter::Peekable<std::vec::IntoIter<(Bytes, Bytes)>>,
}

impl ArchivedGroup {
    /// Whether later changes are archived, but the snapshot that they continue was never committed.
    pub fn omits_changes(&self) -> bool {
        self.omits_changes
    }

    /// Whether the last frame is invalid in every copy. It was torn, or is damaged, and is omitted.
    pub fn has_invalid_end(&self) -> bool {
        self.has_invalid_end
    }

    pub fn is_from_mirror(&self) -> bool {
        self.is_from_mirror
    }

    /// Whether disks may have freed bytes whose deletion this copy lacks.
    pub fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    /// The latest recovery before the last archived change.
    pub fn get_recovery_id(&self) -> Option<u64> {
        self.recovery_id
    }

    /// Whether a leader has found that its log lacks changes of this copy.
    pub fn is_rolled_back(&self) -> bool {
        self.is_rolled_back
    }

    /// The term of the last leader that archived a change.
    pub fn get_term(&self) -> u64 {
        self.term
    }

    /// The term of the entry at [`Self::get_last_index`], unless a snapshot or a frame of format 4 ends there.
    pub fn get_last_entry_term(&self) -> Option<u64> {
        self.last_entry_term
    }

    /// The log index of the last archived change.
    pub fn get_last_index(&self) -> u64 {
        self.position.index
    }

    /// The group's logged time. Valid after the last rows were read.
    pub fn get_elapsed_ms(&self) -> u64 {
        self.position.elapsed_ms
    }

    /// When the group's last change was archived. Valid after the last rows were read.
    pub fn get_unix_time_ms(&self) -> u64 {
        self.position.unix_time_ms
    }

    fn describe_gap(&self) -> ArchiveError {
        ArchiveError::Incomplete { group_id: self.group_id, last_index: self.position.index }
    }

    /// Returns the next rows in key order, or `None` after the last. The rows are consistent only
    /// if no call fails.
    pub async fn read_rows(&mut self) -> Result<Option<Rows>> {
        let mut rows = Rows::new();
        let mut byte_count = 0;
        while byte_count < PAGE_BYTES {
            self.fill_page().await?;
            let changed_key = self.changes.rows.keys().next();
            let (key, value) = if let Some((key, value)) =
                self.page.next_if(|(key, _)| changed_key.is_none_or(|changed| key < changed))
            {
                let is_deleted =
                    self.changes.deleted_ranges.iter().any(|range| range.contains(&key));
                (key, (!is_deleted).then_some(value))
            } else if let Some((key, value)) = self.changes.rows.pop_first() {
                self.page.next_if(|(older_key, _)| *older_key == key);
                (key, value)
            } else {
                break;
            };
            if let Some(value) = value {
                byte_count += key.len() + value.len();
                rows.push((key, value));
            }
        }
        Ok((!rows.is_empty()).then_some(rows))
    }

    /// Leaves the page empty only at the end of the snapshot.
    async fn fill_page(&mut self) -> Result {
        while self.page.peek().is_none()
            && let Some(reader) = &mut self.snapshot
        {
            match reader.read_frame().await? {
                Some(Frame::Rows(rows)) => self.page = rows.into_iter().peekable(),
                Some(Frame::SnapshotEnd(end)) if end.index > self.max_snapshot_index => {
                    return Err(self.describe_gap());
                }
                Some(Frame::SnapshotEnd(end)) => {
                    if end.index == self.position.index
                        && end.elapsed_ms >= self.position.elapsed_ms
                    {
                        self.position = end;
                    }
                    self.snapshot = None;
                }
                _ => return Err(reader.describe_damage()),
            }
        }
        Ok(())
    }
}
