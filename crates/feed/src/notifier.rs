//! Delivers one shard's events to a webhook.
//!
//! Invariant: the cursor passes an event only after the receiver has acknowledged it, and a request
//! is sent only after the previous one was acknowledged. So delivery is at least once, and the first
//! deliveries of a key's events are in order.

use std::convert::Infallible;

use groupstore_index::feed::Entry;
use groupstore_runtime::metrics::{get_event_counter, get_stage_histogram};
use groupstore_runtime::warn_rate_limited;
use tokio::time::sleep;

use crate::consumer::{Consumer, OwnershipLost, compute_backoff};
use crate::{Event, EventSink, NotificationRule};

const MAX_ENTRIES_PER_REQUEST: usize = 100;

fn select_events(entries: Vec<Entry>, rules: &[NotificationRule]) -> Vec<Event> {
    let mut selected = Vec::new();
    for event in entries.into_iter().filter_map(Event::from_entry) {
        for rule in rules.iter().filter(|rule| rule.filter.matches_event(&event)) {
            selected.push(Event { rule_id: rule.id.clone(), ..event.clone() });
        }
    }
    selected
}

pub async fn deliver_notifications(
    mut consumer: Consumer,
    rules: &[NotificationRule],
    sink: &dyn EventSink,
) -> Result<Infallible, OwnershipLost> {
    let bucket_name = consumer.subscription.bucket_name.clone();
    let delays = get_stage_histogram("event_delivery");
    let failures = get_event_counter("event_delivery_failed");
    // Halved after a failure, so that a receiver that is too slow for a full request progresses.
    let mut max_entry_count = MAX_ENTRIES_PER_REQUEST;
    let mut failure_count = 0;
    loop {
        consumer.save_progress(Vec::new).await?;
        if !consumer.has_new_entries() {
            consumer.wait_for_entries().await;
            continue;
        }
        let page = consumer.read_page(max_entry_count).await?;
        let result = if page.has_gap {
            // Entries that another owner has delivered are no gap.
            consumer.save_checkpoint(Vec::new()).await?;
            sink.deliver_gap(&bucket_name).await.map(|()| consumer.skip_gap(&page))
        } else {
            let events = select_events(page.entries, rules);
            let result = match &events[..] {
                [] => Ok(()),
                events => sink.deliver_events(&bucket_name, events).await,
            };
            result.map(|()| {
                consumer.position = page.next_position;
                for event in &events {
                    delays.observe(consumer.measure_age(event.unix_time_ms).as_secs_f64());
                }
            })
        };
        consumer.report.error = result.as_ref().err().map(ToString::to_string);
        if let Err(error) = result {
            let target = &consumer.subscription.target_name;
            warn_rate_limited!(target, %error, "cannot deliver events; retrying");
            failures.inc();
            failure_count += 1;
            max_entry_count = max_entry_count.div_ceil(2);
            sleep(compute_backoff(failure_count)).await;
        } else {
            failure_count = 0;
            max_entry_count =
                MAX_ENTRIES_PER_REQUEST.min(max_entry_count + max_entry_count / 4 + 1);
        }
    }
}
