//! Copies the index archive into a [`Backup`], from which it is then restored like any other.
//!
//! The copy reads and authenticates every frame, so a damaged archive fails before any index node changes.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_archive::{Archive, ArchivedGroup};
use groupstore_commit_log::Disk;
use groupstore_consensus::RaftGroupId;
use groupstore_consensus::recovery::RaftGroupImport;
use groupstore_controller::CONTROLLER_RAFT_GROUP_ID;
use groupstore_controller::archive_links::ShardSource;
use groupstore_rpc::Client;

use crate::backup::{GroupManifest, ProgressCallback, write_pages};
use crate::controller_rows::ControllerRows;
use crate::quorum::list_storage_addresses;
use crate::{Backup, Error, MAX_CONCURRENT_GROUPS, Manifest};

/// One group's rows, as its last archived change left them.
pub struct GroupCopy {
    pub group_id: RaftGroupId,
    pub archived_unix_ms: u64,
    /// Whether disks may have freed bytes whose deletion the copy lacks.
    pub is_outdated: bool,
    /// Whether the archive has later changes that cannot be restored.
    pub omits_changes: bool,
    /// Whether the archive's last frame is omitted, because it is torn or damaged in every copy.
    pub has_invalid_end: bool,
    is_from_mirror: bool,
    pub(crate) recovery_id: Option<u64>,
    pub(crate) term: u64,
    pub(crate) last_index: u64,
    pub(crate) manifest: GroupManifest,
}

impl GroupCopy {
    /// Describes an import of this copy, whose log starts after `start_index`.
    pub(crate) fn describe_source(&self, start_index: u64) -> ShardSource {
        match self.is_from_mirror {
            true => ShardSource::Other,
            false => ShardSource::Archive {
                recovery_id: self.recovery_id,
                index: self.last_index,
                start_index,
            },
        }
    }
}

pub(crate) async fn copy_group(
    archive: &Archive,
    group_id: RaftGroupId,
    disk: &dyn Disk,
    report_progress: ProgressCallback<'_>,
) -> Result<GroupCopy, Error> {
    copy_opened_group(archive.open_group(group_id).await?, group_id, disk, report_progress).await
}

pub(crate) async fn copy_opened_group(
    mut group: ArchivedGroup,
    group_id: RaftGroupId,
    disk: &dyn Disk,
    report_progress: ProgressCallback<'_>,
) -> Result<GroupCopy, Error> {
    let read_rows = async || Ok(group.read_rows().await?);
    let pages = write_pages(disk, group_id, read_rows, report_progress).await?;
    Ok(GroupCopy {
        group_id,
        archived_unix_ms: group.get_unix_time_ms(),
        is_outdated: group.is_outdated(),
        omits_changes: group.omits_changes(),
        has_invalid_end: group.has_invalid_end(),
        is_from_mirror: group.is_from_mirror(),
        recovery_id: group.get_recovery_id(),
        term: group.get_term(),
        last_index: group.get_last_index(),
        manifest: GroupManifest { elapsed_ms: group.get_elapsed_ms(), pages },
    })
}

/// Finds the archive from the storage nodes at `addresses`, which may be outdated. Also returns the
/// controller's archived rows, if `is_newer` holds for them.
pub(crate) async fn read_archived_controller(
    client: &Client,
    mut addresses: Vec<String>,
    mirror_address: Option<&str>,
    is_newer: impl AsyncFn(&ArchivedGroup) -> Result<bool, Error>,
) -> Result<(Archive, Option<ControllerRows>), Error> {
    // The archived map can name further storage nodes, and those can hold a later archive.
    loop {
        let archive = Archive::discover(client, &addresses, mirror_address).await?;
        let mut group = archive.open_group(CONTROLLER_RAFT_GROUP_ID).await?;
        if !is_newer(&group).await? {
            return Ok((archive, None));
        }
        let rows = ControllerRows::load(async || Ok(group.read_rows().await?)).await?;
        let mut new_addresses = list_storage_addresses(&rows.query_map()?);
        new_addresses.retain(|address| !addresses.contains(address));
        if new_addresses.is_empty() {
            return Ok((archive, Some(rows)));
        }
        addresses.extend(new_addresses);
    }
}

