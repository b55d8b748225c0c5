//! Backs up and recovers the index. A command that can lose data first states what it would do
//! and lose, and changes nothing without `--accept-data-loss`.

mod lost_writes;

use std::collections::BTreeMap;
use std::fs::Permissions;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, anyhow, ensure};
use groupstore_commit_log::LocalDisk;
use groupstore_consensus::RaftGroupId;
use groupstore_recovery::{ArchiveCopy, Backup, GroupCopy, LostShards, QuorumRecovery, Survivors};
use groupstore_rpc::{Client, ClusterSecret};
use groupstore_runtime::Environment;
use indicatif::{ProgressBar, ProgressStyle};

use super::ClusterOptions;
use super::restored_access::print_restored_access;
use crate::node::lifecycle::listen_for_shutdown;
use crate::secret_file::{read_secret_file, write_secret_file};
use crate::security::SecretOptions;

const RESTORE_WARNING: &str = "\
A restore undoes everything after the backup:
  - Newer objects, buckets and access keys disappear. The access listed above returns.
  - Objects that were deleted or overwritten since then return, but a GET of one fails if its old
    bytes were reclaimed.
  - A retry of a newer request is applied again.";
const ARCHIVE_WARNING: &str = "\
A restore undoes the changes that the archive lacks, normally those of the last seconds before the
index failed. A retry of such a request is applied again.";
const MIRROR_WARNING: &str = "\
If the mirror was failing, the storage nodes have a newer archive, which this restore replaces. To see
its times, run the command without --from-mirror and --accept-data-loss.";
const SHARDS_WARNING: &str = "\
The index nodes that held these shards must never start again with their old directories. If any can
be started, do that instead. The storage nodes restart once.";
const QUORUM_WARNING: &str = "\
The surviving voters become the only voters. Acknowledged changes that neither they nor the archive
hold are lost: PUTs, DELETEs, buckets, access keys, and revocations of keys and policies. The other
index nodes must never start again with their old directories. If any can be started, do that instead.";
const IGNORED_ARCHIVE_WARNING: &str = "\
With --ignore-archive, the archive is replaced. If a survivor was down before the others failed, every
change since then is lost.";
const UNREADABLE_ARCHIVE_HINT: &str = "\
it may be newer than the survivors. Start the storage nodes, or add --from-mirror, or run `groupstore \
admin restore`. To continue from the survivors and replace the archive, add --ignore-archive";
const INTACT_WARNING: &str = "\
These replicas will vote without confirmation from their unreachable peers. Nothing is lost if their
disks hold everything that they ever synced. If a disk was restored from a snapshot or a copy,
acknowledged writes can be lost.";
/// A lost write may have stored its bytes this long before the last archived change.
const LOST_WRITE_MARGIN_MS: u64 = 5000;
const HOLD_NOTICE: &str = "\
Reclamation is on hold, so no bytes are freed. Once all storage nodes run, they link the fragments
that have moved. Run `groupstore admin fsck`, and then `groupstore admin release-reclamation`.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Back up the index, buckets and access keys of a running cluster, but no object bytes
    Backup {
        #[command(flatten)]
        cluster: ClusterOptions,
        /// The directory to create; it will hold secret keys
        directory: PathBuf,
    },
    /// Check that a backup is complete and undamaged
    VerifyBackup { directory: PathBuf },
    /// Replace the key in a secret file, so that a restore excludes all earlier processes
    PrepareRestore {
        /// The cluster's current secret, which is rewritten in place
        #[arg(long, value_name = "FILE", env = "GROUPSTORE_SECRET_FILE")]
        secret_file: PathBuf,
    },
    /// Rebuild the index on empty index nodes, from the storage nodes' archive or from a backup
    Restore {
        /// A backup to restore instead of the archive
        #[arg(required_unless_present = "storage_nodes", conflicts_with = "from_mirror")]
        directory: Option<PathBuf>,
        /// The RPC addresses of all running storage nodes; with a backup, they supply only the later data keys
        #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
        storage_nodes: Vec<String>,
        #[command(flatten)]
        source: SourceOptions,
        /// Where to keep an unencrypted copy of the archive meanwhile [default: $TMPDIR or /tmp]
        #[arg(long = "temporary-dir", value_name = "DIR", conflicts_with = "directory")]
        temporary_directory: Option<PathBuf>,
        #[command(flatten)]
        options: RecoveryOptions,
    },
    /// Rebuild the shards that lost every replica from the archive, while the others serve
    RestoreShards {
        #[command(flatten)]
        source: SourceOptions,
        /// Where to keep an unencrypted copy of those shards meanwhile [default: $TMPDIR or /tmp]
        #[arg(long = "temporary-dir", value_name = "DIR")]
        temporary_directory: Option<PathBuf>,
        #[command(flatten)]
        options: RecoveryOptions,
    },
    /// After a recovery, list the keys of earlier writes that the disks hold and the index lacks
    ListLostWrites(lost_writes::Options),
    /// Reconfigure the shards, and the controller, that permanently lost a majority of replicas
    RecoverQuorum {
        #[command(flatten)]
        source: SourceOptions,
        /// Continue from the survivors, although the archive may be newer and is then replaced
        #[arg(long, conflicts_with = "from_mirror")]
        ignore_archive: bool,
        /// Where to keep an unencrypted copy of a newer archive meanwhile [default: $TMPDIR or /tmp]
        #[arg(long = "temporary-dir", value_name = "DIR")]
        temporary_directory: Option<PathBuf>,
        #[command(flatten)]
        options: RecoveryOptions,
    },
    /// Let restarted index nodes vote although a peer is unreachable
    DeclareIntact(RecoveryOptions),
}

