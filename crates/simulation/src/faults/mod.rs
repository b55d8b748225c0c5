//! Draws faults and their ends.
//!
//! Invariant: any number of hosts may crash, pause or be partitioned at once, but between two fully
//! redundant states at most `parity_count` storage nodes and a minority of `index_replica_count`
//! index nodes lose synced data. The promises cover exactly that.

mod host;
mod kind;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use groupstore_controller::Role;

use self::host::reserve_damage;
pub use self::kind::Fault;
use crate::disk::DiskCondition;
use crate::network::{Link, NetworkCondition};
use crate::production::{Operator, TargetCondition};
use crate::random::Random;
use crate::world::World;

/// Enough for a new leader to be elected and to acknowledge writes.
const ELECTION_TIME: Duration = Duration::from_millis(1500);
const COLLECTION_TIME: Duration = Duration::from_secs(2);
/// Enough for the controller to start and finish the move of a replica.
const MOVE_TIME: Duration = Duration::from_millis(500);
/// The age at which the workload's objects expire. No sum of clock jumps reaches it.
pub const EXPIRATION_DAYS: u32 = 1000;

/// A later step of a fault, such as its end.
struct PendingAction {
    time: Duration,
    run: Box<dyn FnOnce(&mut World)>,
}

pub struct FaultInjector {
    random: Random,
    /// Each seed enables a subset, so that frequent faults do not mask the rare ones.
    enabled_faults: Vec<Fault>,
    pending_actions: Vec<PendingAction>,
    pub fault_counts: BTreeMap<Fault, u64>,
    /// False after a fault that the late-commit rule does not cover.
    pub forbids_late_commits: bool,
    /// The promises cover one wrong clock at a time.
    wrong_clock_host: Option<usize>,
}

impl FaultInjector {
    pub fn new(random: Random, excluded_faults: &[Fault]) -> Self {
        let faults = <Fault as clap::ValueEnum>::value_variants();
        let probability = random.choose_value(&[0.15, 0.4, 0.8]);
        let mut enabled_faults = vec![random.choose_value(faults)];
        enabled_faults.extend(faults.iter().filter(|_| random.draw_bool(probability)));
        enabled_faults.retain(|fault| !excluded_faults.contains(fault));
        Self {
            random,
            enabled_faults,
            pending_actions: Vec::new(),
            fault_counts: BTreeMap::new(),
            forbids_late_commits: true,
            wrong_clock_host: None,
        }
    }

    /// Injects faults for `duration`, and returns when the last one has ended.
    pub fn run_faults(&mut self, world: &mut World, duration: Duration) -> anyhow::Result<()> {
        let end = world.now + duration;
        let max_gap_ms = self.random.choose_value(&[512, 2048, 4096]);
        let mut next_fault_time = world.now + self.random.draw_duration(100..1000);
        while world.now < end || !self.pending_actions.is_empty() {
            if (next_fault_time..end).contains(&world.now)
                && let Some(&fault) = self.random.choose_item(&self.enabled_faults)
            {
                self.inject_fault(world, fault);
                next_fault_time = world.now + self.random.draw_duration(8..max_gap_ms);
            }
            let now = world.now;
            for action in self.pending_actions.extract_if(.., |action| action.time <= now) {
                (action.run)(world);
            }
            world.run_step()?;
        }
        Ok(())
    }

    fn schedule_action(&mut self, time: Duration, action: impl FnOnce(&mut World) + 'static) {
        self.pending_actions.push(PendingAction { time, run: Box::new(action) });
    }

    /// One host, all hosts of a role, a random subset, or all.
    fn choose_hosts(&self, world: &World) -> Vec<usize> {
        let role =
            self.random.choose_value(&[Role::Index, Role::Index, Role::Storage, Role::Gateway]);
        match self.random.draw_number(0..10) {
            0..6 => vec![self.random.choose_value(&world.list_hosts(role))],
            6 => world.list_hosts(role),
            7..9 => (1..world.hosts.len()).filter(|_| self.random.draw_bool(0.4)).collect(),
            _ => (1..world.hosts.len()).collect(),
        }
    }

