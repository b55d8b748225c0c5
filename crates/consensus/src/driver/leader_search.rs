//! Answers clients that look for a group's leader.
//!
//! A waiting request is answered as soon as the local replica leads, so a client learns of an
//! election at once, and polls rarely.

use std::time::Duration;

use groupstore_rpc::Responder;
use tokio::time::Instant;

use super::Driver;
use crate::protocol::{FindLeader, LeaderAnswer};

const MAX_WAIT: Duration = Duration::from_millis(200);
const MAX_WAITING_REQUESTS: usize = 1 << 16;

pub struct LeaderRequest {
    message: FindLeader,
    responder: Responder<FindLeader>,
    deadline: Instant,
}

impl Driver {
    fn find_leader(&self, request: &FindLeader) -> Option<LeaderAnswer> {
        let replica = self.replicas.get(request.group_id)?;
        Some(match replica.leader_term() {
            Some(term) => LeaderAnswer::Leading { term },
            None => {
                let address = self.context.transport.addresses.get(&replica.get_leader_id()?)?;
                LeaderAnswer::Following { leader_address: address.clone() }
            }
        })
    }

    fn is_answerable(&self, request: &FindLeader) -> bool {
        let leader_term =
            self.replicas.get(request.group_id).and_then(|replica| replica.leader_term());
        request.wait_after_term.is_none_or(|term| leader_term > Some(term))
    }

    pub fn accept_leader_request(&mut self, message: FindLeader, responder: Responder<FindLeader>) {
        if self.is_answerable(&message) || self.leader_requests.len() >= MAX_WAITING_REQUESTS {
            return responder.respond(&self.find_leader(&message));
        }
        let deadline = Instant::now() + MAX_WAIT;
        self.leader_requests.push(LeaderRequest { message, responder, deadline });
    }

    pub(super) fn answer_leader_requests(&mut self) {
        let now = Instant::now();
        let mut requests = std::mem::take(&mut self.leader_requests);
        let is_due = |request: &mut LeaderRequest| {
            request.deadline <= now || self.is_answerable(&request.message)
        };
        for LeaderRequest { message, responder, .. } in requests.extract_if(.., is_due) {
            responder.respond(&self.find_leader(&message));
        }
        self.leader_requests = requests;
    }
}
