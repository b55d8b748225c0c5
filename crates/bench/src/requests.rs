//! Sends one attempt of a request, and checks its answer.

use bytes::Bytes;
use http::{Request, StatusCode};

use crate::bodies::Body;
use crate::client::{Connection, Response, UNSIGNED_PAYLOAD};
use crate::load::Workload;
use crate::recorder::{Failure, Operation};

const LIST_PAGE_SIZE: u64 = 1000;

/// A request, in a form that can be sent again unchanged.
pub enum Task<'a> {
    Put { path: &'a str, body: &'a Body<'static> },
    Get { path: &'a str, expected_version: Option<u64> },
    List { after_number: u64 },
    Delete { path: &'a str },
}

impl Task<'_> {
    pub fn get_operation(&self) -> Operation {
        match self {
            Self::Put { .. } => Operation::Put,
            Self::Get { .. } => Operation::Get,
            Self::List { .. } => Operation::List,
            Self::Delete { .. } => Operation::Delete,
        }
    }
}

pub struct Attempt<'a> {
    pub workload: &'static Workload,
    pub connection: &'a mut Connection,
    /// The same for all attempts of a request.
    pub invocation_id: uuid::Uuid,
    pub retry_count: u32,
    pub max_retry_count: u32,
}

impl Attempt<'_> {
    /// Returns the number of body bytes transferred.
    pub async fn run_task(self, task: &Task<'_>) -> Result<usize, Failure> {
        match *task {
            Task::Put { path, body } => self.put_object(path, body).await,
            Task::Get { path, expected_version } => self.get_object(path, expected_version).await,
            Task::List { after_number } => self.list_objects(after_number).await,
            Task::Delete { path } => {
                self.send_request(Request::delete(path), &[], UNSIGNED_PAYLOAD).await.map(|_| 0)
            }
        }
    }

    async fn send_request(
        self,
        head: http::request::Builder,
        segments: &[Bytes],
        payload_hash: &str,
    ) -> Result<Response, Failure> {
        let mut head = head.header("amz-sdk-invocation-id", self.invocation_id.to_string());
        if !self.workload.options.unmarked_retries {
            let (number, max_number) = (self.retry_count + 1, self.max_retry_count + 1);
            head = head.header("amz-sdk-request", format!("attempt={number}; max={max_number}"));
        }
        match self.connection.send_request(head, segments, payload_hash).await {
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

    async fn put_object(self, path: &str, body: &Body<'_>) -> Result<usize, Failure> {
        let payload_hash = self.workload.options.sign_payloads.then(|| body.compute_sha256());
        let mut head = Request::put(path);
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

    async fn get_object(self, path: &str, expected_version: Option<u64>) -> Result<usize, Failure> {
        let bodies = &self.workload.bodies;
        let response = self.send_request(Request::get(path), &[], UNSIGNED_PAYLOAD).await?;
        match bodies.identify_body(path, &response.body) {
            Some(body) if expected_version.is_none_or(|version| version == body.version()) => {
                Ok(body.size())
            }
            _ => Err(Failure::WrongAnswer(format!("the body of {path} is not the one written"))),
        }
    }

    async fn list_objects(self, after_number: u64) -> Result<usize, Failure> {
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

/// Fails only if the deleted object at `path` is still served.
pub async fn check_absence(connection: &mut Connection, path: &str) -> Result<(), Failure> {
    match connection.send_request(Request::head(path), &[], UNSIGNED_PAYLOAD).await {
        Ok(response) if response.status.is_success() => {
            Err(Failure::WrongAnswer(format!("{path} exists after its DELETE")))
        }
        _ => Ok(()),
    }
}
