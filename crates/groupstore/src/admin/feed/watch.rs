//! Prints a bucket's changes.

use std::io::Write;
use std::time::Duration;

use anyhow::ensure;
use groupstore_controller::catalog::{Bucket, Query};
use groupstore_feed::{WatchCursor, WatchItem, Watcher};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout};

use super::{FeedClient, REQUEST_TIMEOUT};

const MIN_WATCH_RETENTION: Duration = Duration::from_secs(1);
const MAX_WATCH_RETENTION: Duration = Duration::from_hours(24);
/// A watcher that has been idle for this long checks whether its bucket still exists.
const BUCKET_CHECK_INTERVAL: Duration = Duration::from_secs(1);

fn describe_item(item: WatchItem, bucket_name: &str) -> Value {
    let describe_notice =
        |name, shard_id| json!({ "event": name, "bucket": bucket_name, "shard": shard_id });
    let event = match item {
        WatchItem::Event(event) => event,
        WatchItem::Gap(shard_id) => return describe_notice("groupstore:Gap", shard_id),
        WatchItem::Erasure(shard_id) => return describe_notice("groupstore:Erasure", shard_id),
    };
    json!({
        "event": format!("s3:{}", event.get_name()),
        "time": event.format_time(),
        "bucket": bucket_name,
        "key": event.change.key,
        "size": event.change.body.map(|body| body.size),
        "etag": event.change.body.map(|body| body.etag.to_string()),
        "version_id": event.change.version_id.map(|id| id.to_string()),
        "sequencer": event.format_sequencer(),
    })
}

impl FeedClient {
    pub(super) async fn watch_bucket(
        &self,
        name: &str,
        cursor: Option<WatchCursor>,
        retention: Duration,
    ) -> anyhow::Result<()> {
        let valid_range = MIN_WATCH_RETENTION..=MAX_WATCH_RETENTION;
        ensure!(valid_range.contains(&retention), "--keep must be 1s to 24h");
        let index = &self.subscriptions.index;
        let bucket = self.fetch_bucket(name).await?;
        ensure!(
            cursor.as_ref().is_none_or(|cursor| cursor.belongs_to(index, bucket.id)),
            "the cursor belongs to another bucket, or to an earlier one with the name {name:?}"
        );
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let mut watcher = Watcher::start(index, bucket.id, cursor, retention, deadline).await?;
        eprintln!("Watching {name} from --cursor {}", watcher.cursor());
        let mut is_deleted = false;
        loop {
            let Ok(item) = timeout(BUCKET_CHECK_INTERVAL, watcher.read_item()).await else {
                // The interval since the previous check has delivered the bucket's last changes.
                ensure!(!is_deleted, "bucket={name:?} was deleted; a new one needs a new watch");
                // An unavailable controller does not end the watch.
                let result = self.query_catalog(Query::GetBucket(name.into())).await;
                is_deleted = result.is_ok_and(|(_, current): (u64, Option<Bucket>)| {
                    current.is_none_or(|current| current.id != bucket.id)
                });
                continue;
            };
            let mut line = describe_item(item, name);
            line["cursor"] = watcher.cursor().to_string().into();
            match writeln!(std::io::stdout(), "{line}") {
                Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => return Ok(()),
                result => result?,
            }
        }
    }
}
