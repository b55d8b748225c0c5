"""Runs the cases of retries, copies and S3 responses."""

from case_runner import Case, parametrize_cases, run_case


@parametrize_cases(
    Case("clients/mc_move_loses_object", 16),
    Case("clients/nginx_copy_cut_short", 14),
    Case("clients/nginx_copy_cut_short", 14, flags="--control"),
    Case("api/key_rotation_retry_gets_400", 22),
    Case("history/copy_retry_source_version", 4),
    Case("history/lifecycle_blocked_by_nul_key", 8),
    Case("known/forked_sdk_write_not_applied", 6),
    Case("known/forked_sdk_write_not_applied", 10, flags="--control"),
    Case("clients/crt_retry_applied_twice", 13),
    Case("clients/retry_signed_earlier", 6),
    Case("clients/conditional_self_copy", 18),
    Case("known/resent_bucket_operations", 6),
    Case("operations/batch_delete_retry_after_upgrade", 1),
    Case("known/retry_gets_quota_exceeded", 8),
    Case("known/copy_retry_without_source_bucket", 8),
    Case("history/copy_retry_after_bucket_recreation", 6),
    Case("history/completion_outcome_not_recorded", 4),
    Case("clients/conditional_marker_delete", 6),
    Case("known/slow_duplicate_copy_is_cut", 40),
    Case("known/slow_copy_lacks_version_id", 35),
    Case("history/upload_listing_with_nul_key", 22),
    Case("clients/small_wrong_answers", 5),
    Case("history/marker_deletions_stall_shard", 87),
    Case("history/versions_repeat_common_prefix", 14),
    Case("api/rejected_copy_applied_when_resent", 5),
    Case("api/empty_version_id_deletes", 6),
    Case("api/empty_headers_are_ignored", 5),
    Case("api/completion_retry_gets_404", 10),
    Case("api/completion_retry_gets_404", 10, flags="--concurrent"),
    Case("api/copy_to_empty_key", 6),
    Case("api/checksums_answered_wrongly", 6),
    Case("cluster/retried_completion_lacks_encryption", 6),
    Case("clients/aborted_copy_looks_complete", 25),
    Case("clients/aborted_copy_looks_complete", 25, flags="--chain --kill"),
    Case("clients/forked_upload_not_applied", 15),
    Case("clients/forked_copy_gets_stale_error", 10),
    Case("clients/silent_copy_times_out", 50),
    Case("consensus/cpp_retry_of_bucket_setting", 10),
    Case("consensus/resent_bucket_deletion_after_404", 10),
    Case("known/slow_copy_lacks_version_id", 35, flags="--cpp-sdk"),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
