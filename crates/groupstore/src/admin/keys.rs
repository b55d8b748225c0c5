//! Manages access keys. Every command prints JSON.

use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use groupstore_controller::catalog::{self, AccessKey, Credential, Grant, Permission};
use groupstore_controller::{ControllerClient, protocol};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::ClusterOptions;
use crate::secret_file::read_secret_file;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_OVERLAP: Duration = Duration::from_hours(365 * 24);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create an S3 access key, and print its secret once
    #[command(group = clap::ArgGroup::new("scope").required(true).multiple(true))]
    CreateKey {
        /// A label, such as the application that uses the key
        name: String,
        /// Permit getting and listing objects; repeatable, and BUCKET may be *
        #[arg(long, value_name = "BUCKET[/PREFIX]", group = "scope")]
        #[arg(value_parser = |scope: &str| parse_grant(Permission::Read, scope))]
        read: Vec<Grant>,
        /// Permit creating, tagging and deleting objects; repeatable, and BUCKET may be *
        #[arg(long, value_name = "BUCKET[/PREFIX]", group = "scope")]
        #[arg(value_parser = |scope: &str| parse_grant(Permission::Write, scope))]
        write: Vec<Grant>,
        /// Permit reading, writing and replicating from another site; repeatable, and BUCKET may be *
        #[arg(long, value_name = "BUCKET[/PREFIX]", group = "scope")]
        #[arg(value_parser = |scope: &str| parse_grant(Permission::Replicate, scope))]
        replicate: Vec<Grant>,
        /// Permit erasing and undeleting all versions under a prefix; repeatable, and BUCKET may be *
        #[arg(long, value_name = "BUCKET[/PREFIX]", group = "scope")]
        #[arg(value_parser = |scope: &str| parse_grant(Permission::Erase, scope))]
        erase: Vec<Grant>,
        /// Permit everything, including creating, configuring and deleting buckets
        #[arg(long, group = "scope", conflicts_with_all = ["read", "write", "replicate", "erase"])]
        admin: bool,
        /// Import the access_key and secret_key in this JSON file instead of generating them
        #[arg(long, value_name = "FILE")]
        import: Option<PathBuf>,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// List the S3 access keys, without their secrets
    ListKeys(ClusterOptions),
    /// Replace an S3 access key with a new one of the same scope
    RotateKey {
        access_key: String,
        /// How long the old key stays valid
        #[arg(long, value_name = "DURATION", default_value = "24h")]
        overlap: humantime::Duration,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Permanently disable an S3 access key and the URLs that it signed, and wait until no gateway
    /// accepts it
    RevokeKey {
        access_key: String,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
}

fn parse_grant(permission: Permission, scope: &str) -> anyhow::Result<Grant> {
    let (bucket, prefix) = scope.split_once('/').unwrap_or((scope, ""));
    let is_name_byte = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'.' | b'-');
    let is_bucket_name = (3..=63).contains(&bucket.len()) && bucket.bytes().all(is_name_byte);
    ensure!(bucket == "*" || is_bucket_name, "bucket={bucket:?} is neither a bucket name nor *");
    ensure!(!prefix.ends_with('*'), "prefix={prefix:?} is matched literally; omit the final *");
    Ok(Grant { permission, bucket: bucket.into(), prefix: prefix.into() })
}

/// Reads a credential that another store issued.
fn read_credential(path: &Path) -> anyhow::Result<Credential> {
    let credential: Credential = read_secret_file(path)?;
    let Credential { access_key, secret_key } = &credential;
    // Other punctuation separates the fields of an Authorization header, or is altered in URLs.
    let is_key_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte);
    ensure!(
        (3..=128).contains(&access_key.len()) && access_key.bytes().all(is_key_byte),
        "access_key in {} must be 3 to 128 ASCII letters, digits or characters of \"-_.@\"",
        path.display()
    );
    ensure!(
        (8..=128).contains(&secret_key.len()) && secret_key.trim() == secret_key,
        "secret_key in {} must be 8 to 128 bytes, without white space at either end",
        path.display()
    );
    Ok(credential)
}

struct KeyClient(ControllerClient);

impl KeyClient {
    async fn run_command(&self, command: catalog::Command) -> anyhow::Result<AccessKey> {
        let command = protocol::Command::Catalog(command);
        Ok(self.0.run_command(&command, Instant::now() + REQUEST_TIMEOUT).await?)
    }

