//! Invocation IDs that forked clients repeat, or that the steps of one upload share.

use groupstore_index::protocol::{Command, Condition, Mutation, Outcome, Receipt, Rejection};
use groupstore_index::rows::{Attempt, Format5Options, IdSharing, RequestIdentity};
use groupstore_types::{RequestId, codec};

use crate::{Shard, create_object_key, create_put};

const DELETE_SCOPE: u64 = 7;

fn create_first_attempt(signed_unix_seconds: u32) -> Attempt {
    Attempt::First { signed_unix_seconds, signature_digest: u64::from(signed_unix_seconds) << 20 }
}

fn create_retry(signed_unix_seconds: u32) -> Attempt {
    Attempt::Retry { signed_unix_seconds }
}

impl Shard {
    /// Every call has the same invocation ID.
    fn invoke_if(
        &mut self,
        attempt: Attempt,
        conditions: &[Condition],
        mutation: Mutation,
    ) -> Outcome {
        let (scope, fingerprint) = match &mutation {
            Mutation::Put(value) => (0, value.digest.size.to_be_bytes()),
            _ => (DELETE_SCOPE, [0; 8]),
        };
        let request = RequestIdentity::new(RequestId([200; 16]), fingerprint, false);
        self.run_command(Command::Mutate {
            object: create_object_key(),
            request: request.with_scope(scope, attempt),
            conditions: conditions.into(),
            mutation,
        })
    }

    fn invoke_mutation(&mut self, attempt: Attempt, mutation: Mutation) {
        assert_eq!(self.invoke_if(attempt, &[], mutation), Ok(Receipt::Done));
    }
}

#[test]
fn each_first_attempt_of_a_repeated_id_applies_once() {
    let mut shard = Shard::default();
    for number in 1..5 {
        shard.mutate_object(number, create_put(1)).unwrap();
        shard.invoke_mutation(create_first_attempt(number.into()), Mutation::Delete);
        assert_eq!(shard.get_size(), Err(Rejection::NoSuchKey));
    }
    shard.mutate_object(9, create_put(9)).unwrap();
    for replayed_time in 1..5 {
        shard.invoke_mutation(create_first_attempt(replayed_time), Mutation::Delete);
    }
    shard.invoke_mutation(create_retry(6), Mutation::Delete);
    assert_eq!(shard.get_size(), Ok(9));
}

#[test]
fn retries_and_replays_find_their_own_put_among_those_of_one_id() {
    let mut shard = Shard::default();
    // The same second and headers, but different bodies.
    for size in 1..4 {
        shard.invoke_mutation(create_first_attempt(10), create_put(size));
        assert_eq!(shard.get_size(), Ok(size));
    }
    let failure = Err(Rejection::PreconditionFailed);
    let conditional_put =
        |shard: &mut Shard, attempt| shard.invoke_if(attempt, &[Condition::Absent], create_put(4));
    assert_eq!(conditional_put(&mut shard, create_first_attempt(11)), failure);
    shard.mutate_object(1, Mutation::Delete).unwrap();
    for attempt in [create_first_attempt(11), create_retry(12)] {
        assert_eq!(conditional_put(&mut shard, attempt), failure);
    }
    for size in 1..4 {
        shard.invoke_mutation(create_first_attempt(10), create_put(size));
        shard.invoke_mutation(create_retry(12), create_put(size));
    }
    assert_eq!(shard.get_size(), Err(Rejection::NoSuchKey));
}

#[test]
fn a_first_attempt_that_its_retry_overtook_is_a_duplicate() {
    let mut shard = Shard::default();
    shard.invoke_mutation(create_retry(11), Mutation::Delete);
    shard.mutate_object(1, create_put(1)).unwrap();
    shard.invoke_mutation(create_first_attempt(11), Mutation::Delete);
    assert_eq!(shard.get_size(), Ok(1));

    shard.invoke_mutation(create_first_attempt(12), Mutation::Delete);
    assert_eq!(shard.get_size(), Err(Rejection::NoSuchKey));
    // This retry is answered from the record of another call, and still overtakes its first attempt.
    shard.invoke_mutation(create_retry(21), Mutation::Delete);
    shard.mutate_object(2, create_put(2)).unwrap();
    for delayed_time in [10, 20] {
        shard.invoke_mutation(create_first_attempt(delayed_time), Mutation::Delete);
    }
    assert_eq!(shard.get_size(), Ok(2));
}

#[test]
fn operations_that_share_an_id_are_different_requests() {
    let mut shard = Shard::default();
    shard.invoke_mutation(Attempt::Unmarked, create_put(1));
    shard.invoke_mutation(Attempt::Unmarked, Mutation::Delete);
    shard.invoke_mutation(Attempt::Unmarked, create_put(1));
    assert_eq!(shard.get_size(), Err(Rejection::NoSuchKey));
    let outcome = shard.invoke_if(Attempt::Unmarked, &[], create_put(2));
    assert_eq!(outcome, Err(Rejection::RequestIdReused));
}

#[test]
fn a_record_of_format_2_deduplicates_a_scoped_request() {
    let mut shard = Shard::default();
    let request = codec::decode(&[&[200; 16][..], &[0; 8], &[0]].concat()).unwrap();
    let object = create_object_key();
    let conditions = Vec::new();
    let command = Command::Mutate { object, request, conditions, mutation: Mutation::Delete };
    shard.run_command(command).unwrap();
    shard.mutate_object(1, create_put(1)).unwrap();
    for attempt in [create_retry(2), create_first_attempt(1), Attempt::Unmarked] {
        shard.invoke_mutation(attempt, Mutation::Delete);
    }
    assert_eq!(shard.get_size(), Ok(1));
}

#[test]
fn id_sharing_encodes_like_the_boolean_of_older_logs() {
    assert_eq!(codec::encode(&IdSharing::Impossible), codec::encode(&false));
    assert_eq!(codec::encode(&IdSharing::PossibleWithinSignature), codec::encode(&true));
}

#[test]
fn write_with_a_new_signature_is_confirmed_for_30_minutes_and_refused_until_its_record_expires() {
    const HOUR_MS: u64 = 3_600_000;
    let put = |shard: &mut Shard, id_sharing, signed_unix_seconds: u32| {
        shard.unix_time_ms = u64::from(signed_unix_seconds) * 1000;
        let request = RequestIdentity {
            format_5: Some(Format5Options { id_sharing }),
            ..RequestIdentity::new(RequestId([200; 16]), [1; 8], false)
        };
        shard.run_command(Command::Mutate {
            object: create_object_key(),
            request: request.with_scope(0, create_first_attempt(signed_unix_seconds)),
            conditions: Vec::new(),
            mutation: create_put(1),
        })
    };
    let shard = &mut Shard::default();
    let refusal = Err(Rejection::AmbiguousDuplicate);
    for (signed_unix_seconds, expected) in [(1, Ok(Receipt::Done)), (1801, Ok(Receipt::Done))] {
        assert_eq!(put(shard, IdSharing::Possible, signed_unix_seconds), expected);
    }
    assert_eq!(put(shard, IdSharing::Possible, 1802), refusal);
    shard.elapsed_ms += 31 * HOUR_MS;
    assert_eq!(put(shard, IdSharing::Possible, 200_000), Ok(Receipt::Done));
    shard.mutate_object(1, create_put(2)).unwrap();
    shard.elapsed_ms += 23 * HOUR_MS;
    assert_eq!(put(shard, IdSharing::Possible, 300_000), refusal);
    assert_eq!(put(shard, IdSharing::PossibleWithinSignature, 300_001), Ok(Receipt::Done));
}
