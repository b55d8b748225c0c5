"""Runs the cases of known issues in replication, erasure, undelete, policies and admission."""

from case_runner import KNOWN_BUG, TIMING_BUG, Case, parametrize_cases, run_case


@parametrize_cases(
    Case("known/tags_revive_crossed_deletion", 25, TIMING_BUG),
    Case("known/pending_parent_hides_erased_key", 50, TIMING_BUG),
    Case("known/quiet_key_times_out_on_slow_disks", 25, TIMING_BUG),
    Case("known/dead_letters_delay_other_erasures", 50, TIMING_BUG),
    Case("known/refused_put_outlives_erasure", 35, TIMING_BUG),
    Case("known/erased_expired_key_diverges", 20, TIMING_BUG),
    Case("known/scan_returns_erased_original", 20, TIMING_BUG),
    Case("known/undelete_ignores_current_date", 30, TIMING_BUG),
    Case("known/policy_search_limit", 6, KNOWN_BUG),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
