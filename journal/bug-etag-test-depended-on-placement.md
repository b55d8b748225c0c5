# The test of ETag verification depended on where its chunks were placed

**Found by** CI.

**Symptom.** `unsealed_object_that_needs_all_its_parity_is_verified_against_its_etag` failed after unrelated changes, and for 3 of 40 seeds.

**Cause.** Its chunks have five fragments on six nodes, of which it stops two. Its set-up required a fragment on only the first of those. If no later chunk had one on the
second, each kept a spare fragment, was verified by that, and rightly needed no ETag.

**Fix.** The set-up requires a fragment on both nodes. The assertions and the seed are unchanged, and all 40 seeds pass.
