//! Turns a shard's released fragments into dead-byte hints for their disks.

use std::collections::BTreeMap;

use futures::future::join_all;
use groupstore_index::maintenance::{Command, Query, ReleasePage, ReleasedFragment};
use groupstore_types::ShardId;
use tokio::time::sleep;

use crate::context::{Context, find_up_address, start_deadline};
use crate::error::Result;
use crate::protocol::{DeadRecords, ReportDeadBytes};

/// The record prefix and a header with a short key.
const TYPICAL_HEAD_LENGTH: u64 = 64;
/// A hole frees all but about one block of a record.
const MIN_LARGE_RECORD_LENGTH: u64 = 16 << 10;
const MAX_UNDELIVERED_GROUPS: usize = 32_768;

pub async fn forward_releases(context: &Context, shard_id: ShardId) {
    let mut min_elapsed_ms = 0;

    let mut undelivered = ReportDeadBytes::default();
    loop {
        let result = take_page(context, shard_id, min_elapsed_ms).await;
        let page = result
            .inspect_err(|error| tracing::debug!(%shard_id, %error, "cannot read releases"))
            .unwrap_or_default();
        min_elapsed_ms = min_elapsed_ms.max(page.last_elapsed_ms);
        for ReleasedFragment { location, length } in page.fragments {
            let hint = undelivered.0.entry((location.disk_id, location.group_id)).or_default();
            let length = u64::from(length) + TYPICAL_HEAD_LENGTH;
            hint.byte_count += length;
            if length >= MIN_LARGE_RECORD_LENGTH {
                hint.large_records.push((location.offset, length));
            }
        }
        undelivered = deliver_hints(context, undelivered).await;
        if !page.is_truncated {
            sleep(context.options.poll_interval).await;
        }
    }
}

async fn take_page(
    context: &Context,
    shard_id: ShardId,
    min_elapsed_ms: u64,
) -> Result<ReleasePage> {
    let mut page: ReleasePage =
        context.index.run_query(shard_id, Query::ListReleases { min_elapsed_ms }).await?;
    if !page.row_ids.is_empty() {
        let command = Command::RemoveReleases(std::mem::take(&mut page.row_ids));
        context.index.run_command(shard_id, command).await?;
    }
    Ok(page)
}

/// Returns the byte counts that were not delivered and whose disks are still in the cluster.
async fn deliver_hints(context: &Context, hints: ReportDeadBytes) -> ReportDeadBytes {
    let (map, client) = (context.get_map(), context.controller.rpc_client());
    let mut reports = BTreeMap::<_, ReportDeadBytes>::new();
    for (key @ (disk_id, _), hint) in hints.0 {
        if map.disks.contains_key(&disk_id) {
            reports.entry(find_up_address(&map, disk_id)).or_default().0.insert(key, hint);
        }
    }
    let mut calls = Vec::new();
    for (address, report) in reports {
        calls.push(async move {
            match address {
                Some(address) if client.call(address, &report, start_deadline()).await.is_ok() => {
                    BTreeMap::new()
                }
                _ => report.0,
            }
        });
    }
    let hints = join_all(calls).await.into_iter().flatten().take(MAX_UNDELIVERED_GROUPS);
    ReportDeadBytes(
        hints.map(|(key, hint)| (key, DeadRecords { large_records: Vec::new(), ..hint })).collect(),
    )
}
