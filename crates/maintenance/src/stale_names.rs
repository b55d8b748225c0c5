//! Removes the names of deleted objects from the shards' maintenance state, before an erasure.
//!
//! The shards' workers would do so too, but at their own pace.

use futures::future::try_join_all;
use groupstore_controller::ClusterMap;
use groupstore_index::maintenance::{ChunkDamage, Command, DamageChange, Query};
use groupstore_rpc::Client;
use groupstore_types::{Chunk, ChunkOwner, ShardId};

use crate::error::Result;
use crate::shard::ShardProgress;
use crate::{MaintenanceIndex, wait_for_running_copies};

impl MaintenanceIndex {
    /// Covers the unreadable chunks, the damaged chunks and the cursors of the repair scans.
    /// Returns once no worker can send another command about a removed row.
    pub async fn remove_stale_names(&self, client: &Client, map: &ClusterMap) -> Result {
        let removals = self.client.list_shards().map(|shard_id| async move {
            self.remove_stale_unreadable_rows(shard_id).await?;
            self.remove_stale_damage_rows(shard_id).await?;
            ShardProgress::refresh_cursors(self, shard_id).await
        });
        try_join_all(removals).await?;
        wait_for_running_copies(client, map).await
    }

    /// Returns those of `rows` whose chunks the shard no longer has.
    async fn select_deleted<T>(
        &self,
        shard_id: ShardId,
        rows: Vec<T>,
        get_owner: impl Fn(&T) -> &ChunkOwner,
    ) -> Result<Vec<T>> {
        let query = Query::FindChunks(rows.iter().map(get_owner).cloned().collect());
        let chunks: Vec<Option<Chunk>> = self.run_query(shard_id, query).await?;
        let rows = rows.into_iter().zip(chunks);
        Ok(rows.filter_map(|(row, chunk)| chunk.is_none().then_some(row)).collect())
    }

    async fn remove_stale_unreadable_rows(&self, shard_id: ShardId) -> Result {
        let mut after = None;
        loop {
            let owners: Vec<ChunkOwner> =
                self.run_query(shard_id, Query::ListUnreadable { after }).await?;
            let Some(last_owner) = owners.last() else { return Ok(()) };
            after = Some(last_owner.clone());
            let owners = self.select_deleted(shard_id, owners, |owner| owner).await?;
            if !owners.is_empty() {
                let command = Command::SetUnreadable { owners, is_unreadable: false };
                self.run_command(shard_id, command).await?;
            }
        }
    }

    async fn remove_stale_damage_rows(&self, shard_id: ShardId) -> Result {
        let mut after = None;
        loop {
            let rows: Vec<ChunkDamage> =
                self.run_query(shard_id, Query::ListDamage { after }).await?;
            let Some(last_row) = rows.last() else { return Ok(()) };
            after = Some(last_row.owner.clone());
            let rows = self.select_deleted(shard_id, rows, |row| &row.owner).await?;
            if !rows.is_empty() {
                let changes = (rows.into_iter())
                    .map(|row| (row.owner, DamageChange::Remove { found_count: row.found.len() }));
                self.run_command(shard_id, Command::ChangeDamage(changes.collect())).await?;
            }
        }
    }
}
