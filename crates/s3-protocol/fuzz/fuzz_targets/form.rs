//! A form must yield the same key and file however it arrives, and no valid signature.

#![no_main]

#[allow(dead_code)]
#[path = "../../tests/protocol/support.rs"]
mod support;

use groupstore_s3_protocol::Head;
use groupstore_s3_protocol::form::Form;
use support::{PiecewiseBody, create_domains, create_parts, read_to_end};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let decode = |piece_length| {
        let content_type = ("content-type", "multipart/form-data; boundary=B");
        let mut parts = create_parts("POST", "/bucket", &[content_type]);
        let mut head = Head::parse(&mut parts, &create_domains()).unwrap();
        let read = Form::read(&mut head, PiecewiseBody::new(input, piece_length));
        let mut form = futures::executor::block_on(read).ok()?;
        assert!(form.verify_policy("secret", 0).is_err());
        Some((head.key.into_owned(), read_to_end(form.file, 4096).ok()?))
    };
    assert_eq!(decode(1), decode(usize::MAX));
});
