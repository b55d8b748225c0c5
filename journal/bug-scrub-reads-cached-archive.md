# A scrub verified the index archive in the page cache

**Found by** a later tester, a model.

**Symptom.** Sixteen bytes of a snapshot were changed on one device. `scrub` exited with 0, and the damaged copy stayed in
use.

**Cause.** Archive files are written through the page cache, and the scrub read them from there.

**Fix.** The scrub's reads bypass the page cache. A directory mirror drops a file's cached pages before it reads them.

**Cost.** A scrub reads the archive from the devices.

**Test.** The case `storage/scrub_reads_cached_archive`. No test covers the mirror.
