# A duplicate slow copy of the C++ SDK gets a cut 200 instead of 409 (open)

**Found by** a tester, a model.

**How it shows.** The SDK retries a slow copy after another client has overwritten its destination. In a bucket without enabled versioning, or after the
source has changed, the response starts with 200 and is cut. Nothing is applied twice.

**Cause.** Only the reservation of a version ID looks for the duplicate before the early head is sent.

**Not attempted.** The same lookup can precede every early head.

**Test,** expected to fail: `tests/cases/known/slow_duplicate_copy_is_cut.py`.
