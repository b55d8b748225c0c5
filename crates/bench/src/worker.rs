//! One simulated client: sends requests and checks their answers.

use bytes::Bytes;
use http::{Request, StatusCode};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::bodies::Body;
use crate::client::{Connection, Response, UNSIGNED_PAYLOAD};
use crate::keys::KeyDistribution;
use crate::load::Workload;
use crate::recorder::{Failure, Operation, Recorder};

const LIST_PAGE_SIZE: u64 = 1000;

/// A request, in a form that can be sent again unchanged.
pub enum Task {
    Put { path: String, body: Body<'static> },
    Get { path: String },
    List { after_number: u64 },
}

pub struct Worker {
    workload: &'static Workload,
    recorder: &'static Mutex<Recorder>,
    connection: Connection,
    /// To the next endpoint.
    read_back_connection: Option<Connection>,
    /// The second of the run to which results are attributed.
    pub second: Option<usize>,
}

impl Worker {
    pub async fn connect(
        workload: &'static Workload,
        recorder: &'static Mutex<Recorder>,
        endpoint_index: usize,
    ) -> anyhow::Result<Self> {
        let open_connection = async |endpoint_index| {
            let mut connection = Connection::new(workload.target.clone(), endpoint_index)?;
            connection.connect().await?;
            anyhow::Ok(connection)
        };
        let read_back_connection = if workload.options.read_back {
            Some(open_connection(endpoint_index + 1).await?)
        } else {
            None
        };
        Ok(Self {
            workload,
            recorder,
            connection: open_connection(endpoint_index).await?,
            read_back_connection,
            second: None,
        })
    }

    /// Returns the number of body bytes transferred.
    pub async fn attempt_task(&mut self, task: &Task) -> Result<usize, Failure> {
        match task {
            Task::Put { path, body } => self.put_object(path, body).await,
            Task::Get { path } => self.get_object(path, None).await,
            Task::List { after_number } => self.list_objects(*after_number).await,
        }
    }

    /// Sends the read-back and the DELETE that follow a successful PUT.
    pub async fn follow_put(&mut self, path: String, body: &Body<'_>) {
        let options = &self.workload.options;
        if options.read_back {
            let start = Instant::now();
            let expected_version = (options.keys != KeyDistribution::Zipf).then(|| body.version());
            let result = self.get_object(&path, expected_version).await;
            self.record_result(Operation::Get, start, result);
        }
        if let Some(path) =
            self.workload.live_objects.as_ref().and_then(|live| live.replace_key(path))
        {
            let start = Instant::now();
            let result = self
                .send_request(Operation::Delete, Request::delete(path), &[], UNSIGNED_PAYLOAD)
                .await;
            self.record_result(Operation::Delete, start, result.map(|_| 0));
        }
    }

    pub fn record_result(
        &self,
        operation: Operation,
        start: Instant,
        result: Result<usize, Failure>,
    ) {
        self.recorder.lock().record_result(operation, self.second, start.elapsed(), result);
    }

    async fn send_request(
        &mut self,
        operation: Operation,
        head: http::request::Builder,
        segments: &[Bytes],
        payload_hash: &str,
    ) -> Result<Response, Failure> {
        let connection = match &mut self.read_back_connection {
            Some(connection) if operation == Operation::Get => connection,
            _ => &mut self.connection,
        };
        let start = Instant::now();
        let response = connection.send_request(head, segments, payload_hash).await;
        let is_refusal = response
            .as_ref()
            .is_ok_and(|response| response.status == StatusCode::SERVICE_UNAVAILABLE);
        self.recorder.lock().record_answer(operation, self.second, start.elapsed(), is_refusal);
        match response {
            Ok(response) if response.status.is_success() => Ok(response),
            Ok(_) if is_refusal => Err(Failure::Refused),
            Ok(response) if response.status == StatusCode::NOT_FOUND => {
                Err(Failure::WrongAnswer(response.describe_error()))
            }
            Ok(response) => Err(Failure::Error(response.describe_error())),
            Err(error) => Err(Failure::Error(format!("{error:#}"))),
        }
    }

    async fn put_object(&mut self, path: &str, body: &Body<'_>) -> Result<usize, Failure> {
        let payload_hash = self.workload.options.sign_payloads.then(|| body.compute_sha256());
        let head = Request::put(path).header("amz-sdk-invocation-id", body.version());
        let payload_hash = payload_hash.as_deref().unwrap_or(UNSIGNED_PAYLOAD);
        let response =
            self.send_request(Operation::Put, head, &body.to_segments(), payload_hash).await?;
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
        let response =
            self.send_request(Operation::Get, Request::get(path), &[], UNSIGNED_PAYLOAD).await?;
        match self.workload.bodies.identify_body(path, &response.body) {
            Some(body) if expected_version.is_none_or(|version| version == body.version()) => {
                Ok(body.size())
            }
            _ => Err(Failure::WrongAnswer(format!("the body of {path} is not the one written"))),
        }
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
        let body =
            self.send_request(Operation::List, head, &[], UNSIGNED_PAYLOAD).await?.body.concat();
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
