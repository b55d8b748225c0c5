//! Lifecycle rules that count days, which need control of the wall clocks.

use std::sync::atomic::Ordering;
use std::time::Duration;

use groupstore_controller::catalog::{BucketChange, DAY_MS, LifecycleRule};
use groupstore_index::protocol::ListQuery;
use groupstore_index::rows::UploadSummary;
use groupstore_object_store::{RequestContext, WriteRequest};
use groupstore_types::{ObjectKey, RequestId};

use crate::parameters::Parameters;
use crate::production::{Gateway, Operator};
use crate::random::Random;
use crate::world::World;

/// Covers several cleanup passes. Three of these are shorter than the upload timeout.
const SCAN_DURATION: Duration = Duration::from_millis(1200);

#[test]
fn rule_aborts_only_the_old_uploads_under_its_prefix() -> anyhow::Result<()> {
    let random = Random::new(0);
    let mut world = World::new(random.clone(), Parameters::draw(&random));
    world.run_client_task(Operator(world.create_node(0)).initialize_cluster())??;
    world.run_for(Duration::from_secs(5))?;
    let bucket_id = world.call_gateway(|Gateway { catalog, .. }| async move {
        let id = catalog.create_bucket(&RequestContext::start_now(), "videos".into()).await?.id;
        let rules = [("a/", true), ("b/", false)].map(|(prefix, is_enabled)| LifecycleRule {
            is_enabled,
            prefix: prefix.into(),
            abort_upload_days: Some(1),
            ..Default::default()
        });
        catalog
            .change_bucket(
                &RequestContext::start_now(),
                "videos",
                id,
                BucketChange::SetLifecycleRules(rules.into()),
            )
            .await?;
        Ok(id)
    })?;
    let days: [(&[&str], &[&str]); 3] = [
        (&["a/old", "b/old"], &["a/old", "b/old"]),
        (&["a/new"], &["a/new", "b/old"]),
        (&[], &["b/old"]),
    ];
    for (new_keys, expected_keys) in days {
        for &key in new_keys {
            world.call_gateway(|Gateway { objects, .. }| async move {
                let request_id = RequestId(objects.environment().generate_bytes());
                let write = WriteRequest::new(ObjectKey { bucket_id, key: key.into() }, request_id);
                Ok(objects
                    .create_upload(&RequestContext::start_now(), write, Default::default(), None)
                    .await?)
            })?;
        }
        for host in &world.hosts {
            host.system.unix_time_ms.fetch_add(DAY_MS, Ordering::Relaxed);
        }
        world.run_for(SCAN_DURATION)?;
        let page = world.call_gateway(|Gateway { objects, .. }| async move {
            Ok(objects
                .list_items::<UploadSummary>(
                    &RequestContext::start_now(),
                    ListQuery::new(bucket_id, "", 10),
                )
                .await?)
        })?;
        let keys: Vec<_> = page.items.into_iter().map(|item| item.name).collect();
        assert_eq!(keys, expected_keys);
    }
    Ok(())
}
