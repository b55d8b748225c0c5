//! Records that are freed on the proof of a release, without a lookup by their disk.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use groupstore_controller::MapChange;
use groupstore_index::maintenance::{Query, ReleasePage};
use groupstore_maintenance::{MaintenanceIndex, MaintenanceOptions};

use crate::harness::{Cluster, create_options};

const LENGTHS: [usize; 2] = [1000, 20_000];
const ERASURE_PERIOD_MS: u64 = 8000;

fn start_with_erasure_period(seed: u64) -> Cluster {
    let erasure_period = Duration::from_millis(ERASURE_PERIOD_MS);
    Cluster::start(seed, 3, 1, MaintenanceOptions { erasure_period, ..create_options() })
}

/// A new request ID stands for a duplicate whose request record has expired.
#[test]
fn duplicate_put_at_any_moment_after_its_release_is_intact_or_rejected() {
    for length in LENGTHS {
        let mut accepted_count = 0;
        let delays_ms = (0..600).step_by(40);
        for delay_ms in delays_ms.clone() {
            let cluster = Cluster::start_replicated(delay_ms, 3);
            let bodies = cluster.put_objects(200_000 / length, length);
            let (mut live, deleted) = cluster.keep_every_nth(&bodies, 2);
            cluster.hosts.advance_time(delay_ms);
            for body in [&live[0].clone(), &deleted[0]] {
                let is_accepted = cluster.hosts.run(cluster.commit_body(body)).is_ok();
                if is_accepted && body.owner == deleted[0].owner {
                    live.push(body.clone());
                    accepted_count += 1;
                }
            }
            cluster.hosts.advance_time(2000);
            cluster.assert_intact(&live);
        }
        assert!(
            (1..delays_ms.count()).contains(&accepted_count),
            "the delays did not span the fence"
        );
    }
}

#[test]
fn single_deletion_after_the_first_audit_is_erased_within_the_period() {
    for length in LENGTHS {
        let cluster = start_with_erasure_period(1);
        let mut live = cluster.put_objects(50, length);
        cluster.hosts.advance_time(ERASURE_PERIOD_MS + 500);
        let deleted = [live.remove(7)];
        cluster.delete_objects(&deleted);
        cluster.hosts.advance_time(ERASURE_PERIOD_MS);
        assert!(!cluster.has_remains(&deleted) && !cluster.has_keys(&deleted), "length={length}");
        cluster.assert_intact(&live);
    }
}

#[test]
fn release_that_its_disk_never_receives_is_erased_within_the_period() {
    let cluster = start_with_erasure_period(2);
    let mut live = cluster.put_objects(50, 20_000);
    cluster.hosts.advance_time(ERASURE_PERIOD_MS + 500);
    let deleted = [live.remove(7)];
    cluster.hosts.pause_node(2, || {
        // A node that is marked down is sent nothing.
        cluster.wait_until(|| cluster.fetch_map().list_down_nodes().count() == 1);
        cluster.hosts.advance_time(500);
        cluster.delete_objects(&deleted);
        cluster.hosts.advance_time(1000);
        // The shards' workers lose what they could not deliver.
        for index in 0..2 {
            cluster.hosts.cut_power(index);
            cluster.hosts.start_node(index);
        }
    });
    cluster.hosts.advance_time(ERASURE_PERIOD_MS);
    assert!(!cluster.has_remains(&deleted));
    cluster.assert_intact(&live);
}

#[test]
fn release_that_its_disk_receives_late_is_erased_within_the_period() {
    let cluster = start_with_erasure_period(7);
    let mut live = cluster.put_objects(50, 20_000);
    cluster.hosts.advance_time(ERASURE_PERIOD_MS + 500);
    let deleted = [live.remove(7)];
    cluster.hosts.pause_node(2, || {
        cluster.wait_until(|| cluster.fetch_map().list_down_nodes().count() == 1);
        cluster.hosts.advance_time(500);
        cluster.delete_objects(&deleted);
        cluster.hosts.advance_time(1000);
    });
    cluster.hosts.advance_time(ERASURE_PERIOD_MS);
    assert!(!cluster.has_remains(&deleted) && !cluster.has_keys(&deleted));
    cluster.assert_intact(&live);
}

fn list_release_pages(cluster: &Cluster) -> Vec<ReleasePage> {
    let index = MaintenanceIndex::for_operator(cluster.index.clone());
    let list_releases = |shard_id| {
        index.run_query(shard_id, Query::ListReleases { min_elapsed_ms: 0 }).map(Result::unwrap)
    };
    cluster.hosts.run(join_all(cluster.index.list_shards().map(list_releases)))
}

