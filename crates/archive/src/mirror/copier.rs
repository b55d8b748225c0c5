//! Follows one group's writer, and copies its files from the storage nodes to the mirror.
//!
//! The writer never waits for the copier, so a failing mirror does not delay the storage nodes' copies.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use groupstore_consensus::RaftGroupId;
use groupstore_controller::ControllerClient;
use groupstore_rpc::ClusterSecret;
use groupstore_runtime::metrics::get_event_counter;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::Mirror;
use super::contents::{GroupContents, Object, Part};
use crate::file::ArchiveFile;
use crate::frame::Frame;
use crate::placement::WRITE_TIMEOUT;
use crate::protocol::{ArchiveGoal, FileCopy, WaitForGoal, wait_for_controller};
use crate::reader::{FileReader, SealedFrame};
use crate::writer::{ArchivedFiles, WriterHandle};
use crate::{ArchiveError, Result};

/// A part ends with the frame that reaches this length.
const MAX_PART_BYTES: usize = 2 << 20;
/// This many short parts at a file's end are written again as one, which bounds the number of objects.
const MAX_SHORT_PART_COUNT: usize = 16;
const SHORT_PART_BYTES: u64 = 256 << 10;
const MAX_CONCURRENT_REMOVALS: usize = 16;
/// A listing finds lost objects, and those that an abandoned request has written late.
const LISTING_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A nearly full disk does not wait for a mirror with a longer lag.
const MAX_AWAITED_LAG: Duration = Duration::from_secs(10);

pub struct MirrorProgress {
    /// The index that a restore from the mirror would reach.
    mirrored_index: Option<u64>,
    /// The start of the mirror's snapshot, once the mirror holds no older file.
    erased_index: Option<u64>,
    /// A restore from the mirror would include every change that was applied before this time.
    pub current_at: Instant,
    pub last_error: Option<String>,
}

pub struct CopierHandle {
    mirror: Arc<Mirror>,
    writer: Arc<WriterHandle>,
    group_id: RaftGroupId,
    pub progress: watch::Sender<MirrorProgress>,
    needs_listing: AtomicBool,
    /// Whether the last verification met one. A mirror that stays unreadable costs only one snapshot.
    has_unreadable_part: AtomicBool,
}

impl CopierHandle {
    pub fn new(mirror: Arc<Mirror>, writer: Arc<WriterHandle>, group_id: RaftGroupId) -> Self {
        let progress = watch::Sender::new(MirrorProgress {
            mirrored_index: None,
            erased_index: None,
            current_at: Instant::now(),
            last_error: None,
        });
        Self {
            mirror,
            writer,
            group_id,
            progress,
            needs_listing: true.into(),
            has_unreadable_part: false.into(),
        }
    }

    /// `archived_index` is the index at which the writer has met `request`.
    pub async fn wait_for_goal(&self, request: WaitForGoal, archived_index: Option<u64>) {
        let min_index = archived_index.min(Some(request.min_index));
        let meets_goal = |progress: &MirrorProgress| match request.goal {
            ArchiveGoal::Durable => progress.mirrored_index >= min_index,
            ArchiveGoal::DurableUnlessMirrorLags => {
                progress.mirrored_index >= min_index
                    || progress.current_at.elapsed() > MAX_AWAITED_LAG
            }
            ArchiveGoal::Erased => progress.erased_index >= min_index,
            ArchiveGoal::Redundant | ArchiveGoal::Stored => true,
        };
        drop(
            self.progress
                .subscribe()
                .wait_for(meets_goal)
                .await
                .expect("the handle holds the sender"),
        );
    }

    /// Reads the group's whole mirror. The copier replaces the damaged parts. An unreadable part
    /// fails the call, and starts a new snapshot, whose copy replaces it.
    pub async fn verify_parts(&self, secret: &ClusterSecret) -> Result {
        let result = self.mirror.remove_damaged_parts(secret, self.group_id).await;
        self.needs_listing.store(true, Relaxed);
        let read_error = result.map_err(|error| self.mirror.describe_failure(error))?;
        if !self.has_unreadable_part.swap(read_error.is_some(), Relaxed)
            && read_error.is_some()
            && let Some(files) = self.writer.get_archived_files()
        {
            self.writer.replace_snapshot(&files.snapshot);
        }
        read_error.map_or(Ok(()), |error| Err(self.mirror.describe_failure(error)))
    }
}

pub struct Copier {
    controller: ControllerClient,
    handle: Arc<CopierHandle>,
    /// The last listing, with this copier's changes since then.
    contents: GroupContents,
    listed_at: Instant,
}

