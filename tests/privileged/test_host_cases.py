"""Runs the cases of a node's host: its log, name resolution, mounts and other files."""

from case_runner import Case, parametrize_cases, run_case


@parametrize_cases(
    Case("consensus/full_log_disk_aborts_nodes", 10),
    Case("consensus/full_log_disk_aborts_nodes", 10, flags="--broken-pipe"),
    Case("consensus/blocked_log_stops_nodes", 10),
    Case("consensus/hung_index_node_stays_ready", 90),
    Case("known/first_nameserver_down", 60),
    Case("known/first_nameserver_down", 60, flags="--link-flap"),
    Case("known/index_rebuild_deletes_other_files", 30),
    Case("known/late_mounted_disk_is_not_used", 60),
    Case("known/self_restart_runs_installed_release", 20),
    Case("known/write_protected_backup", 10),
    Case("known/restore_omits_returning_access", 20),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
