//! Decides in O(n log n), without search, whether the operations on one key are linearizable.
//!
//! A version is written once, so its PUT and its reads are adjacent in any linearization. If one
//! of them ends before another starts, the version is current for the whole time between: its
//! exclusive zone. No other operation takes effect inside such a zone.
//!
//! Any DELETE can explain an absent read. One sweep settles these: it delays each operation until
//! its deadline, and spends the DELETE that expires first. See journal/history-checker.md.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::history::{Interval, Version};

/// A PUT together with the reads that returned its version.
#[derive(Debug, Clone, Copy)]
pub struct Zone {
    pub version: Version,
    pub earliest_end_us: u64,
    pub latest_start_us: u64,
}

#[derive(Default)]
pub struct Operations {
    pub zones: Vec<Zone>,
    pub acknowledged_deletes: Vec<Interval>,
    pub possible_deletes: Vec<Interval>,
    pub absent_reads: Vec<Interval>,
}

pub struct Conflict {
    /// A version that was read after it had been replaced, and when its replacement started.
    pub stale_version: Option<(Version, u64)>,
    pub description: String,
}

/// Events of one instant are ordered as declared, except that `Step` orders them around a zone.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    StartDelete { deadline: Step },
    StartAbsentRead { deadline: Step },
    StartPut { deadline: Step },
    Deadline,
    ExclusiveZone,
}

/// A time, preceded by the number of exclusive zones before it.
type Step = (usize, u64);

pub fn check_operations(operations: &Operations) -> Result<(), Conflict> {
    let (mut exclusive_zones, other_zones): (Vec<Zone>, Vec<Zone>) =
        operations.zones.iter().partition(|zone| zone.earliest_end_us < zone.latest_start_us);
    exclusive_zones.sort_by_key(|zone| zone.earliest_end_us);
    for [first, second] in exclusive_zones.array_windows() {
        if second.earliest_end_us < first.latest_start_us {
            let other = describe_zone(second);
            return Err(create_conflict(first, first.earliest_end_us, &other));
        }
    }

    // Narrows an interval to the steps outside every exclusive zone.
    let find_steps = |Interval { start_us, end_us }, describe: &dyn Fn() -> String| {
        let first_gap = exclusive_zones.partition_point(|zone| zone.earliest_end_us < start_us);
        let last_gap = exclusive_zones.partition_point(|zone| zone.latest_start_us <= end_us);
        if first_gap > last_gap {
            let other = format!("{} within {start_us}..={end_us} us", describe());
            return Err(create_conflict(&exclusive_zones[last_gap], start_us, &other));
        }
        let gap_start = exclusive_zones[..first_gap].last().map_or(0, |zone| zone.latest_start_us);
        let gap_end = exclusive_zones.get(last_gap).map_or(u64::MAX, |zone| zone.earliest_end_us);
        Ok(((first_gap, start_us.max(gap_start)), (last_gap, end_us.min(gap_end))))
    };
    let mut events: Vec<_> = (exclusive_zones.iter().enumerate())
        .map(|(index, zone)| ((index, zone.earliest_end_us), Event::ExclusiveZone))
        .collect();
    let mut add_operation = |(start, deadline), create_event: fn(Step) -> Event| {
        events.extend([(start, create_event(deadline)), (deadline, Event::Deadline)]);
    };
    for zone in other_zones {
        let interval = Interval { start_us: zone.latest_start_us, end_us: zone.earliest_end_us };
        let steps = find_steps(interval, &|| format!("{:?} was current", zone.version))?;
        add_operation(steps, |deadline| Event::StartPut { deadline });
    }
    for &interval in &operations.acknowledged_deletes {
        let steps = find_steps(interval, &|| "a DELETE succeeded".into())?;
        add_operation(steps, |deadline| Event::StartDelete { deadline });
    }
    for &interval in &operations.possible_deletes {
        if let Ok(steps) = find_steps(interval, &String::new) {
            add_operation(steps, |deadline| Event::StartDelete { deadline });
        }
    }
    for &interval in &operations.absent_reads {
        let steps = find_steps(interval, &|| "the key was absent".into())?;
        add_operation(steps, |deadline| Event::StartAbsentRead { deadline });
    }
    events.sort_unstable();
    explain_absent_reads(events)
}

fn explain_absent_reads(events: Vec<(Step, Event)>) -> Result<(), Conflict> {
    const NEVER: Step = (usize::MAX, u64::MAX);
    let mut is_absent = true;
    let mut delete_deadlines = BinaryHeap::new();
    // The earliest deadlines among the operations that have started but not taken effect.
    let mut put_deadline = NEVER;
    let mut read_deadline = NEVER;
    for (now, event) in events {
        match event {
            Event::StartDelete { deadline } => delete_deadlines.push(Reverse(deadline)),
            Event::StartAbsentRead { .. } if is_absent => {}
            Event::StartAbsentRead { deadline } => read_deadline = read_deadline.min(deadline),
            Event::StartPut { deadline } => put_deadline = put_deadline.min(deadline),
            Event::Deadline
                if read_deadline == now || delete_deadlines.peek() == Some(&Reverse(now)) =>
            {
                delete_deadlines.pop().ok_or_else(|| Conflict {
                    stale_version: None,
                    description: format!(
                        "a read that ended at or after {} us found the key absent after a PUT, \
                         and no DELETE explains it",
                        now.1
                    ),
                })?;
                is_absent = true;
                put_deadline = NEVER;
                read_deadline = NEVER;
            }
            Event::Deadline if put_deadline != now => {}
            Event::Deadline | Event::ExclusiveZone => (is_absent, put_deadline) = (false, NEVER),
        }
    }
    Ok(())
}

fn describe_zone(zone: &Zone) -> String {
    let Zone { version, earliest_end_us, latest_start_us } = zone;
    format!("{version:?} was written by {earliest_end_us} us and read after {latest_start_us} us")
}

fn create_conflict(zone: &Zone, other_start_us: u64, other: &str) -> Conflict {
    Conflict {
        stale_version: Some((zone.version, other_start_us)),
        description: format!("{}, but {other}", describe_zone(zone)),
    }
}
