//! Files that hold secrets.

use std::io::Write;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use anyhow::{Context, anyhow};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn read_secret_file<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let contents =
        std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (text, _, _) = encoding_rs::UTF_8.decode(&contents);
    // The parser's own message can quote a value, so only its position is reported.
    serde_json::from_str(&text).map_err(|error| {
        anyhow!(
            "{} is damaged or is another kind of file: unexpected content at line {}, column {}",
            path.display(),
            error.line(),
            error.column()
        )
    })
}

pub fn read_text_file(path: Option<&Path>) -> anyhow::Result<Option<String>> {
    let Some(path) = path else { return Ok(None) };
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(Some(encoding_rs::UTF_8.decode(&bytes).0.trim().into()))
}

/// Replaces `path` atomically and durably, with mode 0600. An existing file keeps its owner.
pub fn write_secret_file(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let write = || {
        let path = std::path::absolute(path)?;
        let directory = path.parent().context("the path has no parent")?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        if let Ok(previous) = path.metadata() {
            fchown(&file, Some(previous.uid()), None)?;
        }
        writeln!(file, "{}", serde_json::to_string_pretty(value)?)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        anyhow::Ok(std::fs::File::open(directory)?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub fn read_or_create_secret_file<T: Serialize + DeserializeOwned>(
    path: &Path,
    generate: impl FnOnce() -> T,
) -> anyhow::Result<T> {
    if !path.try_exists()? {
        write_secret_file(path, &generate())?;
    }
    read_secret_file(path)
}
