use groupstore_index::protocol::{Command, Mutation, Receipt};
use groupstore_index::rows::Usage;

use crate::versioned_shard::{create_chunk_put, create_command};
use crate::{Shard, create_put};

const OLD_OBJECT_COUNT: u64 = 4000;

/// Applies a log of format 2, whose objects have the size 1.
fn create_upgraded_shard() -> Shard {
    let mut shard = Shard::default();
    for number in 0..OLD_OBJECT_COUNT {
        let mut command = create_command(number, &format!("{number:04}"), create_put(1));
        let Command::Mutate { request, .. } = &mut command else { unreachable!() };
        request.applied_minute = None;
        shard.run_command(command).unwrap();
    }
    shard
}

#[test]
fn new_shard_knows_its_counts_at_once() {
    let mut shard = Shard::default();
    assert_eq!(shard.get_usage(), Some(Usage::default()));
    shard.mutate_key("photo", create_chunk_put(5)).unwrap();
    assert_eq!(
        shard.get_usage(),
        Some(Usage { object_count: 1, byte_count: 5, ..Usage::default() })
    );
}

#[test]
fn log_of_format_2_writes_no_counts() {
    let shard = create_upgraded_shard();
    assert_eq!((shard.count_rows(b"ay"), shard.get_usage()), (0, None));
    assert_eq!(shard.list_sizes().len() as u64, OLD_OBJECT_COUNT);
}

#[test]
fn counts_are_unknown_until_old_rows_are_counted_and_then_include_concurrent_changes() {
    let mut shard = create_upgraded_shard();
    let mut expected =
        Usage { object_count: OLD_OBJECT_COUNT, byte_count: OLD_OBJECT_COUNT, ..Usage::default() };
    for step in 0.. {
        assert_eq!(shard.get_usage(), None);
        // These keys are on both sides of the count's cursor.
        for number in (2 * step..OLD_OBJECT_COUNT).step_by(100) {
            shard.mutate_key(&format!("{number:04}"), Mutation::Delete).unwrap();
            shard.mutate_key(&format!("{:04}", number + 1), create_put(3)).unwrap();
            shard.mutate_key(&format!("{number:04}-new"), create_put(10)).unwrap();
            expected.byte_count += 11;
        }
        if shard.run_command(Command::CountObjects) == Ok(Receipt::Done) {
            break;
        }
    }
    assert_eq!(shard.get_usage(), Some(expected));
}
