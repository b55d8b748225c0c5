//! Removes every version, upload and feed entry under an erasure's prefixes from the index.
//!
//! Invariant: it may be interrupted, repeated, or run by two workers at once. Each shard stops
//! removing once any of them has closed the erasure there.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_controller::erasures::{PrefixResult, Removal, RemovalResult};
use groupstore_feed::{SubscriptionKind, Subscriptions, compute_removal_digest};
use groupstore_index::IndexClient;
use groupstore_index::erasure::{
    ErasureKey, ErasureStep, FindOpenErasures, GetPrefixRows, ListPrefixTasks, ListVersionPages,
    PrefixDigest, PrefixRow, PrefixSet, PrefixVersions,
};
use groupstore_index::protocol::{Command, KeyVersion, ListPage, ListQuery, Receipt};
use groupstore_index::queries::ShardQuery;
use groupstore_index::rows::VersionSummary;
use groupstore_types::{BucketId, ObjectKey, ShardId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::error::Result;
use crate::worker::start_deadline;

const MAX_CONCURRENT_SHARDS: usize = 8;
const MAX_VERSIONS_PER_COMMAND: usize = 256;
/// Each takes two seeks, on a thread that also answers GETs.
const MAX_PREFIXES_PER_QUERY: usize = 32;

/// Removes the versions and uploads. Returns the result of each prefix.
pub async fn remove_prefixes(
    subscriptions: &Subscriptions,
    erasure: ErasureKey,
    Removal { bucket_id, prefixes, .. }: Removal,
) -> Result<Vec<PrefixResult>> {
    let index = &subscriptions.index;
    let is_replicated = (subscriptions.fetch_settings().await?.list_subscriptions(bucket_id))
        .any(|x| matches!(&x.kind, SubscriptionKind::Replication(x) if x.replicates_deletions));
    let secret = index.groups().rpc_client().secret();
    let digests = &Vec::from_iter(prefixes.as_slice().iter().map(|prefix| {
        let scope = [&bucket_id.0.to_be_bytes(), prefix.as_bytes()].concat();
        PrefixDigest(*secret.derive_erasure_id(&scope).first_chunk().expect("it has 32 bytes"))
    }));
    let prefixes = &prefixes;
    let mut results = vec![PrefixResult::default(); digests.len()];
    let mut shards = stream::iter(index.list_shards())
        .map(|shard_id| {
            ShardRemoval { index, shard_id, erasure, bucket_id, prefixes, digests, is_replicated }
                .run()
        })
        .buffer_unordered(MAX_CONCURRENT_SHARDS);
    while let Some(rows) = shards.try_next().await? {
        for (result, row) in results.iter_mut().zip(rows) {
            let Some(row) = row else { continue };
            result.removed += row.removed;
            result.has_own_removals |= row.erasure == erasure;
        }
    }
    Ok(results)
}

/// Removes the feed entries, once the targets have them or `wait_deadline` has passed. `prefixes` is
/// the result of [`remove_prefixes`].
pub async fn remove_changes(
    subscriptions: &Subscriptions,
    bucket_name: &str,
    removal: Removal,
    prefixes: Vec<PrefixResult>,
    wait_deadline: Instant,
    late_targets: &Mutex<BTreeSet<String>>,
    may_block: bool,
) -> Result<RemovalResult> {
    let Removal { bucket_id, prefixes: names, .. } = &removal;
    let site_names = (subscriptions.fetch_settings().await?.subscriptions.into_iter())
        .filter(|x| x.bucket_name == bucket_name && x.bucket_id <= *bucket_id)
        .filter(|subscription| matches!(subscription.kind, SubscriptionKind::Replication(_)))
        .map(|subscription| subscription.target_name)
        .collect();
    subscriptions
        .erase_changes(*bucket_id, bucket_name, names, wait_deadline, late_targets, may_block)
        .await?;
    let late_target_names = late_targets.lock().clone();
    Ok(RemovalResult { prefixes, site_names, late_target_names })
}

struct ShardRemoval<'a> {
    index: &'a IndexClient,
    shard_id: ShardId,
    erasure: ErasureKey,
    bucket_id: BucketId,
    prefixes: &'a PrefixSet,
    /// One for each prefix.
    digests: &'a [PrefixDigest],
    /// Whether the bucket's deletions are replicated.
    is_replicated: bool,
}

