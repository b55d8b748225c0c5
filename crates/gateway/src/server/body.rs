//! A request body that times out, and that is read to its end even if the request is refused.
//!
//! Closing a socket with unread bytes resets the connection, which can destroy the response.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http::{Request, header};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use tokio::time::timeout;

use super::stall::{STALL_TIMEOUT, StallTimer};

const MAX_DISCARDED_BODY_SIZE: u64 = 16 << 20;
const STALL_RESOLUTION: Duration = Duration::from_secs(2);

/// Whether the connection can be reused if `request` fails before its body is read. A client that
/// waits for `100 Continue` may or may not send the body after an error.
pub fn is_body_discardable(request: &Request<Incoming>) -> bool {
    request.body().size_hint().exact().is_some_and(|size| {
        size == 0
            || size <= MAX_DISCARDED_BODY_SIZE && !request.headers().contains_key(header::EXPECT)
    })
}

pub struct RequestBody {
    /// `None` after a timeout.
    incoming: Option<Incoming>,
    is_discardable: bool,
    stall_timer: StallTimer,
}

impl RequestBody {
    pub fn new(incoming: Incoming, is_discardable: bool) -> Self {
        Self {
            incoming: Some(incoming),
            is_discardable,
            stall_timer: StallTimer::new(STALL_RESOLUTION),
        }
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        if let Some(incoming) = &mut self.incoming {
            let poll = Pin::new(incoming).poll_frame(context);
            if self.stall_timer.record_poll(&poll, context) < STALL_TIMEOUT {
                return poll.map_err(io::Error::other);
            }
        }
        self.incoming = None;
        Poll::Ready(Some(Err(io::ErrorKind::TimedOut.into())))
    }

    fn is_end_stream(&self) -> bool {
        self.incoming.as_ref().is_some_and(Body::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.incoming.as_ref().map(Body::size_hint).unwrap_or_default()
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        let Some(mut incoming) = self.incoming.take().filter(|_| self.is_discardable) else {
            return;
        };
        if !incoming.is_end_stream() {
            // A short body has already arrived, and needs no task.
            drop(futures::FutureExt::now_or_never(incoming.frame()));
        }
        if !incoming.is_end_stream() {
            tokio::spawn(timeout(STALL_TIMEOUT, async move {
                while let Some(Ok(_)) = incoming.frame().await {}
            }));
        }
    }
}
