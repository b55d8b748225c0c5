# A duplicate slow copy of the C++ SDK gets a cut 200 instead of 409

**Found by** a tester, a model.

**How it shows.** The SDK retries a slow copy after another client has overwritten its destination. In a bucket without enabled versioning, or after the
source has changed, the response starts with 200 and is cut. Nothing is applied twice.

**Cause.** The lookup before the early head compared only version IDs. The commit also compares the ETag, the attributes and the conditions, and repeats a recorded error.

**Fix.** The lookup makes all of those comparisons. If one fails, the copy stops, and the shard chooses the error.

**Limit.** The ETag of a multipart or SSE-C source does not tell the copy's, so such a source counts as changed if its size differs or it is newer than the recorded copy. One that was
rewritten with the same bytes thus gives 409. One that was replaced during the first attempt, by bytes of the same size, still gives a cut response, as does any change after the head.

**Cost.** One query for a slow duplicate in a bucket without versioning.

**Tests.** `tests/cases/known/slow_duplicate_copy_is_cut.py`. Expected to fail: `slow_duplicate_of_rolled_back_source.py`, in which an independent tester, a model,
made an older version of the same size current again. No fix was tried.

**Review** of the changed case, by a model that did not change it: it keeps the original retry, for which a cut response still fails, and adds eight. It now repeats a request after a 503.
