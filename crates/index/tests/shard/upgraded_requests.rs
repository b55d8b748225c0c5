//! Retries of requests that format 3 recorded, under another fingerprint or ID.

use groupstore_index::protocol::{Command, Mutation, Outcome, Query, Receipt, Rejection};
use groupstore_index::rows::{Attempt, CustomerKeyCheck, Format3Identity, RequestIdentity};
use groupstore_types::RequestId;

use crate::{Shard, create_object_key, create_put};

const FIRST_ATTEMPT: Attempt = Attempt::First { signed_unix_seconds: 1, signature_digest: 1 };
const RETRY: Attempt = Attempt::Retry { signed_unix_seconds: 2 };
/// The attempt that format 3 recorded, and one that arrives after the upgrade.
const ATTEMPT_PAIRS: [[Attempt; 2]; 5] = [
    [Attempt::Unmarked; 2],
    [FIRST_ATTEMPT; 2],
    [RETRY; 2],
    [FIRST_ATTEMPT, RETRY],
    [RETRY, FIRST_ATTEMPT],
];

/// Every identity has the same invocation ID.
fn create_old_identity(content: u8, attempt: Attempt) -> RequestIdentity {
    RequestIdentity::new(RequestId([200; 16]), [content; 8], false).with_scope(7, attempt)
}

/// The identity that format 4 gives to the request of `old`.
fn upgrade_identity(old: RequestIdentity, entry_scope: u64) -> RequestIdentity {
    let RequestIdentity { fingerprint, scope, attempt, .. } = old;
    let format_3 = Some(Format3Identity { fingerprint, scope, has_customer_key: false });
    let identity = RequestIdentity::new(RequestId([200; 16]), fingerprint.map(|byte| !byte), false);
    RequestIdentity { format_3, ..identity }.with_scope(scope ^ entry_scope, attempt)
}

impl Shard {
    fn send_request(&mut self, request: RequestIdentity, mutation: Mutation) -> Outcome {
        let object = create_object_key();
        self.run_command(Command::Mutate { object, request, conditions: Vec::new(), mutation })
    }
}

#[test]
fn duplicate_of_a_format_3_request_gets_its_outcome_and_changes_nothing() {
    for [old_attempt, new_attempt] in ATTEMPT_PAIRS {
        for entry_scope in [0, 64] {
            let mut shard = Shard::default();
            shard.send_request(create_old_identity(1, old_attempt), create_put(1)).unwrap();
            let request = upgrade_identity(create_old_identity(1, new_attempt), entry_scope);
            // The record is first in the object's row, and then in the request table.
            for size in [1, 2] {
                let query = Query::FindOutcome { object: create_object_key(), request };
                assert_eq!(shard.run_query::<Option<Outcome>>(query), Some(Ok(Receipt::Done)));
                assert_eq!(shard.send_request(request, create_put(9)), Ok(Receipt::Done));
                assert_eq!(shard.get_size(), Ok(size), "request={request:?}");
                shard.mutate_object(1, create_put(2)).unwrap();
            }
        }
    }
}

#[test]
fn batch_entries_that_format_3_applied_under_one_id_are_not_applied_again() {
    for new_attempt in [FIRST_ATTEMPT, RETRY] {
        let mut shard = Shard::default();
        for entry in 1..5 {
            shard
                .send_request(create_old_identity(entry, FIRST_ATTEMPT), Mutation::Delete)
                .unwrap();
        }
        shard.mutate_object(1, create_put(1)).unwrap();
        for entry in 1..5 {
            let request = upgrade_identity(create_old_identity(entry, new_attempt), entry.into());
            assert_eq!(shard.send_request(request, Mutation::Delete), Ok(Receipt::Done));
        }
        assert_eq!(shard.get_size(), Ok(1));
    }
}

#[test]
fn batch_entry_that_format_3_refused_is_applied() {
    let mut shard = Shard::default();
    let [first, second] = [1, 2].map(|entry| create_old_identity(entry, Attempt::Unmarked));
    shard.send_request(first, create_put(1)).unwrap();
    assert_eq!(shard.send_request(second, Mutation::Delete), Err(Rejection::RequestIdReused));
    shard.send_request(upgrade_identity(second, 64), Mutation::Delete).unwrap();
    assert_eq!(shard.get_size(), Err(Rejection::NoSuchKey));
}

#[test]
fn format_3_record_confirms_neither_a_customer_key_nor_its_absence() {
    for [old_attempt, new_attempt] in ATTEMPT_PAIRS {
        for has_customer_key in [false, true] {
            let mut put = create_put(1);
            if let Mutation::Put(value) = &mut put {
                let check = CustomerKeyCheck { salt: [1; 16], verifier: [2; 16] };
                value.customer_key_check = (!has_customer_key).then_some(check);
            }
            let mut shard = Shard::default();
            shard.send_request(create_old_identity(1, old_attempt), put).unwrap();
            let mut request = upgrade_identity(create_old_identity(1, new_attempt), 0);
            request.format_3.as_mut().unwrap().has_customer_key = has_customer_key;
            assert_eq!(shard.send_request(request, create_put(9)), Err(Rejection::RequestIdReused));
            assert_eq!(shard.get_size(), Ok(1));
        }
    }
}
