"""Runs the cases of storage disks and maintenance."""

from case_runner import Case, parametrize_cases, run_case


@parametrize_cases(
    Case("storage/remove_unreadable_failing_disks", 16),
    Case("storage/dead_disk_without_uploads", 80),
    Case("operations/status_healthy_with_dead_file_system", 76),
    Case("storage/restart_loop_blocks_repair", 60),
    Case("storage/rack_labels_added_later", 28),
    Case("operations/may_stop_after_rack_labels", 44),
    Case("storage/drain_without_space", 60),
    Case("operations/impossible_drain_fills_disks", 40),
    Case("storage/full_disk_restart", 23),
    Case("storage/bad_sector_blocks_erasure", 25),
    Case("storage/bad_sector_blocks_erasure", 25, flags="--before-erased"),
    Case("storage/stalled_disk_is_not_reopened", 25),
    Case("storage/missing_group_is_forgotten", 20),
    Case("storage/missing_group_is_forgotten", 20, flags="--crash"),
    Case("storage/absent_mount_behind_symlink", 8),
    Case("storage/absent_mount_behind_symlink", 8, flags="--space"),
    Case("storage/bad_sector_in_state_file", 15),
    Case("storage/slow_sector_restarts_node", 35),
    Case("storage/receipt_after_bad_sector_keeps_names", 20),
    Case("storage/scrub_reads_page_cache", 7),
    Case("storage/scrub_reads_cached_log", 7),
    Case("storage/hold_keeps_freeing", 60),
    Case("storage/live_copy_rollback", 27),
    Case("storage/unmounted_while_running", 60),
    Case("storage/hung_disk_blocks_passes", 60),
    Case("operations/scrub_succeeds_with_lost_disk", 60),
    Case("storage/remove_unreadable_says_readable", 8),
    Case("storage/dead_data_not_counted", 40),
    Case("storage/dead_data_not_counted", 40, flags="--long-keys"),
    Case("storage/dead_data_not_counted", 20, flags="--restart"),
    Case("storage/dead_data_not_counted", 20, flags="--kill"),
    Case("storage/dead_data_not_counted", 25, flags="--early-restart"),
    Case("cluster/fsck_on_slow_disks", 60),
    Case("cluster/fsck_lists_uploaded_again_key", 60),
    Case("storage/rack_labels_added_together", 45),
    Case("storage/upgrade_on_full_disk", 30),
    Case("storage/bad_sector_says_readable", 40),
    Case("storage/drain_reencoding_fills_disks", 60),
    Case("storage/drain_reencoding_fills_disks", 60, flags="--fits"),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
