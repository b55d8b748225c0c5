# When a version was current

## Problem

An undelete took the newest version that was written before its time. That is wrong once a successor is gone: after PUT, suspend,
DELETE, time T and PUT, the second PUT replaces the null marker, and the first version looked current at T. Deleting a successor by
its ID does the same.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Store one time at which a version became noncurrent | Removing a marker makes the version current again, so one time is wrong for some T. |
| When a successor is removed, give its lifetime to the next older version | Exact, but each removal needs a range scan, over the tombstones that an expiry has just left. |
| Store the periods in which a version was noncurrent in its own row | Chosen. The row is rewritten at both transitions anyway, so there is no further read or write. |

A row holds 16 periods. Beyond that the two oldest merge, which can only make an undelete restore less. `version_model.rs` compares the
result with a log of each key's latest version, over random histories.

Rows of format 3 have no periods, and the information no longer exists. Skipping them would make undelete useless for all older
versions, so their time is still inferred.
