"""Runs the cases of `admin reclaim` under load."""

from case_runner import TIMING_BUG, Case, parametrize_cases, run_case


@parametrize_cases(Case("known/reclaim_is_slow_on_full_disks", 60, TIMING_BUG))
def test_case(case, tmp_path):
    run_case(case, tmp_path)
