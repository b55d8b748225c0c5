//! Receives a snapshot: stages its rows, and installs them if `raft` accepts the last chunk.

use groupstore_rpc::Responder;
use groupstore_runtime::warn_rate_limited;
use tokio::time::Instant;

use super::Replica;
use crate::context::Context;
use crate::events::{Confirmation, Event, RaftGroupEvent};
use crate::keyspace::RaftGroupMeta;
use crate::snapshot::{self, SnapshotChunk};

impl Replica {
    pub(super) fn receive_snapshot_chunk(
        &mut self,
        context: &mut Context,
        chunk: SnapshotChunk,
        responder: Responder<SnapshotChunk>,
    ) {
        let is_current =
            chunk.recipient_id == context.node_id.0 && chunk.term >= self.node.raft.term;
        let is_ready = !self.is_silent() && self.node.snap().is_none();
        if !is_current
            || !is_ready
            || !chunk.is_valid()
            || !chunk.id.is_expected(self.next_snapshot_chunk)
        {
            return responder.respond(&false);
        }
        // A group that fits in one chunk, such as the controller, is always accepted.
        if chunk.is_full() && !context.budget.accepts_snapshots() {
            warn_rate_limited!(group_id = self.group_id.0, "refusing a snapshot: the disk is full");
            if self.next_snapshot_chunk.is_some() {
                self.discard_staged_rows(context, None);
            }
            return responder.respond(&false);
        }
        self.next_snapshot_chunk = Some(chunk.id.get_next());
        self.snapshot_chunk_time = Instant::now();
        if let Some(message) = chunk.to_raft_message() {
            self.custodian.discard_floors();
            self.step_message(message);
            self.is_installing_snapshot = self.node.snap().is_some();
        }
        let group_id = self.group_id;
        let is_accepted = self.is_installing_snapshot;
        context.apply_pool.submit_task(group_id, move |store| {
            let local = RaftGroupMeta::load(store, group_id)?;
            let staging = local.get_staging_prefix(group_id);
            snapshot::stage_rows(store, staging, chunk.id, chunk.rows)?;
            responder.respond(&true);
            match chunk.meta {
                Some(meta) if is_accepted => {
                    let meta = snapshot::install_snapshot(store, group_id, &local, meta)?;
                    Ok(Some(Event::Group(
                        group_id,
                        RaftGroupEvent::SnapshotInstalled(Box::new(meta)),
                    )))
                }
                Some(_) => store.write(vec![staging.to_deletion()]).map(|()| None),
                None => Ok(None),
            }
        });
    }

    /// Deletes the rows of a transfer that its sender gave up, or that a restart interrupted.
    pub fn discard_abandoned_snapshot(
        &mut self,
        context: &mut Context,
        confirmation: Confirmation,
    ) {
        if self.next_snapshot_chunk.is_none()
            || self.snapshot_chunk_time.elapsed() >= snapshot::CHUNK_TIMEOUT
        {
            self.discard_staged_rows(context, Some(confirmation));
        }
    }

    fn discard_staged_rows(&mut self, context: &mut Context, confirmation: Option<Confirmation>) {
        self.next_snapshot_chunk = None;
        let group_id = self.group_id;
        context.apply_pool.submit_task(group_id, move |store| {
            let staging = RaftGroupMeta::load(store, group_id)?.get_staging_prefix(group_id);
            store.write(snapshot::list_cleanup_mutations(store, staging)?)?;
            confirmation.map(|confirmation| confirmation.send(()));
            Ok(None)
        });
    }

    pub(super) fn finish_snapshot_installation(
        &mut self,
        RaftGroupMeta { applied, membership, generation, .. }: RaftGroupMeta,
    ) {
        tracing::info!(group_id = self.group_id.0, ?applied, "installed a snapshot");
        self.is_installing_snapshot = false;
        self.scanned_index = applied.index;
        self.submitted_index = applied.index;
        self.durable_membership = membership.clone();
        let log = self.log_mut();
        log.reset(applied);
        log.applied = applied;
        log.generation = generation;
        log.membership = membership;
    }
}
