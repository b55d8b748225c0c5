//! Runs one pass of each kind at a time, and the store's optional compactions beside them.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use groupstore_rpc::{Request, Router};
use groupstore_runtime::problems::{clear_problem, raise_problem};
use groupstore_runtime::{Environment, metrics, warn_rate_limited};
use groupstore_types::{NodeId, codec};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::ConsensusNode;
use crate::keyspace::encode_pass_key;
use crate::protocol::Operation;
use crate::store::passes::{PassKind, PassStatus, PassTrigger, RunStorePass};
use crate::store::{Mutation, Store, StoreTask, TaskStep};
use crate::{CorruptionError, RaftGroupClient, RaftGroupId};

const KINDS: [PassKind; 2] = [PassKind::Verify, PassKind::Erase];
const MAX_REQUEST_ID_COUNT: usize = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const READ_INDEX_TIMEOUT: Duration = Duration::from_secs(5);
/// A pass that has been blocked for this long is a problem in `status`.
const PROBLEM_DELAY: Duration = Duration::from_secs(60);
const PROBLEM_NAME: &str = "index_pass_blocked";

struct PassRequest {
    request_id: u64,
    required_number: u64,
}

/// The passes of one kind. They are numbered from 1 at each start of the node.
#[derive(Default)]
struct PassState {
    started_number: u64,
    finished_number: u64,
    required_number: u64,
    /// When the last finished pass began, also before a restart.
    finished_start_unix_ms: Option<u64>,
    /// The recent ones, newest first.
    requests: VecDeque<PassRequest>,
    done_bytes: u64,
    total_bytes: u64,
    blocker: Option<String>,
    blocked_since: Option<Instant>,
}

impl PassState {
    /// The number of the first pass that satisfies `trigger`.
    fn find_required_number(&mut self, trigger: PassTrigger, unix_time_ms: u64) -> u64 {
        match trigger {
            PassTrigger::Periodic { max_age } => {
                // A step of the clock in either direction makes a pass due.
                let is_recent = |start_unix_ms: u64| {
                    Duration::from_millis(start_unix_ms.abs_diff(unix_time_ms)) <= max_age
                };
                self.finished_number
                    + u64::from(!self.finished_start_unix_ms.is_some_and(is_recent))
            }
            PassTrigger::Requested { request_id } => {
                let is_same = |request: &&PassRequest| request.request_id == request_id;
                if let Some(request) = self.requests.iter().find(is_same) {
                    return request.required_number;
                }
                let required_number = self.started_number + 1;
                self.requests.truncate(MAX_REQUEST_ID_COUNT - 1);
                self.requests.push_front(PassRequest { request_id, required_number });
                required_number
            }
        }
    }
}

pub enum HookStatus {
    Finished,
    InProgress,
}

/// Extends a pass to what else holds the node's rows. For an erasure, it receives the log index up
/// to which each local replica's deletions count. It is repeated until it has finished. An error
/// says what blocks it.
pub type PassHook = Box<
    dyn Fn(PassKind, Vec<(RaftGroupId, u64)>) -> BoxFuture<'static, io::Result<HookStatus>>
        + Send
        + Sync,
>;

pub struct StorePasses {
    node_id: NodeId,
    node: Arc<ConsensusNode>,
    store: Arc<dyn Store>,
    groups: RaftGroupClient,
    hooks: Vec<PassHook>,
    /// Indexed by [`PassKind`].
    states: [Mutex<PassState>; 2],
}

impl StorePasses {
    /// `groups` must know the replicas of the node's groups.
    pub fn start(
        node_id: NodeId,
        node: Arc<ConsensusNode>,
        store: Arc<dyn Store>,
        groups: RaftGroupClient,
        hooks: Vec<PassHook>,
        router: &mut Router,
    ) -> io::Result<()> {
        let states: [Mutex<PassState>; 2] = Default::default();
        for kind in KINDS {
            let row = store.get(&encode_pass_key(kind as u8))?;
            states[kind as usize].lock().finished_start_unix_ms =
                row.as_deref().map(codec::decode).transpose()?;
        }
        let passes = Arc::new(Self { node_id, node, store, groups, hooks, states });
        for kind in KINDS {
            tokio::spawn(passes.clone().run_passes(kind));
        }
        tokio::spawn(passes.clone().run_compactions());
        router.add_handler(move |request: Request<RunStorePass>, responder| {
            responder.respond(&passes.handle_request(request.message))
        });
        Ok(())
    }

    fn environment(&self) -> &Environment {
        self.groups.rpc_client().environment()
    }

    fn handle_request(&self, RunStorePass { kind, trigger }: RunStorePass) -> PassStatus {
        let mut state = self.states[kind as usize].lock();
        let number =
            state.find_required_number(trigger, self.environment().system.get_unix_time_ms());
        state.required_number = state.required_number.max(number);
        let is_finished = state.finished_number >= number;
        let done_bytes = state.done_bytes;
        let total_bytes = state.total_bytes;
        let blocker = state.blocker.clone().filter(|_| !is_finished);
        PassStatus { node_id: self.node_id, is_finished, done_bytes, total_bytes, blocker }
    }

    fn set_blocker(&self, kind: PassKind, blocker: Option<String>) {
        let mut state = self.states[kind as usize].lock();
        match &blocker {
            Some(blocker) => {
                if state.blocked_since.get_or_insert_with(Instant::now).elapsed() >= PROBLEM_DELAY {
                    let description =
                        format!("its {kind:?} pass over the index is blocked: {blocker}");
                    raise_problem(PROBLEM_NAME, kind as u8, description);
                }
            }
            None => {
                state.blocked_since = None;
                clear_problem(PROBLEM_NAME, kind as u8);
            }
        }
        state.blocker = blocker;
    }

