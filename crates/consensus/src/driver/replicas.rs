//! A node's replicas, and which of them need a tick or have had an event.

use std::collections::BTreeSet;

use groupstore_types::codec;
use tokio::time::Instant;

use crate::RaftGroupId;
use crate::context::Context;
use crate::pending_read::PendingRead;
use crate::proposals::Call;
use crate::protocol::{MergedQuery, Operation, RaftGroupError};
use crate::replica::Replica;

/// Indexed by group ID.
#[derive(Default)]
struct ReplicaTable(Vec<Option<Box<Replica>>>);

impl ReplicaTable {
    fn get_mut(&mut self, group_id: RaftGroupId) -> Option<&mut Replica> {
        self.0.get_mut(usize::from(group_id.0))?.as_deref_mut()
    }

    fn list_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.0.iter_mut().flatten().map(Box::as_mut)
    }

    fn set_slot(&mut self, group_id: RaftGroupId, replica: Option<Box<Replica>>) {
        let index = usize::from(group_id.0);
        self.0.resize_with(self.0.len().max(index + 1), || None);
        self.0[index] = replica;
    }
}

#[derive(Default)]
pub struct Replicas {
    table: ReplicaTable,
    replica_count: usize,
    /// The groups that are not quiescent.
    awake_ids: BTreeSet<RaftGroupId>,
    /// The groups that had an event in this iteration, possibly repeated.
    active_ids: Vec<RaftGroupId>,
    tick_count: u64,
}

impl Replicas {
    pub fn insert(&mut self, group_id: RaftGroupId, replica: Replica) {
        self.table.set_slot(group_id, Some(Box::new(replica)));
        self.replica_count = self.list_all().count();
        self.awake_ids.insert(group_id);
        self.active_ids.push(group_id);
    }

    pub fn remove(&mut self, group_id: RaftGroupId) {
        self.table.set_slot(group_id, None);
        self.replica_count = self.list_all().count();
        self.awake_ids.remove(&group_id);
    }

    pub fn get_count(&self) -> usize {
        self.replica_count
    }

    pub fn get(&self, group_id: RaftGroupId) -> Option<&Replica> {
        self.table.0.get(usize::from(group_id.0))?.as_deref()
    }

    pub fn list_all(&self) -> impl Iterator<Item = &Replica> {
        self.table.0.iter().flatten().map(Box::as_ref)
    }

    /// Includes every replica that has work, or that waits for something.
    pub fn list_awake(&self) -> impl Iterator<Item = &Replica> {
        self.awake_ids.iter().filter_map(|group_id| self.get(*group_id))
    }

    /// Wakes the replica, and advances it at the end of this iteration.
    pub fn activate(&mut self, group_id: RaftGroupId) -> Option<&mut Replica> {
        let replica = self.table.get_mut(group_id)?;
        if replica.wake(self.tick_count) {
            self.awake_ids.insert(group_id);
        }
        self.active_ids.push(group_id);
        Some(replica)
    }

    pub fn accept_call(&mut self, context: &mut Context, group_id: RaftGroupId, call: Call) {
        if call.operation == Operation::MergedQuery {
            return self.accept_merged_query(group_id, call);
        }
        match self.activate(group_id) {
            Some(replica) => replica.accept_call(context, call),
            None => call.complete(Err(RaftGroupError::NotLeader)),
        }
    }

    fn accept_merged_query(&mut self, group_id: RaftGroupId, mut call: Call) {
        let input = call.input.clone();
        let MergedQuery { other_group_ids, query } = match codec::decode(&input) {
            Ok(query) => query,
            Err(error) => {
                return call.complete(Err(RaftGroupError::QueryFailed(error.to_string())));
            }
        };
        call.input = input.slice_ref(query);
        let reads = PendingRead::split_call(call, 1 + other_group_ids.len());
        for (group_id, read) in std::iter::once(group_id).chain(other_group_ids).zip(reads) {
            match self.activate(group_id) {
                Some(replica) => replica.accept_read(read),
                None => return read.fail(RaftGroupError::NotLeader),
            }
        }
    }

    /// Like [`Self::activate`] for all replicas.
    pub fn activate_all(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.wake_all();
        self.active_ids.extend(&self.awake_ids);
        self.table.list_mut()
    }

    /// Makes every replica check at the next tick whether it is still steady.
    pub fn wake_all(&mut self) {
        if self.awake_ids.len() < self.replica_count {
            for replica in self.table.list_mut() {
                self.awake_ids.extend(replica.wake(self.tick_count).then_some(replica.group_id));
            }
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        self.tick_count = context.tick_count;
        let now = Instant::now();
        self.awake_ids.retain(|group_id| {
            let replica = self.table.get_mut(*group_id).expect("an awake replica exists");
            let needs_advance = replica.tick(context, now);
            self.active_ids.extend(needs_advance.then_some(*group_id));
            needs_advance || !replica.try_quiesce(self.tick_count)
        });
    }

    /// Follows a tick, and visits the replicas that it found not steady.
    pub fn visit_unsteady(&mut self, mut visit: impl FnMut(&mut Replica)) {
        for group_id in &self.active_ids {
            self.table.get_mut(*group_id).map(&mut visit);
        }
    }

    pub fn advance_active(&mut self, context: &mut Context) -> std::io::Result<()> {
        self.active_ids.sort_unstable();
        self.active_ids.dedup();
        for group_id in self.active_ids.drain(..) {
            if let Some(replica) = self.table.get_mut(group_id) {
                replica.advance(context)?;
            }
        }
        Ok(())
    }
}
