//! Tags that parse must read back unchanged from the document that is written for them.

#![no_main]

use groupstore_s3_protocol::attributes::{create_tagging_document, parse_tagging_document};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let key_start = b"<Tagging><TagSet><Tag><Key>";
    let embedded = [key_start, input, b"</Key></Tag></TagSet></Tagging>"].concat();
    for xml in [input, &embedded] {
        if let Ok(tags) = parse_tagging_document(xml, 10) {
            let written = create_tagging_document(&tags).into_bytes();
            assert_eq!(parse_tagging_document(&written, 10).unwrap(), tags);
        }
    }
});
