//! A damaged file yields its intact records and never a record that was not written.

use std::ops::Range;
use std::sync::Arc;

use groupstore_commit_log::{
    Disk, LocalDisk, LogKind, LogWriter, Record, ScanEnd, ScanMode, Scanner, SparseEntry,
    SparseScanner, WriterOptions, format_file_name, read_record, read_state_file, write_state_file,
};
use groupstore_types::{codec, compute_crc};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::{create_generator, mutate_bytes, scale_count};

const FILE_ID: u64 = 7;
const MUTATED_FILE_NAME: &str = "mutated";

/// An offset, a header and a payload.
type RecordContents = (u64, Vec<u8>, Vec<u8>);

struct Fixture {
    directory: tempfile::TempDir,
    disk: Arc<LocalDisk>,
    random: StdRng,
    original: Vec<u8>,
    records: Vec<(Range<usize>, RecordContents)>,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(LocalDisk::open(directory.path()).unwrap());
        Self { directory, disk, random: create_generator(), original: vec![], records: vec![] }
    }

    async fn with_log(kind: LogKind) -> Self {
        let mut fixture = Self::new();
        let options = WriterOptions {
            extension: "log",
            first_file_id: FILE_ID,
            max_file_bytes: 1 << 20,
            max_queued_bytes: 1 << 20,
            max_batch_bytes: 1 << 20,
            kind,
        };
        let writer = LogWriter::start(fixture.disk.clone(), options).await.unwrap();
        for number in 0..8_usize {
            let mut payload = vec![0; number * 20];
            fixture.random.fill(&mut payload[..]);
            let record = Record::new(&number, payload.clone().into(), compute_crc(&payload));
            let length = record.encoded_length();
            let offset = writer.append_and_wait(record).await.unwrap().offset;
            let extent = offset as usize..offset as usize + length;
            fixture.records.push((extent, (offset, codec::encode(&number), payload)));
        }
        fixture.load_original(&format_file_name(FILE_ID, "log"));
        fixture
    }

    fn load_original(&mut self, name: &str) {
        self.original = std::fs::read(self.directory.path().join(name)).unwrap();
    }

    fn write_mutation(&mut self) -> Vec<u8> {
        let bytes = mutate_bytes(&self.original, &mut self.random);
        let path = self.directory.path().join(MUTATED_FILE_NAME);
        // Truncating a file instead makes ext4 flush it.
        drop(std::fs::remove_file(&path));
        std::fs::write(path, &bytes).unwrap();
        bytes
    }

    /// Returns each written record, or `None` if the mutation changed its bytes.
    fn mutate_log(&mut self) -> Vec<Option<RecordContents>> {
        let bytes = self.write_mutation();
        let keep_intact = |(extent, contents): (Range<usize>, _)| {
            (bytes.get(extent.clone()) == self.original.get(extent)).then_some(contents)
        };
        self.records.iter().cloned().map(keep_intact).collect()
    }
}

#[tokio::test]
async fn log_scan_returns_only_a_prefix_of_the_intact_records() {
    let mut fixture = Fixture::with_log(LogKind::Gapless).await;
    let mut record_count = 0;
    for iteration in 0..scale_count(500) {
        let mut expected = fixture.mutate_log().into_iter();
        let file = fixture.disk.open_file(MUTATED_FILE_NAME).await.unwrap();
        let mut scanner = Scanner::new(file, FILE_ID);
        while let Some(record) = scanner.read_next().await.unwrap() {
            let contents = (record.offset, record.header.into(), record.payload.into());
            assert_eq!(expected.next(), Some(Some(contents)), "iteration={iteration}");
            record_count += 1;
        }
        if scanner.classify_end().await.unwrap() == ScanEnd::EndOfFile {
            assert_eq!(expected.flatten().next(), None, "iteration={iteration}");
        }
    }
    assert!(record_count > 500);
}

#[tokio::test]
async fn group_file_yields_exactly_the_intact_records() {
    let mut fixture = Fixture::with_log(LogKind::Sparse).await;
    for iteration in 0..scale_count(500) {
        let expected = Vec::from_iter(fixture.mutate_log().into_iter().flatten());
        let file = fixture.disk.open_file(MUTATED_FILE_NAME).await.unwrap();
        let mut scanner = SparseScanner::open(file.clone(), ScanMode::Payloads).await.unwrap();
        let mut scanned = Vec::<RecordContents>::new();
        let mut read = Vec::<RecordContents>::new();
        while let Some(entry) = scanner.read_next().await.unwrap() {
            if let SparseEntry::Record(record) = entry
                && let Some(payload) = record.payload
            {
                scanned.push((record.extent.start, record.header.into(), payload.into()));
            }
        }
        for (_, (offset, ..)) in &fixture.records {
            if let Ok(record) = read_record(&*file, *offset, 64).await {
                read.push((*offset, record.header.into(), record.payload.into()));
            }
        }
        assert_eq!((&scanned, &read), (&expected, &expected), "iteration={iteration}");
    }
}

#[tokio::test]
async fn state_file_is_accepted_only_if_it_is_unchanged() {
    let mut fixture = Fixture::new();
    let value = (u64::MAX, "identity".to_owned());
    write_state_file(&*fixture.disk, "state", &value).await.unwrap();
    fixture.load_original("state");
    for iteration in 0..scale_count(500) {
        let expected = (fixture.write_mutation() == fixture.original).then(|| Some(value.clone()));
        let result = read_state_file(&*fixture.disk, MUTATED_FILE_NAME).await;
        assert_eq!(result.ok(), expected, "iteration={iteration}");
    }
}
