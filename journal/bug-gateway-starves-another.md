# One gateway starved another

**Found by** the independent check of overload, a model. It was a known issue.

**Symptom.** Two gateways got 300 PUT/s each, on disks good for about 530. One refused 2,593 of 7,500 PUTs, and the other none, for as long as the load lasted.

**Cause.** A gateway lowers its target latency with the fraction that it refuses. The first to refuse so aimed below the latency that the other kept, got an even smaller share, and refused more.

**Fix.** Gateways exchange their pressures through an index node every 100 ms, and take their target from the mean. They then refused 492 and 2,406, 1,536 and 1,560, and 988 and 1,712 in three runs.
One that cannot reach that node decides alone, as before.

**What failed.** [An earlier attempt](admission.md#sixteen-cores) shared only the pressure. In a slight overload, a gateway that had not yet refused anything then kept a backlog of up to 1 s, and a third of the successes were slow.
Now, once any gateway has refused, all keep their backlogs shorter until the pressure is 0 again.
That made a lightly loaded gateway refuse bursts beside a flooded one. So a gateway with under a quarter of the busiest one's demand uses only its own pressure.

**Cost.** A new RPC, `ExchangePressure`, ten times per second from each gateway that receives uploads. A gateway whose own cores are overloaded also shortens the others' queues.
The throughput of several gateways on saturated cores was checked only in the model.

**Tests.** `gateways_with_equal_loads_share_the_refusals_of_an_overload` and `gateway_with_a_light_load_refuses_nothing_beside_a_flooded_one` in `object-store/src/admission/tests`, and `tests/cases/overload/gateway_starves_another.py`.
