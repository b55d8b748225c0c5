//! How far each subscription is behind. It asks the shards, so it needs no gateway.

use futures::future::join_all;
use groupstore_index::IndexClient;
use groupstore_index::feed::{ConsumerProgress, ListProgress};
use serde::Serialize;
use tokio::time::Instant;

use crate::{FeedSettings, Subscription, SubscriptionKind};

/// A replication's work moves between shards this often: a shard asks the first one for a sweep of
/// the target, and the sweep asks each key's shard for a comparison.
const MAX_HANDOFF_COUNT: usize = 2;

#[derive(Debug, Default, Clone, PartialEq, Serialize)]
pub struct SubscriptionStatus {
    pub bucket: String,
    pub target: String,
    /// `notification` or `replication`.
    pub kind: &'static str,
    /// `following`, `scanning`, `failing` or `unknown`.
    pub state: &'static str,
    /// `None` for notifications.
    pub target_bucket: Option<String>,
    /// Whether every shard answered, and has delivered everything.
    pub is_caught_up: bool,
    /// The age of the oldest change that is not yet known to be at the target.
    pub lag_seconds: f64,
    /// Whether existing objects are being compared with the target, at the start or after a gap.
    pub is_scanning: bool,
    /// Whether changes were discarded, and the consumer has not yet dealt with that.
    pub has_gap: bool,
    pub gap_count: u64,
    pub skipped_count: u64,
    pub last_skip_reason: Option<String>,
    pub last_skip_age_seconds: Option<u64>,
    /// The changes that the target keeps refusing, and the events that wait behind them.
    pub dead_letter_count: u64,
    /// The key of one dead letter.
    pub dead_letter_key: Option<String>,
    pub dead_letter_reason: Option<String>,
    pub error: Option<String>,
    /// The shards that did not answer, or do not record changes for the subscription yet.
    pub unknown_shard_count: usize,
}

/// Returns one status for each subscription of `settings`, in their order.
pub async fn fetch_statuses(
    index: &IndexClient,
    settings: &FeedSettings,
    deadline: Instant,
) -> Vec<SubscriptionStatus> {
    if settings.subscriptions.is_empty() {
        return Vec::new();
    }
    let mut statuses = query_shards(index, settings, deadline).await;
    // The shards answer at different times, so one round misses work that moves to a shard that has
    // answered. Each further round finds the work after one more handoff.
    let needs_confirmation =
        |status: &SubscriptionStatus| status.is_caught_up && status.target_bucket.is_some();
    for _ in 0..MAX_HANDOFF_COUNT {
        if !statuses.iter().any(needs_confirmation) {
            break;
        }
        let newer_statuses = query_shards(index, settings, deadline).await;
        for (status, newer_status) in statuses.iter_mut().zip(newer_statuses) {
            if needs_confirmation(status) {
                *status = newer_status;
            }
        }
    }
    statuses
}

async fn query_shards(
    index: &IndexClient,
    settings: &FeedSettings,
    deadline: Instant,
) -> Vec<SubscriptionStatus> {
    // Read first, so that a slow shard adds nothing to the lag of the others.
    let now_unix_ms = index.groups().rpc_client().environment().system.get_unix_time_ms();
    let queries = index.list_shards().map(|id| index.query(id, ListProgress, deadline));
    let shards = Vec::from_iter(join_all(queries).await.into_iter().map(Result::unwrap_or_default));
    let summarize = |subscription: &Subscription| {
        let mut status = SubscriptionStatus {
            bucket: subscription.bucket_name.clone(),
            target: subscription.target_name.clone(),
            target_bucket: match &subscription.kind {
                SubscriptionKind::Notification(_) => None,
                SubscriptionKind::Replication(rule) => Some(rule.target_bucket.clone()),
            },
            is_caught_up: true,
            ..Default::default()
        };
        for consumers in &shards {
            match consumers.iter().find(|progress| progress.consumer_id == subscription.id) {
                Some(progress) => status.add_shard(progress.clone(), now_unix_ms),
                None => status.unknown_shard_count += 1,
            }
        }
        status.is_caught_up &= status.unknown_shard_count == 0
            && status.dead_letter_count == 0
            && !status.is_scanning
            && !status.has_gap;
        status.kind = if status.target_bucket.is_some() { "replication" } else { "notification" };
        status.state = match status {
            SubscriptionStatus { error: Some(_), .. } => "failing",
            SubscriptionStatus { unknown_shard_count: 1.., .. } => "unknown",
            _ if status.is_scanning || status.has_gap => "scanning",
            _ => "following",
        };
        status
    };
    settings.subscriptions.iter().map(summarize).collect()
}

impl SubscriptionStatus {
    fn add_shard(&mut self, progress: ConsumerProgress, now_unix_ms: u64) {
        let is_unstarted_replication = self.target_bucket.is_some() && progress.report.is_none();
        let report = progress.report.unwrap_or_default();
        for unix_ms in
            progress.oldest_unread_unix_ms.into_iter().chain(report.oldest_pending_unix_ms)
        {
            let lag_seconds = now_unix_ms.saturating_sub(unix_ms) as f64 / 1000.0;
            self.lag_seconds = self.lag_seconds.max(lag_seconds);
            self.is_caught_up = false;
        }
        self.is_scanning |= report.is_scanning || is_unstarted_replication;
        self.has_gap |= progress.has_gap;
        self.gap_count += report.gap_count;
        self.skipped_count += report.skipped_count;
        if let Some(unix_ms) = report.last_skip_unix_ms
            && let age_seconds = now_unix_ms.saturating_sub(unix_ms) / 1000
            && self.last_skip_age_seconds.is_none_or(|other| age_seconds < other)
        {
            self.last_skip_age_seconds = Some(age_seconds);
            self.last_skip_reason = report.last_skip_reason;
        }
        self.dead_letter_count += progress.dead_letter_count;
        if let Some(letter) =
            progress.first_dead_letter.filter(|_| self.dead_letter_reason.is_none())
        {
            self.dead_letter_key = Some(letter.id.key);
            self.dead_letter_reason = letter.reason;
        }
        self.error = self.error.take().or(report.error);
    }
}
