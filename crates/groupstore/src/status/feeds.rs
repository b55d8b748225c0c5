//! The lag of notifications and replication.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use comfy_table::Table;
use groupstore_controller::{ClusterMap, ControllerClient};
use groupstore_feed::{SubscriptionError, SubscriptionStatus, Subscriptions, fetch_statuses};
use prometheus::{GaugeVec, register_gauge_vec};
use tokio::time::Instant;

use super::report::{ClusterReport, Health};
use super::{create_table, format_seconds};

/// Longer than the failover of a gateway, or the restart of a target.
const MAX_LAG_SECONDS: f64 = 60.0;
/// An object that was not replicated is a problem for this long, and a count afterwards.
const SKIP_REPORT_SECONDS: u64 = 24 * 3600;
/// Of the buckets that have a problem with one target. The table has them all.
const MAX_NAMED_BUCKET_COUNT: usize = 5;

pub async fn fetch_feeds(
    controller: &ControllerClient,
    map: &ClusterMap,
    deadline: Instant,
) -> Result<Vec<SubscriptionStatus>, SubscriptionError> {
    let subscriptions = Subscriptions {
        controller: controller.clone(),
        index: controller.create_index_client(map),
        timeout: deadline.saturating_duration_since(Instant::now()),
    };
    let settings = subscriptions.fetch_settings().await?;
    Ok(fetch_statuses(&subscriptions.index, &settings, deadline).await)
}

/// A target's answer may repeat the key, so the text of each error is hidden too.
pub fn hide_keys(mut feeds: Vec<SubscriptionStatus>) -> Vec<SubscriptionStatus> {
    for feed in &mut feeds {
        let texts = [&mut feed.dead_letter_key, &mut feed.dead_letter_reason, &mut feed.error];
        for text in texts.into_iter().flatten().filter(|text| !text.is_empty()) {
            *text = "hidden; see `groupstore status`".into();
        }
    }
    feeds
}

/// How far `feed` is behind, if that is a problem.
fn describe_delay(feed: &SubscriptionStatus) -> Option<String> {
    let condition = if feed.has_gap {
        "has fallen behind --feed-retention".into()
    } else if feed.lag_seconds > MAX_LAG_SECONDS {
        format!("is {} behind", format_seconds(feed.lag_seconds))
    } else if feed.is_scanning && feed.error.is_some() {
        "cannot copy existing objects".into()
    } else {
        return None;
    };
    let cause = feed.error.as_ref().map(|error| format!(": {error}")).unwrap_or_default();
    Some(format!("{condition}{cause}"))
}

fn describe_dead_letters(feed: &SubscriptionStatus) -> Option<String> {
    // The debug format keeps a key from controlling a terminal.
    let example = match feed.dead_letter_key.as_deref()? {
        "" => "a gap or erasure notice".into(),
        key => format!("key {key:?}"),
    };
    let cause = feed.dead_letter_reason.as_ref().map(|x| format!(" ({x})")).unwrap_or_default();
    Some(format!("{} dead letters, such as {example}{cause}", feed.dead_letter_count))
}

fn list_conditions(feed: &SubscriptionStatus) -> impl Iterator<Item = String> {
    let dead_letters = describe_dead_letters(feed)
        .map(|letters| format!("has {letters}; see `groupstore admin list-dead-letters`"));
    let skips = (feed.last_skip_reason.as_ref())
        .filter(|_| feed.last_skip_age_seconds < Some(SKIP_REPORT_SECONDS))
        .map(|reason| format!("has left out objects, the latest because {reason}"));
    let unknown_shards = (feed.unknown_shard_count > 0)
        .then(|| format!("has an unknown lag in {} shards", feed.unknown_shard_count));
    [describe_delay(feed), dead_letters, skips, unknown_shards].into_iter().flatten()
}

impl ClusterReport {
    pub(super) fn add_feeds(&mut self, feeds: Result<Vec<SubscriptionStatus>, SubscriptionError>) {
        match feeds {
            Ok(feeds) => self.feeds = feeds,
            Err(error) => self.add_problem(
                Health::Degraded,
                format!("the lag of notifications and replication is unknown: {error}"),
            ),
        }
        // One silent target, or one silent shard, can affect a thousand buckets.
        let mut problems = Vec::new();
        let mut affected_counts = BTreeMap::<&str, usize>::new();
        for feed @ SubscriptionStatus { kind, bucket, target, .. } in &self.feeds {
            let conditions = Vec::from_iter(list_conditions(feed));
            if conditions.is_empty() {
                continue;
            }
            let affected_count = affected_counts.entry(target).or_default();
            *affected_count += 1;
            if *affected_count <= MAX_NAMED_BUCKET_COUNT {
                let subject = format!("the {kind} of bucket {bucket} to {target}");
                problems.extend(conditions.iter().map(|text| format!("{subject} {text}")));
            }
        }
        for (target, affected_count) in affected_counts {
            if let count @ 1.. = affected_count.saturating_sub(MAX_NAMED_BUCKET_COUNT) {
                problems.push(format!("{count} more buckets have a problem with target {target}"));
            }
        }
        for description in problems {
            self.add_problem(Health::Degraded, description);
        }
    }
}

