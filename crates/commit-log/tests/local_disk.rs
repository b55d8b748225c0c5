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

#[tokio::test]
async fn direct_reads_return_any_range_of_a_file_with_an_unaligned_length() {
    let directory = tempfile::tempdir().unwrap();
    let disk = LocalDisk::open(directory.path()).unwrap();
    let contents = Vec::from_iter((0..10_000).map(|index| (index % 251) as u8));
    let file = disk.create_file("file").await.unwrap();
    file.write_at(0, vec![contents.clone().into()]).await.unwrap();
    let file = disk.open_direct_file("file").await.unwrap();
    for offset in [0, 1, 4095, 4096, 9999, 10_000, 10_001, 20_000] {
        for length in [0, 1, 4096, 5000, 20_000] {
            let expected = Vec::from_iter(contents.iter().copied().skip(offset).take(length));
            let bytes = file.read_at(offset as u64, length).await.unwrap();
            assert!(bytes == expected, "offset={offset} length={length}");
        }
    }
}
