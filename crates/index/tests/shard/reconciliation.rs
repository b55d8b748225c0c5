use std::collections::BTreeSet;

use groupstore_index::protocol::{Command, Mutation, Query, Rejection};
use groupstore_index::reconciliation::{self, BucketVersioning, ListOrphans, OrphanPage};
use groupstore_index::rows::BucketState;
use groupstore_types::{BucketId, Versioning};

use crate::versioned_shard::create_chunk_put;
use crate::{BUCKET_ID, Shard};

const TOMBSTONE: Command =
    Command::AdvanceBucket { bucket_id: BUCKET_ID, state: BucketState::Deleted };

fn plan_removals(shard: &Shard, bucket_ids: BTreeSet<BucketId>) -> Vec<Command> {
    let mut commands = Vec::new();
    let mut next_cursor = Some(Vec::new());
    while let Some(cursor) = next_cursor {
        let query = ListOrphans { bucket_ids: bucket_ids.clone(), cursor };
        let page: OrphanPage =
            shard.run_query(Query::Reconciliation(reconciliation::Query::ListOrphans(query)));
        next_cursor = page.next_cursor;
        if !page.orphans.is_empty() {
            let command = reconciliation::Command::RemoveOrphans(page.orphans);
            commands.push(Command::Reconciliation(command));
        }
    }
    commands
}

#[test]
fn orphans_are_removed_only_under_a_tombstone() {
    let mut shard = Shard::default();
    for number in 0..600 {
        if number == 100 {
            shard.configure_bucket(1, Versioning::Enabled);
        }
        shard.mutate_key(&format!("key-{}", number % 200), create_chunk_put(number)).unwrap();
    }
    shard.mutate_key("key-7", Mutation::Delete).unwrap();
    let upload = Mutation::CreateUpload { attributes: Default::default(), checksum_scheme: None };
    shard.mutate_key("video", upload).unwrap();
    assert!(plan_removals(&shard, [BUCKET_ID].into()).is_empty());

    let commands = plan_removals(&shard, [BucketId(2)].into());
    assert_eq!(commands.len(), 3);
    shard.run_commands(commands.clone());
    assert_eq!(shard.count_rows(b"ouv"), 602);
    shard.run_command(TOMBSTONE).unwrap();
    shard.run_commands(commands);
    assert_eq!(shard.count_rows(b"aouvw"), 0);
}

#[test]
fn delayed_revival_does_not_undo_a_later_deletion() {
    let versioning = Versioning::Enabled;
    let buckets = vec![BucketVersioning { bucket_id: BUCKET_ID, revision: 1, versioning }];
    let revival = reconciliation::Command::ReviveBuckets { expected_count: 0, buckets };
    let revival = Command::Reconciliation(revival);
    let mut shard = Shard::default();
    shard.run_commands(vec![TOMBSTONE, revival.clone()]);
    for size in 1..=2 {
        shard.mutate_key("photo", create_chunk_put(size)).unwrap();
    }
    assert_eq!(shard.list_sizes(), [Some(2), Some(1)]);

    shard.run_command(TOMBSTONE).unwrap();
    assert_eq!(shard.run_command(revival), Err(Rejection::Conflict));
    assert_eq!(shard.mutate_key("photo", create_chunk_put(3)), Err(Rejection::BucketDeleted));
}
