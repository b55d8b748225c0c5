//! Keeps a node whose disk is not mounted from filling the root file system instead.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// The package's state directory, which may be on the root file system.
const STATE_DIRECTORY: &str = "/var/lib/groupstore";

#[derive(Debug, thiserror::Error)]
#[error(
    "it is empty, and on the root file system or below an absent mount of /etc/fstab; mount its disk, \
     or set --allow-root-filesystem"
)]
pub struct NotMounted;

pub fn is_unmounted(directory: &Path) -> io::Result<bool> {
    let fstab = fs::read_to_string("/etc/fstab").unwrap_or_default();
    let directory = directory.canonicalize()?;
    let is_on_root = directory.metadata()?.dev() == Path::new("/").metadata()?.dev();
    Ok((is_on_root && needs_mount(&directory, &fstab))
        || fs::read_to_string("/proc/self/mounts")
            .is_ok_and(|mounts| lacks_listed_mount(&directory, &fstab, &mounts)))
}

/// Returns the deepest mount point above `directory`, or itself. `table` has the syntax of fstab.
fn find_mount_point(directory: &Path, table: &str) -> Option<PathBuf> {
    let entries = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    let fields = entries.filter_map(|line| line.split_whitespace().nth(1));
    fields.map(resolve_mount_point).filter(|mount_point| directory.starts_with(mount_point)).max()
}

/// Undoes fstab's escapes, and follows symbolic links as `mount` does.
fn resolve_mount_point(field: &str) -> PathBuf {
    let path =
        PathBuf::from(field.replace(r"\040", " ").replace(r"\011", "\t").replace(r"\134", r"\"));
    path.canonicalize().unwrap_or(path)
}

/// Whether `directory` is on an outer file system, such as `/srv`, although `fstab` lists an inner one.
fn lacks_listed_mount(directory: &Path, fstab: &str, mounts: &str) -> bool {
    (find_mount_point(directory, fstab).zip(find_mount_point(directory, mounts)))
        .is_some_and(|(listed, mounted)| listed > mounted)
}

fn needs_mount(directory: &Path, fstab: &str) -> bool {
    !directory.starts_with(STATE_DIRECTORY)
        || find_mount_point(directory, fstab).is_some_and(|path| path != Path::new("/"))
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

    #[test]
    fn absent_mount_is_detected_below_another_file_system() {
        let fstab = "/dev/vda / ext4\n/dev/vdb /srv xfs\n/dev/vdc /srv/disk-1/ xfs\n/dev/vdd /srv/disk-2 xfs";
        let mounts = "/dev/vda / ext4\n/dev/vdb /srv xfs\n/dev/vdc /srv/disk-1 xfs\n/dev/vde /srv/disk-3 xfs";
        for (directory, expected) in [
            ("/srv/disk-1/data", false),
            ("/srv/disk-2", true),
            ("/srv/disk-2/data", true),
            ("/srv/disk-3", false),
            ("/srv/other", false),
        ] {
            let is_absent = lacks_listed_mount(Path::new(directory), fstab, mounts);
            assert_eq!(is_absent, expected, "{directory}");
        }
    }
}
