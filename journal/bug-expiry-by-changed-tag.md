# Bug: expiry by changed tag

Found by the independent check of sites, a model.

**Symptom.** An expiry by a tag that the other site had changed deleted the object at both.

**Cause.** The expiry ignored the tags at the target.

**Fix.** It has the timestamp of its tags, and spares later ones.

**Cost.** Format 5: timestamps in rows and feed entries. Two-way sites send one more HEAD for each received write.

**Test.** tests/feed/test_replication_order.py
