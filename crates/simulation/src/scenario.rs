//! The phases of one run, and its result.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use groupstore_checker::{Rules, ViolationKind, check_history};
use groupstore_controller::Role;
use groupstore_types::Versioning;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::faults::{Fault, FaultInjector};
use crate::parameters::{ERASURE_PERIOD, LONG_FEED_RETENTION, Parameters};
use crate::production::{BUCKET, BUCKET_ID, FEED_BUCKET_ID, Gateway, Operator, list_event_counts};
use crate::random::Random;
use crate::replicas::wait_for_identical_replicas;
use crate::workload::Workload;
use crate::world::{Directory, Host, World};

const FAULT_ROUND_COUNT: usize = 2;
const FAULT_ROUND_DURATION: Duration = Duration::from_secs(5);
/// After the rounds of random faults, one round for each of these lists injects a single fault.
const SINGLE_FAULT_ROUNDS: [&[Fault]; 5] = [
    &[Fault::PowerLossDuringSync, Fault::PowerLossAfterSyncErrors],
    &[Fault::StaleLeader, Fault::RollbackOfLastCopy],
    &[Fault::LateCommands, Fault::SuspensionAcrossCollection],
    &[Fault::LateReplicaWrites],
    &[Fault::SuspensionOfAllGateways],
];
/// The simulated time that each step of a recovery may take.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long the operator watches a blocked group before declaring the surviving disks intact.
const OPERATOR_DELAY: Duration = Duration::from_secs(4);

pub type Counters = BTreeMap<String, u64>;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Covers every byte that crossed the network, and when.
    pub traffic_hash: u64,
    pub counters: Counters,
}

struct Scenario {
    world: World,
    injector: FaultInjector,
    workload: Arc<Workload>,
}

/// Fails if a promise was broken, a node panicked, or the cluster did not recover.
pub fn run_seed(seed: u64, excluded_faults: &[Fault]) -> anyhow::Result<Summary> {
    let random = Random::new(seed);
    let parameters = Parameters::draw(&random);
    tracing::info!(seed, ?parameters);
    let world = World::new(random.clone(), parameters);
    let gateway_hosts = world.list_hosts(Role::Gateway).into_iter();
    let workload = Arc::new(Workload {
        random: random.clone(),
        gateways: gateway_hosts.map(|index| world.hosts[index].gateway.clone()).collect(),
        hot_key_count: parameters.hot_key_count,
        chunk_length: parameters.chunk_length as usize,
        records: Default::default(),
    });
    let mut scenario =
        Scenario { world, injector: FaultInjector::new(random, excluded_faults), workload };
    let result = scenario.run_phases();
    // A wrong answer is reported in preference to the stall that it may have caused.
    let summary = scenario.check_records(result.is_ok())?;
    result.map(|()| summary)
}

impl Scenario {
    fn run_phases(&mut self) -> anyhow::Result<()> {
        let initialize = Operator(self.world.create_node(0)).initialize_cluster();
        self.run_with_timeout(initialize).flatten().context("cannot initialize the cluster")?;
        self.wait_until("cannot create the bucket", |scenario| {
            Operator(scenario.world.create_node(0)).create_expiring_bucket()
        })?;
        self.wait_for_service()?;
        self.wait_for_gateway("cannot create the bucket with a feed", Gateway::create_feed_bucket)?;
        if self.world.parameters.is_main_bucket_versioned {
            self.wait_for_gateway("cannot enable versioning", |gateway| {
                gateway.set_versioning(BUCKET, BUCKET_ID, Versioning::Enabled)
            })?;
        }
        let states = self.world.parameters.versioning_states;
        let configuration =
            self.world.spawn_client_task(self.workload.clone().configure_feed_bucket(states));
        for _ in 0..FAULT_ROUND_COUNT {
            self.run_round(|injector, world| injector.run_faults(world, FAULT_ROUND_DURATION))?;
        }
        self.run_with_timeout(async { Ok(configuration.await?) })
            .flatten()
            .context("cannot configure the bucket with a feed")?;
        for faults in SINGLE_FAULT_ROUNDS {
            self.run_round(|injector, world| injector.run_single_fault(world, faults))?;
        }
        if self.injector.fault_counts.contains_key(&Fault::Reinitialization) {
            self.reinitialize_index()?;
        }
        tracing::warn!("cutting the power of all hosts");
        for host_index in 1..self.world.hosts.len() {
            self.world.cut_power(host_index, Duration::ZERO);
        }
        self.wait_for_service()?;
        self.wait_until("a key is unreadable", |scenario| scenario.workload.clone().sweep_keys())?;
        self.check_feed_bucket()?;
        self.wait_for_redundancy()
    }

