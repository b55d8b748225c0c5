//! Version IDs that a slow copy reserves before it commits.

use groupstore_index::protocol::{Command, Condition, Mutation};
use groupstore_index::rows::Format5Options;
use groupstore_types::{VersionId, Versioning};

use crate::Shard;
use crate::versioned_shard::{create_chunk_put, create_command, create_object, get_version_id};

impl Shard {
    fn reserve_version(&mut self) -> VersionId {
        let object = create_object("photo");
        get_version_id(self.run_command(Command::ReserveVersion { object, nonce: 7 }))
    }

    fn mutate_photo(&mut self, mutation: Mutation, reserved_id: Option<VersionId>) -> VersionId {
        self.request_count += 1;
        let mut command = create_command(self.request_count, "photo", mutation);
        let Command::Mutate { request, conditions, .. } = &mut command else { unreachable!() };
        request.format_5 = Some(Format5Options::default());
        conditions.extend(reserved_id.map(Condition::PreferredVersion));
        get_version_id(self.run_command(command))
    }

    fn get_latest_id(&self) -> VersionId {
        self.get_version("photo", None).unwrap().get_version().id
    }
}

#[test]
fn reserved_id_is_used_only_if_its_key_has_no_newer_version() {
    for (key, mutation, is_used) in [
        ("other", create_chunk_put(2), true),
        ("photo", create_chunk_put(2), false),
        ("photo", Mutation::Delete, false),
    ] {
        let mut shard = Shard::create_versioned();
        shard.mutate_photo(create_chunk_put(1), None);
        let reserved_id = shard.reserve_version();
        shard.mutate_key(key, mutation).unwrap();
        let version_id = shard.mutate_photo(create_chunk_put(3), Some(reserved_id));
        assert_eq!((version_id == reserved_id, shard.get_latest_id()), (is_used, version_id));
    }
}

#[test]
fn reserved_id_is_not_used_after_versioning_was_suspended() {
    let mut shard = Shard::create_versioned();
    let reserved_id = shard.reserve_version();
    shard.configure_bucket(2, Versioning::Suspended);
    assert_eq!(shard.mutate_photo(create_chunk_put(1), Some(reserved_id)), VersionId::Null);
}

#[test]
fn version_with_a_reservation_is_promoted_despite_a_marker_hint() {
    let mut shard = Shard::create_versioned();
    shard.mutate_photo(create_chunk_put(1), None);
    let [_, marker_id] = [(); 2].map(|()| shard.mutate_photo(Mutation::Delete, None));
    let reserved_id = shard.reserve_version();
    shard.mutate_photo(Mutation::DeleteVersion(marker_id), None);
    let version_id = shard.mutate_photo(create_chunk_put(2), Some(reserved_id));
    let marker_id = shard.mutate_photo(Mutation::Delete, None);
    shard.mutate_photo(Mutation::DeleteVersion(marker_id), None);
    assert_eq!(shard.get_latest_id(), version_id);
}
