# XML responses were outside the memory budget

**Found by** the independent checks of access and overload, both models.

**Symptom.** 300 unread listings took a gateway with a budget of 300 MiB to 1,029 MiB. 25 unread answers to DeleteObjects, which
repeated a key of 8 MB, took it to 824 MiB.

**Cause.** A response in one piece had no reservation, and its request's slot and document were released before it was written.

**Fix.** The pipeline reserves every such response of over 8 KiB from the documents' pool until it is sent, within
[its access key's share](bug-slow-documents-block-others.md). Beyond that share, a read gets `SlowDown`. The response to a change is never
replaced. It counts all the same, so the key's next documents are refused before they change anything.

**Cost.** One more copy of a long response. An access key with many unread listings gets `SlowDown` for further ones.

**Test.** `test_unread_listings_leave_memory_for_another_key` in `tests/gateway/test_held_memory.py`.
