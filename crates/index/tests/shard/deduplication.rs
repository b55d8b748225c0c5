use groupstore_index::protocol::{
    Command, Condition, Mutation, Outcome, Query, Receipt, Rejection,
};
use groupstore_index::rows::ShardSettings;

use crate::{BUCKET_ID, Shard, create_identity, create_object_key, create_put};

impl Shard {
    fn find_outcome(&self, number: u8) -> Option<Outcome> {
        self.run_query(Query::FindOutcome {
            object: create_object_key(),
            request: create_identity(number),
        })
    }
}

#[test]
fn retried_put_does_not_overwrite_a_newer_put() {
    let mut shard = Shard::default();
    let original = shard.mutate_object(1, create_put(1));
    shard.unix_time_ms += 1000;
    shard.mutate_object(2, create_put(2)).unwrap();
    assert_eq!(shard.mutate_object(1, create_put(1)), original);
    assert_eq!(shard.get_size(), Ok(2));
}

#[test]
fn stalled_delete_of_an_absent_key_does_not_erase_a_newer_put() {
    let mut shard = Shard::default();
    shard.mutate_object(1, Mutation::Delete).unwrap();
    shard.mutate_object(2, create_put(2)).unwrap();
    assert_eq!(shard.mutate_object(1, Mutation::Delete), Ok(Receipt::Done));
    assert_eq!(shard.get_size(), Ok(2));
}

#[test]
fn failed_request_stays_failed_when_a_stalled_attempt_could_succeed() {
    let mut shard = Shard::default();
    shard.mutate_object(1, create_put(1)).unwrap();
    let failure = Err(Rejection::PreconditionFailed);
    assert_eq!(shard.mutate_if(2, &[Condition::Absent], create_put(2)), failure);
    shard.mutate_object(3, Mutation::Delete).unwrap();
    assert_eq!(shard.mutate_if(2, &[Condition::Absent], create_put(2)), failure);

    assert_eq!(shard.mutate_object(4, Mutation::Reject(Rejection::PreconditionFailed)), failure);
    assert_eq!(shard.mutate_object(4, create_put(4)), failure);
    assert_eq!(shard.get_size(), Err(Rejection::NoSuchKey));
}

#[test]
fn records_expire_by_logged_time_and_not_by_the_wall_clock() {
    let retention_ms = ShardSettings::default().request_retention_ms.get();
    let mut shard = Shard { elapsed_ms: 4 * retention_ms - 1, ..Default::default() };
    let original = shard.mutate_object(1, create_put(1));
    shard.mutate_object(2, create_put(2)).unwrap();
    shard.unix_time_ms += 100 * retention_ms;
    shard.elapsed_ms += retention_ms;
    shard.mutate_object(3, Mutation::Delete).unwrap();
    assert_eq!(shard.mutate_object(1, create_put(1)), original);
    assert_eq!(shard.find_outcome(1), Some(original));
    assert_eq!(shard.find_outcome(3), Some(Ok(Receipt::Done)));

    shard.elapsed_ms += 1;
    shard.mutate_object(4, Mutation::Delete).unwrap();
    assert_eq!(shard.find_outcome(1), None);
    assert_eq!(shard.find_outcome(3), Some(Ok(Receipt::Done)));
}

#[test]
fn expiry_spares_newer_objects_and_keeps_the_request_record() {
    let mut shard = Shard::default();
    let expiry = Command::ExpireObjects {
        bucket_id: BUCKET_ID,
        keys: vec![create_object_key().key],
        cutoff_unix_ms: 10,
        not_before_unix_ms: 20,
    };
    shard.mutate_object(1, create_put(1)).unwrap();
    assert_eq!(shard.run_command(expiry.clone()), Err(Rejection::NotYetExpired));
    shard.unix_time_ms = 20;
    shard.run_command(expiry.clone()).unwrap();
    shard.mutate_object(1, create_put(1)).unwrap();
    assert_eq!(shard.get_size(), Err(Rejection::NoSuchKey));
    shard.mutate_object(2, create_put(2)).unwrap();
    shard.run_command(expiry).unwrap();
    assert_eq!(shard.get_size(), Ok(2));
}
