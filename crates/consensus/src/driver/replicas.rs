//! A node's replicas, and which of them need a tick or have had an event.

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::Instant;

use crate::RaftGroupId;
use crate::context::Context;
use crate::replica::Replica;

#[derive(Default)]
pub struct Replicas {
    replicas: BTreeMap<RaftGroupId, Box<Replica>>,
    /// The groups that are not quiescent.
    awake_ids: BTreeSet<RaftGroupId>,
    /// The groups that had an event in this iteration, possibly repeated.
    active_ids: Vec<RaftGroupId>,
    tick_count: u64,
}

impl Replicas {
    pub fn insert(&mut self, group_id: RaftGroupId, replica: Replica) {
        self.replicas.insert(group_id, Box::new(replica));
        self.awake_ids.insert(group_id);
        self.active_ids.push(group_id);
    }

    pub fn remove(&mut self, group_id: RaftGroupId) {
        self.replicas.remove(&group_id);
        self.awake_ids.remove(&group_id);
    }

    pub fn get_count(&self) -> usize {
        self.replicas.len()
    }

    pub fn get(&self, group_id: RaftGroupId) -> Option<&Replica> {
        self.replicas.get(&group_id).map(Box::as_ref)
    }

    pub fn list_all(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.values().map(Box::as_ref)
    }

    /// Includes every replica that has work, or that waits for something.
    pub fn list_awake(&self) -> impl Iterator<Item = &Replica> {
        self.awake_ids.iter().map(|group_id| &*self.replicas[group_id])
    }

    /// Wakes the replica, and advances it at the end of this iteration.
    pub fn activate(&mut self, group_id: RaftGroupId) -> Option<&mut Replica> {
        let replica = self.replicas.get_mut(&group_id)?;
        if replica.wake(self.tick_count) {
            self.awake_ids.insert(group_id);
        }
        self.active_ids.push(group_id);
        Some(replica)
    }

    /// Like [`Self::activate`] for all replicas.
    pub fn activate_all(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.wake_all();
        self.active_ids.extend(self.replicas.keys());
        self.replicas.values_mut().map(Box::as_mut)
    }

    /// Makes every replica check at the next tick whether it is still steady.
    pub fn wake_all(&mut self) {
        if self.awake_ids.len() < self.replicas.len() {
            for (group_id, replica) in &mut self.replicas {
                self.awake_ids.extend(replica.wake(self.tick_count).then_some(*group_id));
            }
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        self.tick_count = context.tick_count;
        let now = Instant::now();
        self.awake_ids.retain(|group_id| {
            let replica = self.replicas.get_mut(group_id).expect("an awake replica exists");
            let needs_advance = replica.tick(context, now);
            self.active_ids.extend(needs_advance.then_some(*group_id));
            needs_advance || !replica.try_quiesce(self.tick_count)
        });
    }

    /// Follows a tick, and visits the replicas that it found not steady.
    pub fn visit_unsteady(&mut self, mut visit: impl FnMut(&mut Replica)) {
        for group_id in &self.active_ids {
            self.replicas.entry(*group_id).and_modify(|replica| visit(replica));
        }
    }

    pub fn advance_active(&mut self, context: &mut Context) -> std::io::Result<()> {
        self.active_ids.sort_unstable();
        self.active_ids.dedup();
        for group_id in self.active_ids.drain(..) {
            if let Some(replica) = self.replicas.get_mut(&group_id) {
                replica.advance(context)?;
            }
        }
        Ok(())
    }
}
