use groupstore_index::erasure::{ListDiscardedBlobs, ListPrefixTasks, PrefixSet, PrefixTask};
use groupstore_index::maintenance;
use groupstore_index::protocol::{
    Command, Completion, IndexedChunk, Mutation, NewPart, Outcome, Query, Receipt, Rejection,
};
use groupstore_index::queries::ShardQuery;
use groupstore_index::rows::{
    BlobExtent, CleanupKey, CleanupKind, Content, MAX_FIXED_INLINE_LENGTH, ObjectValue, UploadId,
};
use groupstore_index::scan::ScanPage;
use groupstore_types::{BlobId, Chunk, ChunkOwner, ChunkSeal, DataKeyId, Layout};

use crate::versioned_shard::{create_chunk_put, get_version_id};
use crate::{BUCKET_ID, Shard, create_object_key};

const MIN_AGE_MS: u64 = 1000;
/// Blobs, chunks, cleanup tasks, parts and uploads.
const BLOB_ROW_TAGS: &[u8] = b"bcgpu";

fn create_value(number: u8, chunk_count: u32) -> ObjectValue {
    let extent =
        BlobExtent { blob_id: BlobId([number; 16]), size: chunk_count.into(), chunk_length: 1 };
    ObjectValue { content: Content::Blobs(vec![extent]), ..Default::default() }
}

impl Shard {
    fn append_chunks(&mut self, number: u8, chunk_indexes: impl IntoIterator<Item = u32>) {
        for chunk_index in chunk_indexes {
            let owner = ChunkOwner {
                object: create_object_key(),
                blob_id: BlobId([number; 16]),
                chunk_index,
            };
            let layout = Layout { data_count: 1, parity_count: 0 };
            let chunk = Chunk { length: 1, layout, locations: Default::default(), seal: None };
            self.run_command(Command::AppendChunk { owner, chunk }).unwrap();
        }
    }

    fn put_blob(&mut self, number: u8, chunk_count: u32) -> Outcome {
        self.mutate_object(number, Mutation::Put(create_value(number, chunk_count).into()))
    }

    fn create_upload(&mut self) -> UploadId {
        let mutation =
            Mutation::CreateUpload { attributes: Default::default(), checksum_scheme: None };
        match self.mutate_object(0, mutation) {
            Ok(Receipt::UploadCreated(upload_id)) => upload_id,
            outcome => panic!("unexpected outcome={outcome:?}"),
        }
    }

    fn put_part(&mut self, number: u8, upload_id: UploadId, part_number: u16) -> Outcome {
        self.append_chunks(number, 0..2);
        let ObjectValue { digest, content, .. } = create_value(number, 2);
        let part = NewPart { upload_id, part_number, digest, content };
        self.mutate_object(number, Mutation::PutPart(part.into()))
    }

    /// Advances the log's time by `interval_ms` before each of `pass_count` passes.
    fn run_cleanup(&mut self, pass_count: usize, interval_ms: u64) {
        for _ in 0..pass_count {
            self.elapsed_ms += interval_ms;
            for kind in [CleanupKind::OpenBlob, CleanupKind::OpenUpload, CleanupKind::Unreferenced]
            {
                while let keys @ [_, ..] = &*self.run_query::<Vec<_>>(Query::ListCleanupTasks(kind))
                {
                    let command = Command::Clean { keys: keys.into(), min_age_ms: MIN_AGE_MS };
                    if self.run_command(command) == Ok(Receipt::Done) {
                        break;
                    }
                }
            }
        }
    }
}

#[test]
fn huge_object_is_removed_in_bounded_steps_after_the_grace_period() {
    let mut shard = Shard::default();
    shard.append_chunks(1, (0..3000).rev());
    shard.put_blob(1, 3000).unwrap();
    shard.run_command(Command::AbortBlob(BlobId([1; 16]))).unwrap();
    let in_place_copy =
        Mutation::ReplaceAttributes { headers: None, tags: None, acl: Default::default() };
    shard.mutate_object(3, in_place_copy).unwrap();
    shard.run_cleanup(3, MIN_AGE_MS);
    shard.mutate_object(2, Mutation::Delete).unwrap();
    shard.run_cleanup(1, MIN_AGE_MS - 1);
    assert_eq!(shard.count_rows(b"c"), 3000);
    shard.run_cleanup(1, 1);
    assert_eq!(shard.count_rows(BLOB_ROW_TAGS), 0);
    assert!(shard.max_write_count < 600, "max_write_count={}", shard.max_write_count);
}

