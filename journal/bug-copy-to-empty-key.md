# Copy to empty key

**Found by** the independent check of api, a model.

**Symptom.** A copy to an empty key runs as CreateBucket. Completions answer checksums wrongly, and a resent one lacks a
header.

**Fix** (partly). Copy headers on other operations get 400; completions verify checksums. A resent completion lacks the
encryption header if its object is gone.

**Test.** `tests/cases/api/copy_to_empty_key.py`, `tests/cases/api/checksums_answered_wrongly.py`,
`tests/cases/cluster/retried_completion_lacks_encryption.py`.
