//! Decides whether a request may run.

use std::sync::Arc;

use async_trait::async_trait;
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{S3Auth, SecretKey};
use s3s::{S3Result, s3_error};

use super::headers::reject_unsupported;
use crate::Catalog;

pub struct Authenticator(pub Arc<Catalog>);

#[async_trait]
impl S3Auth for Authenticator {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        match self.0.find_credential(access_key).await? {
            Some(credential) => Ok(credential.secret_key.as_str().into()),
            None => Err(s3_error!(InvalidAccessKeyId, "The access key does not exist.")),
        }
    }
}

pub struct AccessCheck;

#[async_trait]
impl S3Access for AccessCheck {
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result<()> {
        if context.credentials().is_none() {
            return Err(s3_error!(AccessDenied, "Anonymous access is not allowed."));
        }
        if context.s3_op().name() == "PostObject" {
            return Err(s3_error!(NotImplemented, "PostObject is not supported."));
        }
        reject_unsupported(context.headers(), context.uri())
    }
}
