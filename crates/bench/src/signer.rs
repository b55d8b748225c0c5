//! AWS Signature Version 4, with the signing key cached between requests.

use std::fmt::{Display, Write};

use hmac::{Hmac, KeyInit, Mac};
use http::{HeaderValue, Request};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::json;
use sha2::{Digest, Sha256};
use time::UtcDateTime;
use time::macros::format_description;

use crate::client::Target;

fn compute_hmac(key: &[u8], message: &str) -> Vec<u8> {
    let hmac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC accepts any key length");
    hmac.chain_update(message).finalize().into_bytes().to_vec()
}

/// The canonical encoding of a query parameter's value.
pub fn encode_component(text: &str) -> impl Display {
    const ENCODED_BYTES: &AsciiSet =
        &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
    utf8_percent_encode(text, ENCODED_BYTES)
}

#[derive(Default)]
pub struct Signer {
    unix_second: i64,
    timestamp: String,
    scope: String,
    signing_key: Vec<u8>,
}

impl Signer {
    /// Signs every header of `request`, whose path and query must already be canonical.
    pub fn sign_request<B>(
        &mut self,
        target: &Target,
        request: &mut Request<B>,
        payload_hash: &str,
    ) -> anyhow::Result<()> {
        self.refresh_key(target)?;
        request.headers_mut().insert("x-amz-date", HeaderValue::from_str(&self.timestamp)?);
        request.headers_mut().insert("x-amz-content-sha256", HeaderValue::from_str(payload_hash)?);
        let mut headers: Vec<_> =
            request.headers().iter().map(|(name, value)| (name.as_str(), value)).collect();
        headers.sort_unstable();
        let header_names = headers.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(";");

        let mut canonical = String::with_capacity(512);
        let uri = request.uri();
        writeln!(
            canonical,
            "{}\n{}\n{}",
            request.method(),
            uri.path(),
            uri.query().unwrap_or_default()
        )?;
        for (name, value) in headers {
            writeln!(canonical, "{name}:{}", value.to_str()?)?;
        }
        write!(canonical, "\n{header_names}\n{payload_hash}")?;
        let Self { timestamp, scope, .. } = &self;
        let message = format!(
            "AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{}",
            hex::encode(Sha256::digest(canonical))
        );
        let authorization = format!(
            "AWS4-HMAC-SHA256 Credential={}/{scope}, SignedHeaders={header_names}, Signature={}",
            target.access_key,
            hex::encode(compute_hmac(&self.signing_key, &message))
        );
        request.headers_mut().insert(http::header::AUTHORIZATION, authorization.try_into()?);
        Ok(())
    }

    /// Returns the names and values of the fields of a form that uploads `key` to `bucket`.
    pub fn sign_form(
        &mut self,
        target: &Target,
        bucket: &str,
        key: &str,
    ) -> anyhow::Result<Vec<(&'static str, String)>> {
        self.refresh_key(target)?;
        let mut fields = vec![
            ("key", key.into()),
            ("x-amz-algorithm", "AWS4-HMAC-SHA256".into()),
            ("x-amz-credential", format!("{}/{}", target.access_key, self.scope)),
            ("x-amz-date", self.timestamp.clone()),
        ];
        let mut conditions =
            Vec::from_iter(fields.iter().map(|(name, value)| json!({*name: value})));
        conditions.push(json!({"bucket": bucket}));
        let expiration = (UtcDateTime::now() + time::Duration::HOUR)
            .format(format_description!("[year]-[month]-[day]T[hour]:[minute]:[second]Z"))?;
        let policy = json!({"expiration": expiration, "conditions": conditions}).to_string();
        let policy = base64_simd::STANDARD.encode_to_string(policy);
        fields.push(("x-amz-signature", hex::encode(compute_hmac(&self.signing_key, &policy))));
        fields.push(("policy", policy));
        Ok(fields)
    }

    fn refresh_key(&mut self, target: &Target) -> anyhow::Result<()> {
        let now = UtcDateTime::now();
        if std::mem::replace(&mut self.unix_second, now.unix_timestamp()) != self.unix_second {
            self.timestamp =
                now.format(format_description!("[year][month][day]T[hour][minute][second]Z"))?;
        }
        if !self.scope.starts_with(&self.timestamp[..8]) {
            self.scope = format!("{}/{}/s3/aws4_request", &self.timestamp[..8], target.region);
            let root_key = format!("AWS4{}", target.secret_key).into_bytes();
            self.signing_key =
                self.scope.split('/').fold(root_key, |key, part| compute_hmac(&key, part));
        }
        Ok(())
    }
}
