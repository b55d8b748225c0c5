# The other site's scan returns an erased object

**Found by** an independent tester, a model. 0.4.0 has it too.

**Symptom.** Two versioned sites replicate both ways. An object that B wrote is erased at A while the link from A to B is down. A resync of B, or its scan after a gap,
copies the object back. It ends as a readable noncurrent version, although the receipt says `erased`.

**Cause.** A scan of B's own row cannot tell whether A ever had that object. Withholding every write that is older than the erasure
[was tried](bug-erased-object-returns-from-other-site.md), and dropped acknowledged later writes under clock skew.

**Fix.** The erasure also records the highest timestamp of the key's versions that came from another site. The answer to a site's HEAD has it in `x-groupstore-erased-copy`,
and that site withholds the object with exactly this timestamp. Noncurrent versions are recorded too, so the key may have been overwritten or deleted before its erasure.

**Still open.** An object [with another timestamp at the other site](bug-scan-returns-erased-original.md) still returns.
The fix also lets an [expired and then erased object](bug-erased-expired-key-diverges.md) stay only at the other site.

**Cost.** A second record for each erased key that the other site wrote, a record for each erased key that was already deleted, one more read for each erased version of a replicated bucket,
and one more index query for a site's HEAD of an erased key.

**Test.** `test_the_other_sites_scan_returns_no_erased_object` in `tests/feed/test_replication_erasure.py`.
