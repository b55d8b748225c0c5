# A spike on slow disks fails a quiet key's uploads (open)

**Found by** an independent tester, a model. 0.4.0 has it too.

**Symptom.** One access key's PUTs of 200 KiB rise three- to fivefold on seven disks of 3 MB/s. Another key, with under 2% of the bytes, gets `SlowDown` for up to 28 of its about 60 PUTs in the spike,
because the storage nodes do not answer in time. The busy key can fall from 40 stored PUTs per second to 12. All runs were on an overloaded machine, where the same requests succeed on fast disks.

**Probable cause,** from reading the code. An idle gateway admits 128 MiB, and chunks of up to 256 KiB bypass [the write window](bug-quiet-key-shed.md). So they time out in the disks' queues, whichever key sent them.

**Not attempted,** for lack of time. A lower initial limit was tried for that earlier bug, and refused small uploads on disks with slow syncs.

**Test,** expected to fail: `tests/cases/known/quiet_key_times_out_on_slow_disks.py`.
