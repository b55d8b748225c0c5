//! A disk's *reclamation floor*: for each group, the log position whose deletions the disk has relied
//! on to free bytes. A copy of the index that ends before it can reference those bytes.
//!
//! The floor is stored beside the object bytes, so it outlasts the archive files, and does not depend
//! on where a mirror is, or on what has happened to it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Duration;

use groupstore_commit_log::{Disk, read_state_file, write_state_file};
use groupstore_consensus::RaftGroupId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::file::Lineage;
use crate::protocol::FileError;

const FILE_NAME: &str = "reclamation-floor";
/// Applies while no confirmation is urgent. One write then shows every earlier mirror as outdated.
const MIN_WRITE_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub lineage: Lineage,
    pub index: u64,
}

pub type Floor = BTreeMap<RaftGroupId, LogPosition>;

/// A leader's permission to free the bytes whose deletion precedes `position`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Confirmation {
    pub(crate) position: LogPosition,
    /// Whether a restore could read a copy that ends before `position`: the group has a mirror.
    pub(crate) is_urgent: bool,
}

/// A damaged file counts as empty, since every other disk has a floor too.
pub async fn read_floor(disk: &dyn Disk) -> io::Result<Floor> {
    match read_state_file(disk, FILE_NAME).await {
        Err(error) if error.kind() == ErrorKind::InvalidData => Ok(Floor::new()),
        result => Ok(result?.unwrap_or_default()),
    }
}

/// Writes the floor of one disk.
#[derive(Default)]
pub struct FloorRecorder {
    /// The file's contents, once this process has written it.
    floor: Option<Floor>,
    /// Until then, only an urgent confirmation is written.
    write_at: Option<Instant>,
}

impl FloorRecorder {
    /// Must succeed before bytes are freed on `confirmations`. A disk without a free block writes
    /// nothing, because only reclamation can free one.
    pub async fn raise_floor(
        &mut self,
        disk: &dyn Disk,
        confirmations: &BTreeMap<RaftGroupId, Confirmation>,
    ) -> io::Result<()> {
        if confirmations.values().any(|confirmation| confirmation.is_urgent) {
            self.write_at = None;
        } else if self.write_at > Some(Instant::now()) {
            return Ok(());
        }
        let mut floor = match &self.floor {
            Some(floor) => floor.clone(),
            // An unreadable file is replaced.
            None => read_floor(disk).await.unwrap_or_default(),
        };
        for (&group_id, &Confirmation { position, .. }) in confirmations {
            let old = floor.get(&group_id).filter(|old| old.lineage == position.lineage);
            floor.insert(group_id, old.map_or(position, |old| position.max(*old)));
        }
        if self.floor.as_ref() == Some(&floor) {
            return Ok(());
        }
        match write_state_file(disk, FILE_NAME, &floor).await {
            Err(error) if FileError::is_lack_of_space(&error) => return Ok(()),
            result => result?,
        }
        self.floor = Some(floor);
        if !confirmations.values().any(|confirmation| confirmation.is_urgent) {
            self.write_at = Some(Instant::now() + MIN_WRITE_INTERVAL);
        }
        Ok(())
    }
}
