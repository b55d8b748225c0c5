# A download was cut after storage nodes were removed

**Found by** the independent checks of history and storage, models.

**Symptom.** During a slow download, `admin remove` drained and removed 4 of 10 nodes. The download stalled for 30 s and ended early, although a new GET was intact.

**Cause.** A download keeps up to 32 chunk descriptors, and looked one up again only if a disk had answered that a fragment was missing. A removed disk
gives no answer, so the old locations were retried. Copies use the same reader.

**Fix.** A read first repeats the lookup if too few of the descriptor's disks are in the map and answer. Every retry repeats it too, whatever the error was.
If the lookup fails, the old descriptor is tried.

**Cost.** One more index query for each such read.

**Test.** `test_download_continues_after_its_storage_nodes_were_removed` in `tests/gateway/test_running_downloads.py`.
