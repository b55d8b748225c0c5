# `drain` gave up while the cluster was freeing the space

**Found by** a repeated run of `storage/drain_reencoding_fills_disks --fits`, which failed 1 of 37 times. No release had it.

**Symptom.** The command exited with "the drain waits for free space", and the drain finished seconds later.

**Cause.** Re-encoded chunks take their new space before the old is freed. In 20 traces the disks rose to about 92% and fell to 65%.
Repair pauses for 4 s after a write that lacked space, and the command gave up after 5 s without a moved chunk. The failed run itself was not traced.

**Fix.** A new minimum of the allocated bytes counts as progress, and the timeout covers three such pauses.

**Cost.** A drain that does lack space reports it after 15 s instead of 5.

**Tests.** That case, and the tests in `crates/groupstore/src/admin/drain_stall.rs`. Those test the new code alone, so only the case has failed without the fix.
