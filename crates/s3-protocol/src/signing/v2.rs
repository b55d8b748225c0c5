//! AWS Signature Version 2, in a header or a presigned URL.

use hmac::{Hmac, Mac};
use http::header;
use sha1::Sha1;

use super::{
    CLOUDFRONT_ID_HEADER, DATE_HEADER, Mechanism, Proof, check_clock_skew, check_expiry,
    create_mismatch, start_hmac,
};
use crate::headers::get_text;
use crate::query::Parameter;
use crate::timestamps::parse_date;
use crate::{Head, S3Result, s3_error};

pub(super) const SIGNATURE_PARAMETER: &str = "Signature";
/// The query parameters that are signed, beside those that start with `response-`.
#[rustfmt::skip]
const SUBRESOURCES: &[&str] = &[
    "accelerate", "acl", "analytics", "cors", "defaultObjectAcl", "delete", "inventory",
    "lifecycle", "location", "logging", "metrics", "notification", "object-lock", "partNumber",
    "policy", "replication", "requestPayment", "restore", "select", "select-type", "storageClass",
    "tagging", "torrent", "uploadId", "uploads", "versionId", "versioning", "versions", "website",
];

pub struct SignatureV2<'a> {
    pub(super) access_key: &'a str,
    signature: &'a str,
    /// The line of the string to sign that holds `Date` or `Expires`.
    date_line: &'a str,
    /// `None` in a presigned URL.
    signed_unix_seconds: Option<u64>,
}

/// Returns the decoded signature.
pub fn verify_message(secret_key: &str, message: &[u8], signature: &str) -> S3Result<Vec<u8>> {
    let signature = base64_simd::STANDARD.decode_to_vec(signature).unwrap_or_default();
    let hmac = start_hmac::<Hmac<Sha1>>(secret_key.as_bytes()).chain_update(message);
    hmac.verify_slice(&signature).map(|()| signature).map_err(|_| create_mismatch())
}

impl<'a> SignatureV2<'a> {
    /// `fields` follows `AWS ` in the `Authorization` header.
    pub(super) fn parse_header(head: &'a Head, fields: &'a str, now: u64) -> S3Result<Self> {
        let (access_key, signature) = fields
            .split_once(':')
            .ok_or_else(|| s3_error!(InvalidArgument, "The Authorization header is malformed."))?;
        let amz_date = get_text(&head.headers, DATE_HEADER);
        let date = get_text(&head.headers, header::DATE).filter(|_| amz_date.is_none());
        let unix_seconds = (amz_date.or(date).and_then(parse_date))
            .ok_or_else(|| s3_error!(AccessDenied, "A valid Date or x-amz-date is required."))?;
        check_clock_skew(now.abs_diff(unix_seconds))?;
        let date_line = date.unwrap_or_default();
        Ok(Self { access_key, signature, date_line, signed_unix_seconds: Some(unix_seconds) })
    }

    pub(super) fn parse_query(head: &'a Head, now: u64) -> S3Result<Self> {
        let date_line = head.query.get_text("Expires")?;
        check_expiry(date_line.parse().unwrap_or(0), now)?;
        Ok(Self {
            access_key: head.query.get_text("AWSAccessKeyId")?,
            signature: head.query.get_text(SIGNATURE_PARAMETER)?,
            date_line,
            signed_unix_seconds: None,
        })
    }

    pub(super) fn verify(&self, head: &Head, secret_key: &str) -> S3Result<Proof> {
        let header_lines = self.format_header_lines(head);
        let subresources = format_subresources(head)?;
        let verify_resource = |resource: &str| {
            let message = [&header_lines, resource.as_bytes(), &subresources].concat();
            verify_message(secret_key, &message, self.signature)
        };
        let path = head.encoded_path;
        let signature = if head.is_bucket_in_host {
            verify_resource(&format!("/{}{path}", head.bucket))
        } else if head.key.is_empty() && !path.ends_with('/') {
            // botocore sends `/BUCKET` but signs `/BUCKET/`, and other clients sign what they send.
            verify_resource(path).or_else(|_| verify_resource(&format!("{path}/")))
        } else {
            verify_resource(path)
        }?;
        let Self { signed_unix_seconds, .. } = *self;
        let mechanism = match signed_unix_seconds {
            Some(_) => Mechanism::HeaderV2,
            None => Mechanism::PresignedV2,
        };
        Ok(Proof { signed_unix_seconds, ..Proof::new(mechanism, &signature) })
    }

    /// The string to sign, up to its resource.
    fn format_header_lines(&self, head: &Head) -> Vec<u8> {
        let join_values = |name: &str| {
            let values = head.headers.get_all(name).iter();
            values.map(|value| value.as_bytes().trim_ascii()).collect::<Vec<_>>().join(&b',')
        };
        let mut lines = vec![
            head.method.as_str().into(),
            join_values("content-md5"),
            join_values("content-type"),
            self.date_line.into(),
        ];
        let names = head.headers.keys().map(|name| name.as_str());
        let mut names: Vec<_> = names
            .filter(|name| name.starts_with("x-amz-") && *name != CLOUDFRONT_ID_HEADER)
            .collect();
        names.sort_unstable();
        lines.extend(names.iter().map(|name| [name.as_bytes(), &join_values(name)].join(&b':')));
        lines.push(Vec::new());
        lines.join(&b'\n')
    }
}

/// Also refuses the parameters that would change a request without being signed.
fn format_subresources(head: &Head) -> S3Result<Vec<u8>> {
    let mut signed_parameters = Vec::new();
    for parameter @ Parameter { name, value } in head.query.list_parameters() {
        if name.eq_ignore_ascii_case("idempotency-key") {
            return Err(s3_error!(
                InvalidRequest,
                "SigV2 does not sign the Idempotency-Key parameter. Use SigV4."
            ));
        }
        let is_subresource = SUBRESOURCES.contains(&&**name);
        if is_subresource || name.starts_with("response-") {
            // The string to sign has decoded names and values, so a separator in either could stand
            // for other parameters.
            if name.contains(['=', '&']) {
                return Err(s3_error!(InvalidArgument, "SigV2 cannot sign a name with = or &."));
            }
            let mut suffixes = value.split(|byte| *byte == b'&').skip(1);
            if suffixes.any(|suffix| is_subresource || starts_with_signed_name(suffix)) {
                return Err(s3_error!(InvalidArgument, "SigV2 cannot sign this {name}: it has &."));
            }
            signed_parameters.push(parameter);
        }
    }
    signed_parameters.sort_by_key(|parameter| &parameter.name);
    let mut text = Vec::new();
    for Parameter { name, value } in signed_parameters {
        text.push(if text.is_empty() { b'?' } else { b'&' });
        text.extend_from_slice(name.as_bytes());
        text.extend((!value.is_empty()).then_some(b'='));
        text.extend_from_slice(value);
    }
    Ok(text)
}

fn starts_with_signed_name(text: &[u8]) -> bool {
    let name = text.split(|byte| *byte == b'=').next().unwrap_or_default();
    name.starts_with(b"response-") || SUBRESOURCES.iter().any(|other| other.as_bytes() == name)
}
