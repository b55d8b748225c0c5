//! Sends one attempt of a request, and checks its answer.

use std::cell::OnceCell;

use bytes::Bytes;
use http::{Request, StatusCode};

use crate::bodies::Body;
use crate::client::{Connection, Response, UNSIGNED_PAYLOAD};
use crate::load::Workload;
use crate::recorder::{Failure, Operation};
use crate::signer::encode_component;

const TAGGING: &[u8] =
    b"<Tagging><TagSet><Tag><Key>album</Key><Value>7</Value></Tag></TagSet></Tagging>";

/// A request, in a form that can be sent again unchanged.
pub enum Task<'a> {
    /// Sets `version_id` if the bucket is versioned.
    Put {
        path: &'a str,
        body: &'a Body<'static>,
        version_id: &'a OnceCell<String>,
    },
    Multipart {
        path: &'a str,
        body: &'a Body<'static>,
    },
    Get {
        path: &'a str,
        expected_version: Option<u64>,
    },
    Head {
        path: &'a str,
    },
    List {
        after_number: u64,
    },
    Copy {
        source_path: &'a str,
        path: &'a str,
    },
    PutTagging {
        path: &'a str,
    },
    GetTagging {
        path: &'a str,
    },
    Delete {
        path: &'a str,
    },
}

impl Task<'_> {
    pub fn get_operation(&self) -> Operation {
        match self {
            Self::Put { .. } => Operation::Put,
            Self::Multipart { .. } => Operation::Multipart,
            Self::Get { .. } => Operation::Get,
            Self::Head { .. } => Operation::Head,
            Self::List { .. } => Operation::List,
            Self::Copy { .. } => Operation::Copy,
            Self::PutTagging { .. } => Operation::PutTagging,
            Self::GetTagging { .. } => Operation::GetTagging,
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

/// Turns every outcome but a success into a failure. All requests are for existing objects.
fn check_status(result: anyhow::Result<Response>) -> Result<Response, Failure> {
    let response = result.map_err(|error| Failure::Error(format!("{error:#}")))?;
    match response.status {
        status if status.is_success() => Ok(response),
        StatusCode::SERVICE_UNAVAILABLE => {
            Err(Failure::Refused { retry_delay: response.get_retry_delay() })
        }
        StatusCode::NOT_FOUND => Err(Failure::WrongAnswer(response.describe_error())),
        _ => Err(Failure::Error(response.describe_error())),
    }
}

/// Fails unless the document of `response` contains `element`. An error can follow a `200`.
fn require_element(response: &Response, element: &str) -> Result<(), Failure> {
    let has_element = response.get_text().contains(&format!("<{element}"));
    has_element.then_some(()).ok_or_else(|| Failure::Error(response.describe_error()))
}

/// Returns the text of each element named `name`.
fn list_texts<'a>(document: &'a str, name: &str) -> Vec<&'a str> {
    let start_tag = format!("<{name}>");
    document.split(&start_tag).skip(1).filter_map(|rest| rest.split('<').next()).collect()
}