    /// Runs the load from before `inject_faults` until the service has returned.
    fn run_round(
        &mut self,
        inject_faults: impl FnOnce(&mut FaultInjector, &mut World) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let load = self.world.spawn_client_task(self.workload.clone().run_load());
        inject_faults(&mut self.injector, &mut self.world)?;
        self.wait_for_service()?;
        self.workload.records.lock().is_stopping = true;
        self.world.run_client_task(load)??;
        self.wait_for_redundancy()
    }

    fn check_feed_bucket(&mut self) -> anyhow::Result<()> {
        self.wait_until("a write gets no answer", |scenario| {
            scenario.workload.clone().resolve_versioned_writes()
        })?;
        self.wait_for_gateway("a subscription did not catch up", Gateway::check_subscriptions)?;
        // What `status` shows as delivered must have arrived by now.
        self.check_records(true)?;
        self.wait_until("a version is unreadable", |scenario| {
            scenario.workload.clone().sweep_versions()
        })?;
        for bucket_id in [BUCKET_ID, FEED_BUCKET_ID] {
            self.wait_for_gateway("wrong usage", move |gateway| gateway.check_usage(bucket_id))?;
        }
        Ok(())
    }

    /// Lets the running storage nodes meet an empty index with the cluster's secret, for longer
    /// than an erasure period. The final sweep then needs every byte that they had.
    fn reinitialize_index(&mut self) -> anyhow::Result<()> {
        tracing::warn!("wiping the index and initializing it again");
        let hosts = self.world.list_hosts(Role::Index);
        let mut directories =
            Vec::from_iter(hosts.iter().map(|_| Directory::new(&self.world.random)));
        let mut swap_directories = |world: &mut World| {
            for (&host_index, directory) in hosts.iter().zip(&mut directories) {
                world.cut_power(host_index, Duration::ZERO);
                std::mem::swap(&mut world.hosts[host_index].directory, directory);
            }
        };
        swap_directories(&mut self.world);
        let initialize = Operator(self.world.create_node(0)).initialize_cluster();
        self.run_with_timeout(initialize).flatten().context("cannot initialize the index again")?;
        self.world.run_for(ERASURE_PERIOD + ERASURE_PERIOD / 2)?;
        swap_directories(&mut self.world);
        Ok(())
    }

    /// Waits until every group has all its replicas and every gateway serves requests.
    fn wait_for_service(&mut self) -> anyhow::Result<()> {
        self.wait_for_replicas()?;
        self.wait_until("requests still fail", |scenario| {
            scenario.workload.clone().probe_gateways()
        })
    }

    /// The only wait in which the operator may intervene.
    fn wait_for_replicas(&mut self) -> anyhow::Result<()> {
        let intervention_time = self.world.now + OPERATOR_DELAY;
        self.wait_until("the index did not recover", |Self { world, .. }| {
            let mut hosts = world.hosts.iter().filter(|host| host.role == Some(Role::Index));
            if world.now > intervention_time && hosts.clone().any(|host| host.is_damaged) {
                let intact_hosts = hosts.clone().filter(|host| !host.is_damaged);
                let addresses = intact_hosts.map(|host| host.name.clone()).collect();
                let operator = Operator(world.create_node(0));
                world.spawn_client_task(operator.resolve_double_faults(addresses));
            }
            // The replicas of such a node look complete, but its restart is still to come.
            let is_terminating = hosts.any(Host::is_terminating);
            let check = Operator(world.create_node(0)).check_replicas();
            async move {
                ensure!(!is_terminating, "an index node is shutting down");
                check.await
            }
        })
    }

    /// Renews the failure budget, once nothing remains of the damage.
    fn wait_for_redundancy(&mut self) -> anyhow::Result<()> {
        // No read needs to reach a corrupt row, so this waits for the periodic verification.
        if self.world.hosts.iter().any(|host| host.directory.store.is_corrupt()) {
            self.wait_until("a corrupt index store was not replaced", |Self { world, .. }| {
                let host = world.hosts.iter().find(|host| host.directory.store.is_corrupt());
                std::future::ready(host.map_or(Ok(()), |host| bail!("on {}", host.name)))
            })?;
        }
        // A node may have replaced its store since service returned.
        self.wait_for_replicas()?;
        // Before any restart below, which would reset the state that keeps a replica behind.
        wait_for_identical_replicas(&mut self.world, RECOVERY_TIMEOUT)?;
        // Only a restart finds bit rot in an identity file or an old part of a Raft log.
        for host_index in 0..self.world.hosts.len() {
            if std::mem::take(&mut self.world.hosts[host_index].has_bit_rot) {
                self.world.kill_process(host_index, Duration::ZERO);
                self.world.run_for(POLL_INTERVAL)?;
                self.wait_for_service()?;
            }
        }
        self.wait_until("full redundancy did not return", |scenario| {
            Operator(scenario.world.create_node(0)).check_fragments()
        })?;
        for host in &mut self.world.hosts {
            host.is_damaged = false;
        }
        Ok(())
    }