impl ShardRemoval<'_> {
    /// Returns the shard's row of each prefix.
    async fn run(self) -> Result<Vec<Option<PrefixRow>>> {
        if !self.run_query(FindOpenErasures(vec![self.erasure])).await?.is_empty() {
            self.remove_all_versions().await?;
            self.finish_tasks().await?;
            self.run_step(ErasureStep::Close).await?;
        }
        let mut rows = Vec::new();
        for digests in self.digests.chunks(MAX_PREFIXES_PER_QUERY) {
            rows.extend(self.run_query(GetPrefixRows(digests.into())).await?);
        }
        Ok(rows)
    }

    async fn run_query<Q: ShardQuery>(&self, query: Q) -> Result<Q::Response> {
        Ok(self.index.query(self.shard_id, query, start_deadline()).await?)
    }

    async fn run_step(&self, step: ErasureStep) -> Result<Receipt> {
        self.run_command(&Command::Erase { erasure: self.erasure, step }).await
    }

    async fn run_command(&self, command: &Command) -> Result<Receipt> {
        Ok(self.index.run_command(self.shard_id, command, start_deadline()).await??)
    }

    fn create_removal_step(&self, prefixes: Vec<PrefixVersions>) -> ErasureStep {
        let bucket_id = self.bucket_id;
        if !self.is_replicated {
            return ErasureStep::RemoveVersions { bucket_id, prefixes };
        }
        let versions = prefixes.iter().flat_map(|prefix| &prefix.versions);
        let key_digests = versions.map(|KeyVersion { key, .. }| {
            let object = ObjectKey { bucket_id, key: key.clone() };
            (key.clone(), compute_removal_digest(self.index, &object))
        });
        let key_digests = key_digests.collect();
        ErasureStep::RemoveReplicatedVersions { bucket_id, prefixes, key_digests }
    }

    /// One query and one command serve many prefixes, because a shard has few versions of each.
    async fn remove_all_versions(&self) -> Result {
        let bucket_id = self.bucket_id;
        let mut prefix_index = 0;
        let mut start = Vec::new();
        let mut latest_versions = Vec::new();
        while prefix_index < self.digests.len() {
            let names =
                self.prefixes.as_slice()[prefix_index..].iter().take(MAX_PREFIXES_PER_QUERY);
            let mut queries = Vec::from_iter(
                names.map(|prefix| ListQuery::new(bucket_id, prefix, MAX_VERSIONS_PER_COMMAND)),
            );
            queries[0].start = std::mem::take(&mut start);
            let mut prefixes = Vec::new();
            for page in self.run_query(ListVersionPages(queries)).await? {
                let digest = self.digests[prefix_index];
                match page.items.last().filter(|_| page.is_truncated) {
                    Some(item) => start = item.get_successor(),
                    None => prefix_index += 1,
                }
                let versions = select_versions(page, &mut latest_versions);
                prefixes
                    .extend((!versions.is_empty()).then_some(PrefixVersions { digest, versions }));
            }
            if !prefixes.is_empty() {
                self.run_step(self.create_removal_step(prefixes)).await?;
            }
        }
        Ok(())
    }

    /// Aborts the uploads, and removes their parts and all unreferenced blobs without a download grace.
    async fn finish_tasks(&self) -> Result {
        // An aborted upload leaves a task for its parts, which leaves tasks for their blobs.
        const SCAN_COUNT: usize = 3;
        let bucket_id = self.bucket_id;
        for _ in 0..SCAN_COUNT {
            let mut next_cursor = Some(Vec::new());
            while let Some(cursor) = next_cursor {
                let query = ListPrefixTasks { bucket_id, prefixes: self.prefixes.clone(), cursor };
                let mut page = self.run_query(query).await?;
                next_cursor = page.next_cursor;
                page.items.sort_by_key(|task| task.prefix_index);
                let groups = page.items.chunk_by(|a, b| a.prefix_index == b.prefix_index);
                let commands = Vec::from_iter(groups.map(|tasks| {
                    let keys = tasks.iter().map(|task| task.key).collect();
                    let Some(index) = tasks[0].prefix_index else {
                        return Command::FinishTasks(keys);
                    };
                    let step = ErasureStep::FinishTasks { digest: self.digests[index], keys };
                    Command::Erase { erasure: self.erasure, step }
                }));
                for command in commands {
                    while self.run_command(&command).await? == Receipt::CleanupPending {}
                }
            }
        }
        Ok(())
    }
}

/// Returns the versions to remove, with each key's latest one last. Otherwise a deleted version would
/// become readable again. `latest_versions` keeps that of a key which continues on the next page.
fn select_versions(
    page: ListPage<VersionSummary>,
    latest_versions: &mut Vec<KeyVersion>,
) -> Vec<KeyVersion> {
    let unfinished_key =
        page.items.last().filter(|_| page.is_truncated).map(|item| item.name.clone());
    let mut versions = Vec::new();
    for item in page.items {
        let Some(summary) = item.summary else { continue };
        let list = if summary.is_latest { &mut *latest_versions } else { &mut versions };
        list.push(KeyVersion { key: item.name, version_id: summary.version.id });
    }
    versions.extend(
        latest_versions.extract_if(.., |latest| Some(&latest.key) != unfinished_key.as_ref()),
    );
    versions
}
