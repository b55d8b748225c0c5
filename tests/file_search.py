"""Searches the nodes' files for text that compression cannot hide.

The index compresses its files with LZ4, which replaces any four bytes that occurred before, and
omits the start of a key that it shares with the previous one. Either can split a short text. So a
marker is long and random, and counts as found if any one of its pieces is.
"""

import contextlib
import os
import random
import string
from pathlib import Path

PIECE_LENGTH, PIECE_COUNT = 12, 8


def create_marker(seed):
    characters = string.ascii_letters + string.digits
    return "".join(random.Random(seed).choices(characters, k=PIECE_LENGTH * PIECE_COUNT))


def list_files_with(cluster, *markers):
    """The files of index and storage nodes that hold a piece of any of `markers`."""
    return list_node_files_with(
        cluster.list_nodes("index") + cluster.list_nodes("storage"), markers
    )


def list_directory_files_with(directory, *markers):
    return list_node_files_with([{"data_directory": directory}], markers)


def list_node_files_with(nodes, markers):
    pieces = [
        marker[offset : offset + PIECE_LENGTH].encode()
        for marker in markers
        for offset in range(0, len(marker), PIECE_LENGTH)
    ]
    paths = []
    for node in nodes:
        # A file that disappears has a successor, which the first listing may not have had.
        visited = set()
        while unvisited := set(list_node_files(node)) - visited:
            visited |= unvisited
            for path in unvisited:
                with contextlib.suppress(FileNotFoundError):
                    content = path.read_bytes()
                    if any(piece in content for piece in pieces):
                        paths.append(path)
    return paths


def list_node_files(node):
    walk = os.walk(node["data_directory"])
    return [Path(directory, name) for directory, _, names in walk for name in names]
