//! `groupstore bench`: one run, a series of runs, or a search for the goodput.

use std::num::{NonZeroU32, NonZeroUsize};
use std::str::FromStr;
use std::sync::Arc;
use std::{fmt, io};

use anyhow::Context;
use serde::Serialize;

use crate::BenchOptions;
use crate::bodies::BodyGenerator;
use crate::client::Connection;
use crate::keys::{KeyDistribution, KeyGenerator, LiveObjects};
use crate::load::Workload;
use crate::recorder::Operation;
use crate::report::Report;

const SEARCH_STEP_FACTOR: f64 = 1.4;
const SEARCH_PRECISION: f64 = 1.05;
const MAX_SEARCH_RUNS: usize = 20;

/// Fails if any answer was wrong, or if a single run had an error other than a refusal.
pub fn run_benchmark(options: BenchOptions) -> anyhow::Result<()> {
    anyhow::ensure!(
        options.delete.is_none() || options.keys != KeyDistribution::Zipf,
        "--delete needs new keys, not --keys zipf"
    );
    anyhow::ensure!(
        options.operation == Operation::Put || !(options.read_back || options.delete.is_some()),
        "--read-back and --delete need --operation put"
    );
    let target = options.target.load_target()?;
    let mut read_back_target = target.clone();
    if !options.read_back_endpoints.is_empty() {
        read_back_target.endpoints = options.read_back_endpoints.clone();
    }
    let workload: &Workload = Box::leak(Box::new(Workload {
        live_objects: options.delete.map(|order| LiveObjects::new(order, options.live_objects)),
        target: Arc::new(target),
        read_back_target: Arc::new(read_back_target),
        keys: KeyGenerator::new(options.keys, options.key_count.get())?
            .with_prefix(options.key_prefix.clone()),
        bodies: BodyGenerator::new(options.size.as_u64(), options.size_sigma)?,
        options,
    }));
    let options = &workload.options;
    let mut connection = Connection::new(workload.target.clone(), 0)?;
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?
        .block_on(connection.ensure_bucket(&options.target.bucket))?;

    let needs_objects = !matches!(options.operation, Operation::Put | Operation::Multipart);
    if needs_objects || options.preload && options.delete.is_none() {
        workload.preload_objects(options.key_count.get(), KeyGenerator::format_key)?;
    } else if options.preload {
        workload.preload_objects(options.live_objects as u64, |keys, _| keys.generate_key())?;
    }
    let reports = match options.rate.map(|rate| f64::from(rate.get())) {
        Some(rate) if options.find_goodput => {
            let search = search_goodput(workload, rate)?;
            print_result(&search, options)?;
            search.runs
        }
        _ if options.steps_from_stdin => {
            let run_step = |line: io::Result<String>| {
                let Step { rate, connections } = line?.parse()?;
                run_and_print(workload, Some(rate.get().into()), connections)
            };
            io::stdin().lines().map(run_step).collect::<anyhow::Result<_>>()?
        }
        rate => vec![run_and_print(workload, rate, options.connections)?],
    };
    for (operation, summary) in reports.iter().flat_map(|report| &report.total.operations) {
        anyhow::ensure!(
            summary.wrong_answer_count == 0,
            "{} {operation:?} answers were wrong",
            summary.wrong_answer_count
        );
        anyhow::ensure!(
            summary.error_count == 0 || options.find_goodput,
            "{} {operation:?} requests failed",
            summary.error_count
        );
    }
    Ok(())
}

/// One line of `--steps-from-stdin`.
struct Step {
    rate: NonZeroU32,
    connections: NonZeroUsize,
}

impl FromStr for Step {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> anyhow::Result<Self> {
        let step = line.split_once(' ').and_then(|(rate, connections)| {
            Some(Self { rate: rate.parse().ok()?, connections: connections.parse().ok()? })
        });
        step.with_context(|| {
            format!("step={line:?} is not two positive integers: RATE CONNECTIONS")
        })
    }
}

fn run_and_print(
    workload: &'static Workload,
    rate: Option<f64>,
    connections: NonZeroUsize,
) -> anyhow::Result<Report> {
    let report = workload.run_load(rate, connections.get())?;
    print_result(&report, &workload.options)?;
    Ok(report)
}

fn print_result(
    result: &(impl Serialize + fmt::Display),
    options: &BenchOptions,
) -> anyhow::Result<()> {
    println!("{}", if options.json { serde_json::to_string(result)? } else { result.to_string() });
    Ok(())
}

#[derive(Serialize)]
struct Search {
    /// The highest rate that met the latency limit, or 0.
    goodput: f64,
    runs: Vec<Report>,
}

impl fmt::Display for Search {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(best) = self.runs.iter().find(|run| run.offered_rate == Some(self.goodput)) {
            writeln!(formatter, "{best}")?;
        }
        write!(formatter, "goodput: {} PUT/s", self.goodput)
    }
}

fn search_goodput(workload: &'static Workload, mut rate: f64) -> anyhow::Result<Search> {
    let mut search = Search { goodput: 0.0, runs: Vec::new() };
    let mut lowest_missed_rate = f64::INFINITY;
    while lowest_missed_rate > (search.goodput * SEARCH_PRECISION).max(search.goodput + 1.0)
        && search.runs.len() < MAX_SEARCH_RUNS
    {
        eprintln!("offering {rate} PUT/s");
        let report = workload.run_load(Some(rate), workload.options.connections.get())?;
        if report.meets_latency_limit() {
            search.goodput = rate;
        } else {
            lowest_missed_rate = rate;
        }
        search.runs.push(report);
        rate = if lowest_missed_rate.is_infinite() {
            (rate * SEARCH_STEP_FACTOR).ceil()
        } else if search.goodput == 0.0 {
            (rate / SEARCH_STEP_FACTOR).floor()
        } else {
            search.goodput.midpoint(lowest_missed_rate).round()
        };
    }
    Ok(search)
}
