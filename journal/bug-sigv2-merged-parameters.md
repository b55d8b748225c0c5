# A SigV2 URL for one version read the current version

**Found by** the independent check of access control, a model.

**Symptom.** The holder of a URL with `versionId` and a `response-` parameter percent-encoded their `=` and `&`. The signature stayed valid,
and the answer was the current version, without its forced download.

**Cause.** SigV2 signs decoded names and values. The gateway refused a separator in a value, and not in a name, so one unknown parameter
gave the string to sign of two known ones.

**Fix.** A signed name with `=` or `&` gets `400 InvalidArgument`. SigV4 encodes both before it signs, and SigV2's `x-amz-` parameters must be
valid header names and values, so neither has this ambiguity.

**Cost.** None: no such parameter had a meaning.

**Test.** `tests/cases/access/presigned_v2_dropped_parameters.py`.
