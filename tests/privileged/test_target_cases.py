"""Runs the cases of what a replication target answers."""

from case_runner import TIMING_BUG, Case, parametrize_cases, run_case


@parametrize_cases(
    Case("connectors/echo_deletes_restored_object", 40),
    Case("connectors/deletion_dropped_on_404", 40, TIMING_BUG),
    Case("connectors/erasure_discards_pending_deletions", 120, TIMING_BUG),
    Case("connectors/encrypted_minio_target", 60, TIMING_BUG),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
