//! The hosts of a cluster, advanced in lockstep on one thread.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use groupstore_consensus::store::{MemoryStore, Store};
use groupstore_controller::Role;
use groupstore_rpc::{Client, ClusterSecret};
use groupstore_runtime::Environment;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::disk::SimulatedDisk;
use crate::network::{Fabric, SimulatedNetwork};
use crate::parameters::Parameters;
use crate::process::{Process, SimulatedSystem, check_for_panic};
use crate::production::{GatewaySlot, Node, Targets, needs_empty_directory};
use crate::random::Random;

const STEP_DURATION: Duration = Duration::from_millis(4);
pub const INITIAL_UNIX_TIME_MS: u64 = 1_800_000_000_000;

thread_local! {
    /// The simulated time, for log lines and histories.
    pub static NOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static LAST_TIMESTAMP_US: Cell<u64> = const { Cell::new(0) };
}

/// Strictly increasing, so that a history keeps the order of events within one step.
pub fn take_timestamp() -> u64 {
    LAST_TIMESTAMP_US.set((NOW.get().as_micros() as u64).max(LAST_TIMESTAMP_US.get() + 1));
    LAST_TIMESTAMP_US.get()
}

/// Everything that a host stores.
#[derive(Clone)]
pub struct Directory {
    pub disk: SimulatedDisk,
    pub store: Arc<MemoryStore>,
}

impl Directory {
    pub fn new(random: &Random) -> Self {
        Self { disk: SimulatedDisk::new(random.clone()), store: Arc::default() }
    }

    pub fn take_snapshot(&self) -> Self {
        Self { disk: self.disk.take_snapshot(), store: Arc::new(self.store.clone_flushed()) }
    }
}

pub struct Host {
    pub name: String,
    /// `None` for the host of the clients and the operator, which never fails.
    pub role: Option<Role>,
    pub directory: Directory,
    pub system: Arc<SimulatedSystem>,
    pub gateway: GatewaySlot,
    /// Whether it has lost synced data since the cluster was last fully redundant.
    pub is_damaged: bool,
    pub has_bit_rot: bool,
    network: Arc<SimulatedNetwork>,
    process: Option<Process>,
    /// Set once the running process has received SIGTERM.
    termination: Arc<SetOnce<()>>,
    /// The process is down or paused until this time.
    resume_time: Duration,
    /// How far its monotonic clock jumps when it resumes.
    pending_clock_jump: Duration,
}

pub struct World {
    pub random: Random,
    pub parameters: Parameters,
    pub fabric: Arc<Mutex<Fabric>>,
    /// The clients' host is first.
    pub hosts: Vec<Host>,
    pub now: Duration,
    pub targets: Targets,
    secret: ClusterSecret,
}

impl Host {
    /// Sends SIGTERM. Returns false if no process runs, or it is already shutting down.
    pub fn terminate_process(&self) -> bool {
        self.process.is_some() && self.termination.set(()).is_ok()
    }

    pub fn is_terminating(&self) -> bool {
        self.termination.initialized()
    }

    fn get_environment(&self) -> Environment {
        Environment { network: self.network.clone(), system: self.system.clone() }
    }
}

impl World {
    pub fn new(random: Random, parameters: Parameters) -> Self {
        let fabric = Arc::<Mutex<Fabric>>::default();
        fabric.lock().socket_buffer_bytes = parameters.socket_buffer_bytes;
        let mut hosts = Vec::new();
        for (role, count) in [
            (None, 1),
            (Some(Role::Index), parameters.index_count),
            (Some(Role::Storage), parameters.storage_count),
            (Some(Role::Gateway), parameters.gateway_count),
        ] {
            for number in 0..count {
                let fabric = fabric.clone();
                let host_index = hosts.len();
                let unix_time_ms = INITIAL_UNIX_TIME_MS.into();
                hosts.push(Host {
                    name: format!("{}{number}", role.map_or("client", Role::as_str)),
                    role,
                    directory: Directory::new(&random),
                    system: Arc::new(SimulatedSystem { random: random.clone(), unix_time_ms }),
                    gateway: GatewaySlot::default(),
                    termination: Arc::default(),
                    is_damaged: false,
                    has_bit_rot: false,
                    network: SimulatedNetwork { fabric, host_index, random: random.clone() }.into(),
                    process: None,
                    resume_time: Duration::ZERO,
                    pending_clock_jump: Duration::ZERO,
                });
            }
        }
        fabric.lock().host_names = hosts.iter().map(|host| host.name.clone()).collect();
        let secret = ClusterSecret::generate(&hosts[0].get_environment());
        let clients = hosts[0].process.insert(Process::start(std::future::pending()));
        let runtime = clients.runtime.handle().clone();
        let targets = Targets { random: random.clone(), runtime, state: Arc::default() };
        NOW.set(Duration::ZERO);
        LAST_TIMESTAMP_US.set(0);
        Self { random, parameters, fabric, hosts, now: Duration::ZERO, targets, secret }
    }

    pub fn list_hosts(&self, role: Role) -> Vec<usize> {
        (0..self.hosts.len()).filter(|&index| self.hosts[index].role == Some(role)).collect()
    }

