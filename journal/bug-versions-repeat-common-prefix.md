# `mc ls --versions` listed a common prefix twice

**Found by** the independent check of request histories, a model.

**Symptom.** If a page of ListObjectVersions ended with a common prefix, the next one started with it again.

**Cause.** minio-go keeps the previous page's `version-id-marker` in that case. A version marker made the key marker an
inclusive start, and only smaller prefixes were omitted.

**Fix.** If the key marker lies within a common prefix, the listing starts after it, whatever the version marker is.

**Cost.** None.

**Tests.** `tests/cases/history/versions_repeat_common_prefix.py`.
