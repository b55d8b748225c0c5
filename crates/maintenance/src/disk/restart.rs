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

use super::table::compute_fence;

const MARKER_FILE_NAME: &str = "shutdown";
/// Holds the incarnation of the last shutdown, and the IDs of the groups that existed then.
const GROUP_IDS_FILE_NAME: &str = "shutdown-groups";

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
    volume.write_record_lists().await;
    let incarnation = volume.get_min_open_group_id().incarnation;
    let group_ids = (incarnation, volume.list_group_ids().await?);
    write_state_file(&*volume.disk(), GROUP_IDS_FILE_NAME, &group_ids).await?;
    let marker = ShutdownMarker { incarnation, end: find_end(volume, incarnation).await? };
    write_state_file(&*volume.disk(), MARKER_FILE_NAME, &marker).await
}

fn get_previous_group_id(group_id: GroupId) -> GroupId {
    GroupId { sequence: group_id.sequence.saturating_sub(1), ..group_id }
}

/// Whether the disk has all the bytes that it had when `marker` was written.
async fn matches_marker(volume: &Volume, marker: &ShutdownMarker) -> io::Result<bool> {
    let previous_id = get_previous_group_id(marker.end.group_id);
    let is_previous_complete =
        previous_id == marker.end.group_id || !volume.lacks_record_list(previous_id).await?;
    Ok(is_previous_complete && find_end(volume, marker.incarnation).await? >= marker.end)
}

/// Returns a range with every group whose file has disappeared since `reported_incarnation` ran.
/// A crash saves no IDs, and then only the group's record list shows that it existed.
async fn find_missing_groups(
    volume: &Volume,
    reported_incarnation: u32,
) -> io::Result<Option<Range<GroupId>>> {
    let saved =
        read_state_file::<(u32, Vec<GroupId>)>(&*volume.disk(), GROUP_IDS_FILE_NAME).await?;
    let (_, mut group_ids) =
        saved.filter(|saved| saved.0 >= reported_incarnation).unwrap_or_default();
    let existing_ids = volume.list_group_ids().await?;
    group_ids.retain(|group_id| existing_ids.binary_search(group_id).is_err());
    group_ids.extend(volume.get_missing_group_ids());
    let bounds = group_ids.iter().min().zip(group_ids.iter().max());
    Ok(bounds.map(|(first, last)| *first..compute_fence(*last)))
}

/// A rollback to a snapshot removes a suffix of the disk's records. A file-by-file copy can also lack
/// the end of one earlier group, because the next file is created while that one is open. So at each
/// start after `reported_incarnation`, the loss began no earlier than the group before the last
/// nonempty one.
pub async fn find_suspects(
    volume: &Volume,
    reported_incarnation: u32,
    incarnation: u32,
) -> Option<Range<GroupId>> {
    // An unreadable marker or group only costs a scan.
    let marker = read_state_file::<ShutdownMarker>(&*volume.disk(), MARKER_FILE_NAME).await;
    let missing_groups = (find_missing_groups(volume, reported_incarnation).await)
        .unwrap_or(Some(GroupId::default()..GroupId { incarnation, sequence: 0 }));
    if let Ok(Some(marker)) = marker
        && marker.incarnation == incarnation - 1
        && matches_marker(volume, &marker).await.unwrap_or(false)
    {
        return missing_groups;
    }
    let end = find_end(volume, reported_incarnation.min(incarnation - 1)).await;
    let start = get_previous_group_id(end.unwrap_or_default().group_id);
    let start = missing_groups.map_or(start, |groups| groups.start.min(start));
    (incarnation > 1).then_some(start..GroupId { incarnation, sequence: 0 })
}
