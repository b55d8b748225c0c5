//! Counts finished requests: in total, by operation and reason of failure, by access key and by bucket.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::time::Duration;

use groupstore_object_store::RefusalReason;
use groupstore_runtime::metrics::{
    Histogram, IntCounter, get_event_counter, get_request_histogram,
};
use groupstore_s3_protocol::ErrorCode;
use http::{Method, StatusCode};
use parking_lot::{Mutex, RwLock};
use prometheus::{IntCounterVec, Opts};
use rustc_hash::FxHashMap;

use super::record::{Outcome, RequestRecord};

/// Of access keys, and of buckets. Further ones share [`OVERFLOW_LABEL`].
const MAX_LABEL_COUNT: usize = 256;
/// No access key or bucket has this name.
const OVERFLOW_LABEL: &str = "(other)";
/// A full table drops the labels that had no request for this long.
const IDLE_LABEL_TIMEOUT: Duration = Duration::from_secs(600);
/// Refusals by a limit that the operator has set are no sign of overload.
const KEY_LIMIT_REASONS: [RefusalReason; 2] =
    [RefusalReason::KeyRequestLimit, RefusalReason::KeyByteLimit];
/// The reason of a `QuotaExceeded`, which is the only refusal that is not a `SlowDown`.
const QUOTA_REASON: &str = "quota";
const INTERNAL_ERROR_REASON: &str = "internal_error";
/// The client errors that depend on stored data. Any other one is decided without that work, so its
/// latency says nothing about its operation's.
const TIMED_CLIENT_ERRORS: [StatusCode; 4] = [
    StatusCode::NOT_FOUND,
    StatusCode::CONFLICT,
    StatusCode::PRECONDITION_FAILED,
    StatusCode::RANGE_NOT_SATISFIABLE,
];
const RESULT_LABELS: [&str; 5] =
    ["succeeded", "client_error", "refused", "server_error", "disconnected"];
const DIRECTION_LABELS: [&str; 2] = ["received", "sent"];

/// In the order of [`RESULT_LABELS`].
enum ResultClass {
    Succeeded,
    ClientError,
    Refused,
    ServerError,
    Disconnected,
}

fn classify_outcome(outcome: &Outcome) -> ResultClass {
    match outcome.get_final_status() {
        Some(StatusCode::SERVICE_UNAVAILABLE) => ResultClass::Refused,
        Some(status) if status.is_server_error() => ResultClass::ServerError,
        Some(status) if status.is_client_error() => ResultClass::ClientError,
        Some(_) if outcome.is_complete => ResultClass::Succeeded,
        _ => ResultClass::Disconnected,
    }
}

fn register_family(name: String, help: &str, labels: &[&str]) -> IntCounterVec {
    let family = IntCounterVec::new(Opts::new(name, help), labels).expect("the names are valid");
    prometheus::register(Box::new(family.clone())).expect("a process runs one gateway");
    family
}

struct Usage {
    requests: [IntCounter; RESULT_LABELS.len()],
    bytes: [IntCounter; DIRECTION_LABELS.len()],
    /// The number of requests at the last search for idle labels.
    previous_request_count: u64,
}

impl Usage {
    fn record_outcome(&self, outcome: &Outcome) {
        self.requests[classify_outcome(outcome) as usize].inc();
        for (counter, length) in
            self.bytes.iter().zip([outcome.lengths.received, outcome.lengths.sent])
        {
            if length > 0 {
                counter.inc_by(length);
            }
        }
    }
}

/// The counters of a bounded number of access keys or buckets.
struct UsageTable {
    requests: IntCounterVec,
    bytes: IntCounterVec,
    usage_by_name: RwLock<HashMap<String, Usage>>,
}

impl UsageTable {
    fn new(label: &str) -> Self {
        let register = |quantity, help, second_label| {
            register_family(
                format!("groupstore_{label}_{quantity}_total"),
                help,
                &[label, second_label],
            )
        };
        Self {
            requests: register("requests", "S3 requests", "result"),
            bytes: register("bytes", "Bytes of S3 bodies", "direction"),
            usage_by_name: RwLock::default(),
        }
    }

    fn record_outcome(&self, name: &str, outcome: &Outcome) {
        let table = self.usage_by_name.read();
        let name = match table.get(name) {
            Some(usage) => return usage.record_outcome(outcome),
            None if table.len() >= MAX_LABEL_COUNT => OVERFLOW_LABEL,
            None => name,
        };
        if let Some(usage) = table.get(name) {
            return usage.record_outcome(outcome);
        }
        drop(table);
        let create_usage = || Usage {
            requests: RESULT_LABELS.map(|result| self.requests.with_label_values(&[name, result])),
            bytes: DIRECTION_LABELS.map(|label| self.bytes.with_label_values(&[name, label])),
            previous_request_count: 0,
        };
        let mut table = self.usage_by_name.write();
        table.entry(name.into()).or_insert_with(create_usage).record_outcome(outcome);
    }

