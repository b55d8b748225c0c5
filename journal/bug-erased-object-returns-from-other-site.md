# Erased objects returned from the other site

**Found by** an independent tester of the connectors, a model.

**Symptom.** With both links down, the second site overwrote or tagged objects, and the first then erased them. When the links returned,
both sites served them again. After a first fix, a versioned bucket still kept them as noncurrent versions.

**Cause.** The erasure replaces the pending deletion by a record, which was read only for a key without a row. The other site's older write
arrived first, and created one. The deletion that completes such a write only adds a delete marker.

**Fix.** A row that came from the target is compared with that record too, and then handled as after a deletion. The answer to a site's HEAD of an absent
key has the record's timestamp, and that site does not send an older object that the erasing site already had. The record exists only after `--delivery-timeout`, so in a versioned bucket
that replicates its deletions, the command that removes a current object stores one too.

**Regression.** The first version withheld every older write. Another tester showed that this drops a write which follows the erasure at a site with a slower clock,
if the erasure's deletion found the key absent there. `test_a_write_after_an_erasure_with_a_later_timestamp_is_replicated` shows that.

**Still open.** So the other site's earlier overwrite still becomes a noncurrent version, which has an expected failure.

**Second fix.** If the key had no current object when it was erased, a change of tags that the other site began in the state `removing` stayed as a noncurrent version.
The record now also exceeds the timestamp of [each erased noncurrent version](bug-scan-returns-erased-object.md).

**Cost.** One more index query for each write that a two-way site receives. In such a versioned bucket, a keyed hash and a time for each erased key,
until the bucket is deleted. The other site counts each object that it does not send as skipped.

**Test.** `test_an_erasure_wins_over_the_earlier_changes_of_the_other_site` and the two `test_the_other_sites_earlier_change_leaves_no_version` tests,
in `tests/feed/test_replication_erasure.py`.

**Review** of the tests that replaced the expected failure, by a model that did not write them: stricter. They keep its change of tags, and compare the exact list of versions.

A later review found that the overwrite had lost three of its four variants. The one with a deleted key is restored; the two in the state `removing` are not.
