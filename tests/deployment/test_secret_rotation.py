"""`create-secret --rotate` leaves the operator in control of the running cluster."""

from configured_cluster import ConfiguredCluster, run_command


def test_running_secret_survives_repeated_rotations(tmp_path):
    with ConfiguredCluster(tmp_path) as cluster:
        cluster.create_cluster()
        command = ["cluster", "create-secret", "--rotate", "--secret-file", cluster.secret_file]
        outputs = [run_command(*command) for _ in range(2)]
        old_files = [tmp_path / f"secret.json.old-{number}" for number in (1, 2)]
        for path, output in zip(old_files, outputs, strict=True):
            assert str(path) in output
            assert path.stat().st_mode & 0o777 == 0o600
        assert len({path.read_text() for path in [*old_files, cluster.secret_file]}) == 3
        cluster.secret_file = old_files[0]
        assert cluster.get_status()["nodes"]
