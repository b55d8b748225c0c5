//! Writes and reads a backup: one file of row pages for each Raft group, and a manifest.
//!
//! Each group is one linearizable snapshot, so a backup holds every write that was acknowledged
//! before it started. The controller is exported last, so it knows every disk and bucket that a
//! shard references. The manifest holds each page's CRC and is written after all pages are durable.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_commit_log::{Disk, read_state_file, write_state_file};
use groupstore_consensus::RaftGroupId;
use groupstore_consensus::recovery::{RaftGroupExport, Rows};
use groupstore_controller::archive_links::ShardSource;
use groupstore_controller::catalog::{DataKeyEntry, DataKeyPurpose};
use groupstore_controller::protocol::{BackupRecord, Command, Query};
use groupstore_controller::{CONTROLLER_RAFT_GROUP_ID, ControllerClient};
use groupstore_types::{DataKeyId, codec, compute_crc};
use serde::{Deserialize, Serialize};

use crate::{Error, MAX_CONCURRENT_GROUPS, compute_deadline};

const MANIFEST_FILE_NAME: &str = "manifest";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub cluster_id: [u8; 16],
    pub started_unix_ms: u64,
    pub(crate) restore_count: u32,
    /// Indexed by group ID.
    pub(crate) groups: Vec<GroupManifest>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GroupManifest {
    pub elapsed_ms: u64,
    pub pages: Vec<Page>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Page {
    offset: u64,
    length: usize,
    row_count: usize,
    crc: u32,
}

impl Manifest {
    pub fn count_rows(&self) -> usize {
        self.groups.iter().flat_map(|group| &group.pages).map(|page| page.row_count).sum()
    }
}

pub struct Backup {
    pub(crate) disk: Arc<dyn Disk>,
    pub manifest: Manifest,
    /// The data keys that a restore adds to the backup's own.
    pub(crate) later_data_keys: Vec<(DataKeyEntry, DataKeyPurpose)>,
    /// Has every shard if this is a copy of the archive, and none otherwise.
    pub(crate) sources: BTreeMap<RaftGroupId, ShardSource>,
}

/// Receives the number of rows in each page that was processed.
pub type ProgressCallback<'a> = &'a dyn Fn(usize);

fn format_file_name(group_id: RaftGroupId) -> String {
    format!("group-{:04}.rows", group_id.0)
}

impl Backup {
    pub(crate) fn new(disk: Arc<dyn Disk>, manifest: Manifest) -> Self {
        Self { disk, manifest, later_data_keys: Vec::new(), sources: BTreeMap::new() }
    }

    /// Writes a backup of a running cluster to the empty `disk`.
    pub async fn create(
        controller: &ControllerClient,
        disk: Arc<dyn Disk>,
        report_progress: ProgressCallback<'_>,
    ) -> Result<Self, Error> {
        let client = controller.rpc_client();
        let started_unix_ms = client.environment().system.get_unix_time_ms();
        let shard_count = controller.fetch_map(compute_deadline()).await?.settings.shard_count;
        let export = |group_id| export_group(controller, group_id, &*disk, report_progress);
        let exports = stream::iter((1..=shard_count).map(RaftGroupId).map(export));
        let mut groups: Vec<_> = exports.buffered(MAX_CONCURRENT_GROUPS).try_collect().await?;
        groups.insert(0, export(CONTROLLER_RAFT_GROUP_ID).await?);
        disk.sync_directory().await?;

        let cluster_id = client.secret().cluster_id;
        let restore_count = client.secret().restore_count;
        let manifest = Manifest { cluster_id, started_unix_ms, restore_count, groups };
        write_state_file(&*disk, MANIFEST_FILE_NAME, &manifest).await?;
        Ok(Self::new(disk, manifest))
    }

    /// Tells the controller which data key this complete backup holds, for [`check_key_backed_up`].
    pub async fn record_completion(&self, controller: &ControllerClient) -> Result<(), Error> {
        let data_key_id = self.read_catalog().await?.data_keys.last().map(|entry| entry.key.id);
        let command = Command::RecordBackup(BackupRecord { data_key_id });
        Ok(controller.run_command(&command, compute_deadline()).await?)
    }

    pub async fn open(disk: Arc<dyn Disk>) -> Result<Self, Error> {
        let manifest = read_state_file(&*disk, MANIFEST_FILE_NAME).await?;
        Ok(Self::new(disk, manifest.ok_or(Error::MissingManifest)?))
    }

    /// Reads every page and checks its CRC.
    pub async fn verify_pages(&self, report_progress: ProgressCallback<'_>) -> Result<(), Error> {
        for (group_id, group) in (0..).map(RaftGroupId).zip(&self.manifest.groups) {
            for page in &group.pages {
                report_progress(read_page(&*self.disk, group_id, page).await?.len());
            }
        }
        Ok(())
    }
}

pub(crate) async fn read_page(
    disk: &dyn Disk,
    group_id: RaftGroupId,
    page: &Page,
) -> Result<Rows, Error> {
    let file_name = format_file_name(group_id);
    let offset = page.offset;
    let read = async {
        let bytes = disk.open_file(&file_name).await?.read_at(offset, page.length).await?;
        if compute_crc(&bytes) != page.crc {
            return Err(io::Error::other("the page is truncated or fails its CRC"));
        }
        Ok(codec::decode(&bytes)?)
    };
    let result = read.await;
    result.map_err(|error| Error::Damaged { file_name, offset, reason: error.to_string() })
}

/// Fails unless the latest backup is known to hold `current_key_id`. Otherwise, objects that are
/// rewritten under that key would be lost in a restore, although the backup lists them.
///
/// A missing record does not show that there is no backup: releases before format 4 wrote none, and
/// a recovery can lose it. Only the operator can state that, with `has_no_backup`.
pub async fn check_key_backed_up(
    controller: &ControllerClient,
    current_key_id: Option<DataKeyId>,
    has_no_backup: bool,
) -> Result<(), Error> {
    match controller.run_query(&Query::GetLatestBackup, compute_deadline()).await? {
        Some(BackupRecord { data_key_id })
            if data_key_id.is_none() || data_key_id != current_key_id =>
        {
            Err(Error::KeyNotBackedUp)
        }
        None if !has_no_backup => Err(Error::BackupNotRecorded),
        _ => Ok(()),
    }
}

async fn export_group(
    controller: &ControllerClient,
    group_id: RaftGroupId,
    disk: &dyn Disk,
    report_progress: ProgressCallback<'_>,
) -> Result<GroupManifest, Error> {
    let mut export =
        RaftGroupExport::start(controller.raft_group_client(), group_id, compute_deadline())
            .await?;
    let read_rows = async || Ok(export.read_rows().await?);
    let pages = write_pages(disk, group_id, read_rows, report_progress).await?;
    Ok(GroupManifest { elapsed_ms: export.elapsed_ms, pages })
}

/// Creates the group's file, with each result of `read_rows` as a page.
pub(crate) async fn write_pages(
    disk: &dyn Disk,
    group_id: RaftGroupId,
    mut read_rows: impl AsyncFnMut() -> Result<Option<Rows>, Error>,
    report_progress: ProgressCallback<'_>,
) -> Result<Vec<Page>, Error> {
    let file = disk.create_file(&format_file_name(group_id)).await?;
    let mut pages = Vec::new();
    let mut offset = 0;
    while let Some(rows) = read_rows().await? {
        let bytes = codec::encode(&rows);
        let page =
            Page { offset, length: bytes.len(), row_count: rows.len(), crc: compute_crc(&bytes) };
        file.write_at(offset, vec![bytes.into()]).await?;
        offset += page.length as u64;
        pages.push(page);
        report_progress(rows.len());
    }
    file.sync_data().await?;
    Ok(pages)
}
