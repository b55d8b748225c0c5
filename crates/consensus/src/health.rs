//! How slow a replica is, and which follower could lead instead. Performs no I/O.
//!
//! A leader's recent average delay is compared with a follower's slowly decaying peak. So noise
//! that affects all replicas moves no leader, and leadership does not return to a slow replica.
//! Saturated nodes stall in turn, each for seconds, so a peak lasts longer the more often it recurs.

use std::collections::BTreeMap;
use std::time::Duration;

use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::peers::Epoch;

const AVERAGE_WEIGHT: f32 = 1.0 / 8.0;
/// The part of the peak that is lost per tick after a single stall. Halves it in about 90 ticks.
const PEAK_DECAY_RATE: f32 = 1.0 / 128.0;
/// Halves the count of recent stalls in about two minutes.
const STALL_COUNT_DECAY_RATE: f32 = 1.0 / 7000.0;
/// The peak decays more slowly by the square of the count.
const MAX_STALL_COUNT: f32 = 6.0;
/// Delays below this count as equal.
const NORMAL_DELAY_MS: f32 = 10.0;
/// A replica whose average delay exceeds this is slow.
pub const SLOW_DELAY: Duration = Duration::from_millis(20);
const SLOW_LEADER_FACTOR: f32 = 3.0;
/// A busy leader's applies take longer than its followers', and would on any successor too.
const MIN_SLOW_LEADER_DELAY_MS: f32 = 75.0;
/// Longer than a heartbeat interval, so that the followers' reports cover the same stall.
const SLOW_LEADER_TICKS: u32 = 4;
const MAX_REPORT_AGE_TICKS: u32 = 8;
/// A follower is stable while it can lead and reports at least this often. One that was stalled
/// reports a delay from before the stall.
const MAX_STABLE_REPORT_AGE_TICKS: u32 = 4;
const STABLE_TICKS_TO_REPLACE_SLOW_LEADER: u32 = 8;
const STABLE_TICKS_TO_BALANCE: u32 = 120;

/// What a follower reports for each heartbeat.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
pub struct HealthReport {
    pub peak_delay_ms: f32,
    /// The follower discards appends until its disk or store has caught up.
    pub is_congested: bool,
    pub can_lead: bool,
    /// The follower's log is below its floor, so it may lack entries that it once acknowledged.
    pub is_rejoining: bool,
    /// The number of groups that the follower's node leads.
    pub leader_count: usize,
    /// Present if the follower accepts the leader.
    pub epochs: Option<EpochPair>,
}

/// Whether moving one leadership between nodes that lead these numbers of groups evens them out.
pub fn improves_balance(source_leader_count: usize, target_leader_count: usize) -> bool {
    target_leader_count + 2 <= source_leader_count
}

/// The follower follows the leader for as long as both nodes keep these epochs.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct EpochPair {
    pub leader: Epoch,
    pub follower: Epoch,
}

#[derive(Default)]
struct FollowerHealth {
    report: HealthReport,
    age_ticks: u32,
    stable_ticks: u32,
}

/// Why a leader looks for a successor.
#[derive(Debug, Clone, Copy)]
pub enum TransferReason {
    SlowLeader,
    Balance {
        leader_count: usize,
    },
    /// The replica is about to stop or to be removed.
    Departure,
}

#[derive(Default)]
pub struct HealthTracker {
    average_delay_ms: f32,
    peak_delay_ms: f32,
    slow_ticks: u32,
    recent_stall_count: f32,
    /// Only the responsive followers.
    followers: BTreeMap<NodeId, FollowerHealth>,
}

impl HealthTracker {
    /// `delay` is the age of the replica's oldest unfinished log write or apply.
    pub fn tick(&mut self, delay: Duration) {
        let delay_ms = delay.as_secs_f32() * 1000.0;
        self.average_delay_ms += (delay_ms - self.average_delay_ms) * AVERAGE_WEIGHT;
        self.peak_delay_ms = delay_ms.max(self.peak_delay_ms * self.compute_peak_decay());
        let is_slow = self.average_delay_ms > SLOW_DELAY.as_millis() as f32;
        self.slow_ticks = if is_slow { self.slow_ticks.saturating_add(1) } else { 0 };
        let new_stall_count = f32::from(self.slow_ticks == SLOW_LEADER_TICKS);
        self.recent_stall_count = MAX_STALL_COUNT
            .min(self.recent_stall_count * (1.0 - STALL_COUNT_DECAY_RATE) + new_stall_count);
        self.followers.retain(|_, follower| {
            follower.age_ticks += 1;
            let is_stable =
                follower.report.can_lead && follower.age_ticks <= MAX_STABLE_REPORT_AGE_TICKS;
            follower.stable_ticks =
                if is_stable { follower.stable_ticks.saturating_add(1) } else { 0 };
            follower.age_ticks <= MAX_REPORT_AGE_TICKS
        });
    }

    fn compute_peak_decay(&self) -> f32 {
        1.0 - PEAK_DECAY_RATE / self.recent_stall_count.max(1.0).powi(2)
    }

