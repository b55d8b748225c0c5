# `undelete --at` ignored a UTC offset

**Found by** the independent check of operations, a model.

**Symptom.** `--at 2027-01-09T16:03:00.250+00:01` was read as `16:03:00.250Z`, and a later version became current.

**Cause.** `humantime::Timestamp` uses a lenient parser, which skips an offset after fractional seconds.

**Fix.** The option uses the strict parser, like the gateway and `list-lost-writes`, and refuses a time that is not in UTC.

**Cost.** The undocumented forms without `T` or without a zone are refused too.

**Test.** `operations/undelete_ignores_utc_offset` in `tests/privileged/test_erasure_cases.py`.
