"""Parses the command line, and runs one subcommand."""

import argparse
import signal
import sys
from collections.abc import Sequence
from typing import Protocol

import benchmark
from benchmark import (
    aging,
    breakdown,
    comparison,
    erasure,
    goodput,
    lifecycle,
    maintenance,
    operations,
    overload,
    saturation,
    scaling,
    single_load,
    slow_clients,
    versions,
)


class Subcommand(Protocol):
    """A module. Its docstring is the subcommand's help."""

    def add_arguments(self, parser: argparse.ArgumentParser) -> None: ...

    def run_subcommand(self, options: argparse.Namespace) -> None: ...


SUBCOMMANDS: dict[str, Subcommand] = {
    "lifecycle": lifecycle,
    "breakdown": breakdown,
    "goodput": goodput,
    "compare": comparison,
    "overload": overload,
    "slow-clients": slow_clients,
    "load": single_load,
    "saturation": saturation,
    "operations": operations,
    "versions": versions,
    "erasure": erasure,
    "maintenance": maintenance,
    "scaling": scaling,
    "age": aging,
}


def parse_options(arguments: Sequence[str]) -> argparse.Namespace:
    """Only a subcommand with a default for `bench_arguments` accepts unrecognized arguments."""
    parser = argparse.ArgumentParser(prog="scripts/benchmark", description=benchmark.__doc__)
    subparsers = parser.add_subparsers(dest="subcommand", metavar="SUBCOMMAND", required=True)
    for name, subcommand in SUBCOMMANDS.items():
        description = subcommand.__doc__ or ""
        subcommand.add_arguments(
            subparsers.add_parser(
                name,
                help=description.partition("\n")[0],
                description=description,
                formatter_class=argparse.RawDescriptionHelpFormatter,
                allow_abbrev=False,
            )
        )
    options, unrecognized = parser.parse_known_args(arguments)
    if "bench_arguments" in options:
        options.bench_arguments = unrecognized
    elif unrecognized:
        parser.error(f"unrecognized arguments: {' '.join(unrecognized)}")
    return options


def main() -> None:
    # The exception stops the cluster and deletes its data.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    options = parse_options(sys.argv[1:])
    SUBCOMMANDS[options.subcommand].run_subcommand(options)
