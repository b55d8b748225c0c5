//! Which version an undelete selects. `version_model` checks it over random histories.

use std::ops::RangeInclusive;

use groupstore_index::expiry::{ExpiryRule, ExpiryTarget};
use groupstore_index::protocol::{Command, KeyVersion, Mutation, Query, Receipt};
use groupstore_index::rows::Format3Identity;
use groupstore_index::scan::{PrefixScan, RestorableVersion, ScanPage};
use groupstore_types::{VersionId, Versioning};

use crate::versioned_shard::{create_chunk_put, create_command, get_version_id};
use crate::{BUCKET_ID, Shard};

impl Shard {
    fn scan_candidates(&self, at_unix_ms: u64) -> Vec<RestorableVersion> {
        let scan = PrefixScan { bucket_id: BUCKET_ID, prefix: String::new(), cursor: Vec::new() };
        let now_unix_ms = self.unix_time_ms;
        let query = Query::ListRestorableWithClock { scan, at_unix_ms, now_unix_ms };
        let page: ScanPage<_> = self.run_query(query);
        assert_eq!(page.next_cursor, None);
        page.items
    }

    /// The versions that an undelete restores.
    pub fn scan_restorable(&self, at_unix_ms: u64) -> Vec<KeyVersion> {
        let items = self.scan_candidates(at_unix_ms).into_iter();
        items.filter(|item| item.is_certain).map(|item| item.version).collect()
    }

    fn list_certainties(&self, at_unix_ms: u64) -> Vec<bool> {
        self.scan_candidates(at_unix_ms).iter().map(|item| item.is_certain).collect()
    }

    /// In round `n`, the key is deleted from the time `10 * n` to `10 * n + 5`.
    fn delete_and_recover(&mut self, rounds: RangeInclusive<u64>) {
        for round in rounds {
            let marker_id = self.mutate_at(round * 10, Mutation::Delete);
            self.mutate_at(round * 10 + 5, Mutation::DeleteVersion(marker_id));
        }
    }

    fn switch_to_format_5(&mut self) {
        let mut command = create_command(u64::MAX, "other", Mutation::Confirm(Receipt::Done));
        let Command::Mutate { request, .. } = &mut command else { unreachable!() };
        request.format_3 =
            Some(Format3Identity { fingerprint: [0; 8], scope: 0, has_customer_key: false });
        request.format_5 = Some(Default::default());
        self.run_command(command).unwrap();
    }

    fn mutate_at(&mut self, unix_time_ms: u64, mutation: Mutation) -> VersionId {
        self.unix_time_ms = unix_time_ms;
        get_version_id(self.mutate_key("photo", mutation))
    }
}

#[test]
fn version_is_never_selected_for_a_time_under_a_removed_marker() {
    const ROUND_COUNT: u64 = 40;
    let mut shard = Shard::create_versioned();
    shard.switch_to_format_4();
    shard.mutate_at(1, create_chunk_put(1));
    for round in 1..=ROUND_COUNT {
        let marker_id = shard.mutate_at(round * 10, Mutation::Delete);
        shard.mutate_at(round * 10 + 5, Mutation::DeleteVersion(marker_id));
    }
    shard.mutate_at(1000, create_chunk_put(2));
    for round in 1..=ROUND_COUNT {
        assert_eq!(shard.scan_restorable(round * 10 + 4), [], "round={round}");
    }
    // The history keeps the first period in which the version was current, and the latest 15.
    let current_times = (ROUND_COUNT - 14..=ROUND_COUNT).map(|round| round * 10 + 5);
    for at_unix_ms in current_times.chain([9]) {
        assert_eq!(shard.scan_restorable(at_unix_ms).len(), 1, "at_unix_ms={at_unix_ms}");
    }
}

