//! The faults of one host: its process, its disk and its clock.

use std::sync::atomic::Ordering;
use std::time::Duration;

use groupstore_consensus::store::Store;
use groupstore_controller::Role;
use groupstore_controller::catalog::DAY_MS;

use super::{EXPIRATION_DAYS, Fault, FaultInjector};
use crate::disk::DiskCondition;
use crate::production::Operator;
use crate::world::{Directory, Host, INITIAL_UNIX_TIME_MS, World};

const MAX_CLOCK_JUMP_MS: u64 = 3 * DAY_MS;

impl FaultInjector {
    /// Returns false if the fault would exceed the failure budget.
    pub(super) fn inject_host_fault(
        &mut self,
        world: &mut World,
        fault: Fault,
        host_index: usize,
        duration: Duration,
    ) -> bool {
        let loses_data = matches!(
            fault,
            Fault::BitRot | Fault::BadSector | Fault::CorruptStore | Fault::Rollback | Fault::Wipe
        );
        let needs_index = matches!(fault, Fault::FullIndexDisk | Fault::CorruptStore);
        if needs_index && world.hosts[host_index].role != Some(Role::Index) {
            return false;
        }
        if loses_data && !reserve_damage(world, host_index) {
            return false;
        }
        let end = world.now + duration;
        let host = &mut world.hosts[host_index];
        let disk = host.directory.disk.clone();
        match fault {
            Fault::Crash => world.kill_process(host_index, self.random.draw_duration(4..4096)),
            Fault::PowerLoss => {
                let duration = self.random.draw_duration(64..4096);
                world.cut_power(host_index, duration);
                world.fabric.lock().silent_hosts.insert(host_index);
                self.schedule_action(world.now + duration, move |world| {
                    world.fabric.lock().silent_hosts.remove(&host_index);
                });
            }
            Fault::Pause => world.pause_process(host_index, duration, false),
            Fault::Suspension => {
                self.forbids_late_commits &= host.role != Some(Role::Index);
                world.pause_process(host_index, 2 * duration, true);
            }
            Fault::ConnectionReset => world.fabric.lock().reset_connections(host_index),
            Fault::IoErrors
            | Fault::FullDisk
            | Fault::SlowDisk
            | Fault::HungDisk
            | Fault::FullIndexDisk => {
                let mut condition = DiskCondition::default();
                match fault {
                    Fault::FullDisk => condition.is_full = true,
                    Fault::HungDisk => condition.hangs_io = true,
                    Fault::FullIndexDisk => {
                        let free_fraction = self.random.choose_value(&[0.2, 0.1, 0.02, 0.0]);
                        condition.free_fraction = Some(free_fraction);
                        condition.is_full = free_fraction == 0.0;
                    }
                    Fault::SlowDisk => {
                        condition.extra_latency = self.random.draw_duration(16..1024)
                    }
                    _ => condition.error_probability = self.random.choose_value(&[0.02, 0.2, 1.0]),
                }
                disk.set_condition(condition);
                self.schedule_action(end, move |_| disk.set_condition(DiskCondition::default()));
            }
            Fault::BitRot => {
                host.has_bit_rot = true;
                (0..self.random.draw_number(1..8)).for_each(|_| disk.flip_random_bit());
            }
            Fault::BadSector => {
                host.has_bit_rot = true;
                disk.break_random_sector();
            }
            Fault::CorruptStore => {
                return host.directory.store.corrupt_row(self.random.draw_number(0..u64::MAX));
            }
            Fault::Rollback => self.schedule_rollback(world, host_index, end),
            Fault::Wipe => {
                host.directory = Directory::new(&self.random);
                world.kill_process(host_index, duration);
            }
            Fault::Drain | Fault::Termination if host.role == Some(Role::Gateway) => return false,
            Fault::Termination => return host.terminate_process(),
            Fault::Drain => {
                let name = host.name.clone();
                world.spawn_client_task(Operator(world.create_node(0)).drain_node(name, duration));
            }
            Fault::ClockJump => {
                let [forward_ms, backward_ms] =
                    [(); 2].map(|()| self.random.draw_number(0..MAX_CLOCK_JUMP_MS));
                let offset_ms = forward_ms.wrapping_sub(backward_ms);
                host.system.unix_time_ms.fetch_add(offset_ms, Ordering::Relaxed);
            }
            Fault::StoreFlush => host.directory.store.flush().expect("a MemoryStore cannot fail"),
            _ => unreachable!("fault={fault:?} is not a fault of one host"),
        }
        true
    }

    pub(super) fn set_wrong_clock(&mut self, world: &World, duration: Duration) -> bool {
        let host_index = *(self.wrong_clock_host)
            .get_or_insert_with(|| self.random.draw_number(1..world.hosts.len()));
        let error_ms = 2 * u64::from(EXPIRATION_DAYS) * DAY_MS;
        let offset_ms = self.random.choose_value(&[error_ms, error_ms.wrapping_neg()]);
        let Host { name, system, .. } = &world.hosts[host_index];
        if system.unix_time_ms.load(Ordering::Relaxed).abs_diff(INITIAL_UNIX_TIME_MS) > error_ms / 2
        {
            return false;
        }
        tracing::warn!(host = name, offset_ms = offset_ms as i64, "setting a wrong clock");
        let system = system.clone();
        system.unix_time_ms.fetch_add(offset_ms, Ordering::Relaxed);
        self.schedule_action(world.now + duration, move |_| {
            system.unix_time_ms.fetch_sub(offset_ms, Ordering::Relaxed);
        });
        true
    }

    /// At `time`, restarts the host from what it has synced by now.
    pub(super) fn schedule_rollback(&mut self, world: &World, host_index: usize, time: Duration) {
        let snapshot = world.hosts[host_index].directory.take_snapshot();
        self.schedule_action(time, move |world| {
            tracing::warn!(host = world.hosts[host_index].name, "rolling back");
            world.kill_process(host_index, world.random.draw_duration(4..256));
            world.hosts[host_index].directory = snapshot;
        });
    }
}

/// Marks the host as damaged, unless that would exceed the failure budget of its role.
pub(super) fn reserve_damage(world: &mut World, host_index: usize) -> bool {
    let role = world.hosts[host_index].role;
    let budget = match role {
        Some(Role::Storage) => world.parameters.parity_count,
        Some(Role::Index) => world.parameters.index_replica_count / 2,
        _ => 0,
    };
    let damaged_count =
        world.hosts.iter().filter(|host| host.role == role && host.is_damaged).count();
    let host = &mut world.hosts[host_index];
    host.is_damaged |= damaged_count < budget.into();
    if host.is_damaged {
        tracing::warn!(host = host.name, "losing synced data");
    }
    host.is_damaged
}
