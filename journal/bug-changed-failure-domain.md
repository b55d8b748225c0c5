# New rack labels left fragments in one domain

**Found by** the independent check of storage and of operations (testers are models).

**Symptom.** `status` tolerated two racks, and half of the GETs failed without them.

**Cause.** Only placement looked at failure domains.

**Fix.** Verification, scrubs and `fsck` count and move fragments that share a domain. A directory that joins another's
domain writes a marker before it registers, and reports all its groups as suspects; `status` tolerates no failure until
they are checked. Refusing the label was rejected, because it would not mend clusters that were relabeled earlier. A
gateway that commits with a map that is over 2 s old can still misplace a chunk, which the next scrub or `fsck` moves.

**Cost.** One check of all heads on a relabeled disk. Too few racks mean a narrower layout, and so more space.

**Test.** `rack_labels_added_later`, `may_stop_after_rack_labels` in `tests/privileged/test_storage_cases.py`.
