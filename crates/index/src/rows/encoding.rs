//! Encodes a [`CustomerKeyCheck`] in rows that formats 1 and 2 wrote without one.
//!
//! It shares the tag of an optional field, so a row without it is encoded as before.

use serde::{Deserialize, Serialize, Serializer};

use super::{
    Attributes, BodyDigest, ChecksumScheme, Content, CustomerKeyCheck, MultipartOrigin,
    ObjectValue, UploadId, UploadSummary,
};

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
