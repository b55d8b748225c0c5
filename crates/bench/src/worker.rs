//! One simulated client: sends requests and checks their answers.

use std::sync::Arc;

use bytes::Bytes;
use http::{Method, Request, StatusCode};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::bodies::Body;
use crate::client::{Connection, Response, Target, UNSIGNED_PAYLOAD};
use crate::keys::KeyDistribution;
use crate::load::Workload;
use crate::recorder::{Failure, Operation, Recorder};

const LIST_PAGE_SIZE: u64 = 1000;

/// A request, in a form that can be sent again unchanged.
pub enum Task {
    Put { path: String, body: Body<'static> },
    Get { path: String, expected_version: Option<u64> },
    List { after_number: u64 },
    Delete { path: String },
}

pub struct Worker {
    workload: &'static Workload,
    recorder: &'static Mutex<Recorder>,
    connection: Connection,
    /// To the next endpoint.
    read_back_connection: Option<Connection>,
    /// `None` while objects are preloaded.
    pub measurement_start: Option<Instant>,
}

impl Worker {
    pub async fn connect(
        workload: &'static Workload,
        recorder: &'static Mutex<Recorder>,
        endpoint_index: usize,
    ) -> anyhow::Result<Self> {
        let open_connection = async |target: &Arc<Target>, endpoint_index| {
            let mut connection = Connection::new(target.clone(), endpoint_index)?;
            connection.connect().await?;
            anyhow::Ok(connection)
        };
        let read_back_connection = if workload.options.read_back {
            Some(open_connection(&workload.read_back_target, endpoint_index + 1).await?)
        } else {
            None
        };
        Ok(Self {
            workload,
            recorder,
            connection: open_connection(&workload.target, endpoint_index).await?,
            read_back_connection,
            measurement_start: None,
        })
    }

    /// Sends a request that was due at `due_time`. Returns the number of body bytes transferred.
    pub async fn attempt_task(&mut self, task: &Task, due_time: Instant) -> Result<usize, Failure> {
        let start = Instant::now();
        let (operation, result) = match task {
            Task::Put { path, body } => (Operation::Put, self.put_object(path, body).await),
            Task::Get { path, expected_version } => {
                (Operation::Get, self.get_object(path, *expected_version).await)
            }
            Task::List { after_number } => {
                (Operation::List, self.list_objects(*after_number).await)
            }
            Task::Delete { path } => (Operation::Delete, self.delete_object(path).await),
        };
        self.recorder.lock().record_attempt(
            operation,
            self.get_second(start),
            start - due_time,
            start.elapsed(),
            &result,
        );
        result
    }

    /// Sends the read-back and the DELETE that follow a successful PUT.
    pub async fn follow_put(&mut self, path: String, body: &Body<'_>) {
        let options = &self.workload.options;
        if options.read_back {
            let expected_version = (options.keys != KeyDistribution::Zipf).then(|| body.version());
            self.run_task(Operation::Get, Task::Get { path: path.clone(), expected_version }).await;
        }
        if let Some(path) =
            self.workload.live_objects.as_ref().and_then(|live| live.replace_key(path))
        {
            self.run_task(Operation::Delete, Task::Delete { path }).await;
        }
    }

    async fn run_task(&mut self, operation: Operation, task: Task) {
        let start = Instant::now();
        let result = self.attempt_task(&task, start).await;
        self.record_result(operation, start, result);
    }

    pub fn record_result(
        &self,
        operation: Operation,
        start: Instant,
        result: Result<usize, Failure>,
    ) {
        self.recorder.lock().record_result(
            operation,
            self.get_second(start),
            start.elapsed(),
            result,
        );
    }

    /// A `time` after the end of the run belongs to its last second.
    fn get_second(&self, time: Instant) -> Option<usize> {
        let second = time.checked_duration_since(self.measurement_start?)?.as_secs() as usize;
        Some(second.min(self.workload.options.duration_seconds.get() as usize - 1))
    }

    async fn send_request(
        &mut self,
        head: http::request::Builder,
        segments: &[Bytes],
        payload_hash: &str,
    ) -> Result<Response, Failure> {
        let connection = match &mut self.read_back_connection {
            Some(connection) if head.method_ref() == Some(&Method::GET) => connection,
            _ => &mut self.connection,
        };
        match connection.send_request(head, segments, payload_hash).await {
            Ok(response) if response.status.is_success() => Ok(response),
            Ok(response) if response.status == StatusCode::SERVICE_UNAVAILABLE => {
                Err(Failure::Refused { retry_delay: response.get_retry_delay() })
            }
            Ok(response) if response.status == StatusCode::NOT_FOUND => {
                Err(Failure::WrongAnswer(response.describe_error()))
            }
            Ok(response) => Err(Failure::Error(response.describe_error())),
            Err(error) => Err(Failure::Error(format!("{error:#}"))),
        }
    }

    async fn put_object(&mut self, path: &str, body: &Body<'_>) -> Result<usize, Failure> {
        let payload_hash = self.workload.options.sign_payloads.then(|| body.compute_sha256());
        let mut head = Request::put(path).header("amz-sdk-invocation-id", body.version());
        if self.workload.options.expect_continue {
            head = head.header(http::header::EXPECT, "100-continue");
        }
        let payload_hash = payload_hash.as_deref().unwrap_or(UNSIGNED_PAYLOAD);
        let response = self.send_request(head, &body.to_segments(), payload_hash).await?;
        if response.get_etag() != Some(&body.compute_md5()) {
            return Err(Failure::WrongAnswer(format!("the ETag of {path} is not the body's MD5")));
        }
        Ok(body.size())
    }

    async fn get_object(
        &mut self,
        path: &str,
        expected_version: Option<u64>,
    ) -> Result<usize, Failure> {
        let response = self.send_request(Request::get(path), &[], UNSIGNED_PAYLOAD).await?;
        match self.workload.bodies.identify_body(path, &response.body) {
            Some(body) if expected_version.is_none_or(|version| version == body.version()) => {
                Ok(body.size())
            }
            _ => Err(Failure::WrongAnswer(format!("the body of {path} is not the one written"))),
        }
    }

    async fn delete_object(&mut self, path: &str) -> Result<usize, Failure> {
        self.send_request(Request::delete(path), &[], UNSIGNED_PAYLOAD).await.map(|_| 0)
    }

    async fn list_objects(&mut self, after_number: u64) -> Result<usize, Failure> {
        let Workload { options, keys, .. } = self.workload;
        let query = format!(
            "list-type=2&prefix={}&start-after={}",
            keys.prefix(),
            keys.format_key(after_number)
        );
        let head =
            Request::get(format!("/{}?{}", options.target.bucket, query.replace('/', "%2F")));
        let body = self.send_request(head, &[], UNSIGNED_PAYLOAD).await?.body.concat();
        let text = String::from_utf8_lossy(&body);
        let listed_keys = text.split("<Key>").skip(1).filter_map(|rest| rest.split('<').next());
        let last_number = options.key_count.get().min(after_number + LIST_PAGE_SIZE);
        if !listed_keys.eq((after_number + 1..=last_number).map(|number| keys.format_key(number))) {
            return Err(Failure::WrongAnswer(format!(
                "the listing for {query} has the wrong keys"
            )));
        }
        Ok(body.len())
    }
}
