//! Fills one node's store through the object state machine, without Raft or a network, and prints
//! the cost of an insert as the store grows.

mod common;

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use clap::Parser;
use groupstore_consensus::store::{RocksStore, Store};
use groupstore_consensus::{LogTime, RaftGroupId, Reader, RowCache, StateMachine, Transaction};
use groupstore_index::ShardStateMachine;
use groupstore_types::{BucketId, ObjectKey, codec};
use parking_lot::Mutex;
use rustix::time::ClockId;

use self::common::{generate_put, generate_request, read_clock};

const SHARD_COUNT: u16 = 24;
const COMMANDS_PER_WRITE: u64 = 64;

#[derive(Parser)]
struct Options {
    /// An existing store is extended
    directory: PathBuf,
    #[arg(long, default_value_t = 20_000_000)]
    entry_count: u64,
    /// Entries per line of output
    #[arg(long, default_value_t = 10_000_000)]
    report_interval: u64,
    #[arg(long, default_value_t = 628)]
    memory_mebibytes: usize,
    #[arg(long, default_value_t = 4)]
    threads: usize,
}

/// Returns the duration of the slowest write, including its lookups.
fn insert_entries(
    store: &RocksStore,
    caches: &[Mutex<RowCache>],
    remaining_count: &AtomicU64,
) -> std::io::Result<Duration> {
    let time = LogTime { elapsed_ms: 0, previous_elapsed_ms: 0, unix_time_ms: 1 << 40 };
    let generate_command = |_| {
        let key = format!("photos/00000000/{:016x}.jpg", rand::random::<u64>());
        codec::encode(&generate_put(ObjectKey { bucket_id: BucketId(1), key }, generate_request()))
    };
    let mut max_duration = Duration::ZERO;
    let subtract_write = |count: u64| count.checked_sub(COMMANDS_PER_WRITE);
    while remaining_count.fetch_update(Relaxed, Relaxed, subtract_write).is_ok() {
        let commands: Vec<_> = (0..COMMANDS_PER_WRITE).map(generate_command).collect();
        let commands: Vec<_> = commands.iter().map(Vec::as_slice).collect();
        let (start, group_id) = (Instant::now(), RaftGroupId(rand::random_range(0..SHARD_COUNT)));
        let mut cache = caches[usize::from(group_id.0)].lock();
        let reader = Reader::new(store, group_id, 0);
        let mut transaction = Transaction::with_cache(reader, std::mem::take(&mut cache));
        ShardStateMachine.apply(&mut transaction, time, &commands)?;
        *cache = transaction.take_cache();
        store.write(transaction.into_mutations().collect())?;
        max_duration = max_duration.max(start.elapsed());
    }
    Ok(max_duration)
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let store = RocksStore::open(&options.directory, options.memory_mebibytes << 20)?;
    let caches: Vec<_> = (0..SHARD_COUNT).map(|_| Mutex::default()).collect();
    for interval_number in 1..=options.entry_count / options.report_interval {
        let (start, start_cpu_time) = (Instant::now(), read_clock(ClockId::ProcessCPUTime));
        let remaining_count = AtomicU64::new(options.report_interval);
        let durations: std::io::Result<Vec<_>> = std::thread::scope(|scope| {
            let start_thread =
                |_| scope.spawn(|| insert_entries(&store, &caches, &remaining_count));
            let threads: Vec<_> = (0..options.threads).map(start_thread).collect();
            threads.into_iter().map(|thread| thread.join().expect("a writer panicked")).collect()
        });
        let cpu_time = read_clock(ClockId::ProcessCPUTime) - start_cpu_time;
        println!(
            "entry_count={} per_second={:.0} cpu_per_insert={:.1?} slowest_write={:.0?}",
            interval_number * options.report_interval,
            options.report_interval as f64 / start.elapsed().as_secs_f64(),
            cpu_time.div_f64(options.report_interval as f64),
            durations?.into_iter().max().unwrap_or_default()
        );
    }
    Ok(())
}
