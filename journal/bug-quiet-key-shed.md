# A light access key was shed

**Found by** the independent check of overload, a model.

**Symptom.** A key that sent 30 photos per second had 6-7% of the bytes of one that sent PUTs of 8 MiB. Over a third of its photos were refused.

**Cause.** A key's share counted request heads, whatever their size, and an upload kept the share of its head for all of its chunks.

**Fix.** The share counts slots, also those of later chunks, and each chunk uses the current share. That still failed about one run in 12:
a gateway's limit starts at 128 MiB, so the first burst of chunks filled the disks' queues for over a second, and photos timed out behind it.
A lower initial limit refused small uploads on disks with slow syncs, and was reverted. Now only chunks of over 256 KiB are bounded by
[what the disks have recently stored](bug-uploads-hang-at-onset.md), and quiet keys may exceed that by an eighth.

**Cost.** That of the write window.

**Test.** `tests/cases/overload/quiet_key_shed.py`.
