//! Errors that follow a successful status, and that metrics and the access log must still count.

use std::io;
use std::sync::{Arc, OnceLock};

use groupstore_http1::Response;
use groupstore_s3_protocol::{ErrorCode, S3Error};

/// As the error of a body's stream, it aborts the response.
#[derive(Debug, Clone, Copy, PartialEq, thiserror::Error)]
#[error("the response body failed with code={}", code.get_name())]
pub struct BodyError {
    pub code: ErrorCode,
    pub refusal_reason: Option<&'static str>,
}

impl BodyError {
    /// Returns `None` if the connection failed instead.
    pub fn from_io_error(error: &io::Error) -> Option<Self> {
        error.get_ref()?.downcast_ref().copied()
    }
}

impl From<&S3Error> for BodyError {
    fn from(error: &S3Error) -> Self {
        Self { code: error.code(), refusal_reason: error.refusal_reason() }
    }
}

impl From<BodyError> for io::Error {
    fn from(error: BodyError) -> Self {
        Self::other(error)
    }
}

/// An extension of a response whose document may report an error.
#[derive(Clone, Default)]
pub struct DocumentError(Arc<OnceLock<BodyError>>);

impl DocumentError {
    pub fn attach_to(response: &mut Response) -> Self {
        response.extensions_mut().get_or_insert_default::<Self>().clone()
    }

    /// Keeps only the first error.
    pub fn set_error(&self, error: &S3Error) {
        self.0.get_or_init(|| error.into());
    }

    pub fn get_error(&self) -> Option<BodyError> {
        self.0.get().copied()
    }
}
