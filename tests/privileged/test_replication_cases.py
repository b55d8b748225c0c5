"""Runs the cases of replication and events."""

from case_runner import Case, parametrize_cases, run_case


@parametrize_cases(
    Case("connectors/skewed_clock_diverges", 20),
    Case("connectors/watch_cursor_expires_early", 50),
    Case("connectors/echo_deletes_restored_object", 20),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
