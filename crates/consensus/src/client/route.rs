//! Finds and remembers one group's leader.
//!
//! Invariant: at most one search per group runs at a time. All callers wait for it, so the
//! traffic during a failover does not grow with the number of waiting requests.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use groupstore_rpc::Client;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use crate::RaftGroupId;
use crate::protocol::{FindLeader, LeaderAnswer};

const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(4);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Debug, PartialEq, Eq)]
pub struct Leader {
    pub address: String,
    term: u64,
}

#[derive(Default)]
struct State {
    addresses: Vec<String>,
    leader: Option<Arc<Leader>>,
    is_searching: bool,
}

#[derive(Clone)]
pub struct Route {
    client: Client,
    group_id: RaftGroupId,
    state: watch::Sender<State>,
}

impl Route {
    pub fn new(client: Client, group_id: RaftGroupId) -> Self {
        Self { client, group_id, state: watch::Sender::default() }
    }

    pub fn set_addresses(&self, addresses: Vec<String>) {
        self.state.send_if_modified(|state| {
            std::mem::replace(&mut state.addresses, addresses) != state.addresses
        });
    }

    /// Returns `None` at `deadline`, or at once if no replica is known.
    pub async fn wait_for_leader(&self, deadline: Instant) -> Option<Arc<Leader>> {
        {
            let state = self.state.borrow();
            if state.leader.is_some() || state.addresses.is_empty() {
                return state.leader.clone();
            }
        }
        Box::pin(timeout_at(deadline, self.search_until(|_| true))).await.ok()
    }

    /// Returns once another node is known to lead, even if `leader` itself never answers.
    pub async fn wait_for_successor(&self, leader: &Leader) {
        self.search_until(|found| found.address != leader.address).await;
    }

    /// Forgets `failed`, unless another caller already has.
    pub fn invalidate_leader(&self, failed: &Arc<Leader>) {
        self.state.send_if_modified(|state| {
            state.leader.take_if(|leader| Arc::ptr_eq(leader, failed)).is_some()
        });
    }

    async fn search_until(&self, is_expected: impl Fn(&Leader) -> bool) -> Arc<Leader> {
        let mut updates = self.state.subscribe();
        loop {
            let leader = updates.borrow_and_update().leader.clone();
            if let Some(leader) = leader.filter(|leader| is_expected(leader)) {
                return leader;
            }
            self.state.send_if_modified(|state| {
                if !std::mem::replace(&mut state.is_searching, true) {
                    tokio::spawn(self.clone().run_search(state.addresses.clone()));
                }
                false
            });
            updates.changed().await.expect("this route holds the sender");
        }
    }

    /// Ends when it finds a new leader, when the addresses change, or after its timeout.
    async fn run_search(self, addresses: Vec<String>) {
        let deadline = Instant::now() + SEARCH_TIMEOUT;
        let mut polls: FuturesUnordered<_> =
            addresses.iter().map(|address| self.poll_replica(address, deadline)).collect();
        let mut updates = self.state.subscribe();
        let found = tokio::select! {
            biased;
            Some(leader) = polls.next() => Some(Arc::new(leader)),
            _ = updates.wait_for(|state| state.addresses != addresses) => None,
            _ = tokio::time::sleep_until(deadline) => None,
        };
        self.state.send_modify(|state| {
            state.is_searching = false;
            state.leader = found.or(state.leader.take());
        });
    }

    async fn poll_replica(&self, address: &str, deadline: Instant) -> Leader {
        let mut interval = MIN_POLL_INTERVAL;
        loop {
            if let Some(found) = self.ask_for_leader(address.to_owned(), deadline).await
                && self.state.borrow().leader.as_ref().is_none_or(|known| found.term > known.term)
            {
                return found;
            }
            sleep(interval).await;
            interval = MAX_POLL_INTERVAL.min(interval * 5 / 4);
        }
    }

    /// Follows a redirection only to a node that is not polled anyway.
    async fn ask_for_leader(&self, mut address: String, deadline: Instant) -> Option<Leader> {
        let request = FindLeader { group_id: self.group_id };
        for _ in 0..2 {
            match self.client.call(&address, &request, deadline).await.ok()?? {
                LeaderAnswer::Leading { term } => return Some(Leader { address, term }),
                LeaderAnswer::Following { leader_address } => address = leader_address,
            }
            if self.state.borrow().addresses.contains(&address) {
                break;
            }
        }
        None
    }
}
