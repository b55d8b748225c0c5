# The other site's scan returns an erased object (open)

**Found by** an independent tester, a model. 0.4.0 has it too.

**Symptom.** Two versioned sites replicate both ways. An object that B wrote is erased at A while the link from A to B is down. A resync of B, or its scan after a gap,
copies the object back. It ends as a readable noncurrent version, although the receipt says `erased`.

**Cause.** A scan of B's own row cannot tell whether A ever had that object. Withholding every write that is older than the erasure
[was tried](bug-erased-object-returns-from-other-site.md), and dropped acknowledged later writes under clock skew.

**Not attempted.** A's erasure record could name the erased object's timestamp, so that exactly that object is withheld.

**Test,** expected to fail: `test_the_other_sites_scan_returns_no_erased_object` in `tests/feed/test_replication_erasure.py`.
