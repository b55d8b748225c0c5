//! Decides which groups may have lost records while the node was stopped.
//!
//! Invariant: a marker is written only after the last acknowledgement of its incarnation. The
//! controller issues consecutive incarnations, so a disk that holds the marker of the previous one
//! has every acknowledged record: any rollback that loses one also loses that marker.

use std::io;
use std::ops::Range;

use groupstore_commit_log::{read_state_file, write_state_file};
use groupstore_storage::Volume;
use groupstore_types::GroupId;
use serde::{Deserialize, Serialize};

const MARKER_FILE_NAME: &str = "shutdown";

#[derive(Serialize, Deserialize)]
struct ShutdownMarker {
    incarnation: u32,
    /// Detects a copy of the directory that was begun before the shutdown.
    end: EndPosition,
}

#[derive(Default, PartialEq, PartialOrd, Serialize, Deserialize)]
struct EndPosition {
    group_id: GroupId,
    length: u64,
}

/// Returns the ID and length of the last nonempty group, up to `max_incarnation`.
async fn find_end(volume: &Volume, max_incarnation: u32) -> io::Result<EndPosition> {
    let group = volume.find_last_nonempty_group(max_incarnation).await?;
    Ok(group
        .map(|group| EndPosition { group_id: group.group_id, length: group.length })
        .unwrap_or_default())
}

/// The suspects of the volume's own start must have been reported.
pub async fn write_shutdown_marker(volume: &Volume) -> io::Result<()> {
    volume.stop_acknowledgements();
    let incarnation = volume.get_min_open_group_id().incarnation;
    let marker = ShutdownMarker { incarnation, end: find_end(volume, incarnation).await? };
    write_state_file(&*volume.disk(), MARKER_FILE_NAME, &marker).await
}

/// A rollback removes a suffix of the disk's records. So at each start after
/// `reported_incarnation`, the loss began in or after the last nonempty group that survived.
pub async fn find_suspects(
    volume: &Volume,
    reported_incarnation: u32,
    incarnation: u32,
) -> io::Result<Option<Range<GroupId>>> {
    // An unreadable marker only costs a scan.
    let marker = read_state_file::<ShutdownMarker>(&*volume.disk(), MARKER_FILE_NAME).await;
    if let Ok(Some(marker)) = marker
        && marker.incarnation == incarnation - 1
        && find_end(volume, marker.incarnation).await? >= marker.end
    {
        return Ok(None);
    }
    let start = find_end(volume, reported_incarnation.min(incarnation - 1)).await?.group_id;
    Ok((incarnation > 1).then_some(start..GroupId { incarnation, sequence: 0 }))
}
