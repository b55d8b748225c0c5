//! The identity of an archive file, which is also its name.

use std::collections::BTreeMap;
use std::io;

use groupstore_commit_log::Disk;
use groupstore_consensus::RaftGroupId;
use groupstore_types::{DiskId, codec};
use serde::{Deserialize, Serialize};

const COMMITTED_SUFFIX: &str = ".archive";
const PARTIAL_SUFFIX: &str = ".partial-archive";

/// Log indexes and terms are comparable only within one lineage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lineage {
    pub index_id: u64,
    /// Increases with every restore and quorum recovery.
    pub recovery_id: Option<u64>,
}

/// Unique within a group's lineage, and in the order of creation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileNumber {
    /// The Raft term of the leader that wrote the file.
    pub term: u64,
    pub sequence: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FileKind {
    Snapshot,
    /// `previous` holds the changes up to the start index. Without it, they were never archived.
    Changes {
        previous: Option<FileNumber>,
    },
    /// Holds no rows. A leader has found the lineage's other files to be ahead of its log.
    Rollback,
}

/// Ordered by group, and then by age.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArchiveFile {
    pub group_id: RaftGroupId,
    pub lineage: Lineage,
    pub number: FileNumber,
    pub kind: FileKind,
    /// A change file continues after this log index. A snapshot needs every change after it.
    pub start_index: u64,
    pub key_id: [u8; 4],
    /// The disks to which the copies were written.
    pub disk_ids: Vec<DiskId>,
    /// The mirror of the leader that wrote the file.
    pub mirror_id: Option<u32>,
}

/// One copy of a file.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileName {
    pub file: ArchiveFile,
    /// Whether it is a snapshot that is not committed.
    pub is_partial: bool,
}

impl FileName {
    pub fn parse(text: &str) -> Option<Self> {
        let is_partial = text.ends_with(PARTIAL_SUFFIX);
        let stem = text.strip_suffix(if is_partial { PARTIAL_SUFFIX } else { COMMITTED_SUFFIX })?;
        let (_, encoded) = stem.rsplit_once('-')?;
        let name = Self { file: codec::decode(&hex::decode(encoded).ok()?).ok()?, is_partial };
        (name.to_string() == text).then_some(name)
    }

    /// The name with which a file is created.
    #[cfg(test)]
    pub fn create_example(group_number: u16, kind: FileKind) -> Self {
        let file = ArchiveFile {
            group_id: RaftGroupId(group_number),
            lineage: Lineage { index_id: 1, recovery_id: None },
            number: FileNumber { term: 1, sequence: 1 },
            kind,
            start_index: 0,
            key_id: [0; 4],
            disk_ids: Vec::new(),
            mirror_id: None,
        };
        Self { file, is_partial: kind == FileKind::Snapshot }
    }
}

impl std::fmt::Display for FileName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let kind = match self.file.kind {
            FileKind::Snapshot => "snapshot",
            FileKind::Changes { .. } => "changes",
            FileKind::Rollback => "rollback",
        };
        let suffix = if self.is_partial { PARTIAL_SUFFIX } else { COMMITTED_SUFFIX };
        let encoded = hex::encode(codec::encode(&self.file));
        write!(formatter, "index-{:04}-{kind}-{encoded}{suffix}", self.file.group_id.0)
    }
}

/// Returns the length of each archive file among `file_names`.
pub async fn read_file_lengths(
    disk: &dyn Disk,
    file_names: &[String],
) -> io::Result<BTreeMap<FileName, u64>> {
    let mut lengths = BTreeMap::new();
    for text in file_names {
        if let Some(name) = FileName::parse(text) {
            lengths.insert(name, disk.open_file(text).await?.get_length().await?);
        }
    }
    Ok(lengths)
}
