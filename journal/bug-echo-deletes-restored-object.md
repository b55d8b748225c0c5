# Two-way replication deleted a restored object

**Found by** an independent tester of the connectors, a model.

**Symptom.** After a client removed delete markers, the other site deleted up to 38 of 40 objects again.

**Cause.** The echo of the deletion was planned as a change of its own (`feed/src/replication/plan.rs`, by reading).

**Fix.** The timestamps that order all replicated changes. It needed no change of its own.

**Test.** `tests/cases/connectors/echo_deletes_restored_object.py`.
