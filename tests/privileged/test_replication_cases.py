"""Runs the cases of replication and events."""

from case_runner import Case, parametrize_cases, run_case


@parametrize_cases(
    Case("connectors/resync_restart_deletes_foreign_objects", 60),
    Case("sites/recheck_overwrites_minio_writes", 60),
    Case("connectors/recheck_overwrites_later_writes", 60),
    Case("connectors/resync_reverts_tags", 60),
    Case("connectors/reverse_scan_revives_deleted_version", 60),
    Case("sites/reverse_scan_revives_kept_objects", 60),
    Case("connectors/metadata_updates_swap", 60),
    Case("connectors/marker_deletes_foreign_object", 60),
    Case("connectors/skewed_clock_diverges", 60),
    Case("connectors/late_tags_land_on_new_object", 60),
    Case("connectors/rollback_swaps_with_write", 60),
    Case("connectors/deletion_dropped_on_400", 60),
    Case("connectors/resync_discards_dead_letter", 60),
    Case("connectors/slow_link_collapse", 60),
    Case("connectors/fence_misses_after_key_rotation", 60),
    Case("connectors/compare_aborts_during_deletions", 60),
    Case("connectors/watch_cursor_expires_early", 60),
    Case("connectors/watch_false_gap", 60),
    Case("connectors/recreated_bucket_reorders_events", 60),
    Case("sites/sweep_deletes_last_copy", 60),
    Case("sites/keep_deleted_loses_latest_version", 60),
    Case("sites/deletion_follows_keep_deleted", 60),
    Case("sites/expiry_ignores_removed_tag", 60),
    Case("sites/prune_overwrites_unreplicable_object", 60),
    Case("sites/sse_c_blocks_failback", 60),
    Case("sites/watch_of_recreated_bucket", 60),
    Case("sites/dead_letter_retry_interval", 60),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
