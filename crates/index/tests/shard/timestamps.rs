//! The timestamps of a replicated bucket's changes.

use groupstore_index::feed::{self, Action};
use groupstore_types::object::{ReplicaOrigin, RequestSource};

use super::*;
use crate::versioned_shard::{create_command, create_object, get_version_id};

const START_UNIX_MS: u64 = 1_000_000;

impl Shard {
    fn create_replicated() -> Self {
        let mut shard = Self { unix_time_ms: START_UNIX_MS, ..Self::create_versioned() };
        shard.switch_to_format_4();
        let action = Action::EnableTimestamps;
        shard.run_command(Command::Feed(feed::Command { bucket_id: BUCKET_ID, action })).unwrap();
        shard
    }

    /// Returns the highest timestamp of the key's object afterwards.
    fn stamp_change(&mut self, key: &str, mutation: Mutation) -> u64 {
        self.mutate_key(key, mutation).unwrap();
        let row: Result<ObjectRow, Rejection> =
            self.run_query(Query::GetObject(create_object(key)));
        row.unwrap().get_origins().get_timestamps().get_max()
    }

    fn receive_change(&mut self, key: &str, mutation: Mutation, modified_unix_ms: u64) {
        self.request_count += 1;
        let mut command = create_command(self.request_count, key, mutation);
        let Command::Mutate { request, .. } = &mut command else { unreachable!() };
        request.source = RequestSource::Replica(ReplicaOrigin { site_id: 7, modified_unix_ms });
        self.run_command(command).unwrap();
    }
}

#[test]
fn timestamps_advance_no_faster_than_the_clock() {
    for lead_ms in [0, 5000] {
        let mut shard = Shard::create_replicated();
        shard.mutate_key("received", create_put(1)).unwrap();
        shard.receive_change("received", Mutation::Delete, START_UNIX_MS + lead_ms);
        let mut versions = Vec::new();
        for key in (0..20).map(|number| number.to_string()) {
            for mutation in [create_put(1), Mutation::Delete, create_put(2), create_put(3)] {
                versions.push((key.clone(), get_version_id(shard.mutate_key(&key, mutation))));
            }
        }
        for (number, (key, version_id)) in versions.into_iter().rev().enumerate() {
            shard.unix_time_ms += u64::from(number % 10 == 0);
            shard.mutate_key(&key, Mutation::DeleteVersion(version_id)).unwrap();
        }
        let max_unix_ms = shard.unix_time_ms + lead_ms + 1;
        for size in 0..20 {
            let unix_ms = shard.stamp_change("0", create_put(size));
            assert!(unix_ms <= max_unix_ms, "unix_ms={unix_ms} exceeds max_unix_ms={max_unix_ms}");
            assert_eq!(shard.stamp_change("0", Mutation::SetTags(Vec::new())), unix_ms);
        }
    }
}

#[test]
fn a_change_exceeds_the_states_of_other_sites_and_of_earlier_milliseconds() {
    let mut shard = Shard::create_replicated();
    shard.receive_change("photo", create_put(1), START_UNIX_MS);
    assert_eq!(shard.stamp_change("photo", create_put(2)), START_UNIX_MS + 1);
    let mut unix_ms = START_UNIX_MS + 5000;
    shard.receive_change("photo", Mutation::Delete, unix_ms);
    for mutation in [create_put(3), create_put(4), Mutation::SetTags(Vec::new()), create_put(5)] {
        unix_ms += 1;
        assert_eq!(shard.stamp_change("photo", mutation), unix_ms);
        shard.unix_time_ms += 1;
    }
    shard.mutate_key("photo", Mutation::Delete).unwrap();
    assert!(shard.stamp_change("photo", create_put(6)) > unix_ms);
}
