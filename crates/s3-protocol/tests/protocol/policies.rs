use groupstore_s3_protocol::policy::{Effect, Policy, Requester, Resource};
use groupstore_s3_protocol::{ErrorCode, Head, Operation};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::support::{create_domains, create_parts};

const PUBLIC_READ: &str =
    r#""Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "*""#;

fn parse_statement(members: &str) -> Result<Policy, ErrorCode> {
    let json = format!(r#"{{"Statement": {{{members}}}}}"#);
    Policy::parse(&json, "photos").map_err(|error| error.code())
}

fn is_read_allowed(policy: &Policy, key: &str, address: &str) -> bool {
    evaluate_read(policy, Resource::Exact(&format!("photos/{key}")), address) == Some(Effect::Allow)
}

fn evaluate_read(policy: &Policy, resource: Resource, address: &str) -> Option<Effect> {
    let mut parts = create_parts("GET", "/photos/key", &[]);
    let head = Head::parse(&mut parts, &create_domains()).unwrap();
    let address = address.parse().unwrap();
    let requester = Requester {
        identity: None,
        address,
        is_https: true,
        operation: Operation::GetObject,
        query: &head.query,
        headers: &head.headers,
        is_payload_header_signed: false,
        condition_results: &Default::default(),
    };
    policy.evaluate(requester, "s3:GetObject", resource, false)
}

#[test]
fn prefix_is_allowed_if_all_its_keys_are_and_denied_if_any_is() {
    // The pattern, and whether it matches some and all of the keys under `a/b`.
    for (pattern, matches_some, matches_all) in [
        ("*", true, true),
        ("?/b*", true, true),
        ("a/b", true, false),
        ("a/b?*", true, false),
        ("a/bc/*", true, false),
        ("*.jpg", true, false),
        ("a/", false, false),
        ("a/c*", false, false),
    ] {
        for (effect, element, is_expected) in [
            ("Allow", "Resource", matches_all),
            ("Deny", "Resource", matches_some),
            ("Allow", "NotResource", !matches_some),
            ("Deny", "NotResource", !matches_all),
        ] {
            let members = format!(
                r#""Effect": "{effect}", "Principal": "*", "Action": "s3:GetObject",
                   "{element}": "arn:aws:s3:::photos/{pattern}""#
            );
            let policy = parse_statement(&members).unwrap();
            let result = evaluate_read(&policy, Resource::Prefix("photos/a/b"), "127.0.0.1");
            assert_eq!(result.is_some(), is_expected, "{members}");
        }
    }
}

fn matches_by_definition(pattern: &[char], text: &[char]) -> bool {
    match (pattern, text) {
        (['*', rest @ ..], _) => (0..=text.len()).any(|x| matches_by_definition(rest, &text[x..])),
        ([expected, rest @ ..], [actual, tail @ ..]) => {
            (expected == actual || *expected == '?') && matches_by_definition(rest, tail)
        }
        _ => pattern.is_empty() && text.is_empty(),
    }
}

#[test]
fn wildcards_match_by_their_definition() {
    let mut rng = StdRng::seed_from_u64(0);
    let mut generate_text = || -> Vec<char> {
        let length = rng.random_range(0..7);
        (0..length).map(|_| *['*', '?', 'a', 'a', 'é'].choose(&mut rng).unwrap()).collect()
    };
    for _ in 0..500 {
        let pattern = generate_text();
        let resource =
            format!(r#""Resource": "arn:aws:s3:::photos/{}""#, String::from_iter(&pattern));
        let policy =
            parse_statement(&PUBLIC_READ.replace(r#""Resource": "*""#, &resource)).unwrap();
        for key in (0..20).map(|_| generate_text()) {
            let actual = is_read_allowed(&policy, &String::from_iter(&key), "::1");
            assert_eq!(actual, matches_by_definition(&pattern, &key), "{pattern:?} {key:?}");
        }
    }
}

#[test]
fn element_that_is_not_understood_is_refused() {
    let add_member = |member: &str| format!("{PUBLIC_READ}, {member}");
    for members in [
        add_member(r#""Conditions": {}"#),
        add_member(r#""Effect": "Deny""#),
        add_member(r#""NotAction": "s3:PutObject""#),
        add_member(r#""Condition": {"DateLessThan": {"aws:CurrentTime": "2030-01-01"}}"#),
        add_member(r#""Condition": {"ForAnyValue:StringLike": {"s3:prefix": "a"}}"#),
        add_member(r#""Condition": {"StringLike": {"s3:prefix": "${aws:username}/*"}}"#),
        add_member(r#""Condition": {"StringNotLike": {"s3:prefix": []}}"#),
        add_member(r#""Condition": {"IpAddress": {"aws:SourceIp": "10.0.0.0/33"}}"#),
        add_member(r#""Condition": {"Bool": {"aws:SecureTransport": "yes"}}"#),
        PUBLIC_READ.replace("GetObject", "GetObjects"),
        PUBLIC_READ.replace("Allow", "allow"),
        PUBLIC_READ.replace("Principal", "NotPrincipal"),
        PUBLIC_READ.replacen(r#""*""#, r#"{"AWS": "arn:aws:iam::123456789012:root"}"#, 1),
        PUBLIC_READ.replacen(r#""*""#, r#"{"AWS": "*", "Service": "cloudfront"}"#, 1),
        PUBLIC_READ.replace(r#""Resource": "*""#, r#""Resource": "arn:aws:s3:::videos/*""#),
    ] {
        assert_eq!(parse_statement(&members).err(), Some(ErrorCode::MalformedPolicy), "{members}");
    }
}

#[test]
fn repeated_operator_keeps_both_conditions() {
    let condition = r#""IpAddress": {"aws:SourceIp": "10.1.0.0/16"},
        "IpAddress": {"aws:SourceIp": "10.0.0.0/8"}"#;
    let policy =
        parse_statement(&format!(r#"{PUBLIC_READ}, "Condition": {{{condition}}}"#)).unwrap();
    assert!(is_read_allowed(&policy, "key", "::ffff:10.1.2.3"));
    assert!(!is_read_allowed(&policy, "key", "10.2.2.3"));
}

#[test]
fn only_a_narrow_address_range_makes_a_policy_private() {
    for (condition, expected) in [
        (r#""IpAddress": {"aws:SourceIp": "192.0.2.0/24"}"#, false),
        (r#""IpAddress": {"aws:SourceIp": ["192.0.2.0/24", "0.0.0.0/1"]}"#, true),
        (r#""NotIpAddress": {"aws:SourceIp": "192.0.2.0/24"}"#, true),
        (r#""StringLike": {"aws:Referer": "https://example.com/*"}"#, true),
    ] {
        let policy = parse_statement(&format!(r#"{PUBLIC_READ}, "Condition": {{{condition}}}"#));
        assert_eq!(policy.unwrap().is_public(), expected, "{condition}");
    }
}

#[test]
fn new_condition_that_can_match_nothing_is_refused() {
    for (operator, key, impossible_value, possible_value) in [
        ("StringEquals", "aws:SecureTransport", "False", "false"),
        ("StringEqualsIgnoreCase", "aws:SecureTransport", "no", "False"),
        ("Null", "aws:SecureTransport", "true", "false"),
        ("StringNotEquals", "aws:SourceIp", "10.0.0.0/8", "10.0.0.1"),
        ("StringEqualsIgnoreCase", "aws:SourceIp", "::FFFF:10.0.0.1", "FE80::1"),
        ("StringLike", "aws:SourceIp", "10.*/8", "10.*"),
        ("IpAddress", "aws:SourceIp", "::ffff:10.0.0.0/104", "::/0"),
        ("StringLike", "s3:x-amz-storage-class", "reduced*", "REDUCED*"),
        ("StringEquals", "s3:x-amz-storage-class", "glacier", "GLACIER"),
        ("StringLike", "s3:x-amz-acl", "Public*", "public*"),
        ("StringEquals", "s3:x-amz-metadata-directive", "copy", "COPY"),
        ("StringEquals", "s3:x-amz-server-side-encryption", "aes256", "aws:kms"),
        ("StringEquals", "s3:x-amz-content-sha256", "unsigned-payload", "UNSIGNED-PAYLOAD"),
        ("StringEquals", "aws:Referer", "", "https://example.com/"),
    ] {
        for value in [impossible_value, possible_value] {
            let condition = format!(r#""Condition": {{"{operator}": {{"{key}": "{value}"}}}}"#);
            let members = format!("{}, {condition}", PUBLIC_READ.replace("Get", "Put"));
            // A stored policy must still parse.
            let result = parse_statement(&members).unwrap().check_statements("photos", &[]);
            assert_eq!(result.is_ok(), value == possible_value, "{condition}");
        }
    }
}

#[test]
fn new_conditions_that_contradict_each_other_are_refused() {
    for (key, (first_operator, first_value), operator, contradiction, alternative) in [
        ("aws:SecureTransport", ("Bool", "true"), "StringEquals", "false", "true"),
        ("aws:SourceIp", ("IpAddress", "10.1.0.0/16"), "NotIpAddress", "10.0.0.0/8", "10.1.0.0/17"),
        ("aws:SourceIp", ("IpAddress", "10.0.0.0/8"), "IpAddress", "::/0", "10.9.9.9"),
        ("aws:SourceIp", ("NotIpAddress", "0.0.0.0/0"), "NotIpAddress", "::/0", "::/1"),
        ("aws:SourceIp", ("IpAddress", "10.0.0.0/8"), "StringEquals", "11.0.0.1", "10.0.0.1"),
        ("aws:Referer", ("StringEquals", "a"), "StringNotEquals", "a", "b"),
        ("aws:Referer", ("StringEquals", "ab"), "StringLike", "b*", "a*"),
        ("aws:Referer", ("StringLike", "ab*"), "StringNotLike", "a*", "ab?*"),
        ("aws:Referer", ("StringLike", "a*"), "Null", "true", "false"),
        ("aws:Referer", ("StringEqualsIgnoreCase", "a"), "StringNotEqualsIgnoreCase", "A", "b"),
        ("aws:Referer", ("StringLike", "a*"), "StringLike", "b*", "*b"),
        ("aws:UserAgent", ("StringLike", "*.jpg"), "StringLike", "*.png", "*.png*"),
        ("aws:UserAgent", ("StringLike", "a?*"), "StringNotLike", "??*", "???*"),
        ("aws:Referer", ("StringEqualsIgnoreCase", "ab"), "StringLike", "b*", "A*"),
        ("aws:Referer", ("StringEqualsIgnoreCase", "kb"), "StringLike", "x*", "\u{212a}*"),
        ("s3:x-amz-content-sha256", ("StringLike", "STR*"), "StringLike", "X*", "UNSIGNED-*"),
        ("aws:SourceIp", ("IpAddress", "10.0.0.0/8"), "StringLike", "192.168.*", "*.168.*"),
        ("aws:SourceIp", ("IpAddress", "10.0.0.0/25"), "StringLike", "*.128", "*.127"),
        ("aws:SourceIp", ("IpAddress", "10.0.0.0/8"), "StringNotLike", "10.*", "10.1*"),
        ("aws:SourceIp", ("NotIpAddress", "10.0.0.0/8"), "StringLike", "10.*", "255.255.255.25?"),
        ("aws:SourceIp", ("NotIpAddress", "0.0.0.0/0"), "StringLike", "*.*", "ffff:*"),
        ("aws:SourceIp", ("IpAddress", "2001:db8::/32"), "StringLike", "2001:db9:*", "*::1"),
        ("aws:SourceIp", ("IpAddress", "0.0.0.0/0"), "StringLike", "*:*", "*.255"),
        ("aws:SourceIp", ("IpAddress", "::/0"), "StringLike", "*.*", "*:*"),
        ("s3:x-amz-acl", ("StringLike", "public*"), "StringLike", "private*", "*write"),
    ] {
        for value in [contradiction, alternative] {
            let condition = format!(
                r#""Condition": {{"{first_operator}": {{"{key}": "{first_value}"}},
                "{operator}": {{"{key}": "{value}"}}}}"#
            );
            let members = format!("{}, {condition}", PUBLIC_READ.replace("Get", "Put"));
            let result = parse_statement(&members).unwrap().check_statements("photos", &[]);
            assert_eq!(result.is_ok(), value == alternative, "{condition}");
        }
    }
}

#[test]
fn operator_without_keys_is_refused_and_permits_nothing_if_stored() {
    for (effect, expected) in [("Allow", None), ("Deny", Some(Effect::Deny))] {
        let members = PUBLIC_READ.replace("Allow", effect) + r#", "Condition": {"IpAdress": {}}"#;
        let policy = parse_statement(&members).unwrap();
        assert!(policy.check_statements("photos", &[]).is_err());
        assert_eq!(evaluate_read(&policy, Resource::Exact("photos/key"), "::1"), expected);
    }
}
