//! The change feed: its entries, cursors, trimming and gaps.

use groupstore_index::erasure::{
    ErasureId, ErasureKey, ErasureStep, FindOpenErasures, GetPrefixRows, PrefixDigest, PrefixRow,
    PrefixSet, PrefixVersions,
};
use groupstore_index::feed::{
    self, Action, Checkpoint, ConsumerId, Cursor, DeadLetter, DeadLetterChange, DeadLetterId,
    DeadLetterQueue, EntryContent, FeedPage, FindDeadLetters, FindErasedEntries, ListDeadLetters,
    ReadFeed, Sequence,
};
use groupstore_index::protocol::{KeyVersion, Receipt};
use groupstore_index::queries::ShardQuery;
use groupstore_types::VersionId;

use super::*;

const HOUR_MS: u64 = 3_600_000;

impl Shard {
    fn run_action(&mut self, action: Action) -> Outcome {
        self.run_command(Command::Feed(feed::Command { bucket_id: BUCKET_ID, action }))
    }

    fn set_consumers(&mut self, revision: u64, ids: &[u64]) {
        let consumer_ids = ids.iter().copied().map(ConsumerId).collect();
        self.run_action(Action::SetConsumers { revision, consumer_ids }).unwrap();
    }

    fn read_feed(&self, position: Option<Sequence>) -> FeedPage {
        let query = ReadFeed { bucket_id: BUCKET_ID, position, max_entry_count: 100 };
        self.run_query(Query::Feed(feed::Query::ReadFeed(query)))
    }

    fn get_head(&self) -> Sequence {
        self.read_feed(None).next_position
    }

    fn save_cursor(
        &mut self,
        id: u64,
        position: Sequence,
        [expected_token, token]: [u64; 2],
    ) -> Outcome {
        let cursor = Cursor { consumer_id: ConsumerId(id), position };
        let checkpoint = Checkpoint { token, ..Default::default() };
        self.run_action(Action::SaveCheckpoint { cursor, expected_token, checkpoint })
    }

    /// Returns the number of remaining entries.
    fn trim_feed(&mut self, retention_ms: u64) -> usize {
        while self.run_action(Action::Trim { retention_ms }) == Ok(Receipt::CleanupPending) {}
        self.count_rows(b"j")
    }

    fn put_sizes(&mut self, sizes: impl IntoIterator<Item = u8>) {
        for size in sizes {
            self.mutate_object(size, create_put(size.into())).unwrap();
        }
    }
}

fn list_sizes(page: &FeedPage) -> Vec<u64> {
    let sizes = page.entries.iter().filter_map(|entry| match &entry.content {
        EntryContent::Change(change) => Some(change.body?.size),
        EntryContent::Request { .. } | EntryContent::Erased => None,
    });
    sizes.collect()
}

#[test]
fn only_committed_changes_of_a_consumed_bucket_have_entries() {
    let mut shard = Shard::default();
    shard.put_sizes([1]);
    assert_eq!(shard.count_rows(b"ej"), 0);
    shard.set_consumers(1, &[7]);
    let start = shard.get_head();
    shard.put_sizes([2, 2, 3, 2]);
    shard.mutate_if(4, &[Condition::Absent], create_put(4)).unwrap_err();
    assert_eq!(list_sizes(&shard.read_feed(Some(start))), [2, 3]);
}

#[test]
fn sequences_rise_when_the_clock_goes_back() {
    let mut shard = Shard { unix_time_ms: HOUR_MS, ..Default::default() };
    shard.set_consumers(1, &[7]);
    let start = shard.get_head();
    shard.put_sizes([1]);
    shard.unix_time_ms = 0;
    shard.put_sizes([2]);
    assert_eq!(list_sizes(&shard.read_feed(Some(start))), [1, 2]);
}

