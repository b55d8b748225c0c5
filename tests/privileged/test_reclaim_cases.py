"""Runs the cases of reclamation on full disks."""

from case_runner import TIMING_BUG, Case, parametrize_cases, run_case


@parametrize_cases(
    Case("known/reclaim_is_slow_on_full_disks", 60, TIMING_BUG),
    Case("known/full_archive_gives_up_two_copies", 40),
    Case("recovery/selected_disk_keeps_its_snapshot", 50),
    Case("recovery/selected_disk_keeps_its_snapshot", 60, TIMING_BUG, "--replaced"),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
