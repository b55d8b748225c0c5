//! Reads XML bodies for `s3s`, which has no memory budget and answers a failed read with a 500.

use bytes::Bytes;
use s3s::{S3Request, S3Result, s3_error};

use super::body::VerifiedBody;
use super::buffer::{BodyBuffer, read_block};
use super::checksums::ExpectedDigest;
use groupstore_object_store::objects::ObjectStore;
use groupstore_object_store::operations::compute_body_digest;

/// Holds a DeleteObjects or CompleteMultipartUpload request of the largest size.
const MAX_XML_SIZE: u64 = 8 << 20;
/// The received blocks, their concatenation, and the parsed input.
const COPY_COUNT: usize = 3;

/// A request extension.
#[derive(Clone)]
pub struct XmlBody {
    pub document: Bytes,
    /// These own the reservations.
    _blocks: Vec<Bytes>,
}

pub async fn read_xml(objects: &ObjectStore, body: VerifiedBody<'_>) -> S3Result<XmlBody> {
    if body.is_aws_chunked() {
        return Err(s3_error!(InvalidRequest, "Only an object's data can be aws-chunked."));
    }
    let size = body.get_encoded_size().ok_or_else(|| {
        s3_error!(MissingContentLength, "An XML body needs a Content-Length header.")
    })?;
    let mut buffer = BodyBuffer::new(&objects.buffer_memory, COPY_COUNT);
    let max_size = MAX_XML_SIZE.min(buffer.get_max_size());
    if size > max_size {
        return Err(s3_error!(
            MaxMessageLengthExceeded,
            "The XML has {size} bytes; the limit is {max_size}."
        ));
    }
    let mut body = body.expect_size(size);
    while buffer.append_block(read_block(&mut body)).await? {}
    let blocks = buffer.into_blocks();
    Ok(XmlBody { document: blocks.concat().into(), _blocks: blocks })
}

/// Verifies `Content-MD5` and `x-amz-checksum-*`, which `s3s` does not.
pub fn verify_xml_checksum<T>(request: &S3Request<T>) -> S3Result {
    let Some(XmlBody { document, .. }) = request.extensions.get() else { return Ok(()) };
    let expected = ExpectedDigest::parse(&request.headers, None)?;
    let actual = compute_body_digest(document, expected.algorithm);
    expected.verify_digest(&actual)
}
