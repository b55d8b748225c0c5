//! Ages one node's store through the object state machine, without Raft or a network, and prints
//! the CPU time of an insert, a deletion and a lifecycle cycle.
//!
//! To age a stopped local cluster of three index nodes, run it on one node's store, and name the
//! others with `--copy-to`. Its objects then have no bytes. They are in the cluster's first bucket,
//! among the keys of `groupstore bench --key-prefix photos/00000000/`.
//!
//! ```text
//! store_load DIR/index-0/store --copy-to DIR/index-1/store --copy-to DIR/index-2/store \
//!     --object-count 20000000 --record-count 20000000
//! ```

mod common;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::ensure;
use clap::Parser;
use groupstore_consensus::store::{ReadLimit, RocksStore, Store, StoreTask};
use groupstore_consensus::{
    LogTime, RaftGroupId, RaftGroupMeta, Reader, RowCache, StateMachine, Transaction,
};
use groupstore_index::protocol::{Command, ListQuery, Mutation, Query};
use groupstore_index::rows::{Attempt, Content, is_listed_row};
use groupstore_index::{ShardStateMachine, get_raft_group_id};
use groupstore_types::{BucketId, ObjectKey, ShardId, codec};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::time::ClockId;

use self::common::{generate_put, generate_request, read_clock};

const BUCKET_ID: BucketId = BucketId(1);
const ENTRIES_PER_WRITE: usize = 16;
/// The mean time for which a request record is kept by default. It ends in the middle of a period,
/// so new records go among old ones.
const AGING_DURATION_MS: u64 = 27 * 3_600_000;
const COPY_MEMORY_BYTES: usize = 256 << 20;
const UNIX_TIME_MS: u64 = 1 << 40;

#[derive(Parser)]
struct Options {
    /// A new directory, or the store of a stopped index node
    directory: PathBuf,
    /// Finally replace this store, of a node with the same shards, by a copy that shares the files
    #[arg(long)]
    copy_to: Vec<PathBuf>,
    /// Objects to insert first
    #[arg(long, default_value_t = 20_000_000)]
    object_count: u64,
    /// Deletions of absent keys, spread over 27 hours. Each leaves a request record
    #[arg(long, default_value_t = 0)]
    record_count: u64,
    /// Cycles of a PUT, its GET and the DELETE of a uniformly chosen object
    #[arg(long, default_value_t = 0)]
    cycle_count: u64,
    /// Delete every object after the cycles, and add a few, so that a LIST must scan the bucket
    #[arg(long)]
    delete_all: bool,
    /// LISTs of one key to time at the end
    #[arg(long, default_value_t = 0)]
    list_count: u32,
    /// Run a node's background compactions for at least this long before the first LIST
    #[arg(long, default_value_t = 0)]
    idle_seconds: u64,
    /// Operations per line of output
    #[arg(long, default_value_t = 10_000_000)]
    report_interval: u64,
    #[arg(long, default_value_t = 32)]
    shard_count: u16,
    #[arg(long, default_value_t = 1152)]
    memory_mebibytes: usize,
    #[arg(long, default_value_t = 4)]
    thread_count: usize,
}

struct Shard {
    shard_id: ShardId,
    shard_count: u16,
    meta: RaftGroupMeta,
    /// Whether the store belongs to a cluster, which would look for the objects' fragments.
    is_in_cluster: bool,
    cache: RowCache,
    random: SmallRng,
    live_numbers: Vec<u64>,
}

fn create_object_key(number: u64) -> ObjectKey {
    ObjectKey { bucket_id: BUCKET_ID, key: format!("photos/00000000/{number:016x}.jpg") }
}

impl Shard {
    fn get_group_id(&self) -> RaftGroupId {
        get_raft_group_id(self.shard_id)
    }

    fn generate_number(&mut self) -> u64 {
        loop {
            let number = self.random.random();
            let is_local =
                || create_object_key(number).compute_shard(self.shard_count) == self.shard_id;
            if !self.is_in_cluster || is_local() {
                return number;
            }
        }
    }

    /// A first attempt of an SDK. `mutation` defaults to the PUT of a photo.
    fn create_command(&mut self, number: u64, mutation: Option<Mutation>) -> Vec<u8> {
        let mut command = generate_put(create_object_key(number), generate_request());
        let Command::Mutate { request, mutation: put, .. } = &mut command else { unreachable!() };
        let signed_unix_seconds = (UNIX_TIME_MS / 1000) as u32;
        let attempt =
            Attempt::First { signed_unix_seconds, signature_digest: self.random.random() };
        (request.id.0, request.fingerprint) = self.random.random();
        *request = request.with_scope(mutation.is_some().into(), attempt);
        if let Mutation::Put(value) = put
            && self.is_in_cluster
        {
            let padding: [u8; 64] = self.random.random();
            value.content = Content::Empty;
            value.digest = Default::default();
            let padding = padding.map(|byte| b'0' + byte % 64).to_vec();
            value.attributes.headers.push(("x-amz-meta-a".into(), padding));
        }
        mutation.into_iter().for_each(|mutation| *put = mutation);
        codec::encode(&command)
    }

