//! Lists the keys of the recent records that the index does not reference, and of the open uploads.

use std::collections::BTreeMap;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, anyhow, ensure};
use futures::future::join_all;
use groupstore_controller::{ClusterMap, ControllerClient};
use groupstore_index::maintenance::Query;
use groupstore_index::protocol::{ListPage, ListQuery};
use groupstore_index::rows::UploadSummary;
use groupstore_maintenance::MaintenanceIndex;
use groupstore_storage::record_search::{ListRecentRecords, RecentRecord};
use groupstore_types::{Chunk, DiskId, GroupId, Location, ObjectKey, ShardId};
use tokio::time::Instant;

use super::format_unix_time;
use crate::admin::ClusterOptions;
use crate::admin::fsck::BucketNames;
use crate::admin::maintenance::REQUEST_TIMEOUT;

const UPLOADS_PER_PAGE: usize = 1000;

#[derive(clap::Args)]
pub struct Options {
    /// The earliest time of a write, in UTC, such as 2027-01-08T22:00:00Z
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339)]
    since: SystemTime,
    /// Only the keys of these shards [default: all]
    #[arg(long, value_name = "NUMBER", value_delimiter = ',')]
    shards: Vec<u16>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Options {
    pub async fn run(self) -> anyhow::Result<()> {
        let (controller, map) = self.cluster.connect().await?;
        let shard_count = map.settings.shard_count;
        ensure!(
            self.shards.iter().all(|shard| *shard < shard_count),
            "--shards must be below shard_count={shard_count}"
        );
        let names = BucketNames::fetch(&controller).await?;
        let disks = map.disks.iter().filter(|(_, disk)| disk.provides_redundancy());
        let searches = disks.map(async |(&disk_id, disk)| {
            let name = &map.nodes[&disk.node_id].name;
            (self.search_disk(&controller, &map, &names, disk_id).await)
                .with_context(|| format!("cannot search disk {disk_id} of {name}"))
        });
        let mut write_times = BTreeMap::new();
        let mut errors = Vec::new();
        for result in join_all(searches).await {
            let records = result.map_err(|error| errors.push(format!("{error:#}")));
            for RecentRecord { owner, written_unix_ms } in records.unwrap_or_default() {
                let latest_ms =
                    write_times.entry(names.describe_object(&owner.object)).or_insert(0);
                *latest_ms = written_unix_ms.max(*latest_ms);
            }
        }
        for (object, unix_ms) in &write_times {
            println!("{object} written={}", format_unix_time(*unix_ms));
        }
        let upload_count = self.print_open_uploads(&controller, &map, &names).await?;
        ensure!(errors.is_empty(), "the list may be incomplete: {}", errors.join("; "));
        println!(
            "{} keys have a write that the index lacks: it was lost, it failed, or it was \
             overwritten or deleted.",
            write_times.len()
        );
        if upload_count > 0 {
            println!(
                "{upload_count} multipart uploads are open, and may have lost their completion."
            );
        }
        Ok(())
    }

    /// A completion writes no record, so any open upload may have lost one. Returns their number.
    async fn print_open_uploads(
        &self,
        controller: &ControllerClient,
        map: &ClusterMap,
        names: &BucketNames,
    ) -> anyhow::Result<u64> {
        let index = controller.create_index_client(map);
        let mut upload_count = 0;
        for &bucket_id in names.0.keys() {
            let mut query = ListQuery::new(bucket_id, "", UPLOADS_PER_PAGE);
            // A listing is rejected only if the bucket is deleted.
            while let Ok(ListPage::<UploadSummary> { items, is_truncated }) =
                index.list_items(query.clone(), Instant::now() + REQUEST_TIMEOUT).await?
            {
                for item in items {
                    query.start = item.get_successor();
                    let object = ObjectKey { bucket_id, key: item.name };
                    if let Some(UploadSummary { upload_id, .. }) = item.summary
                        && self.is_shard_selected(index.find_shard(&object))
                    {
                        println!("{} open_upload_id={upload_id}", names.describe_object(&object));
                        upload_count += 1;
                    }
                }
                if !is_truncated {
                    break;
                }
            }
        }
        Ok(upload_count)
    }

    fn is_shard_selected(&self, shard_id: ShardId) -> bool {
        self.shards.is_empty() || self.shards.contains(&shard_id.0)
    }

    /// Returns the selected records whose chunks or buckets are not in the index.
    async fn search_disk(
        &self,
        controller: &ControllerClient,
        map: &ClusterMap,
        names: &BucketNames,
        disk_id: DiskId,
    ) -> anyhow::Result<Vec<RecentRecord>> {
        let index = MaintenanceIndex::for_operator(controller.create_index_client(map));
        let address = &map.nodes[&map.disks[&disk_id].node_id].address;
        let min_unix_ms = self.since.duration_since(UNIX_EPOCH)?.as_millis() as u64;
        let mut unreferenced = Vec::new();
        let mut next_start = Some(Location { disk_id, group_id: GroupId::default(), offset: 0 });
        while let Some(start) = next_start {
            let request = ListRecentRecords { start, min_unix_ms };
            let deadline = Instant::now() + REQUEST_TIMEOUT;
            let response = controller.rpc_client().call(address, &request, deadline).await?;
            let page = response.map_err(|reason| anyhow!(reason))?;
            next_start = page.next_start;
            let mut shards = index.group_by_shard(page.records, |record| &record.owner);
            shards.retain(|shard_id, _| self.is_shard_selected(*shard_id));
            for (shard_id, records) in shards {
                let owners = records.iter().map(|record| record.owner.clone()).collect();
                let chunks: Vec<Option<Chunk>> =
                    index.run_query(shard_id, Query::FindChunks(owners)).await?;
                for (record, chunk) in records.into_iter().zip(chunks) {
                    let has_bucket = names.0.contains_key(&record.owner.object.bucket_id);
                    unreferenced.extend((chunk.is_none() || !has_bucket).then_some(record));
                }
            }
        }
        Ok(unreferenced)
    }
}
