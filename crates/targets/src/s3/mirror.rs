//! The index archive's mirror, under a prefix of a bucket.

use std::io;
use std::ops::Range;

use async_trait::async_trait;
use aws_sdk_s3::Client;
use aws_sdk_s3::error::{ConnectorError, ProvideErrorMetadata, SdkError};
use base64_simd::STANDARD;
use groupstore_archive::MirrorTarget;
use groupstore_feed::Target;
use hyper::body::Bytes;
use md5::{Digest, Md5};

use super::sdk::{MAX_RESPONSE_BYTES, create_client, run_plain_request};

pub struct S3MirrorTarget {
    client: Client,
    bucket_name: String,
    /// Empty, or ends with a slash.
    key_prefix: String,
}

impl S3MirrorTarget {
    pub fn new(target: &Target, bucket_name: &str, prefix: &str) -> Self {
        let key_prefix = if prefix.is_empty() { String::new() } else { format!("{prefix}/") };
        Self { client: create_client(target), bucket_name: bucket_name.into(), key_prefix }
    }

    fn format_key(&self, key: &str) -> String {
        format!("{}{key}", self.key_prefix)
    }

    async fn check_versioning(&self) -> io::Result<()> {
        let request = self.client.get_bucket_versioning().bucket(&self.bucket_name);
        match run_plain_request("GetBucketVersioning", 0, request.send()).await?.status {
            None => Ok(()),
            Some(_) => Err(io::Error::other(
                "the bucket has versioning, which would keep erased rows; use a bucket without it",
            )),
        }
    }
}

#[async_trait]
impl MirrorTarget for S3MirrorTarget {
    /// A listing precedes the first write, and the end of each erasure.
    async fn list_objects(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.check_versioning().await?;
        let prefix = self.format_key(prefix) + "/";
        let request = self.client.list_objects_v2().bucket(&self.bucket_name).prefix(&prefix);
        let mut pages = request.into_paginator().send();
        let mut names = Vec::new();
        while let Some(page) = run_plain_request("ListObjectsV2", 0, pages.try_next()).await? {
            let objects = page.contents().iter();
            names.extend(
                objects.filter_map(|object| object.key()?.strip_prefix(&prefix)).map(String::from),
            );
        }
        Ok(names)
    }

    async fn read_object(&self, key: &str, range: Range<u64>) -> io::Result<Bytes> {
        let mut buffer = Vec::new();
        for offset in range.clone().step_by(MAX_RESPONSE_BYTES) {
            let length = (range.end - offset).min(MAX_RESPONSE_BYTES as u64);
            let request = (self.client.get_object().bucket(&self.bucket_name))
                .key(self.format_key(key))
                .range(format!("bytes={offset}-{}", offset + length - 1));
            let read = async {
                let body = match request.send().await {
                    Err(error) if error.code() == Some("InvalidRange") => return Ok(Vec::new()),
                    result => result?.body.collect().await,
                };
                let convert_error = |error| ConnectorError::io(Box::new(error));
                Ok(body.map_err(convert_error).map_err(SdkError::dispatch_failure)?.to_vec())
            };
            buffer.extend(run_plain_request("GetObject", length, read).await?);
        }
        Ok(buffer.into())
    }

    async fn write_object(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        let byte_count = bytes.len() as u64;
        let request = (self.client.put_object().bucket(&self.bucket_name))
            .key(self.format_key(key))
            .content_md5(STANDARD.encode_to_string(Md5::digest(&bytes)))
            .body(bytes.into());
        run_plain_request("PutObject", byte_count, request.send()).await.map(drop)
    }

    async fn remove_object(&self, key: &str) -> io::Result<()> {
        let request =
            self.client.delete_object().bucket(&self.bucket_name).key(self.format_key(key));
        run_plain_request("DeleteObject", 0, request.send()).await.map(drop)
    }
}
