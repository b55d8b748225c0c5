//! Restores a backup onto empty index nodes.
//!
//! A restore needs a new secret, so no process that still has a map, a bucket ID or a reclamation
//! pass from the lost cluster can reach the restored one. The controller's rows are rewritten
//! before their import, so no node ever sees them without the reclamation hold.

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_commit_log::Disk;
use groupstore_consensus::RaftGroupId;
use groupstore_consensus::protocol::Peer;
use groupstore_consensus::recovery::RaftGroupImport;
use groupstore_controller::archive_links::ArchiveLink;
use groupstore_controller::catalog::{
    self, AccessKey, Bucket, BucketSummary, DataKeyEntry, DataKeyPurpose,
};
use groupstore_controller::protocol::{Command, Query};
use groupstore_controller::{
    BootstrapError, CONTROLLER_RAFT_GROUP_ID, ClusterMap, IDS_PER_RESTORE,
};
use groupstore_rpc::{Client, ClusterSecret};

use crate::archive::read_archived_controller;
use crate::backup::{GroupManifest, ProgressCallback, read_page};
use crate::controller_rows::ControllerRows;
use crate::id_ranges::find_next_range;
use crate::quorum::list_storage_addresses;
use crate::{Backup, Error, MAX_CONCURRENT_GROUPS, Survivors};

pub(crate) async fn import_pages(
    disk: &dyn Disk,
    group_id: RaftGroupId,
    group: &GroupManifest,
    mut import: RaftGroupImport,
    report_progress: ProgressCallback<'_>,
) -> Result<(), Error> {
    for page in &group.pages {
        let rows = read_page(disk, group_id, page).await?;
        let row_count = rows.len();
        import.write_rows(rows).await?;
        report_progress(row_count);
    }
    Ok(import.finish(group.elapsed_ms).await?)
}

/// The buckets and keys that a backup holds.
pub struct BackupCatalog {
    pub buckets: Vec<Bucket>,
    pub keys: Vec<AccessKey>,
    /// With the current key last.
    pub data_keys: Vec<DataKeyEntry>,
}

impl Backup {
    /// Checks that `secret` permits a restore, and returns the lowest ID to issue after it.
    fn compute_id_floor(&self, secret: &ClusterSecret) -> Result<u32, Error> {
        let restore_count = secret.restore_count;
        if secret.cluster_id != self.manifest.cluster_id {
            Err(Error::ForeignCluster(hex::encode(self.manifest.cluster_id)))
        } else if !secret.is_restore_pending || restore_count <= self.manifest.restore_count {
            Err(Error::SecretNotPrepared)
        } else {
            restore_count.checked_mul(IDS_PER_RESTORE).ok_or(Error::TooManyRestores(restore_count))
        }
    }

    /// The controller is imported last, so an interrupted restore serves nothing.
    pub async fn restore_cluster(
        &self,
        client: &Client,
        index_addresses: &[String],
        report_progress: ProgressCallback<'_>,
    ) -> Result<(), Error> {
        let id_floor = self.compute_id_floor(client.secret())?;
        let nodes = Survivors::fetch(client, index_addresses).await?.nodes;
        if let Some((peer, _)) = nodes.iter().find(|(_, replicas)| !replicas.is_empty()) {
            return Err(Error::NodeNotEmpty(peer.address.clone()));
        }
        let peers = nodes.into_iter().map(|(peer, _)| peer).collect();
        let (map, controller_rows) = self.rewrite_controller_rows(id_floor, peers).await?;
        let start_import = |group_id: RaftGroupId| {
            let voters = map.groups[usize::from(group_id.0)].iter();
            let voters = voters.filter_map(|node_id| map.find_peer(*node_id)).collect();
            RaftGroupImport::new(client.clone(), group_id, voters)
        };

        stream::iter((0..).map(RaftGroupId).zip(&self.manifest.groups).skip(1))
            .map(Ok::<_, Error>)
            .try_for_each_concurrent(MAX_CONCURRENT_GROUPS, async |(group_id, group)| {
                import_pages(&*self.disk, group_id, group, start_import(group_id), report_progress)
                    .await
            })
            .await?;
        let import = start_import(CONTROLLER_RAFT_GROUP_ID);
        controller_rows.import_rows(import, self.manifest.groups[0].elapsed_ms).await
    }

