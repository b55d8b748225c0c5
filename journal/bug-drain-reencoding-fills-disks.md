# A drain that encoded chunks again filled every disk

**Found by** a tester of the operator's tools, a model, in the fix of `bug-drain-without-space.md`.

**How it showed.** Shrinking five nodes to three took the disks to 97% and stopped all uploads, also when the data would have fitted.

**Cause.** A write sent each fragment before it had chosen the next disk. With one disk nearly full, every attempt left fragments on the others
that nothing counted. The drain's estimate also ignored that a narrower layout takes more space.

**Fix.** A write chooses all its disks first. The estimate adds the least growth that the current objects need in the remaining domains.

**Remains.** That is a lower bound, so a drain can still be accepted and then wait for space, which it reports.

**Cost.** One query of each shard per drain.

**Test.** `tests/cases/storage/drain_reencoding_fills_disks.py`, also with `--fits`.
