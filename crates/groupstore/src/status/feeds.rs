//! The lag of notifications and replication.

use std::sync::LazyLock;

use comfy_table::Table;
use groupstore_controller::{ClusterMap, ControllerClient};
use groupstore_feed::{SubscriptionStatus, Subscriptions, fetch_statuses};
use prometheus::{GaugeVec, register_gauge_vec};
use tokio::time::Instant;

use super::report::{ClusterReport, Health};
use super::{create_table, format_seconds};

/// Longer than the failover of a gateway, or the restart of a target.
const MAX_LAG_SECONDS: f64 = 60.0;
/// An object that was not replicated is a problem for this long, and a count afterwards.
const SKIP_REPORT_SECONDS: u64 = 24 * 3600;

/// Returns nothing while the controller has no quorum, which is a problem of its own.
pub async fn fetch_feeds(
    controller: &ControllerClient,
    map: &ClusterMap,
    deadline: Instant,
) -> Vec<SubscriptionStatus> {
    let subscriptions = Subscriptions {
        controller: controller.clone(),
        index: controller.create_index_client(map),
        timeout: deadline.saturating_duration_since(Instant::now()),
    };
    let settings = subscriptions.fetch_settings().await.unwrap_or_default();
    fetch_statuses(&subscriptions.index, &settings, deadline).await
}

impl ClusterReport {
    pub(super) fn add_feeds(&mut self, feeds: Vec<SubscriptionStatus>) {
        for feed @ SubscriptionStatus { bucket, target, error, .. } in &feeds {
            let condition = if feed.has_gap {
                "has fallen behind --feed-retention".into()
            } else if feed.lag_seconds > MAX_LAG_SECONDS {
                format!("is {} behind", format_seconds(feed.lag_seconds))
            } else if feed.is_scanning && error.is_some() {
                "cannot copy existing objects".into()
            } else if let Some(reason) = &feed.last_skip_reason
                && feed.last_skip_age_seconds < Some(SKIP_REPORT_SECONDS)
            {
                format!("has left out objects, the latest because {reason}")
            } else {
                continue;
            };
            let cause = error.as_ref().map(|error| format!(": {error}")).unwrap_or_default();
            let subject = format!("the {} of bucket {bucket} to {target}", feed.kind);
            self.add_problem(Health::Degraded, format!("{subject} {condition}{cause}"));
        }
        self.feeds = feeds;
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
            feed.error.clone().or(skips).unwrap_or_default(),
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
    static METRICS: LazyLock<[Metric; 4]> = LazyLock::new(|| {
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
