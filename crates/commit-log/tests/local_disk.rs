use std::path::Path;
use std::time::Duration;

use groupstore_commit_log::{Disk, LocalDisk};
use tokio::time::{sleep, timeout};

/// The descriptors of this process for files in `directory`, including removed ones.
fn count_descriptors(directory: &Path) -> usize {
    let links = std::fs::read_dir("/proc/self/fd").unwrap();
    let paths = links.filter_map(|link| link.unwrap().path().read_link().ok());
    paths.filter(|path| path.parent() == Some(directory)).count()
}

/// The close frees every block of the file, which takes seconds with the `discard` mount option.
#[tokio::test]
async fn response_that_outlives_its_removed_file_does_not_close_it_on_the_network_thread() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().canonicalize().unwrap();
    std::fs::write(path.join("group"), [1; 100]).unwrap();
    let disk = LocalDisk::open(&path).unwrap();
    let file = disk.open_file("group").await.unwrap();
    let range = file.find_cached_range(0, 100).expect("the test needs Linux 6.5 or later");
    disk.remove_file("group").await.unwrap();
    drop(file);
    sleep(Duration::from_millis(100)).await;

    drop(range);
    assert_eq!(count_descriptors(&path), 1, "this thread has closed the file");
    let wait_until_closed = async {
        while count_descriptors(&path) > 0 {
            sleep(Duration::from_millis(1)).await;
        }
    };
    timeout(Duration::from_secs(60), wait_until_closed).await.unwrap();
}