    /// The outer error is a failure of the cluster, and the inner one of `task`.
    fn run_with_timeout(
        &mut self,
        task: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    ) -> anyhow::Result<anyhow::Result<()>> {
        self.world.run_client_task(async { timeout(RECOVERY_TIMEOUT, task).await? })
    }

    fn wait_until<F: Future<Output = anyhow::Result<()>> + Send + 'static>(
        &mut self,
        failure_message: &'static str,
        check: impl Fn(&Self) -> F,
    ) -> anyhow::Result<()> {
        let deadline = self.world.now + RECOVERY_TIMEOUT;
        while let Err(error) = self.run_with_timeout(check(self))? {
            tracing::info!("waiting for recovery: {error:#}");
            ensure!(self.world.now < deadline, error.context(failure_message));
            self.world.run_for(POLL_INTERVAL)?;
        }
        Ok(())
    }

    fn wait_for_gateway<F: Future<Output = anyhow::Result<()>> + Send + 'static>(
        &mut self,
        failure_message: &'static str,
        operation: impl FnOnce(Gateway) -> F + Copy + Send + 'static,
    ) -> anyhow::Result<()> {
        self.wait_until(failure_message, |scenario| {
            let workload = scenario.workload.clone();
            async move { workload.call_any_gateway(operation).await }
        })
    }

    /// Without `is_complete`, keys may be unread, and writes may lack answers and events.
    fn check_records(&self, is_complete: bool) -> anyhow::Result<Summary> {
        let mut records = self.workload.records.lock();
        let targets = self.world.targets.state.lock();
        let versioned_keys = &mut records.history.versioned_keys;
        for (key, deliveries) in &targets.deliveries {
            versioned_keys.entry(key.clone()).or_default().deliveries = deliveries.clone();
        }
        for (key, states) in &targets.replica_states {
            versioned_keys.entry(key.clone()).or_default().replica_states = states.clone();
        }
        let has_gap = targets.gap_count > 0;
        versioned_keys.values_mut().for_each(|history| history.has_gap = has_gap);
        if !is_complete {
            versioned_keys.clear();
        }
        let allows_gaps = self.world.parameters.feed_retention < LONG_FEED_RETENTION;
        ensure!(!has_gap || allows_gaps, "the webhook got a gap within the feed's retention");
        let rules = Rules {
            forbids_late_commits: self.injector.forbids_late_commits,
            max_answer_time: None,
        };
        let report = check_history(&records.history, rules);
        if let Some(violation) = report.violations.first()
            && (is_complete || violation.kind != ViolationKind::Unreadable)
        {
            bail!("{violation}");
        }
        ensure!(records.slow_answers.is_empty(), "SlowAnswer: {}", records.slow_answers[0]);

        let mut counters = Counters::from([("simulated seconds".into(), self.world.now.as_secs())]);
        for (name, summary) in report.requests {
            counters.insert(format!("{name} succeeded"), summary.success_count);
            counters.insert(format!("{name} failed"), summary.failure_count);
        }
        for history in records.history.versioned_keys.values() {
            for (name, count) in [
                ("versioned writes", history.writes.len()),
                ("versioned reads", history.reads.len()),
                ("deliveries", history.deliveries.len()),
                ("replicated changes", history.replica_states.len()),
            ] {
                *counters.entry(name.into()).or_default() += count as u64;
            }
        }
        counters.insert("gaps".into(), targets.gap_count);
        counters.extend(list_event_counts());
        counters.retain(|_, count| *count > 0);
        // A read that meets EIO on every fragment cannot tell that the errors will end.
        let had_io_errors = self.injector.fault_counts.contains_key(&Fault::IoErrors);
        ensure!(
            had_io_errors || !counters.contains_key("event data_lost"),
            "a read reported lost data"
        );
        let fault_counts = self.injector.fault_counts.iter();
        counters.extend(fault_counts.map(|(fault, count)| (format!("fault {fault:?}"), *count)));
        Ok(Summary { traffic_hash: self.world.fabric.lock().traffic_hash.finish(), counters })
    }
}