    /// Makes a restore keep the data keys that only the archive has, and the archive's current one
    /// current if it is among them. Returns their number. With `mirror_address`, reads the mirror of
    /// that index node. `storage_addresses` are asked besides those of the backup's map.
    pub async fn add_archived_data_keys(
        &mut self,
        client: &Client,
        storage_addresses: &[String],
        mirror_address: Option<&str>,
    ) -> Result<usize, Error> {
        let mut addresses = list_storage_addresses(&self.read_map().await?);
        addresses.extend_from_slice(storage_addresses);
        let (archive, rows) =
            read_archived_controller(client, addresses, mirror_address, async |_| Ok(true)).await?;
        let rows = rows.expect("every archive counts as newer");
        let own_entries = self.read_catalog().await?.data_keys;
        let entries: Vec<DataKeyEntry> =
            rows.run_query(Query::Catalog(catalog::Query::ListDataKeys))?;
        let current_id = entries.last().map(|entry| entry.key.id);
        let is_later =
            |entry: &DataKeyEntry| own_entries.iter().all(|own| own.key.id != entry.key.id);
        let add_purpose = |entry: DataKeyEntry| match Some(entry.key.id) == current_id {
            true => (entry, DataKeyPurpose::Rotation),
            false => (entry, DataKeyPurpose::Recovery),
        };
        self.later_data_keys = entries.into_iter().filter(is_later).map(add_purpose).collect();
        // The keys of an archive that may be incomplete are kept too.
        archive.list_missing_nodes(&rows.query_map()?)?;
        Ok(self.later_data_keys.len())
    }

    pub(crate) async fn read_map(&self) -> Result<ClusterMap, Error> {
        self.load_controller_rows().await?.query_map()
    }

    pub async fn read_catalog(&self) -> Result<BackupCatalog, Error> {
        let store = self.load_controller_rows().await?;
        let summaries: Vec<BucketSummary> =
            store.run_query(Query::Catalog(catalog::Query::ListBuckets))?;
        let mut buckets = Vec::new();
        for BucketSummary { name, .. } in summaries {
            let (_, bucket): (u64, Option<Bucket>) =
                store.run_query(Query::Catalog(catalog::Query::GetBucket(name)))?;
            buckets.extend(bucket);
        }
        let keys = store.run_query(Query::Catalog(catalog::Query::ListKeys))?;
        let data_keys = store.run_query(Query::Catalog(catalog::Query::ListDataKeys))?;
        Ok(BackupCatalog { buckets, keys, data_keys })
    }

    async fn load_controller_rows(&self) -> Result<ControllerRows, Error> {
        ControllerRows::read_pages(&*self.disk, &self.manifest.groups[0]).await
    }

    /// Applies [`Command::Recover`] to an in-memory copy of the controller's rows.
    async fn rewrite_controller_rows(
        &self,
        id_floor: u32,
        peers: Vec<Peer>,
    ) -> Result<(ClusterMap, ControllerRows), Error> {
        let rows = self.load_controller_rows().await?;
        let backup_floor = rows.run_query(Query::GetIncarnationFloor)?;
        let id_floor = id_floor.max(find_next_range(backup_floor)?);
        let node_count = peers.len();
        let command = Command::Recover { id_floor, index_nodes: Some(peers) };
        let elapsed_ms = self.manifest.groups[0].elapsed_ms;
        for (entry, purpose) in &self.later_data_keys {
            let addition =
                catalog::Command::AddDataKey { key: entry.key.clone(), purpose: *purpose };
            let _: Vec<DataKeyEntry> =
                rows.apply_command(&Command::Catalog(addition), elapsed_ms, entry.added_unix_ms)?;
        }
        let unix_time_ms = self.manifest.started_unix_ms;
        let map: ClusterMap = rows.apply_command(&command, elapsed_ms, unix_time_ms)?;
        if !self.sources.is_empty() {
            let link = ArchiveLink { previous_id: None, sources: self.sources.clone() };
            rows.apply_command::<()>(&Command::RecordArchiveLink(link), elapsed_ms, unix_time_ms)?;
        }
        let replica_count = map.settings.index_replica_count.into();
        if node_count < replica_count {
            return Err(BootstrapError::TooFewNodes { replica_count, node_count }.into());
        }
        Ok((map, rows))
    }
}
