"""The last line of a case's output, which distinguishes its result from a crash."""


def report_verdict(is_correct, description):
    """Prints the verdict on a line of its own, and returns the case's exit code."""
    print(f"\n{'PASS' if is_correct else 'FAIL'}:", *str(description).split(), flush=True)
    return 0 if is_correct else 1
