# A disk that was mounted after its node started stayed unused

**Found by** a tester of the operator's tools, a model.

**How it showed.** Five storage nodes started 3 s before their second disks were mounted. 30 s later, about a third of the GETs failed.

**Cause.** A directory that failed to open at the start was never opened again.

**Fix.** The node tries each omitted directory every second, and restarts itself once one opens with this node's identity.

**Cost.** The restart interrupts the node's other disks, as the return of a lost disk does.

**Test.** `tests/cases/known/late_mounted_disk_is_not_used.py`.
