//! The request table's periods, and its switch from the epochs of format 2.

use groupstore_index::protocol::{Command, Condition, Mutation, Outcome, Receipt, Rejection};
use groupstore_index::rows::{Attempt, ObjectRow, RequestIdentity};
use groupstore_types::{RequestId, codec};

use crate::{Query, Shard, create_identity, create_object_key, create_put};

const HOUR_MS: u64 = 3_600_000;
const RECORD_TAGS: &[u8] = b"qr";

fn create_command(request: RequestIdentity, mutation: Mutation) -> Command {
    Command::Mutate { object: create_object_key(), request, conditions: Vec::new(), mutation }
}

impl Shard {
    fn advance_time(&mut self, interval_ms: u64) {
        self.elapsed_ms += interval_ms;
        self.unix_time_ms += interval_ms;
    }

    fn mutate_in_format_2(&mut self, number: u8, mutation: Mutation) {
        let request = RequestIdentity { applied_minute: None, ..create_identity(number) };
        self.run_command(create_command(request, mutation)).unwrap();
    }

    fn create_first_attempt(&self) -> Attempt {
        let signed_unix_seconds = (self.unix_time_ms / 1000) as u32;
        Attempt::First { signed_unix_seconds, signature_digest: signed_unix_seconds.into() }
    }

    fn create_retry(&self) -> Attempt {
        Attempt::Retry { signed_unix_seconds: (self.unix_time_ms / 1000) as u32 }
    }

    /// A conditional PUT. Every call has the same invocation ID.
    fn create_if_absent(&mut self, attempt: Attempt, size: u64) -> Outcome {
        let request = RequestIdentity::new(RequestId([200; 16]), size.to_be_bytes(), false);
        self.run_command(Command::Mutate {
            object: create_object_key(),
            request: request.with_scope(0, attempt),
            conditions: vec![Condition::Absent],
            mutation: create_put(size),
        })
    }
}

#[test]
fn deleted_object_keeps_its_record_for_the_rest_of_its_retention_only() {
    for (age_hours, expected_record_count) in [(0, 2), (23, 2), (30, 1)] {
        let mut shard = Shard::default();
        shard.advance_time(6 * HOUR_MS - 60_000);
        shard.mutate_object(1, create_put(1)).unwrap();
        shard.advance_time(age_hours * HOUR_MS);
        shard.mutate_object(2, Mutation::Delete).unwrap();
        assert_eq!(shard.count_rows(RECORD_TAGS), expected_record_count);
        if age_hours < 24 {
            shard.advance_time((24 - age_hours) * HOUR_MS);
            shard.mutate_object(1, create_put(1)).unwrap();
            assert_eq!(shard.get_size(), Err(Rejection::NoSuchKey));
        }
        shard.advance_time(30 * HOUR_MS);
        shard.mutate_object(3, create_put(3)).unwrap();
        assert_eq!(shard.count_rows(RECORD_TAGS), 0);
    }
}

#[test]
fn records_of_format_2_deduplicate_for_a_retention_after_the_upgrade() {
    let mut shard = Shard::default();
    shard.advance_time(47 * HOUR_MS);
    shard.mutate_in_format_2(1, create_put(1));
    shard.advance_time(2 * HOUR_MS);
    shard.mutate_in_format_2(2, create_put(2));
    // A replica that replays these commands must write what one that ran format 2 wrote.
    assert_eq!((shard.count_rows(b"q"), shard.count_rows(b"nr")), (1, 0));

    shard.mutate_object(3, create_put(3)).unwrap();
    shard.advance_time(24 * HOUR_MS);
    for number in [1, 2] {
        shard.mutate_object(number, create_put(number.into())).unwrap();
        assert_eq!(shard.get_size(), Ok(3));
    }
    shard.advance_time(6 * HOUR_MS);
    shard.mutate_object(4, create_put(4)).unwrap();
    assert_eq!(shard.count_rows(RECORD_TAGS), 0);
}

#[test]
fn first_attempt_is_a_duplicate_after_any_delay_and_across_a_period_boundary() {
    for delay_ms in [2000, HOUR_MS, 23 * HOUR_MS] {
        for is_overtaken in [false, true] {
            let mut shard = Shard::default();
            shard.advance_time(6 * HOUR_MS - 1000);
            let first_attempt = shard.create_first_attempt();
            let applied_attempt = if is_overtaken { shard.create_retry() } else { first_attempt };
            shard.create_if_absent(applied_attempt, 1).unwrap();
            shard.mutate_object(1, Mutation::Delete).unwrap();
            shard.advance_time(delay_ms);
            shard.create_if_absent(first_attempt, 1).unwrap();
            assert_eq!(shard.get_size(), Err(Rejection::NoSuchKey));
        }
    }
}

#[test]
fn calls_that_repeat_an_id_in_different_periods_keep_their_own_outcomes() {
    let mut shard = Shard::default();
    let failure = Err(Rejection::PreconditionFailed);
    for (number, size) in [(1, 1), (2, 2), (3, 2)] {
        shard.advance_time(1000);
        shard.create_if_absent(shard.create_first_attempt(), size).unwrap();
        shard.mutate_object(number, Mutation::Delete).unwrap();
    }
    shard.advance_time(7 * HOUR_MS);
    shard.mutate_object(4, create_put(4)).unwrap();
    assert_eq!(shard.create_if_absent(shard.create_first_attempt(), 2), failure);
    shard.mutate_object(5, Mutation::Delete).unwrap();
    assert_eq!(shard.create_if_absent(shard.create_retry(), 2), failure);
    assert_eq!(shard.create_if_absent(shard.create_retry(), 1), Ok(Receipt::Done));
    assert_eq!(shard.get_size(), Err(Rejection::NoSuchKey));
}

#[test]
fn retry_that_an_old_record_answers_still_overtakes_its_first_attempt() {
    let mut shard = Shard::default();
    shard.create_if_absent(shard.create_first_attempt(), 1).unwrap();
    shard.mutate_object(1, Mutation::Delete).unwrap();
    shard.advance_time(7 * HOUR_MS);
    shard.create_if_absent(shard.create_retry(), 1).unwrap();
    shard.create_if_absent(shard.create_first_attempt(), 1).unwrap();
    assert_eq!(shard.get_size(), Err(Rejection::NoSuchKey));
}

#[test]
fn modification_time_is_the_later_of_the_log_clock_and_the_gateway_clock() {
    let mut shard = Shard { unix_time_ms: 20, ..Default::default() };
    for (number, unix_time_ms, expected_unix_ms) in [(1, 30, 30), (2, 10, 20)] {
        let command = codec::encode(&create_command(create_identity(number), create_put(1)));
        shard.run_command(Command::WithMinTime { unix_time_ms, command }).unwrap();
        let row: Result<ObjectRow, Rejection> =
            shard.run_query(Query::GetObject(create_object_key()));
        assert_eq!(row.unwrap().modified_unix_ms, expected_unix_ms);
    }
}
