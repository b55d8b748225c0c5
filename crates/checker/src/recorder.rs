//! Runs retrying S3 clients and records each attempt.
//!
//! Invariant: a recorded interval starts before its request is sent and ends after its response.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use groupstore_bench::bodies::{Body, BodyGenerator};
use groupstore_bench::client::{Connection, Response, UNSIGNED_PAYLOAD};
use groupstore_bench::keys::{KeyDistribution, KeyGenerator};
use http::{Method, Request, StatusCode, header};
use serde::Deserialize;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::CheckOptions;
use crate::history::{
    History, Interval, Observation, Outcome, Read, ReadMethod, State, Version, WriteId,
};

const MAX_ATTEMPT_COUNT: u32 = 4;
const RETRY_DELAY: Duration = Duration::from_millis(25);
/// How many of its earlier writes a client keeps for replay.
const MAX_REPLAYABLE_WRITES: usize = 32;
const LIST_PAGE_SIZE: usize = 8;

struct Recorder<'a> {
    options: &'a CheckOptions,
    keys: KeyGenerator,
    body_generators: Vec<BodyGenerator>,
    start: Instant,
    history: RefCell<History>,
}

pub async fn record_history(options: &CheckOptions) -> anyhow::Result<History> {
    let target = Arc::new(options.target.load_target()?);
    Connection::new(target.clone(), 0)?.ensure_bucket(&options.target.bucket).await?;
    let recorder = Recorder {
        options,
        keys: KeyGenerator::new(KeyDistribution::Zipf, options.key_count.get())?,
        body_generators: (options.sizes.iter())
            .map(|size| BodyGenerator::new(size.as_u64(), 0.0))
            .collect::<Result<_, _>>()?,
        start: Instant::now(),
        history: RefCell::default(),
    };
    let mut clients = Vec::new();
    for _ in 0..options.clients.get() {
        let connections = (0..target.endpoints.len())
            .map(|index| Connection::new(target.clone(), index))
            .collect::<Result<_, _>>()?;
        clients.push(Client { recorder: &recorder, connections, earlier_writes: Vec::new() });
    }
    eprintln!("recording for {} s", options.duration_seconds);
    join_all(clients.iter_mut().map(Client::run_load)).await;
    let unswept_keys = RefCell::new(recorder.history.borrow().keys.keys().cloned().collect());
    eprintln!("reading every key");
    join_all(clients.iter_mut().map(|client| client.sweep_keys(&unswept_keys))).await;
    Ok(recorder.history.take())
}

struct WriteRequest<'a> {
    id: WriteId,
    /// `None` for a DELETE.
    body: Option<Body<'a>>,
}

struct Client<'a> {
    recorder: &'a Recorder<'a>,
    connections: Vec<Connection>,
    earlier_writes: Vec<WriteRequest<'a>>,
}

impl<'a> Client<'a> {
    async fn run_load(&mut self) {
        let Recorder { options, keys, body_generators, start, .. } = self.recorder;
        let end = *start + Duration::from_secs(options.duration_seconds.get().into());
        let mean_period = options.rate.map(|rate| {
            Duration::from_secs_f64(options.clients.get() as f64 / f64::from(rate.get()))
        });
        while Instant::now() < end {
            let operation_start = Instant::now();
            let key = keys.generate_key();
            match rand::random_range(0..100) {
                0..35 => {
                    let generator = &body_generators[rand::random_range(..body_generators.len())];
                    self.write_key(&key, Some(generator.generate_body(&key))).await;
                }
                35..43 => self.write_key(&key, None).await,
                43..53 if !options.plain_s3 => self.replay_write().await,
                53..58 => self.list_keys(&key).await,
                58..70 => _ = self.read_key(&key, ReadMethod::Head).await,
                _ => _ = self.read_key(&key, ReadMethod::Get).await,
            }
            if let Some(period) = mean_period {
                let delay = period.mul_f64(rand::random_range(0.0..2.0));
                sleep_until(end.min(operation_start + delay)).await;
            }
        }
    }

