# A storage node on a full disk could not start after an upgrade

**Found by** a tester of the operator's tools, a model.

**How it showed.** The node exited with "No space left on device" at each start.

**Cause.** Raising the format version wrote a new `identity` file.

**Fix.** Without space, the file's one sector is overwritten. Its length does not change.

**Cost.** That write relies on the device to write a sector atomically.

**Test.** `tests/cases/storage/upgrade_on_full_disk.py`.