#[derive(clap::Args)]
pub struct SourceOptions {
    /// Read the archive_mirror of the first of --index-nodes, instead of the storage nodes' copies
    #[arg(long)]
    from_mirror: bool,
    /// Restore a mirror although bytes that it references may have been freed
    #[arg(long, requires = "from_mirror")]
    accept_outdated_mirror: bool,
}

impl SourceOptions {
    /// Refuses only an outdated mirror, because no copy is newer than the storage nodes'.
    fn check_outdated_groups(&self, group_ids: Vec<RaftGroupId>) -> anyhow::Result<()> {
        if !group_ids.is_empty() {
            let names = Vec::from_iter(group_ids.into_iter().map(RaftGroupId::describe)).join(", ");
            let description = format!(
                "disks may have freed bytes after its last change of {names}, so objects that were \
                 deleted or overwritten since then can return unreadable"
            );
            ensure!(
                !self.from_mirror || self.accept_outdated_mirror,
                "nothing was changed: the mirror is outdated: {description}; omit --from-mirror, or \
                 add --accept-outdated-mirror if no other copy remains"
            );
            println!("The archive is outdated: {description}. `groupstore admin fsck` lists them.");
        }
        if self.from_mirror {
            println!("{MIRROR_WARNING}");
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct RecoveryOptions {
    #[command(flatten)]
    secret: SecretOptions,
    /// The RPC addresses of all running index nodes
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    index_nodes: Vec<String>,
    /// Proceed; without this flag, the command only prints what can be lost
    #[arg(long)]
    accept_data_loss: bool,
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Backup { cluster, directory } => create_backup(&cluster, &directory).await,
            Self::VerifyBackup { directory } => open_verified_backup(&directory).await.map(drop),
            Self::PrepareRestore { secret_file } => prepare_restore(&secret_file),
            Self::Restore { directory: Some(directory), storage_nodes, options, .. } => {
                options.restore_backup(&directory, &storage_nodes).await
            }
            Self::Restore {
                directory: None,
                storage_nodes,
                source,
                temporary_directory,
                options,
            } => {
                let restore =
                    async |path: &Path| options.restore_archive(&storage_nodes, source, path).await;
                run_in_private_directory(temporary_directory, restore).await
            }
            Self::RestoreShards { source, temporary_directory, options } => {
                let restore = async |path: &Path| options.restore_shards(source, path).await;
                run_in_private_directory(temporary_directory, restore).await
            }
            Self::ListLostWrites(options) => options.run().await,
            Self::RecoverQuorum { source, ignore_archive, temporary_directory, options } => {
                let source = (!ignore_archive).then_some(source);
                let recover = async |path: &Path| options.recover_quorums(source, path).await;
                run_in_private_directory(temporary_directory, recover).await
            }
            Self::DeclareIntact(options) => options.declare_intact().await,
        }
    }
}

fn create_row_counter(verb: &'static str) -> impl Fn(usize) {
    let style = ProgressStyle::with_template("{spinner} {msg} {human_pos} rows in {elapsed}");
    let bar = ProgressBar::no_length().with_style(style.expect("the template is valid"));
    bar.set_message(verb);
    move |row_count| bar.inc(row_count as u64)
}

fn format_unix_time(unix_ms: u64) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms))
}