    async fn sweep_keys(&mut self, keys: &RefCell<Vec<String>>) {
        let sweep_timeout = Duration::from_secs(self.recorder.options.sweep_timeout_seconds.into());
        let mut last_success = Instant::now();
        for key in std::iter::from_fn(|| keys.borrow_mut().pop()) {
            loop {
                if self.read_key(&key, ReadMethod::Sweep).await {
                    last_success = Instant::now();
                    break;
                } else if last_success.elapsed() >= sweep_timeout {
                    break;
                }
            }
        }
    }

    /// Sends through a random endpoint. Pauses after a failure, so that an outage is not a busy loop.
    async fn send_request(
        &mut self,
        key: &str,
        head: http::request::Builder,
        body: Option<&Body<'_>>,
    ) -> (Interval, Option<Response>) {
        let Recorder { options, start, .. } = self.recorder;
        let segments: Vec<_> = body.into_iter().flat_map(Body::to_segments).collect();
        let index = rand::random_range(..self.connections.len());
        let method = head.method_ref().cloned().unwrap_or_default();
        let start_us = start.elapsed().as_micros() as u64;
        let exchange = self.connections[index].send_request(head, &segments, UNSIGNED_PAYLOAD);
        let result =
            timeout(Duration::from_millis(options.timeout_ms.get().into()), exchange).await;
        let interval = Interval { start_us, end_us: start.elapsed().as_micros() as u64 };
        let response = result.ok().and_then(Result::ok);
        if let Some(response) = &response
            && !is_expected_response(&method, response)
        {
            let description =
                format!("{method} at {start_us} us got {}", response.describe_error());
            self.recorder.history.borrow_mut().record_unexpected_error(key, description);
        }
        if response.as_ref().is_none_or(|response| response.status.is_server_error()) {
            sleep(RETRY_DELAY).await;
        }
        (interval, response)
    }

    fn format_path(&self, key: &str) -> String {
        format!("/{}/{key}", self.recorder.options.target.bucket)
    }

    async fn write_key(&mut self, key: &str, body: Option<Body<'a>>) {
        let state = body.as_ref().map_or(State::Absent, |body| State::Present(get_version(body)));
        let id = self.recorder.history.borrow_mut().add_write(key, state, None);
        let request = WriteRequest { id, body };
        // Some clients stop retrying early, which leaves failed writes for the late-commit rule.
        let attempt_count = match self.recorder.options.plain_s3 {
            true => 1,
            false => rand::random_range(1..=MAX_ATTEMPT_COUNT),
        };
        for _ in 0..attempt_count {
            if self.attempt_write(&request).await == Outcome::Acknowledged {
                break;
            }
        }
        if self.earlier_writes.len() == MAX_REPLAYABLE_WRITES {
            self.earlier_writes.swap_remove(rand::random_range(..MAX_REPLAYABLE_WRITES));
        }
        self.earlier_writes.push(request);
    }

    /// Resends an old request ID, and reads the key to see whether that changed it.
    async fn replay_write(&mut self) {
        if !self.earlier_writes.is_empty() {
            let index = rand::random_range(..self.earlier_writes.len());
            let request = self.earlier_writes.swap_remove(index);
            self.attempt_write(&request).await;
            self.read_key(&request.id.key, ReadMethod::Head).await;
        }
    }

    async fn attempt_write(&mut self, WriteRequest { id, body }: &WriteRequest<'_>) -> Outcome {
        let path = self.format_path(&id.key);
        let head = if body.is_some() { Request::put(path) } else { Request::delete(path) };
        let head = head.header("idempotency-key", format!("{}-{}", id.key, id.index));
        let (interval, response) = self.send_request(&id.key, head, body.as_ref()).await;
        let outcome = match response {
            Some(response) if response.status.is_success() => Outcome::Acknowledged,
            Some(_) => Outcome::Error,
            None => Outcome::NoAnswer,
        };
        self.recorder.history.borrow_mut().record_attempt(id, interval, outcome);
        outcome
    }

