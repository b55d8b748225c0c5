# Upgrading from 0.1.0

**Problem.** Packed groups change what a storage directory holds, and several crates changed how they
send requests. A cluster must either run mixed versions correctly or refuse them.

| Option | Verdict |
|---|---|
| Raise the protocol version | Certain, but every upgrade is an outage. A node that restarts itself runs the newly installed binary, so installing the package could also drop nodes from the cluster. |
| Keep every message's encoding, and add only requests whose absence the caller tolerates | Chosen. |

The format version did rise, because 0.1.0 would misread a packed group. Each node rewrites its identity
file before any other, so the old binary refuses the directory. That rules out a downgrade.

`tests/faults/test_upgrade.py` checks the result against the released binary.

## The package under systemd

A Debian 12 guest in QEMU followed `docs/deployment.md` with one node of each role, on a non-loopback
address with HTTPS on port 443. An object was written and read after the first start, after each role's
upgrade, after SIGKILL of all three units, after a disk was unmounted and mounted again, and after a reboot.
Two defects were found in the packaging: nothing removed the units' links, and the documents linked to
monitoring files that were not installed.
