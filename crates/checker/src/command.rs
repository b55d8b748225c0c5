//! `groupstore check`: records a history or loads a saved one, and checks it.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::num::{NonZeroU32, NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use groupstore_bench::TargetOptions;

use crate::check::{Rules, check_history};
use crate::history::History;
use crate::recorder::record_history;

#[derive(Debug, Clone, clap::Args)]
#[command(mut_arg("endpoints", |argument| argument.required_unless_present("load_history")))]
pub struct CheckOptions {
    /// Concurrent clients, each of which spreads its requests over all endpoints
    #[arg(long, default_value = "64")]
    pub clients: NonZeroUsize,
    #[arg(long, default_value = "10")]
    pub duration_seconds: NonZeroU32,
    /// The most operations per second, over all clients [default: no limit]
    #[arg(long)]
    pub rate: Option<NonZeroU32>,
    /// The number of Zipf-distributed keys
    #[arg(long, default_value = "10000")]
    pub key_count: NonZeroU64,
    /// Object sizes, each used equally often
    #[arg(long, value_delimiter = ',', default_value = "100B,4KiB,200KiB")]
    pub sizes: Vec<ByteSize>,
    /// The longest that any request may take; 0 disables the check
    #[arg(long, default_value_t = 2000)]
    pub max_answer_ms: u32,
    /// When a client abandons an attempt and retries
    #[arg(long, default_value = "5000")]
    pub timeout_ms: NonZeroU32,
    /// How long the final sweep retries after its last successful read
    #[arg(long, default_value_t = 30)]
    pub sweep_timeout_seconds: u32,
    /// For a store without request IDs: never resend a write, and allow late commits
    #[arg(long)]
    pub plain_s3: bool,
    /// Write the history to this JSON file
    #[arg(long, value_name = "FILE")]
    pub save_history: Option<PathBuf>,
    /// Check a saved history instead of recording one
    #[arg(long, value_name = "FILE", conflicts_with_all = ["save_history", "cluster", "endpoints"])]
    pub load_history: Option<PathBuf>,
    /// Print JSON instead of a table
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub target: TargetOptions,
}

/// Fails if the history has a violation, or no acknowledged PUT to check.
pub async fn run_check(options: CheckOptions) -> anyhow::Result<()> {
    let history = obtain_history(&options).await?;
    let max_answer_time = Duration::from_millis(options.max_answer_ms.into());
    let rules = Rules {
        forbids_late_commits: !options.plain_s3,
        max_answer_time: Some(max_answer_time).filter(|limit| !limit.is_zero()),
    };
    let report = check_history(&history, rules);
    println!("{}", if options.json { serde_json::to_string(&report)? } else { report.to_string() });
    anyhow::ensure!(report.violations.is_empty(), "found {} violations", report.violations.len());
    anyhow::ensure!(
        report.requests.get("put").is_some_and(|summary| summary.success_count > 0),
        "no PUT succeeded, so the history proves nothing"
    );
    Ok(())
}

async fn obtain_history(options: &CheckOptions) -> anyhow::Result<History> {
    if let Some(path) = &options.load_history {
        let load = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        return load().with_context(|| format!("cannot read {}", path.display()));
    }
    let Some(path) = &options.save_history else { return record_history(options).await };
    let describe_error = || format!("cannot write {}", path.display());
    let mut file = BufWriter::new(File::create(path).with_context(describe_error)?);
    let history = record_history(options).await?;
    serde_json::to_writer(&mut file, &history).with_context(describe_error)?;
    file.flush().with_context(describe_error)?;
    Ok(history)
}
