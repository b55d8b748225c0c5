# `cluster up` said that it was ready while its shards still refused requests

**Found by** `test_versions_and_their_feed_are_read_back`, after shards began to wait for the comparison with their archive. It was never released.

**How it showed.** Just after the restart of a local cluster, `admin watch` failed in 4 of 6 runs on two cores.

**Cause.** The launcher waited only until each node answered a ping.

**Fix.** It also waits until each shard answers a query, for at most 8 s.

**Cost.** A restart of a local cluster is announced about 1 s later.

**Test.** The same one.
