"""Runs the cases of erasure, undelete and the command line."""

from case_runner import Case, parametrize_cases, run_case


@parametrize_cases(
    Case("operations/flags_lose_to_cluster_variable", 60),
    Case("operations/erase_repeat_removes_later_writes", 60),
    Case("operations/erase_repeat_removes_later_writes", 60, flags="--recreate-bucket"),
    Case("recovery/erasure_repeats_after_restore", 60),
    Case("operations/undelete_ignores_utc_offset", 80),
    Case("known/undelete_revives_deleted_version", 60),
    Case("known/undelete_forgets_old_periods", 60),
    Case("known/undelete_skips_future_key", 15),
    Case("operations/receipt_during_drain_leaves_copies", 60),
    Case("operations/duplicate_directory_is_accepted", 60),
    Case("operations/receipt_leaves_unreadable_names", 60),
    Case("recovery/rolled_back_erasure_says_removed", 60),
    Case("cluster/changed_parity_is_ignored", 60),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