impl Copier {
    /// Never returns.
    pub async fn run(controller: ControllerClient, handle: Arc<CopierHandle>) {
        let contents = GroupContents::default();
        let mut copier =
            Self { controller, handle: handle.clone(), contents, listed_at: Instant::now() };
        let mut writer_progress = handle.writer.subscribe_to_progress();
        loop {
            if writer_progress.borrow_and_update().has_no_disks {
                handle.progress.send_modify(|progress| progress.current_at = Instant::now());
            }
            if let Some(source) = handle.writer.get_archived_files() {
                match copier.run_step(&source).await {
                    Ok(is_current) => {
                        handle.progress.send_modify(|progress| progress.last_error = None);
                        if !is_current {
                            continue;
                        }
                    }
                    Err(error) => {
                        copier.handle_error(&source, error).await;
                        continue;
                    }
                }
            }
            writer_progress.changed().await.expect("the writer's handle holds the sender");
        }
    }

    async fn handle_error(&self, source: &ArchivedFiles, error: ArchiveError) {
        let CopierHandle { mirror, writer, progress, needs_listing, .. } = &*self.handle;
        let was_source_removed = matches!(error, ArchiveError::Storage { .. })
            && writer.get_archived_files().is_none_or(|files| files.snapshot != source.snapshot);
        if !was_source_removed {
            get_event_counter("index_archive_mirror_error").inc();
            let description = mirror.describe_failure(error).to_string();
            progress.send_modify(|progress| progress.last_error = Some(description));
            needs_listing.store(true, Relaxed);
            sleep(RETRY_DELAY).await;
        }
    }

    /// Copies all changes, but only one part of a snapshot, so that a long snapshot causes no lag.
    /// Returns whether the mirror holds `source` and no older file.
    async fn run_step(&mut self, source: &ArchivedFiles) -> Result<bool> {
        let ArchivedFiles { snapshot, change_files, archived_index, .. } = source;
        self.refresh_contents(snapshot).await?;
        let end_indexes = change_files.iter().skip(1).map(|next| next.start_index);
        for (file, end_index) in change_files.iter().zip(end_indexes.chain([*archived_index])) {
            let start_index = file.start_index.max(snapshot.start_index);
            while self.get_copied_index(file).max(start_index) < end_index {
                self.copy_part(file, end_index).await?;
            }
        }
        if self.get_copied_index(snapshot) == 0 {
            self.copy_part(snapshot, 1).await?;
        }
        let has_snapshot = self.get_copied_index(snapshot) > 0;
        self.advance_marker(source, has_snapshot).await?;
        self.refresh_contents(snapshot).await?;
        let is_current = self.remove_obsolete_objects().await? && has_snapshot;
        if is_current {
            let erased_index = Some(snapshot.start_index);
            self.handle.progress.send_modify(|progress| progress.erased_index = erased_index);
        }
        Ok(is_current)
    }

    fn get_copied_index(&self, file: &ArchiveFile) -> u64 {
        self.contents.list_parts(file).last().map_or(0, |part| part.last_index)
    }

    /// Lists the mirror if that is due. Fails unless `snapshot` may replace what the mirror holds.
    async fn refresh_contents(&mut self, snapshot: &ArchiveFile) -> Result {
        if self.handle.needs_listing.swap(false, Relaxed)
            || self.listed_at.elapsed() >= LISTING_INTERVAL
        {
            self.contents = self.handle.mirror.list_group(self.handle.group_id).await?;
            self.listed_at = Instant::now();
        }
        if self.contents.has_other_index(snapshot.lineage.index_id) {
            return Err(ArchiveError::ForeignMirror);
        }
        if let Some(point) = self.contents.find_recovery_point()
            && point.snapshot > *snapshot
        {
            // An earlier leader's last snapshot is not on the storage nodes that answered.
            if point.snapshot.lineage == snapshot.lineage {
                self.handle.writer.replace_snapshot(snapshot);
            }
            return Err(ArchiveError::Superseded);
        }
        Ok(())
    }

    /// Copies the next frames of `file`, and none after the one that reaches `end_index`.
    async fn copy_part(&mut self, file: &ArchiveFile, end_index: u64) -> Result {
        let start_offset = choose_start_offset(&self.contents.list_parts(file));
        let mut reader = self.open_source(file)?.start_at(start_offset);
        let mut buffer = Vec::new();
        let mut last_index = 0;
        while last_index < end_index && buffer.len() < MAX_PART_BYTES {
            let frame = reader.read_sealed_frame().await?;
            let SealedFrame { frame, bytes } = frame.ok_or_else(|| reader.describe_damage())?;
            buffer.extend_from_slice(&bytes);
            if let Frame::SnapshotEnd(end) | Frame::Changes { end, .. } = frame {
                last_index = end.index;
            }
        }
        let part =
            Part { start_offset, end_offset: start_offset + buffer.len() as u64, last_index };
        self.write_object(file, Object::Part(part), buffer.into()).await
    }