pub fn build_feed_table(feeds: &[SubscriptionStatus]) -> Table {
    let mut table = create_table(&["BUCKET", "TARGET", "KIND", "STATE", "LAG", "GAPS", "NOTE"]);
    for feed in feeds {
        let skips = (feed.last_skip_reason.as_ref())
            .map(|reason| format!("{} skipped, the latest because {reason}", feed.skipped_count));
        table.add_row([
            feed.bucket.clone(),
            feed.target.clone(),
            feed.kind.into(),
            feed.state.into(),
            format_seconds(feed.lag_seconds),
            feed.gap_count.to_string(),
            feed.error.clone().or(describe_dead_letters(feed)).or(skips).unwrap_or_default(),
        ]);
    }
    table
}

/// Replaces the gauges of all subscriptions.
pub fn publish_feeds(feeds: &[SubscriptionStatus]) {
    struct Metric {
        gauges: GaugeVec,
        get_value: fn(&SubscriptionStatus) -> f64,
    }
    static METRICS: LazyLock<[Metric; 6]> = LazyLock::new(|| {
        let register = |name: &str, help: &str, get_value| Metric {
            gauges: register_gauge_vec!(name, help, &["bucket", "target", "kind"])
                .expect("the metric definition is valid"),
            get_value,
        };
        [
            register(
                "groupstore_feed_lag_seconds",
                "The age of the oldest undelivered change",
                |x| x.lag_seconds,
            ),
            register("groupstore_feed_scanning", "1 while existing objects are copied", |feed| {
                feed.is_scanning.into()
            }),
            register("groupstore_feed_gaps", "How often a shard discarded changes", |feed| {
                (feed.gap_count + u64::from(feed.has_gap)) as f64
            }),
            register("groupstore_feed_skipped", "How often an object was not replicated", |feed| {
                feed.skipped_count as f64
            }),
            register("groupstore_feed_dead_letters", "The changes that a target refuses", |feed| {
                feed.dead_letter_count as f64
            }),
            register("groupstore_feed_unknown_shards", "The shards whose lag is unknown", |feed| {
                feed.unknown_shard_count as f64
            }),
        ]
    });
    for Metric { gauges, get_value } in &*METRICS {
        gauges.reset();
        // A query then has a result also without a subscription.
        gauges.with_label_values(&[""; 3]).set(0.0);
        for feed in feeds {
            let labels = [&*feed.bucket, &*feed.target, feed.kind];
            gauges.with_label_values(&labels).set(get_value(feed));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_problems(feeds: Result<Vec<SubscriptionStatus>, SubscriptionError>) -> Vec<String> {
        let mut report = ClusterReport::default();
        report.add_feeds(feeds);
        assert_eq!(report.health == Health::Healthy, report.problems.is_empty());
        report.problems.iter().map(ToString::to_string).collect()
    }

    #[test]
    fn what_could_not_be_fetched_is_a_problem() {
        assert!(list_problems(Ok(vec![SubscriptionStatus::default()])).is_empty());
        let problems = list_problems(Err(SubscriptionError::Invalid("timeout".into())));
        assert_eq!(problems, ["the lag of notifications and replication is unknown: timeout"]);
        let feed = SubscriptionStatus { unknown_shard_count: 2, ..Default::default() };
        assert!(list_problems(Ok(vec![feed]))[0].ends_with("has an unknown lag in 2 shards"));
    }

    #[test]
    fn one_target_adds_a_bounded_number_of_problems() {
        let feed =
            SubscriptionStatus { target: "hook".into(), has_gap: true, ..Default::default() };
        let problems = list_problems(Ok(vec![feed; 990]));
        assert_eq!(problems.len(), MAX_NAMED_BUCKET_COUNT + 1);
        assert!(problems.contains(&"985 more buckets have a problem with target hook".into()));
    }
}
