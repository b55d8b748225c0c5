"""The benchmarks of groupstore. Each subcommand starts a local cluster, loads it and removes it."""