    async fn run_passes(self: Arc<Self>, kind: PassKind) {
        let state = &self.states[kind as usize];
        loop {
            sleep(POLL_INTERVAL).await;
            let number = {
                let mut state = state.lock();
                if state.required_number <= state.finished_number {
                    continue;
                }
                state.done_bytes = 0;
                state.total_bytes = 0;
                state.started_number += 1;
                state.started_number
            };
            let start = Instant::now();
            let start_unix_ms = self.environment().system.get_unix_time_ms();
            match self.run_pass(kind, start_unix_ms).await {
                Ok(()) => {
                    self.set_blocker(kind, None);
                    let mut state = state.lock();
                    state.finished_number = number;
                    state.finished_start_unix_ms = Some(start_unix_ms);
                    metrics::get_event_counter(match kind {
                        PassKind::Verify => "index_verification_pass",
                        PassKind::Erase => "index_erasure_pass",
                    })
                    .inc();
                }
                Err(error) => {
                    self.set_blocker(kind, Some(error.to_string()));
                    self.report_failure(error);
                    sleep(start.elapsed().max(MIN_RETRY_DELAY)).await;
                }
            }
        }
    }

    fn report_failure(&self, error: io::Error) {
        match error.downcast::<CorruptionError>() {
            Ok(corruption) => self.node.report_corruption(corruption),
            Err(error) => warn_rate_limited!(%error, "a pass over the index store failed"),
        }
    }

    async fn run_pass(&self, kind: PassKind, start_unix_ms: u64) -> io::Result<()> {
        let read_indexes = match kind {
            PassKind::Verify => Vec::new(),
            PassKind::Erase => self.fetch_read_indexes().await?,
        };
        // A compaction that meets damage stops all writes to the store.
        self.run_task(StoreTask::Verify, Some(kind)).await?;
        match kind {
            PassKind::Verify => drop(self.node.verify_log().await?),
            PassKind::Erase => {
                let report_delay = async {
                    loop {
                        sleep(READ_INDEX_TIMEOUT).await;
                        self.set_blocker(kind, Some("a replica has not caught up".into()));
                    }
                };
                tokio::select! {
                    biased;
                    result = self.node.discard_log(read_indexes.clone()) => result?,
                    never = report_delay => never,
                }
                self.set_blocker(kind, None);
                self.run_task(StoreTask::Erase, Some(kind)).await?;
            }
        }
        for hook in &self.hooks {
            loop {
                match hook(kind, read_indexes.clone()).await {
                    Ok(HookStatus::Finished) => break,
                    Ok(HookStatus::InProgress) => self.set_blocker(kind, None),
                    Err(error) => self.set_blocker(kind, Some(error.to_string())),
                }
                sleep(MIN_RETRY_DELAY).await;
            }
        }
        let store = self.store.clone();
        let key = encode_pass_key(kind as u8);
        let record = Mutation::Put(key, codec::encode(&start_unix_ms));
        let save_record = move || store.write(vec![record]).and_then(|()| store.flush());
        self.environment().run_blocking(save_record).await
    }

    /// The log index that covers every acknowledged command, for each local replica.
    async fn fetch_read_indexes(&self) -> io::Result<Vec<(RaftGroupId, u64)>> {
        let replicas = self.node.get_status().await.replicas;
        let deadline = Instant::now() + READ_INDEX_TIMEOUT;
        try_join_all(replicas.iter().map(async |replica| {
            let call = self.groups.execute(replica.group_id, Operation::ReadIndex, &(), deadline);
            Ok((replica.group_id, call.await.map_err(io::Error::other)?))
        }))
        .await
    }

    async fn run_compactions(self: Arc<Self>) {
        loop {
            sleep(POLL_INTERVAL).await;
            if let Err(error) = self.run_task(StoreTask::Compact, None).await {
                self.report_failure(error);
            }
        }
    }

    /// Pauses for as long as each step took, which leaves at least half of the disk's time to
    /// clients. Reports its progress as that of `kind`.
    async fn run_task(&self, task: StoreTask, kind: Option<PassKind>) -> io::Result<()> {
        let store = self.store.clone();
        let steps = self.environment().run_blocking(move || store.plan_task(task)).await?;
        let state = kind.map(|kind| &self.states[kind as usize]);
        let total_bytes: u64 = steps.iter().map(|step| step.byte_count).sum();
        state.inspect(|state| state.lock().total_bytes += total_bytes);
        for step in steps {
            let duration = self.run_step(&step, kind).await?;
            state.inspect(|state| state.lock().done_bytes += step.byte_count);
            sleep(duration).await;
        }
        Ok(())
    }

    /// Returns the time that the step took, without its waits.
    async fn run_step(&self, step: &TaskStep, kind: Option<PassKind>) -> io::Result<Duration> {
        let mut has_waited = false;
        loop {
            let start = Instant::now();
            let run = step.run.clone();
            match self.environment().run_blocking(move || run()).await {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    kind.inspect(|kind| self.set_blocker(*kind, Some(error.to_string())));
                    has_waited = true;
                    sleep(POLL_INTERVAL).await;
                }
                result => {
                    result?;
                    kind.filter(|_| has_waited).inspect(|kind| self.set_blocker(*kind, None));
                    return Ok(start.elapsed());
                }
            }
        }
    }
}