#[test]
fn expired_blob_cannot_be_committed_after_its_gateway_resumes() {
    let mut shard = Shard::default();
    shard.append_chunks(1, 0..2);
    shard.run_cleanup(1, MIN_AGE_MS);
    assert_eq!(shard.put_blob(1, 2), Err(Rejection::BlobClosed));
    shard.run_cleanup(1, MIN_AGE_MS);
    shard.append_chunks(1, [2]);
    assert_eq!(shard.put_blob(1, 3), Err(Rejection::BlobClosed));
    shard.run_cleanup(2, MIN_AGE_MS);
    assert_eq!(shard.count_rows(BLOB_ROW_TAGS), 0);
}

#[test]
fn upload_expires_only_without_new_parts() {
    let mut shard = Shard::default();
    let upload_id = shard.create_upload();
    for (number, part_number) in [(1, 1), (2, 10_000), (3, 1)] {
        shard.run_cleanup(1, MIN_AGE_MS - 1);
        shard.put_part(number, upload_id, part_number).unwrap();
    }
    shard.run_cleanup(1, MIN_AGE_MS);
    assert_eq!(shard.put_part(4, upload_id, 2), Err(Rejection::NoSuchUpload));
    shard.run_cleanup(2, MIN_AGE_MS);
    assert_eq!(shard.count_rows(BLOB_ROW_TAGS), 0);
}

#[test]
fn completion_keeps_exactly_the_current_blobs_of_its_parts() {
    let mut shard = Shard::default();
    let upload_id = shard.create_upload();
    for (number, part_number) in [(1, 1), (2, 2), (3, 1)] {
        shard.put_part(number, upload_id, part_number).unwrap();
    }
    let create_completion = |number, overwrite_count| {
        let part_numbers = vec![1];
        let value = create_value(number, 2);
        Mutation::CompleteUpload(
            Completion { upload_id, overwrite_count, part_numbers, value }.into(),
        )
    };
    assert_eq!(shard.mutate_object(4, create_completion(1, 0)), Err(Rejection::PartOverwritten));
    shard.mutate_object(4, create_completion(3, 1)).unwrap();
    assert_eq!(
        shard.mutate_object(5, Mutation::AbortUpload(upload_id)),
        Err(Rejection::NoSuchUpload)
    );
    shard.run_cleanup(3, MIN_AGE_MS);
    let chunks: Vec<IndexedChunk> = shard.run_query(Query::FindChunks {
        blob_id: BlobId([3; 16]),
        unit_index: 0,
        max_count: 2,
    });
    assert_eq!((chunks.len(), shard.count_rows(BLOB_ROW_TAGS)), (2, 3));
}

#[test]
fn chunks_of_several_units_are_found_by_any_unit_and_all_removed() {
    let (mut shard, blob_id) = (Shard::default(), BlobId([1; 16]));
    let unit_ranges = [259..260, 0..256, 260..516, 256..259];
    for units in unit_ranges.clone() {
        assert_eq!(shard.put_blob(1, 516), Err(Rejection::BlobClosed));
        let owner = ChunkOwner { object: create_object_key(), blob_id, chunk_index: units.start };
        let layout = Layout { data_count: 1, parity_count: 0 };
        let unit_count = units.len() as u32;
        let chunk = Chunk { length: unit_count, layout, locations: Default::default(), seal: None };
        shard.run_command(Command::AppendUnits { owner, chunk, unit_count }).unwrap();
    }
    shard.put_blob(1, 516).unwrap();
    for units in unit_ranges {
        for unit_index in units.clone() {
            let chunks: Vec<IndexedChunk> =
                shard.run_query(Query::FindChunks { blob_id, unit_index, max_count: 2 });
            let expected = [units.start, units.end].into_iter().filter(|index| *index < 516);
            assert!(chunks.iter().map(|chunk| chunk.chunk_index).eq(expected));
        }
    }
    shard.mutate_object(2, Mutation::Delete).unwrap();
    shard.run_cleanup(1, MIN_AGE_MS);
    assert_eq!(shard.count_rows(BLOB_ROW_TAGS), 0);
}

