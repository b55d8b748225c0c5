//! Drives one shard's state machine with chosen command orders and log times.

mod buckets;
mod cleanup;
mod customer_keys;
mod deduplication;
mod feed;
mod malformed_commands;
mod merged_listing;
mod null_versions;
mod periods;
mod reconciliation;
mod repeated_ids;
mod reserved_versions;
mod scan_cursors;
mod timestamps;
mod undelete;
mod upgraded_requests;
mod uploads;
mod usage;
mod version_model;
mod versioned_shard;
mod versions;

use groupstore_consensus::store::{MemoryStore, ScanStep, Store};
use groupstore_consensus::{LogTime, RaftGroupId, Reader, StateMachine, Transaction};
use groupstore_index::ShardStateMachine;
use groupstore_index::protocol::{Command, Condition, Mutation, Outcome, Query, Rejection};
use groupstore_index::rows::{
    BodyDigest, Format3Identity, ObjectRow, ObjectValue, RequestIdentity,
};
use groupstore_types::{BucketId, ObjectKey, RequestId, codec};
use serde::de::DeserializeOwned;

const BUCKET_ID: BucketId = BucketId(1);

#[derive(Default)]
struct Shard {
    store: MemoryStore,
    applied_elapsed_ms: u64,
    elapsed_ms: u64,
    unix_time_ms: u64,
    /// The most rows that one command has written or deleted.
    max_write_count: usize,
    request_count: u64,
}

fn create_object_key() -> ObjectKey {
    ObjectKey { bucket_id: BUCKET_ID, key: "photo".into() }
}

fn create_identity(number: u8) -> RequestIdentity {
    RequestIdentity::new(RequestId([number; 16]), [0; 8], true)
}

/// The size tells the versions of an object apart.
fn create_put(size: u64) -> Mutation {
    let digest = BodyDigest { size, ..Default::default() };
    Mutation::Put(Box::new(ObjectValue { digest, ..Default::default() }))
}

impl Shard {
    /// Applies a mutation of format 4 that changes no object.
    fn switch_to_format_4(&mut self) {
        let format_3 = Format3Identity { fingerprint: [0; 8], scope: 0, has_customer_key: false };
        let outcome = self.run_command(Command::Mutate {
            object: create_object_key(),
            request: RequestIdentity { format_3: Some(format_3), ..create_identity(u8::MAX) },
            conditions: Vec::new(),
            mutation: Mutation::Reject(Rejection::NoSuchKey),
        });
        assert_eq!(outcome, Err(Rejection::NoSuchKey));
    }

    fn create_reader(&self) -> Reader<'_> {
        Reader::new(&self.store, RaftGroupId(1), 0)
    }

    fn run_command(&mut self, command: Command) -> Outcome {
        let Self { elapsed_ms, unix_time_ms, .. } = *self;
        let previous_elapsed_ms = std::mem::replace(&mut self.applied_elapsed_ms, elapsed_ms);
        let time = LogTime { elapsed_ms, previous_elapsed_ms, unix_time_ms };
        let mut transaction = Transaction::new(self.create_reader());
        let responses =
            ShardStateMachine.apply(&mut transaction, time, &[&codec::encode(&command)]);
        let mutations: Vec<_> = transaction.into_mutations().collect();
        self.max_write_count = self.max_write_count.max(mutations.len());
        self.store.write(mutations).unwrap();
        codec::decode(&responses.unwrap()[0]).unwrap()
    }

    fn mutate_if(&mut self, number: u8, conditions: &[Condition], mutation: Mutation) -> Outcome {
        let object = create_object_key();
        let request = create_identity(number);
        self.run_command(Command::Mutate {
            object,
            request,
            conditions: conditions.into(),
            mutation,
        })
    }

    fn mutate_object(&mut self, number: u8, mutation: Mutation) -> Outcome {
        self.mutate_if(number, &[], mutation)
    }

    fn run_query<R: DeserializeOwned>(&self, query: Query) -> R {
        let response = ShardStateMachine.query(&self.create_reader(), &codec::encode(&query));
        codec::decode(&response.unwrap()).unwrap()
    }

    fn get_size(&self) -> Result<u64, Rejection> {
        let row: Result<ObjectRow, _> = self.run_query(Query::GetObject(create_object_key()));
        row.map(|row| row.value.digest.size)
    }

    /// Counts the rows whose key starts with one of `tags`.
    fn count_rows(&self, tags: &[u8]) -> usize {
        let mut row_count = 0;
        let result = self.create_reader().scan(b"a", b"z", &mut |key, _| {
            row_count += usize::from(tags.contains(&key[0]));
            Ok(ScanStep::Next)
        });
        result.map(|()| row_count).unwrap()
    }
}
