"""Runs the cases of uploads of several chunks."""

from case_runner import TIMING_BUG, Case, parametrize_cases, run_case


@parametrize_cases(
    Case("clients/cli_upload_on_slow_disks", 15, TIMING_BUG),
    Case("known/resent_put_outlives_erasure", 20),
    Case("known/resent_put_outlives_erasure", 20, flags="--running"),
    Case("known/resent_put_outlives_erasure", 20, TIMING_BUG, flags="--running --unfinished"),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