#[test]
fn blob_that_versions_share_is_removed_with_the_last_of_them() {
    let mut shard = Shard::create_versioned();
    shard.append_chunks(1, 0..3);
    let first_id = get_version_id(shard.put_blob(1, 3));
    let second_id = get_version_id(shard.mutate_object(2, Mutation::RestoreVersion(first_id)));
    shard.mutate_object(3, Mutation::DeleteVersion(first_id)).unwrap();
    shard.run_cleanup(2, MIN_AGE_MS);
    assert_eq!(shard.count_rows(b"c"), 3);
    shard.mutate_object(4, Mutation::DeleteVersion(second_id)).unwrap();
    shard.run_cleanup(2, MIN_AGE_MS);
    assert_eq!(shard.count_rows(BLOB_ROW_TAGS), 0);
}

#[test]
fn finishing_the_tasks_of_a_prefix_removes_its_uploads_and_blobs_at_any_age() {
    let mut shard = Shard::default();
    shard.append_chunks(1, 0..600);
    shard.put_blob(1, 600).unwrap();
    shard.mutate_object(2, Mutation::Delete).unwrap();
    let upload_id = shard.create_upload();
    shard.put_part(3, upload_id, 1).unwrap();
    shard.append_chunks(4, 0..2);
    shard.append_chunks(5, 0..2);
    shard.run_command(Command::DiscardBlob(BlobId([5; 16]))).unwrap();
    let row_count = shard.count_rows(BLOB_ROW_TAGS);
    for (prefix, expected_row_count) in [("other", row_count), ("pho", 0)] {
        for _ in 0..3 {
            let prefixes = PrefixSet::new(vec![prefix.into()]).unwrap();
            let query = ListPrefixTasks { bucket_id: BUCKET_ID, prefixes, cursor: vec![] };
            let page: ScanPage<PrefixTask> = shard.run_query(query.into_query());
            let command = Command::FinishTasks(page.items.iter().map(|task| task.key).collect());
            while shard.run_command(command.clone()) == Ok(Receipt::CleanupPending) {}
        }
        assert_eq!(shard.count_rows(BLOB_ROW_TAGS), expected_row_count, "prefix={prefix}");
    }
}

#[test]
fn only_a_blob_that_no_object_had_is_listed_as_discarded() {
    let mut shard = Shard::default();
    // An overwritten blob, a current one, a discarded one and an open one.
    for (number, chunk_count) in [(1, 2), (2, 2), (3, 600), (4, 2)] {
        shard.append_chunks(number, 0..chunk_count);
    }
    for number in [1, 2] {
        shard.put_blob(number, 2).unwrap();
    }
    for number in [1, 2, 3, 3] {
        shard.run_command(Command::DiscardBlob(BlobId([number; 16]))).unwrap();
    }
    assert_eq!(shard.put_blob(3, 600), Err(Rejection::BlobClosed));
    let page: ScanPage<CleanupKey> =
        shard.run_query(ListDiscardedBlobs { cursor: vec![] }.into_query());
    assert_eq!(Vec::from_iter(page.items.iter().map(|key| key.id)), [[3; 16]]);
    let command = Command::FinishTasks(page.items);
    while shard.run_command(command.clone()) == Ok(Receipt::CleanupPending) {}
    assert_eq!([b"b", b"c"].map(|tag| shard.count_rows(tag)), [3, 6]);
}

#[test]
fn discarded_blob_is_removed_after_the_grace_period() {
    let mut shard = Shard::default();
    shard.append_chunks(1, 0..2);
    shard.run_command(Command::DiscardBlob(BlobId([1; 16]))).unwrap();
    shard.run_cleanup(1, MIN_AGE_MS - 1);
    assert_eq!(shard.count_rows(b"c"), 2);
    shard.run_cleanup(1, 1);
    assert_eq!(shard.count_rows(BLOB_ROW_TAGS), 0);
}

