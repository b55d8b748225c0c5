//! Which version an undelete selects. `version_model` checks it over random histories.

use groupstore_index::expiry::{ExpiryRule, ExpiryTarget};
use groupstore_index::protocol::{KeyVersion, Mutation, Query};
use groupstore_index::scan::{PrefixScan, ScanPage};
use groupstore_types::VersionId;

use crate::versioned_shard::{create_chunk_put, get_version_id};
use crate::{BUCKET_ID, Shard};

impl Shard {
    pub fn scan_restorable(&self, at_unix_ms: u64) -> Vec<KeyVersion> {
        let scan = PrefixScan { bucket_id: BUCKET_ID, prefix: String::new(), cursor: Vec::new() };
        let page: ScanPage<KeyVersion> = self.run_query(Query::ListRestorable { scan, at_unix_ms });
        assert_eq!(page.next_cursor, None);
        page.items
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
