//! Reads XML bodies for `s3s`, which has no memory budget and answers a failed read with a 500.

use std::fmt::Display;

use bytes::Bytes;
use quick_xml::events::Event;
use quick_xml::{Reader, Writer};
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

/// Rewrites `document` without the constructs that `s3s` would drop: CDATA sections become text, and
/// a DTD, or text in place of child elements, is refused.
pub fn normalize_xml(document: &[u8]) -> S3Result<Vec<u8>> {
    const CONTAINERS: [&[u8]; 6] = [b"And", b"Delete", b"Filter", b"Object", b"Rule", b"TagSet"];
    let create_error = |reason: &dyn Display| s3_error!(MalformedXML, "{reason}");
    let (mut reader, mut writer) = (Reader::from_reader(document), Writer::new(Vec::new()));
    let mut is_container = Vec::new();
    loop {
        let event = match reader.read_event().map_err(|error| create_error(&error))? {
            Event::Eof => return Ok(writer.into_inner()),
            Event::DocType(_) => return Err(create_error(&"A DTD is not allowed.")),
            Event::CData(data) => Event::Text(data.escape().map_err(|error| create_error(&error))?),
            event => event,
        };
        match &event {
            Event::Start(start) if start.name().as_ref() == b"Tags" => {
                return Err(s3_error!(NotImplemented, "Bucket tags are not supported."));
            }
            Event::Start(start) => is_container.push(CONTAINERS.contains(&start.name().as_ref())),
            Event::End(_) => drop(is_container.pop()),
            Event::Text(text) if text.trim_ascii().is_empty() => {}
            Event::Text(_) | Event::GeneralRef(_) if is_container.last() == Some(&true) => {
                return Err(create_error(&"Expected elements, but found text."));
            }
            _ => {}
        }
        writer.write_event(event).expect("a Vec accepts every write");
    }
}

/// Verifies `Content-MD5` and `x-amz-checksum-*`, which `s3s` does not.
pub fn verify_xml_checksum<T>(request: &S3Request<T>) -> S3Result {
    let Some(XmlBody { document, .. }) = request.extensions.get() else { return Ok(()) };
    let expected = ExpectedDigest::parse(&request.headers, None)?;
    let actual = compute_body_digest(document, expected.algorithm);
    expected.verify_digest(&actual)
}
