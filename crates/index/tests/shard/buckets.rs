use groupstore_index::protocol::{Command, ListPage, ListQuery, Query, Rejection};
use groupstore_index::rows::BucketState;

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
