"""Runs the cases of access control."""

from case_runner import Case, parametrize_cases, run_case


@parametrize_cases(
    Case("access/rotated_key_outlives_wrong_clock", 12),
    Case("access/rotated_key_outlives_wrong_clock", 12, flags="--operator-clock"),
    Case("access/presigned_v2_dropped_parameters", 8),
    Case("access/presigned_range_if_range", 8),
    Case("access/batch_delete_memory", 10),
    Case("access/unread_response_memory", 10, flags="--echo"),
    Case("access/document_pool_starvation", 19),
    Case("access/anonymous_forms_hold_slots", 63),
    Case("access/anonymous_query_memory", 12),
    Case("access/unsigned_headers_accepted", 7),
    Case("known/sse_c_digests_in_index_files", 7),
    Case("operations/file_false_loses_to_environment", 4),
    Case("access/unmatchable_deny_accepted", 5),
    Case("api/unknown_condition_allows_everyone", 6),
    Case("access/policy_delay_many_buckets", 46),
    Case("access/policy_check_exceeds_memory_budget", 6),
    Case("access/policy_checks_exceed_memory_budget", 8),
    Case("access/acl_document_condition", 7),
    Case("access/anonymous_long_key_status", 34),
    Case("operations/reload_accepts_damaged_chain", 10),
    Case("api/unsigned_origin_skips_replication", 21),
    Case("cluster/revoked_key_after_recovery", 43),
    Case("api/upload_completed_after_block", 12),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