/// Removes the directory afterward, also after SIGINT or SIGTERM.
async fn run_in_private_directory(
    parent: Option<PathBuf>,
    operation: impl AsyncFnOnce(&Path) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let signal = listen_for_shutdown();
    let parent = parent.unwrap_or_else(std::env::temp_dir);
    let directory = (tempfile::Builder::new().prefix("groupstore-restore-"))
        .permissions(Permissions::from_mode(0o700))
        .tempdir_in(&parent)
        .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
    let result = tokio::select! {
        result = operation(directory.path()) => result,
        () = signal => Err(anyhow!("a signal has interrupted the restore, so it may be incomplete")),
    };
    let path = directory.path().to_owned();
    // A blocking task of the interrupted operation may still create an empty file.
    let removal = directory.close().or_else(|_| std::fs::remove_dir_all(&path));
    if let Err(error) = removal {
        eprintln!("cannot remove {}, which holds secret keys: {error}", path.display());
    }
    result
}

fn print_listing_hint(archived_unix_ms: u64, flags: &str) {
    let since = format_unix_time(archived_unix_ms.saturating_sub(LOST_WRITE_MARGIN_MS));
    println!(
        "Until then, `groupstore admin list-lost-writes --since {since}{flags}` lists the keys \
         of the lost PUTs."
    );
}

fn print_omitted_changes(group_id: RaftGroupId) {
    println!(
        "The later changes of {} cannot be restored, because its new snapshot was unfinished. They \
         can span far more than seconds.",
        group_id.describe()
    );
}

fn print_invalid_end(group_id: RaftGroupId) {
    println!(
        "The last archived changes of {} are omitted, because they are torn or damaged in every \
         copy. Objects that they deleted or overwrote can return unreadable.",
        group_id.describe()
    );
}

fn print_omissions(copy: &GroupCopy) {
    if copy.omits_changes {
        print_omitted_changes(copy.group_id);
    }
    if copy.has_invalid_end {
        print_invalid_end(copy.group_id);
    }
}

fn print_missing_nodes(node_names: &[String]) {
    if !node_names.is_empty() {
        println!(
            "These storage nodes do not answer: {}. If other nodes were down before the index \
             failed, these may hold newer changes; start and list them if you can.",
            node_names.join(", ")
        );
    }
}

fn print_summary(backup: &Backup, directory: &Path) {
    println!(
        "{} is a complete backup of cluster_id={}: {} rows, with every write acknowledged before {}.",
        directory.display(),
        hex::encode(backup.manifest.cluster_id),
        backup.manifest.count_rows(),
        format_unix_time(backup.manifest.started_unix_ms)
    );
}

async fn create_backup(cluster: &ClusterOptions, directory: &Path) -> anyhow::Result<()> {
    let (controller, _) = cluster.connect().await?;
    let create = async {
        std::fs::DirBuilder::new().mode(0o700).create(directory)?;
        let disk = Arc::new(LocalDisk::open(directory)?);
        anyhow::Ok(Backup::create(&controller, disk, &create_row_counter("exported")).await?)
    };
    let describe_failure = || format!("cannot create the backup {}", directory.display());
    let backup = create.await.with_context(describe_failure)?;
    print_summary(&backup, directory);
    let recording = backup.record_completion(&controller);
    recording.await.context("the backup is complete, but the controller has not recorded it")
}

async fn open_verified_backup(directory: &Path) -> anyhow::Result<Backup> {
    let open = async {
        ensure!(directory.is_dir(), "it is not a directory");
        let backup = Backup::open(Arc::new(LocalDisk::open(directory)?.into_read_only())).await?;
        backup.verify_pages(&create_row_counter("verified")).await?;
        Ok(backup)
    };
    let backup =
        open.await.with_context(|| format!("cannot use the backup {}", directory.display()))?;
    print_summary(&backup, directory);
    Ok(backup)
}

fn prepare_restore(secret_file: &Path) -> anyhow::Result<()> {
    let mut secret: ClusterSecret = read_secret_file(secret_file)?;
    secret.prepare_restore(&Environment::new_production());
    write_secret_file(secret_file, &secret)?;
    println!(
        "{} has a new key. Stop every node, copy the file to every machine, start the index nodes \
         with empty directories and the storage nodes, and run `groupstore admin restore`.",
        secret_file.display()
    );
    Ok(())
}

impl RecoveryOptions {
    fn require_confirmation(&self, warning: &str) -> anyhow::Result<()> {
        println!("{warning}");
        ensure!(self.accept_data_loss, "nothing was changed; add --accept-data-loss to proceed");
        Ok(())
    }

    fn select_mirror_address(&self, from_mirror: bool) -> Option<&str> {
        from_mirror.then(|| self.index_nodes[0].as_str())
    }