#[test]
fn an_entry_stays_until_its_slowest_consumer_or_the_retention_has_passed_it() {
    let mut shard = Shard::default();
    shard.set_consumers(1, &[7, 8]);
    let start = shard.get_head();
    shard.put_sizes([1]);
    let middle = shard.get_head();
    shard.put_sizes([2]);
    shard.save_cursor(7, shard.get_head(), [0, 1]).unwrap();
    assert_eq!(shard.trim_feed(HOUR_MS), 2);
    shard.save_cursor(8, middle, [0, 1]).unwrap();
    assert_eq!(shard.trim_feed(HOUR_MS), 1);
    assert!(shard.read_feed(Some(start)).has_gap && !shard.read_feed(Some(middle)).has_gap);

    shard.elapsed_ms += HOUR_MS;
    shard.put_sizes([3]);
    assert_eq!(shard.trim_feed(HOUR_MS), 1);
    let page = shard.read_feed(Some(middle));
    assert_eq!((page.has_gap, list_sizes(&page)), (true, vec![3]));
    assert!(!shard.read_feed(Some(page.start_position)).has_gap);
}

#[test]
fn a_former_owner_and_a_delayed_installation_change_nothing() {
    let mut shard = Shard::default();
    shard.set_consumers(2, &[7]);
    let head = shard.get_head();
    for tokens in [[0, 1], [0, 1], [1, 2]] {
        shard.save_cursor(7, head, tokens).unwrap();
    }
    assert_eq!(shard.save_cursor(7, head, [1, 3]), Err(Rejection::Conflict));
    shard.set_consumers(1, &[8]);
    assert_eq!(shard.save_cursor(8, head, [0, 1]), Err(Rejection::Conflict));
    shard.put_sizes([1]);
    shard.set_consumers(3, &[]);
    assert_eq!((shard.trim_feed(HOUR_MS), shard.count_rows(b"e")), (0, 1));
}

#[test]
fn a_watcher_that_returns_after_its_lease_gets_a_gap() {
    let mut shard = Shard::default();
    let watch = |retention_ms| Action::Watch { retention_ms };
    shard.run_action(watch(HOUR_MS)).unwrap();
    shard.run_action(watch(1)).unwrap();
    shard.put_sizes([1]);
    let position = shard.get_head();
    shard.elapsed_ms += HOUR_MS - 1;
    assert_eq!(shard.trim_feed(24 * HOUR_MS), 1);
    shard.elapsed_ms += 1;
    assert_eq!(shard.trim_feed(24 * HOUR_MS), 0);
    shard.put_sizes([2]);
    shard.run_action(watch(HOUR_MS)).unwrap();
    let page = shard.read_feed(Some(position));
    assert_eq!((page.has_gap, page.entries.len()), (true, 0));
}

#[test]
fn discarding_removes_needed_entries_in_bounded_steps() {
    let mut shard = Shard::default();
    shard.set_consumers(1, &[7]);
    let requests = vec![feed::ConsumerRequest::SweepTarget { prunes: false }; 3000];
    shard.run_action(Action::AppendRequests { consumer_id: ConsumerId(7), requests }).unwrap();
    let through = shard.get_head();
    shard.put_sizes([1]);
    shard.max_write_count = 0;
    while shard.run_action(Action::Discard { through }) == Ok(Receipt::CleanupPending) {}
    assert_eq!(shard.count_rows(b"j"), 1);
    assert!(shard.max_write_count < 1100, "max_write_count={}", shard.max_write_count);
}

const QUEUE: DeadLetterQueue = DeadLetterQueue { bucket_id: BUCKET_ID, consumer_id: ConsumerId(7) };

fn create_letter(key: &str, sequence: u64) -> DeadLetter {
    let id = DeadLetterId { key: key.into(), sequence: Sequence(sequence) };
    DeadLetter { id, reason: None, unix_time_ms: 0, payload: Vec::new() }
}

impl Shard {
    fn save_letters(
        &mut self,
        letters: &[DeadLetter],
        [expected_token, token]: [u64; 2],
    ) -> Outcome {
        self.run_action(Action::SaveWithDeadLetters {
            cursor: Cursor { consumer_id: QUEUE.consumer_id, position: self.get_head() },
            expected_token,
            checkpoint: Checkpoint { token, ..Default::default() },
            changes: letters.iter().cloned().map(DeadLetterChange::Put).collect(),
        })
    }

    /// Also checks the stored count.
    fn list_letters(&self) -> Vec<DeadLetter> {
        let query = ListDeadLetters::new(QUEUE, usize::MAX);
        let letters: Vec<_> = self.run_query(Query::Feed(feed::Query::ListDeadLetters(query)));
        let progress: Vec<feed::ConsumerProgress> =
            self.run_query(Query::Feed(feed::Query::ListProgress(feed::ListProgress)));
        assert_eq!(progress[0].dead_letter_count, letters.len() as u64);
        letters
    }

