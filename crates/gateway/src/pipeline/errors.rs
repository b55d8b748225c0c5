//! Maps the errors of the object store to S3 errors.
//!
//! Invariant: only overload, unavailability and a concurrent change are `SlowDown`. Every match is
//! exhaustive, so a new error cannot become one by default.

use std::ops::Deref;

use groupstore_index::protocol::Rejection;
use groupstore_object_store::{ErrorClass, GatewayError};
use groupstore_runtime::TraceId;
use groupstore_s3_protocol::{ErrorCode, S3Error, s3_error};

pub type RequestResult<T = ()> = Result<T, RequestError>;

/// An S3 error, into which `?` also converts an error of the object store.
#[derive(Debug)]
pub struct RequestError(pub S3Error);

impl Deref for RequestError {
    type Target = S3Error;

    fn deref(&self) -> &S3Error {
        &self.0
    }
}

impl From<S3Error> for RequestError {
    fn from(error: S3Error) -> Self {
        Self(error)
    }
}

impl From<GatewayError> for RequestError {
    /// The message of `error` may name internal addresses, so it goes only to the log.
    fn from(error: GatewayError) -> Self {
        error.log_failure(TraceId::get_current());
        Self(match error.classify() {
            ErrorClass::Refused(reason) => {
                let message = match error {
                    GatewayError::Rejected(rejection) => rejection.to_string(),
                    _ => reason.to_string(),
                };
                S3Error::create_refusal(reason.get_label(), message)
            }
            ErrorClass::Rejected(rejection) => {
                S3Error::new(convert_rejection(rejection), rejection.to_string())
            }
            ErrorClass::TooManyBuckets => {
                s3_error!(TooManyBuckets, "The cluster has its maximum number of buckets.")
            }
            ErrorClass::CustomerKey(error) => s3_error!(InvalidRequest, "{error}"),
            ErrorClass::DataLost => {
                s3_error!(InternalError, "The object's data is lost or corrupt.")
            }
            ErrorClass::Internal => {
                s3_error!(InternalError, "The request failed. The gateway's log has the cause.")
            }
        })
    }
}

fn convert_rejection(rejection: Rejection) -> ErrorCode {
    match rejection {
        Rejection::RequestIdReused => ErrorCode::IdempotencyParameterMismatch,
        Rejection::AmbiguousDuplicate => ErrorCode::OperationAborted,
        Rejection::BlobClosed => ErrorCode::RequestTimeout,
        Rejection::NoSuchKey => ErrorCode::NoSuchKey,
        Rejection::NoSuchVersion => ErrorCode::NoSuchVersion,
        Rejection::DeleteMarker => ErrorCode::MethodNotAllowed,
        Rejection::PreconditionFailed => ErrorCode::PreconditionFailed,
        Rejection::NoSuchUpload => ErrorCode::NoSuchUpload,
        Rejection::InvalidPart { .. } => ErrorCode::InvalidPart,
        Rejection::PartTooSmall { .. } => ErrorCode::EntityTooSmall,
        Rejection::DigestMismatch => ErrorCode::BadDigest,
        Rejection::InvalidRange { .. } => ErrorCode::InvalidRange,
        Rejection::CustomerKeyRequired
        | Rejection::CustomerKey(_)
        | Rejection::UnverifiableChecksum
        | Rejection::WrongChecksumAlgorithm { .. }
        | Rejection::SourceTooLarge { .. } => ErrorCode::InvalidRequest,
        Rejection::BucketDeleted => ErrorCode::NoSuchBucket,
        Rejection::PartOverwritten
        | Rejection::BucketFenced
        | Rejection::LocationFenced
        | Rejection::SourceChanged
        | Rejection::Conflict => ErrorCode::SlowDown,
        Rejection::MalformedContent | Rejection::NotYetExpired => ErrorCode::InternalError,
    }
}
