//! Compares a shard with a plain list of versions per key, over seeded random histories.

use std::collections::{BTreeMap, BTreeSet};

use groupstore_index::expiry::{ExpiryRule, ExpiryTarget};
use groupstore_index::protocol::{Mutation, Receipt, Rejection};
use groupstore_index::rows::{Usage, VersionRow};
use groupstore_types::{VersionId, Versioning};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::Shard;
use crate::versioned_shard::{create_chunk_put, create_command};

/// Each is a prefix of the next, or differs from it by a byte that the row keys use themselves.
const KEYS: [&str; 6] = ["a", "a\0", "a\0\0b", "a\u{1}", "a/b", "a/c"];
const STEP_COUNT: u64 = 120;

#[derive(Debug, Clone, Copy, PartialEq)]
struct ModelVersion {
    id: VersionId,
    modified_unix_ms: u64,
    /// `None` for a delete marker. Versions with equal sizes share their chunk.
    size: Option<u64>,
}

#[derive(Default)]
struct History {
    shard: Shard,
    versioning: Versioning,
    /// From the newest version.
    keys: BTreeMap<&'static str, Vec<ModelVersion>>,
    stored_sizes: BTreeSet<u64>,
    /// The latest version of each key, by time.
    latest_versions: BTreeMap<u64, BTreeMap<&'static str, ModelVersion>>,
}

impl History {
    /// Applies `mutation` twice, as a retry does.
    fn mutate_key(&mut self, key: &str, mutation: Mutation) -> Result<VersionId, Rejection> {
        let command = create_command(self.shard.unix_time_ms, key, mutation);
        let outcome = self.shard.run_command(command.clone());
        assert_eq!(self.shard.run_command(command), outcome);
        Ok(match outcome? {
            Receipt::Version(receipt) => receipt.version_id,
            _ => VersionId::Null,
        })
    }

    fn push_version(&mut self, key: &'static str, id: VersionId, size: Option<u64>) {
        let versions = self.keys.entry(key).or_default();
        versions.retain(|version| id != VersionId::Null || version.id != id);
        assert!(versions.iter().all(|version| version.id != id), "id={id} is reused");
        if size.is_some() || self.versioning != Versioning::Unversioned {
            versions
                .insert(0, ModelVersion { id, modified_unix_ms: self.shard.unix_time_ms, size });
        }
    }

    fn write_version(&mut self, key: &'static str, mutation: Mutation, size: Option<u64>) {
        let id = self.mutate_key(key, mutation).unwrap();
        assert_eq!(id != VersionId::Null, self.versioning == Versioning::Enabled);
        self.push_version(key, id, size);
    }

    fn expire_versions(&mut self, target: ExpiryTarget, cutoff_unix_ms: u64) {
        let rule = ExpiryRule { target, filter: Default::default(), cutoff_unix_ms };
        self.shard.run_commands(self.shard.plan_expiry(&rule));
        let is_old = |version: &ModelVersion| version.modified_unix_ms < cutoff_unix_ms;
        for key in KEYS {
            let versions = self.keys.entry(key).or_default();
            match (target, &versions[..]) {
                (ExpiryTarget::Current, [latest, ..])
                    if latest.size.is_some() && is_old(latest) =>
                {
                    let marker = self.shard.get_version(key, None);
                    let id = marker.map_or(VersionId::Null, |row| row.get_version().id);
                    self.push_version(key, id, None);
                }
                (ExpiryTarget::LoneMarker, [only]) if only.size.is_none() && is_old(only) => {
                    versions.clear()
                }
                (ExpiryTarget::Noncurrent { retained_count }, _) => {
                    let is_expired = |index: &usize| is_old(&versions[index - 1]);
                    let first = (retained_count as usize + 1..versions.len()).find(is_expired);
                    versions.truncate(first.unwrap_or(usize::MAX));
                }
                _ => {}
            }
        }
    }

    fn run_step(&mut self, random: &mut StdRng) {
        self.shard.unix_time_ms += 1;
        self.shard.elapsed_ms += 1;
        let now = self.shard.unix_time_ms;
        let key = *KEYS.choose(random).unwrap();
        let versions = self.keys.entry(key).or_default();
        let current_size = versions.first().and_then(|version| version.size);
        let chosen = versions.choose(random).copied();
        let chosen_id = chosen.map_or(VersionId::Null, |version| version.id);
        match random.random_range(0..20) {
            0..7 => {
                self.stored_sizes.insert(now);
                self.write_version(key, create_chunk_put(now), Some(now));
            }
            7..10 => self.write_version(key, Mutation::Delete, None),
            10..13 => {
                versions.retain(|version| version.id != chosen_id);
                self.mutate_key(key, Mutation::DeleteVersion(chosen_id)).unwrap();
            }
            13..15 if current_size.is_some() => {
                let acl = Default::default();
                let mutation = Mutation::ReplaceAttributes { headers: None, tags: None, acl };
                self.write_version(key, mutation, current_size);
            }
            15..17 if self.versioning != Versioning::Unversioned => {
                match (self.mutate_key(key, Mutation::RestoreVersion(chosen_id)), chosen) {
                    (Ok(id), Some(ModelVersion { size: size @ Some(_), .. })) => {
                        self.push_version(key, id, size)
                    }
                    (Err(Rejection::DeleteMarker), Some(ModelVersion { size: None, .. }))
                    | (Err(Rejection::NoSuchVersion), None) => {}
                    unexpected => panic!("unexpected={unexpected:?}"),
                }
            }
            17 => {
                let retained_count = random.random_range(0..3);
                let noncurrent = ExpiryTarget::Noncurrent { retained_count };
                let targets = [ExpiryTarget::Current, ExpiryTarget::LoneMarker, noncurrent];
                self.expire_versions(*targets.choose(random).unwrap(), random.random_range(0..now));
            }
            18.. => {
                self.versioning = [Versioning::Enabled, Versioning::Suspended][now as usize % 2];
                self.shard.configure_bucket(now, self.versioning);
            }
            _ => {}
        }
    }

