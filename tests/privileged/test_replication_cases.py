"""Runs the cases of replication and events."""

from case_runner import KNOWN_BUG, TIMING_BUG, Case, parametrize_cases, run_case


@parametrize_cases(
    Case("connectors/resync_restart_deletes_foreign_objects", 60, TIMING_BUG),
    Case("sites/recheck_overwrites_minio_writes", 60, TIMING_BUG),
    Case("connectors/recheck_overwrites_later_writes", 60, TIMING_BUG),
    Case("connectors/resync_reverts_tags", 60, TIMING_BUG),
    Case("connectors/reverse_scan_revives_deleted_version", 60, TIMING_BUG),
    Case("sites/reverse_scan_revives_kept_objects", 60, TIMING_BUG),
    Case("connectors/metadata_updates_swap", 60, TIMING_BUG),
    Case("connectors/marker_deletes_foreign_object", 60, TIMING_BUG),
    Case("connectors/migration_omits_nested_keys", 60, KNOWN_BUG),
    Case("connectors/skewed_clock_diverges", 60, TIMING_BUG),
    Case("connectors/late_tags_land_on_new_object", 60, TIMING_BUG),
    Case("connectors/rollback_swaps_with_write", 60, TIMING_BUG),
    Case("connectors/deletion_dropped_on_400", 60, TIMING_BUG),
    Case("connectors/resync_discards_dead_letter", 60, TIMING_BUG),
    Case("connectors/slow_link_collapse", 60, TIMING_BUG),
    Case("connectors/fence_misses_after_key_rotation", 60, TIMING_BUG),
    Case("connectors/first_copy_skips_seeded_objects", 60, KNOWN_BUG),
    Case("connectors/many_metadata_headers", 60, KNOWN_BUG),
    Case("connectors/compare_aborts_during_deletions", 60, TIMING_BUG),
    Case("connectors/watch_cursor_expires_early", 60, TIMING_BUG),
    Case("connectors/watch_false_gap", 60, TIMING_BUG),
    Case("connectors/recreated_bucket_reorders_events", 60, TIMING_BUG),
    Case("sites/sweep_deletes_last_copy", 60, TIMING_BUG),
    Case("sites/keep_deleted_loses_latest_version", 60, TIMING_BUG),
    Case("sites/deletion_follows_keep_deleted", 60, TIMING_BUG),
    Case("sites/expiry_ignores_removed_tag", 60, TIMING_BUG),
    Case("sites/prune_overwrites_unreplicable_object", 60, TIMING_BUG),
    Case("sites/sse_c_blocks_failback", 60, TIMING_BUG),
    Case("sites/watch_of_recreated_bucket", 60, TIMING_BUG),
    Case("sites/dead_letter_retry_interval", 60, TIMING_BUG),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
