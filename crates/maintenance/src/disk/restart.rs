//! Decides which groups may have lost records while the node was stopped.
//!
//! Invariant: a marker is written only after the last acknowledgement of its incarnation. The
//! controller issues consecutive incarnations, so a disk that holds the marker of the previous one
//! has every acknowledged record: any rollback that loses one also loses that marker.

use std::io;
use std::ops::Range;

use groupstore_commit_log::{Disk, read_state_file, write_state_file};
use groupstore_storage::{GroupStatus, Volume};
use groupstore_types::GroupId;
use serde::{Deserialize, Serialize};

const MARKER_FILE_NAME: &str = "shutdown";

#[derive(Serialize, Deserialize)]
struct ShutdownMarker {
    incarnation: u32,
    /// Detects a copy of the directory that was begun before the shutdown.
    end: (GroupId, u64),
}

/// Returns the ID and length of the last nonempty group, up to `max_incarnation`.
fn find_end(groups: &[GroupStatus], max_incarnation: u32) -> (GroupId, u64) {
    let mut ends = groups.iter().map(|group| (group.group_id, group.length));
    ends.rfind(|(id, length)| *length > 0 && id.incarnation <= max_incarnation).unwrap_or_default()
}

/// The suspects of the volume's own start must have been reported.
pub async fn write_shutdown_marker(disk: &dyn Disk, volume: &Volume) -> io::Result<()> {
    volume.stop_acknowledgements();
    let incarnation = volume.get_min_open_group_id().incarnation;
    let end = find_end(&volume.list_groups().await?, incarnation);
    write_state_file(disk, MARKER_FILE_NAME, &ShutdownMarker { incarnation, end }).await
}

/// A rollback removes a suffix of the disk's records. So at each start after
/// `reported_incarnation`, the loss began in or after the last nonempty group that survived.
pub async fn find_suspects(
    disk: &dyn Disk,
    groups: &[GroupStatus],
    reported_incarnation: u32,
    incarnation: u32,
) -> Option<Range<GroupId>> {
    // An unreadable marker only costs a scan.
    let marker = read_state_file::<ShutdownMarker>(disk, MARKER_FILE_NAME).await.ok().flatten();
    let is_complete = marker.is_some_and(|marker| {
        marker.incarnation == incarnation - 1 && find_end(groups, marker.incarnation) >= marker.end
    });
    let (start, _) = find_end(groups, reported_incarnation);
    (incarnation > 1 && !is_complete).then_some(start..GroupId { incarnation, sequence: 0 })
}
