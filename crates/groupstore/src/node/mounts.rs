//! Keeps a node whose disk is not mounted from filling the root file system instead.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

/// The package's state directory, which may be on the root file system.
const STATE_DIRECTORY: &str = "/var/lib/groupstore";

#[derive(Debug, thiserror::Error)]
#[error("it is empty and on the root file system; mount its disk, or set --allow-root-filesystem")]
pub struct NotMounted;

pub fn is_unmounted(directory: &Path) -> io::Result<bool> {
    let fstab = fs::read_to_string("/etc/fstab").unwrap_or_default();
    Ok(directory.metadata()?.dev() == Path::new("/").metadata()?.dev()
        && needs_mount(&directory.canonicalize()?, &fstab))
}

fn needs_mount(directory: &Path, fstab: &str) -> bool {
    let entries = fstab.lines().filter(|line| !line.trim_start().starts_with('#'));
    let mut mount_points = entries.filter_map(|line| line.split_whitespace().nth(1));
    !directory.starts_with(STATE_DIRECTORY)
        || mount_points.any(|mount_point| mount_point != "/" && directory.starts_with(mount_point))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn state_directory_needs_a_mount_only_where_fstab_lists_one() {
        let fstab = "/dev/vda / ext4\n\
                     /dev/vdb\t/var/lib/groupstore/disk-1/ ext4 nofail\n\
                     #/dev/vdc /var/lib/groupstore/index ext4\n";
        for (directory, expected) in [
            ("/srv/disk-1", true),
            ("/var/lib/groupstore/disk-1", true),
            ("/var/lib/groupstore/disk-1/data", true),
            ("/var/lib/groupstore/disk-10", false),
            ("/var/lib/groupstore/index", false),
        ] {
            assert_eq!(needs_mount(Path::new(directory), fstab), expected, "{directory}");
        }
    }
}
