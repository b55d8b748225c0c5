# A conditional delete of a delete marker was acknowledged and not applied

**Found by** the independent check of clients, a model.

**Symptom.** DeleteObjects with a marker's version ID and its listed time answered `Deleted`, and the marker remained.
So did DeleteObject with a condition on the time or the size.

**Cause.** The shard treats a marker as an absent object when it tests conditions, and the gateway reports the deletion
of an absent version as a success.

**Fix.** After that rejection the gateway reads the version. If it is a marker, the answer is 412.

**Cost.** One more query in that case. A marker can be deleted only without a condition.

**Tests.** `tests/cases/clients/conditional_marker_delete.py`.
