//! Moves the files of a corrupt index directory aside, so that the node rejoins with a new identity.
//!
//! The pending directory is the durable record of the decision. A node that crashes partway
//! finishes the move at its next start, and never runs its old identity on a part of its files.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::SystemTime;

use groupstore_commit_log::LocalDisk;

const PREFIX: &str = "damaged-";
const PENDING_NAME: &str = "damaged-pending";

/// Whether a directory that holds only entries like `name` counts as empty.
pub fn is_foreign_entry(name: &str) -> bool {
    name == "lost+found" || is_quarantine_entry(name)
}

pub fn is_quarantine_entry(name: &str) -> bool {
    name.starts_with(PREFIX)
}

pub fn begin_quarantine(directory: &Path) -> io::Result<()> {
    fs::create_dir(directory.join(PENDING_NAME))?;
    File::open(directory)?.sync_all()
}

pub fn finish_quarantine(directory: &Path) -> io::Result<()> {
    let pending = directory.join(PENDING_NAME);
    if !pending.try_exists()? {
        return Ok(());
    }
    let _lock = LocalDisk::open(directory)?;
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        if !is_foreign_entry(&name.to_string_lossy()) {
            fs::rename(directory.join(&name), pending.join(&name))?;
        }
    }
    File::open(&pending)?.sync_all()?;
    File::open(directory)?.sync_all()?;
    let destination =
        directory.join(format!("{PREFIX}{}", humantime::format_rfc3339_millis(SystemTime::now())));
    fs::rename(pending, &destination)?;
    tracing::warn!(?destination, "moved the damaged files aside; rejoining as a new node");
    File::open(directory)?.sync_all()
}
