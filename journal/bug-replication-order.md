# Bug: replication order

Found by the independent check of connectors, a model.

**Symptom.** The earlier of two changes won, or two sites stayed different.

**Cause.** The sender compared wall clocks, and its write was conditional on the ETag at most.

**Fix.** Apply gives each change a timestamp above the replaced state, and checks the timestamps that the sender compared.

**Cost.** Format 5: timestamps in rows and feed entries. Two-way sites send one more HEAD for each received write.

**Test.** tests/feed/test_replication_order.py
