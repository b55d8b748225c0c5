use std::os::unix::fs::FileExt;
use std::sync::Arc;

use groupstore_commit_log::{
    Disk, LocalDisk, LogKind, LogWriter, Record, ScanEnd, Scanner, WriterOptions, format_file_name,
};
use groupstore_types::compute_crc;

/// Writes three batches, damages the one at `damaged_index` and recovers the file.
/// Returns the number of readable records, the end of the scan and the damaged record's offset.
async fn recover_damaged_log(damaged_index: usize) -> (usize, ScanEnd, u64) {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(LocalDisk::open(directory.path()).unwrap());
    let options = WriterOptions {
        extension: "log",
        first_file_id: 7,
        max_file_bytes: 1 << 20,
        max_queued_bytes: 1 << 20,
        max_batch_bytes: 1 << 20,
        kind: LogKind::Gapless,
    };
    let writer = LogWriter::start(disk.clone(), options).await.unwrap();
    let mut offsets = Vec::new();
    for number in 0..3u8 {
        let record = Record::new(&number, vec![number; 100].into(), compute_crc(&[number; 100]));
        offsets.push(writer.append_and_wait(record).await.unwrap().offset);
    }
    let name = format_file_name(7, "log");
    let file = std::fs::File::options().write(true).open(directory.path().join(&name)).unwrap();
    file.write_all_at(&[0xff], offsets[damaged_index] + 50).unwrap();

    let mut scanner = Scanner::new(disk.open_file(&name).await.unwrap(), 7);
    let mut record_count = 0;
    while let Some(record) = scanner.read_next().await.unwrap() {
        assert_eq!(record.payload, vec![record_count as u8; 100]);
        record_count += 1;
    }
    (record_count, scanner.recover_tail().await.unwrap(), offsets[damaged_index])
}

#[tokio::test]
async fn damage_in_the_last_batch_is_a_torn_tail() {
    let (record_count, end, offset) = recover_damaged_log(2).await;
    assert_eq!((record_count, end), (2, ScanEnd::TornTail { offset }));
}

#[tokio::test]
async fn damage_before_a_later_batch_is_corruption() {
    let (record_count, end, offset) = recover_damaged_log(1).await;
    assert_eq!((record_count, end), (1, ScanEnd::Corrupt { offset }));
}
