# Erased objects returned from the other site

**Found by** an independent tester of the connectors, a model. No release had it.

**Symptom.** With both links down, the second site overwrote or tagged objects, and the first then erased them. When the links returned,
both sites served them again.

**Cause.** The erasure replaces the pending deletion by a record, which was read only for a key without a row. The other site's older write
arrived first, and created one.

**Fix.** A row that came from the target is compared with that record too, and then handled as after a deletion.

**Still open.** In a versioned bucket that write stays as a noncurrent version, until the prefix is erased again. Only the gateway could refuse it,
with a lookup for each replicated write, which was not tried. The same test file has the expected failure.

**Cost.** One more index query for each write that a two-way site receives.

**Test.** `test_an_erasure_wins_over_the_earlier_changes_of_the_other_site` in `tests/feed/test_replication_erasure.py`.