    async fn fetch_survivors(&self) -> anyhow::Result<Survivors> {
        Ok(Survivors::fetch_after_elections(&self.secret.create_client()?, &self.index_nodes)
            .await?)
    }

    async fn restore_backup(
        self,
        directory: &Path,
        storage_nodes: &[String],
    ) -> anyhow::Result<()> {
        let client = self.secret.create_client()?;
        let mut backup = open_verified_backup(directory).await?;
        let result = match backup.add_archived_data_keys(&client, storage_nodes, None).await {
            Err(error) => {
                let mirror_address = self.select_mirror_address(true);
                backup
                    .add_archived_data_keys(&client, storage_nodes, mirror_address)
                    .await
                    .or(Err(error))
            }
            result => result,
        };
        match result {
            Ok(count) => println!("The archive has {count} later data keys, which are kept."),
            Err(error) => println!(
                "Data keys from after the backup are lost, and its own is current again, because the \
                 archive cannot be read: {error}. If you can, first start the storage nodes and \
                 list them in --storage-nodes."
            ),
        }
        self.import_backup(&client, &backup, RESTORE_WARNING).await
    }

    async fn restore_archive(
        self,
        storage_nodes: &[String],
        source: SourceOptions,
        directory: &Path,
    ) -> anyhow::Result<()> {
        let client = self.secret.create_client()?;
        let disk = Arc::new(LocalDisk::open(directory)?);
        let mirror_address = self.select_mirror_address(source.from_mirror);
        let ArchiveCopy {
            backup,
            min_archived_unix_ms,
            missing_node_names,
            outdated_group_ids,
            incomplete_group_ids,
            truncated_group_ids,
        } = ArchiveCopy::create(
            &client,
            storage_nodes,
            mirror_address,
            disk,
            &create_row_counter("verified"),
        )
        .await
        .context("nothing was changed: cannot read the index archive")?;
        println!(
            "The archive is {}: {} rows. Its shards last changed between {} and {}.",
            if incomplete_group_ids.is_empty() && truncated_group_ids.is_empty() {
                "complete up to its last change, and does not show whether it lagged"
            } else {
                "incomplete"
            },
            backup.manifest.count_rows(),
            format_unix_time(min_archived_unix_ms),
            format_unix_time(backup.manifest.started_unix_ms)
        );
        incomplete_group_ids.into_iter().for_each(print_omitted_changes);
        truncated_group_ids.into_iter().for_each(print_invalid_end);
        source.check_outdated_groups(outdated_group_ids)?;
        print_missing_nodes(&missing_node_names);
        self.import_backup(&client, &backup, ARCHIVE_WARNING).await?;
        print_listing_hint(min_archived_unix_ms, "");
        Ok(())
    }

    async fn restore_shards(self, source: SourceOptions, directory: &Path) -> anyhow::Result<()> {
        let mirror_address = self.select_mirror_address(source.from_mirror);
        let survivors = self.fetch_survivors().await?;
        ensure!(
            survivors.list_lost_quorums().is_empty(),
            "nothing was changed: some groups lack a majority; run `groupstore admin \
             recover-quorum` first"
        );
        let disk = Arc::new(LocalDisk::open(directory)?);
        let shards = LostShards::copy_from_archive(
            survivors,
            mirror_address,
            disk,
            &create_row_counter("verified"),
        )
        .await
        .context("nothing was changed")?;
        for copy in &shards.copies {
            let archived_at = format_unix_time(copy.archived_unix_ms);
            println!(
                "{}: no voter survives; last archived at {archived_at}",
                copy.group_id.describe()
            );
            print_omissions(copy);
        }
        let outdated_copies = shards.copies.iter().filter(|copy| copy.is_outdated);
        source.check_outdated_groups(outdated_copies.map(|copy| copy.group_id).collect())?;
        print_missing_nodes(&shards.missing_node_names);
        self.require_confirmation(&format!("{ARCHIVE_WARNING}\n{SHARDS_WARNING}"))?;
        shards.restore_shards(&create_row_counter("imported")).await?;
        println!("Restored {} shards.\n{HOLD_NOTICE}", shards.copies.len());
        let archived_unix_ms = shards.copies.iter().map(|copy| copy.archived_unix_ms).min();
        let numbers =
            Vec::from_iter(shards.copies.iter().map(|copy| (copy.group_id.0 - 1).to_string()));
        print_listing_hint(
            archived_unix_ms.unwrap_or(0),
            &format!(" --shards {}", numbers.join(",")),
        );
        Ok(())
    }

