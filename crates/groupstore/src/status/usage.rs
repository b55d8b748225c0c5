//! The objects and bytes of each bucket.

use std::cmp::Reverse;
use std::sync::LazyLock;

use groupstore_controller::catalog::{Deletion, Quota};
use groupstore_controller::{ClusterMap, ControllerClient};
use groupstore_index::rows::Usage;
use groupstore_object_store::{Catalog, RequestContext};
use prometheus::{IntGaugeVec, register_int_gauge_vec};
use serde::Serialize;
use tokio::time::{Instant, timeout_at};

use super::report::{ClusterReport, Health};

#[derive(Serialize)]
pub struct BucketReport {
    pub name: String,
    #[serde(flatten)]
    pub usage: Usage,
    pub quota: Quota,
}

/// Orders the buckets by size, largest first. Returns `None` while the objects of an older format
/// are being counted, and fails if the controller or any shard does not answer.
pub async fn fetch_buckets(
    controller: &ControllerClient,
    map: &ClusterMap,
    deadline: Instant,
) -> anyhow::Result<Option<Vec<BucketReport>>> {
    let catalog = Catalog::new(controller.clone());
    let index = controller.create_index_client(map);
    let context = &RequestContext::start_now();
    let queries =
        async { tokio::join!(catalog.list_buckets(context), index.fetch_usage(deadline)) };
    let (buckets, usage) = timeout_at(deadline, queries).await?;
    let Some(mut usage) = usage? else { return Ok(None) };
    let mut reports: Vec<_> = (buckets?.into_iter())
        .filter(|bucket| bucket.deletion != Some(Deletion::Committed))
        .map(|bucket| BucketReport {
            usage: usage.remove(&bucket.id).unwrap_or_default(),
            name: bucket.name,
            quota: bucket.quota,
        })
        .collect();
    reports.sort_by_key(|report| {
        Reverse(report.usage.byte_count + report.usage.noncurrent_byte_count)
    });
    Ok(Some(reports))
}

impl ClusterReport {
    pub(super) fn add_buckets(&mut self, buckets: anyhow::Result<Option<Vec<BucketReport>>>) {
        match buckets {
            Ok(buckets) => self.buckets = buckets,
            Err(error) => self
                .add_problem(Health::Degraded, format!("the buckets' usage is unknown: {error}")),
        }
    }
}

/// Replaces every series, so that a deleted bucket or an unknown usage has no sample.
pub fn publish_usage(buckets: &[BucketReport]) {
    static FAMILY: LazyLock<IntGaugeVec> = LazyLock::new(|| {
        let help = "The objects, bytes and quota of each bucket";
        register_int_gauge_vec!("groupstore_bucket_usage", help, &["bucket", "name"])
            .expect("the metric definition is valid")
    });
    FAMILY.reset();
    for BucketReport { name: bucket_name, usage, quota } in buckets {
        for (name, value) in [
            ("object_count", Some(usage.object_count)),
            ("byte_count", Some(usage.byte_count)),
            ("noncurrent_count", Some(usage.noncurrent_count)),
            ("noncurrent_byte_count", Some(usage.noncurrent_byte_count)),
            ("part_byte_count", Some(usage.part_byte_count)),
            ("marker_count", Some(usage.marker_count)),
            ("max_version_count", quota.max_version_count),
            ("max_byte_count", quota.max_byte_count),
        ] {
            if let Some(value) = value {
                let gauge = FAMILY.with_label_values(&[bucket_name.as_str(), name]);
                gauge.set(value.try_into().unwrap_or(i64::MAX));
            }
        }
    }
}
