# Deleting one key's many delete markers blocked its shard

**Found by** the independent check of a recorded history, a model.

**How it showed.** Other keys of the shard got no answer for 3 to 16 s.

**Cause.** After each deletion, finding the key's newest version scanned the store's tombstones of all the markers that were removed above it.

**Fix.** A shard remembers the newest marker of the last eight such keys, and seeks past the gap above it.

**Cost.** One row per shard in format 5, and up to eight lookups per deleted marker.

**Test.** `tests/cases/history/marker_deletions_stall_shard.py`.
