//! Manages encryption at rest. Every command prints JSON, and none prints a key.

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use futures::{StreamExt, stream};
use groupstore_blob::{BlobClient, ClusterKeys};
use groupstore_controller::catalog::{self, DataKeyEntry, DataKeyPurpose, generate_data_key};
use groupstore_controller::{ControllerClient, protocol};
use groupstore_index::maintenance::{self, Relocation};
use groupstore_maintenance::MaintenanceIndex;
use groupstore_recovery::check_key_backed_up;
use groupstore_storage::ScanMode;
use groupstore_types::{Chunk, ChunkOwner, DataKeyId};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::ClusterOptions;
use super::maintenance::Pass;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Repair and compaction may move a chunk while it is being encrypted.
const MAX_ATTEMPT_COUNT: usize = 4;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the keys for encryption at rest, without their secrets
    ListDataKeys(ClusterOptions),
    /// Encrypt new objects with a new data key; older keys remain, for the objects that use them
    RotateDataKey(ClusterOptions),
    /// Encrypt the objects that older releases stored, while the cluster serves requests
    ///
    /// Then erases their old bytes, as `reclaim` does.
    EncryptObjects(EncryptOptions),
}

#[derive(clap::Args)]
pub struct EncryptOptions {
    /// Also encrypt objects that use an older data key again, with the current one
    #[arg(long)]
    rekey: bool,
    /// State that you keep no backup of this cluster; a recorded backup is still checked
    #[arg(long)]
    no_backup: bool,
    /// Only count the chunks
    #[arg(long)]
    dry_run: bool,
    /// How many chunks are rewritten at once
    #[arg(long, value_name = "COUNT", default_value_t = 16)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=1024))]
    concurrency: u16,
    #[command(flatten)]
    cluster: ClusterOptions,
}

/// The first four counts describe the chunks as the scan found them.
#[derive(Default, Serialize)]
struct EncryptReport {
    unencrypted_chunk_count: u64,
    older_key_chunk_count: u64,
    current_key_chunk_count: u64,
    /// These can be rewritten only by a client that has their key.
    customer_key_chunk_count: u64,
    rewritten_chunk_count: u64,
    failed_chunk_count: u64,
    /// `None` unless the erasure of the old bytes has finished.
    not_erased: Option<Remains>,
}

/// Where the old bytes may remain after their erasure.
#[derive(Serialize)]
struct Remains {
    /// Those with lost or replaced disks that do not answer.
    nodes: BTreeSet<String>,
    other: [&'static str; 2],
}

/// Also erases what an interrupted run has left, and the objects that were deleted earlier.
async fn erase_old_bytes(cluster: &ClusterOptions) -> anyhow::Result<Remains> {
    let pass = Pass::connect(cluster, ScanMode::Headers).await?;
    let tracker = pass.start().await?;
    let status = pass.wait_until_finished(tracker).await?;
    Ok(Remains {
        nodes: pass.find_remains(&status).await?.unreachable_node_names,
        other: [
            "disks that were removed from the cluster",
            "blocks that the file systems have freed but not overwritten",
        ],
    })
}

fn compute_deadline() -> Instant {
    Instant::now() + REQUEST_TIMEOUT
}

async fn fetch_keys(controller: &ControllerClient) -> anyhow::Result<Vec<DataKeyEntry>> {
    let query = protocol::Query::Catalog(catalog::Query::ListDataKeys);
    Ok(controller.run_query(&query, compute_deadline()).await?)
}

fn print_keys(entries: &[DataKeyEntry]) {
    let describe_key = |(index, entry): (usize, &DataKeyEntry)| {
        let added = UNIX_EPOCH + Duration::from_millis(entry.added_unix_ms);
        json!({
            "key_id": entry.key.id.to_string(),
            "added": humantime::format_rfc3339_seconds(added).to_string(),
            "is_current": index + 1 == entries.len(),
        })
    };
    println!("{:#}", Value::from_iter(entries.iter().enumerate().map(describe_key)));
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::ListDataKeys(cluster) => {
                print_keys(&fetch_keys(&cluster.connect().await?.0).await?)
            }
            Self::RotateDataKey(cluster) => {
                let (controller, _) = cluster.connect().await?;
                let key = generate_data_key(controller.rpc_client().environment());
                let command = catalog::Command::AddDataKey {
                    key: key.clone(),
                    purpose: DataKeyPurpose::Rotation,
                };
                let entries: Vec<DataKeyEntry> = controller
                    .run_command(&protocol::Command::Catalog(command), compute_deadline())
                    .await?;
                ensure!(
                    entries.iter().any(|entry| entry.key == key),
                    "the random key_id={} already exists; repeat the command",
                    key.id
                );
                print_keys(&entries);
            }
            Self::EncryptObjects(options) => options.encrypt_objects().await?,
        }
        Ok(())
    }
}