    /// The copier stops at a frame that every copy has acknowledged, so it needs no lengths.
    fn open_source(&self, file: &ArchiveFile) -> Result<FileReader> {
        let map = self.controller.get_cached_map().ok_or(ArchiveError::NoDisk)?;
        let mut disks = Vec::from_iter(file.disk_ids.iter().filter_map(|id| map.disks.get(id)));
        disks.sort_by_key(|disk| !map.is_disk_available(disk));
        let copies = disks.iter().map(|disk| FileCopy {
            address: map.nodes[&disk.node_id].address.clone(),
            directory_id: disk.directory_id,
            length: u64::MAX,
        });
        FileReader::new(self.controller.rpc_client(), file, copies.collect(), WRITE_TIMEOUT)
    }

    async fn write_object(&mut self, file: &ArchiveFile, object: Object, bytes: Bytes) -> Result {
        let byte_count = bytes.len() as u64;
        self.handle.mirror.target.write_object(&object.format_key(file), bytes).await?;
        get_event_counter("index_archive_mirror_bytes").inc_by(byte_count);
        self.contents.insert_object(file.clone(), object);
        Ok(())
    }

    /// Until the source's snapshot is copied, its changes continue the mirror's older one, unless
    /// there is a gap between them.
    async fn advance_marker(&mut self, source: &ArchivedFiles, has_snapshot: bool) -> Result {
        let old_point = self.contents.find_recovery_point();
        let snapshot = match &old_point {
            _ if has_snapshot => &source.snapshot,
            Some(old)
                if old.snapshot != source.snapshot
                    && old.snapshot.lineage == source.snapshot.lineage
                    && old.last_index >= source.snapshot.start_index =>
            {
                &old.snapshot
            }
            _ => return Ok(()),
        };
        let last_index = source.archived_index;
        let old_index =
            old_point.as_ref().filter(|old| old.snapshot == *snapshot).map(|old| old.last_index);
        if old_index < Some(last_index) {
            wait_for_controller(&self.controller, self.handle.group_id, ArchiveGoal::Durable).await;
            let marker = Object::Marker { last_index, mirror_id: self.handle.mirror.id };
            self.write_object(snapshot, marker, Bytes::new()).await?;
        }
        // An erasure must also remove what an earlier leader has written since the last listing.
        self.handle.needs_listing.fetch_or(old_index.is_none(), Relaxed);
        self.handle.progress.send_modify(|progress| {
            progress.mirrored_index = Some(last_index);
            progress.current_at = source.current_at;
        });
        Ok(())
    }

    /// Returns whether none remains.
    async fn remove_obsolete_objects(&mut self) -> Result<bool> {
        let objects = self.contents.list_obsolete_objects();
        let is_last_batch = objects.len() <= MAX_CONCURRENT_REMOVALS;
        let batch = objects.into_iter().take(MAX_CONCURRENT_REMOVALS);
        let batch = Vec::from_iter(batch.map(|(file, object)| (file.clone(), object.clone())));
        let keys = Vec::from_iter(batch.iter().map(|(file, object)| object.format_key(file)));
        try_join_all(keys.iter().map(|key| self.handle.mirror.target.remove_object(key))).await?;
        batch.iter().for_each(|(file, object)| self.contents.remove_object(file, object));
        Ok(is_last_batch)
    }
}

/// The end of `parts`, or the start of the short parts at their end if those are too many.
fn choose_start_offset(parts: &[Part]) -> u64 {
    let is_long = |part: &Part| part.end_offset - part.start_offset >= SHORT_PART_BYTES;
    match parts.rsplit(is_long).next() {
        Some(short_parts) if short_parts.len() >= MAX_SHORT_PART_COUNT => {
            short_parts[0].start_offset
        }
        _ => parts.last().map_or(0, |last| last.end_offset),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::file::{FileKind, FileName};

    #[test]
    fn part_count_follows_the_bytes_and_not_the_number_of_flushes() {
        let file = FileName::create_example(1, FileKind::Changes { previous: None }).file;
        for flush_bytes in [200, 10_000, SHORT_PART_BYTES] {
            let mut contents = GroupContents::default();
            for last_index in 1..500 {
                let start_offset = choose_start_offset(&contents.list_parts(&file));
                let end_offset = last_index * flush_bytes;
                contents.insert_object(
                    file.clone(),
                    Object::Part(Part { start_offset, end_offset, last_index }),
                );
                let parts = contents.list_parts(&file);
                assert_eq!(parts.last().unwrap().end_offset, end_offset);
                assert!(
                    parts.len() <= MAX_SHORT_PART_COUNT + (end_offset / SHORT_PART_BYTES) as usize
                );
            }
        }
    }
}
