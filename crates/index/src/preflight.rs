//! What a client decides about a command before it sends it.

use std::borrow::Cow;

use groupstore_consensus::ExecuteError;
use groupstore_consensus::store::SpaceLevel;
use groupstore_types::{ShardId, codec};
use tokio::time::Instant;

use crate::apply::check_conditions;
use crate::protocol::{Command, Mutation};
use crate::queries::{FindOutcome, GetUpload, GetVersion};
use crate::rows::VersionRow;
use crate::{IndexClient, get_raft_group_id};

/// The fullest level at which a shard takes `command`, whatever the state of its object.
fn get_max_space_level(command: &Command) -> SpaceLevel {
    match command {
        Command::Mutate { mutation: Mutation::Delete | Mutation::DeleteVersion(_), .. } => {
            SpaceLevel::Low
        }
        Command::Mutate { mutation: Mutation::AbortUpload(_), .. }
        | Command::ProtectChunk { .. } => SpaceLevel::Low,
        Command::Mutate { .. }
        | Command::WithMinTime { .. }
        | Command::AppendChunk { .. }
        | Command::AppendUnits { .. }
        | Command::MoveInlineChunk { .. }
        | Command::ReserveVersion { .. }
        | Command::StoreDataKey(_) => SpaceLevel::Normal,
        Command::AbortBlob(_)
        | Command::DiscardBlob(_)
        | Command::AdvanceBucket { .. }
        | Command::ExpireObjects { .. }
        | Command::Expire { .. }
        | Command::EraseVersions { .. }
        | Command::Erase { .. }
        | Command::ExpireErasures { .. }
        | Command::ConfigureBucket { .. }
        | Command::CountObjects
        | Command::Reconciliation(_)
        | Command::FinishTasks(_)
        | Command::Clean { .. } => SpaceLevel::Critical,
        Command::Configure(_)
        | Command::Maintenance(_)
        | Command::RemoveUnreadable(_)
        | Command::RemoveAndReportUnreadable(_)
        | Command::Feed(_) => SpaceLevel::Exhausted,
    }
}

impl IndexClient {
    /// Returns what to send for `command`, or refuses it because the shard's disks, or those of its
    /// archive, are full.
    pub(crate) async fn prepare_command<'a>(
        &self,
        shard_id: ShardId,
        command: &'a Command,
        deadline: Instant,
    ) -> Result<Cow<'a, Command>, ExecuteError> {
        let group_id = get_raft_group_id(shard_id);
        let index_level = self.groups().get_space_level(group_id);
        let level = index_level.max(self.groups().get_archive_space_level());
        let max_level = get_max_space_level(command);
        let is_exempt = (level, max_level) == (SpaceLevel::Critical, SpaceLevel::Low)
            && Box::pin(self.adds_no_net_row(shard_id, command, deadline)).await?;
        if !is_exempt {
            index_level.check_at_most(max_level, group_id)?;
            if level > max_level {
                let reason = format!("the storage disks are full: archive_space_level={level:?}");
                return Err(ExecuteError::Unavailable { group_id, reason });
            }
        }
        // With more replicas, their clocks outvote a wrong one.
        if matches!(command, Command::Mutate { .. })
            && self.groups().get_replica_count(group_id) == 1
        {
            let unix_time_ms = self.groups().rpc_client().environment().system.get_unix_time_ms();
            let command = codec::encode(command);
            return Ok(Cow::Owned(Command::WithMinTime { unix_time_ms, command }));
        }
        Ok(Cow::Borrowed(command))
    }

    /// Whether a deletion would remove a row, or has its request record already.
    async fn adds_no_net_row(
        &self,
        shard_id: ShardId,
        command: &Command,
        deadline: Instant,
    ) -> Result<bool, ExecuteError> {
        let Command::Mutate { object, request, conditions, mutation } = command else {
            return Ok(false);
        };
        let removes_row = match mutation {
            Mutation::AbortUpload(upload_id) => {
                let object = object.clone();
                let upload_id = *upload_id;
                let query = GetUpload { object, upload_id, first_part_number: 0, max_parts: 0 };
                self.query(shard_id, query, deadline).await?.is_ok()
            }
            &Mutation::DeleteVersion(version_id) => {
                let query = GetVersion { object: object.clone(), version_id: Some(version_id) };
                (self.query(shard_id, query, deadline).await?)
                    .is_ok_and(|row| check_conditions(conditions, row.as_object()).is_ok())
            }
            // Deleting a versioned object keeps its row, and adds a marker.
            _ => {
                let query = GetVersion { object: object.clone(), version_id: None };
                let row = self.query(shard_id, query, deadline).await?;
                row.ok().and_then(VersionRow::into_object).is_some_and(|row| {
                    row.version.is_none() && check_conditions(conditions, Some(&row)).is_ok()
                })
            }
        };
        let query = FindOutcome { object: object.clone(), request: *request };
        Ok(removes_row || self.query(shard_id, query, deadline).await?.is_some())
    }
}
