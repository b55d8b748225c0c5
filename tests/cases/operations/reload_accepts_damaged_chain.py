"""A certificate file whose intermediate certificate is damaged must not replace the served chain.

One line of the intermediate is missing, as after a faulty paste. --control removes a line of the
leaf instead.
"""

import socket
import ssl
import subprocess
import time

from cases import IS_CONTROL, SMALL_CLUSTER, LocalCluster, is_ready, run_case


def create_certificate(directory, name, *arguments):
    command = [
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:prime256v1",
        "-nodes",
        "-days",
        "2",
    ]
    command += ["-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem", *arguments]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)
    return (directory / f"{name}.pem").read_text().splitlines(keepends=True)


def try_handshake(directory, gateway):
    host, port = gateway["s3_address"].split(":")
    try:
        with socket.create_connection((host, int(port)), 10) as connection:
            ssl.create_default_context(cafile=directory / "root.pem").wrap_socket(
                connection, server_hostname=host
            ).close()
        return "ok"
    except ssl.SSLError as error:
        return str(error)


def check_reload(directory):
    create_certificate(directory, "root", "-addext", "keyUsage=keyCertSign")
    intermediate = create_certificate(
        directory,
        "intermediate",
        "-CA",
        "root.pem",
        "-CAkey",
        "root.key",
        "-addext",
        "keyUsage=keyCertSign",
    )
    extensions = ("-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE")
    leaf = create_certificate(
        directory, "leaf", "-CA", "intermediate.pem", "-CAkey", "intermediate.key", *extensions
    )
    chain_file = directory / "chain.pem"
    chain_file.write_text("".join(leaf + intermediate))
    argument = (
        f"--gateway-args=--tls-certificate-file={chain_file} --tls-key-file={directory}/leaf.key"
    )
    with LocalCluster(directory / "cluster", *SMALL_CLUSTER, argument) as cluster:
        gateway = cluster.list_nodes("gateway")[0]
        assert try_handshake(directory, gateway) == "ok"
        del (leaf if IS_CONTROL else intermediate)[3]
        chain_file.write_text("".join(leaf + intermediate))
        time.sleep(5)
        outcome = try_handshake(directory, gateway)
        return (
            outcome == "ok",
            f"handshake: {outcome}; is_ready={is_ready(gateway)}; {cluster.get_status()['health']}",
        )


run_case(check_reload)
