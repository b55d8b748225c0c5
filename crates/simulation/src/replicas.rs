//! Checks that the replicas of each Raft group catch up and hold identical rows.
//!
//! Background work keeps appending entries, so the replicas may never be at one index at the same
//! moment. Each state that a replica passes through is compared with its peers' at the same index.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use anyhow::{bail, ensure};
use groupstore_consensus::store::{ScanStep, StoreReader};
use groupstore_consensus::{RaftGroupId, RaftGroupMeta, Reader};
use groupstore_controller::Role;

use crate::world::World;

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// A group's state at one applied index.
struct Sample {
    meta: RaftGroupMeta,
    rows: Rows,
    /// The hosts that had this state.
    host_names: BTreeSet<String>,
}

/// The samples of one group, by applied index.
type Samples = BTreeMap<u64, Sample>;

fn read_rows(store: &dyn StoreReader, group_id: RaftGroupId, generation: u8) -> io::Result<Rows> {
    let mut rows = Rows::new();
    Reader::new(store, group_id, generation).scan(&[], &[0xff], &mut |key, value| {
        rows.insert(key.into(), value.into());
        Ok(ScanStep::Next)
    })?;
    Ok(rows)
}

impl Sample {
    fn compare_replica(&self, name: &str, meta: &RaftGroupMeta, rows: &Rows) -> anyhow::Result<()> {
        let Self { meta: expected, host_names, .. } = self;
        ensure!(
            (meta.applied, &meta.membership, meta.elapsed_ms)
                == (expected.applied, &expected.membership, expected.elapsed_ms),
            "{name} has {meta:?}, but {host_names:?} have {expected:?}"
        );
        let mut keys = rows.keys().chain(self.rows.keys());
        if let Some(key) = keys.find(|key| rows.get(*key) != self.rows.get(*key)) {
            bail!(
                "at {:?}, key=\"{}\" has value={:?} on {name}, but value={:?} on {host_names:?}",
                meta.applied,
                key.escape_ascii(),
                rows.get(key),
                self.rows.get(key)
            );
        }
        Ok(())
    }

    fn is_held_by_all_members(&self) -> bool {
        self.meta.applied.index > 0
            && self.host_names.len() >= self.meta.membership.list_members().count()
    }
}

/// Adds the current state of each replica of a group in `groups`. Fails if two states differ.
fn sample_replicas(
    world: &World,
    groups: &mut BTreeMap<RaftGroupId, Samples>,
) -> anyhow::Result<()> {
    for host in world.hosts.iter().filter(|host| host.role == Some(Role::Index)) {
        let store = &*host.directory.store;
        for (group_id, meta) in RaftGroupMeta::load_all(store)? {
            let Some(samples) = groups.get_mut(&group_id) else { continue };
            let sample = samples.get_mut(&meta.applied.index);
            if sample.as_ref().is_some_and(|sample| sample.host_names.contains(&host.name)) {
                continue;
            }
            let rows = read_rows(store, group_id, meta.generation)?;
            if let Some(sample) = sample {
                (sample.compare_replica(&host.name, &meta, &rows)).map_err(|error| {
                    error.context(format!("the replicas of {group_id:?} differ"))
                })?;
                sample.host_names.insert(host.name.clone());
            } else {
                let host_names = [host.name.clone()].into();
                samples.insert(meta.applied.index, Sample { meta, rows, host_names });
            }
        }
    }
    Ok(())
}

/// Returns once, in every group, all members have had one identical state. The leader's first
/// sample includes every acknowledged write, so that state does too.
pub fn wait_for_identical_replicas(world: &mut World, timeout: Duration) -> anyhow::Result<()> {
    let deadline = world.now + timeout;
    let group_ids = (0..=world.parameters.shard_count).map(RaftGroupId);
    let mut groups = BTreeMap::from_iter(group_ids.map(|group_id| (group_id, Samples::new())));
    loop {
        sample_replicas(world, &mut groups)?;
        groups.retain(|_, samples| !samples.values().any(Sample::is_held_by_all_members));
        let Some((group_id, samples)) = groups.first_key_value() else { return Ok(()) };
        if world.now >= deadline {
            let mut applied_indexes = BTreeMap::new();
            for (index, sample) in samples {
                applied_indexes.extend(sample.host_names.iter().map(|name| (name, index)));
            }
            bail!(
                "a replica of {group_id:?} did not catch up: applied_indexes={applied_indexes:?}"
            );
        }
        world.run_step()?;
    }
}
