"""Runs the cases of a gateway whose core is saturated."""

from case_runner import TIMING_BUG, Case, parametrize_cases, run_case


@parametrize_cases(
    Case("overload/spike_stalls_writes", 60, TIMING_BUG),
    Case("overload/late_answers_when_saturated", 30),
    Case("overload/batch_deletes_overload", 30),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
