//! Releases a busy node's commands to its replicas together.
//!
//! A release costs a frame to every peer and a log entry per shard, however many commands it holds.
//! The interval between releases grows with the command rate, so a light load pays no latency
//! (`journal/index-batching.md`).

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::RaftGroupId;
use crate::events::{Event, EventSender};
use crate::proposals::Call;

const MAX_UNPACED_COMMANDS_PER_TICK: u32 = 64;
const INTERVAL_PER_COMMAND: Duration = Duration::from_micros(30);
const MAX_INTERVAL: Duration = Duration::from_millis(3);

#[derive(Default)]
pub struct CommandPacer {
    calls: Vec<(RaftGroupId, Call)>,
    /// The commands since the last tick.
    command_count: u32,
    interval: Duration,
    next_release: Option<Instant>,
    has_timer: bool,
}

impl CommandPacer {
    pub fn push(&mut self, group_id: RaftGroupId, call: Call) {
        self.command_count += 1;
        self.calls.push((group_id, call));
    }

    pub fn tick(&mut self) {
        let excess_count =
            std::mem::take(&mut self.command_count).saturating_sub(MAX_UNPACED_COMMANDS_PER_TICK);
        self.interval = MAX_INTERVAL.min(INTERVAL_PER_COMMAND * excess_count);
    }

    /// If the calls must wait, returns none, and sends an event once they are due.
    pub fn take_due_calls(&mut self, events: &EventSender) -> Vec<(RaftGroupId, Call)> {
        if self.calls.is_empty() {
            return Vec::new();
        }
        let now = Instant::now();
        let Some(next_release) = self.next_release.filter(|time| *time > now) else {
            (self.next_release, self.has_timer) = (Some(now + self.interval), false);
            return std::mem::take(&mut self.calls);
        };
        if !std::mem::replace(&mut self.has_timer, true) {
            events.spawn_critical(async move {
                sleep_until(next_release).await;
                Ok(Some(Event::Wake))
            });
        }
        Vec::new()
    }
}
