"""Runs the cases of memory budgets and overload."""

from case_runner import TIMING_BUG, Case, parametrize_cases, run_case


@parametrize_cases(
    Case("history/downloads_cut_after_stall", 76),
    Case("overload/upload_cut_for_memory", 60),
    Case("overload/connection_limit_resets", 60),
    Case("overload/stalled_uploads_block_other_shards", 60),
    Case("overload/single_copy_refused", 60),
    Case("clients/batch_deletes_fail_on_slow_index", 30),
    Case("storage/copy_hangs_on_unreadable_source", 20),
    Case("access/policy_condition_blocks_gateway", 35),
    Case("storage/download_cut_despite_registration", 50, flags="--hot"),
    Case("overload/quiet_key_shed", 60),
    Case("overload/faulty_gateway_sheds_healthy", 45),
    Case("overload/uploads_wait_behind_slow_uploaders", 20),
    Case("overload/second_key_hangs_at_onset", 20),
    Case("overload/refusals_wait_in_backlog", 20),
    Case("overload/gateway_starves_another", 60, TIMING_BUG),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
