//! One line of JSON per request.
//!
//! Invariant: a request never waits for the file. A thread writes the lines, and those that do not
//! fit in its buffer are dropped and counted.

use std::fs::File;
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use groupstore_object_store::StageTimes;
use groupstore_runtime::line_queue::LineQueue;
use groupstore_runtime::metrics::get_event_counter;
use groupstore_runtime::warn_rate_limited;
use serde::Serialize;
use tokio::task::spawn_blocking;

use super::record::{Outcome, RequestRecord};

const WRITE_INTERVAL: Duration = Duration::from_millis(50);
const STANDARD_OUTPUT_PATH: &str = "-";

#[derive(Serialize)]
struct Line<'a> {
    time: std::fmt::Arguments<'a>,
    request_id: std::fmt::Arguments<'a>,
    client_address: IpAddr,
    access_key: Option<&'a str>,
    method: Option<&'a str>,
    operation: Option<&'a str>,
    bucket: Option<&'a str>,
    key: Option<&'a str>,
    status: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error_code: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refusal_reason: Option<&'a str>,
    is_complete: bool,
    received_bytes: u64,
    sent_bytes: u64,
    duration_us: u64,
    #[serde(flatten)]
    stage_times: &'a StageTimes,
}

pub struct AccessLog {
    queue: Arc<LineQueue>,
}

impl AccessLog {
    /// Appends to the file at `path`, or to standard output if it is `-`. The file is opened for
    /// each write, so it can be rotated by renaming it.
    pub fn start(path: PathBuf) -> io::Result<Arc<Self>> {
        open_destination(&path).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot open access_log={path:?}: {error}"))
        })?;
        let dropped_lines = get_event_counter("access_log_dropped");
        let queue = LineQueue::start("access-log", WRITE_INTERVAL, dropped_lines, move |lines| {
            let result = open_destination(&path).and_then(|mut file| file.write_all(lines));
            result.inspect_err(
                |error| warn_rate_limited!(%error, ?path, "cannot write the access log"),
            )
        })?;
        Ok(Arc::new(Self { queue }))
    }

    pub fn append_line(&self, record: &RequestRecord, outcome: &Outcome) {
        let time = humantime::format_rfc3339_millis(SystemTime::now());
        let line = Line {
            time: format_args!("{time}"),
            request_id: format_args!("{}", record.request_id),
            client_address: record.client_address,
            access_key: record.access_key.as_deref(),
            method: outcome.method.as_ref().map(|method| method.as_str()),
            operation: Some(record.operation).filter(|name| !name.is_empty()),
            bucket: record.bucket.as_deref(),
            key: record.key.as_deref(),
            status: outcome.status.map(|status| status.as_u16()),
            error_code: record.error_code,
            refusal_reason: record.refusal_reason,
            is_complete: outcome.is_complete,
            received_bytes: outcome.lengths.received,
            sent_bytes: outcome.lengths.sent,
            duration_us: outcome.duration.as_micros() as u64,
            stage_times: &record.stage_times,
        };
        let mut text = Vec::with_capacity(512);
        serde_json::to_writer(&mut text, &line).expect("a Vec accepts every write");
        text.push(b'\n');
        self.queue.append_line(&text);
    }

    /// Waits for the buffered lines to be written, unless the destination is stalled.
    pub async fn flush_lines(&self) {
        let queue = self.queue.clone();
        if !spawn_blocking(move || queue.flush_lines()).await.unwrap_or(false) {
            tracing::warn!("the last lines of the access log were not written");
        }
    }
}

fn open_destination(path: &Path) -> io::Result<Box<dyn Write>> {
    if path == Path::new(STANDARD_OUTPUT_PATH) {
        return Ok(Box::new(io::stdout()));
    }
    Ok(Box::new(File::options().create(true).append(true).mode(0o640).open(path)?))
}
