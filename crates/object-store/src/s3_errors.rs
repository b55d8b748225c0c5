//! Maps internal errors to S3 error codes.

use groupstore_consensus::ExecuteError;
use groupstore_controller::ControllerError;
use groupstore_controller::protocol::Rejection as ControllerRejection;
use groupstore_index::protocol::Rejection;
use groupstore_runtime::TraceId;
use http::StatusCode;
use s3s::{S3Error, S3ErrorCode};

use crate::GatewayError;

/// A 400 response with a code that `s3s` does not list.
pub fn create_client_error(code: &'static str, message: String) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message);
    error.set_status_code(StatusCode::BAD_REQUEST);
    error
}

fn convert_rejection(rejection: Rejection) -> S3ErrorCode {
    match rejection {
        Rejection::BlobClosed => S3ErrorCode::RequestTimeout,
        Rejection::NoSuchKey => S3ErrorCode::NoSuchKey,
        Rejection::PreconditionFailed => S3ErrorCode::PreconditionFailed,
        Rejection::NoSuchUpload => S3ErrorCode::NoSuchUpload,
        Rejection::InvalidPart { .. } => S3ErrorCode::InvalidPart,
        Rejection::PartTooSmall { .. } => S3ErrorCode::EntityTooSmall,
        Rejection::DigestMismatch => S3ErrorCode::BadDigest,
        Rejection::InvalidRange { .. } => S3ErrorCode::InvalidRange,
        Rejection::WrongChecksumAlgorithm { .. } | Rejection::SourceTooLarge { .. } => {
            S3ErrorCode::InvalidRequest
        }
        Rejection::BucketDeleted => S3ErrorCode::NoSuchBucket,
        _ => S3ErrorCode::SlowDown,
    }
}

impl From<GatewayError> for S3Error {
    fn from(error: GatewayError) -> Self {
        let code = match &error {
            GatewayError::Rejected(Rejection::RequestIdReused) => {
                return create_client_error("IdempotencyParameterMismatch", error.to_string());
            }
            GatewayError::Rejected(rejection) => convert_rejection(*rejection),
            GatewayError::Controller(ControllerError::Rejected(ControllerRejection::Catalog(
                groupstore_controller::catalog::Rejection::TooManyBuckets { .. },
            ))) => S3ErrorCode::TooManyBuckets,
            GatewayError::Index(ExecuteError::Decode(_)) => S3ErrorCode::InternalError,
            GatewayError::Overloaded | GatewayError::ObjectReplaced => S3ErrorCode::SlowDown,
            // These messages name internal addresses, so they go only to the log.
            _ => {
                error.log_failure(TraceId::get_current());
                return Self::with_message(
                    S3ErrorCode::SlowDown,
                    "The cluster is overloaded or unavailable. Retry with backoff.",
                );
            }
        };
        Self::with_message(code, error.to_string())
    }
}
