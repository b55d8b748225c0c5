"""The entry point of `python3 scripts/benchmark`."""

import sys
from pathlib import Path

if __name__ == "__main__":
    # Python puts the package's own directory first, but imports start from its parent.
    sys.path[0] = str(Path(__file__).resolve().parent.parent)
    from benchmark.command_line import main

    main()