#[test]
fn expiry_records_a_history_before_any_mutation_of_format_4() {
    let mut shard = Shard::create_versioned();
    shard.mutate_key("photo", create_chunk_put(1)).unwrap();
    shard.unix_time_ms = 10;
    let target = ExpiryTarget::Current;
    let rule = ExpiryRule { target, filter: Default::default(), cutoff_unix_ms: 5 };
    shard.run_commands(shard.plan_expiry(&rule));
    let marker_id = shard.get_version("photo", None).unwrap().get_version().id;
    shard.unix_time_ms = 20;
    shard.mutate_key("photo", create_chunk_put(2)).unwrap();
    shard.mutate_key("photo", Mutation::DeleteVersion(marker_id)).unwrap();
    assert_eq!([9, 15].map(|at_unix_ms| shard.scan_restorable(at_unix_ms).len()), [1, 0]);
}

#[test]
fn only_the_merged_periods_of_a_history_are_uncertain() {
    let mut shard = Shard::create_versioned();
    shard.switch_to_format_4();
    shard.mutate_at(1, create_chunk_put(1));
    // Format 4 merges the rounds 1 and 2.
    shard.delete_and_recover(1..=17);
    shard.switch_to_format_5();
    shard.delete_and_recover(18..=1000);
    shard.mutate_at(20_000, Mutation::Delete);
    assert_eq!(shard.list_certainties(15), [false]);
    for round in 2..=1000 {
        assert_eq!(shard.list_certainties(round * 10 + 5), [true], "round={round}");
        assert_eq!(shard.scan_restorable(round * 10 + 4), [], "round={round}");
    }
}

#[test]
fn version_of_format_3_is_uncertain_only_if_a_null_version_may_have_replaced_its_successor() {
    let create_shard = |versioning, mutations: Vec<Mutation>| {
        let mut shard = Shard::create_versioned();
        shard.mutate_at(1, create_chunk_put(1));
        shard.configure_bucket(2, versioning);
        for (number, mutation) in (1..).zip(mutations) {
            shard.mutate_at(number * 10, mutation);
        }
        shard
    };
    let shard = create_shard(Versioning::Suspended, vec![Mutation::Delete, create_chunk_put(2)]);
    assert_eq!(shard.list_certainties(15), [false]);
    let shard = create_shard(Versioning::Suspended, vec![create_chunk_put(2)]);
    assert_eq!(shard.list_certainties(5), [true]);
    let shard = create_shard(Versioning::Enabled, vec![Mutation::Delete, create_chunk_put(2)]);
    assert_eq!([5, 15].map(|unix_ms| shard.list_certainties(unix_ms)), [vec![true], vec![]]);
}

#[test]
fn version_of_format_3_is_uncertain_after_its_successor_was_deleted_by_id() {
    let mut shard = Shard::create_versioned();
    shard.mutate_at(1, create_chunk_put(1));
    let marker_id = shard.mutate_at(10, Mutation::Delete);
    shard.mutate_at(20, create_chunk_put(2));
    shard.mutate_at(30, Mutation::DeleteVersion(marker_id));
    assert_eq!(shard.list_certainties(15), [false]);
}

#[test]
fn version_is_uncertain_if_a_fast_clock_may_have_dated_its_successor() {
    const FAST_UNIX_MS: u64 = 3_600_000;
    let create_shard = |successor| {
        let mut shard = Shard::create_versioned();
        shard.switch_to_format_4();
        shard.mutate_at(1, create_chunk_put(1));
        let successor_id = shard.mutate_at(FAST_UNIX_MS, successor);
        (shard, successor_id)
    };
    for successor in [create_chunk_put(2), Mutation::Delete] {
        let (mut shard, _) = create_shard(successor.clone());
        for (now_unix_ms, is_certain) in [(20, false), (FAST_UNIX_MS - 2000, true)] {
            shard.unix_time_ms = now_unix_ms;
            assert_eq!(shard.list_certainties(10), [is_certain], "now_unix_ms={now_unix_ms}");
        }
        shard.mutate_at(20, create_chunk_put(3));
        shard.unix_time_ms = 2 * FAST_UNIX_MS;
        assert_eq!(shard.list_certainties(10), [false], "the current version is dated earlier");

        let (mut shard, successor_id) = create_shard(successor);
        shard.mutate_at(20, create_chunk_put(3));
        shard.mutate_at(30, Mutation::DeleteVersion(successor_id));
        assert_eq!(shard.list_certainties(10), [false], "the successor was removed");
    }
}