    fn check_listing(&self, page_size: usize) {
        let list_items = |delimiter| self.shard.list_versions(delimiter, page_size).into_iter();
        let actual = list_items("").map(|item| {
            let summary = item.summary.unwrap();
            let id = summary.version.id;
            let modified_unix_ms = summary.modified_unix_ms;
            let size = summary.digest.map(|digest| digest.size);
            (item.name, summary.is_latest, ModelVersion { id, modified_unix_ms, size })
        });
        let expected: Vec<_> = (self.keys.iter())
            .flat_map(|(key, versions)| {
                let versions = versions.iter().enumerate();
                versions.map(|(index, version)| (key.to_string(), index == 0, *version))
            })
            .collect();
        assert_eq!(actual.collect::<Vec<_>>(), expected);
        let names = expected.iter().map(|(key, ..)| key.split_inclusive('/').next().unwrap());
        let mut expected_names: Vec<_> = names.collect();
        expected_names.dedup_by(|left, right| left == right && left.ends_with('/'));
        assert_eq!(list_items("/").map(|item| item.name).collect::<Vec<_>>(), expected_names);
    }

    fn check_lookups_and_usage(&self) {
        let get_size = |row: VersionRow| row.into_object().map(|row| row.value.digest.size);
        let mut usage = Usage::default();
        for (key, versions) in &self.keys {
            let expected = versions.first().map(|version| version.size).ok_or(Rejection::NoSuchKey);
            assert_eq!(self.shard.get_version(key, None).map(get_size), expected);
            for (index, &ModelVersion { id, size, .. }) in versions.iter().enumerate() {
                assert_eq!(self.shard.get_version(key, Some(id)).map(get_size), Ok(size));
                usage += match size {
                    None => Usage { marker_count: 1, ..Usage::default() },
                    Some(byte_count) if index == 0 => {
                        Usage { object_count: 1, byte_count, ..Usage::default() }
                    }
                    Some(noncurrent_byte_count) => {
                        Usage { noncurrent_count: 1, noncurrent_byte_count, ..Usage::default() }
                    }
                };
            }
        }
        assert_eq!(self.shard.get_usage(), Some(usage));
    }

    /// An undelete finds the versions that were current at its time and still exist, unless the
    /// current object has their bytes.
    fn check_restorable(&mut self, random: &mut StdRng) {
        let now = self.shard.unix_time_ms;
        let latest =
            self.keys.iter().filter_map(|(key, versions)| Some((*key, *versions.first()?)));
        self.latest_versions.insert(now, latest.collect());
        let at_unix_ms = random.random_range(1..=now);
        let expected = self.latest_versions[&at_unix_ms].iter().filter(|(key, version)| {
            let versions = &self.keys[*key];
            version.size.is_some() && versions.contains(version) && versions[0].size != version.size
        });
        let expected = expected.map(|(key, version)| (key.to_string(), version.id));
        let actual = self.shard.scan_restorable(at_unix_ms).into_iter();
        let actual = actual.map(|version| (version.key, version.version_id));
        assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected), "at_unix_ms={at_unix_ms}");
    }

    /// A chunk is referenced until its last version is removed, and is then released once.
    fn check_chunks(&mut self) {
        let sizes = self.keys.values().flatten().flat_map(|version| version.size);
        let live_sizes: BTreeSet<_> = sizes.collect();
        assert_eq!(self.shard.scan_fragments(|_| {}), live_sizes);
        assert_eq!(self.shard.list_released(), Vec::from_iter(&self.stored_sizes - &live_sizes));
    }
}

#[test]
fn versions_counts_and_chunks_match_the_model() {
    for seed in 0..100 {
        println!("seed={seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let mut history = History::default();
        history.shard.switch_to_format_4();
        for _ in 0..STEP_COUNT {
            history.run_step(&mut random);
            history.check_listing(random.random_range(1..8));
            history.check_lookups_and_usage();
            history.check_chunks();
            history.check_restorable(&mut random);
        }
        for (key, versions) in std::mem::take(&mut history.keys) {
            for version in versions {
                history.shard.mutate_key(key, Mutation::DeleteVersion(version.id)).unwrap();
            }
        }
        history.check_chunks();
        assert_eq!(history.shard.count_rows(b"bcgovw"), 0);
    }
}
