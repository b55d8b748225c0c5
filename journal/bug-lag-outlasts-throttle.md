# A replica's lag outlasted its throttle

**Found by** the independent check of the cluster, a model.

**How it showed.** 20 s after `admin throttle` was removed, a replica lagged by 399 entries while `status` let any index node
stop. Stopping one failed 32 of 32 PUTs.

**Cause.** Log writes kept the delay that the throttle had scheduled for them.

**Fix.** Changing the throttle releases those writes.

**Cost.** None.

**Test.** `tests/cases/cluster/lag_outlasts_throttle.py`.
