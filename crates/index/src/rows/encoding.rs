//! Encodes the fields that formats 3 to 5 added to the rows and commands of earlier formats.
//!
//! Each follows a new value of an existing tag, so a row without it is encoded as before.

use std::io;

use groupstore_types::object::RequestSource;
use groupstore_types::{RequestId, VersionId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{
    Attempt, Attributes, BodyDigest, ChecksumScheme, Content, CustomerKeyCheck, Format3Identity,
    Format5Options, MultipartOrigin, ObjectRow, ObjectValue, RequestIdentity, UploadId,
    UploadSummary, Version, VersionHistory,
};
use crate::feed::RowOrigins;

/// Decodes a summary from the start of its row.
pub fn decode_leading_fields<T: DeserializeOwned>(row: &[u8]) -> io::Result<T> {
    let result = postcard::take_from_bytes(row);
    Ok(result.map_err(|error| io::Error::other(format!("cannot decode a row: {error:?}")))?.0)
}

/// The first two variants encode like `Option<T>`.
#[derive(Serialize, Deserialize)]
enum OptionWithKeyCheck<T> {
    None,
    Some(T),
    WithKeyCheck(Option<T>, CustomerKeyCheck),
}

impl<T> OptionWithKeyCheck<T> {
    fn new(field: Option<T>, check: Option<CustomerKeyCheck>) -> Self {
        match check {
            Some(check) => Self::WithKeyCheck(field, check),
            None => field.map_or(Self::None, Self::Some),
        }
    }

    fn into_parts(self) -> (Option<T>, Option<CustomerKeyCheck>) {
        match self {
            Self::None => (None, None),
            Self::Some(field) => (Some(field), None),
            Self::WithKeyCheck(field, check) => (field, Some(check)),
        }
    }
}

#[derive(Deserialize)]
pub(super) struct EncodedObjectValue {
    digest: BodyDigest,
    attributes: Attributes,
    multipart: OptionWithKeyCheck<Box<MultipartOrigin>>,
    content: Content,
}

impl From<EncodedObjectValue> for ObjectValue {
    fn from(
        EncodedObjectValue { digest, attributes, multipart, content }: EncodedObjectValue,
    ) -> Self {
        let (multipart, customer_key_check) = multipart.into_parts();
        Self { digest, attributes, multipart, content, customer_key_check }
    }
}

impl Serialize for ObjectValue {
    /// A tuple encodes like `EncodedObjectValue`, and needs no copy of the fields.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let multipart = OptionWithKeyCheck::new(self.multipart.as_ref(), self.customer_key_check);
        (&self.digest, &self.attributes, multipart, &self.content).serialize(serializer)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedUploadSummary {
    upload_id: UploadId,
    created_unix_ms: u64,
    checksum_scheme: OptionWithKeyCheck<ChecksumScheme>,
}

impl From<EncodedUploadSummary> for UploadSummary {
    fn from(encoded: EncodedUploadSummary) -> Self {
        let EncodedUploadSummary { upload_id, created_unix_ms, checksum_scheme } = encoded;
        let (checksum_scheme, customer_key_check) = checksum_scheme.into_parts();
        Self { upload_id, created_unix_ms, checksum_scheme, customer_key_check }
    }
}

impl From<UploadSummary> for EncodedUploadSummary {
    fn from(summary: UploadSummary) -> Self {
        let UploadSummary { upload_id, created_unix_ms, checksum_scheme, customer_key_check } =
            summary;
        let checksum_scheme = OptionWithKeyCheck::new(checksum_scheme, customer_key_check);
        Self { upload_id, created_unix_ms, checksum_scheme }
    }
}

/// A request's identity and, in an object's row, the version that it wrote.
#[derive(Serialize, Deserialize)]
struct EncodedIdentity {
    id: RequestId,
    fingerprint: [u8; 8],
    details: IdentityDetails,
}

/// Formats 1 and 2 ended an identity with `needs_summary`, which encodes as the first two variants.
#[derive(Serialize, Deserialize)]
enum IdentityDetails {
    Format2WithoutSummary,
    Format2WithSummary,
    /// The most common case, which is kept short.
    UnversionedClient {
        needs_summary: bool,
        scope: u64,
        attempt: Attempt,
        applied_minute: u32,
    },
    Full(FullDetails),
    Format4Command {
        needs_summary: bool,
        scope: u64,
        attempt: Attempt,
        source: RequestSource,
        format_3: Format3Identity,
    },
    /// The row of a version that has been noncurrent.
    WithHistory(FullDetails, VersionHistory),
    /// A command of format 5, or the row of a copy that read a version, or a row with its own origins.
    Format5 {
        full: FullDetails,
        history: VersionHistory,
        format_3: Option<Format3Identity>,
        format_5: Option<Format5Options>,
        source_version_id: Option<VersionId>,
        origins: Option<Box<RowOrigins>>,
    },
}

#[derive(Serialize, Deserialize)]
struct FullDetails {
    needs_summary: bool,
    scope: u64,
    attempt: Attempt,
    applied_minute: Option<u32>,
    source: RequestSource,
    version: Option<Version>,
}

/// What an [`EncodedIdentity`] holds.
struct DecodedIdentity {
    request: RequestIdentity,
    version: Option<Version>,
    history: VersionHistory,
    origins: Option<Box<RowOrigins>>,
}

impl From<DecodedIdentity> for EncodedIdentity {
    fn from(DecodedIdentity { request, version, history, origins }: DecodedIdentity) -> Self {
        let RequestIdentity {
            id,
            fingerprint,
            needs_summary,
            scope,
            attempt,
            applied_minute,
            source,
            format_3,
            format_5,
            source_version_id,
        } = request;
        let full = FullDetails { needs_summary, scope, attempt, applied_minute, source, version };
        let details = match (format_3, applied_minute) {
            _ if format_5.is_some() || source_version_id.is_some() || origins.is_some() => {
                IdentityDetails::Format5 {
                    full,
                    history,
                    format_3,
                    format_5,
                    source_version_id,
                    origins,
                }
            }
            (Some(format_3), _) => {
                IdentityDetails::Format4Command { needs_summary, scope, attempt, source, format_3 }
            }
            _ if !history.is_empty() => IdentityDetails::WithHistory(full, history),
            _ if version.is_some() || source != RequestSource::Client => {
                IdentityDetails::Full(full)
            }
            (_, Some(applied_minute)) => {
                IdentityDetails::UnversionedClient { needs_summary, scope, attempt, applied_minute }
            }
            _ if needs_summary => IdentityDetails::Format2WithSummary,
            _ => IdentityDetails::Format2WithoutSummary,
        };
        Self { id, fingerprint, details }
    }
}

impl From<EncodedIdentity> for DecodedIdentity {
    fn from(EncodedIdentity { id, fingerprint, details }: EncodedIdentity) -> Self {
        let base = RequestIdentity::new(id, fingerprint, false);
        let decode_full = |full, history| {
            let FullDetails { needs_summary, scope, attempt, applied_minute, source, version } =
                full;
            let request =
                RequestIdentity { needs_summary, scope, attempt, applied_minute, source, ..base };
            Self { request, version, history, origins: None }
        };
        match details {
            IdentityDetails::Format2WithoutSummary => {
                RequestIdentity { applied_minute: None, ..base }.into()
            }
            IdentityDetails::Format2WithSummary => {
                RequestIdentity { needs_summary: true, applied_minute: None, ..base }.into()
            }
            IdentityDetails::UnversionedClient {
                needs_summary,
                scope,
                attempt,
                applied_minute,
            } => {
                let applied_minute = Some(applied_minute);
                RequestIdentity { needs_summary, scope, attempt, applied_minute, ..base }.into()
            }
            IdentityDetails::Full(full) => decode_full(full, VersionHistory::default()),
            IdentityDetails::Format4Command { needs_summary, scope, attempt, source, format_3 } => {
                let format_3 = Some(format_3);
                RequestIdentity { needs_summary, scope, attempt, source, format_3, ..base }.into()
            }
            IdentityDetails::WithHistory(full, history) => decode_full(full, history),
            IdentityDetails::Format5 {
                full,
                history,
                format_3,
                format_5,
                source_version_id,
                origins,
            } => {
                let decoded = decode_full(full, history);
                let request =
                    RequestIdentity { format_3, format_5, source_version_id, ..decoded.request };
                Self { request, origins, ..decoded }
            }
        }
    }
}

impl From<RequestIdentity> for DecodedIdentity {
    fn from(request: RequestIdentity) -> Self {
        Self { request, version: None, history: VersionHistory::default(), origins: None }
    }
}

impl Serialize for RequestIdentity {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        EncodedIdentity::from(DecodedIdentity::from(*self)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RequestIdentity {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(DecodedIdentity::from(EncodedIdentity::deserialize(deserializer)?).request)
    }
}

impl Serialize for ObjectRow {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let &Self { modified_unix_ms, ref value, request, version, ref history, ref origins } =
            self;
        let identity = DecodedIdentity {
            request,
            version,
            history: history.clone(),
            origins: origins.clone(),
        };
        (modified_unix_ms, value, EncodedIdentity::from(identity)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ObjectRow {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (modified_unix_ms, value, identity): (_, _, EncodedIdentity) =
            Deserialize::deserialize(deserializer)?;
        let DecodedIdentity { request, version, history, origins } = identity.into();
        Ok(Self { modified_unix_ms, value, request, version, history, origins })
    }
}
