//! Compares a bucket with its copy at another site, by merging their listings.

use std::cmp::Ordering;
use std::pin::pin;

use futures::stream::{self, Stream};
use futures::{StreamExt, TryStreamExt};
use groupstore_index::IndexClient;
use groupstore_index::protocol::{ListPage, ListQuery};
use groupstore_index::rows::ObjectSummary;
use groupstore_types::{BucketId, ObjectKey};
use serde::Serialize;
use tokio::time::sleep;

use crate::consumer::{compute_backoff, retry_index_call};
use crate::{RemoteItem, RemotePage, Site, TargetError, TargetResult};

const PAGE_SIZE: usize = 1000;
const MAX_CONCURRENT_CHECKS: usize = 32;
const MAX_ATTEMPT_COUNT: u32 = 6;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DifferenceKind {
    MissingAtTarget,
    OnlyAtTarget,
    /// The size or the ETag differs.
    Content,
    /// The headers or the tags differ.
    Metadata,
    ContentAndMetadata,
    /// The object is encrypted with a customer's key, so it is not replicated.
    CustomerKey,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Difference {
    pub key: String,
    pub difference: DifferenceKind,
}

pub struct Comparison<'a> {
    pub index: &'a IndexClient,
    pub bucket_id: BucketId,
    pub site: &'a dyn Site,
    /// Also compares the headers and tags of every object, with two requests each.
    pub checks_metadata: bool,
}

/// A key of either listing.
struct ListedKey {
    key: String,
    is_listed_alike: bool,
}

/// For a command, which should outlast a target's brief refusals.
pub async fn retry_request<T, F: Future<Output = TargetResult<T>>>(
    request: impl Fn() -> F,
) -> TargetResult<T> {
    for failure_count in 1..MAX_ATTEMPT_COUNT {
        match request().await {
            // A conflict means that the object was deleted between two requests.
            Err(
                TargetError::Unavailable(_) | TargetError::Overloaded(_) | TargetError::Conflict,
            ) => sleep(compute_backoff(failure_count)).await,
            result => return result,
        }
    }
    request().await
}

/// Calls `report_key` for each key of either site in ascending order, with its difference if any.
pub async fn compare_buckets(
    comparison: Comparison<'_>,
    mut report_key: impl FnMut(Option<Difference>),
) -> TargetResult {
    let comparison = &comparison;
    let checks =
        comparison.merge_listings().map_ok(|ListedKey { key, is_listed_alike }| async move {
            if is_listed_alike && !comparison.checks_metadata {
                return Ok(None);
            }
            // The listings were read at different times, so a difference in them is looked up again.
            let difference = retry_request(|| comparison.check_key(&key)).await?;
            Ok(difference.map(|difference| Difference { key, difference }))
        });
    let mut results = pin!(checks.try_buffered(MAX_CONCURRENT_CHECKS));
    while let Some(difference) = results.try_next().await? {
        report_key(difference);
    }
    Ok(())
}

/// Yields the items of the pages that `fetch_page` returns for the last key of the previous page.
fn stream_items<F: Future<Output = TargetResult<RemotePage>>>(
    fetch_page: impl Fn(String) -> F + Copy,
) -> impl Stream<Item = TargetResult<RemoteItem>> {
    let pages = stream::try_unfold(Some(String::new()), move |start_after| async move {
        let Some(start_after) = start_after else { return Ok(None) };
        let page = fetch_page(start_after).await?;
        let last_key = page.items.last().filter(|_| page.is_truncated).map(|item| item.key.clone());
        Ok(Some((stream::iter(page.items).map(Ok), last_key)))
    });
    pages.try_flatten()
}

impl Comparison<'_> {
    pub(crate) async fn list_local_objects(&self, start_after: String) -> TargetResult<RemotePage> {
        let start = format!("{start_after}\0").into();
        let query = ListQuery { start, ..ListQuery::new(self.bucket_id, "", PAGE_SIZE) };
        let attempt = |deadline| self.index.list_items::<ObjectSummary>(query.clone(), deadline);
        let ListPage { items, is_truncated } = (retry_index_call(attempt).await)
            .map_err(|rejection| TargetError::Rejected(rejection.to_string()))?;
        let items = items.into_iter().filter_map(|item| {
            let digest = item.summary?.digest;
            Some(RemoteItem { key: item.name, size: digest.size, etag: digest.etag.to_string() })
        });
        Ok(RemotePage { items: items.collect(), is_truncated })
    }

    fn merge_listings(&self) -> impl Stream<Item = TargetResult<ListedKey>> {
        let local = stream_items(move |start_after| self.list_local_objects(start_after));
        let remote = stream_items(move |start_after| async move {
            retry_request(|| self.site.list_objects(&start_after)).await
        });
        let listings = (Box::pin(local.peekable()), Box::pin(remote.peekable()));
        stream::try_unfold(listings, |(mut local, mut remote)| async {
            let order = match (local.as_mut().peek().await, remote.as_mut().peek().await) {
                (Some(Err(error)), _) | (_, Some(Err(error))) => return Err(error.clone()),
                (None, None) => return Ok(None),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
                (Some(Ok(left)), Some(Ok(right))) => left.key.cmp(&right.key),
            };
            let local_item = if order.is_le() { local.try_next().await? } else { None };
            let remote_item = if order.is_ge() { remote.try_next().await? } else { None };
            let is_listed_alike = local_item == remote_item;
            let listed =
                local_item.or(remote_item).map(|x| ListedKey { key: x.key, is_listed_alike });
            Ok(listed.map(|listed| (listed, (local, remote))))
        })
    }

    async fn check_key(&self, key: &str) -> TargetResult<Option<DifferenceKind>> {
        let object = ObjectKey { bucket_id: self.bucket_id, key: key.into() };
        let row = retry_index_call(|deadline| self.index.get_object(&object, deadline)).await;
        let value = row.map(|row| row.value);
        if value.as_ref().is_some_and(|value| value.customer_key_check.is_some()) {
            return Ok(Some(DifferenceKind::CustomerKey));
        }
        let remote = match self.site.head_object(key).await {
            Err(TargetError::InvalidKey(_)) if value.is_some() => None,
            // The target has an object that only its owner can read.
            Err(TargetError::Rejected(_)) if value.is_some() => {
                return Ok(Some(DifferenceKind::Content));
            }
            Err(TargetError::Rejected(_) | TargetError::InvalidKey(_)) => {
                return Ok(Some(DifferenceKind::OnlyAtTarget));
            }
            result => result?.object,
        };
        Ok(match (value, remote) {
            (None, None) => None,
            (Some(_), None) => Some(DifferenceKind::MissingAtTarget),
            (None, Some(_)) => Some(DifferenceKind::OnlyAtTarget),
            (Some(value), Some(mut remote)) => {
                if remote.size == value.digest.size {
                    remote.resolve_plain_etag(self.site, key).await?;
                }
                let is_metadata_equal = !self.checks_metadata
                    || remote.matches_headers(&value)
                        && self.site.get_tags(key).await? == value.attributes.tags;
                match (remote.matches_body(&value), is_metadata_equal) {
                    (true, true) => None,
                    (true, false) => Some(DifferenceKind::Metadata),
                    (false, true) => Some(DifferenceKind::Content),
                    (false, false) => Some(DifferenceKind::ContentAndMetadata),
                }
            }
        })
    }
}
