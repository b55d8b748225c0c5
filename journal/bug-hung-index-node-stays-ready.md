# An index node with a hung disk stayed ready

**Found by** a tester of the core, a model.

**How it showed.** The node had failed and served nothing, but `/readyz` answered 200 until the device resumed. Once it then ended with SIGABRT.

**Cause.** Nothing cleared the readiness when the role returned an error. The exit ran RocksDB's static destructors, which probably waited for its
threads; that was not confirmed.

**Fix.** Readiness ends with the role. After an error, the process exits without static destructors.

**Cost.** One more dependency, `signal-hook`, for a safe `_exit`. The kernel keeps a process whose thread waits for a device.

**Test.** `tests/cases/consensus/hung_index_node_stays_ready.py`.
