//! The options of the index archive's mirror.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use groupstore_archive::{DirectoryTarget, Mirror};
use groupstore_feed::{Target, TargetProtocol};
use groupstore_targets::{S3MirrorTarget, check_target};

use crate::secret_file::{read_secret_file, read_text_file};

#[derive(clap::Args)]
pub struct MirrorOptions {
    /// Also keep the index archive in a shared directory, or at http(s)://HOST/BUCKET/PREFIX
    #[arg(long = "archive-mirror", value_name = "DIR|URL")]
    mirror_location: Option<String>,
    /// A JSON file with the access_key and secret_key of that bucket
    #[arg(
        long = "archive-mirror-credential-file",
        value_name = "FILE",
        requires = "mirror_location"
    )]
    credential_file: Option<PathBuf>,
    /// The region of that bucket
    #[arg(long = "archive-mirror-region", value_name = "NAME", default_value = "us-east-1")]
    region: String,
    /// Trust the PEM certificates in this file for that bucket, instead of the system's
    #[arg(long = "archive-mirror-ca-file", value_name = "FILE", requires = "credential_file")]
    ca_file: Option<PathBuf>,
}

impl MirrorOptions {
    /// Does not access the mirror, whose failure must not keep an index node from starting.
    pub fn create_mirror(&self) -> anyhow::Result<Option<Mirror>> {
        let Some(location) = &self.mirror_location else { return Ok(None) };
        let mirror = match location.trim_end_matches('/').split_once("://") {
            Some((scheme, remainder)) => self.create_s3_mirror(scheme, remainder),
            None => self.create_directory_mirror(Path::new(location)),
        };
        // A mistaken location can hold a password, so no error quotes it.
        mirror.map(Some).context("invalid --archive-mirror")
    }

    fn create_directory_mirror(&self, path: &Path) -> anyhow::Result<Mirror> {
        ensure!(path.is_absolute(), "expected an absolute path, or http(s)://HOST/BUCKET/PREFIX");
        ensure!(
            self.credential_file.is_none(),
            "a directory takes no --archive-mirror-credential-file"
        );
        let path = PathBuf::from_iter(path.components());
        Ok(Mirror::new(path.display().to_string(), Box::new(DirectoryTarget::new(&path))))
    }

    fn create_s3_mirror(&self, scheme: &str, remainder: &str) -> anyhow::Result<Mirror> {
        let (authority, path) = (remainder.split_once('/'))
            .filter(|_| {
                matches!(scheme, "http" | "https")
                    && !remainder.contains(['?', '#'])
                    && !remainder.contains("//")
            })
            .context("expected http(s)://HOST/BUCKET/PREFIX, in which PREFIX is optional")?;
        let (bucket_name, prefix) = path.split_once('/').unwrap_or((path, ""));
        let credential_file = self
            .credential_file
            .as_ref()
            .context("a URL needs --archive-mirror-credential-file")?;
        let credential = read_secret_file(credential_file)?;
        let target = Target {
            name: "archive mirror".into(),
            url: format!("{scheme}://{authority}"),
            ca_certificates: read_text_file(self.ca_file.as_deref())?,
            protocol: TargetProtocol::S3 { region: self.region.clone(), credential },
        };
        check_target(&target).map_err(anyhow::Error::msg)?;
        let location = format!("{}/{path}", target.url);
        Ok(Mirror::new(location, Box::new(S3MirrorTarget::new(&target, bucket_name, prefix))))
    }
}
