"""Runs the cases of access control."""

from case_runner import KNOWN_BUG, TIMING_BUG, Case, parametrize_cases, run_case


@parametrize_cases(
    Case("access/presigned_v2_dropped_parameters", 8),
    Case("access/presigned_range_if_range", 8, KNOWN_BUG),
    Case("access/unsigned_headers_accepted", 7, KNOWN_BUG),
    Case("known/sse_c_digests_in_index_files", 7),
    Case("operations/file_false_loses_to_environment", 4, KNOWN_BUG),
    Case("access/unmatchable_deny_accepted", 5, KNOWN_BUG),
    Case("api/unknown_condition_allows_everyone", 6, KNOWN_BUG),
    Case("access/policy_delay_many_buckets", 115, TIMING_BUG),
    Case("access/acl_document_condition", 7, KNOWN_BUG),
    Case("access/anonymous_long_key_status", 34, TIMING_BUG),
    Case("operations/reload_accepts_damaged_chain", 10, TIMING_BUG),
    Case("api/unsigned_origin_skips_replication", 21, TIMING_BUG),
    Case("cluster/revoked_key_after_recovery", 43),
    Case("api/upload_completed_after_block", 12, KNOWN_BUG),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
