//! Runs a range of seeds in parallel, or replays one with its log.

use std::io::stderr;
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Parser, Subcommand, ValueEnum};
use futures::{StreamExt, stream};
use groupstore_simulation::{Counters, Fault, NOW, Summary, run_seed};
use tracing_subscriber::fmt::format::Writer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Replaces the C library's function, from which the standard library seeds its hash maps, and
/// Tokio in turn the order in which it wakes the receivers of a `watch` channel.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, _flags: u32) -> isize {
    // SAFETY: the caller provides `length` writable bytes.
    unsafe { buffer.write_bytes(1, length) };
    length as isize
}

/// In real time. A task that loops without waiting stops the simulated clock.
const SEED_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Parser)]
#[command(about)]
struct Options {
    /// Never inject these faults, to narrow down the cause of a failure
    #[arg(long = "exclude", value_name = "FAULT", value_delimiter = ',', global = true)]
    excluded_faults: Vec<Fault>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run seeds, each in its own process, and print the failures and the totals
    Run {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1000)]
        seed_count: usize,
        /// Seeds that run at once [default: one per core]
        #[arg(long)]
        jobs: Option<NonZeroUsize>,
    },
    /// Run one seed, log to stderr and print its summary as JSON
    Replay {
        seed: u64,
        /// A tracing filter; `debug` adds every client request
        #[arg(long, default_value = "info")]
        log: String,
    },
}

fn main() -> anyhow::Result<()> {
    let Options { excluded_faults, command } = Options::parse();
    match command {
        Command::Run { first_seed, seed_count, jobs } => {
            let job_count = jobs.map_or_else(std::thread::available_parallelism, Ok)?;
            run_seeds(first_seed, seed_count, job_count.get(), &excluded_faults)
        }
        Command::Replay { seed, log } => {
            let write_time: fn(&mut Writer) -> _ =
                |writer| write!(writer, "{:7.3}", NOW.get().as_secs_f64());
            let subscriber = tracing_subscriber::fmt().with_timer(write_time).with_ansi(false);
            subscriber.with_env_filter(log).with_writer(stderr).init();
            let summary =
                run_seed(seed, &excluded_faults).map_err(|error| anyhow::anyhow!("{error:#}"))?;
            println!("{}", serde_json::to_string(&summary)?);
            Ok(())
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_seeds(
    first_seed: u64,
    seed_count: usize,
    job_count: usize,
    excluded_faults: &[Fault],
) -> anyhow::Result<()> {
    let mut results = stream::iter((first_seed..).take(seed_count))
        .map(async |seed| (seed, run_seed_process(seed, excluded_faults).await))
        .buffer_unordered(job_count);
    let mut totals = Counters::new();
    let mut failure_count = 0;
    while let Some((seed, result)) = results.next().await {
        match result {
            Ok(summary) => (summary.counters.into_iter())
                .for_each(|(name, count)| *totals.entry(name).or_default() += count),
            Err(error) => {
                println!("seed {seed}: {error}");
                failure_count += 1;
            }
        }
    }
    totals.iter().for_each(|(name, count)| println!("{count:>12} {name}"));
    ensure!(failure_count == 0, "{failure_count} of {seed_count} seeds failed; see `replay SEED`");
    println!("{seed_count} seeds passed");
    Ok(())
}

async fn run_seed_process(seed: u64, excluded_faults: &[Fault]) -> anyhow::Result<Summary> {
    let excluded_values = excluded_faults.iter().filter_map(Fault::to_possible_value);
    let output = tokio::process::Command::new(std::env::current_exe()?)
        .args(["replay", "--log=off", &seed.to_string()])
        .args(excluded_values.map(|value| format!("--exclude={}", value.get_name())))
        .env("RUST_BACKTRACE", "0")
        .kill_on_drop(true)
        .output();
    let output = tokio::time::timeout(SEED_TIMEOUT, output).await.context("timed out")??;
    let message = String::from_utf8_lossy(&output.stderr).trim().replace('\n', " ");
    ensure!(output.status.success(), "{message} ({})", output.status);
    Ok(serde_json::from_slice(&output.stdout)?)
}
