//! Decides which incoming messages reach `raft`, and corrects what it assumes about peers' disks.

use groupstore_runtime::warn_rate_limited;
use groupstore_types::NodeId;
use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};

use super::Replica;
use crate::context::Context;
use crate::health::{EpochPair, HealthReport};
use crate::messages::RaftGroupMessage;
use crate::transport::ReadProbeMessage;
use crate::wire::EntryId;

impl Replica {
    pub fn receive_message(
        &mut self,
        context: &mut Context,
        sender_id: NodeId,
        message: RaftGroupMessage,
    ) {
        match message {
            RaftGroupMessage::Handover(message) => {
                self.receive_handover_message(context, sender_id, message)
            }
            RaftGroupMessage::RejoinRequest(request) => {
                self.answer_rejoin_request(context, sender_id, request)
            }
            RaftGroupMessage::RejoinAnswer(answer) => {
                self.record_rejoin_answer(context, sender_id, *answer)
            }
            RaftGroupMessage::Raft(message) => {
                match message.into_message(sender_id.0, context.node_id.0) {
                    Some(message) => self.receive_raft_message(context, message),
                    None => warn_rate_limited!(%sender_id, "ignored a malformed Raft message"),
                }
            }
            RaftGroupMessage::ReadProbe { term, round } => {
                self.answer_read_probe(context, sender_id, term, round)
            }
            RaftGroupMessage::Leading { term, epoch } => {
                if !self.is_silent() {
                    let epochs = self.record_leader_epoch(context, sender_id, term, epoch);
                    self.send_health_report(context, sender_id, epochs);
                }
            }
            RaftGroupMessage::ReadProbeResponse { round } => {
                self.reads.record_response(sender_id, round)
            }
            RaftGroupMessage::LeadershipOffer { leader_count } => {
                self.answer_leadership_offer(context, sender_id, leader_count)
            }
            RaftGroupMessage::LeadershipAcceptance => self.transfer_for_balance(sender_id),
            RaftGroupMessage::WriteSet(write_set) => self.receive_write_set(write_set),
            RaftGroupMessage::Health(report) => {
                self.health.record_report(sender_id, report);
                if report.is_rejoining {
                    self.probe_follower_log(sender_id);
                }
            }
        }
    }

    /// The answer promises only that no later term has been seen, so it waits for no sync.
    pub fn answer_read_probe(
        &self,
        context: &mut Context,
        sender_id: NodeId,
        term: u64,
        round: u64,
    ) {
        if !self.is_silent() && self.node.raft.term <= term {
            context.transport.queue_read_probe(ReadProbeMessage {
                group_id: self.group_id,
                recipient_id: sender_id,
                message: RaftGroupMessage::ReadProbeResponse { round },
                is_required: true,
            });
        }
    }

    fn receive_raft_message(&mut self, context: &mut Context, mut message: Message) {
        let sender_id = NodeId(message.from);
        let last_entry = EntryId { term: message.log_term, index: message.index };
        let term = message.term;
        let is_vote_request = matches!(
            message.msg_type,
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote
        );
        let sender = context.peers.get(sender_id);
        let is_sender_disconnected =
            sender.is_some_and(|peer| peer.has_just_disconnected(context.tick_count));
        let is_admitted = match message.msg_type {
            MessageType::MsgHeartbeat | MessageType::MsgRequestPreVote if self.is_silent() => {
                // An old or empty replica may not know the sender from its membership.
                return self.send_rejoin_requests(context, [sender_id]);
            }
            _ if self.is_silent() => false,
            // A dead leader's last messages would make this replica ignore the candidates.
            MessageType::MsgAppend | MessageType::MsgHeartbeat if is_sender_disconnected => false,
            MessageType::MsgHeartbeat => {
                message.commit = self.limit_heartbeat_commit(&message);
                true
            }
            MessageType::MsgAppend => !self.is_congested(),
            MessageType::MsgAppendResponse => {
                self.detect_regressed_follower(&message);
                // In this term, no follower can have more than its leader.
                message.reject
                    || Some(term) != self.leader_term
                    || message.index <= self.get_last_entry().index
            }
            MessageType::MsgHeartbeatResponse => !self.suspend_congested_follower(&message),
            _ if is_vote_request => {
                self.health.forget_epochs(sender_id);
                self.is_at_floor(last_entry)
            }
            MessageType::MsgRequestVoteResponse if self.durable_term < self.node.raft.term => {
                self.early_votes.insert(sender_id, message);
                return;
            }
            MessageType::MsgTimeoutNow => self.can_lead(context),
            _ => true,
        };
        if is_admitted && self.node.snap().is_none() {
            self.step_message(message);
        }
        if is_vote_request {
            self.react_to_candidate(context, sender_id, last_entry, term);
        }
    }

    pub(super) fn step_message(&mut self, message: Message) {
        if let Err(error) = self.node.step(message) {
            tracing::debug!(group_id = self.group_id.0, %error, "ignored a Raft message");
        }
        self.observe_leadership();
    }

    fn send_health_report(
        &self,
        context: &mut Context,
        leader_id: NodeId,
        epochs: Option<EpochPair>,
    ) {
        let report = HealthReport {
            peak_delay_ms: self.health.peak_delay_ms(),
            is_congested: self.is_congested(),
            can_lead: self.can_lead(context) && !context.is_degraded,
            is_rejoining: self.is_rejoining(),
            leader_count: context.leader_count,
            epochs,
        };
        context.transport.queue_message(self.group_id, leader_id, RaftGroupMessage::Health(report));
    }

    /// `raft` resends entries for every heartbeat response, so a congested follower's response
    /// only marks it as active. Returns whether it was one.
    fn suspend_congested_follower(&mut self, response: &Message) -> bool {
        let report = self.health.get_report(NodeId(response.from));
        let is_congested = Some(response.term) == self.leader_term
            && report.is_some_and(|report| report.is_congested);
        if is_congested && let Some(progress) = self.node.raft.mut_prs().get_mut(response.from) {
            progress.recent_active = true;
        }
        is_congested
    }

    /// A heartbeat's commit index assumes that this log still holds what it once acknowledged.
    /// After a rollback, only an entry of the leader's own term proves that the logs match.
    fn limit_heartbeat_commit(&self, heartbeat: &Message) -> u64 {
        let log = &self.node.raft.raft_log;
        let index = heartbeat.commit.min(log.last_index());
        if log.match_term(index, heartbeat.term) { index } else { 0 }
    }

    /// `raft` sends nothing to a follower that has acknowledged the whole log. One that has lost
    /// entries rejects this empty append.
    fn probe_follower_log(&mut self, follower_id: NodeId) {
        let raft = &mut self.node.raft;
        let last_index = raft.raft_log.last_index();
        if self.leader_term.is_some()
            && raft.prs().get(follower_id.0).is_some_and(|progress| progress.matched == last_index)
        {
            raft.send_append(follower_id.0);
        }
    }

    /// `raft` ignores a rejection of what a follower has acknowledged, and would never repair it.
    fn detect_regressed_follower(&mut self, response: &Message) {
        if response.reject
            && Some(response.term) == self.leader_term
            && let Some(progress) = self.node.raft.mut_prs().get_mut(response.from)
            && response.index <= progress.matched
            && progress.state != ProgressState::Snapshot
        {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = response.index + 1;
        }
    }
}
