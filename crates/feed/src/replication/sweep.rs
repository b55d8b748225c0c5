//! Lists the target, and has each key that is absent here checked by the consumer of its shard.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_index::feed::{Action, ConsumerRequest};
use groupstore_object_store::create_deadline;
use groupstore_types::ObjectKey;
use serde::{Deserialize, Serialize};

use super::Replication;
use crate::TargetError;
use crate::consumer::run_action;

const MAX_CONCURRENT_LOOKUPS: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub struct Sweep {
    pub start_after: String,
    /// Whether keys that are not known to be copies are deleted too.
    prunes: bool,
    /// What was requested after this sweep had started.
    successor: Option<Box<Sweep>>,
}

impl Sweep {
    pub fn request(sweep: &mut Option<Self>, prunes: bool) {
        let new_sweep = Self { start_after: String::new(), prunes, successor: None };
        match sweep {
            Some(sweep) => sweep.successor.get_or_insert(Box::new(new_sweep)).prunes |= prunes,
            None => *sweep = Some(new_sweep),
        }
    }

    /// `last_key` is `None` after the last page.
    pub fn advance(sweep: &mut Option<Self>, last_key: Option<String>) {
        *sweep = sweep.take().and_then(|sweep| match last_key {
            Some(start_after) => Some(Self { start_after, ..sweep }),
            None => sweep.successor.map(|successor| *successor),
        });
    }
}

impl Replication {
    /// Returns the page's last key if more follow, or the description of a failure.
    pub(super) async fn sweep_page(&self, sweep: &Sweep) -> Result<Option<String>, String> {
        let page =
            self.site.list_objects(&sweep.start_after).await.map_err(|error| error.to_string())?;
        let last_key = page.items.last().filter(|_| page.is_truncated).map(|item| item.key.clone());
        let index = self.objects.index();
        let bucket_id = self.subscription.bucket_id;
        let lookups = stream::iter(page.items).map(|item| async move {
            let object = ObjectKey { bucket_id, key: item.key };
            Ok::<_, TargetError>(self.find_row(&object).await?.is_none().then_some(object))
        });
        let absent_objects: Vec<_> = (lookups.buffered(MAX_CONCURRENT_LOOKUPS).try_collect().await)
            .map_err(|error| error.to_string())?;
        let mut shard_requests = BTreeMap::<_, Vec<_>>::new();
        for object in absent_objects.into_iter().flatten() {
            let requests = shard_requests.entry(index.find_shard(&object)).or_default();
            requests.push(match sweep.prunes {
                true => ConsumerRequest::ForceKey(object.key),
                false => ConsumerRequest::CheckKey(object.key),
            });
        }
        for (shard_id, requests) in shard_requests {
            let action = Action::AppendRequests { consumer_id: self.subscription.id, requests };
            let result = run_action(index, shard_id, bucket_id, action, create_deadline()).await;
            // A rejection means that the subscription is being removed.
            _ = result.map_err(|error| format!("index: {error}"))?;
        }
        Ok(last_key)
    }
}
