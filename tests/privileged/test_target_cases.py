"""Runs the cases of a replication's target: what it keeps, and a slow link to it."""

from case_runner import Case, parametrize_cases, run_case


@parametrize_cases(
    Case("connectors/sweep_deletes_last_copy", 60, flags="--gap"),
    Case("connectors/resync_restart_deletes_foreign_objects", 90),
    Case("connectors/reverse_scan_revives_kept_objects", 20),
    Case("connectors/reverse_scan_revives_kept_objects", 20, flags="--resync"),
    Case("connectors/first_shard_blocks_versioned_target", 40),
    Case("connectors/stop_misses_restarted_owner", 35),
    Case("overload/slow_link_collapse", 145),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
