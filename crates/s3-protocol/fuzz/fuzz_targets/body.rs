//! An `aws-chunked` body must decode the same, whether it arrives at once or byte by byte.

#![no_main]

#[allow(dead_code)]
#[path = "../../tests/protocol/support.rs"]
mod support;

use groupstore_s3_protocol::body::VerifiedBody;
use support::{PiecewiseBody, create_parts, read_to_end};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let headers = [("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")];
    let headers = create_parts("PUT", "/", &headers).headers;
    let decode = |piece_length| {
        let source = PiecewiseBody::new(input, piece_length);
        read_to_end(VerifiedBody::new(source, &headers, None).unwrap(), 4096).ok()
    };
    assert_eq!(decode(1), decode(usize::MAX));
});
