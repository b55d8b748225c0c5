//! Faults with several coordinated steps, which random faults would rarely combine.

use std::ops::Range;
use std::time::Duration;

use groupstore_controller::Role;

use super::host::reserve_damage;
use super::{ELECTION_TIME, FaultInjector, list_crossing_links, list_links_to_role};
use crate::disk::DiskCondition;
use crate::production::Operator;
use crate::world::World;

const COLLECTION_TIME: Duration = Duration::from_secs(2);
/// A collection also waits for the index archive before it frees bytes.
const ARCHIVE_TIME: Duration = Duration::from_secs(2);
/// Enough for the controller to start and finish the move of a replica.
const MOVE_TIME: Duration = Duration::from_millis(500);
/// Enough for a connection to fail after its unanswered pings.
const DISCONNECTION_TIME: Duration = Duration::from_millis(4200);
/// Enough for a write to time out, and for its client's next write to finish on another gateway.
const LATE_COMMAND_DELAY: Duration = Duration::from_millis(3000);

/// Each method returns whether it injected its fault.
impl FaultInjector {
    fn choose_host(&self, world: &World, role: Role) -> usize {
        let host_index = self.random.choose_value(&world.list_hosts(role));
        tracing::warn!(host = world.hosts[host_index].name, "selected for the fault");
        host_index
    }

    pub(super) fn pause_until_disconnection(&mut self, world: &mut World) -> bool {
        world.pause_process(self.choose_host(world, Role::Index), DISCONNECTION_TIME, false);
        true
    }

    pub(super) fn delay_commands(&mut self, world: &World) -> bool {
        let gateway = self.choose_host(world, Role::Gateway);
        let links = list_links_to_role(world, gateway, Role::Index);
        self.block_links(links, world.now, LATE_COMMAND_DELAY);
        true
    }

    pub(super) fn isolate_stale_leader(&mut self, world: &mut World, duration: Duration) -> bool {
        let hosts = [Role::Index, Role::Gateway].map(|role| self.choose_host(world, role));
        world.pause_process(hosts[0], ELECTION_TIME, false);
        self.block_links(list_crossing_links(world, &hosts), world.now, ELECTION_TIME + duration);
        true
    }

    pub(super) fn cut_power_of_role(
        &mut self,
        world: &World,
        condition: DiskCondition,
        duration: Duration,
    ) -> bool {
        let role = self.random.choose_value(&[Role::Index, Role::Storage]);
        tracing::warn!(?role, "selected for the fault");
        for host_index in world.list_hosts(role) {
            let period = world.now..world.now + duration / 4;
            self.schedule_power_loss(world, host_index, condition, period);
        }
        true
    }

    pub(super) fn cut_power_during_move(&mut self, world: &World) -> bool {
        let name = world.hosts[self.choose_host(world, Role::Index)].name.clone();
        world.spawn_client_task(Operator(world.create_node(0)).drain_node(name, MOVE_TIME));
        let end = world.now + self.random.draw_number(MOVE_TIME / 10..MOVE_TIME);
        let condition = DiskCondition { stalls_syncs: true, ..DiskCondition::default() };
        for host_index in world.list_hosts(Role::Index) {
            let start = end - self.random.draw_duration(4..128);
            self.schedule_power_loss(world, host_index, condition, start..end);
        }
        true
    }

    pub(super) fn suspend_across_collection(
        &mut self,
        world: &mut World,
        duration: Duration,
    ) -> bool {
        let gateway = self.choose_host(world, Role::Gateway);
        world.pause_process(gateway, COLLECTION_TIME + duration, true);
        world.spawn_client_task(Operator(world.create_node(0)).request_collection());
        true
    }

    pub(super) fn suspend_all_gateways(&mut self, world: &mut World, duration: Duration) -> bool {
        for gateway in world.list_hosts(Role::Gateway) {
            world.pause_process(gateway, COLLECTION_TIME + ARCHIVE_TIME + duration, true);
        }
        world.spawn_client_task(Operator(world.create_node(0)).request_collection());
        true
    }

    /// The host's disk has `condition` during `period`, at the end of which the power fails.
    fn schedule_power_loss(
        &mut self,
        world: &World,
        host_index: usize,
        condition: DiskCondition,
        period: Range<Duration>,
    ) {
        let disk = world.hosts[host_index].directory.disk.clone();
        let faulty_disk = disk.clone();
        self.schedule_action(period.start, move |_| disk.set_condition(condition));
        self.schedule_action(period.end, move |world| {
            faulty_disk.set_condition(DiskCondition::default());
            world.cut_power(host_index, Duration::ZERO);
        });
    }

    pub(super) fn roll_back_last_copy(&mut self, world: &mut World) -> bool {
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
