# A conditional copy onto itself reverted a concurrent PUT

**Found by** the independent check of clients, a model.

**Symptom.** A PUT raced with a copy onto the same key that had `MetadataDirective=REPLACE` and `CopySourceIfMatch`.
Both succeeded, and the key had the old bytes in 96 to 98 of 100 rounds.

**Cause.** Only a copy without source conditions used the atomic `ReplaceAttributes`. Any other tested its conditions on
a read, and then stored the bytes unconditionally. Copies that changed the encryption or the checksum did the same.

**Fix.** Every copy onto itself that reads its source commits with `Condition::SourceUnchanged`, which names the row
that it read. If the row has changed, the gateway starts again, and after its deadline answers `SlowDown`.

**Cost.** A copy that races with a write is repeated. Format 5 has a new condition and a new rejection.

**Tests.** `tests/cases/clients/conditional_self_copy.py`, `tests/s3/test_self_copies.py`.
