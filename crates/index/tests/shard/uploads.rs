//! The count of the bytes in parts, and the conditions of an upload.

use groupstore_index::protocol::{
    Command, Completion, Condition, Mutation, NewPart, Query, Receipt, Rejection,
};
use groupstore_index::rows::{BodyDigest, CleanupKind, Content, ObjectValue, UploadId};

use crate::{Shard, create_put};

fn create_completion(upload_id: UploadId) -> Mutation {
    let value = ObjectValue { content: Content::Blobs(Vec::new()), ..Default::default() };
    let completion = Completion { upload_id, overwrite_count: 0, part_numbers: vec![1], value };
    Mutation::CompleteUpload(Box::new(completion))
}

impl Shard {
    fn open_upload(&mut self, number: u8, conditions: &[Condition]) -> UploadId {
        let mutation =
            Mutation::CreateUpload { attributes: Default::default(), checksum_scheme: None };
        match self.mutate_if(number, conditions, mutation) {
            Ok(Receipt::UploadCreated(upload_id)) => upload_id,
            outcome => panic!("outcome={outcome:?} has no upload ID"),
        }
    }

    fn put_sized_part(&mut self, upload_id: UploadId, part_number: u16, size: u64) {
        let digest = BodyDigest { size, ..Default::default() };
        let part = NewPart { upload_id, part_number, digest, content: Content::Empty };
        self.mutate_key("photo", Mutation::PutPart(Box::new(part))).unwrap();
    }

    fn count_part_bytes(&self) -> u64 {
        self.get_usage().unwrap().part_byte_count
    }
}

#[test]
fn parts_count_until_their_upload_is_completed_aborted_or_expired() {
    let mut shard = Shard::default();
    shard.switch_to_format_4();
    let [completed, aborted, expired] = [1, 2, 3].map(|number| shard.open_upload(number, &[]));
    shard.put_sized_part(completed, 1, 1);
    shard.put_sized_part(completed, 2, 2);
    shard.put_sized_part(aborted, 1, 5000);
    shard.put_sized_part(aborted, 1, 40);
    shard.put_sized_part(expired, 1, 500);
    assert_eq!(shard.count_part_bytes(), 543);
    shard.mutate_key("photo", create_completion(completed)).unwrap();
    assert_eq!(shard.count_part_bytes(), 540);
    shard.mutate_key("photo", Mutation::AbortUpload(aborted)).unwrap();
    assert_eq!(shard.count_part_bytes(), 500);
    let keys = shard.run_query(Query::ListCleanupTasks(CleanupKind::OpenUpload));
    shard.run_command(Command::FinishTasks(keys)).unwrap();
    assert_eq!((shard.count_part_bytes(), shard.count_rows(b"t")), (0, 0));
}

#[test]
fn upload_of_format_3_is_counted_whole_with_its_next_part() {
    let mut shard = Shard::default();
    let [continued, aborted] = [1, 2].map(|number| shard.open_upload(number, &[]));
    shard.put_sized_part(continued, 1, 1);
    shard.put_sized_part(continued, 2, 20);
    shard.put_sized_part(aborted, 1, 300);
    assert_eq!(shard.count_rows(b"tx"), 0);
    shard.switch_to_format_4();
    shard.put_sized_part(continued, 1, 4000);
    shard.mutate_key("photo", Mutation::AbortUpload(aborted)).unwrap();
    assert_eq!(shard.count_part_bytes(), 4020);
}

#[test]
fn condition_of_an_upload_holds_at_its_completion() {
    let mut shard = Shard::default();
    let upload_id = shard.open_upload(1, &[Condition::Absent]);
    shard.mutate_object(2, create_put(7)).unwrap();
    let outcome = shard.mutate_object(3, create_completion(upload_id));
    assert_eq!((outcome, shard.get_size()), (Err(Rejection::PreconditionFailed), Ok(7)));
    shard.mutate_object(4, Mutation::Delete).unwrap();
    shard.mutate_object(5, create_completion(upload_id)).unwrap();
    assert_eq!((shard.get_size(), shard.count_rows(b"t")), (Ok(0), 0));
}
