"""Runs the cases of replication and events."""

from case_runner import TIMING_BUG, Case, parametrize_cases, run_case


@parametrize_cases(
    Case("connectors/skewed_clock_diverges", 20),
    Case("connectors/watch_cursor_expires_early", 50),
    Case("connectors/echo_deletes_restored_object", 20),
    Case("connectors/erasure_discards_pending_deletions", 80, TIMING_BUG),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
