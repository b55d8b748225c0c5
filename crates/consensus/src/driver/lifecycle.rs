//! Creates and destroys replicas.
//!
//! Destroying a replica is a rollback to the empty state, so the rejoin rule makes it safe to
//! create the replica again. Each one has a random incarnation, which keeps it from replaying a
//! predecessor's log records. A tombstone keeps a repeated bootstrap from founding the group anew.

use std::io;

use super::Driver;
use crate::events::{Confirmation, Event};
use crate::keyspace::{RaftGroupMeta, RowPrefix, encode_tombstone_key, list_destruction_mutations};
use crate::protocol::DestroyReplica;
use crate::recovery::ImportRows;
use crate::replica::Replica;
use crate::replica_log::ReplicaLog;
use crate::shared_log::reconcile_with_store;
use crate::snapshot::{ChunkId, stage_rows};
use crate::store::Store;
use crate::{MAX_RAFT_GROUP_COUNT, RaftGroupId};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Transition {
    Importing { next_chunk: ChunkId },
    Creating,
    Destroying,
}

/// Writes `meta`, and returns the event that starts its replica.
fn store_new_replica(
    store: &dyn Store,
    group_id: RaftGroupId,
    meta: RaftGroupMeta,
    confirmation: Option<Confirmation>,
) -> io::Result<Option<Event>> {
    store.write(vec![meta.to_mutation(group_id)])?;
    Ok(Some(Event::ReplicaCreated(group_id, Box::new(meta), confirmation)))
}

impl Driver {
    pub(super) fn start_replica(
        &mut self,
        group_id: RaftGroupId,
        meta: &RaftGroupMeta,
    ) -> io::Result<()> {
        let mut log = ReplicaLog::new(meta);
        reconcile_with_store(group_id, &mut log)?;
        self.replicas.insert(group_id, Replica::new(&self.context, group_id, log)?);
        Ok(())
    }

    pub(super) fn finish_transition(
        &mut self,
        group_id: RaftGroupId,
        confirmation: Option<Confirmation>,
    ) {
        self.transitions.remove(&group_id);
        confirmation.map(|confirmation| confirmation.send(()));
    }

    fn create_empty_meta(&self) -> RaftGroupMeta {
        RaftGroupMeta {
            incarnation: self.context.environment.generate_bytes(),
            ..RaftGroupMeta::default()
        }
    }

    /// Creates a replica that gets its rows and its membership from a snapshot.
    pub(super) fn create_empty_replica(&mut self, group_id: RaftGroupId) {
        if usize::from(group_id.0) < MAX_RAFT_GROUP_COUNT
            && matches!(self.transitions.get(&group_id), None | Some(Transition::Importing { .. }))
        {
            self.transitions.insert(group_id, Transition::Creating);
            let meta = self.create_empty_meta();
            let create = move |store: &dyn Store| store_new_replica(store, group_id, meta, None);
            self.context.apply_pool.submit_task(group_id, create);
        }
    }

    /// Stores initial rows of a new group, and after the last chunk creates its replica.
    pub fn import_rows(&mut self, request: ImportRows, confirmation: Confirmation) {
        let ImportRows { group_id, chunk_id, rows, initial_state } = request;
        let next_chunk = match self.transitions.get(&group_id) {
            _ if self.replicas.get(group_id).is_some() => return,
            None => None,
            Some(Transition::Importing { next_chunk }) => Some(*next_chunk),
            Some(_) => return,
        };
        if !chunk_id.is_expected(next_chunk) || usize::from(group_id.0) >= MAX_RAFT_GROUP_COUNT {
            return;
        }
        let meta = initial_state.map(|state| RaftGroupMeta {
            incarnation: self.context.environment.generate_bytes(),
            ..state.to_meta()
        });
        if meta.as_ref().is_some_and(|meta| !meta.membership.is_valid()) {
            return;
        }
        let importing = Transition::Importing { next_chunk: chunk_id.get_next() };
        self.transitions
            .insert(group_id, if meta.is_some() { Transition::Creating } else { importing });
        self.context.apply_pool.submit_task(group_id, move |store| {
            if store.get(&encode_tombstone_key(group_id))?.is_some() {
                return Ok(meta.map(|_| Event::TransitionEnded(group_id, None)));
            }
            stage_rows(store, RowPrefix::new(group_id, 0), chunk_id, rows)?;
            let Some(meta) = meta else {
                confirmation.send(()).ok();
                return Ok(None);
            };
            store_new_replica(store, group_id, meta, Some(confirmation))
        });
    }

    pub fn destroy_replica(&mut self, request: DestroyReplica, confirmation: Confirmation) {
        let group_id = request.group_id;
        let Some(replica) = self.replicas.get(group_id) else {
            if !self.transitions.contains_key(&group_id) {
                confirmation.send(()).ok();
            }
            return;
        };
        let membership = &replica.log().membership;
        let is_member = membership.index >= request.membership_index
            && membership.contains(self.context.node_id);
        if is_member || replica.leader_term().is_some() || replica.has_running_effects() {
            return;
        }
        tracing::info!(group_id = group_id.0, "destroying the replica");
        self.replicas.remove(group_id);
        self.context.is_epoch_outdated = true;
        self.transitions.insert(group_id, Transition::Destroying);
        self.context.apply_pool.submit_task(group_id, move |store| {
            store.write(list_destruction_mutations(group_id))?;
            Ok(Some(Event::TransitionEnded(group_id, Some(confirmation))))
        });
    }
}
