//! Applies the buckets' lifecycle rules.
//!
//! Invariant: the shard checks each expiry again at apply, and one wrong clock expires nothing early.

use std::collections::BTreeMap;

use futures::future::join_all;
use groupstore_consensus::protocol::GetStatus;
use groupstore_controller::catalog::{Bucket, DAY_MS, Expiration, LifecycleRule, RowName};
use groupstore_controller::{ClusterMap, Role};
use groupstore_index::expiry::{ExpiredQuery, ExpiryCursor, ExpiryRule, ExpiryTarget};
use groupstore_index::protocol::{Command, ListQuery, Rejection};
use groupstore_index::rows::UploadSummary;
use groupstore_types::{BucketId, ObjectKey, RequestId, ShardId};

use super::visit_shards;
use crate::{
    Catalog, GatewayError, ObjectStore, RequestContext, WriteRequest, compute_digest,
    create_deadline,
};

/// A complete scan of one bucket.
#[derive(PartialEq)]
struct Pass {
    day: u64,
    rules_digest: [u8; 16],
}

pub struct LifecycleScanner<'a> {
    objects: &'a ObjectStore,
    catalog: &'a Catalog,
    latest_passes: BTreeMap<BucketId, Pass>,
    /// No bucket of `latest_passes` has changed between its pass and this version.
    catalog_version: u64,
}

impl<'a> LifecycleScanner<'a> {
    pub fn new(objects: &'a ObjectStore, catalog: &'a Catalog) -> Self {
        Self { objects, catalog, latest_passes: BTreeMap::new(), catalog_version: 0 }
    }

    /// Scans a bucket once per UTC day, and whenever its rules or other settings change.
    pub async fn scan_buckets(&mut self, map: &ClusterMap) -> Result<(), GatewayError> {
        let mut buckets = self.catalog.list_buckets(&RequestContext::start_now()).await?;
        buckets.retain(|bucket| bucket.has_lifecycle_rules);
        self.latest_passes.retain(|id, _| buckets.iter().any(|bucket| bucket.id == *id));
        if buckets.is_empty() {
            return Ok(());
        }
        // Rules that were removed and restored since the previous call have the same digest.
        let changes = self.catalog.list_changes(self.catalog_version).await?;
        for bucket in &buckets {
            let row = RowName::Bucket(bucket.name.clone());
            if !changes.is_row_current(&row, self.catalog_version) {
                self.latest_passes.remove(&bucket.id);
            }
        }
        self.catalog_version = changes.version;
        let Some(now_unix_ms) = self.fetch_confirmed_time(map).await else {
            tracing::warn!("lifecycle rules wait, because too few index nodes answer");
            return Ok(());
        };
        // One bucket's failure does not stop the others.
        let mut result = Ok(());
        for bucket in buckets {
            result = result.and(self.scan_bucket(&bucket.name, now_unix_ms).await);
        }
        result
    }

    /// A time that has passed even if one machine's clock is fast, and that machine runs both this
    /// gateway and an index node.
    async fn fetch_confirmed_time(&self, map: &ClusterMap) -> Option<u64> {
        let client = self.objects.index().groups().rpc_client();
        let deadline = create_deadline();
        let nodes: Vec<_> = map.list_nodes(Role::Index).collect();
        let calls: Vec<_> = (nodes.iter().filter(|(_, node)| node.is_up))
            .map(|(_, node)| client.call(&node.address, &GetStatus, deadline))
            .collect();
        let answers = join_all(calls).await.into_iter().flatten();
        let mut times: Vec<_> = answers.map(|status| status.unix_time_ms).collect();
        times.sort();
        let own_time = client.environment().system.get_unix_time_ms();
        match times[..] {
            [] => None,
            [time] => (nodes.len() == 1).then_some(time.min(own_time)),
            _ => Some(times[(times.len() - 1) / 2]),
        }
    }

    async fn scan_bucket(&mut self, name: &str, now_unix_ms: u64) -> Result<(), GatewayError> {
        let Self { objects, catalog, .. } = *self;
        let Some(bucket) = catalog.fetch_bucket(&RequestContext::start_now(), name).await? else {
            return Ok(());
        };
        let rules_digest = compute_digest(&bucket.lifecycle_rules);
        let pass = Pass { day: now_unix_ms / DAY_MS, rules_digest };
        if self.latest_passes.get(&bucket.id) != Some(&pass) {
            for rule in bucket.lifecycle_rules.iter().filter(|rule| rule.is_enabled) {
                let scan = RuleScan { objects, catalog, bucket: &bucket, rule, now_unix_ms };
                scan.abort_uploads().await?;
                for expiry_rule in list_expiry_rules(rule, now_unix_ms) {
                    visit_shards(objects, |shard_id| scan.expire_keys(shard_id, &expiry_rule))
                        .await?;
                }
            }
            self.latest_passes.insert(bucket.id, pass);
        }
        Ok(())
    }
}

