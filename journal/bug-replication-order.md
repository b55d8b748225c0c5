# Bug: replication order

Found by the independent check of connectors, a model.

**Symptom.** The earlier of two changes won, or two sites stayed different.

**Cause.** The sender compared wall clocks, and its write was conditional on the ETag at most.

**Fix.** Apply gives each change a timestamp above the replaced state, and checks the timestamps that the sender compared.

**Cost.** Format 5: timestamps in rows and feed entries. Two-way sites send one more HEAD for each received write.

**Test.** tests/feed/test_replication_order.py

**What failed first.** The first version also compared timestamps with the site's own copy, and a scan spared a copy with a higher one.
Seed 158 of the simulation found that this leaves a stale copy: after the clocks are set back, a key that is deleted and written again has a
lower timestamp than its copy, and a gap in the feed leaves that write to a scan. The site's log now orders its own states, and only a recorded
loss protects a copy. `a_scan_replaces_a_copy_from_before_the_clocks_were_set_back` shows it, and fails if `is_later` compares the timestamps of the site's own copy.
The same version gave an update of metadata in an
unversioned bucket its timestamp after the old row was removed, so with a skewed clock the sites stayed different.