/// The third node forwards no shard, and stays up because it still reaches the controller.
#[test]
fn silent_node_delays_only_its_own_releases() {
    let cluster = start_with_erasure_period(8);
    let mut live = cluster.put_objects(50, 20_000);
    cluster.hosts.advance_time(ERASURE_PERIOD_MS + 500);
    let deleted = live.split_off(40);
    cluster.hosts.fabric.lock().blocked_links.extend([(0, 2), (1, 2)]);
    for body in &deleted {
        cluster.delete_objects([body]);
        cluster.hosts.advance_time(300);
        assert!(list_release_pages(&cluster).iter().all(|page| page.row_ids.is_empty()));
    }
    let list_missed_disks = || {
        let pages = list_release_pages(&cluster).into_iter();
        BTreeSet::from_iter(pages.flat_map(|page| page.missed.disks.into_keys()))
    };
    assert_eq!(list_missed_disks(), [cluster.find_disk_id(2)].into());

    cluster.hosts.fabric.lock().blocked_links.clear();
    cluster.hosts.advance_time(ERASURE_PERIOD_MS);
    assert_eq!(list_missed_disks(), [].into());
    assert!(!cluster.has_remains(&deleted) && !cluster.has_keys(&deleted));
    cluster.assert_intact(&live);
}

#[test]
fn backlog_is_reported_until_reclamation_catches_up() {
    let cluster = Cluster::start_replicated(3, 3);
    let bodies = cluster.put_objects(100, 20_000);
    let has_backlog = || {
        let problems = cluster.fetch_status().list_problems(&cluster.fetch_map());
        problems.iter().any(|problem| problem.description.contains("reclamation is behind"))
    };
    cluster.change_map(&[MapChange::SetReclamationHold(Some("test".into()))]);
    let (live, _) = cluster.keep_every_nth(&bodies, 4);
    cluster.wait_until(has_backlog);
    cluster.change_map(&[MapChange::SetReclamationHold(None)]);
    cluster.wait_until(|| !has_backlog());
    cluster.wait_until(|| cluster.count_group_bytes(0) < 25 * 20_000 * 14 / 10);
    cluster.assert_intact(&live);
}

#[test]
fn dead_bytes_that_only_wait_for_their_fence_are_no_backlog() {
    let options = MaintenanceOptions { fence_delay: Duration::from_secs(2), ..create_options() };
    let cluster = Cluster::start(6, 3, 1, options);
    let mut max_dead_bytes = 0;
    for _ in 0..60 {
        cluster.delete_objects(&cluster.put_objects(4, 20_000));
        cluster.hosts.advance_time(50);
        for disk in cluster.fetch_status().disks.values() {
            assert!(!disk.has_backlog, "{disk:?}");
            max_dead_bytes = max_dead_bytes.max(disk.dead_bytes);
        }
    }
    assert!(max_dead_bytes > 1 << 20, "max_dead_bytes={max_dead_bytes} is too low for a backlog");
}

#[test]
fn key_of_a_large_record_that_is_punched_from_a_packed_group_is_erased_within_the_period() {
    let cluster = start_with_erasure_period(4);
    let mut large = cluster.put_objects(3, 20_000);
    let small = cluster.put_objects(50, 1000);
    let (mut live, _) = cluster.keep_every_nth(&small, 10);
    cluster.hosts.advance_time(ERASURE_PERIOD_MS + 500);
    let deleted = [large.remove(1)];
    assert!(cluster.has_keys(&deleted));
    cluster.delete_objects(&deleted);
    cluster.hosts.advance_time(ERASURE_PERIOD_MS);
    assert!(!cluster.has_remains(&deleted) && !cluster.has_keys(&deleted));
    live.extend(large);
    cluster.assert_intact(&live);
}

#[test]
fn records_of_failed_puts_are_freed_once_deletions_have_depleted_their_group() {
    let cluster = Cluster::start_replicated(5, 3);
    let mut live = cluster.write_bodies(60, 20_000);
    let orphans = Vec::from_iter(live.extract_if(.., |body| body.bytes[0] < 64));
    cluster
        .hosts
        .run(join_all(live.iter().map(|body| cluster.commit_body(body).map(Result::unwrap))));
    // Each round is too small a share of its group to cause a scan.
    while !live.is_empty() {
        cluster.delete_objects(&live.split_off(live.len().saturating_sub(3)));
        cluster.hosts.advance_time(600);
    }
    cluster.hosts.advance_time(3000);
    assert!(cluster.count_remains(&cluster.hosts.disks[0], &orphans) * 2 < orphans.len());
}