    /// Returns whether the store answered.
    async fn read_key(&mut self, key: &str, method: ReadMethod) -> bool {
        let path = self.format_path(key);
        let head =
            if method == ReadMethod::Head { Request::head(path) } else { Request::get(path) };
        let (interval, response) = self.send_request(key, head, None).await;
        let observation = match response {
            Some(response) if response.status == StatusCode::NOT_FOUND => {
                Observation::State(State::Absent)
            }
            Some(response) if response.status.is_success() => {
                match self.identify_version(key, method, &response) {
                    Ok(version) => Observation::State(State::Present(version)),
                    Err(error) => Observation::Corrupt(error.to_string()),
                }
            }
            _ => Observation::Failed,
        };
        let is_answered = observation != Observation::Failed;
        self.recorder.history.borrow_mut().record_read(key, Read { method, interval, observation });
        is_answered
    }

    fn identify_version(
        &self,
        key: &str,
        method: ReadMethod,
        response: &Response,
    ) -> anyhow::Result<Version> {
        let size = response.headers.get(header::CONTENT_LENGTH).context("no Content-Length")?;
        let version =
            parse_version(response.get_etag().context("no ETag")?, size.to_str()?.parse()?)?;
        if method != ReadMethod::Head {
            let body = (self.recorder.body_generators.iter())
                .find_map(|generator| generator.identify_body(key, &response.body))
                .with_context(|| format!("{version:?} is not a whole body written to this key"))?;
            let actual = get_version(&body);
            anyhow::ensure!(actual == version, "the headers say {version:?}, the body {actual:?}");
        }
        Ok(version)
    }

    /// Lists a page that starts at `key`.
    async fn list_keys(&mut self, key: &str) {
        let prefix = &key[..key.rfind('/').map_or(0, |index| index + 1)];
        let start_after = &key[..key.len() - 1];
        let query = format!(
            "list-type=2&max-keys={LIST_PAGE_SIZE}&prefix={prefix}&start-after={start_after}"
        );
        let uri = format!("/{}?{}", self.recorder.options.target.bucket, query.replace('/', "%2F"));
        let (interval, response) = self.send_request(key, Request::get(uri), None).await;
        let mut history = self.recorder.history.borrow_mut();
        let record_page = |response: Response| {
            let page: ListPage = quick_xml::de::from_reader(&response.body.concat()[..])?;
            let items = (page.contents.into_iter())
                .map(|item| Ok((item.key, parse_version(&item.e_tag, item.size)?)))
                .collect::<anyhow::Result<Vec<_>>>()?;
            history.record_listing(start_after, &items, page.is_truncated, interval);
            anyhow::Ok(())
        };
        let observation =
            match response.filter(|response| response.status.is_success()).map(record_page) {
                Some(Ok(())) => return,
                Some(Err(error)) => Observation::Corrupt(error.to_string()),
                None => Observation::Failed,
            };
        history.record_read(key, Read { method: ReadMethod::List, interval, observation });
    }
}

/// A response to HEAD has no body, and so no error code.
fn is_expected_response(method: &Method, response: &Response) -> bool {
    let expected_code = match (response.status, method) {
        (StatusCode::SERVICE_UNAVAILABLE, _) => "<Code>SlowDown</Code>",
        (StatusCode::NOT_FOUND, &Method::GET | &Method::HEAD) => "<Code>NoSuchKey</Code>",
        (status, _) => return status.is_success(),
    };
    method == Method::HEAD
        || String::from_utf8_lossy(&response.body.concat()).contains(expected_code)
}

fn parse_version(etag: &str, size: u64) -> anyhow::Result<Version> {
    Version::parse_etag(etag, size).with_context(|| format!("etag={etag:?} is not an MD5"))
}

fn get_version(body: &Body) -> Version {
    Version::parse_etag(&body.compute_md5(), body.size() as u64).expect("an MD5 is a valid ETag")
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListPage {
    is_truncated: bool,
    #[serde(default)]
    contents: Vec<ListItem>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListItem {
    key: String,
    e_tag: String,
    size: u64,
}