    fn create_put(&mut self) -> Vec<u8> {
        let number = self.generate_number();
        self.live_numbers.push(number);
        self.create_command(number, None)
    }

    fn create_delete(&mut self) -> Vec<u8> {
        let index = self.random.random_range(0..self.live_numbers.len());
        let number = self.live_numbers.swap_remove(index);
        self.create_command(number, Some(Mutation::Delete))
    }

    /// Applies each command as an entry of its own, `interval_ms` after the previous one.
    fn apply_commands(
        &mut self,
        store: &RocksStore,
        interval_ms: u64,
        mut create_command: impl FnMut(&mut Self) -> Vec<u8>,
    ) -> io::Result<()> {
        let reader = Reader::new(store, self.get_group_id(), self.meta.generation);
        let mut transaction = Transaction::with_cache(reader, std::mem::take(&mut self.cache));
        let mut previous_elapsed_ms = self.meta.elapsed_ms;
        self.meta.elapsed_ms += interval_ms;
        for _ in 0..ENTRIES_PER_WRITE {
            let elapsed_ms = self.meta.elapsed_ms;
            let time = LogTime { elapsed_ms, previous_elapsed_ms, unix_time_ms: UNIX_TIME_MS };
            ShardStateMachine.apply(&mut transaction, time, &[&create_command(self)])?;
            previous_elapsed_ms = elapsed_ms;
        }
        self.cache = transaction.take_cache();
        let meta = self.meta.to_mutation(self.get_group_id());
        store.write(transaction.into_mutations().chain([meta]).collect())
    }

    fn run_query(&self, store: &RocksStore, query: &Query) -> io::Result<Vec<u8>> {
        let snapshot = store.create_query_snapshot(ReadLimit::Long);
        let reader = Reader::new(&*snapshot, self.get_group_id(), self.meta.generation);
        ShardStateMachine.query(&reader, &codec::encode(query))
    }

    fn run_cycles(&mut self, store: &RocksStore) -> io::Result<()> {
        self.apply_commands(store, 1, Self::create_put)?;
        for number in self.live_numbers.iter().rev().take(ENTRIES_PER_WRITE) {
            self.run_query(store, &Query::GetObject(create_object_key(*number)))?;
        }
        self.apply_commands(store, 1, Self::create_delete)
    }
}

/// The bytes that this process has written, nearly all of them in flushes and compactions.
fn read_written_bytes() -> u64 {
    let counters = fs::read_to_string("/proc/self/io").expect("the kernel has I/O accounting");
    let value = counters.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse().ok());
    value.expect("/proc/self/io has wchar")
}

struct Load {
    options: Options,
    store: RocksStore,
    shards: Vec<Shard>,
}

impl Load {
    fn open(options: Options) -> io::Result<Self> {
        let store = RocksStore::open(&options.directory, options.memory_mebibytes << 20)?;
        store.compact_bulk_deletions(is_listed_row);
        let metas = RaftGroupMeta::load_all(&store)?;
        let create_shard = |shard_id: ShardId| {
            let meta = metas.get(&get_raft_group_id(shard_id)).cloned();
            // A later run on the same store must generate other keys.
            let seed =
                meta.as_ref().map_or(0, |meta| meta.elapsed_ms << 16) | u64::from(shard_id.0);
            Some(Shard {
                shard_id,
                shard_count: options.shard_count,
                is_in_cluster: !metas.is_empty(),
                meta: if metas.is_empty() { RaftGroupMeta::default() } else { meta? },
                cache: RowCache::default(),
                random: SmallRng::seed_from_u64(seed),
                live_numbers: Vec::new(),
            })
        };
        let shards = (0..options.shard_count).map(ShardId).filter_map(create_shard).collect();
        Ok(Self { options, store, shards })
    }

    /// The number of writes per shard that make `operation_count` operations.
    fn count_writes(&self, operation_count: u64) -> u64 {
        operation_count / u64::from(self.options.shard_count) / ENTRIES_PER_WRITE as u64
    }

