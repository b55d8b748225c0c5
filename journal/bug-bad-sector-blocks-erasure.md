# One bad sector in a live record blocked every erasure until the next scrub

**Found by** a tester of the operator's tools, a model.

**How it showed.** A sector in the payload of a live 12 KB object was unreadable. An erasure of other objects in its group got no receipt, and their
names stayed on the disk, while `status` was healthy.

**Cause.** Packing a group copies its live records, and failed at that sector. Each retry read only the heads, found nothing to repair, and packed again.

**Fix.** A collection that fails with a media error is followed by a scan of the group's payloads, which has the record rebuilt.
Reclamation leaves the group alone until then; without that it displaced the scan in one run of four. A punch that cannot rewrite the
unreadable block for one record goes on to the run of records that covers it.

**Cost.** That group is read once at the scrub rate.

**Test.** `tests/cases/storage/bad_sector_blocks_erasure.py`, also with `--before-erased`.
