# An index node kept leading although its link was slow, or gateways could not reach it

**Found by** the independent checks of overload and of the cluster, models.

**How it showed.** With 380 ms each way on one node's link, about 30% of the read-backs took over 1 s. With the gateway's packets to one
node dropped, a third of the requests failed for as long as the fault lasted.

**Cause.** A leader measured only its own log writes and applies.

**Fix.** Each frame between index nodes echoes the last tick that it received. The excess round trip to the nearest peer counts as the node's
own delay, like a slow disk. Each gateway also pings the index nodes every second. After three failures it tells the others, whose frames tell
the node, which then gives up its leaderships. A gateway that reaches fewer than half reports nothing. Neither signal affects what commits.

**Cost.** A few bytes per frame, one ping per second from each gateway to each index node, and a new RPC method.

**Tests.** `tests/cases/overload/slow_index_link.py` and `tests/cases/cluster/index_node_unreachable_by_gateways.py`.
