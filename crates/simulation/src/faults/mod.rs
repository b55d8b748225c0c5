//! Draws faults and their ends.
//!
//! Invariant: any number of hosts may crash, pause or be partitioned at once, but between two fully
//! redundant states at most `parity_count` storage nodes and a minority of `index_replica_count`
//! index nodes lose synced data. The promises cover exactly that.

mod compound;
mod host;
mod kind;

use std::collections::BTreeMap;
use std::time::Duration;

use groupstore_controller::Role;

pub use self::kind::Fault;
use crate::disk::DiskCondition;
use crate::network::{Link, NetworkCondition};
use crate::production::TargetCondition;
use crate::random::Random;
use crate::world::World;

/// Enough for a new leader to be elected and to acknowledge writes.
const ELECTION_TIME: Duration = Duration::from_millis(1500);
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
    excluded_faults: Vec<Fault>,
    pending_actions: Vec<PendingAction>,
    pub fault_counts: BTreeMap<Fault, u64>,
    /// False after a fault that the late-commit rule does not cover.
    pub forbids_late_commits: bool,
    /// The promises cover one wrong clock at a time.
    wrong_clock_host: Option<usize>,
}

impl FaultInjector {
    pub fn new(random: Random, excluded_faults: &[Fault]) -> Self {
        let mut faults = <Fault as clap::ValueEnum>::value_variants().to_vec();
        // It would leave the other faults of its round without requests.
        faults.retain(|fault| *fault != Fault::SuspensionOfAllGateways);
        let probability = random.choose_value(&[0.15, 0.4, 0.8]);
        let mut enabled_faults = vec![random.choose_value(&faults)];
        enabled_faults.extend(faults.iter().filter(|_| random.draw_bool(probability)));
        enabled_faults.retain(|fault| !excluded_faults.contains(fault));
        Self {
            random,
            enabled_faults,
            excluded_faults: excluded_faults.to_vec(),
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
                self.inject_fault(world, fault, self.random.draw_duration(128..4096));
                next_fault_time = world.now + self.random.draw_duration(8..max_gap_ms);
            }
            self.run_step(world)?;
        }
        Ok(())
    }

    /// Injects one of `faults` into a healthy cluster, where no other fault masks its effect, and
    /// returns when it has ended.
    pub fn run_single_fault(&mut self, world: &mut World, faults: &[Fault]) -> anyhow::Result<()> {
        let faults = faults.iter().filter(|fault| !self.excluded_faults.contains(fault));
        let Some(&fault) = self.random.choose_item(faults) else { return Ok(()) };
        world.run_for(self.random.draw_duration(256..512))?;
        self.inject_fault(world, fault, self.random.draw_duration(1024..2048));
        while !self.pending_actions.is_empty() {
            self.run_step(world)?;
        }
        Ok(())
    }

    fn run_step(&mut self, world: &mut World) -> anyhow::Result<()> {
        let now = world.now;
        for action in self.pending_actions.extract_if(.., |action| action.time <= now) {
            (action.run)(world);
        }
        world.run_step()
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

    fn inject_fault(&mut self, world: &mut World, fault: Fault, duration: Duration) {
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
            Fault::TargetOutage | Fault::TargetDelay | Fault::LateReplicaWrites => {
                let probability = self.random.choose_value(&[0.1, 0.3, 1.0]);
                let condition = &mut world.targets.state.lock().condition;
                match fault {
                    Fault::TargetOutage => condition.loss_probability = probability,
                    Fault::TargetDelay => condition.delay_probability = probability,
                    _ => condition.delays_site_writes = true,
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
                let links = list_links_to_role(world, host, other_role);
                tracing::warn!(host = world.hosts[host].name, ?other_role, "partitioning");
                self.block_links(links, world.now, duration + ELECTION_TIME);
                true
            }
            Fault::LongPause => self.pause_until_disconnection(world),
            Fault::LateCommands => self.delay_commands(world),
            Fault::StaleLeader => self.isolate_stale_leader(world, duration),
            Fault::PowerLossDuringSync | Fault::PowerLossAfterSyncErrors => {
                let condition = DiskCondition {
                    stalls_syncs: fault == Fault::PowerLossDuringSync,
                    fails_syncs: fault == Fault::PowerLossAfterSyncErrors,
                    ..DiskCondition::default()
                };
                self.cut_power_of_role(world, condition, duration)
            }
            Fault::PowerLossDuringMove => self.cut_power_during_move(world),
            Fault::SuspensionAcrossCollection => self.suspend_across_collection(world, duration),
            Fault::SuspensionOfAllGateways => self.suspend_all_gateways(world, duration),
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

    fn block_links(&mut self, links: Vec<Link>, start: Duration, duration: Duration) {
        let blocked_links = links.clone();
        self.schedule_action(start, |world| {
            world.fabric.lock().blocked_links.extend(blocked_links)
        });
        self.schedule_action(start + duration, move |world| {
            world.fabric.lock().blocked_links.retain(|link| !links.contains(link));
        });
    }
}

/// The links, in both directions, between `hosts` and the other nodes.
fn list_crossing_links(world: &World, hosts: &[usize]) -> Vec<Link> {
    let others = (1..world.hosts.len()).filter(|index| !hosts.contains(index));
    let pairs = others.flat_map(|other| hosts.iter().map(move |&host| (host, other)));
    pairs.flat_map(|(host, other)| [(host, other), (other, host)]).collect()
}

/// The links, in both directions, between the host `host_index` and the other hosts of `role`.
fn list_links_to_role(world: &World, host_index: usize, role: Role) -> Vec<Link> {
    let others = world.list_hosts(role).into_iter().filter(|&other| other != host_index);
    others.flat_map(|other| [(host_index, other), (other, host_index)]).collect()
}
