# `rotate-key --overlap 0s` left the old key valid under a wrong clock

**Found by** a tester of the core, a model.

**How it showed.** The command exited with 0, and the old key still wrote through a gateway whose clock was 10 minutes slow. If the operator's
clock was a day fast, it did through every gateway.

**Cause.** The key got an expiry time, which each gateway compared with its own clock.

**Fix.** An overlap of zero revokes the key.

**Cost.** None.

**Test.** `tests/cases/access/rotated_key_outlives_wrong_clock.py`, also with `--operator-clock`.