    fn find_erased_entries(&self, prefix: &str) -> Vec<Sequence> {
        let (after, through) = (Sequence(0), self.get_head());
        let prefixes = PrefixSet::new(vec![prefix.into()]).unwrap();
        let query = FindErasedEntries { bucket_id: BUCKET_ID, prefixes, after, through };
        let found: feed::ErasedEntries =
            self.run_query(Query::Feed(feed::Query::FindErasedEntries(query)));
        found.sequences
    }
}

#[test]
fn dead_letters_of_a_key_are_adjacent_and_a_repeated_save_brings_none_back() {
    let mut shard = Shard::default();
    shard.set_consumers(1, &[7]);
    let letters =
        [create_letter("a\0", 2), create_letter("a", 1), create_letter("a", u64::MAX - 1)];
    shard.save_letters(&letters, [0, 1]).unwrap();
    assert_eq!(shard.list_letters(), letters);

    let id = letters[0].id.clone();
    let set_reason = DeadLetterChange::SetReason { id: id.clone(), reason: "500".into() };
    let changes =
        vec![DeadLetterChange::Remove(id.clone()), DeadLetterChange::Remove(id), set_reason];
    shard
        .run_action(Action::ChangeDeadLetters { consumer_id: QUEUE.consumer_id, changes })
        .unwrap();
    shard.save_letters(&letters, [0, 1]).unwrap();
    assert_eq!(shard.save_letters(&letters, [0, 2]), Err(Rejection::Conflict));
    assert_eq!(shard.list_letters(), letters[1..]);
    shard.set_consumers(2, &[]);
    assert_eq!(shard.count_rows(b"e"), 1);
}

#[test]
fn shard_without_the_consumers_checkpoint_does_not_say_that_a_key_has_no_dead_letter() {
    let mut shard = Shard::default();
    let find_keys = |shard: &Shard, expected_token| {
        let query = FindDeadLetters { queue: QUEUE, keys: ["a".into()].into(), expected_token };
        let found: Option<feed::FoundDeadLetters> = shard.run_query(query.into_query());
        found.map(|found| Vec::from_iter(found.keys))
    };
    assert_eq!(find_keys(&shard, 1), None);
    shard.set_consumers(1, &[7]);
    shard.save_letters(&[create_letter("a", 1)], [0, 1]).unwrap();
    assert_eq!(find_keys(&shard, 1), Some(vec!["a".into()]));
    assert_eq!(find_keys(&shard, 2), None);
}

#[test]
fn erasure_spares_a_key_that_exists_and_fences_an_owner_that_read_an_erased_entry() {
    let mut shard = Shard::default();
    shard.set_consumers(1, &[7]);
    let start = shard.get_head();
    let letters = [create_letter("photo", 1)];
    shard.save_letters(&letters, [0, 1]).unwrap();
    let ids = vec![letters[0].id.clone()];
    let erase_letters = Action::EraseDeadLetters { consumer_id: QUEUE.consumer_id, ids };
    shard.put_sizes([1]);
    shard.run_action(erase_letters.clone()).unwrap();
    assert_eq!((shard.find_erased_entries("ph"), shard.list_letters().len()), (vec![], 1));

    // The second command finds nothing, as after a lost response.
    let erasure = create_erasure_key(1);
    let versions = vec![KeyVersion { key: "photo".into(), version_id: VersionId::Null }];
    let digest = PrefixDigest([2; 16]);
    let step = ErasureStep::RemoveVersions {
        bucket_id: BUCKET_ID,
        prefixes: vec![PrefixVersions { digest, versions }],
    };
    for _ in 0..2 {
        shard.run_command(Command::Erase { erasure, step: step.clone() }).unwrap();
    }
    let rows: Vec<Option<PrefixRow>> = shard.run_query(GetPrefixRows(vec![digest]).into_query());
    let record = rows[0].map(|row| row.removed);
    assert_eq!(record.map(|record| (record.version_count, record.byte_count)), Some((1, 1)));

    assert_eq!(shard.find_erased_entries("other"), []);
    let sequences = shard.find_erased_entries("ph");
    assert_eq!(sequences.len(), 2);
    shard.run_action(Action::EraseEntries { sequences }).unwrap();
    assert_eq!(shard.save_letters(&letters, [1, 9]), Err(Rejection::Conflict));
    shard.run_action(erase_letters).unwrap();
    assert_eq!(shard.list_letters(), []);
    let page = shard.read_feed(Some(start));
    let request = feed::ConsumerRequest::ReportErasure;
    let expected =
        [EntryContent::Erased, EntryContent::Request { consumer_id: QUEUE.consumer_id, request }];
    assert!(!page.has_gap && page.entries.iter().map(|entry| &entry.content).eq(&expected));
}