    async fn run_query<R: DeserializeOwned>(&self, query: catalog::Query) -> anyhow::Result<R> {
        let query = protocol::Query::Catalog(query);
        Ok(self.0.run_query(&query, Instant::now() + REQUEST_TIMEOUT).await?)
    }

    /// Returns once every gateway has the new expiry of `key`, or has stopped using its cache.
    async fn wait_for_gateways(&self, key: &AccessKey) -> anyhow::Result<()> {
        self.0.wait_for_gateway_caches(Instant::now() + REQUEST_TIMEOUT).await.with_context(|| {
            let access_key = &key.credential.access_key;
            format!(
                "the expiry of access_key={access_key:?} is stored, but a gateway that is cut off \
                 from the controller may still accept the key; run revoke-key when the index \
                 nodes are back or replaced"
            )
        })
    }

    fn describe_key(&self, key: &AccessKey) -> Value {
        let format_time = |unix_ms| {
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms))
                .to_string()
        };
        json!({
            "access_key": key.credential.access_key,
            "name": key.name,
            "is_active": !key.is_expired(self.0.rpc_client().environment()),
            "is_admin": key.is_admin,
            "grants": key.grants,
            "expires": key.expires_unix_ms.filter(|unix_ms| *unix_ms > 0).map(format_time),
        })
    }

    /// Prints the secret only if it is generated here.
    async fn create_key(
        &self,
        name: String,
        is_admin: bool,
        grants: Vec<Grant>,
        imported: Option<Credential>,
    ) -> anyhow::Result<()> {
        let is_generated = imported.is_none();
        let credential =
            imported.unwrap_or_else(|| Credential::generate(self.0.rpc_client().environment()));
        let key = AccessKey { credential, name, is_admin, grants, expires_unix_ms: None };
        // The controller leaves an existing key unchanged, and returns it.
        let stored_key = self.run_command(catalog::Command::CreateKey(key.clone())).await?;
        ensure!(
            stored_key == key,
            "access_key={:?} already exists with another secret, name or scope, or was rotated or \
             revoked; it is unchanged",
            key.credential.access_key
        );
        let mut description = self.describe_key(&key);
        if is_generated {
            description["secret_key"] = key.credential.secret_key.into();
        }
        println!("{description:#}");
        Ok(())
    }
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        let (Self::CreateKey { cluster, .. }
        | Self::ListKeys(cluster)
        | Self::RotateKey { cluster, .. }
        | Self::RevokeKey { cluster, .. }) = &self;
        let client = KeyClient(cluster.connect().await?.0);
        match self {
            Self::CreateKey { name, read, write, replicate, erase, admin, import, .. } => {
                let imported = import.as_deref().map(read_credential).transpose()?;
                let grants = [read, write, replicate, erase].concat();
                client.create_key(name, admin, grants, imported).await?;
            }
            Self::ListKeys(_) => {
                let keys: Vec<AccessKey> = client.run_query(catalog::Query::ListKeys).await?;
                println!("{:#}", Value::from_iter(keys.iter().map(|key| client.describe_key(key))));
            }
            Self::RotateKey { access_key, overlap, .. } => {
                ensure!(*overlap <= MAX_OVERLAP, "overlap={overlap} exceeds 365 days");
                let (_, key): (u64, Option<AccessKey>) =
                    client.run_query(catalog::Query::GetKey(access_key.clone())).await?;
                let key =
                    key.with_context(|| format!("access_key={access_key:?} does not exist"))?;
                client.create_key(key.name, key.is_admin, key.grants, None).await?;
                let sent_unix_ms = client.0.rpc_client().environment().system.get_unix_time_ms();
                let delay_ms = overlap.as_millis() as u64;
                let command = match delay_ms {
                    // A revocation depends on no clock.
                    0 => catalog::Command::ExpireKey { access_key, expires_unix_ms: 0 },
                    _ => catalog::Command::ExpireKeyAfter { access_key, sent_unix_ms, delay_ms },
                };
                let old_key = client.run_command(command).await?;
                if *overlap < catalog::CACHE_LEASE {
                    client.wait_for_gateways(&old_key).await?;
                }
            }
            Self::RevokeKey { access_key, .. } => {
                let command = catalog::Command::ExpireKey { access_key, expires_unix_ms: 0 };
                let key = client.run_command(command).await?;
                client.wait_for_gateways(&key).await?;
                println!("{:#}", client.describe_key(&key));
            }
        }
        Ok(())
    }
}
