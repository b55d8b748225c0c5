//! The examples of the Amazon S3 API reference, with the signatures that it publishes.

use groupstore_s3_protocol::body::VerifiedBody;
use groupstore_s3_protocol::signing::{Proof, Signature};
use groupstore_s3_protocol::{ErrorCode, Head, S3Result};
use http::HeaderMap;

use crate::support::{PiecewiseBody, create_domains, create_parts, read_to_end};

const ACCESS_KEY: &str = "AKIAIOSFODNN7EXAMPLE";
const SECRET_KEY: &str = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY";
const SCOPE: &str = "20130524/us-east-1/s3/aws4_request";
const SIGNED_UNIX_SECONDS: u64 = 1_369_353_600;
const HOST: (&str, &str) = ("host", "examplebucket.s3.amazonaws.com");
const DATE: (&str, &str) = ("x-amz-date", "20130524T000000Z");
const EMPTY_PAYLOAD: (&str, &str) =
    ("x-amz-content-sha256", "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855");

#[derive(Clone)]
struct Example {
    method: &'static str,
    target: String,
    headers: Vec<(&'static str, String)>,
    unix_seconds: u64,
}

impl Example {
    fn new(method: &'static str, target: &str, headers: &[(&'static str, &str)]) -> Self {
        let headers = headers.iter().map(|(name, value)| (*name, value.to_string())).collect();
        Self { method, target: target.into(), headers, unix_seconds: SIGNED_UNIX_SECONDS }
    }

    /// Declares every header as signed.
    fn with_signature(mut self, signature: &str) -> Self {
        let names = self.headers.iter().map(|header| header.0).collect::<Vec<_>>().join(";");
        let credential = format!("Credential={ACCESS_KEY}/{SCOPE}");
        let value =
            format!("AWS4-HMAC-SHA256 {credential},SignedHeaders={names},Signature={signature}");
        self.headers.push(("authorization", value));
        self
    }

    fn verify(&self, secret_key: &str) -> S3Result<(Proof, HeaderMap)> {
        let headers: Vec<_> = self.headers.iter().map(|(name, value)| (*name, &**value)).collect();
        let mut parts = create_parts(self.method, &self.target, &headers);
        let head = Head::parse(&mut parts, &create_domains())?;
        let signature = Signature::parse(&head, self.unix_seconds)?.expect("the example is signed");
        assert_eq!(signature.access_key(), ACCESS_KEY);
        Ok((signature.verify(&head, secret_key)?, head.headers.clone()))
    }

    fn find_error(&self) -> Option<ErrorCode> {
        self.verify(SECRET_KEY).err().map(|error| error.code())
    }
}

fn create_presigned_example() -> Example {
    let credential = format!("{ACCESS_KEY}/{SCOPE}").replace('/', "%2F");
    let target = format!(
        "/test.txt?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential={credential}\
         &X-Amz-Date=20130524T000000Z&X-Amz-Expires=86400&X-Amz-SignedHeaders=host\
         &X-Amz-Signature=aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404"
    );
    Example::new("GET", &target, &[HOST])
}

fn list_examples() -> Vec<Example> {
    let put_headers = [
        ("date", "Fri, 24 May 2013 00:00:00 GMT"),
        HOST,
        (
            "x-amz-content-sha256",
            "44ce7dd67c959e0d3524ffac1771dfbba87d2b6b4b4e99e42034a8b803f8b072",
        ),
        DATE,
        ("x-amz-storage-class", "REDUCED_REDUNDANCY"),
    ];
    let version_2_headers = [
        ("host", "johnsmith.s3.amazonaws.com"),
        ("date", "Tue, 27 Mar 2007 19:36:42 +0000"),
        ("authorization", "AWS AKIAIOSFODNN7EXAMPLE:bWq2s1WEIj+Ydj0vQ697zp+IXMU="),
    ];
    vec![
        Example::new("GET", "/test.txt", &[HOST, ("range", "bytes=0-9"), EMPTY_PAYLOAD, DATE])
            .with_signature("f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"),
        Example::new("PUT", "/test$file.text", &put_headers)
            .with_signature("98ad721746da40c64f1a55b78f14c238d841ea1380cd77a1b5971af0ece108bd"),
        Example::new("GET", "/?lifecycle", &[HOST, EMPTY_PAYLOAD, DATE])
            .with_signature("fea454ca298b7da1c68078a5d1bdbfbbe0d65c699e0f91ac7a200a0136783543"),
        Example::new("GET", "/?max-keys=2&prefix=J", &[HOST, EMPTY_PAYLOAD, DATE])
            .with_signature("34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7"),
        create_presigned_example(),
        Example {
            unix_seconds: 1_175_024_202,
            ..Example::new("GET", "/photos/puppy.jpg", &version_2_headers)
        },
    ]
}