#[test]
fn moved_inline_chunk_outlasts_its_object_and_gets_no_second_reference() {
    let shard = &mut Shard::default();
    let length = MAX_FIXED_INLINE_LENGTH + 1;
    let layout = Layout { data_count: 1, parity_count: 0 };
    let chunk = Chunk { length, layout, locations: Default::default(), seal: None };
    let content = Content::Inline { blob_id: BlobId([1; 16]), chunk };
    let put = Mutation::Put(Box::new(ObjectValue { content, ..Default::default() }));
    shard.mutate_object(1, put.clone()).unwrap();
    for (number, expected_row_count) in [(2, 0), (1, 2), (1, 2)] {
        let blob_id = BlobId([number; 16]);
        shard
            .run_command(Command::MoveInlineChunk { object: create_object_key(), blob_id })
            .unwrap();
        assert_eq!(shard.count_rows(b"bc"), expected_row_count);
    }
    assert_eq!(shard.mutate_object(2, put.clone()), Err(Rejection::BlobClosed));
    shard.mutate_object(3, Mutation::Delete).unwrap();
    assert_eq!(shard.mutate_object(4, put), Err(Rejection::BlobClosed));
    shard.run_cleanup(1, MIN_AGE_MS - 1);
    assert_eq!(shard.count_rows(b"bc"), 2);
    shard.run_cleanup(1, 1);
    assert_eq!(shard.count_rows(BLOB_ROW_TAGS), 0);
}

#[test]
fn protected_short_chunk_outlasts_its_object_and_gets_no_second_reference() {
    let shard = &mut Shard::default();
    let layout = Layout { data_count: 1, parity_count: 0 };
    let chunk = Chunk { length: 1, layout, locations: Default::default(), seal: None };
    let blob_id = BlobId([1; 16]);
    let content = Content::Inline { blob_id, chunk };
    let put = Mutation::Put(Box::new(ObjectValue { content, ..Default::default() }));
    let protect = || Command::ProtectChunk { object: create_object_key(), blob_id };
    shard.mutate_object(1, put.clone()).unwrap();
    for _ in 0..2 {
        shard.run_command(protect()).unwrap();
    }
    assert_eq!(shard.mutate_object(2, put), Err(Rejection::BlobClosed));
    shard.mutate_object(3, Mutation::Delete).unwrap();
    shard.run_cleanup(1, MIN_AGE_MS - 1);
    assert_eq!(shard.count_rows(b"bc"), 2);
    shard.run_cleanup(1, 1);
    assert_eq!(shard.run_command(protect()), Err(Rejection::NoSuchVersion));
    assert_eq!(shard.count_rows(BLOB_ROW_TAGS), 0);
}

#[test]
fn protected_unsealed_chunk_stays_inline_and_keeps_its_grace_as_a_noncurrent_version() {
    let shard = &mut Shard::create_versioned();
    let version_id = get_version_id(shard.mutate_key("photo", create_chunk_put(1)));
    let blob_id = BlobId(1_u128.to_be_bytes());
    shard.run_command(Command::ProtectChunk { object: create_object_key(), blob_id }).unwrap();
    assert_eq!(shard.count_rows(b"c"), 0);
    shard.mutate_key("photo", Mutation::Delete).unwrap();
    shard.mutate_key("photo", Mutation::DeleteVersion(version_id)).unwrap();
    assert_eq!(shard.count_rows(b"bc"), 2);
    shard.run_cleanup(1, MIN_AGE_MS);
    assert_eq!(shard.count_rows(BLOB_ROW_TAGS), 0);
}

#[test]
fn protected_inline_chunk_leaves_no_row_after_its_encryption_and_deletion() {
    let shard = &mut Shard::create_versioned();
    let version_id = get_version_id(shard.mutate_key("photo", create_chunk_put(1)));
    let (object, blob_id) = (create_object_key(), BlobId(1_u128.to_be_bytes()));
    shard.run_command(Command::ProtectChunk { object: object.clone(), blob_id }).unwrap();
    let owner = ChunkOwner { object, blob_id, chunk_index: 0 };
    let query = maintenance::Query::FindChunks(vec![owner.clone()]);
    let expected = shard.query_maintenance::<Vec<Option<Chunk>>>(query).remove(0).unwrap();
    let seal = ChunkSeal {
        key_id: DataKeyId([1; 4]),
        salt: [0; 8],
        digest: [0; 4],
        has_customer_key: false,
    };
    let mut relocated = Chunk { seal: Some(seal), ..expected.clone() };
    relocated.locations[0].offset = 7;
    let relocation = maintenance::Relocation { owner, expected, relocated };
    shard
        .run_command(Command::Maintenance(maintenance::Command::Relocate(vec![relocation])))
        .unwrap();
    shard.mutate_key("photo", Mutation::DeleteVersion(version_id)).unwrap();
    shard.run_cleanup(1, MIN_AGE_MS);
    assert_eq!(shard.count_rows(BLOB_ROW_TAGS), 0);
}