impl Attempt<'_> {
    /// Returns the number of body bytes transferred.
    pub async fn run_task(mut self, task: &Task<'_>) -> Result<usize, Failure> {
        match *task {
            Task::Put { path, body, version_id } => {
                if let Some(id) = self.upload_body(path, body).await?.get_header("x-amz-version-id")
                {
                    version_id.get_or_init(|| id.into());
                }
                return Ok(body.size());
            }
            Task::Multipart { path, body } => {
                return Box::pin(self.upload_in_parts(path, body)).await;
            }
            Task::Get { path, expected_version } => {
                return self.get_object(path, expected_version).await;
            }
            Task::List { after_number } => return self.list_objects(after_number).await,
            Task::Head { path } => drop(self.send_head(Request::head(path)).await?),
            Task::Delete { path } => drop(self.send_head(Request::delete(path)).await?),
            Task::Copy { source_path, path } => {
                let head = Request::put(path).header("x-amz-copy-source", source_path);
                require_element(&self.send_head(head).await?, "CopyObjectResult")?;
            }
            Task::PutTagging { path } => {
                let head = Request::put(format!("{path}?tagging="));
                self.send_request(head, &[TAGGING.into()], UNSIGNED_PAYLOAD).await?;
            }
            Task::GetTagging { path } => {
                let head = Request::get(format!("{path}?tagging="));
                require_element(&self.send_head(head).await?, "TagSet")?;
            }
        }
        Ok(0)
    }

    async fn send_head(&mut self, head: http::request::Builder) -> Result<Response, Failure> {
        self.send_request(head, &[], UNSIGNED_PAYLOAD).await
    }

    async fn send_request(
        &mut self,
        head: http::request::Builder,
        segments: &[Bytes],
        payload_hash: &str,
    ) -> Result<Response, Failure> {
        let mut head = head.header("amz-sdk-invocation-id", self.invocation_id.to_string());
        if !self.workload.options.unmarked_retries {
            let number = self.retry_count + 1;
            let max_number = self.max_retry_count + 1;
            head = head.header("amz-sdk-request", format!("attempt={number}; max={max_number}"));
        }
        check_status(self.connection.send_request(head, segments, payload_hash).await)
    }

    /// Writes an object, or a part if `path` has that query.
    async fn upload_body(&mut self, path: &str, body: &Body<'_>) -> Result<Response, Failure> {
        let options = &self.workload.options;
        let segments = &body.to_segments();
        let response = if options.form {
            let (bucket, key) = path[1..].split_once('/').expect("a path has a bucket and a key");
            check_status(Box::pin(self.connection.send_form(bucket, key, segments)).await)?
        } else {
            let mut head = Request::put(path);
            if options.expect_continue {
                head = head.header(http::header::EXPECT, "100-continue");
            }
            let payload_hash = options.sign_payloads.then(|| body.compute_sha256());
            let payload_hash = payload_hash.as_deref().unwrap_or(UNSIGNED_PAYLOAD);
            self.send_request(head, segments, payload_hash).await?
        };
        if response.get_etag() != Some(&body.compute_md5()) {
            return Err(Failure::WrongAnswer(format!("the ETag of {path} is not the body's MD5")));
        }
        Ok(response)
    }

    /// Each attempt is a new upload, so each of its requests has a new invocation ID.
    async fn upload_in_parts(mut self, path: &str, body: &Body<'_>) -> Result<usize, Failure> {
        self.invocation_id = generate_invocation_id();
        let creation = self.send_head(Request::post(format!("{path}?uploads="))).await?;
        let upload_id = (list_texts(&creation.get_text(), "UploadId").first())
            .map(|id| encode_component(id).to_string())
            .ok_or_else(|| Failure::WrongAnswer(creation.describe_error()))?;
        self.invocation_id = generate_invocation_id();
        self.upload_body(&format!("{path}?partNumber=1&uploadId={upload_id}"), body).await?;
        self.invocation_id = generate_invocation_id();
        let part = format!("<PartNumber>1</PartNumber><ETag>{}</ETag>", body.compute_md5());
        let document =
            format!("<CompleteMultipartUpload><Part>{part}</Part></CompleteMultipartUpload>");
        let head = Request::post(format!("{path}?uploadId={upload_id}"));
        let completion = self.send_request(head, &[document.into()], UNSIGNED_PAYLOAD).await?;
        require_element(&completion, "CompleteMultipartUploadResult").map(|()| body.size())
    }

    async fn get_object(
        mut self,
        path: &str,
        expected_version: Option<u64>,
    ) -> Result<usize, Failure> {
        let bodies = &self.workload.bodies;
        let response = self.send_head(Request::get(path)).await?;
        match bodies.identify_body(path, &response.body) {
            Some(body) if expected_version.is_none_or(|version| version == body.version()) => {
                Ok(body.size())
            }
            _ => Err(Failure::WrongAnswer(format!("the body of {path} is not the one written"))),
        }
    }

    async fn list_objects(mut self, after_number: u64) -> Result<usize, Failure> {
        let Workload { options, keys, .. } = self.workload;
        let query = format!(
            "list-type=2&max-keys={}&prefix={}&start-after={}",
            options.list_size,
            encode_component(keys.prefix()),
            encode_component(&keys.format_key(after_number))
        );
        let head = Request::get(format!("/{}?{query}", options.target.bucket));
        let document = self.send_head(head).await?.get_text();
        let last_number = options.key_count.get().min(after_number + options.list_size);
        let expected_keys = (after_number + 1..=last_number).map(|number| keys.format_key(number));
        if !list_texts(&document, "Key").into_iter().eq(expected_keys) {
            return Err(Failure::WrongAnswer(format!(
                "the listing for {query} has the wrong keys"
            )));
        }
        Ok(document.len())
    }
}

pub fn generate_invocation_id() -> uuid::Uuid {
    uuid::Builder::from_random_bytes(rand::random()).into_uuid()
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
