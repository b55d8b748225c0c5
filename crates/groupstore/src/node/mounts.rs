//! Keeps a node whose disk is not mounted from filling the root file system instead.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// The package's state directory, which is on the root file system by intention.
const STATE_DIRECTORY: &str = "/var/lib/groupstore";

#[derive(Debug)]
pub struct NotMounted;

impl std::fmt::Display for NotMounted {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("it is empty and on the root file system; mount its disk, or set --allow-root-filesystem")
    }
}

pub fn is_unmounted(directory: &Path) -> io::Result<bool> {
    Ok(directory.metadata()?.dev() == Path::new("/").metadata()?.dev()
        && !directory.canonicalize()?.starts_with(STATE_DIRECTORY))
}
