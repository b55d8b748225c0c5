"""Runs the cases of memory budgets and overload."""

from case_runner import TIMING_BUG, Case, parametrize_cases, run_case


@parametrize_cases(
    Case("history/downloads_cut_after_stall", 76, TIMING_BUG),
    Case("overload/paused_downloads_block_reads", 60, TIMING_BUG),
    Case("overload/single_copy_refused", 60),
    Case("access/policy_condition_blocks_gateway", 35, TIMING_BUG),
    Case("history/download_cut_after_node_removals", 59, TIMING_BUG),
    Case("storage/download_during_removal", 49, TIMING_BUG),
    Case("known/download_cut_after_overwrite", 35, TIMING_BUG),
    Case("overload/quiet_key_shed", 60, TIMING_BUG),
    Case("overload/gateway_starves_another", 60, TIMING_BUG),
    Case("overload/connection_limit_resets", 60, TIMING_BUG),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
