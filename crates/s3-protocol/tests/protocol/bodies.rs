//! A body decodes the same however it arrives, and a truncated one never ends without an error.

use futures::executor::block_on;
use groupstore_s3_protocol::body::VerifiedBody;
use groupstore_s3_protocol::conditions::ByteRange;
use groupstore_s3_protocol::form::Form;
use groupstore_s3_protocol::{ErrorCode, Head, S3Result};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::support::{PiecewiseBody, create_domains, create_parts, read_to_end};

/// Data that resembles the framing around it.
fn generate_data(rng: &mut StdRng) -> Vec<u8> {
    let pieces: [&[u8]; 7] =
        [b"\r\n", b"\r", b"--", b"--boundar", b"0\r\n\r\n", b"\xff", &[7; 3000]];
    (0..rng.random_range(0..12)).flat_map(|_| *pieces.choose(rng).unwrap()).copied().collect()
}

#[test]
fn aws_chunked_body_decodes_whole_or_fails() {
    let mut rng = StdRng::seed_from_u64(0);
    let headers = [("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")];
    let headers = create_parts("PUT", "/", &headers).headers;
    for _ in 0..300 {
        let data = generate_data(&mut rng);
        let extension = ["", ";chunk-signature="].choose(&mut rng).unwrap();
        let mut encoded = Vec::new();
        for chunk in data.chunks(rng.random_range(1..5000)) {
            encoded.extend(
                [format!("{:x}{extension}\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat(),
            );
        }
        encoded.extend(b"0\r\n");
        let truncated_length = rng.random_range(0..encoded.len());
        encoded.extend(b"x-amz-checksum-crc32:AAAAAA==\r\n\r\n");
        let mut decode = |bytes| {
            let source = PiecewiseBody::new(bytes, rng.random_range(1..2000));
            read_to_end(VerifiedBody::new(source, &headers, None)?, rng.random_range(1..2000))
        };
        assert_eq!(decode(&encoded).unwrap(), data);
        let error = decode(&encoded[..truncated_length]).unwrap_err();
        assert_eq!(error.code(), ErrorCode::IncompleteBody);
    }
}

fn encode_form(key: &str, data: &[u8]) -> Vec<u8> {
    let start = "--boundary\r\nContent-Disposition: form-data; name=";
    let fields = format!("{start}key\r\n\r\n{key}\r\n{start}file; filename=\"a/cat.jpg\"\r\n\r\n");
    [fields.as_bytes(), data, b"\r\n--boundary"].concat()
}

/// Returns the key and the file.
fn decode_form(bytes: &[u8], piece_length: usize) -> S3Result<(String, Vec<u8>)> {
    let content_type = ("content-type", "multipart/form-data; boundary=boundary");
    let mut parts = create_parts("POST", "/bucket", &[content_type]);
    let mut head = Head::parse(&mut parts, &create_domains())?;
    let form = block_on(Form::read(&mut head, PiecewiseBody::new(bytes, piece_length)))?;
    Ok((head.key.into(), read_to_end(form.file, 1000)?))
}

#[test]
fn form_decodes_whole_or_fails() {
    let mut rng = StdRng::seed_from_u64(0);
    for _ in 0..300 {
        let data = generate_data(&mut rng);
        let mut encoded = encode_form("photos/${filename}", &data);
        let truncated_length = rng.random_range(0..encoded.len());
        encoded.extend(b"--\r\n");
        let piece_length = *[3, 100, 10_000].choose(&mut rng).unwrap();
        assert_eq!(decode_form(&encoded, piece_length).unwrap(), ("photos/cat.jpg".into(), data));
        assert!(decode_form(&encoded[..truncated_length], piece_length).is_err());
    }
}

#[test]
fn form_buffers_a_bounded_length_before_its_file() {
    for bytes in [encode_form(&"k".repeat(1 << 20), b""), vec![b'x'; 1 << 20]] {
        let error = decode_form(&bytes, 10_000).unwrap_err();
        assert_eq!(error.code(), ErrorCode::MaxPostPreDataLengthExceededError);
    }
}

#[test]
fn range_selects_the_bytes_that_it_names() {
    let select = |text: &str, size| ByteRange::parse(text).map(|x| x.select_bytes(text, size).ok());
    for (text, size, expected) in [
        ("bytes=0-0", 5, Some(Some(0..1))),
        ("bytes=3-99999999999999999999999", 5, Some(Some(3..5))),
        ("bytes=3-", 5, Some(Some(3..5))),
        ("bytes=-9", 5, Some(Some(0..5))),
        ("bytes=5-", 5, Some(None)),
        ("bytes=-0", 5, Some(None)),
        ("bytes=0-0", 0, Some(None)),
        ("bytes=2-1", 5, None),
        ("bytes=+1-2", 5, None),
        ("bytes=0-0,2-3", 5, None),
    ] {
        assert_eq!(select(text, size), expected, "{text}");
    }
}
