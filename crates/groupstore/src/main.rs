//! The `groupstore` command.

mod admin;
mod cluster;
mod config_file;
mod logging;
mod node;
mod secret_file;
mod security;
mod status;

use std::num::NonZeroUsize;
use std::time::Duration;

use clap::{CommandFactory, Parser};
use mimalloc::MiMalloc;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

const RUNTIME_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);
/// Each disk bounds its own blocking work, so hung disks never reach this limit.
const MAX_BLOCKING_THREAD_COUNT: usize = 8192;

#[derive(Parser)]
#[command(version, about, args_override_self = true)]
enum Command {
    /// Start a local cluster, or create one on separate machines
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run an S3 gateway
    Gateway(node::gateway::Options),
    /// Run a storage node
    Storage(node::storage::Options),
    /// Run an index node
    Index(node::index::Options),
    /// Generate load against any S3 endpoint
    Bench(groupstore_bench::BenchOptions),
    /// Record clients against any S3 endpoint and check their history for wrong answers
    Check(groupstore_checker::CheckOptions),
    /// Show a cluster's health, nodes, capacity and shards
    Status(status::Options),
    /// Operate a running cluster
    #[command(subcommand)]
    Admin(admin::Command),
    /// Validate a role's configuration file and print the resulting values
    CheckConfig(config_file::CheckOptions),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

impl Command {
    /// Makes every check of a role's options that needs neither its files nor the network.
    fn check_options(&self) -> anyhow::Result<()> {
        match self {
            Self::Gateway(options) => options.check_options(),
            Self::Storage(options) => options.check_options(),
            Self::Index(options) => options.check_options(),
            _ => Ok(()),
        }
    }
}

fn main() -> anyhow::Result<()> {
    let command = Command::parse_from(config_file::expand_arguments(
        Command::command(),
        std::env::args_os().collect(),
    )?);
    command.check_options()?;
    logging::initialize_logging(match &command {
        Command::Gateway(options) => options.node.log_format,
        Command::Storage(options) => options.node.log_format,
        Command::Index(options) => options.node.log_format,
        _ => logging::LogFormat::Text,
    })?;
    groupstore_runtime::panics::abort_on_panic(logging::flush_log);
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    // These roles start threads in bursts, and requests would stall while each thread's first
    // allocations fill whole huge pages. See `journal/huge-pages.md`.
    if matches!(command, Command::Storage(_) | Command::Index(_))
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
    {
        tracing::warn!(%error, "cannot disable transparent huge pages");
    }

    let one_thread = NonZeroUsize::MIN;
    match command {
        Command::Cluster(command) => run_async(one_thread, command.run()),
        // Its `--threads` are runtimes of their own.
        Command::Gateway(options) => run_async(one_thread, options.run()),
        Command::Storage(options) => run_async(options.get_thread_count(), options.run()),
        Command::Index(options) => run_async(options.get_thread_count(), options.run()),
        Command::Check(options) => run_async(one_thread, groupstore_checker::run_check(options)),
        Command::Bench(options) => {
            let result = groupstore_bench::run_benchmark(options);
            logging::flush_log();
            result
        }
        Command::CheckConfig(options) => options.run(Command::command(), |arguments| {
            Command::try_parse_from(arguments)?.check_options()
        }),
        Command::Completions { shell } => {
            clap_complete::generate(
                shell,
                &mut Command::command(),
                "groupstore",
                &mut std::io::stdout(),
            );
            Ok(())
        }
        Command::Status(options) => run_async(one_thread, options.run()),
        Command::Admin(command) => run_async(one_thread, command.run()),
    }
}

fn run_async(
    thread_count: NonZeroUsize,
    future: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count.get())
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .enable_all()
        .build()?;
    let result = runtime.block_on(future);
    node::lifecycle::set_serving(false);
    // Dropping the tasks closes RocksDB, which aborts if its static destructors run meanwhile.
    runtime.shutdown_timeout(RUNTIME_SHUTDOWN_TIMEOUT);
    logging::flush_log();
    node::lifecycle::finish_process(result)
}
