//! Restores a backup onto empty index nodes.
//!
//! A restore needs a new secret, so no process that still has a map, a bucket ID or a reclamation
//! pass from the lost cluster can reach the restored one. The controller's rows are rewritten
//! before their import, so no node ever sees them without the reclamation hold.

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_archive::Archive;
use groupstore_commit_log::Disk;
use groupstore_consensus::protocol::Peer;
use groupstore_consensus::recovery::{RaftGroupImport, Rows};
use groupstore_consensus::store::{MemoryStore, Mutation, ScanStep, Store};
use groupstore_consensus::{LogTime, RaftGroupId, Reader, RowPrefix, Transaction};
use groupstore_controller::catalog::{self, AccessKey, Bucket, BucketSummary, DataKeyEntry};
use groupstore_controller::protocol::{Command, Query, Rejection};
use groupstore_controller::{
    BootstrapError, CONTROLLER_RAFT_GROUP_ID, ClusterMap, select_state_machine,
};
use groupstore_rpc::{Client, ClusterSecret};
use groupstore_types::codec;
use serde::de::DeserializeOwned;

use crate::backup::{GroupManifest, ProgressCallback, read_page};
use crate::id_ranges::{IDS_PER_RESTORE, find_next_range};
use crate::{Backup, Error, MAX_CONCURRENT_GROUPS, Survivors};

const CONTROLLER_ROWS_PER_PAGE: usize = 64;

fn decode_response<T: DeserializeOwned>(response: &[u8]) -> Result<T, Error> {
    Ok(codec::decode::<Result<T, Rejection>>(response).map_err(std::io::Error::from)??)
}

/// Answers `query` from a copy of the controller's rows.
fn run_query<T: DeserializeOwned>(store: &MemoryStore, query: Query) -> Result<T, Error> {
    let reader = Reader::new(store, CONTROLLER_RAFT_GROUP_ID, 0);
    let state_machine = select_state_machine(CONTROLLER_RAFT_GROUP_ID);
    decode_response(&state_machine.query(&reader, &codec::encode(&query))?)
}

fn store_rows(store: &MemoryStore, rows: Rows) -> Result<(), Error> {
    let prefix = RowPrefix::new(CONTROLLER_RAFT_GROUP_ID, 0);
    let puts =
        rows.into_iter().map(|(key, value)| Mutation::Put(prefix.encode_key(&key), value.into()));
    Ok(store.write(puts.collect())?)
}

fn query_map(store: &MemoryStore) -> Result<ClusterMap, Error> {
    let map: Option<ClusterMap> = run_query(store, Query::GetMap { known_version: 0 })?;
    Ok(map.ok_or(Rejection::NotInitialized)?)
}

/// Also returns the log index of the controller's last archived change.
pub(crate) async fn read_archived_map(archive: &Archive) -> Result<(ClusterMap, u64), Error> {
    let store = MemoryStore::default();
    let mut group = archive.open_group(CONTROLLER_RAFT_GROUP_ID).await?;
    while let Some(rows) = group.read_rows().await? {
        store_rows(&store, rows)?;
    }
    Ok((query_map(&store)?, group.get_last_index()))
}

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
        let mut import = start_import(CONTROLLER_RAFT_GROUP_ID);
        for rows in controller_rows.chunks(CONTROLLER_ROWS_PER_PAGE) {
            import.write_rows(rows.to_vec()).await?;
        }
        Ok(import.finish(self.manifest.groups[0].elapsed_ms).await?)
    }

    pub(crate) async fn read_map(&self) -> Result<ClusterMap, Error> {
        query_map(&self.load_controller_rows().await?)
    }

    pub async fn read_catalog(&self) -> Result<BackupCatalog, Error> {
        let store = self.load_controller_rows().await?;
        let summaries: Vec<BucketSummary> =
            run_query(&store, Query::Catalog(catalog::Query::ListBuckets))?;
        let mut buckets = Vec::new();
        for BucketSummary { name, .. } in summaries {
            let (_, bucket): (u64, Option<Bucket>) =
                run_query(&store, Query::Catalog(catalog::Query::GetBucket(name)))?;
            buckets.extend(bucket);
        }
        let keys = run_query(&store, Query::Catalog(catalog::Query::ListKeys))?;
        let data_keys = run_query(&store, Query::Catalog(catalog::Query::ListDataKeys))?;
        Ok(BackupCatalog { buckets, keys, data_keys })
    }

    async fn load_controller_rows(&self) -> Result<MemoryStore, Error> {
        let store = MemoryStore::default();
        let group = &self.manifest.groups[0];
        for page in &group.pages {
            store_rows(&store, read_page(&*self.disk, CONTROLLER_RAFT_GROUP_ID, page).await?)?;
        }

        Ok(store)
    }

    /// Applies [`Command::Recover`] to an in-memory copy of the controller's rows.
    async fn rewrite_controller_rows(
        &self,
        id_floor: u32,
        peers: Vec<Peer>,
    ) -> Result<(ClusterMap, Rows), Error> {
        let store = self.load_controller_rows().await?;
        let group = &self.manifest.groups[0];
        let state_machine = select_state_machine(CONTROLLER_RAFT_GROUP_ID);
        let create_reader = || Reader::new(&store, CONTROLLER_RAFT_GROUP_ID, 0);
        let backup_floor = run_query(&store, Query::GetIncarnationFloor)?;
        let id_floor = id_floor.max(find_next_range(backup_floor)?);
        let node_count = peers.len();
        let command = codec::encode(&Command::Recover { id_floor, index_nodes: Some(peers) });
        let elapsed_ms = group.elapsed_ms;
        let unix_time_ms = self.manifest.started_unix_ms;
        let time = LogTime { elapsed_ms, previous_elapsed_ms: elapsed_ms, unix_time_ms };
        let mut transaction = Transaction::new(create_reader());
        let map: ClusterMap =
            decode_response(&state_machine.apply(&mut transaction, time, &[&command])?[0])?;
        let replica_count = map.settings.index_replica_count.into();
        if node_count < replica_count {
            return Err(BootstrapError::TooFewNodes { replica_count, node_count }.into());
        }
        store.write(transaction.into_mutations().collect())?;

        let mut rows = Rows::new();
        create_reader().scan(&[], &[0xff], &mut |key, value| {
            rows.push((key.to_vec().into(), value.to_vec().into()));
            Ok(ScanStep::Next)
        })?;
        Ok((map, rows))
    }
}
