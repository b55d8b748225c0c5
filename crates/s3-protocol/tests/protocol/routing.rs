//! Routing, against `operations.tsv`, which `tests/s3/test_operation_table.py` generates from
//! botocore's model of S3.

use groupstore_s3_protocol::encryption::EncryptionRequest;
use groupstore_s3_protocol::headers::check_headers;
use groupstore_s3_protocol::operation::route_request;
use groupstore_s3_protocol::{ErrorCode, Head, Operation, checksums};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::support::{create_domains, create_parts};

/// A handler reads the headers that start with one of these, or they cannot matter here.
#[rustfmt::skip]
const HONORED_HEADERS: &[&str] = &[
    "cache-control", "content-", "expires", "if-", "range", "x-amz-acl", "x-amz-checksum-mode",
    "x-amz-checksum-type", "x-amz-copy-source", "x-amz-if-match-last-modified-time",
    "x-amz-if-match-size", "x-amz-max-parts", "x-amz-metadata-directive", "x-amz-mp-object-size",
    "x-amz-part-number-marker", "x-amz-tagging", "x-amz-transition-default-minimum-object-size",
    // There are no locks, annotations, fees, archives or KMS keys, and no policy locks out an
    // administrator.
    "x-amz-bypass-governance-retention", "x-amz-object-annotation-directive", "x-amz-request-payer",
    "x-amz-optional-object-attributes", "x-amz-server-side-encryption-bucket-key-enabled",
    "x-amz-confirm-remove-self-bucket-access",
    // No test event is sent to a target.
    "x-amz-skip-destination-validation",
    // This only names the checksum that another header carries.
    "x-amz-sdk-checksum-algorithm",
];

struct ModelOperation {
    name: &'static str,
    method: &'static str,
    target: &'static str,
    required_headers: Vec<(&'static str, &'static str)>,
    optional_header_names: Vec<&'static str>,
}

fn list_model_operations() -> impl Iterator<Item = ModelOperation> {
    include_str!("operations.tsv").lines().map(|line| {
        let columns: Vec<_> = line.split('\t').collect();
        let list_names = |index: usize| columns[index].split(',').filter(|name| *name != "-");
        ModelOperation {
            name: columns[0],
            method: columns[1],
            target: columns[2],
            required_headers: list_names(3).map(|name| (name, "1")).collect(),
            optional_header_names: list_names(4).collect(),
        }
    })
}

fn route(method: &str, target: &str, headers: &[(&str, &str)]) -> Result<Operation, ErrorCode> {
    let mut parts = create_parts(method, target, headers);
    let head = Head::parse(&mut parts, &create_domains());
    head.and_then(|head| route_request(&head)).map_err(|error| error.code())
}

#[test]
fn every_operation_of_the_model_runs_as_itself_or_not_at_all() {
    let mut unreached = Operation::ALL.to_vec();
    for model in list_model_operations() {
        let name = match model.name {
            "GetBucketLifecycle" => "GetBucketLifecycleConfiguration",
            "PutBucketLifecycle" => "PutBucketLifecycleConfiguration",
            "GetBucketNotification" => "GetBucketNotificationConfiguration",
            "PutBucketNotification" => "PutBucketNotificationConfiguration",
            // On AWS only the endpoint tells these two apart.
            "ListDirectoryBuckets" => "ListBuckets",
            name => name,
        };
        let expected = match Operation::ALL.iter().find(|operation| operation.get_name() == name) {
            Some(operation) => Ok(*operation),
            None if name == "WriteGetObjectResponse" => Err(ErrorCode::InvalidBucketName),
            None => Err(ErrorCode::NotImplemented),
        };
        assert_eq!(route(model.method, model.target, &model.required_headers), expected, "{name}");
        unreached.retain(|operation| Ok(*operation) != expected);
    }
    assert_eq!(
        unreached,
        [
            Operation::ListenBucketNotification,
            Operation::PostObject,
            Operation::PreflightRequest,
            Operation::EraseObjects,
            Operation::GetErasure,
            Operation::UndeleteObjects
        ]
    );
}

#[test]
fn every_header_of_a_served_operation_is_honored_or_refused() {
    for model in list_model_operations() {
        let Ok(operation) = route(model.method, model.target, &model.required_headers) else {
            continue;
        };
        for name in model.optional_header_names {
            let headers = [&model.required_headers[..], &[(name, "unknown")]].concat();
            let mut parts = create_parts(model.method, model.target, &headers);
            let head = Head::parse(&mut parts, &create_domains()).unwrap();
            let expected_digest = checksums::ExpectedDigest::parse(&head.headers);
            let is_checked = check_headers(operation, &head).is_err()
                || EncryptionRequest::parse(&head.headers, true).is_err()
                || checksums::parse_algorithm_header(&head.headers).is_err()
                || !expected_digest.is_ok_and(|digest| digest.is_empty());
            let is_honored = HONORED_HEADERS.iter().any(|prefix| name.starts_with(prefix));
            assert!(is_checked || is_honored, "{operation} ignores {name}");
        }
    }
}

#[test]
fn unknown_parameter_refuses_a_mutation_and_leaves_a_read_unchanged() {
    let mut rng = StdRng::seed_from_u64(0);
    for model in list_model_operations().filter(|model| model.name != "WriteGetObjectResponse") {
        let name: String = (0..12).map(|_| rng.random_range('a'..='z')).collect();
        let separator = if model.target.contains('?') { '&' } else { '?' };
        let route_with = |name: &str| {
            route(
                model.method,
                &format!("{}{separator}{name}", model.target),
                &model.required_headers,
            )
        };
        let plain = route(model.method, model.target, &model.required_headers);
        let is_read = matches!(model.method, "GET" | "HEAD");
        assert_eq!(route_with(&name), if is_read { plain } else { Err(ErrorCode::NotImplemented) });
        assert_eq!(route_with(&format!("x-{name}")), plain, "{}", model.name);
    }
}

#[test]
fn any_key_survives_its_url_in_both_addressing_styles() {
    let mut rng = StdRng::seed_from_u64(0);
    let pieces = ["/", "..", "%", "+", " ", "?", "#", "é", "📷", "\0", "a", "%2F"];
    for _ in 0..2000 {
        let piece_count = rng.random_range(1..8);
        let key: String = (0..piece_count).map(|_| *pieces.choose(&mut rng).unwrap()).collect();
        let encoded_key = groupstore_s3_protocol::encode_key(&key);
        for (host, target) in [
            ("localhost:9000", format!("/a.b/{encoded_key}")),
            ("A.b.S3.amazonaws.com.:443", format!("/{encoded_key}")),
        ] {
            let mut parts = create_parts("GET", &target, &[("host", host)]);
            let head = Head::parse(&mut parts, &create_domains()).unwrap();
            assert_eq!((&*head.bucket, &*head.key), ("a.b", &*key));
            assert_eq!(head.format_object_url(true), format!("https://{host}{target}"));
        }
    }
}