/// Only the key that was current at the start is known to be in the latest backup.
#[derive(Debug, thiserror::Error)]
#[error("the data key was rotated, so the remaining chunks are unchanged; repeat the command")]
struct KeyRotatedError;

struct Encryption {
    index: MaintenanceIndex,
    blobs: BlobClient,
    current_key_id: Option<DataKeyId>,
    rekey: bool,
}

impl EncryptOptions {
    async fn encrypt_objects(self) -> anyhow::Result<()> {
        let (controller, map) = self.cluster.connect().await?;
        let index = controller.create_index_client(&map);
        let current_key_id = fetch_keys(&controller).await?.last().map(|entry| entry.key.id);
        if !self.dry_run {
            check_key_backed_up(&controller, current_key_id, self.no_backup).await?;
        }
        let blobs = BlobClient::start(controller.rpc_client().clone(), controller.watch_map(map))
            .with_key_source(ClusterKeys::start(controller.clone(), index.clone()));
        let index = MaintenanceIndex::for_operator(index);
        let encryption = &Encryption { index, blobs, current_key_id, rekey: self.rekey };
        let style =
            ProgressStyle::with_template("{spinner} scanned {human_pos} chunks in {elapsed}")?;
        let bar = ProgressBar::no_length().with_style(style);
        let mut report = EncryptReport::default();
        for shard_id in encryption.index.client.list_shards() {
            let mut next_cursor = Some(Vec::new());
            while let Some(cursor) = next_cursor {
                let mut page = encryption.index.scan_page(shard_id, cursor, None).await?;
                next_cursor = page.next_cursor;
                bar.inc(page.chunks.len() as u64);
                page.chunks
                    .iter()
                    .for_each(|(_, chunk)| encryption.count_chunk(chunk, &mut report));
                page.chunks.retain(|(_, chunk)| !self.dry_run && encryption.needs_rewrite(chunk));
                let mut rewrites = stream::iter(page.chunks)
                    .map(async |(owner, chunk)| {
                        (encryption.rewrite_chunk(&owner, chunk).await, owner)
                    })
                    .buffer_unordered(self.concurrency.into());
                while let Some((result, owner)) = rewrites.next().await {
                    match result {
                        Ok(()) => report.rewritten_chunk_count += 1,
                        Err(error) if error.is::<KeyRotatedError>() => return Err(error),
                        Err(error) => {
                            report.failed_chunk_count += 1;
                            bar.suspend(|| eprintln!("cannot encrypt {:?}: {error}", owner.object));
                        }
                    }
                }
            }
        }
        bar.finish_and_clear();
        let erasure = match self.dry_run {
            true => Ok(None),
            false => erase_old_bytes(&self.cluster).await.map(Some),
        };
        let erasure = erasure.map(|remains| report.not_erased = remains);
        println!("{:#}", json!(report));
        let failed_count = report.failed_chunk_count;
        ensure!(failed_count == 0, "{failed_count} chunks are unchanged; repeat the command");
        erasure.context("the chunks' old bytes are not yet erased; repeat the command")
    }
}

impl Encryption {
    fn count_chunk(&self, chunk: &Chunk, report: &mut EncryptReport) {
        *match chunk.seal {
            None => &mut report.unencrypted_chunk_count,
            Some(seal) if seal.has_customer_key => &mut report.customer_key_chunk_count,
            Some(seal) if Some(seal.key_id) == self.current_key_id => {
                &mut report.current_key_chunk_count
            }
            Some(_) => &mut report.older_key_chunk_count,
        } += 1;
    }

    fn needs_rewrite(&self, chunk: &Chunk) -> bool {
        chunk.seal.is_none_or(|seal| {
            self.rekey && !seal.has_customer_key && Some(seal.key_id) != self.current_key_id
        })
    }

    /// Success means that the chunk needs no rewrite any more, or was deleted.
    async fn rewrite_chunk(&self, owner: &ChunkOwner, mut chunk: Chunk) -> anyhow::Result<()> {
        for attempt_count in 1.. {
            let Err(error) = self.replace_chunk(owner, chunk).await else { break };
            match self.index.find_chunk(owner).await?.filter(|chunk| self.needs_rewrite(chunk)) {
                Some(_) if attempt_count == MAX_ATTEMPT_COUNT => return Err(error),
                Some(current) => chunk = current,
                None => break,
            }
        }
        Ok(())
    }

    async fn replace_chunk(&self, owner: &ChunkOwner, expected: Chunk) -> anyhow::Result<()> {
        let relocated = self.blobs.reseal_chunk(owner, &expected, compute_deadline()).await?;
        let key_id = relocated.seal.map(|seal| seal.key_id);
        ensure!(self.current_key_id.is_none() || key_id == self.current_key_id, KeyRotatedError);
        let relocation = Relocation { owner: owner.clone(), expected, relocated };
        let shard_id = self.index.client.find_shard(&owner.object);
        Ok(self
            .index
            .run_command(shard_id, maintenance::Command::Relocate(vec![relocation]))
            .await?)
    }
}
