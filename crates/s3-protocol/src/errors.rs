//! S3 errors. Each has a code, which determines its status, and a message.

use std::fmt::{self, Display};

use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};

use crate::xml::Document;

/// A message may quote a value of the request, which can have megabytes.
const MAX_MESSAGE_LENGTH: usize = 1 << 10;

pub type S3Result<T = ()> = Result<T, S3Error>;

/// Creates an [`S3Error`] from the name of an [`ErrorCode`] and the arguments of `format!`.
#[macro_export]
macro_rules! s3_error {
    ($code:ident, $($message:tt)+) => {
        $crate::S3Error::new($crate::ErrorCode::$code, format!($($message)+))
    };
}

macro_rules! define_error_codes {
    ($($status:ident: $($code:ident)+,)+) => {
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum ErrorCode {
            $($($code,)+)+
        }

        impl ErrorCode {
            pub fn get_name(self) -> &'static str {
                match self {
                    $($(Self::$code => stringify!($code),)+)+
                }
            }

            pub fn get_status(self) -> StatusCode {
                match self {
                    $($(Self::$code)|+ => StatusCode::$status,)+
                }
            }
        }
    };
}

define_error_codes! {
    BAD_REQUEST: BadDigest EntityTooLarge EntityTooSmall IdempotencyParameterMismatch
        IncompleteBody InvalidArgument InvalidBucketName InvalidDigest
        InvalidEncryptionAlgorithmError InvalidLocationConstraint InvalidPart InvalidPartOrder
        InvalidPolicyDocument InvalidRequest InvalidTag InvalidURI KeyTooLongError MalformedPolicy
        MalformedPOSTRequest MalformedXML MaxMessageLengthExceeded
        MaxPostPreDataLengthExceededError MetadataTooLarge RequestTimeout TooManyBuckets
        XAmzContentSHA256Mismatch,
    FORBIDDEN: AccessDenied InvalidAccessKeyId QuotaExceeded RequestTimeTooSkewed
        SignatureDoesNotMatch,
    NOT_FOUND: NoSuchBucket NoSuchBucketPolicy NoSuchCORSConfiguration NoSuchErasure NoSuchKey
        NoSuchLifecycleConfiguration NoSuchPublicAccessBlockConfiguration NoSuchTagSet NoSuchUpload
        NoSuchVersion,
    METHOD_NOT_ALLOWED: MethodNotAllowed,
    CONFLICT: BucketNotEmpty OperationAborted,
    LENGTH_REQUIRED: MissingContentLength,
    PRECONDITION_FAILED: PreconditionFailed,
    RANGE_NOT_SATISFIABLE: InvalidRange,
    INTERNAL_SERVER_ERROR: InternalError,
    NOT_IMPLEMENTED: NotImplemented,
    SERVICE_UNAVAILABLE: SlowDown,
}

/// One pointer wide, so that a `Result` on the request path stays small.
#[derive(Debug)]
pub struct S3Error(Box<ErrorFields>);

#[derive(Debug)]
struct ErrorFields {
    code: ErrorCode,
    message: String,
    details: Vec<Detail>,
    headers: HeaderMap,
    refusal_reason: Option<&'static str>,
}

/// A further element of the error document.
#[derive(Debug)]
struct Detail {
    name: &'static str,
    text: String,
}

impl S3Error {
    #[cold]
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        let mut message = message.into();
        message.truncate(message.floor_char_boundary(MAX_MESSAGE_LENGTH));
        Self(Box::new(ErrorFields {
            code,
            message,
            details: Vec::new(),
            headers: HeaderMap::new(),
            refusal_reason: None,
        }))
    }

    /// A `SlowDown`. `reason` is its label in metrics and logs.
    pub fn create_refusal(reason: &'static str, message: impl Into<String>) -> Self {
        let mut error = Self::new(ErrorCode::SlowDown, message);
        error.0.refusal_reason = Some(reason);
        error
    }

    pub fn with_detail(mut self, name: &'static str, text: impl Display) -> Self {
        self.0.details.push(Detail { name, text: text.to_string() });
        self
    }

    pub fn with_header(mut self, name: HeaderName, value: HeaderValue) -> Self {
        self.0.headers.insert(name, value);
        self
    }

    pub fn code(&self) -> ErrorCode {
        self.0.code
    }

    pub fn message(&self) -> &str {
        &self.0.message
    }

    pub fn refusal_reason(&self) -> Option<&'static str> {
        self.0.refusal_reason
    }

    pub fn into_headers(self) -> HeaderMap {
        self.0.headers
    }

    pub fn create_document(&self, request_id: impl Display) -> Document {
        Document::create_without_namespace("Error", |xml| {
            xml.write_text("Code", self.0.code.get_name());
            xml.write_text("Message", &self.0.message);
            for detail in &self.0.details {
                xml.write_text(detail.name, &detail.text);
            }
            xml.write_text("RequestId", request_id);
        })
    }
}

impl Display for S3Error {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}: {}", self.0.code.get_name(), self.0.message)
    }
}

impl std::error::Error for S3Error {}
