//! The cluster secret, from which internal authentication and mutual TLS derive.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use groupstore_rpc::{Client, ClusterSecret};
use groupstore_runtime::Environment;
use groupstore_tls::{InternalNetwork, InternalTlsMode};

use crate::secret_file::{read_secret_file, write_secret_file};

#[derive(clap::Args)]
pub struct SecretOptions {
    /// The cluster's secret, from `groupstore cluster create-secret`
    #[arg(long, value_name = "FILE", env = "GROUPSTORE_SECRET_FILE")]
    pub secret_file: PathBuf,
    /// When internal traffic is encrypted; a connection uses TLS if either end requires it
    #[arg(long, value_name = "MODE", value_enum, default_value_t, env = "GROUPSTORE_INTERNAL_TLS")]
    internal_tls: InternalTlsMode,
}

impl From<PathBuf> for SecretOptions {
    fn from(secret_file: PathBuf) -> Self {
        Self { secret_file, internal_tls: InternalTlsMode::default() }
    }
}

impl SecretOptions {
    pub fn create_client(&self) -> anyhow::Result<Client> {
        let secret: ClusterSecret = read_secret_file(&self.secret_file)?;
        let mut environment = Environment::new_production();
        environment.network = Arc::new(InternalNetwork::new(
            environment.network,
            self.internal_tls,
            &secret.derive_authority_seed(),
        )?);
        Ok(Client::new(environment, secret))
    }
}

#[derive(clap::Args)]
pub struct CreateSecretOptions {
    /// Where to write the secret; copy this one file to every machine of the cluster
    #[arg(long, value_name = "FILE", env = "GROUPSTORE_SECRET_FILE")]
    secret_file: PathBuf,
    /// Replace the key in an existing file, and keep the old one in FILE.old-N; all nodes must then restart with the new one
    #[arg(long)]
    rotate: bool,
}

/// An earlier rotation may not be installed yet, so its old secret may still be the running one.
fn find_unused_old_path(path: &Path) -> anyhow::Result<PathBuf> {
    let mut number = 1;
    loop {
        let old_path = path.with_added_extension(format!("old-{number}"));
        if !old_path.try_exists()? {
            return Ok(old_path);
        }
        number += 1;
    }
}

impl CreateSecretOptions {
    pub fn run(self) -> anyhow::Result<()> {
        let path = self.secret_file;
        let environment = Environment::new_production();
        let secret = if self.rotate {
            let mut secret: ClusterSecret = read_secret_file(&path)?;
            let old_path = find_unused_old_path(&path)?;
            write_secret_file(&old_path, &secret)?;
            println!(
                "The old secret is in {}. Commands need it until the nodes have restarted; delete \
                 it then.",
                old_path.display()
            );
            secret.rotate_key(&environment);
            secret
        } else {
            anyhow::ensure!(!path.try_exists()?, "{} already exists", path.display());
            ClusterSecret::generate(&environment)
        };
        write_secret_file(&path, &secret)?;
        println!("Wrote {}. Copy it to every machine, and keep an offline copy.", path.display());
        Ok(())
    }
}