    async fn import_backup(
        &self,
        client: &Client,
        backup: &Backup,
        warning: &str,
    ) -> anyhow::Result<()> {
        print_restored_access(&backup.read_catalog().await?, client.environment());
        self.require_confirmation(warning)?;
        backup.restore_cluster(client, &self.index_nodes, &create_row_counter("imported")).await?;
        println!("Restored. Start the remaining storage nodes, and the gateways.\n{HOLD_NOTICE}");
        let mut secret = client.secret().clone();
        secret.is_restore_pending = false;
        // An exit status of 1 would tell the operator to repeat the restore.
        if let Err(error) = write_secret_file(&self.secret.secret_file, &secret) {
            eprintln!(
                "The restore is complete, but the secret file still permits another: {error:#}. Run \
                 `groupstore admin prepare-restore` before the next one."
            );
        }
        Ok(())
    }

    /// Without `source`, ignores the archive.
    async fn recover_quorums(
        self,
        source: Option<SourceOptions>,
        directory: &Path,
    ) -> anyhow::Result<()> {
        let disk = Arc::new(LocalDisk::open(directory)?);
        let survivors = self.fetch_survivors().await?;
        ensure!(
            !survivors.list_lost_quorums().is_empty(),
            "nothing was changed: every group on --index-nodes has a leader or a majority there"
        );
        survivors.check_controller_majority().context("nothing was changed")?;
        let mut recovery = QuorumRecovery::new(survivors, disk);
        for quorum in &recovery.quorums {
            let name = quorum.group_id.describe();
            let survivor_count = quorum.surviving_voters.len();
            println!("{name}: {survivor_count} of {} voters survive", quorum.voter_count);
        }
        match source {
            Some(source) => self.compare_archive(&mut recovery, source).await?,
            None => println!("{IGNORED_ARCHIVE_WARNING}"),
        }
        if !recovery.quorums.is_empty() {
            self.require_confirmation(QUORUM_WARNING)?;
            recovery.recover_quorums(&create_row_counter("imported")).await?;
            println!(
                "Recovered {} groups. If another one waits for a lost node, run `groupstore admin \
                 declare-intact`. Add empty index nodes.\n{HOLD_NOTICE}",
                recovery.quorums.len()
            );
            if let Some(unix_ms) = recovery.copies.values().map(|copy| copy.archived_unix_ms).min()
            {
                print_listing_hint(unix_ms, "");
            }
        }
        ensure!(
            recovery.skipped_shards.is_empty(),
            "{} shards were not changed, because their archive cannot be read: {UNREADABLE_ARCHIVE_HINT}",
            recovery.skipped_shards.len()
        );
        Ok(())
    }

    async fn compare_archive(
        &self,
        recovery: &mut QuorumRecovery,
        source: SourceOptions,
    ) -> anyhow::Result<()> {
        let mirror_address = self.select_mirror_address(source.from_mirror);
        let result =
            recovery.compare_archive(mirror_address, &create_row_counter("verified")).await;
        result.with_context(|| {
            format!(
                "nothing was changed: cannot read the index archive, and {UNREADABLE_ARCHIVE_HINT}"
            )
        })?;
        for copy in recovery.copies.values() {
            println!(
                "{}: the archive is newer than the survivors, and replaces their rows; last archived at {}",
                copy.group_id.describe(),
                format_unix_time(copy.archived_unix_ms)
            );
            print_omissions(copy);
        }
        for (group_id, error) in &recovery.skipped_shards {
            println!("{}: stays without a quorum: {error}", group_id.describe());
        }
        let outdated_copies = recovery.copies.values().filter(|copy| copy.is_outdated);
        source.check_outdated_groups(outdated_copies.map(|copy| copy.group_id).collect())?;
        print_missing_nodes(&recovery.missing_node_names);
        Ok(())
    }

    async fn declare_intact(self) -> anyhow::Result<()> {
        let survivors = self.fetch_survivors().await?;
        let mut blocked_counts = BTreeMap::<_, usize>::new();
        for (peer, _) in survivors.list_blocked_replicas() {
            *blocked_counts.entry(&peer.address).or_default() += 1;
        }
        ensure!(
            !blocked_counts.is_empty(),
            "nothing was changed: no replica on --index-nodes waits for a peer"
        );
        for (address, count) in blocked_counts {
            println!("{address}: {count} replicas wait for a peer");
        }
        self.require_confirmation(INTACT_WARNING)?;
        survivors.declare_intact().await?;
        println!("The replicas vote again.");
        Ok(())
    }
}
