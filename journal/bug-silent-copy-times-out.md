# A long copy in a versioned bucket never finished for a client with a short timeout

**Found by** a tester of clients, a model, in the fix of `bug-copy-retry-source-version.md`.

**How it showed.** With a read timeout of 15 s, boto3 cancelled each of three attempts of a 20 s copy.

**Cause.** The gateway delays the early 200 by 25 s there, so that it can send version IDs.

**Fix.** An attempt that its SDK marks as a retry gets the early 200 after 1.6 s.

**Cost.** Such a client loses its first attempt.

**Test.** `tests/cases/clients/silent_copy_times_out.py`.
