//! Lists the target, and has each key that is absent here checked by the consumer of its shard.
//!
//! Invariant: the name of a key that an erasure has removed from the replication is not stored again.
//! So the sweep deletes such an object itself, and its position is never that key.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_index::feed::{Action, ConsumerRequest, ErasedKey};
use groupstore_object_store::create_deadline;
use groupstore_types::ObjectKey;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::Replication;
use super::cause::Cause;
use super::object::{Attempt, AttemptResult, FailureScope};
use super::recheck::SentWrite;
use crate::consumer::{FeedSignal, run_action};
use crate::erasure::compute_key_digest;
use crate::{RemotePage, TargetResult};

pub const MAX_CONCURRENT_LOOKUPS: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub struct Sweep {
    pub start_after: String,
    /// Whether keys that are not known to be copies are deleted too.
    prunes: bool,
    /// What was requested after this sweep had started.
    successor: Option<Box<Sweep>>,
}

#[derive(Default)]
pub struct SweptPage {
    /// `None` after the last page.
    pub last_key: Option<String>,
    pub skip_reasons: Vec<String>,
    /// Why an erased key could not be deleted.
    pub key_error: Option<String>,
    /// Whether another sweep may find an erased key.
    pub needs_repetition: bool,
}

#[derive(PartialEq, Eq)]
enum LocalState {
    Present,
    Absent,
    Erased,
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
    pub(super) async fn list_target(
        &self,
        start_after: &str,
        is_retry: bool,
    ) -> TargetResult<RemotePage> {
        let _permit = self.limiter.acquire_permit(is_retry).await;
        self.site.list_objects(start_after).await
    }

    /// Continues with further pages while they have only erased keys. The error describes a failure
    /// that is no single key's.
    pub(super) async fn sweep_page(
        &self,
        sweep: &Sweep,
        is_retry: bool,
        signal: &watch::Receiver<FeedSignal>,
    ) -> Result<SweptPage, String> {
        let mut swept = SweptPage::default();
        let mut start_after = sweep.start_after.clone();
        loop {
            let page = self.list_target(&start_after, is_retry).await.map_err(|x| x.to_string())?;
            let lookups = stream::iter(page.items).map(|item| self.find_local_state(item.key));
            let keys: Vec<_> = (lookups.buffered(MAX_CONCURRENT_LOOKUPS).try_collect().await)
                .map_err(|error| error.to_string())?;
            let select_objects = |expected| {
                Vec::from_iter(keys.iter().filter(|(_, x)| *x == expected).map(|(x, _)| x.clone()))
            };
            self.request_checks(select_objects(LocalState::Absent), sweep.prunes).await?;
            self.delete_erased_keys(
                select_objects(LocalState::Erased),
                sweep.prunes,
                signal,
                &mut swept,
            )
            .await?;
            let Some((last, _)) = keys.last().filter(|_| page.is_truncated) else {
                return Ok(swept);
            };
            if let Some((object, _)) = keys.iter().rfind(|(_, state)| *state != LocalState::Erased)
            {
                return Ok(SweptPage { last_key: Some(object.key.clone()), ..swept });
            }
            start_after = last.key.clone();
        }
    }

    async fn find_local_state(&self, key: String) -> TargetResult<(ObjectKey, LocalState)> {
        let object = ObjectKey { bucket_id: self.subscription.bucket_id, key };
        let local = self.fetch_key_record(&object).await?;
        let state = if local.row.is_some() {
            LocalState::Present
        } else if self.find_erasure(&object, &local).await?.is_some() {
            LocalState::Erased
        } else {
            LocalState::Absent
        };
        Ok((object, state))
    }

    async fn request_checks(&self, objects: Vec<ObjectKey>, prunes: bool) -> Result<(), String> {
        let index = self.objects.index();
        let bucket_id = self.subscription.bucket_id;
        let mut shard_requests = BTreeMap::<_, Vec<_>>::new();
        for object in objects {
            let requests = shard_requests.entry(index.find_shard(&object)).or_default();
            requests.push(match prunes {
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
        Ok(())
    }

    /// These deletions need no fence. At a groupstore the timestamps of a later write refuse them, and
    /// elsewhere such a write is rechecked for [`SentWrite::BeforeErasure`].
    async fn delete_erased_keys(
        &self,
        objects: Vec<ObjectKey>,
        prunes: bool,
        signal: &watch::Receiver<FeedSignal>,
        swept: &mut SweptPage,
    ) -> Result<(), String> {
        let environment = self.objects.environment();
        let now_unix_ms = environment.system.get_unix_time_ms();
        let attempts = stream::iter(objects).map(|object| async move {
            let attempt = Attempt {
                key: object.key.clone(),
                write_id: u64::from_le_bytes(environment.generate_bytes()),
                cause: if prunes { Cause::from_request(now_unix_ms) } else { Cause::SCAN },
                is_fence: false,
                is_retry: false,
                late_writes: vec![SentWrite::BeforeErasure],
                signal: signal.clone(),
                intent_sender: None,
            };
            (object, self.run_attempt(&attempt).await)
        });
        let mut results = attempts.buffered(MAX_CONCURRENT_LOOKUPS);
        let mut failed_objects = Vec::new();
        while let Some((object, result)) = results.next().await {
            match result {
                AttemptResult::Failed(failure) if failure.scope == FailureScope::AllKeys => {
                    return Err(failure.description);
                }
                AttemptResult::Failed(failure) => {
                    swept.key_error =
                        Some(format!("cannot delete an erased key: {}", failure.description));
                    swept.needs_repetition = true;
                    failed_objects.push(object);
                }
                AttemptResult::Skipped(reason) => swept.skip_reasons.push(reason),
                // MinIO lists `a/b` only after `a` is deleted.
                AttemptResult::Done => swept.needs_repetition |= self.is_other_store(),
                _ => {}
            }
        }
        // The repetition does not prune, but deletes each object that is older than its key's record.
        let index = self.objects.index();
        for object in failed_objects.into_iter().filter(|_| prunes) {
            let digest = compute_key_digest(index, object.bucket_id, &object.key);
            let keys = vec![ErasedKey { digest, deleted_unix_ms: now_unix_ms }];
            let (shard_id, action) = (index.find_shard(&object), Action::RetainErasedKeys { keys });
            let result = run_action(index, shard_id, object.bucket_id, action, create_deadline());
            // The action is never rejected.
            _ = result.await.map_err(|error| format!("index: {error}"))?;
        }
        Ok(())
    }
}