    fn remove_idle_labels(&self) {
        let mut table = self.usage_by_name.write();
        let is_full = table.len() >= MAX_LABEL_COUNT;
        table.retain(|name, usage| {
            let request_count = usage.requests.iter().map(IntCounter::get).sum();
            let previous_count =
                std::mem::replace(&mut usage.previous_request_count, request_count);
            let is_removed = is_full && request_count == previous_count;
            if is_removed {
                for (family, labels) in
                    [(&self.requests, &RESULT_LABELS[..]), (&self.bytes, &DIRECTION_LABELS)]
                {
                    for label in labels {
                        family.remove_label_values(&[name, *label]).expect("the series exists");
                    }
                }
            }
            !is_removed
        });
    }
}

fn is_key_limit(reason: &str) -> bool {
    KEY_LIMIT_REASONS.map(RefusalReason::get_label).contains(&reason)
}

fn get_operation_label(record: Option<&RequestRecord>) -> &'static str {
    record.map(|record| record.operation).filter(|name| !name.is_empty()).unwrap_or("Unknown")
}

/// Counts refusals and internal errors. `groupstore status` derives the health from those whose
/// `cause` is `cluster`. Only a refusal by an operator's limit has an access key or a bucket.
struct FailureTable {
    requests: IntCounterVec,
    /// The access keys and buckets that have a label of their own.
    labelled_names: Mutex<HashSet<String>>,
}

impl FailureTable {
    fn new(name: &str) -> Self {
        let labels = ["operation", "reason", "cause", "access_key", "bucket"];
        let requests = register_family(name.into(), "Refusals and internal errors", &labels);
        Self { requests, labelled_names: Mutex::default() }
    }

    fn choose_label<'a>(&self, name: Option<&'a str>) -> &'a str {
        let Some(name) = name else { return "" };
        let mut names = self.labelled_names.lock();
        if !names.contains(name) {
            if names.len() >= MAX_LABEL_COUNT {
                return OVERFLOW_LABEL;
            }
            names.insert(name.into());
        }
        name
    }

    /// `record` is `None` if no request was read.
    fn record_failure(&self, reason: &str, record: Option<&RequestRecord>) {
        let is_key_limit = is_key_limit(reason);
        let is_quota = reason == QUOTA_REASON;
        let is_caused_by_client = is_key_limit
            || is_quota
            || [RefusalReason::Conflict.get_label(), "listeners"].contains(&reason);
        let access_key =
            record.filter(|_| is_key_limit).and_then(|record| record.access_key.as_deref());
        let bucket = record.filter(|_| is_quota).and_then(|record| record.bucket.as_deref());
        let labels = [
            get_operation_label(record),
            reason,
            if is_caused_by_client { "client" } else { "cluster" },
            self.choose_label(access_key),
            self.choose_label(bucket),
        ];
        self.requests.with_label_values(&labels).inc();
    }

    fn reset_if_full(&self) {
        let mut names = self.labelled_names.lock();
        if names.len() >= MAX_LABEL_COUNT {
            names.clear();
            self.requests.reset();
        }
    }
}

struct TransferCounters {
    succeeded: IntCounter,
    bytes: IntCounter,
}

impl TransferCounters {
    fn new(method: &str) -> Self {
        let get_counter = |suffix| get_event_counter(&format!("{method}_{suffix}"));
        Self { succeeded: get_counter("succeeded"), bytes: get_counter("bytes") }
    }

    fn record_transfer(&self, length: u64) {
        self.succeeded.inc();
        self.bytes.inc_by(length);
    }
}

pub struct RequestMetrics {
    puts: TransferCounters,
    gets: TransferCounters,
    slow_downs: IntCounter,
    server_errors: IntCounter,
    refusals: IntCounterVec,
    failures: FailureTable,
    access_keys: UsageTable,
    buckets: UsageTable,
}

impl RequestMetrics {
    pub fn new() -> Self {
        Self {
            puts: TransferCounters::new("put"),
            gets: TransferCounters::new("get"),
            slow_downs: get_event_counter("slow_down"),
            server_errors: get_event_counter("server_error"),
            refusals: register_family("groupstore_refusals_total".into(), "Refusals", &["reason"]),
            failures: FailureTable::new("groupstore_failed_requests_total"),
            access_keys: UsageTable::new("access_key"),
            buckets: UsageTable::new("bucket"),
        }
    }

