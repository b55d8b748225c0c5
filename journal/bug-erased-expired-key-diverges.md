# An expired and then erased object stays at the other site (open)

**Found by** an independent tester, a model, in [the fix for erased objects that a scan returns](bug-scan-returns-erased-object.md), which introduced the divergence.

**Symptom.** Site B writes an object, and the versioned site A receives it. During an outage it expires at A, B changes its tags, and A erases it.
The link returns before the delivery timeout. Both sites are caught up, and only B has the object.

**Cause.** The expiry spares B's object, because its tags were changed. The erasure of a noncurrent version sends no deletion, and B withholds the erased object.

**Not attempted,** for lack of time. Before that fix, the erased object returned to A as its current version. That is worse, so the fix stays.

**Test,** expected to fail: `tests/cases/known/erased_expired_key_diverges.py`.
