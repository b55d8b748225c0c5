//! Every replica applies every command, so none may panic or stop a node, however it was built.

use groupstore_index::protocol::{Command, Completion, Mutation, NewPart, Query, Receipt};
use groupstore_index::rows::{BlobExtent, BodyDigest, CleanupKind, Content, ObjectValue, UploadId};
use groupstore_types::{BlobId, Chunk, ChunkOwner, Layout, VersionId, Versioning};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::Shard;
use crate::versioned_shard::{create_command, create_object};

/// Draws from small sets, so that commands collide on their IDs.
struct Generator {
    random: StdRng,
    upload_ids: Vec<UploadId>,
    version_ids: Vec<VersionId>,
}

impl Generator {
    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.random).unwrap()
    }

    fn generate_blob_id(&mut self) -> BlobId {
        BlobId([self.random.random_range(0..12); 16])
    }

    fn generate_chunk(&mut self) -> Chunk {
        let layout = Layout { data_count: self.choose_value(&[0, 1, 1, 1]), parity_count: 0 };
        let length = self.choose_value(&[0, 1, 1, u32::MAX]);
        Chunk { length, layout, locations: [][..].into(), seal: None }
    }

    fn generate_value(&mut self) -> ObjectValue {
        let content = match self.random.random_range(0..4) {
            0 => Content::Empty,
            1 => Content::Inline { blob_id: self.generate_blob_id(), chunk: self.generate_chunk() },
            _ => {
                let extent = BlobExtent {
                    blob_id: self.generate_blob_id(),
                    size: self.choose_value(&[0, 1, 1, u64::MAX]),
                    chunk_length: self.choose_value(&[0, 1, 1]),
                };
                Content::Blobs(vec![extent; self.random.random_range(0..3)])
            }
        };
        let digest =
            BodyDigest { size: self.choose_value(&[0, 1, u64::MAX]), ..Default::default() };
        ObjectValue { digest, content, ..Default::default() }
    }

    fn generate_mutation(&mut self) -> Mutation {
        let upload_id = *self.upload_ids.choose(&mut self.random).unwrap();
        let version_id = *self.version_ids.choose(&mut self.random).unwrap();
        let value = self.generate_value();
        match self.random.random_range(0..11) {
            0 | 1 => Mutation::Put(Box::new(value)),
            2 => Mutation::Delete,
            3 => Mutation::DeleteVersion(version_id),
            4 => Mutation::RestoreVersion(version_id),
            5 => Mutation::SetVersionTags { version_id, tags: Vec::new() },
            6 => Mutation::ReplaceAttributes { headers: None, tags: None, acl: Default::default() },
            7 => Mutation::CreateUpload { attributes: Default::default(), checksum_scheme: None },
            8 => {
                let part_number = self.choose_value(&[0, 1, u16::MAX]);
                let ObjectValue { digest, content, .. } = value;
                Mutation::PutPart(Box::new(NewPart { upload_id, part_number, digest, content }))
            }
            9 => Mutation::AbortUpload(upload_id),
            _ => Mutation::CompleteUpload(Box::new(Completion {
                upload_id,
                overwrite_count: 0,
                part_numbers: vec![1, 0],
                value,
            })),
        }
    }

    fn generate_command(&mut self, shard: &Shard) -> Command {
        match self.random.random_range(0..10) {
            0 | 1 => {
                let blob_id = self.generate_blob_id();
                let chunk_index = self.choose_value(&[0, 0, 1, u32::MAX]);
                let owner = ChunkOwner { object: create_object("photo"), blob_id, chunk_index };
                let unit_count = self.choose_value(&[0, 1, 1, u32::MAX]);
                Command::AppendUnits { owner, chunk: self.generate_chunk(), unit_count }
            }
            2 => {
                let kinds =
                    [CleanupKind::OpenBlob, CleanupKind::OpenUpload, CleanupKind::Unreferenced];
                let kind = self.choose_value(&kinds);
                Command::FinishTasks(shard.run_query(Query::ListCleanupTasks(kind)))
            }
            _ => {
                create_command(self.random.random_range(0..2000), "photo", self.generate_mutation())
            }
        }
    }
}

#[test]
fn random_commands_get_an_outcome_and_leave_the_rows_readable() {
    for seed in 0..100 {
        println!("seed={seed}");
        let mut generator = Generator {
            random: StdRng::seed_from_u64(seed),
            upload_ids: vec![UploadId([0; 16])],
            version_ids: vec![VersionId::Null],
        };
        let mut shard = Shard::default();
        for step in 0..300 {
            match (step + seed) % 100 {
                0 => shard.configure_bucket(step, Versioning::Enabled),
                30 => shard.switch_to_format_4(),
                60 => shard.configure_bucket(step, Versioning::Suspended),
                _ => {}
            }
            match shard.run_command(generator.generate_command(&shard)) {
                Ok(Receipt::UploadCreated(upload_id)) => generator.upload_ids.push(upload_id),
                Ok(Receipt::Version(receipt)) => generator.version_ids.push(receipt.version_id),
                _ => {}
            }
        }
        let usage = shard.get_usage().unwrap();
        let version_count = usage.object_count + usage.noncurrent_count + usage.marker_count;
        assert_eq!(shard.list_sizes().len() as u64, version_count);
    }
}
