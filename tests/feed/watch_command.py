"""Runs `groupstore admin watch`."""

import json
import queue
import subprocess
import threading
from contextlib import contextmanager

LINE_TIMEOUT_SECONDS = 120


@contextmanager
def start_watch(cluster, *arguments):
    """Yields a function that returns the next line of `admin watch`."""
    command = cluster.create_command("admin", "watch", *arguments)
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as watch:
        lines = queue.Queue()
        reader = threading.Thread(target=lambda: [lines.put(line) for line in watch.stdout])
        reader.start()
        try:
            assert any(line.startswith("Watching") for line in watch.stderr)
            yield lambda: json.loads(lines.get(timeout=LINE_TIMEOUT_SECONDS))
        finally:
            watch.kill()
            reader.join()
