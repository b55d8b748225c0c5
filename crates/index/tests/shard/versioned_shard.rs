//! Mutations and queries of many keys, whose objects each have one chunk.

use std::collections::{BTreeMap, BTreeSet};

use groupstore_index::expiry::{ExpiredKey, ExpiredQuery, ExpiryCursor, ExpiryRule};
use groupstore_index::maintenance::{self, Answer, ChunkPage, ReleasePage};
use groupstore_index::protocol::{
    Command, ListItem, ListPage, ListQuery, Mutation, Outcome, Query, Receipt, Rejection,
};
use groupstore_index::rows::{
    BodyDigest, Content, ObjectValue, RequestIdentity, Usage, VersionRow, VersionSummary,
};
use groupstore_index::scan::ScanPage;
use groupstore_types::{
    BlobId, BucketId, Chunk, DiskId, GroupId, Layout, Location, ObjectKey, RequestId, VersionId,
    Versioning,
};
use serde::de::DeserializeOwned;

use crate::{BUCKET_ID, Shard};

pub fn create_object(key: &str) -> ObjectKey {
    ObjectKey { bucket_id: BUCKET_ID, key: key.into() }
}

/// `number` is the object's size, its blob ID and the offset of its only fragment.
pub fn create_chunk_put(number: u64) -> Mutation {
    let location = Location { disk_id: DiskId(1), group_id: GroupId::default(), offset: number };
    let layout = Layout { data_count: 1, parity_count: 0 };
    let chunk = Chunk { length: 1, layout, locations: [location][..].into(), seal: None };
    let content = Content::Inline { blob_id: BlobId(u128::from(number).to_be_bytes()), chunk };
    let digest = BodyDigest { size: number, ..Default::default() };
    Mutation::Put(Box::new(ObjectValue { digest, content, ..Default::default() }))
}

pub fn create_command(request_number: u64, key: &str, mutation: Mutation) -> Command {
    let id = RequestId(u128::from(request_number).to_be_bytes());
    let request = RequestIdentity::new(id, [0; 8], false);
    Command::Mutate { object: create_object(key), request, conditions: Vec::new(), mutation }
}

pub fn get_version_id(outcome: Outcome) -> VersionId {
    match outcome {
        Ok(Receipt::Version(receipt)) => receipt.version_id,
        outcome => panic!("outcome={outcome:?} has no version ID"),
    }
}

impl Shard {
    pub fn create_versioned() -> Self {
        let mut shard = Self::default();
        shard.configure_bucket(1, Versioning::Enabled);
        shard
    }

    pub fn configure_bucket(&mut self, revision: u64, versioning: Versioning) {
        let command = Command::ConfigureBucket { bucket_id: BUCKET_ID, revision, versioning };
        self.run_command(command).unwrap();
    }

    /// Uses a new request ID.
    pub fn mutate_key(&mut self, key: &str, mutation: Mutation) -> Outcome {
        self.request_count += 1;
        self.run_command(create_command(u64::MAX - self.request_count, key, mutation))
    }

    pub fn get_version(&self, key: &str, id: Option<VersionId>) -> Result<VersionRow, Rejection> {
        self.run_query(Query::GetVersion { object: create_object(key), version_id: id })
    }

    pub fn list_versions(
        &self,
        delimiter: &str,
        page_size: usize,
    ) -> Vec<ListItem<VersionSummary>> {
        let mut query = ListQuery::new(BUCKET_ID, "", page_size);
        query.delimiter = delimiter.into();
        let mut items = Vec::new();
        loop {
            let page: Result<ListPage<_>, Rejection> =
                self.run_query(Query::ListVersions(query.clone()));
            let page = page.unwrap();
            items.extend(page.items);
            match items.last() {
                Some(last) if page.is_truncated => query.start = last.get_successor(),
                _ => return items,
            }
        }
    }

    /// The size of each version, from the newest. A delete marker has none.
    pub fn list_sizes(&self) -> Vec<Option<u64>> {
        let summaries = self.list_versions("", 1000).into_iter().flat_map(|item| item.summary);
        summaries.map(|summary| summary.digest.map(|digest| digest.size)).collect()
    }

    pub fn get_usage(&self) -> Option<Usage> {
        let buckets: Option<BTreeMap<BucketId, Usage>> = self.run_query(Query::GetUsage);
        buckets.map(|buckets| buckets.get(&BUCKET_ID).copied().unwrap_or_default())
    }

    pub fn query_maintenance<R: DeserializeOwned>(&self, query: maintenance::Query) -> R {
        self.run_query::<Answer<R>>(Query::Maintenance(query)).value
    }

    /// Returns the offsets of all referenced fragments. Calls `between_pages` after each page.
    pub fn scan_fragments(&mut self, mut between_pages: impl FnMut(&mut Self)) -> BTreeSet<u64> {
        let mut offsets = BTreeSet::new();
        let mut next_cursor = Some(Vec::new());
        while let Some(cursor) = next_cursor {
            let page: ChunkPage =
                self.query_maintenance(maintenance::Query::ScanChunks { cursor, filter: None });
            assert_eq!(page.incomplete_objects, []);
            offsets.extend(page.chunks.iter().map(|(_, chunk)| chunk.locations[0].offset));
            next_cursor = page.next_cursor;
            between_pages(self);
        }
        offsets
    }

    /// The offsets of all released fragments, in ascending order.
    pub fn list_released(&self) -> Vec<u64> {
        let page: ReleasePage =
            self.query_maintenance(maintenance::Query::ListReleases { min_elapsed_ms: 0 });
        let locations = page.chunks.iter().flat_map(|chunk| &chunk.locations);
        let mut offsets: Vec<_> = locations.map(|location| location.offset).collect();
        offsets.sort();
        offsets
    }

    /// Returns the command for each page of a scan, without applying any.
    pub fn plan_expiry(&self, rule: &ExpiryRule) -> Vec<Command> {
        let mut commands = Vec::new();
        let mut next_cursor = Some(ExpiryCursor::default());
        while let Some(cursor) = next_cursor {
            let bucket_id = BUCKET_ID;
            let rule = rule.clone();
            let query = ExpiredQuery { bucket_id, prefix: "".into(), rule: rule.clone(), cursor };
            let ScanPage::<ExpiredKey, _> { items: keys, next_cursor: cursor } =
                self.run_query(Query::ListExpired(query));
            commands.push(Command::Expire { bucket_id, rule, keys, not_before_unix_ms: 0 });
            next_cursor = cursor;
        }
        commands
    }

    pub fn run_commands(&mut self, commands: Vec<Command>) {
        for command in commands {
            self.run_command(command).unwrap();
        }
    }
}
