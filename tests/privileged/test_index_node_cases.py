"""Runs the cases of index nodes."""

from case_runner import TIMING_BUG, Case, parametrize_cases, run_case


@parametrize_cases(
    Case("storage/index_full_never_resumes", 94),
    Case("consensus/unreadable_index_sector", 111),
    Case("consensus/copied_index_directory_votes_twice", 56),
    Case("consensus/sigterm_restart_with_slow_peer", 53),
    Case("cluster/sigterm_restart_with_late_peer", 37),
    Case("consensus/damaged_node_leaves_without_majority", 64),
    Case("operations/refused_init_creates_raft_groups", 38),
    Case("consensus/old_directory_of_drained_node", 28),
    Case("consensus/removed_node_is_still_a_voter", 39),
    Case("cluster/undelete_after_fast_clock", 30),
    Case("cluster/undelete_after_fast_clock", 30, flags="--one-node"),
    Case("cluster/undelete_retry_on_slow_gateway", 10),
    Case("cluster/sequencer_falls_after_recreation", 35),
    Case("cluster/sequencer_falls_after_recreation", 35, flags="--one-node"),
    Case("cluster/stale_dns_pins_wrong_node", 25),
    Case("cluster/stale_dns_pins_wrong_node", 25, flags="--storage"),
    Case("consensus/sigterm_restart_after_custodian_crash", 40, TIMING_BUG),
    Case("cluster/index_node_absent_after_clean_stop", 43, TIMING_BUG),
    Case("cluster/index_restart_on_full_disk", 40),
    Case("consensus/old_directory_on_idle_shards", 91),
    Case("overload/slow_index_link", 60),
    Case("cluster/index_node_unreachable_by_gateways", 53),
    Case("cluster/unreachable_node_is_never_replaced", 69),
    Case("cluster/unreachable_storage_node_is_never_rebuilt", 59),
    Case("cluster/full_learner_blocks_replacement", 88),
    Case("cluster/lag_outlasts_throttle", 32),
    Case("consensus/read_error_at_start_discards_index", 30),
    Case("consensus/read_error_at_start_discards_index", 30, flags="--one-disk"),
    Case("consensus/read_error_blocks_shards", 40),
    Case("consensus/read_error_blocks_shards", 40, flags="--one-replica"),
    Case("consensus/fence_forgotten_after_restarts", 50),
    Case("consensus/fence_forgotten_after_restarts", 50, flags="--together"),
    Case("consensus/fence_forgotten_after_restarts", 50, flags="--before-copy"),
    Case("consensus/half_full_index_is_never_rebuilt", 90),
    Case("consensus/sigterm_restart_on_full_disk", 40),
    Case("consensus/second_sigterm_loses_floor", 40),
    Case("operations/copies_start_together", 40),
    Case("consensus/rolling_restart_on_full_disks", 60),
    Case("consensus/leader_link_marks_storage_down", 60),
    Case("consensus/partial_partition_keeps_leaders", 60),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
