"""Runs the cases of index directories that fill up, fail or are copied while they serve."""

from case_runner import Case, parametrize_cases, run_case


@parametrize_cases(
    Case("consensus/full_index_disk_never_resumes", 67),
    Case("operations/started_copy_loses_original_writes", 50),
    Case("storage/index_bad_sector", 96),
)
def test_case(case, tmp_path):
    run_case(case, tmp_path)