    /// What a new process on `host_index` starts with.
    pub fn create_node(&self, host_index: usize) -> Node {
        let host = &self.hosts[host_index];
        let index_hosts = self.list_hosts(Role::Index).into_iter();
        Node {
            name: host.name.clone(),
            client: Client::new(host.get_environment(), self.secret.clone()),
            index_addresses: index_hosts.map(|index| self.hosts[index].name.clone()).collect(),
            directory: host.directory.clone(),
            gateway: host.gateway.clone(),
            termination: host.termination.clone(),
            targets: self.targets.clone(),
            parameters: self.parameters,
        }
    }

    /// Runs every process for one step, and restarts those that are due, as a supervisor would.
    pub fn run_step(&mut self) -> anyhow::Result<()> {
        Fabric::deliver_packets(&self.fabric, self.now);
        for host_index in 0..self.hosts.len() {
            let host = &self.hosts[host_index];
            host.system.unix_time_ms.fetch_add(STEP_DURATION.as_millis() as u64, Ordering::Relaxed);
            if host.resume_time <= self.now {
                let _span = tracing::error_span!("host", message = %host.name).entered();
                self.run_host(host_index)?;
            }
        }
        self.now += STEP_DURATION;
        NOW.set(self.now);
        check_for_panic()
    }

    fn run_host(&mut self, host_index: usize) -> anyhow::Result<()> {
        if let Host { process: None, role: Some(role), .. } = self.hosts[host_index] {
            tracing::info!("starting");
            let main = self.create_node(host_index).run_role(role);
            self.hosts[host_index].process = Some(Process::start(main));
        }
        let host = &mut self.hosts[host_index];
        let process = host.process.as_mut().expect("the process was started");
        if !host.pending_clock_jump.is_zero() {
            process.advance_clock(std::mem::take(&mut host.pending_clock_jump));
        }
        let Some(result) = process.run_for(STEP_DURATION) else { return Ok(()) };
        tracing::info!(error = result.as_ref().err().map(|error| format!("{error:#}")), "exited");
        self.kill_process(host_index, self.random.draw_duration(50..500));
        let host = &mut self.hosts[host_index];
        if result.as_ref().is_err_and(|error| needs_empty_directory(error, &host.directory)) {
            if !host.is_damaged {
                return result.context(format!("{} rejected its undamaged disk", host.name));
            }
            host.directory = Directory::new(&self.random);
        }
        Ok(())
    }

    /// Like SIGKILL: the page cache survives.
    pub fn kill_process(&mut self, host_index: usize, downtime: Duration) {
        let host = &mut self.hosts[host_index];
        // Destructors run here but not after SIGKILL, so they must not reach the network.
        self.fabric.lock().discards_writes = true;
        let process = host.process.take();
        let context = process.as_ref().map(|process| process.runtime.enter());
        host.gateway.lock().running = None;
        drop(context);
        drop(process);
        self.fabric.lock().discards_writes = false;
        host.termination = Arc::default();
        host.resume_time = self.now + downtime;
        host.pending_clock_jump = Duration::ZERO;
        if self.random.draw_bool(0.3) {
            host.directory.store.flush().expect("a MemoryStore cannot fail");
        }
        host.directory.store = Arc::new(host.directory.store.clone_flushed());
    }

    pub fn cut_power(&mut self, host_index: usize, downtime: Duration) {
        self.kill_process(host_index, downtime);
        self.hosts[host_index].directory.disk.lose_power();
    }

    /// Like SIGSTOP or, with `stops_clock`, a suspended virtual machine.
    pub fn pause_process(&mut self, host_index: usize, duration: Duration, stops_clock: bool) {
        let host = &mut self.hosts[host_index];
        if host.resume_time < self.now {
            let duration = STEP_DURATION * duration.div_duration_f64(STEP_DURATION) as u32;
            host.resume_time = self.now + duration;
            host.pending_clock_jump = if stops_clock { Duration::ZERO } else { duration };
            host.gateway.lock().paused_until = host.resume_time;
        }
    }

    pub fn run_for(&mut self, duration: Duration) -> anyhow::Result<()> {
        let end = self.now + duration;
        while self.now < end {
            self.run_step()?;
        }
        Ok(())
    }

    pub fn spawn_client_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> tokio::task::JoinHandle<T> {
        self.hosts[0].process.as_ref().expect("the clients never fail").runtime.spawn(task)
    }

    /// Runs the cluster until `task`, which must have its own timeout, has ended.
    pub fn run_client_task<T: Send + 'static>(
        &mut self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let mut handle = self.spawn_client_task(task);
        loop {
            self.run_step()?;
            if let Some(result) = (&mut handle).now_or_never() {
                return Ok(result?);
            }
        }
    }

    /// Runs the cluster until `call` has ended on the first gateway.
    #[cfg(test)]
    pub fn call_gateway<
        T: Send + 'static,
        F: Future<Output = anyhow::Result<T>> + Send + 'static,
    >(
        &mut self,
        call: impl FnOnce(crate::production::Gateway) -> F,
    ) -> anyhow::Result<T> {
        let host = &self.hosts[self.list_hosts(Role::Gateway)[0]];
        let (runtime, gateway) = host.gateway.lock().running.clone().context("no gateway runs")?;
        self.run_client_task(runtime.spawn(call(gateway)))??
    }
}

impl Drop for World {
    fn drop(&mut self) {
        (0..self.hosts.len()).for_each(|index| self.kill_process(index, Duration::ZERO));
    }
}
