# `mc mv` on busy disks destroyed objects and exited 0

**Found by** the independent check of clients, a model.

**Symptom.** Of four objects of 60 MiB on disks of 40 MB/s, three or four existed under neither key afterwards.

**Cause.** A copy that runs for 1.6 s gets an early 200. If it was shed later, the gateway sent an `Error` document as
the end of a complete response. mc took that for a success, and deleted the source.

**Fix.** A failure after the early 200 aborts the response within its body. Behind some proxies that was not enough: see
`bug-aborted-copy-looks-complete.md`.

**Cost.** The client sees a broken connection, and not the code of the error.

**Tests.** `tests/cases/clients/mc_move_loses_object.py`, `only_a_late_failure_follows_a_200`.
