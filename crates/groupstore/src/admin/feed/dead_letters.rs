//! Lists, retries and skips the changes that a target keeps refusing.

use std::io::Write;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use groupstore_feed::{DeadLetter, Subscription};
use serde_json::json;

use super::FeedClient;

#[derive(clap::Args)]
pub struct QueueOptions {
    bucket: String,
    #[arg(long, value_name = "NAME")]
    target: String,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct SkipOptions {
    /// The key, as `list-dead-letters` prints it
    #[arg(long)]
    key: Option<String>,
    /// Every key
    #[arg(long)]
    all: bool,
}

fn print_letter(letter: &DeadLetter) -> std::io::Result<()> {
    let time = UNIX_EPOCH + Duration::from_millis(letter.unix_time_ms);
    let time = humantime::format_rfc3339_millis(time).to_string();
    let line = json!({ "key": letter.id.key, "time": time, "reason": letter.reason });
    writeln!(std::io::stdout(), "{line}")
}

impl FeedClient {
    /// There can be several, because the subscription of a deleted bucket outlives it.
    async fn find_subscriptions(
        &self,
        QueueOptions { bucket, target }: &QueueOptions,
    ) -> anyhow::Result<Vec<Subscription>> {
        let mut subscriptions = self.subscriptions.fetch_settings().await?.subscriptions;
        subscriptions.retain(|found| found.bucket_name == *bucket && found.target_name == *target);
        ensure!(!subscriptions.is_empty(), "bucket={bucket:?} does not use target={target:?}");
        Ok(subscriptions)
    }

    pub(super) async fn list_dead_letters(&self, options: &QueueOptions) -> anyhow::Result<()> {
        for subscription in self.find_subscriptions(options).await? {
            for shard_id in self.subscriptions.index.list_shards() {
                let mut reader = self.subscriptions.read_dead_letters(&subscription, shard_id, "");
                while let Some(page) = reader.read_page().await.context("the list is incomplete")? {
                    match page.iter().try_for_each(print_letter) {
                        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => {
                            return Ok(());
                        }
                        result => result?,
                    }
                }
            }
        }
        Ok(())
    }

    pub(super) async fn retry_dead_letters(&self, options: &QueueOptions) -> anyhow::Result<()> {
        for subscription in self.find_subscriptions(options).await? {
            self.subscriptions.retry_dead_letters(&subscription).await?;
        }
        eprintln!("The retry has started. `groupstore status` counts what remains.");
        Ok(())
    }

    pub(super) async fn skip_dead_letters(
        &self,
        options: &QueueOptions,
        SkipOptions { key, all }: SkipOptions,
    ) -> anyhow::Result<()> {
        let mut skipped_count = 0;
        for subscription in self.find_subscriptions(options).await? {
            let prefix = key.as_deref().unwrap_or_default();
            for shard_id in self.subscriptions.index.list_shards() {
                let mut reader =
                    self.subscriptions.read_dead_letters(&subscription, shard_id, prefix);
                while let Some(mut page) = reader.read_page().await? {
                    // An event that only waits behind a refused one is still delivered.
                    page.retain(|letter| {
                        letter.reason.is_some() && (all || letter.id.key == prefix)
                    });
                    // Printed first, so that nothing is skipped without a record.
                    page.iter().try_for_each(print_letter)?;
                    skipped_count += page.len();
                    reader.remove_letters(page).await?;
                }
            }
            self.subscriptions.retry_dead_letters(&subscription).await?;
        }
        ensure!(
            all || skipped_count > 0,
            "key={:?} has no refused change",
            key.unwrap_or_default()
        );
        eprintln!("Skipped {skipped_count} changes");
        Ok(())
    }
}