#[test]
fn published_examples_verify_only_with_their_secret() {
    for example in list_examples() {
        assert_eq!(example.find_error(), None, "{}", example.target);
        let error = example.verify("another secret").err().unwrap();
        assert_eq!(error.code(), ErrorCode::SignatureDoesNotMatch);
    }
}

#[test]
fn changed_example_is_refused() {
    let changes: [fn(&mut Example); 7] = [
        |example| example.method = "DELETE",
        |example| example.target.insert(1, 'x'),
        |example| example.target += if example.target.contains('?') { "&acl" } else { "?acl" },
        |example| example.headers.push(("x-amz-acl", "public-read".into())),
        |example| example.headers.iter_mut().find(|x| x.0 == "host").unwrap().1.insert(0, 'x'),
        |example| example.unix_seconds += 2 * 86_400,
        |example| example.unix_seconds -= 3600,
    ];
    for (index, change) in changes.into_iter().enumerate() {
        for mut example in list_examples() {
            change(&mut example);
            let status = example.find_error().map(|code| code.get_status().as_u16());
            assert_eq!(status, Some(403), "change {index} of {}", example.target);
        }
    }
}

#[test]
fn presigned_url_lasts_exactly_its_lifetime() {
    let mut example = create_presigned_example();
    example.unix_seconds += 86_399;
    assert_eq!(example.find_error(), None);
    example.unix_seconds += 1;
    assert_eq!(example.find_error(), Some(ErrorCode::AccessDenied));
}

#[test]
fn published_chunked_upload_verifies_only_unchanged() {
    let headers = [
        ("content-encoding", "aws-chunked"),
        ("content-length", "66824"),
        ("host", "s3.amazonaws.com"),
        ("x-amz-content-sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"),
        DATE,
        ("x-amz-decoded-content-length", "66560"),
        ("x-amz-storage-class", "REDUCED_REDUNDANCY"),
    ];
    let example = Example::new("PUT", "/examplebucket/chunkObject.txt", &headers)
        .with_signature("4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9");
    let chunks = [
        (65_536, "ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648"),
        (1024, "0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497"),
        (0, "b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9"),
    ]
    .map(|(size, signature)| {
        format!("{size:x};chunk-signature={signature}\r\n{}\r\n", "a".repeat(size))
    });
    let decode = |body: &str, piece_length| {
        let (proof, headers) = example.verify(SECRET_KEY)?;
        let source = PiecewiseBody::new(body.as_bytes(), piece_length);
        read_to_end(VerifiedBody::new(source, &headers, proof.chunk_verifier)?, 5000)
    };
    let body = chunks.concat();
    for piece_length in [1, 7, 100_000] {
        assert_eq!(decode(&body, piece_length).unwrap(), [b'a'; 66_560]);
    }
    let [first, second, last] = &chunks;
    for changed in [
        body.replacen("aaa", "aba", 1),
        format!("{second}{first}{last}"),
        format!("{first}{second}"),
        format!("{first}{last}"),
        body.replace("b6c6ea", "b6c6eb"),
    ] {
        assert!(decode(&changed, 100_000).is_err());
    }
}
