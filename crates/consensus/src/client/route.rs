//! Finds and remembers one group's leader.
//!
//! Invariant: at most one search per group runs at a time. All callers wait for it, so the
//! traffic during a failover does not grow with the number of waiting requests.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use groupstore_rpc::Client;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::RaftGroupId;
use crate::protocol::{FindLeader, LeaderAnswer};

const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(25);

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

pub struct Route {
    client: Client,
    group_id: RaftGroupId,
    state: Mutex<State>,
    search_ended: Notify,
    addresses_changed: Notify,
}

impl Route {
    pub fn new(client: Client, group_id: RaftGroupId) -> Arc<Self> {
        let [search_ended, addresses_changed] = Default::default();
        Arc::new(Self {
            client,
            group_id,
            state: Mutex::default(),
            search_ended,
            addresses_changed,
        })
    }

    pub fn set_addresses(&self, addresses: Vec<String>) {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.addresses, addresses) != state.addresses {
            self.addresses_changed.notify_waiters();
        }
    }

    pub fn get_address_count(&self) -> usize {
        self.state.lock().addresses.len()
    }

    pub fn get_leader(&self) -> Option<Arc<Leader>> {
        self.state.lock().leader.clone()
    }

    /// Returns `None` at `deadline`, or at once if no replica is known.
    pub async fn wait_for_leader(self: &Arc<Self>, deadline: Instant) -> Option<Arc<Leader>> {
        {
            let state = self.state.lock();
            if state.leader.is_some() || state.addresses.is_empty() {
                return state.leader.clone();
            }
        }
        Box::pin(timeout_at(deadline, self.search_until(|_| true))).await.ok()
    }

    /// Returns once another node is known to lead, even if `address` itself never answers.
    pub async fn wait_for_successor(self: &Arc<Self>, address: &str) {
        self.search_until(|found| found.address != address).await;
    }

    /// Forgets `failed`, unless another caller already has.
    pub fn invalidate_leader(&self, failed: &Arc<Leader>) {
        self.state.lock().leader.take_if(|leader| Arc::ptr_eq(leader, failed));
    }

    async fn search_until(self: &Arc<Self>, is_expected: impl Fn(&Leader) -> bool) -> Arc<Leader> {
        loop {
            let search_ended = self.search_ended.notified();
            {
                let mut state = self.state.lock();
                if let Some(leader) = state.leader.as_ref().filter(|leader| is_expected(leader)) {
                    return leader.clone();
                }
                if !std::mem::replace(&mut state.is_searching, true) {
                    tokio::spawn(self.clone().run_search());
                }
            }
            search_ended.await;
        }
    }

    /// Ends when it finds a new leader, when the addresses change, or after its timeout.
    async fn run_search(self: Arc<Self>) {
        let deadline = Instant::now() + SEARCH_TIMEOUT;
        let addresses_changed = self.addresses_changed.notified();
        let addresses = self.state.lock().addresses.clone();
        let mut polls: FuturesUnordered<_> =
            addresses.iter().map(|address| self.poll_replica(address, deadline)).collect();
        let found = tokio::select! {
            biased;
            Some(leader) = polls.next() => Some(Arc::new(leader)),
            () = addresses_changed => None,
            () = sleep_until(deadline) => None,
        };
        let mut state = self.state.lock();
        state.is_searching = false;
        state.leader = found.or(state.leader.take());
        drop(state);
        self.search_ended.notify_waiters();
    }

    async fn poll_replica(&self, address: &str, deadline: Instant) -> Leader {
        let get_known_term = || self.state.lock().leader.as_ref().map_or(0, |known| known.term);
        // The first request does not wait, so that a redirection is followed at once.
        let mut wait_after_term = None;
        loop {
            let next_poll =
                Instant::now() + MIN_POLL_INTERVAL * u32::from(wait_after_term.is_some());
            let request = FindLeader { group_id: self.group_id, wait_after_term };
            if let Some(found) = self.ask_for_leader(address.to_owned(), request, deadline).await
                && found.term > get_known_term()
            {
                return found;
            }
            sleep_until(next_poll).await;
            wait_after_term = Some(get_known_term());
        }
    }

    /// Follows a redirection only to a node that is not polled anyway.
    async fn ask_for_leader(
        &self,
        mut address: String,
        mut request: FindLeader,
        deadline: Instant,
    ) -> Option<Leader> {
        for _ in 0..2 {
            match self.client.call(&address, &request, deadline).await.ok()?? {
                LeaderAnswer::Leading { term } => return Some(Leader { address, term }),
                LeaderAnswer::Following { leader_address } => address = leader_address,
            }
            if self.state.lock().addresses.contains(&address) {
                break;
            }
            request.wait_after_term = None;
        }
        None
    }
}