pub struct ArchiveCopy {
    /// Its start time is when the latest change was archived.
    pub backup: Backup,
    /// The earliest of the shards' last archived changes. That shard was idle afterward, or lagged.
    pub min_archived_unix_ms: u64,
    /// The storage nodes of the archived map that did not answer.
    pub missing_node_names: Vec<String>,
    /// See [`GroupCopy::is_outdated`].
    pub outdated_group_ids: Vec<RaftGroupId>,
    /// See [`GroupCopy::omits_changes`].
    pub incomplete_group_ids: Vec<RaftGroupId>,
    /// See [`GroupCopy::has_invalid_end`].
    pub truncated_group_ids: Vec<RaftGroupId>,
}

impl ArchiveCopy {
    /// `disk` must be empty. The storage nodes must run with a secret that is prepared for a restore.
    /// With `mirror_address`, copies the mirror of that index node.
    pub async fn create(
        client: &Client,
        storage_addresses: &[String],
        mirror_address: Option<&str>,
        disk: Arc<dyn Disk>,
        report_progress: ProgressCallback<'_>,
    ) -> Result<Self, Error> {
        let secret = client.secret();
        if !secret.is_restore_pending {
            return Err(Error::SecretNotPrepared);
        }
        let archive = Archive::discover(client, storage_addresses, mirror_address).await?;
        let copy_group = |group_id| copy_group(&archive, group_id, &*disk, report_progress);
        let controller = copy_group(CONTROLLER_RAFT_GROUP_ID).await?;
        // The archived controller's ID floor shows the earlier restores.
        let manifest = Manifest {
            cluster_id: secret.cluster_id,
            started_unix_ms: controller.archived_unix_ms,
            restore_count: 0,
            groups: vec![controller.manifest],
        };
        let mut backup = Backup::new(disk.clone(), manifest);
        let map = backup.read_map().await?;
        let missing_node_names = archive.list_missing_nodes(&map)?;

        let copies = stream::iter((1..=map.settings.shard_count).map(RaftGroupId).map(&copy_group));
        let shards: Vec<_> = copies.buffered(MAX_CONCURRENT_GROUPS).try_collect().await?;
        let min_archived_unix_ms =
            shards.iter().map(|shard| shard.archived_unix_ms).min().unwrap_or(0);
        let mut outdated_group_ids =
            Vec::from_iter(controller.is_outdated.then_some(CONTROLLER_RAFT_GROUP_ID));
        let mut incomplete_group_ids =
            Vec::from_iter(controller.omits_changes.then_some(CONTROLLER_RAFT_GROUP_ID));
        let mut truncated_group_ids =
            Vec::from_iter(controller.has_invalid_end.then_some(CONTROLLER_RAFT_GROUP_ID));
        for shard in shards {
            let source = shard.describe_source(RaftGroupImport::DEFAULT_START_INDEX);
            backup.sources.insert(shard.group_id, source);
            truncated_group_ids.extend(shard.has_invalid_end.then_some(shard.group_id));
            incomplete_group_ids.extend(shard.omits_changes.then_some(shard.group_id));
            outdated_group_ids.extend(shard.is_outdated.then_some(shard.group_id));
            backup.manifest.started_unix_ms =
                backup.manifest.started_unix_ms.max(shard.archived_unix_ms);
            backup.manifest.groups.push(shard.manifest);
        }
        Ok(Self {
            backup,
            min_archived_unix_ms,
            missing_node_names,
            outdated_group_ids,
            incomplete_group_ids,
            truncated_group_ids,
        })
    }
}
