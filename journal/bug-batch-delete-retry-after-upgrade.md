# After an upgrade from 0.2.0, a resent DeleteObjects deleted a newer object

**Found by** the independent check of the operator's tools, a model.

**Symptom.** On 0.2.0, a DeleteObjects with the `VersionId` `null` was applied, and the key was written again. Resent
after the upgrade, it deleted the new object.

**Cause.** 0.2.0 recorded a mutation of the null version as one of the current object. Later releases put the version
into the entry's ID and fingerprint, so they did not find that record.

**Fix.** A deletion, or a change of tags or of the ACL, that names the null version first looks up the identity that
0.2.0 would have recorded (`create_format_2_identity`).

**Cost.** One more query for such a request, if it has an ID.

**Tests.** `tests/cases/operations/batch_delete_retry_after_upgrade.py`.
