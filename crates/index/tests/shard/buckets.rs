use groupstore_consensus::Transaction;
use groupstore_consensus::store::Store;
use groupstore_index::protocol::{Command, ListPage, ListQuery, Query, Rejection};
use groupstore_index::rows::BucketState;
use groupstore_types::BucketId;

use crate::{BUCKET_ID, Shard, create_put};

impl Shard {
    fn advance_bucket(&mut self, state: BucketState) {
        self.run_command(Command::AdvanceBucket { bucket_id: BUCKET_ID, state }).unwrap();
    }
}

#[test]
fn delayed_commands_of_an_earlier_deletion_attempt_change_nothing() {
    let mut shard = Shard::default();
    shard.advance_bucket(BucketState::Deleting { attempt: 2, is_cancelled: false });
    shard.advance_bucket(BucketState::Deleting { attempt: 1, is_cancelled: true });
    assert_eq!(shard.mutate_object(1, create_put(1)), Err(Rejection::BucketFenced));

    shard.advance_bucket(BucketState::Deleting { attempt: 2, is_cancelled: true });
    shard.advance_bucket(BucketState::Deleting { attempt: 2, is_cancelled: false });
    shard.mutate_object(1, create_put(1)).unwrap();
    assert_eq!(shard.get_size(), Ok(1));
}

#[test]
fn deleted_bucket_never_reports_absence() {
    let mut shard = Shard::default();
    shard.advance_bucket(BucketState::Deleted);
    shard.advance_bucket(BucketState::Deleting { attempt: 9, is_cancelled: true });
    assert_eq!(shard.mutate_object(1, create_put(1)), Err(Rejection::BucketDeleted));
    assert_eq!(shard.get_size(), Err(Rejection::BucketDeleted));
    let page: Result<ListPage, _> =
        shard.run_query(Query::ListObjects(ListQuery::new(BUCKET_ID, "", 1)));
    assert_eq!(page, Err(Rejection::BucketDeleted));
}

#[test]
fn fences_are_listed_without_reading_the_rows_of_deleted_buckets() {
    let advance_bucket = |shard: &mut Shard, id, state| {
        shard.run_command(Command::AdvanceBucket { bucket_id: BucketId(id), state }).unwrap();
    };
    let list_fences = |shard: &Shard| shard.run_query::<Vec<(u32, u32)>>(Query::ListBucketFences);
    let create_state = |attempt, is_cancelled| BucketState::Deleting { attempt, is_cancelled };
    let mut shard = Shard::default();
    advance_bucket(&mut shard, 2, create_state(7, false));
    advance_bucket(&mut shard, 3, BucketState::Deleted);
    assert_eq!(shard.count_rows(b"t"), 0, "an older log must replay to the same rows");
    shard.switch_to_format_4();
    assert_eq!(list_fences(&shard), [(2, 7)]);
    advance_bucket(&mut shard, 4, create_state(8, false));

    // A scan would fail to decode this row.
    let mut transaction = Transaction::new(shard.create_reader());
    transaction.put(b"d\0\0\0\x03".to_vec(), &u8::MAX);
    shard.store.write(transaction.into_mutations().collect()).unwrap();
    assert_eq!(list_fences(&shard), [(2, 7), (4, 8)]);
    advance_bucket(&mut shard, 2, create_state(6, true));
    advance_bucket(&mut shard, 4, create_state(8, true));
    assert_eq!(list_fences(&shard), [(2, 7)]);
    advance_bucket(&mut shard, 2, BucketState::Deleted);
    assert_eq!(list_fences(&shard), []);
}