#[test]
fn delayed_step_of_a_closed_erasure_keeps_a_later_object() {
    let mut shard = Shard::default();
    let [closed_id, open_id] = [1, 2].map(create_erasure_key);
    shard.run_command(Command::Erase { erasure: closed_id, step: ErasureStep::Close }).unwrap();
    let open_ids: Vec<ErasureKey> =
        shard.run_query(FindOpenErasures(vec![closed_id, open_id]).into_query());
    assert_eq!(open_ids, [open_id]);
    shard.put_sizes([1]);
    let versions = vec![KeyVersion { key: "photo".into(), version_id: VersionId::Null }];
    let step = ErasureStep::RemoveVersions {
        bucket_id: BUCKET_ID,
        prefixes: vec![PrefixVersions { digest: PrefixDigest([0; 16]), versions }],
    };
    for (erasure, expected_row_count) in [(closed_id, 1), (open_id, 0)] {
        shard.run_command(Command::Erase { erasure, step: step.clone() }).unwrap();
        assert_eq!(shard.count_rows(b"o"), expected_row_count);
    }
}

fn create_erasure_key(number: u64) -> ErasureKey {
    ErasureKey { number, id: ErasureId([1; 16]) }
}

#[test]
fn expired_erasure_leaves_no_row_and_removes_nothing() {
    let digest = PrefixDigest([0; 16]);
    let mut sizes = 1..=u8::MAX;
    let mut put_and_erase = |shard: &mut Shard, number| {
        shard.put_sizes(sizes.next());
        let versions = vec![KeyVersion { key: "photo".into(), version_id: VersionId::Null }];
        let prefixes = vec![PrefixVersions { digest, versions }];
        for step in
            [ErasureStep::RemoveVersions { bucket_id: BUCKET_ID, prefixes }, ErasureStep::Close]
        {
            shard
                .run_command(Command::Erase { erasure: create_erasure_key(number), step })
                .unwrap();
        }
    };
    let expire_erasures = |shard: &mut Shard, min_number| {
        while shard.run_command(Command::ExpireErasures { min_number }).unwrap() != Receipt::Done {}
        let rows: Vec<Option<PrefixRow>> =
            shard.run_query(GetPrefixRows(vec![digest]).into_query());
        rows[0].map(|row| row.removed.version_count)
    };
    let shard = &mut Shard::default();
    (0..200).for_each(|number| put_and_erase(shard, number));
    assert_eq!(expire_erasures(shard, 199), Some(200));
    assert_eq!(expire_erasures(shard, 200), None);
    // Only the lowest unexpired number remains, and a delayed expiry does not lower it.
    expire_erasures(shard, 1);
    put_and_erase(shard, 199);
    assert_eq!([shard.count_rows(b"e"), shard.count_rows(b"o")], [1, 1]);
}

#[test]
fn each_watcher_gets_its_own_retention() {
    let mut shard = Shard::default();
    let watch = |retention_ms| Action::RenewWatch { retention_ms };
    shard.run_action(watch(4 * HOUR_MS)).unwrap();
    shard.put_sizes([1]);
    shard.elapsed_ms += HOUR_MS;
    shard.put_sizes([2]);
    shard.elapsed_ms += 2 * HOUR_MS;
    shard.run_action(watch(2 * HOUR_MS)).unwrap();
    assert_eq!(shard.trim_feed(24 * HOUR_MS), 2);
    // The longer lease has expired, so it keeps no entry.
    shard.elapsed_ms += HOUR_MS;
    shard.run_action(watch(2 * HOUR_MS)).unwrap();
    assert_eq!((shard.trim_feed(24 * HOUR_MS), shard.count_rows(b"e")), (0, 1));
}
