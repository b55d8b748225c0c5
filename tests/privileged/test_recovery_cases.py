"""Runs the cases of recovery and the index archive."""

from case_runner import TIMING_BUG, Case, parametrize_cases, run_case


@parametrize_cases(
    Case("recovery/full_cluster_never_reclaims", 100),
    Case("recovery/former_replica_replaces_archive", 100),
    Case("recovery/former_controller_replaces_archive", 45),
    Case("operations/rekey_ignores_old_release_backup", 40),
    Case("recovery/restore_forgets_the_backup", 40),
    Case("recovery/rotation_during_rekey", 40),
    Case("known/reclamation_stops_until_disks_fill", 60),
    Case("known/reclamation_stops_until_disks_fill", 60, flags="--mirror"),
    Case("known/index_rollback_frees_live_bytes", 60),
    Case("known/index_rollback_frees_live_bytes", 60, flags="--restart-all --map-change"),
    Case("known/rollback_after_storage_restart", 40),
    Case("known/rollback_outgrows_archive", 50),
    Case("known/scrub_deletes_intact_mirror", 50),
    Case("known/release_needs_every_shard", 20),
    Case("known/stale_survivor_replaces_archive", 50),
    Case("known/stale_survivor_replaces_archive", 50, flags="--five"),
    Case("known/rollback_after_storage_restart", 40, flags="--add-node"),
    Case("known/recreated_mirror_directory", 60),
    Case("known/abandoned_mirror_is_restored", 20),
    Case("known/good_mirror_refused", 40),
    Case("recovery/archive_stops_during_first_snapshot", 60, TIMING_BUG),
    Case("known/full_disks_free_unarchived_deletions", 40),
    Case("known/full_disks_free_unarchived_deletions", 60, flags="--uploads"),
    Case("known/archive_with_fewer_copies", 60, TIMING_BUG),
    Case("recovery/deleted_bucket_returns_unusable", 60),
    Case("recovery/deleted_bucket_keeps_objects", 50),
    Case("recovery/recovered_controller_ignores_newer_shards", 50),
    Case("recovery/lost_empty_put_is_not_listed", 60),
    Case("known/lost_completion_is_not_listed", 20),
    Case("known/scrub_skips_mirror_groups", 40),
    Case("known/status_healthy_with_different_mirror", 100),
    Case("recovery/interrupted_restore_leaves_keys", 15),
    Case("storage/scrub_reads_cached_archive", 30),
    Case("recovery/rack_labels_leave_archive", 45),
    Case("storage/dead_disk_blocks_erasure", 50),
    Case("known/disk_id_issued_twice", 60),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
