//! Structured logs on standard error.

use std::io::{self, IsTerminal, Write, stderr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use groupstore_runtime::line_queue::LineQueue;
use groupstore_runtime::metrics::get_event_counter;
use tracing_subscriber::EnvFilter;

static QUEUE: OnceLock<Arc<LineQueue>> = OnceLock::new();

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

pub fn initialize_logging(format: LogFormat) -> io::Result<()> {
    let write_lines = |lines: &[u8]| stderr().write_all(lines);
    let queue =
        LineQueue::start("log", Duration::ZERO, get_event_counter("log_dropped"), write_lines)?;
    let queue = QUEUE.get_or_init(|| queue).clone();
    let filter = EnvFilter::try_from_env("GROUPSTORE_LOG").unwrap_or_else(|_| "info".into());
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(queue);
    match format {
        LogFormat::Text => builder.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    Ok(())
}

/// Must precede the end of the process. Gives up if standard error is stalled.
pub fn flush_log() {
    if let Some(queue) = QUEUE.get() {
        queue.flush_lines();
    }
}
