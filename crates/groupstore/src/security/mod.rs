//! The cluster's secrets.

use std::path::PathBuf;

use groupstore_rpc::{Client, ClusterSecret};
use groupstore_runtime::Environment;

use crate::secret_file::{read_secret_file, write_secret_file};

#[derive(clap::Args)]
pub struct SecretOptions {
    /// The cluster's secret, from `groupstore cluster create-secret`
    #[arg(long, value_name = "FILE", env = "GROUPSTORE_SECRET_FILE")]
    pub secret_file: PathBuf,
}

impl SecretOptions {
    pub fn create_client(&self) -> anyhow::Result<Client> {
        Ok(Client::new(Environment::new_production(), read_secret_file(&self.secret_file)?))
    }
}

#[derive(clap::Args)]
pub struct CreateSecretOptions {
    #[command(flatten)]
    secret: SecretOptions,
}

impl CreateSecretOptions {
    pub fn run(self) -> anyhow::Result<()> {
        let path = self.secret.secret_file;
        anyhow::ensure!(!path.try_exists()?, "{} already exists", path.display());
        write_secret_file(&path, &ClusterSecret::generate(&Environment::new_production()))
    }
}