/// The actions of `rule`. Markers come last, because the other actions may leave lone ones.
fn list_expiry_rules(rule: &LifecycleRule, now_unix_ms: u64) -> Vec<ExpiryRule> {
    let mut rules = Vec::new();
    let mut add_rule = |target, cutoff_unix_ms| {
        if cutoff_unix_ms > 0 {
            rules.push(ExpiryRule { target, filter: rule.filter.clone(), cutoff_unix_ms });
        }
    };
    let cutoff_unix_ms = rule.expiration.map_or(0, |expiry| expiry.compute_cutoff(now_unix_ms));
    add_rule(ExpiryTarget::Current, cutoff_unix_ms);
    if let Some(noncurrent) = rule.noncurrent_expiration {
        let target = ExpiryTarget::Noncurrent { retained_count: noncurrent.retained_count };
        add_rule(target, Expiration::Days(noncurrent.days).compute_cutoff(now_unix_ms));
    }
    let marker_cutoff_unix_ms =
        if rule.removes_expired_markers { u64::MAX } else { cutoff_unix_ms };
    add_rule(ExpiryTarget::LoneMarker, marker_cutoff_unix_ms);
    rules
}

struct RuleScan<'a> {
    objects: &'a ObjectStore,
    catalog: &'a Catalog,
    bucket: &'a Bucket,
    rule: &'a LifecycleRule,
    now_unix_ms: u64,
}

impl RuleScan<'_> {
    /// A scan can take hours, and must stop when its rule is removed.
    async fn is_rule_current(&self) -> Result<bool, GatewayError> {
        let bucket =
            self.catalog.fetch_bucket(&RequestContext::start_now(), &self.bucket.name).await?;
        Ok(bucket.is_some_and(|bucket| bucket.lifecycle_rules.contains(self.rule)))
    }

    async fn expire_keys(&self, shard_id: ShardId, rule: &ExpiryRule) -> Result<(), GatewayError> {
        let index = self.objects.index();
        let bucket_id = self.bucket.id;
        let not_before_unix_ms = self.now_unix_ms / DAY_MS * DAY_MS;
        let mut next_cursor = Some(ExpiryCursor::default());
        while let Some(cursor) = next_cursor {
            let prefix = self.rule.prefix.clone();
            let query = ExpiredQuery { bucket_id, prefix, rule: rule.clone(), cursor };
            let page = index.query(shard_id, query, create_deadline()).await?;
            if !page.items.is_empty() {
                let deadline = create_deadline();
                if !self.is_rule_current().await? {
                    break;
                }
                let rule = rule.clone();
                let keys = page.items;
                let command = Command::Expire { bucket_id, rule, keys, not_before_unix_ms };
                index.run_command(shard_id, &command, deadline).await??;
            }
            next_cursor = page.next_cursor;
        }
        Ok(())
    }

    async fn abort_uploads(&self) -> Result<(), GatewayError> {
        let Some(days) = self.rule.abort_upload_days else { return Ok(()) };
        let objects = self.objects;
        let bucket_id = self.bucket.id;
        let cutoff_unix_ms = Expiration::Days(days).compute_cutoff(self.now_unix_ms);
        let mut query = ListQuery::new(bucket_id, &self.rule.prefix, 256);
        while self.is_rule_current().await? {
            let page = objects
                .list_items::<UploadSummary>(&RequestContext::start_now(), query.clone())
                .await?;
            let Some(last) = page.items.last() else { break };
            query.start = last.get_successor();
            let context = &RequestContext::start_now();
            let aborts = page.items.into_iter().filter_map(|item| {
                let upload =
                    item.summary.filter(|upload| upload.created_unix_ms < cutoff_unix_ms)?;
                let request_id = RequestId(objects.environment().generate_bytes());
                let request =
                    WriteRequest::new(ObjectKey { bucket_id, key: item.name }, request_id);
                Some(objects.abort_upload(context, request, upload.upload_id))
            });
            for result in join_all(aborts).await {
                if !matches!(result, Err(GatewayError::Rejected(Rejection::NoSuchUpload))) {
                    result?;
                }
            }
        }
        Ok(())
    }
}