    /// `latency` excludes the waits for the client: for its body, and to read the response.
    pub fn record_latency(&self, record: &RequestRecord, status: StatusCode, latency: Duration) {
        thread_local! {
            static HISTOGRAMS: RefCell<FxHashMap<&'static str, Histogram>> = RefCell::default();
        }
        if status.is_client_error() && !TIMED_CLIENT_ERRORS.contains(&status) {
            return;
        }
        let label = get_operation_label(Some(record));
        HISTOGRAMS.with_borrow_mut(|histograms| {
            let histogram = histograms.entry(label).or_insert_with(|| get_request_histogram(label));
            histogram.observe(latency.as_secs_f64());
        });
    }

    /// Counts the refusal of a connection from which no request was read.
    pub fn record_refusal(&self, reason: &str) {
        self.count_refusal(reason, None);
    }

    fn count_refusal(&self, reason: &str, record: Option<&RequestRecord>) {
        if !is_key_limit(reason) && reason != QUOTA_REASON {
            self.slow_downs.inc();
        }
        self.refusals.with_label_values(&[reason]).inc();
        self.failures.record_failure(reason, record);
    }

    pub fn record_request(&self, record: &RequestRecord, outcome: &Outcome) {
        match (outcome.get_final_status(), &outcome.method) {
            (Some(StatusCode::SERVICE_UNAVAILABLE), _) => {
                self.count_refusal(record.refusal_reason.unwrap_or("unavailable"), Some(record));
            }
            (Some(StatusCode::FORBIDDEN), _)
                if record.error_code == Some(ErrorCode::QuotaExceeded.get_name()) =>
            {
                self.count_refusal(QUOTA_REASON, Some(record));
            }
            (Some(StatusCode::INTERNAL_SERVER_ERROR), _) => {
                self.server_errors.inc();
                self.failures.record_failure(INTERNAL_ERROR_REASON, Some(record));
            }
            // A form's success can be a redirection.
            (Some(status), Some(method))
                if !status.is_client_error() && !status.is_server_error() =>
            {
                if method == Method::PUT || record.operation == "PostObject" {
                    self.puts.record_transfer(outcome.lengths.received);
                } else if method == Method::GET && status.is_success() {
                    self.gets.record_transfer(outcome.lengths.sent);
                }
            }
            _ => {}
        }
        if let Some(access_key) = &record.access_key {
            self.access_keys.record_outcome(access_key, outcome);
        }
        if let Some(bucket) = record.bucket.as_ref().filter(|_| record.has_bucket) {
            self.buckets.record_outcome(bucket, outcome);
        }
    }

    pub async fn remove_idle_labels_periodically(&self) {
        loop {
            tokio::time::sleep(IDLE_LABEL_TIMEOUT).await;
            self.access_keys.remove_idle_labels();
            self.buckets.remove_idle_labels();
            self.failures.reset_if_full();
        }
    }
}

#[cfg(test)]
#[test]
fn labels_are_bounded_and_idle_ones_make_room() {
    use prometheus::core::Collector;

    let table = UsageTable::new("test");
    let outcome = Outcome {
        method: None,
        status: Some(StatusCode::OK),
        body_error_status: None,
        is_complete: true,
        lengths: Default::default(),
        duration: Duration::ZERO,
    };
    let count_labels = || table.bytes.collect()[0].get_metric().len() / DIRECTION_LABELS.len();
    let count_requests = |name| table.requests.with_label_values(&[name, "succeeded"]).get();
    (0..1000).for_each(|number| table.record_outcome(&number.to_string(), &outcome));
    assert_eq!(count_labels(), MAX_LABEL_COUNT + 1);
    assert_eq!(count_requests(OVERFLOW_LABEL), 1000 - MAX_LABEL_COUNT as u64);

    table.remove_idle_labels();
    table.record_outcome("0", &outcome);
    table.remove_idle_labels();
    table.record_outcome("new", &outcome);
    assert_eq!((count_labels(), count_requests("0"), count_requests("new")), (2, 2, 1));
}

#[cfg(test)]
#[test]
fn labels_of_limit_refusals_are_bounded_until_a_reset() {
    let table = FailureTable::new("test_failed_requests_total");
    let names = Vec::from_iter((0..=MAX_LABEL_COUNT).map(|number| number.to_string()));
    let labels = Vec::from_iter(names.iter().map(|name| table.choose_label(Some(name))));
    assert_eq!(labels[..MAX_LABEL_COUNT], names[..MAX_LABEL_COUNT]);
    assert_eq!((labels[MAX_LABEL_COUNT], table.choose_label(Some("0"))), (OVERFLOW_LABEL, "0"));
    table.reset_if_full();
    assert_eq!(table.choose_label(Some("new")), "new");
}
