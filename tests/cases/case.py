"""Runs a case: exit 0 if the behaviour is right, 1 if it is wrong, 2 if the set-up failed."""

import sys
import tempfile
import traceback
from pathlib import Path

from verdict import report_verdict


def run_case(check_behaviour):
    """`check_behaviour(directory, is_control)` returns `(is_correct, observation)`."""
    try:
        with tempfile.TemporaryDirectory() as directory:
            is_correct, observation = check_behaviour(Path(directory), "--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {error!r}", flush=True)
        sys.exit(2)
    sys.exit(report_verdict(is_correct, observation))
