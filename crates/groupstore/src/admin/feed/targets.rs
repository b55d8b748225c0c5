//! Defines, lists and deletes targets.

use std::path::PathBuf;

use anyhow::Context;
use groupstore_controller::catalog::{BucketSummary, Query};
use groupstore_feed::{Subscription, SubscriptionKind, TARGET_ARN_PREFIX, Target, TargetProtocol};
use groupstore_targets::{check_target, describe_url};
use serde_json::{Value, json};

use super::FeedClient;
use crate::secret_file::{read_secret_file, read_text_file};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("endpoint").required(true))]
pub struct TargetOptions {
    /// Up to 63 ASCII letters, digits, dots, hyphens and underscores
    #[arg(value_parser = parse_target_name)]
    name: String,
    /// Where to POST events
    #[arg(long, value_name = "URL", group = "endpoint")]
    webhook: Option<String>,
    /// A file with that URL, if its path or query is a secret
    #[arg(long, value_name = "FILE", group = "endpoint", conflicts_with_all = ["credential_file", "region"])]
    webhook_file: Option<PathBuf>,
    /// A file with the value of the webhook's Authorization header, such as "Bearer TOKEN"
    #[arg(long, value_name = "FILE", conflicts_with = "s3_endpoint")]
    authorization_file: Option<PathBuf>,
    /// The S3 endpoint to replicate to, without a bucket
    #[arg(long, value_name = "URL", group = "endpoint", requires = "credential_file")]
    s3_endpoint: Option<String>,
    /// A JSON file with the endpoint's access_key and secret_key
    #[arg(long, value_name = "FILE", conflicts_with = "webhook")]
    credential_file: Option<PathBuf>,
    /// The endpoint's region
    #[arg(long, default_value = "us-east-1", conflicts_with = "webhook", value_parser = parse_target_name)]
    region: String,
    /// Trust the PEM certificates in this file, instead of the system's
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

fn parse_target_name(text: &str) -> Result<String, &'static str> {
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    let is_valid = (1..=63).contains(&text.len()) && text.bytes().all(is_name_byte);
    is_valid
        .then(|| text.into())
        .ok_or("expected 1 to 63 ASCII letters, digits or characters of \".-_\"")
}

impl TargetOptions {
    fn create_target(self) -> anyhow::Result<Target> {
        let protocol = match &self.credential_file {
            Some(path) => {
                TargetProtocol::S3 { region: self.region, credential: read_secret_file(path)? }
            }
            None => TargetProtocol::Webhook {
                authorization: read_text_file(self.authorization_file.as_deref())?,
            },
        };
        let target = Target {
            name: self.name,
            url: read_text_file(self.webhook_file.as_deref())?
                .or(self.webhook)
                .or(self.s3_endpoint)
                .context("set --webhook or --s3-endpoint")?,
            ca_certificates: read_text_file(self.ca_file.as_deref())?,
            protocol,
        };
        check_target(&target).map_err(anyhow::Error::msg)?;
        Ok(target)
    }
}

pub fn describe_subscription(subscription: &Subscription) -> Value {
    let mut description =
        json!({ "bucket": subscription.bucket_name, "target": subscription.target_name });
    if let SubscriptionKind::Replication(rule) = &subscription.kind {
        description["target_bucket"] = rule.target_bucket.clone().into();
        description["replicates_deletions"] = rule.replicates_deletions.into();
    }
    description
}

fn describe_target(target: &Target) -> Value {
    let mut description = match &target.protocol {
        TargetProtocol::Webhook { authorization } => json!({
            "kind": "webhook",
            "arn": format!("{TARGET_ARN_PREFIX}{}", target.name),
            "has_authorization": authorization.is_some(),
        }),
        TargetProtocol::S3 { region, credential } => {
            json!({ "kind": "s3", "region": region, "access_key": credential.access_key })
        }
    };
    description["name"] = target.name.clone().into();
    description["url"] = describe_url(&target.url).into();
    description
}

impl FeedClient {
    pub(super) async fn create_target(
        &self,
        options: TargetOptions,
        replaces: bool,
    ) -> anyhow::Result<Value> {
        let target = options.create_target()?;
        self.subscriptions.create_target(target.clone(), replaces).await?;
        Ok(describe_target(&target))
    }

    pub(super) async fn list_targets(&self) -> anyhow::Result<Value> {
        let settings = self.subscriptions.fetch_settings().await?;
        Ok(Value::from_iter(settings.targets.iter().map(|target| {
            let users = settings.subscriptions.iter().filter(|x| x.target_name == target.name);
            let mut description = describe_target(target);
            description["buckets"] = users.map(describe_subscription).collect();
            description
        })))
    }

    pub(super) async fn delete_target(&self, name: &str) -> anyhow::Result<Value> {
        let settings = self.subscriptions.fetch_settings().await?;
        let target = settings
            .find_target(name)
            .with_context(|| format!("target={name:?} does not exist"))?;
        let buckets: Vec<BucketSummary> = self.query_catalog(Query::ListBuckets).await?;
        // A bucket that `settings` does not know may be newer than `buckets`.
        let is_deleted = |id| {
            settings.list_subscriptions(id).next().is_some() && buckets.iter().all(|x| x.id != id)
        };
        self.subscriptions.delete_target(name, is_deleted).await?;
        Ok(describe_target(target))
    }
}
