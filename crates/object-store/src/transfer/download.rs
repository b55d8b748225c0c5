//! The GET pipeline: stream a byte range window by window, within the memory budget.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{RemoteHandle, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use groupstore_blob::ChunkData;
use groupstore_index::rows::ObjectValue;
use groupstore_runtime::TraceId;
use groupstore_runtime::panics::isolate_panic;
use groupstore_types::{CustomerKey, ObjectKey};
use tokio::time::{Instant, timeout_at};

use super::etag_check::EtagCheck;
use super::planner::{PlannedWindow, WindowPlanner, is_abundant};
use super::progress::{MAX_IN_FLIGHT_COUNT, adjust_in_flight_limit};
use super::registry::DownloadRegistration;
use super::window::Window;
use crate::thresholds::{
    ADMISSION_TIMEOUT, DOWNLOAD_QUEUE_DELAYS, DOWNLOAD_RETRY_TIMEOUT, MAX_DOWNLOAD_WINDOW_LENGTH,
};
use crate::{GatewayError, ObjectStore, RefusalReason, RequestContext, check_customer_key};

pub type ByteStream = BoxStream<'static, Result<Bytes, GatewayError>>;

#[derive(Clone)]
pub struct DownloadRequest {
    pub object: ObjectKey,
    pub value: ObjectValue,
    /// Within the object's size.
    pub range: Range<u64>,
    pub customer_key: Option<CustomerKey>,
}

impl DownloadRequest {
    pub fn new(object: ObjectKey, value: ObjectValue, range: Range<u64>) -> Self {
        Self { object, value, range, customer_key: None }
    }
}

impl ObjectStore {
    /// The first window is read before returning, so that most failures are reported before any
    /// response header is sent.
    pub async fn open_download(
        self: &Arc<Self>,
        context: &RequestContext,
        request: DownloadRequest,
    ) -> Result<ByteStream, GatewayError> {
        self.open_reader(context, request, DOWNLOAD_RETRY_TIMEOUT).await
    }

    /// Like [`Self::open_download`], but retries each later read for `retry_timeout`.
    pub(crate) async fn open_reader(
        self: &Arc<Self>,
        context: &RequestContext,
        request: DownloadRequest,
        retry_timeout: Duration,
    ) -> Result<ByteStream, GatewayError> {
        check_customer_key(
            request.value.customer_key_check.as_ref(),
            request.customer_key.as_ref(),
        )?;
        context.charge_bytes(request.range.end - request.range.start);
        let mut etag_check = EtagCheck::new(&request);
        let mut planner = WindowPlanner::new(&request);
        planner.retry_timeout = retry_timeout;
        let deadline = context.get_deadline();
        let Some(mut planned) = planner.plan_window(self, deadline).await? else {
            return Ok(stream::empty().boxed());
        };
        let memory_deadline = context.get_partial_deadline(ADMISSION_TIMEOUT);
        let mut registration = None;
        let mut pending_registration = None;
        if !planner.is_finished() {
            let DownloadRequest { object, value, .. } = &request;
            let mut register = Box::pin(self.register_download(object, &value.content, deadline));
            match timeout_at(memory_deadline, &mut register).await {
                Ok(None) => planner.extend_to_end(self, &mut planned, memory_deadline).await?,
                Ok(result) => registration = result,
                // Slow clients that held whole chunks would exhaust the memory while commits are slow.
                Err(_) => pending_registration = Some(register),
            }
        }
        let read_memory = timeout_at(memory_deadline, self.reserve_read_memory(&planned)).await;
        let read_memory = read_memory.or(Err(RefusalReason::OutOfMemory))?;
        let start = Instant::now();
        let data = self.read_window(context, &mut planned).await?;
        drop(read_memory);
        let read_limit = if is_read_delayed(start) { 1 } else { MAX_IN_FLIGHT_COUNT };
        if let Some(check) = &mut etag_check {
            Box::pin(check.check_window(self, planned.window, &data)).await?;
        }
        if let Some(register) = pending_registration {
            registration = Some(register.await.ok_or(RefusalReason::OutOfMemory)?);
        }
        let first = stream::once(ready(Ok(data.bytes)));
        if planner.is_finished() {
            return Ok(first.boxed());
        }
        let store = self.clone();
        let trace_id = TraceId::get_current();
        let download = Download {
            store,
            trace_id,
            planner,
            etag_check,
            reads: VecDeque::new(),
            read_limit,
            _registration: registration,
        };
        let rest = stream::try_unfold(download, |mut download| async move {
            let result = download.read_bytes().await;
            let bytes = result.inspect_err(|error| error.log_failure(download.trace_id))?;
            Ok(bytes.map(|bytes| (bytes, download)))
        });
        Ok(first.chain(rest).boxed())
    }
}

fn is_read_delayed(start: Instant) -> bool {
    start.elapsed() > DOWNLOAD_QUEUE_DELAYS.max
}

struct CompletedRead {
    window: Window,
    data: ChunkData,
    is_delayed: bool,
}

/// A download whose response has started.
struct Download {
    store: Arc<ObjectStore>,
    trace_id: Option<TraceId>,
    planner: WindowPlanner,
    etag_check: Option<Box<EtagCheck>>,
    /// Each read is a task, so that it proceeds while the connection waits for its client.
    /// Dropping a handle cancels its task.
    reads: VecDeque<RemoteHandle<Result<CompletedRead, GatewayError>>>,
    read_limit: usize,
    _registration: Option<DownloadRegistration>,
}

impl Download {
    /// Returns the next window, and reads ahead if memory is abundant.
    async fn read_bytes(&mut self) -> Result<Option<Bytes>, GatewayError> {
        if self.reads.is_empty() && !self.planner.is_finished() && !self.is_memory_abundant() {
            // The connection then sends the previous window first, and so holds only one.
            tokio::task::yield_now().await;
        }
        while self.should_start_read()
            && let Some(planned) = self.planner.plan_window_with_retries(&self.store).await?
        {
            self.start_read(planned);
        }
        let Some(read) = self.reads.pop_front() else { return Ok(None) };
        let CompletedRead { window, data, is_delayed } = read.await?;
        self.read_limit = adjust_in_flight_limit(self.read_limit, is_delayed);
        if let Some(check) = &mut self.etag_check {
            Box::pin(check.check_window(&self.store, window, &data)).await?;
        }
        Ok(Some(data.bytes))
    }

    fn is_memory_abundant(&self) -> bool {
        is_abundant(&self.store.memory.downloads, MAX_DOWNLOAD_WINDOW_LENGTH)
    }

    fn should_start_read(&self) -> bool {
        self.reads.is_empty() || self.reads.len() < self.read_limit && self.is_memory_abundant()
    }

    fn start_read(&mut self, mut planned: PlannedWindow) {
        let store = self.store.clone();
        let read = isolate_panic(async move {
            let start = Instant::now();
            let data = store.read_window_with_retries(&mut planned).await?;
            Ok(CompletedRead { window: planned.window, data, is_delayed: is_read_delayed(start) })
        });
        let (task, handle) =
            read.map(|result| result.unwrap_or(Err(GatewayError::Panicked))).remote_handle();
        tokio::spawn(TraceId::enter_scope(self.trace_id, task));
        self.reads.push_back(handle);
    }
}