    /// Accounts for ticks in which the replica was idle, and its followers were responsive.
    pub fn skip_ticks(&mut self, tick_count: u32) {
        let exponent = tick_count as f32;
        self.average_delay_ms *= (1.0 - AVERAGE_WEIGHT).powf(exponent);
        self.recent_stall_count *= (1.0 - STALL_COUNT_DECAY_RATE).powf(exponent);
        self.peak_delay_ms *= self.compute_peak_decay().powf(exponent);
        for follower in self.followers.values_mut() {
            follower.stable_ticks = follower.stable_ticks.saturating_add(tick_count);
        }
    }

    pub fn is_slow(&self) -> bool {
        self.slow_ticks > 0
    }

    /// Treats each report as if it had been repeated in its node's last frame.
    pub fn renew_reports(&mut self, get_silent_ticks: impl Fn(NodeId) -> u32) {
        for (node_id, follower) in &mut self.followers {
            follower.age_ticks = get_silent_ticks(*node_id);
        }
    }

    /// Makes the leader send heartbeats until the follower accepts it again.
    pub fn forget_epochs(&mut self, follower_id: NodeId) {
        self.followers.entry(follower_id).and_modify(|follower| follower.report.epochs = None);
    }

    pub fn peak_delay_ms(&self) -> f32 {
        self.peak_delay_ms
    }

    pub fn record_report(&mut self, follower_id: NodeId, report: HealthReport) {
        let follower = self.followers.entry(follower_id).or_default();
        follower.report = report;
        follower.age_ticks = 0;
    }

    /// `None` if the follower is not responsive.
    pub fn get_report(&self, follower_id: NodeId) -> Option<&HealthReport> {
        Some(&self.followers.get(&follower_id)?.report)
    }

    pub fn select_successor(
        &self,
        reason: TransferReason,
        is_caught_up_voter: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let is_as_fast = |report: &HealthReport| {
            report.peak_delay_ms <= 2.0 * self.peak_delay_ms.max(NORMAL_DELAY_MS)
        };
        let is_suitable =
            |FollowerHealth { report, stable_ticks, .. }: &FollowerHealth| match reason {
                TransferReason::SlowLeader => {
                    let limit_ms =
                        MIN_SLOW_LEADER_DELAY_MS.max(SLOW_LEADER_FACTOR * report.peak_delay_ms);
                    self.slow_ticks >= SLOW_LEADER_TICKS
                        && self.average_delay_ms > limit_ms
                        && *stable_ticks >= STABLE_TICKS_TO_REPLACE_SLOW_LEADER
                }
                TransferReason::Balance { leader_count } => {
                    improves_balance(leader_count, report.leader_count)
                        && *stable_ticks >= STABLE_TICKS_TO_BALANCE
                        && is_as_fast(report)
                }
                TransferReason::Departure => true,
            };
        let candidates = self.followers.iter().filter(|(node_id, follower)| {
            follower.report.can_lead && is_suitable(follower) && is_caught_up_voter(**node_id)
        });
        candidates
            .min_by_key(|(_, FollowerHealth { report, .. })| {
                (!is_as_fast(report), report.leader_count)
            })
            .map(|(node_id, _)| *node_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TICK_INTERVAL;

    const TICKS_PER_MINUTE: u32 = 2400;

    /// Runs three replicas for an hour. `get_delay_ticks` takes the tick and the replica's index.
    fn list_transfer_ticks(get_delay_ticks: impl Fn(u32, u32) -> u32) -> Vec<u32> {
        let (mut trackers, mut leader_index) = (<[HealthTracker; 3]>::default(), 0);
        let run_tick = |tick: &u32| {
            for index in 0..3 {
                trackers[index].tick(TICK_INTERVAL * get_delay_ticks(*tick, index as u32));
                let peak_delay_ms = trackers[index].peak_delay_ms();
                let report = HealthReport { peak_delay_ms, can_lead: true, ..Default::default() };
                if index != leader_index {
                    trackers[leader_index].record_report(NodeId(index as u64), report);
                }
            }
            let successor =
                trackers[leader_index].select_successor(TransferReason::SlowLeader, |_| true);
            successor.inspect(|node_id| leader_index = node_id.0 as usize).is_some()
        };
        (0..60 * TICKS_PER_MINUTE).filter(run_tick).collect()
    }

    /// Every ten seconds the next replica stalls for a second.
    fn stall_in_turn(tick: u32, index: u32) -> u32 {
        if tick / 400 % 3 == index && tick % 400 < 40 { tick % 400 } else { 0 }
    }

    #[test]
    fn leadership_stops_moving_among_replicas_that_stall_in_turn() {
        let ticks = list_transfer_ticks(stall_in_turn);
        assert!(ticks.last().is_some_and(|tick| *tick < 2 * TICKS_PER_MINUTE), "{ticks:?}");
    }

    #[test]
    fn stuck_leader_is_replaced_within_three_seconds_even_if_its_followers_stall_in_turn() {
        let stuck_tick = 10 * TICKS_PER_MINUTE;
        let ticks = list_transfer_ticks(stall_in_turn);
        let is_replaced = |stuck_index| {
            let later_ticks =
                list_transfer_ticks(|tick, index| match tick.checked_sub(stuck_tick) {
                    Some(delay_ticks) if index == stuck_index => delay_ticks,
                    _ => stall_in_turn(tick, index),
                });
            later_ticks.get(ticks.len()).is_some_and(|tick| *tick < stuck_tick + 120)
        };
        assert_eq!((0..3).filter(|index| is_replaced(*index)).count(), 1);
    }
}