#[test]
fn key_that_a_fast_clock_may_have_created_is_uncertain() {
    const FAST_UNIX_MS: u64 = 3_600_000;
    for earlier_mutations in [vec![], vec![create_chunk_put(1), Mutation::Delete]] {
        for successor in [create_chunk_put(3), Mutation::Delete] {
            for (created_unix_ms, expected) in [(FAST_UNIX_MS, vec![false]), (15, vec![])] {
                let mut shard = Shard::create_versioned();
                shard.switch_to_format_5();
                for mutation in earlier_mutations.clone() {
                    shard.mutate_at(1, mutation);
                }
                let version_id = shard.mutate_at(created_unix_ms, create_chunk_put(2));
                assert_eq!(shard.scan_candidates(10), [], "the version is current");
                shard.mutate_at(20, successor.clone());
                assert_eq!(shard.scan_candidates(20), [], "the successor was current");
                for now_unix_ms in [30, 2 * FAST_UNIX_MS] {
                    shard.unix_time_ms = now_unix_ms;
                    assert_eq!(shard.list_certainties(10), expected, "now_unix_ms={now_unix_ms}");
                }
                shard.mutate_at(2 * FAST_UNIX_MS, Mutation::RestoreVersion(version_id));
                assert_eq!(shard.scan_candidates(10), [], "the version was restored");
            }
        }
    }
}

#[test]
fn key_that_a_fast_clock_may_have_created_is_reported_once_across_pages() {
    const FAST_UNIX_MS: u64 = 3_600_000;
    // A page visits 2,048 rows, and each key also has a delete marker.
    for version_count in [1, 2046, 2047, 2048] {
        let mut shard = Shard::create_versioned();
        shard.switch_to_format_5();
        let mut expected = Vec::new();
        for key in ["first", "second"] {
            shard.unix_time_ms = FAST_UNIX_MS;
            let mut put_object =
                || get_version_id(shard.mutate_key(key, Mutation::Put(Default::default())));
            let version = KeyVersion { key: key.into(), version_id: put_object() };
            expected.push(RestorableVersion { version, is_certain: false });
            (1..version_count).for_each(|_| _ = put_object());
            shard.unix_time_ms = 20;
            shard.mutate_key(key, Mutation::Delete).unwrap();
        }
        let (mut items, mut next_cursor) = (Vec::new(), Some(Vec::new()));
        while let Some(cursor) = next_cursor {
            let scan = PrefixScan { bucket_id: BUCKET_ID, prefix: String::new(), cursor };
            // Only the order of the dates shows that they are wrong.
            let now_unix_ms = 2 * FAST_UNIX_MS;
            let page: ScanPage<RestorableVersion> = shard
                .run_query(Query::ListRestorableWithClock { scan, at_unix_ms: 10, now_unix_ms });
            items.extend(page.items);
            next_cursor = page.next_cursor;
        }
        assert_eq!(items, expected, "version_count={version_count}");
    }
}

/// A known issue: format 3 stored the same rows as if the marker had never existed.
#[test]
#[should_panic(expected = "the key was deleted at that time")]
fn version_that_was_deleted_and_recovered_in_format_3_is_not_selected_for_that_time() {
    let mut shard = Shard::create_versioned();
    shard.mutate_at(1, create_chunk_put(1));
    shard.delete_and_recover(1..=1);
    shard.switch_to_format_4();
    shard.mutate_at(20, create_chunk_put(2));
    assert_eq!(shard.scan_restorable(12), [], "the key was deleted at that time");
}
