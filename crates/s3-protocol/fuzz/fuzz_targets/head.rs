//! Runs every parser of a request's head. The input is a method, a target and headers, one a line.
//! None may panic, and no input may carry a valid signature.

#![no_main]

#[allow(dead_code)]
#[path = "../../tests/protocol/support.rs"]
mod support;

use groupstore_s3_protocol::conditions::{self, ByteRange, ConditionSubject};
use groupstore_s3_protocol::encryption::EncryptionRequest;
use groupstore_s3_protocol::signing::Signature;
use groupstore_s3_protocol::{
    CopySource, Head, attributes, checksums, headers, operation, request_id,
};

const NOW_UNIX_SECONDS: u64 = 1_369_353_600;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut lines = input.split(|byte| *byte == b'\n');
    let (Some(method), Some(target)) = (lines.next(), lines.next()) else { return };
    let mut builder = http::Request::builder().method(method).uri(target);
    for line in lines {
        let mut fields = line.splitn(2, |byte| *byte == b':');
        builder = builder.header(fields.next().unwrap(), fields.next().unwrap_or_default());
    }
    let Ok(request) = builder.body(()) else { return };
    let mut parts = request.into_parts().0;
    let Ok(head) = Head::parse(&mut parts, &support::create_domains()) else { return };
    if let Ok(operation) = operation::route_request(&head) {
        _ = headers::check_headers(operation, &head);
    }
    if let Ok(Some(signature)) = Signature::parse(&head, NOW_UNIX_SECONDS) {
        assert!(signature.verify(&head, "secret").is_err());
    }
    if let Ok(stored) = attributes::extract_stored_headers(&head.headers) {
        attributes::restore_headers(stored.clone(), &Default::default()).unwrap();
        _ = attributes::restore_headers(stored, &head.query);
    }
    let range_text = headers::get_text(&head.headers, "range").unwrap_or_default();
    if let Some(Ok(range)) = ByteRange::parse(range_text).map(|x| x.select_bytes(range_text, 10)) {
        assert!(range.start < range.end && range.end <= 10);
    }
    _ = head.format_object_url(true);
    _ = attributes::parse_tagging_header(&head.headers);
    _ = checksums::parse_scheme(&head.headers);
    _ = checksums::ExpectedDigest::parse(&head.headers).map(|mut x| x.take_object_checksum());
    _ = conditions::parse_read_conditions(&head.headers, ConditionSubject::Target);
    _ = conditions::parse_delete_conditions(&head.headers);
    _ = conditions::parse_copy_range(&head.headers);
    _ = CopySource::parse(&head.headers);
    _ = EncryptionRequest::parse(&head.headers, true);
    _ = request_id::find_request_id(&head, None);
    _ = request_id::is_retry(&head.headers);
});
