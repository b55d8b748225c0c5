//! A bucket policy allows an anonymous request from anywhere only if it counts as public.

#![no_main]

#[allow(dead_code)]
#[path = "../../tests/protocol/support.rs"]
mod support;

use groupstore_s3_protocol::policy::{Effect, Policy, Requester, Resource};
use groupstore_s3_protocol::{Head, Operation};

libfuzzer_sys::fuzz_target!(|input: &str| {
    let statement = r#""Effect":"Allow","Principal":"*","Action":"s3:*","Resource":"*""#;
    let mut parts = support::create_parts("GET", "/photos?prefix=a", &[]);
    let head = Head::parse(&mut parts, &support::create_domains()).unwrap();
    for json in [
        input.into(),
        format!(r#"{{"Statement":{{{input}}}}}"#),
        format!(r#"{{"Statement":{{{statement},"Condition":{{{input}}}}}}}"#),
    ] {
        let Ok(policy) = Policy::parse(&json, "photos") else { continue };
        let is_open = (0..=255).all(|octet| {
            let address = [octet, 1, 2, 3].into();
            let requester = Requester {
                identity: None,
                address,
                is_https: true,
                operation: Operation::ListObjects,
                query: &head.query,
                headers: &head.headers,
                is_payload_header_signed: false,
                condition_results: &Default::default(),
            };
            let mut effects = ["s3:GetObject", "s3:ListBucket"]
                .into_iter()
                .map(|action| policy.evaluate(requester, action, Resource::Exact("photos/a"), false));
            effects.any(|effect| effect == Some(Effect::Allow))
        });
        assert!(!is_open || policy.is_public());
    }
});
