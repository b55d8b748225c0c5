# Empty version id deletes

**Found by** the independent check of api, a model.

**Symptom.** An empty `VersionId` in DeleteObjects, or an empty condition, deletes the current object.

**Fix** (fixed). An empty VersionId, condition, copy range or expected owner is refused. Upgrade: omit them instead.

**Test.** `tests/cases/api/empty_version_id_deletes.py`, `tests/cases/api/empty_headers_are_ignored.py`.