    /// `run_batch` performs [`ENTRIES_PER_WRITE`] operations, and is told the number of its batch.
    fn run_phase(
        &mut self,
        name: &str,
        operation_count: u64,
        run_batch: impl Fn(&mut Shard, &RocksStore, u64) -> io::Result<()> + Sync,
    ) {
        let batch_count = self.count_writes(operation_count);
        let interval = self.count_writes(self.options.report_interval).max(1);
        let shards_per_thread = self.shards.len().div_ceil(self.options.thread_count);
        for first_batch in (0..batch_count).step_by(interval as usize) {
            let start = Instant::now();
            let start_cpu_time = read_clock(ClockId::ProcessCPUTime);
            let start_written_bytes = read_written_bytes();
            let batches = first_batch..batch_count.min(first_batch + interval);
            let max_duration_us = AtomicU64::new(0);
            let run_thread = |shards: &mut [Shard], batches: Range<u64>| {
                for batch in batches {
                    for shard in &mut *shards {
                        let start = Instant::now();
                        run_batch(shard, &self.store, batch).expect("the store works");
                        max_duration_us.fetch_max(start.elapsed().as_micros() as u64, Relaxed);
                    }
                }
            };
            std::thread::scope(|scope| {
                for shards in self.shards.chunks_mut(shards_per_thread) {
                    scope.spawn(|| run_thread(shards, batches.clone()));
                }
            });
            let operations_per_batch = (self.shards.len() * ENTRIES_PER_WRITE) as u64;
            let count = ((batches.end - batches.start) * operations_per_batch) as f64;
            let cpu_time = read_clock(ClockId::ProcessCPUTime) - start_cpu_time;
            println!(
                "{name} count={} per_second={:.0} cpu_us={:.1} written_bytes={:.0} slowest_batch={:.0?}",
                batches.end * operations_per_batch,
                count / start.elapsed().as_secs_f64(),
                cpu_time.as_secs_f64() * 1e6 / count,
                (read_written_bytes() - start_written_bytes) as f64 / count,
                Duration::from_micros(max_duration_us.into_inner()),
            );
        }
    }

    /// Runs the compactions that a node runs in the background.
    fn run_compactions(&self) -> io::Result<()> {
        self.store.plan_task(StoreTask::Compact)?.iter().try_for_each(|step| (step.run)())
    }

    fn time_lists(&self) -> io::Result<()> {
        let idle_start = Instant::now();
        while idle_start.elapsed().as_secs() < self.options.idle_seconds {
            std::thread::sleep(Duration::from_secs(1));
            self.run_compactions()?;
            println!("idle={:.2?}", idle_start.elapsed());
        }
        let query = Query::ListObjects(ListQuery::new(BUCKET_ID, "", 1));
        for _ in 0..self.options.list_count {
            let start = Instant::now();
            self.shards
                .iter()
                .try_for_each(|shard| shard.run_query(&self.store, &query).map(drop))?;
            let list_duration = start.elapsed();
            self.run_compactions()?;
            println!("list={list_duration:.2?} compaction={:.2?}", start.elapsed() - list_duration);
        }
        Ok(())
    }
}

/// Replaces the store in `target` by the closed one in `source`. Its replicas keep their
/// incarnations, so that they still replay their node's log.
fn copy_store(source: &Path, target: &Path) -> anyhow::Result<()> {
    let old_metas = RaftGroupMeta::load_all(&RocksStore::open(target, COPY_MEMORY_BYTES)?)?;
    let source_metas = RaftGroupMeta::load_all(&RocksStore::open(source, COPY_MEMORY_BYTES)?)?;
    ensure!(!old_metas.is_empty(), "{} is not an index node's store", target.display());
    ensure!(source.canonicalize()? != target.canonicalize()?, "--copy-to names the source");
    ensure!(old_metas.keys().eq(source_metas.keys()), "{} has other shards", target.display());
    fs::remove_dir_all(target)?;
    fs::create_dir(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let path = entry.path();
        let new_path = target.join(entry.file_name());
        match path.extension().is_some_and(|extension| extension == "sst") {
            true => fs::hard_link(path, new_path)?,
            false => drop(fs::copy(path, new_path)?),
        }
    }
    let store = RocksStore::open(target, COPY_MEMORY_BYTES)?;
    let keep_incarnation = |(group_id, meta): (RaftGroupId, RaftGroupMeta)| {
        RaftGroupMeta { incarnation: old_metas[&group_id].incarnation, ..meta }
            .to_mutation(group_id)
    };
    store.write(source_metas.into_iter().map(keep_incarnation).collect())?;
    Ok(store.flush()?)
}

fn main() -> anyhow::Result<()> {
    let mut load = Load::open(Options::parse())?;
    let Options { object_count, record_count, cycle_count, .. } = load.options;
    load.run_phase("insert", object_count, |shard, store, _| {
        shard.apply_commands(store, 0, Shard::create_put)
    });
    let batch_count = load.count_writes(record_count);
    load.run_phase("record", record_count, |shard, store, batch| {
        let [start_ms, end_ms] =
            [batch, batch + 1].map(|batch| batch * AGING_DURATION_MS / batch_count);
        shard.apply_commands(store, end_ms - start_ms, |shard| {
            let number = shard.random.random();
            shard.create_command(number, Some(Mutation::Delete))
        })
    });
    load.run_phase("cycle", cycle_count, |shard, store, _| shard.run_cycles(store));
    if load.options.delete_all {
        load.run_phase("delete", object_count, |shard, store, _| {
            shard.apply_commands(store, 0, Shard::create_delete)
        });
        for shard in &mut load.shards {
            shard.apply_commands(&load.store, 0, Shard::create_put)?;
        }
    }
    load.time_lists()?;
    let Load { options, store, .. } = load;
    store.flush()?;
    drop(store);
    options.copy_to.iter().try_for_each(|target| copy_store(&options.directory, target))
}
