//! Changes a shard's rows of unreadable and damaged chunks.
//!
//! A command puts its chunks' keys into the shard's log, even if it changes nothing, and a worker may
//! have listed those chunks long before.
//!
//! Invariant: a worker sends such a command only under a
//! [`CopyGuard`](crate::running_copies::CopyGuard), and names a deleted chunk only to change a row
//! that a lookup under that guard has found.

use futures::future::try_join_all;
use groupstore_index::maintenance::{ChunkPresence, Command, DamageChange, Query};
use groupstore_types::{ChunkOwner, ShardId};

use crate::context::Context;
use crate::error::Result;

impl Context {
    /// Adds `owners` to the chunks that `status` reports as unreadable, or removes them.
    pub async fn set_unreadable(&self, owners: Vec<ChunkOwner>, is_unreadable: bool) -> Result {
        let changes = owners.into_iter().map(|owner| (owner, ())).collect();
        let shards = self.index.group_by_shard(changes, |(owner, ())| owner);
        let create_command = |changes: Vec<_>| {
            let owners = changes.into_iter().map(|(owner, ())| owner).collect();
            Command::SetUnreadable { owners, is_unreadable }
        };
        let commands = shards.into_iter().map(|(shard_id, changes)| {
            self.send_current_changes(shard_id, changes, |()| is_unreadable, create_command)
        });
        try_join_all(commands).await.map(drop)
    }

    pub async fn change_damage(
        &self,
        shard_id: ShardId,
        changes: Vec<(ChunkOwner, DamageChange)>,
    ) -> Result {
        let adds_row =
            |change: &_| matches!(change, DamageChange::Add { .. } | DamageChange::AddFound(_));
        self.send_current_changes(shard_id, changes, adds_row, Command::ChangeDamage).await
    }

    async fn send_current_changes<T>(
        &self,
        shard_id: ShardId,
        changes: Vec<(ChunkOwner, T)>,
        adds_row: impl Fn(&T) -> bool,
        create_command: impl FnOnce(Vec<(ChunkOwner, T)>) -> Command,
    ) -> Result {
        if changes.is_empty() {
            return Ok(());
        }
        let _guard = self.running_copies.start_copy();
        let query = Query::FindPresence(changes.iter().map(|(owner, _)| owner.clone()).collect());
        let presences: Vec<ChunkPresence> = self.index.run_query(shard_id, query).await?;
        let current_changes = Vec::from_iter(changes.into_iter().zip(presences).filter_map(
            |((owner, change), presence)| {
                let is_current = match presence {
                    ChunkPresence::Stored => true,
                    ChunkPresence::OnlyInDefectRows => !adds_row(&change),
                    ChunkPresence::Absent => false,
                };
                is_current.then_some((owner, change))
            },
        ));
        match current_changes.is_empty() {
            true => Ok(()),
            false => self.index.run_command(shard_id, create_command(current_changes)).await,
        }
    }
}