    fn inject_fault(&mut self, world: &mut World, fault: Fault) {
        let duration = self.random.draw_duration(128..4096);
        let hosts = self.choose_hosts(world);
        let names: Vec<_> = hosts.iter().map(|&index| &world.hosts[index].name).collect();
        tracing::warn!(?fault, ?duration, hosts = ?names, "injecting");
        let is_injected = match fault {
            Fault::Partition | Fault::OneWayPartition => {
                let mut links = list_crossing_links(world, &hosts);
                if fault == Fault::OneWayPartition {
                    let is_outgoing = self.random.draw_bool(0.5);
                    links.retain(|(source, _)| hosts.contains(source) == is_outgoing);
                }
                self.block_links(links.clone(), world.now, duration);
                !links.is_empty()
            }
            Fault::MessageDelay | Fault::MessageDuplication => {
                let condition = &mut world.fabric.lock().condition;
                if fault == Fault::MessageDelay {
                    condition.delay_probability = self.random.choose_value(&[0.005, 0.05]);
                } else {
                    condition.duplicate_probability = 0.3;
                    self.forbids_late_commits = false;
                }
                self.schedule_action(world.now + duration, |world| {
                    world.fabric.lock().condition = NetworkCondition::default();
                });
                true
            }
            Fault::TargetOutage | Fault::TargetDelay => {
                let probability = self.random.choose_value(&[0.1, 0.3, 1.0]);
                let condition = &mut world.targets.state.lock().condition;
                match fault {
                    Fault::TargetOutage => condition.loss_probability = probability,
                    _ => condition.delay_probability = probability,
                }
                self.schedule_action(world.now + duration, |world| {
                    world.targets.state.lock().condition = TargetCondition::default();
                });
                true
            }
            Fault::PartialPartition => {
                let [role, other_role] = self.random.choose_value(&[
                    [Role::Gateway, Role::Index],
                    [Role::Gateway, Role::Index],
                    [Role::Gateway, Role::Storage],
                    [Role::Storage, Role::Index],
                    [Role::Index, Role::Index],
                ]);
                let host = self.random.choose_value(&world.list_hosts(role));
                let mut links = list_crossing_links(world, &[host]);
                links.retain(|&(source, destination)| {
                    world.hosts[if source == host { destination } else { source }].role
                        == Some(other_role)
                });
                tracing::warn!(host = world.hosts[host].name, ?other_role, "partitioning");
                self.block_links(links, world.now, duration + ELECTION_TIME);
                true
            }
            Fault::StaleLeader => {
                let hosts = [Role::Index, Role::Gateway]
                    .map(|role| self.random.choose_value(&world.list_hosts(role)));
                tracing::warn!(hosts = ?hosts.map(|index| &world.hosts[index].name), "isolating");
                world.pause_process(hosts[0], ELECTION_TIME, false);
                self.block_links(
                    list_crossing_links(world, &hosts),
                    world.now,
                    ELECTION_TIME + duration,
                );
                true
            }
            Fault::PowerLossDuringSync => {
                let role = self.random.choose_value(&[Role::Index, Role::Storage]);
                tracing::warn!(?role, "stalling syncs before a power loss");
                for host_index in world.list_hosts(role) {
                    self.stall_syncs_until_power_loss(
                        world,
                        host_index,
                        world.now..world.now + duration / 4,
                    );
                }
                true
            }
            Fault::PowerLossDuringMove => {
                let hosts = world.list_hosts(Role::Index);
                let name = world.hosts[self.random.choose_value(&hosts)].name.clone();
                world.spawn_client_task(Operator(world.create_node(0)).drain_node(name, MOVE_TIME));
                let end = world.now + self.random.draw_number(MOVE_TIME / 10..MOVE_TIME);
                for host_index in hosts {
                    let start = end - self.random.draw_duration(4..128);
                    self.stall_syncs_until_power_loss(world, host_index, start..end);
                }
                true
            }
            Fault::SuspensionAcrossCollection => {
                let gateway = self.random.choose_value(&world.list_hosts(Role::Gateway));
                tracing::warn!(host = world.hosts[gateway].name, "suspending");
                world.pause_process(gateway, COLLECTION_TIME + duration, true);
                world.spawn_client_task(Operator(world.create_node(0)).request_collection());
                true
            }
            Fault::RollbackOfLastCopy => self.roll_back_last_copy(world),
            Fault::WrongClock => self.set_wrong_clock(world, duration),
            // The scenario runs it, because no client can be served meanwhile.
            Fault::Reinitialization => true,
            _ => {
                let inject = |&index: &usize| self.inject_host_fault(world, fault, index, duration);
                hosts.into_iter().filter(inject).count() > 0
            }
        };
        *self.fault_counts.entry(fault).or_default() += u64::from(is_injected);
    }

    fn stall_syncs_until_power_loss(
        &mut self,
        world: &World,
        host_index: usize,
        period: Range<Duration>,
    ) {
        let disk = world.hosts[host_index].directory.disk.clone();
        let stalled_disk = disk.clone();
        self.schedule_action(period.start, move |_| {
            disk.set_condition(DiskCondition { stalls_syncs: true, ..DiskCondition::default() });
        });
        self.schedule_action(period.end, move |world| {
            stalled_disk.set_condition(DiskCondition::default());
            world.cut_power(host_index, Duration::ZERO);
        });
    }

    fn block_links(&mut self, links: Vec<Link>, start: Duration, duration: Duration) {
        let blocked_links = links.clone();
        self.schedule_action(start, |world| {
            world.fabric.lock().blocked_links.extend(blocked_links)
        });
        self.schedule_action(start + duration, move |world| {
            world.fabric.lock().blocked_links.retain(|link| !links.contains(link));
        });
    }

    fn roll_back_last_copy(&mut self, world: &mut World) -> bool {
        let mut hosts = world.list_hosts(Role::Index);
        let [lagging, rolled_back, isolated] =
            [(); 3].map(|()| hosts.swap_remove(self.random.draw_number(0..hosts.len())));
        if !reserve_damage(world, rolled_back) {
            return false;
        }
        let [lag, isolation] = [(); 2].map(|()| self.random.draw_duration(512..3000));
        let names = [lagging, rolled_back, isolated].map(|index| &world.hosts[index].name);
        tracing::warn!(?lag, ?isolation, "lagging, rolled back, isolated: {names:?}");
        self.block_links(list_crossing_links(world, &[lagging]), world.now, lag);
        self.schedule_rollback(world, rolled_back, world.now + lag);
        self.schedule_action(world.now + lag, move |world| {
            world.fabric.lock().reset_connections(lagging);
        });
        self.block_links(list_crossing_links(world, &[isolated]), world.now + lag, isolation);
        true
    }
}

/// The links, in both directions, between `hosts` and the other nodes.
fn list_crossing_links(world: &World, hosts: &[usize]) -> Vec<Link> {
    let others = (1..world.hosts.len()).filter(|index| !hosts.contains(index));
    let pairs = others.flat_map(|other| hosts.iter().map(move |&host| (host, other)));
    pairs.flat_map(|(host, other)| [(host, other), (other, host)]).collect()
}
